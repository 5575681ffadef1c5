//! Known issues: lines that bash runs, and that fail loudly under `run` because they look like lines
//! that would give a wrong answer. Each test is expected to fail.

use super::Rig;
use super::builds::bash;

#[track_caller]
fn succeeds(script: &str) {
    assert_eq!(bash(&Rig::new(), script).finish().status, 0, "bash runs this line");
}

/// Runs the code in a stage whose text and library do not show that it uses its `$TMPDIR`.
#[track_caller]
fn succeeds_unannounced(code: &str) {
    succeeds(&format!(
        r#"unset TMPDIR; export NAME=$(mktemp -u name.XXXXXXXX); trap "rm -f /tmp/$NAME /tmp/$NAME.left" EXIT
        touch /tmp/$NAME; CODE='{code}' driftline run 'LD_PRELOAD= sh -c "$CODE"'"#
    ));
}

#[test]
#[should_panic(expected = "bash runs this line\n  left: 125")]
fn a_line_appends_to_a_file_that_it_has_finished_reading() {
    succeeds("seq 9 >rows; driftline run 'exec 3<rows; wc -l <&3' >>rows");
}

#[test]
#[should_panic(expected = "bash runs this line\n  left: 125")]
fn a_program_lists_its_temporary_directory() {
    succeeds_unannounced("ls $TMPDIR");
}

#[test]
#[should_panic(expected = "bash runs this line\n  left: 125")]
fn a_program_leaves_a_large_temporary_file() {
    succeeds_unannounced("head -c 2M /dev/urandom >$TMPDIR/$NAME.left");
}

/// The kernel refuses this one; see `journal/trying-to-break-joined-output-and-upgrades.md`.
#[test]
#[should_panic(expected = "bash runs this line\n  left: 1\n")]
fn a_program_makes_a_pid_namespace() {
    succeeds("unshare -pf true || exit 2; driftline run 'unshare -pf true'");
}
