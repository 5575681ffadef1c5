//! A signal must fail no call merely because the node's seccomp filter reports it.

use super::Rig;
use super::builds::bash;

/// Runs these statements under a storm of signals, whose handler restarts no call.
fn expect_success(runner: &str, flags: &str, statements: &str) {
    expect_success_of(&format!("cc {flags}"), runner, statements);
}

fn expect_success_of(compiler: &str, runner: &str, statements: &str) {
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
    bash(&rig, &format!("{compiler} -o case case.c && driftline {runner} ./case"))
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

/// Three signals in ten fail a call that the filter reports.
fn repeat_under_static_musl(call: &str) {
    let statements = format!(
        r#"for (int round = 0; round < 300000; round++) if ({call}) return perror("case.c"), 1"#
    );
    expect_success_of("musl-gcc -static -no-pie", "run", &statements);
}

#[test]
fn nor_does_it_fail_an_opening_by_a_static_program_of_musl() {
    repeat_under_static_musl(
        r#"({ int file = openat(AT_FDCWD, "case.c", O_RDONLY); file < 0 || close(file); })"#,
    );
}

/// Expected to fail: the filter takes that call for one of Go's.
#[test]
#[cfg(target_arch = "x86_64")]
#[should_panic(expected = "Interrupted system call")]
fn nor_its_check_of_access() {
    repeat_under_static_musl(r#"faccessat(AT_FDCWD, "case.c", R_OK, 0)"#);
}
