//! A signal must fail no call merely because the node's seccomp filter reports it.

use super::Rig;
use super::builds::bash;

/// Runs these statements under a storm of signals, whose handler restarts no call.
fn expect_success(runner: &str, flags: &str, statements: &str) {
    let rig = Rig::new();
    let headers =
        ["assert", "errno", "fcntl", "signal", "stdio", "stdlib", "sys/socket", "sys/un", "unistd"];
    let headers = headers.map(|it| format!("#include <{it}.h>\n")).concat();
    let main = format!(
        "static void handle(int signal) {{}}
         int main(void) {{
             sigaction(SIGALRM, &(struct sigaction){{.sa_handler = handle}}, 0), ualarm(200, 200);
             {statements};
         }}"
    );
    rig.write("case.c", &(headers + &main));
    bash(&rig, &format!("cc {flags} -o case case.c && driftline {runner} ./case"))
        .finish()
        .expect(0, &[]);
}

/// The second caller finds the backlog full, and so must be interrupted.
const SOCKETS: &str = r#"for (int round = 0; round < 500; round++) {
    struct sockaddr_un name = {AF_UNIX, "socket"};
    int all[3];
    for (int i = 0; i < 3; i++) assert((all[i] = socket(AF_UNIX, SOCK_STREAM, 0)) >= 0);
    assert(!bind(all[0], (void *)&name, sizeof name) && !listen(all[0], 0));
    assert(!connect(all[1], (void *)&name, sizeof name));
    assert(connect(all[2], (void *)&name, sizeof name) && errno == EINTR);
    for (int i = 0; i < 3; i++) assert(!(fcntl(all[i], F_GETFL) & O_NONBLOCK)), close(all[i]);
    unlink("socket");
}"#;

#[test]
fn a_signal_fails_a_call_on_a_unix_socket_only_while_that_waits_for_its_server() {
    expect_success("run", "", SOCKETS);
}

/// Python makes the call by number, for each child of `asyncio`.
#[test]
fn nor_does_it_fail_a_question_about_a_process() {
    let statements = r#"extern int pidfd_open(int, unsigned) __attribute__((weak));
    for (int round = 0; round < 1000; round++) {
        assert(!kill(getpid(), 0) && !killpg(0, 0) && !close(syscall(434, getpid(), 0)));
        assert(!pidfd_open || !close(pidfd_open(getpid(), 0)));
    }"#;
    expect_success("run", "", statements);
}

#[test]
fn nor_does_it_fail_a_recipes_temporary_file() {
    let statements = r#"for (int round = 0; round < 500; round++) {
        char plain[] = "XXXXXX", suffixed[] = "aXXXXXX.o";
        assert(!close(mkstemp(plain)) && !close(mkstemps(suffixed, 2)) && !unlink(plain) && !unlink(suffixed));
        FILE *file = tmpfile();
        assert(file && !fclose(file));
    }"#;
    expect_success("sh -c", "", statements);
    expect_success("sh -c", "-D_FILE_OFFSET_BITS=64", statements);
}
