//! A handler without `SA_RESTART` fails only a write that waits for room, as on a pipe.

use std::process::Command;

use crate::Rig;
use crate::sandbox::eventually;
use crate::signals::compile;

/// Under a timer it makes so many writes of a size, with a pause after each, and says whether one has failed.
const WRITER: &str = r#"
static char bytes[1 << 16];
static void tick(int _) {}
int main(int _, char **words) {
    int period = atoi(words[1]), count = atoi(words[2]), size = atoi(words[3]), failed = 0;
    long sum = 0, done;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    ualarm(period, period);
    for (int i = 0; i < count && !failed && access("stop", F_OK); i++) {
        if ((done = write(1, bytes, size)) < 0) failed = errno; else sum += done;
        for (int ticks = atoi(words[4]); ticks--;) pause();
    }
    signal(SIGALRM, SIG_IGN);
    fprintf(stderr, "errno %d after %ld.\n", failed, sum);
}"#;

#[test]
fn a_write_that_only_waits_to_be_saved_is_not_interrupted() {
    let rig = Rig::new();
    compile(&rig, "writer", WRITER);
    // The warden is asked about a large write before it is sent.
    for size in [2, 300] {
        let ended = rig.start("", &format!("./writer 50 200 {size} 0")).finish();
        assert_eq!(ended.expect(0, &["errno 0 "]).len(), 200 * size);
    }
}

#[test]
fn nor_is_one_that_meets_a_move_of_either_end() {
    let rig = Rig::new();
    compile(&rig, "writer", WRITER);
    let job = rig.start("--churn 10", "./writer 500 60000 1 4 | cat");
    for stage in ["stage 1", "stage 2"] {
        job.await_said(&[stage, ") moved from "], 4);
    }
    rig.write("stop", "");
    let ended = job.finish();
    ended.expect(0, &[&format!("errno 0 after {}.", ended.stdout.len())]);
}

#[test]
fn one_that_waits_for_a_stalled_reader_is_and_delivers_nothing() {
    let rig = Rig::new();
    compile(&rig, "writer", WRITER);
    let job = rig.start("", "./writer 1000 1000000 4096 0");
    job.await_said(&["errno"], 1);
    let ended = job.finish();
    ended.expect(0, &[&format!("errno {} after {}.", libc::EINTR, ended.stdout.len())]);
    assert!(ended.stdout.len() >= 64 << 10);
}

/// A stream's usual window ends after about 4,000 writes, however short.
#[test]
fn a_write_for_which_a_pipe_would_have_room_never_fails() {
    let rig = Rig::new();
    compile(&rig, "writer", WRITER);
    let impatient = "python3 -c 'import os, sys\nos.set_blocking(1, False)\n\
                     for it in [65536] + [1] * 9000: os.write(1, bytes(it))\nprint(\"errno 0\", file=sys.stderr)'";
    for (writer, name, first) in
        [("./writer 5000 9000 1 0", "./writer", 1), (impatient, "python3", 65536)]
    {
        let reader = format!("head -c {first} >/dev/null; cat go; wc -c");
        assert!(Command::new("mkfifo").arg(rig.path().join("go")).status().unwrap().success());
        let reader = rig.start("--stdin-fifo bytes", &reader);
        let writer = rig.start("--stdout-fifo bytes", writer);
        let is_held_up =
            || rig.list("streams").iter().any(|it| it.to_string().contains("slow-reader"));
        eventually(name, || is_held_up() || !writer.said(&["rrno"]).is_empty());
        // So that some signals come meanwhile.
        std::thread::sleep(std::time::Duration::from_millis(100));
        rig.write("go", "");
        writer.finish().expect(0, &["errno 0"]);
        let unread = if first == 1 { "8999\n" } else { "9000\n" };
        assert_eq!(reader.finish().expect(0, &[]), unread);
        std::fs::remove_file(rig.path().join("go")).unwrap();
    }
}
