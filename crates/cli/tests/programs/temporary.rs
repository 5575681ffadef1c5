//! Fixed names in a stage's own `$TMPDIR`, by a program whose text and library show nothing of them.

use super::Rig;
use super::builds::bash;

/// `hidden` runs its argument in such a program, where `$D` is the temporary directory.
const PRELUDE: &str = r#"unset TMPDIR; export NAME=$(mktemp -u name.XXXXXXXX); trap "rm -rf /tmp/$NAME" EXIT
    rm -f began go; mkfifo began go; export START='D=${TMPDIR:-/tmp};'
    hidden() { CODE=$1 driftline run $FLAGS 'LD_PRELOAD= sh -c "$START $CODE"'; }"#;

#[track_caller]
pub fn ends(rig: &Rig, script: &str, status: i32, phrases: &[&str]) {
    bash(rig, &format!("{PRELUDE}\n{script}")).finish().expect(status, phrases);
}

#[test]
fn a_name_that_the_caller_has_only_for_a_while_fails_the_line() {
    let rig = Rig::new();
    for stage in [
        "mkdir $D/$NAME; : >began; cat go; rmdir $D/$NAME",
        "cd $D; test -e $NAME; cd $OLDPWD; : >began; cat go",
    ] {
        let lock = "cat began; mkdir /tmp/$NAME; rmdir /tmp/$NAME; : >go; wait $!";
        ends(&rig, &format!("hidden '{stage}' & {lock}"), 125, &["has missed /tmp/name."]);
    }
}

#[test]
fn so_does_a_lock_that_two_stages_hold_at_once() {
    let rig = Rig::new();
    for second in ["mkdir -m 700 $D/$NAME; rmdir $D/$NAME", "! test -e $D/$NAME"] {
        let script = format!(
            "hidden 'mkdir -m 700 $D/$NAME; : >began; cat go; rmdir $D/$NAME' &
            cat began; hidden '{second}'; : >go; wait $!"
        );
        ends(&rig, &script, 125, &["has missed another stage's /tmp/name."]);
    }
}

#[test]
fn so_does_one_that_the_stages_of_two_users_hold() {
    let rig = super::shell::open_to_all();
    let script = format!(
        "hidden 'mkdir $D/$NAME; : >began; cat go; rmdir $D/$NAME' & cat began
        driftline() {{ {} \"$@\"; }}; hidden 'mkdir $D/$NAME; rmdir $D/$NAME'; : >go; wait $!",
        super::builds::driftline_as_nobody(&rig)
    );
    ends(&rig, &script, 125, &["has missed another stage's /tmp/name."]);
}

#[test]
fn what_a_stage_leaves_reaches_its_callers_directory() {
    let script = "echo '# It heeds $TMPDIR.' >script
        CODE='mkdir -m 700 $D/$NAME; echo one >$D/$NAME/file' driftline run '. ./script; sh -c \"$START $CODE\"' &&
        [ \"$(stat -c %a /tmp/$NAME) $(cat /tmp/$NAME/file)\" = '700 one' ] || exit 1
        hidden 'test -e $D/$NAME'";
    ends(&Rig::new(), script, 125, &["has missed /tmp/name."]);
}

/// Code whose first process exits while a file that is too large to hand over is in use by a child.
fn outlived(then: &str) -> String {
    let wait = "while kill -0 $$; do sleep 0.05; done; sleep 0.3";
    format!("hidden 'seq 999999 >$D/$NAME; ({wait}; {then}) >/dev/null 2>&1 &'")
}

#[test]
fn a_large_file_that_a_child_removes_after_the_first_process_has_exited_does_no_harm() {
    let script = outlived("rm $D/$NAME; echo small >$D/$NAME") + " && grep -qx small /tmp/$NAME";
    ends(&Rig::new(), &script, 0, &[]);
}

#[test]
fn one_that_the_child_leaves_or_keeps_fails_the_line() {
    let rig = Rig::new();
    for script in [outlived(":"), outlived("cat go") + "; status=$?; : >go; exit $status"] {
        ends(&rig, &script, 125, &["meant to leave in /tmp/name."]);
    }
}

#[test]
fn a_listing_that_lacks_the_callers_files_fails_the_line() {
    ends(&Rig::new(), "touch /tmp/$NAME; hidden 'echo $D/name.*'", 125, &["has listed"]);
}

#[test]
fn a_line_that_asks_for_its_own_directory_fails_only_for_a_name_that_it_never_makes() {
    let (rig, run) = (Rig::new(), "touch /tmp/$NAME; driftline run");
    ends(&rig, &format!("{run} 'echo >$TMPDIR/$NAME; ls $TMPDIR'"), 0, &[]);
    ends(&rig, &format!("{run} 'test -e $TMPDIR/$NAME'"), 125, &["has missed /tmp/name."]);
}

#[test]
fn names_that_meet_nothing_do_no_harm() {
    let script = "set -e; hidden '! test -e $D/$NAME; : >began; cat go' & cat began
        hidden '! test -e $D/$NAME'; : >go; wait $!
        for _ in 1 2; do hidden 'mkdir $D/$NAME; mv $D/$NAME $D/$NAME.old; rmdir $D/$NAME.old'; done
        FLAGS='--churn 20' hidden 'file=$(mktemp); for _ in $(seq 300); do rm $(mktemp); done'";
    ends(&Rig::new(), script, 0, &[]);
}
