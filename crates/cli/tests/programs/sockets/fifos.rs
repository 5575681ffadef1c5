//! FIFOs that stages open by their paths.

use crate::shell::open_to_all as rig;
use crate::{Job, Rig, as_nobody, numbers};

fn start(rig: &Rig, flags: &str, line: &str) -> Job {
    Job::start(as_nobody(rig, &format!("run --verbose {flags}")).arg(line))
}

#[test]
fn two_stages_that_open_a_fifo_again_and_again_lose_nothing_while_they_move() {
    let rig = rig();
    let mut reader = start(&rig, "--churn 10 --read-fifo jobs", "head -c 2 jobs; cat <jobs");
    reader.await_said(&["started on"], 1);
    let line = "seq 1000 >jobs; exec 3>>jobs; read -r; seq 1001 50000 >&3";
    let writer = start(&rig, "--churn 10 --write-fifo ./jobs", line);
    reader.collect();
    [&reader, &writer].into_iter().for_each(|it| it.await_moves(5));
    writer.finish().expect(0, &[]);
    assert!(reader.finish().expect(0, &[]) == numbers(50_000));
}

#[test]
fn a_reader_takes_nothing_ahead_of_its_program() {
    let rig = rig();
    let mut first = start(&rig, "--read-fifo jobs", "exec 3<jobs; head -c 2 <&3; cat");
    let writer = start(&rig, "--write-fifo jobs", "seq 3 >jobs; cat");
    assert_eq!(first.read_line(), "1");
    let second = start(&rig, "--read-fifo jobs", "head -c 4 jobs");
    assert_eq!(second.finish().expect(0, &[]), "2\n3\n");
    [writer, first].into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
}

#[test]
fn a_writers_crash_is_a_loss_after_its_saved_bytes() {
    let rig = rig();
    let reader = start(&rig, "--read-fifo jobs", "cat jobs");
    start(&rig, "--write-fifo jobs", "echo half >jobs; kill -9 $$").finish().expect(137, &[]);
    assert_eq!(reader.finish().expect(125, &["lost"]), "half\n");
}

#[test]
fn only_a_fifo_of_the_users_own_is_covered() {
    let rig = rig();
    rig.start("", "mkfifo -m 666 roots; ln -s /etc/passwd link").finish().expect(0, &[]);
    for path in ["/etc/passwd", "roots", "link"] {
        let ended = start(&rig, &format!("--read-fifo {path}"), "echo ran").finish();
        assert_eq!(ended.expect(125, &["not a FIFO of its user's"]), "");
    }
}

#[test]
fn one_fifo_too_many_is_refused_with_the_limit() {
    let rig = rig();
    let flags = |count| String::from_iter((0..count).map(|it| format!(" --read-fifo f{it}")));
    // Whatever pipes the test itself has inherited count too.
    assert_eq!(start(&rig, &flags(10), "echo ran").finish().expect(0, &[]), "ran\n");
    assert_eq!(start(&rig, &flags(17), "echo ran").finish().expect(125, &["at most 16 FIFOs"]), "");
}

#[test]
fn a_line_that_may_write_a_path_starts_without_a_reader() {
    let rig = rig();
    let line = start(&rig, "--write-fifo jobs", "echo began || echo failed >jobs");
    assert_eq!(line.finish().expect(0, &[]), "began\n");
}
