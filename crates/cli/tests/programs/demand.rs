//! An input that is read on demand loses nothing to a stage that has stopped waiting for it.

use super::Rig;
use super::callers::{STRICT, assert_as_with_bash};

/// The stage's read of another pipe shows that `run` has heard all that came before.
#[test]
fn a_read_or_a_poll_that_has_timed_out_takes_no_later_bytes() {
    let rig = Rig::new();
    for (runners, number, rest) in [(&STRICT[1..], 0, ""), (&STRICT[..], 3, "3<&0 </dev/null")] {
        for wait in ["timeout 0.3 cat", "read -t 0.3"] {
            let script = format!(
                "rm -f late sent; mkfifo late sent; {{ cat late; echo precious; : >sent; }} |
                {{ $R '{wait} <&{number}; read <&4; : >late; cat sent; read <&4' {rest} 4< <(seq 2); cat; }}"
            );
            assert_as_with_bash(&rig, runners, &[&script]);
        }
    }
}

#[test]
fn one_that_is_made_again_and_again_gets_each_byte_and_no_more() {
    let rig = Rig::new();
    let main = r#"#include <poll.h>
        static void tick(int _) {}
        int main(void) {
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(5000, 5000);
            for (int got = 0, byte = 0; got < 90;) {
                if (got % 2 && poll(&(struct pollfd){3, POLLIN}, 1, -1) < 1) continue;
                if (read(3, &byte, 1) == 1) putchar(byte), got++;
            }
        }"#;
    crate::signals::compile(&rig, "sips", main);
    let script = "for it in {10..50}; do sleep 0.01; echo $it; done | { $R ./sips 3<&0 </dev/null; echo rest; cat; }";
    assert_as_with_bash(&rig, &[STRICT[0], "driftline sh --churn 10 -c"], &[script]);
}

#[test]
fn a_poll_that_finds_bytes_takes_none() {
    let rig = Rig::new();
    rig.write("look.py", "import select; select.select([0], [], [])");
    assert_as_with_bash(&rig, &STRICT[1..], &["echo precious | { $R 'python3 look.py'; cat; }"]);
}

#[test]
fn nor_does_it_take_more_than_the_next_read() {
    let script = "seq 5 | { $R 'head -c 4; read -t 60 it; echo $it'; cat; }";
    assert_as_with_bash(&Rig::new(), &STRICT[1..], &[script]);
}

/// It writes the pipe itself, by its name, so each look has one right answer.
const LOOKER: &str = r#"
import os, select
ours, edges = os.open("pipe", os.O_WRONLY), select.epoll()
open("go", "w").close(); os.set_blocking(3, False); edges.register(3, select.EPOLLIN | select.EPOLLET)
def sip():
    try: return os.read(3, 2)
    except BlockingIOError: return None
look = lambda: select.select([3], [], [], 0)[0]
for _ in range(50):
    print(look(), sip(), os.write(ours, b"abc"), look(), edges.poll(), sip(), look(), sip(), look(), sip())
os.write(ours, b"rest"); print(edges.poll(), sip())
"#;

#[test]
fn a_call_that_does_not_wait_finds_what_the_pipe_has() {
    let rig = Rig::new();
    rig.write("look.py", LOOKER);
    let scripts = [
        "rm -f pipe go; mkfifo pipe go; cat go >pipe & { $R 'python3 look.py'; cat <&3; } 3<pipe",
        r#"$R "python3 -c 'import select; it = select.poll(); it.register(3, 1); print(it.poll())'" 3< <(:)"#,
    ];
    assert_as_with_bash(&rig, &STRICT, &scripts);
}

/// Each stage ends with one read, which a timer interrupts at about the time that it is answered.
#[test]
fn bytes_that_come_as_a_read_gives_up_go_to_that_or_stay() {
    let rig = Rig::new();
    let main = r#"static void tick(int _) {}
        int main(int _, char **words) {
            char line[3];
            sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(atoi(words[1]), 0);
            return read(3, line, 3) == 3 && !fwrite(line, 3, 1, stdout);
        }"#;
    crate::signals::compile(&rig, "once", main);
    let script =
        "seq 10 99 | { for it in {10..400..10}; do $R \"./once $it\" 3<&0 </dev/null; done; cat; }";
    assert_as_with_bash(&rig, &STRICT[..1], &[script]);
}
