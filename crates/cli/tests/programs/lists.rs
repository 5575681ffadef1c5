//! Lists of commands, whose pipelines are streams between stages.

use std::process::Command;

use rustix::process::Signal;

use super::{Job, Rig, numbers};
use crate::sandbox::eventually;

/// Each with the number of stages that it starts.
const LISTS: &[(&str, usize)] = &[
    ("cd d && sort -r | head -n 3; pwd", 4),
    ("cd nowhere && echo no | cat; echo $?; pwd", 2),
    ("cd nowhere || echo instead | rev; pwd", 4),
    ("mkdir -p d/e; cd d; cd e && seq 5 | tac >f && cat f | wc -l\nrm f; cd -", 8),
    ("false | true && echo no | cat || echo yes | cat", 4),
    ("seq 3 | { cat; exit 4; }; x=$?; echo $x; exit $((x + 1))", 3),
    ("{ read -r a; echo $a; } | rev; head -c 4 | cat; true | true; wc", 7),
    ("seq 9 | grep 7 # a comment\necho oh >&2", 3),
];

#[test]
fn a_list_gives_what_bash_gives_and_its_pipelines_are_stages() {
    let (rig, input) = (Rig::new(), numbers(5_000));
    std::fs::create_dir(rig.path().join("d")).unwrap();
    for &(list, stages) in LISTS {
        let mut bash = Command::new("bash");
        let mut expected =
            Job::start(bash.args(["-o", "pipefail", "-c", list]).current_dir(rig.path()));
        let mut job = rig.start("--churn 20", list);
        // A list that reads nothing may have ended already.
        for it in [&mut expected, &mut job] {
            std::io::Write::write_all(it.child.stdin.as_mut().unwrap(), input.as_bytes()).ok();
            it.child.stdin = None;
        }
        let (log, expected) = (job.log.clone(), expected.finish());
        let output = job.finish().expect(expected.status, &[]);
        assert_eq!(output, expected.expect(expected.status, &[]), "{list}");
        let log = log.lock().unwrap();
        assert_eq!(log.iter().filter(|it| it.1.contains(") started on")).count(), stages, "{list}");
    }
}

#[test]
fn a_signal_or_a_loss_ends_the_whole_list() {
    let rig = Rig::new();
    let job = rig.start("", "sleep 600 | cat; touch later");
    job.await_said(&["started on"], 2);
    job.signal(Signal::TERM);
    job.finish().expect(143, &[]);
    let job = rig.start("", "sleep 600 | cat; touch later");
    rig.move_to_empty_node("sleep");
    rig.signal_node(rig.stage("sleep")["node"].as_str().unwrap(), Signal::KILL);
    job.finish().expect(125, &["was lost"]);
    assert!(!rig.path().join("later").exists());
}

#[test]
fn a_list_goes_on_through_the_drain_of_its_commands_node() {
    let rig = Rig::new();
    let mut job = rig.start("", "head -c 4 | rev; tac | cat; echo end");
    job.await_said(&["started on"], 2);
    let home = rig.stage("driftline")["node"].as_str().unwrap().to_owned();
    rig.ok(&format!("drain {home}"));
    job.feed(b"abc\n1\n2\n");
    eventually("the second pipeline", || job.said(&["started on"]).len() == 4);
    assert_eq!(job.finish().expect(0, &[]), "cba\n2\n1\nend\n");
}
