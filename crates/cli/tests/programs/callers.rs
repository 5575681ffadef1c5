//! What the caller of `run` or `sh` sees is what it would see of any other child.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use rustix::process::Signal;

use super::Rig;
use super::builds::bash;

const RUNNERS: [&str; 3] = ["driftline run", "driftline run --buffered-writes", "driftline sh -c"];

/// Each script has `$R` for the command that runs a line. It must print the same as with bash there.
#[track_caller]
fn assert_as_with_bash(rig: &Rig, runners: &[&str], scripts: &[&str]) {
    for script in scripts {
        let with = |runner| bash(rig, &format!("R='{runner}'\n{script}")).finish().expect(0, &[]);
        let theirs = with("bash -o pipefail -c");
        assert!(!theirs.is_empty(), "{script}");
        runners.iter().for_each(|it| assert_eq!(with(it), theirs, "{it}: {script}"));
    }
}

#[test]
fn run_dies_of_the_signal_that_has_ended_its_stages() {
    let rig = Rig::new();
    let plain = "{ echo up; exec sleep 600; } | cat";
    let failing = "{ echo up; exec sleep 600; } | { trap '' INT; cat; exit 1; }";
    let cases = [Signal::INT, Signal::TERM, Signal::HUP, Signal::QUIT].map(|it| (it, plain));
    for (signal, line) in cases.into_iter().chain([(Signal::INT, failing)]) {
        let mut job = rig.start("", line);
        assert_eq!(job.read_line(), "up");
        job.signal(signal);
        assert_eq!(job.child.wait().unwrap().signal(), Some(signal.as_raw()), "{line}");
    }
}

#[test]
fn but_not_of_one_that_they_have_handled() {
    let rig = Rig::new();
    let mut job = rig.start("", "trap 'exit 3' INT; echo up; while :; do sleep 0.1; done");
    assert_eq!(job.read_line(), "up");
    job.signal(Signal::INT);
    assert_eq!(job.child.wait().unwrap().code(), Some(3));
}

#[test]
fn each_opening_of_a_log_gets_its_own_bytes() {
    let rig = Rig::new();
    let scripts =
        [">log 2>>log", ">log 2>log", ">>log 2>log", ">>log 2>>log", ">log 2>&1", ">log 2<log"]
            .map(|it| {
                format!("rm -f log; {{ echo first; $R 'seq 101 104'; echo last; }} {it}; cat log")
            });
    assert_as_with_bash(&rig, &RUNNERS, &scripts.each_ref().map(String::as_str));
    assert!(fs::read_to_string(rig.path().join("log")).unwrap().contains("104"));
}

#[test]
fn a_descriptor_that_the_caller_has_closed_is_closed() {
    let scripts = [
        "$R 'seq 10' >&-; echo $?",
        "$R 'seq 10 | cat' >&-; echo $?",
        "$R 'seq 10 | cat >/dev/null' >&-; echo $?",
        "$R 'echo oh >&2' 2>&-; echo $?",
        "$R 'cat' <&-; echo $?",
        "$R 'echo one | cat' <&-; echo $?",
        "$R 'echo make' >&-; echo $?",
        "$R 'exit 7' <&- >&- 2>&-; echo $?",
    ];
    assert_as_with_bash(&Rig::new(), &RUNNERS, &scripts);
}
