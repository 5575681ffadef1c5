//! A write to one of the caller's descriptors is short, or fails, just where it would under bash.

use super::Rig;
use super::callers::{STRICT, assert_as_with_bash};
use super::signals::compile_with;

const CHURNED: [&str; 2] = ["driftline run", "driftline run --churn 20"];

/// Writes 900,000 bytes in calls of 900 pieces, and counts the calls. Its argument is a timer's period, or `n` for `O_NONBLOCK`.
const PIECES: &str = r#"
import os, select, signal, sys
data, calls = b"".join(b"%08d\n" % it for it in range(100_000)), 0
signal.signal(signal.SIGALRM, lambda *_: 0)
if sys.argv[1] == "n": os.set_blocking(1, False)
else: signal.setitimer(0, float(sys.argv[1]), float(sys.argv[1]))
while data:
    try: data, calls = data[os.writev(1, [data[at:at + 1000] for at in range(0, len(data), 1000)]):], calls + 1
    except BlockingIOError: select.select([], [1], [])
signal.setitimer(0, 0); print(calls > 1, file=open("was-short", "w"))
"#;
const SOCKETS: &str = "[it.detach() for it in socket.socketpair()]";
const SLOWLY: &str =
    "perl -e 'while (sysread STDIN, $_, 8192) { print; select undef, undef, undef, 0.01 }'";

#[test]
fn a_signal_or_a_full_pipe_gives_the_true_count_and_a_move_none() {
    let rig = Rig::new();
    rig.write("pieces.py", PIECES);
    let scripts = ["0", "0.03", "n"]
        .map(|it| format!("$R 'python3 pieces.py {it}' | {SLOWLY} | cksum; cat was-short"));
    assert_as_with_bash(&rig, &CHURNED, &scripts.each_ref().map(String::as_str));
}

#[test]
fn so_does_a_signal_at_a_terminal_that_has_stalled() {
    let rig = Rig::new();
    let line = "import os, signal
signal.signal(14, lambda *_: 0); signal.setitimer(0, 0.2, 0.2); os.write(2, b'%d' % os.write(1, bytes(500_000))); os._exit(0)";
    let caller = "import os, pty, subprocess, sys
ours, theirs = pty.openpty()
count = int(subprocess.run([*sys.argv[1:], 'python3 line.py'], stdout=theirs, stderr=subprocess.PIPE, timeout=60).stderr)
screen = open(ours, 'rb'); screen.read(count); os.write(theirs, b'!'); print(count < 500_000, screen.read(1))";
    rig.write("line.py", line);
    rig.write("caller.py", caller);
    assert_as_with_bash(&rig, &STRICT, &["python3 caller.py $R"]);
}

#[test]
fn a_disk_that_fills_takes_what_fits_and_more_once_it_has_room() {
    let line = r#"print STDERR syswrite(STDOUT, 1 x 50000) // $!, $/ for 1, 2; `: >full; cat go`; syswrite STDOUT, 2 x 9"#;
    let rig = Rig::new();
    rig.write("fill.pl", line);
    let script = r#"rm -f full go; mkfifo full go; mkdir -p disk; R=$R unshare -m bash -c 'mount -t tmpfs -o size=64k none disk
        head -c 32768 /dev/zero >disk/other; { cat full; rm disk/other; : >go; } & $R "perl fill.pl" 2>&1 >disk/out; echo $?; cksum <disk/out'"#;
    assert_as_with_bash(&rig, &STRICT, &[script]);
}

#[test]
fn a_limit_on_the_size_of_files_is_not_for_a_static_programs_output() {
    let rig = Rig::new();
    let main = r#"#include <fcntl.h>
        #include <sys/uio.h>
        static int data[400000];
        int main(int count, char **_) {
            for (int i = 0; i < 400000; i++) data[i] = i;
            if (count > 1) fcntl(1, F_SETFL, O_APPEND);
            long all = write(1, data, 8192) + write(1, data, sizeof data);
            for (int i = 0; i < 300; i++) all += write(1, data + i, 100);
            all += writev(1, (struct iovec[]){{data, 5000}, {data + 9, 20000}, {data, 1}}, 3);
            return dprintf(1, "%ld", all) < 0;
        }"#;
    compile_with(&rig, "once", main, &["-static"]);
    let scripts =
        ["", "appending"].map(|it| format!("$R 'ulimit -f 8; ./once {it}' | {SLOWLY} | cksum"));
    assert_as_with_bash(&rig, &CHURNED, &scripts.each_ref().map(String::as_str));
}

/// `ends` makes two descriptors, of which the first is not read until the command has ended.
fn kill_in_a_long_write(ends: &str) {
    end_a_long_write(ends, "", "run.terminate()");
}

/// `rest` follows the writer in the line, and the caller does `act` once that has begun.
fn end_a_long_write(ends: &str, rest: &str, act: &str) {
    let rig = Rig::new();
    let caller = format!(
        "import os, pty, socket, subprocess, sys
ours, theirs = {ends}
run = subprocess.Popen([*sys.argv[1:], 'dd if=/dev/zero bs=900000{rest}'], stdin=subprocess.PIPE, stdout=theirs)
os.read(ours, 1); {act}
try: print(run.wait(30))
except subprocess.TimeoutExpired: run.kill()"
    );
    rig.write("caller.py", &caller);
    assert_as_with_bash(&rig, &STRICT[..1], &["python3 caller.py $R"]);
}

#[test]
fn run_ends_with_a_writer_that_is_killed_in_a_long_write() {
    ["os.pipe()", "pty.openpty()"].into_iter().for_each(kill_in_a_long_write);
}

#[test]
fn so_it_does_if_that_was_to_a_socket() {
    kill_in_a_long_write(SOCKETS);
}

/// Expected to fail: a write arrives whole or not at all, so the rest waits for the reader.
#[test]
#[should_panic(expected = "driftline run: ")]
fn and_if_the_line_has_killed_that_writer() {
    end_a_long_write(SOCKETS, " & read; kill $!; wait", "run.stdin.close()");
}

/// The kernel brings that call in two requests before it meets the limit, and the second finds the pipe full.
#[test]
fn nor_for_an_appending_write_that_a_move_has_met() {
    let rig = Rig::new();
    let program = "import fcntl, os
fcntl.fcntl(1, fcntl.F_SETFL, os.O_APPEND); os.write(1, b'%d' % os.writev(1, [bytes(235)] * 600))";
    rig.write("once.py", program);
    let script = "$R 'ulimit -f 100; python3 once.py' | { sleep 2; cksum; }";
    assert_as_with_bash(&rig, &CHURNED[1..], &[script]);
}
