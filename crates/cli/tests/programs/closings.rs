//! When the caller's pipes end, and when its status comes, if a line closes them early or leaves them to others.

use std::fs;

use super::Rig;
use super::builds::bash;
use super::callers::{RUNNERS, STRICT, assert_as_with_bash};
use crate::sandbox::eventually;

#[test]
fn a_pipe_that_a_living_line_has_closed_ends() {
    let rig = Rig::new();
    rig.write("await", "until [ -e go ]; do sleep 0.05; done");
    let script = |body: &str| format!("rm -f go; W='timeout 30 sh await'; {body}");
    let standard = [
        r#"$R "echo ready; exec >&-; $W 1>&2" </dev/null | { cat; touch go; }; echo ${PIPESTATUS[0]}"#,
        r#"{ yes; touch go; } | $R "exec <&-; $W"; echo $?"#,
    ];
    let inherited = [
        r#"$R "echo ready >&3; exec 3>&-; $W" 3>&1 >&2 </dev/null | { cat; touch go; }; echo ${PIPESTATUS[0]}"#,
        r#"{ yes; touch go; } | $R "exec 3<&-; $W" 3<&0 </dev/null; echo $?"#,
    ];
    standard.iter().for_each(|it| assert_as_with_bash(&rig, &RUNNERS, &[&script(it)]));
    inherited.iter().for_each(|it| assert_as_with_bash(&rig, &STRICT, &[&script(it)]));
}

#[test]
fn so_does_standard_error() {
    let script = "rm -f go; $R 'exec &>/dev/null; for _ in {1..100}; do [ -e go ] && exit; sleep 0.1; done; false' 2>&1 |
        { cat; touch go; }; echo ${PIPESTATUS[0]}";
    assert_as_with_bash(&Rig::new(), &STRICT, &[script]);
}

#[test]
fn a_shell_that_waits_for_the_output_hears_that_a_background_writer_was_lost() {
    let rig = Rig::new();
    let run = "driftline run '{ sleep 3; : >half; sleep 600; echo rest; } &'";
    for script in [format!("set -o pipefail; {run} | cat"), format!("all=$({run})")] {
        let job = bash(&rig, &script);
        eventually("it has begun", || fs::remove_file(rig.path().join("half")).is_ok());
        rig.kill_left_running("{ sleep");
        job.finish().expect(125, &["was lost"]);
        rig.await_idle();
    }
}

#[test]
fn one_that_does_not_gets_the_status_while_the_writer_lives() {
    let scripts = [
        "{ $R \"$L\"; echo $? >go; } | cat",
        "$R \"$L\" > >(cat); echo $? >go",
        "exec 3< <($R \"$L\"); wait $!; echo $? >go; cat <&3",
        "exec 3> >(cat); $R \"$L\" >&3 & exec 3>&-; wait $!; echo $? >go",
        "$R \"echo up; $L\" | head -n 1; echo ${PIPESTATUS[0]} | tee go",
    ];
    let scripts = scripts.map(|it| format!("rm -f go; mkfifo go; L='cat go & exit 3'; {it}"));
    assert_as_with_bash(&Rig::new(), &STRICT[..1], &scripts.each_ref().map(String::as_str));
}

#[test]
fn a_fifo_whose_reader_has_come_back_takes_more() {
    let rig = Rig::new();
    rig.write("unread.py", "import select; it = select.poll(); it.register(1, 0); it.poll()");
    let script = "rm -f log gone go; mkfifo log gone go
        $R 'echo one; python3 unread.py; : >gone; cat go; echo two' >log &
        head -n 1 log; cat gone; exec 3<>log; : >go; wait $!; echo $?";
    assert_as_with_bash(&rig, &STRICT, &[script]);
}

/// Expected to fail: the pipe has ended, as it would under bash, and its reader has left.
#[test]
#[should_panic(expected = "it is not told why")]
fn a_caller_that_has_read_a_closed_standard_error_to_its_end_hears_of_a_loss() {
    let rig = Rig::new();
    let script = "driftline run 'exec &>/dev/null; sleep 600' 2>&1 | { cat; echo ended; }; exit ${PIPESTATUS[0]}";
    let mut job = bash(&rig, script);
    assert_eq!(job.read_line(), "ended");
    rig.kill_left_running("exec &>");
    assert!(job.finish().expect(125, &[]).contains("was lost"), "it is not told why");
}

#[test]
fn it_does_on_its_own_standard_error() {
    let rig = Rig::new();
    let run = "driftline run 'exec &>/dev/null; sleep 600' 2>&1";
    for script in [
        format!("{run} | {{ cat; echo ended; }}; exit ${{PIPESTATUS[0]}}"),
        format!("exec 3< <(exec {run}); cat <&3; echo ended; wait $!"),
        format!(
            "exec 3>&2 2>log; set -o pipefail; trap 'echo last >&2; cat log >&3' EXIT; {run} | {{ cat; echo ended; }}"
        ),
    ] {
        let mut job = bash(&rig, &script);
        assert_eq!(job.read_line(), "ended");
        rig.kill_left_running("exec &>");
        job.finish().expect(125, &["error: stage 1", "was lost"]);
        rig.await_idle();
    }
}

#[test]
fn but_not_in_a_file_of_its_own_that_has_that_number() {
    let rig = Rig::new();
    let caller = "import os, subprocess
os.close(2); data = open('data', 'w+')
run = subprocess.Popen(['driftline', 'run', 'exec &>/dev/null; sleep 600'], stderr=subprocess.PIPE)
run.stderr.read(); print('ended', flush=True); print(run.wait(), os.path.getsize('data'))";
    rig.write("caller.py", caller);
    let mut job = bash(&rig, "python3 caller.py");
    assert_eq!(job.read_line(), "ended");
    rig.kill_left_running("exec &>");
    assert_eq!(job.finish().expect(0, &[]), "125 0\n");
}

#[test]
fn a_loss_is_still_told_on_a_standard_error_that_the_line_has_closed() {
    let rig = Rig::new();
    let script = "mkfifo go; driftline run 'exec &>/dev/null; sleep 600' 2>&1 | { cat; echo ended; cat go; cat; } &
        while pgrep -P $$ -x driftline >/dev/null || [ ! -e killed ]; do sleep 0.05; done; : >go; wait";
    let mut job = bash(&rig, script);
    assert_eq!(job.read_line(), "ended");
    rig.kill_left_running("exec &>");
    rig.write("killed", "");
    assert!(job.finish().expect(0, &[]).contains("was lost"));
}
