//! Fixed names in a stage's own `$TMPDIR`, by a program whose text and library show nothing of them.

use super::Rig;
use super::builds::{bash, driftline_as_nobody};
use crate::sandbox::eventually;

/// `hidden` runs its argument in such a program, where `$D` is the temporary directory.
const PRELUDE: &str = r#"unset TMPDIR; export NAME=$(mktemp -u name.XXXXXXXX); trap "rm -rf /tmp/$NAME" EXIT
    rm -f began go; mkfifo -m 666 began go; export START='D=${TMPDIR:-/tmp};'
    hidden() { CODE=$1 driftline run $FLAGS 'LD_PRELOAD= sh -c "$START $CODE"'; }"#;

/// A cluster whose nodes share only the rig's directory, as machines that each have their own `/tmp`.
pub fn with_local_tmp() -> Rig {
    let rig = Rig::with(|sandbox| sandbox.command("up --detach --nodes 1 --users everyone"));
    // Its one node shares everything, so it only lends its arbiter and hosts the commands.
    rig.ok("cordon n0");
    rig.ok("certs --out cluster/pki a b c d");
    let arbiter = rig.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
    let start = format!(
        "for it in a b c d; do
            driftline node --name $it --listen 127.0.0.1:0 --arbiter {arbiter} --users everyone --allow-root --shared-paths $PWD \\
                --cacert cluster/pki/ca.pem --cert cluster/pki/$it.pem --key cluster/pki/$it.key </dev/null &>/dev/null &
        done"
    );
    bash(&rig, &start).finish().expect(0, &[]);
    let are_up = || rig.list("nodes").iter().filter(|it| it["state"] == "up").count() == 5;
    eventually("the nodes have joined", are_up);
    rig
}

#[track_caller]
pub fn ends(rig: &Rig, script: &str, status: i32, phrases: &[&str]) {
    bash(rig, &format!("{PRELUDE}\n{script}")).finish().expect(status, phrases);
}

#[test]
fn a_name_that_the_caller_has_only_for_a_while_fails_the_line() {
    let rig = with_local_tmp();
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
    let rig = with_local_tmp();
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
    let rig = with_local_tmp();
    let script = format!(
        "hidden 'mkdir $D/$NAME; : >began; cat go; rmdir $D/$NAME' & cat began
        driftline() {{ {} \"$@\"; }}; hidden 'mkdir $D/$NAME; rmdir $D/$NAME'; : >go; wait $!",
        driftline_as_nobody(&rig)
    );
    ends(&rig, &script, 125, &["has missed another stage's /tmp/name."]);
}

#[test]
fn what_a_stage_leaves_reaches_its_callers_directory() {
    let script = "echo '# It heeds $TMPDIR.' >script
        CODE='mkdir -m 700 $D/$NAME; echo one >$D/$NAME/file' driftline run '. ./script; sh -c \"$START $CODE\"' &&
        [ \"$(stat -c %a /tmp/$NAME) $(cat /tmp/$NAME/file)\" = '700 one' ] || exit 1
        hidden 'test -e $D/$NAME'";
    ends(&with_local_tmp(), script, 125, &["has missed /tmp/name."]);
}

#[test]
fn a_listing_that_lacks_the_callers_files_fails_the_line() {
    ends(&with_local_tmp(), "touch /tmp/$NAME; hidden 'echo $D/name.*'", 125, &["has listed"]);
}

#[test]
fn a_line_that_asks_for_its_own_directory_fails_only_for_a_name_that_it_never_makes() {
    let (rig, run) = (with_local_tmp(), "touch /tmp/$NAME; driftline run");
    ends(&rig, &format!("{run} 'echo >$TMPDIR/$NAME; ls $TMPDIR'"), 0, &[]);
    ends(&rig, &format!("{run} 'test -e $TMPDIR/$NAME'"), 125, &["has missed /tmp/name."]);
}

#[test]
fn names_that_meet_nothing_do_no_harm() {
    let script = "set -e; hidden '! test -e $D/$NAME; : >began; cat go' & cat began
        hidden '! test -e $D/$NAME'; : >go; wait $!
        for _ in 1 2; do hidden 'mkdir $D/$NAME; mv $D/$NAME $D/$NAME.old; rmdir $D/$NAME.old'; done
        FLAGS='--churn 20' hidden 'file=$(mktemp); for _ in $(seq 300); do rm $(mktemp); done'";
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn where_the_callers_directory_is_shared_a_stage_has_that() {
    let rig = Rig::new();
    for flags in ["", "--detach"] {
        let script = format!(
            "FLAGS={flags}; echo one >/tmp/$NAME; job=$(hidden 'ls $D >listing; seq 999999 >>$D/$NAME')
            [ -z \"$FLAGS\" ] || driftline wait $job || exit; grep -qx $NAME listing && [ $(wc -l </tmp/$NAME) = 1000000 ]"
        );
        ends(&rig, &script, 0, &[]);
    }
}

#[test]
fn what_it_leaves_elsewhere_is_handed_over_whatever_its_size_or_mode() {
    let rig = with_local_tmp();
    let script = format!(
        "driftline() {{ {} \"$@\"; }}
        hidden 'cd $D; mkdir -p $NAME/shut; cd $NAME; seq 2000000 >large; echo one >shut/in; chmod 0 shut/in shut; chmod 555 .; exit 200'
        [ $? = 200 ] && cd /tmp/$NAME && seq 2000000 | cmp - large && [ \"$(stat -c %a . shut shut/in | xargs) $(cat shut/in)\" = '555 0 0 one' ]",
        driftline_as_nobody(&rig)
    );
    ends(&rig, &script, 0, &[]);
}

/// Code that waits until this holds, and fails if it never does.
fn until(condition: &str) -> String {
    format!("timeout 60 bash -c 'until {condition}; do sleep 0.05; done' || exit 7")
}

#[test]
fn a_large_file_is_there_at_once_and_ends_as_the_last_process_leaves_it() {
    let rig = with_local_tmp();
    for (later, end) in [
        ("echo small >$D/$NAME", "echo small | cmp -s - /tmp/$NAME"),
        ("echo 1000000 >>$D/$NAME", "seq 1000000 | cmp -s - /tmp/$NAME"),
        ("rm $D/$NAME", "[ ! -e /tmp/$NAME ]"),
    ] {
        let daemon = with_daemon("seq 999999 >$D/$NAME", later);
        let script = format!(
            "{daemon}; seq 999999 | cmp - /tmp/$NAME; was=$?; : >go; {}; exit $was",
            until(end)
        );
        ends(&rig, &script, 0, &[]);
    }
}

#[test]
fn a_small_one_is_there_for_the_next_command_though_a_daemon_lives_on() {
    let script = "hidden 'echo one >$D/$NAME; cat go >/dev/null 2>&1 &' && grep -qx one /tmp/$NAME; status=$?; : >go; exit $status";
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn so_it_is_beside_a_daemons_own_files() {
    let daemon = "(seq 999999 >$D/$NAME.large; : >began; until [ -e stop ]; do echo >>$D/$NAME.log; done; rm $D/$NAME.*)";
    let script = format!(
        "hidden 'echo one >$D/$NAME; {daemon} >/dev/null 2>&1 & cat began' && grep -qx one /tmp/$NAME
        status=$?; rm -f /tmp/$NAME.log; : >stop; exit $status"
    );
    ends(&with_local_tmp(), &script, 0, &[]);
}

#[test]
fn a_job_fails_if_its_own_tmpdir_has_made_a_difference() {
    let rig = with_local_tmp();
    for (before, stage, status, phrase) in [
        ("touch /tmp/$NAME", "test -e $D/$NAME", 125, "has missed /tmp/name."),
        (":", "echo >$D/$NAME", 125, "meant to leave"),
        (":", "echo >$D/$NAME; rm $D/$NAME", 0, ""),
        (":", "echo >$D/$NAME; (sleep 0.2; rm $D/$NAME) &", 0, ""),
        (":", "echo >$D/job.out; rm $D/job.out", 0, ""),
        (":", "! test -e $D/sortAb12Cd", 125, "may have missed /tmp/sort"),
        (":", "echo $D/*", 125, "may have missed a file"),
        (
            ":",
            "seq 99999 | sort -S 99K | tac >/dev/null; cat <$(mktemp | tee name); rm $(cat name)",
            0,
            "",
        ),
    ] {
        let script = format!("{before}; FLAGS=--detach; driftline wait $(hidden '{stage}')");
        ends(&rig, &script, status, &[phrase]);
    }
}

#[test]
fn a_job_fails_for_a_name_or_a_lock_that_its_caller_makes_later() {
    let rig = with_local_tmp();
    for stage in ["cat go; ! test -e $D/$NAME", "cat go; mkdir -m 700 $D/$NAME; rmdir $D/$NAME"] {
        let script = format!(
            r#"NAME=$(echo $NAME | tr A-Z0-9 a-za-j).lock; trap "rmdir /tmp/$NAME" EXIT
            FLAGS=--detach; job=$(hidden '{stage}'); mkdir /tmp/$NAME; : >go; driftline wait $job"#
        );
        ends(&rig, &script, 125, &["may have missed /tmp/name."]);
    }
}

/// Expected to fail: `mkdtemp` could have made that name.
#[test]
#[should_panic(expected = "left: 0")]
fn so_it_does_if_that_name_could_be_random() {
    let script = "FLAGS=--detach; job=$(hidden 'cat go; mkdir $D/$NAME; rmdir $D/$NAME')
        mkdir /tmp/$NAME; : >go; driftline wait $job";
    ends(&with_local_tmp(), script, 125, &[]);
}

#[test]
fn a_job_ends_though_its_daemon_has_a_temporary_file() {
    let script = "FLAGS=--detach; job=$(hidden 'cat go 3>$D/$NAME >/dev/null 2>&1 & until [ -e $D/$NAME ]; do :; done')
        timeout 60 driftline wait $job; status=$?; : >go; exit $status";
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn a_job_that_asks_for_a_private_tmpdir_may_use_any_name() {
    let script = r#"export CODE='mkdir $D/lock; ls $D'
        driftline wait $(driftline run --detach 'TMPDIR=$TMPDIR sh -c "$START $CODE"')"#;
    ends(&with_local_tmp(), script, 0, &[]);
}

/// `hidden` leaves a daemon, which runs `later` once `run` has returned. It has no pipe, not even one that
/// the tests have inherited.
fn with_daemon(first: &str, later: &str) -> String {
    let close = "for it in {3..255}; do exec {it}>&-; done";
    format!("{close}; hidden '{first}; (cat go; {later}) </dev/null >/dev/null 2>&1 &' || exit")
}

#[test]
fn what_a_daemon_writes_there_later_arrives_too() {
    let rig = with_local_tmp();
    for (first, file, all) in [
        (":", "$NAME", "two"),
        ("echo one >$D/$NAME", "$NAME", "one two"),
        ("mkdir $D/$NAME; echo one >$D/$NAME/log", "$NAME/log", "one two"),
    ] {
        let daemon = with_daemon(first, &format!("echo two >>$D/{file}"));
        let arrives =
            format!("until cat /tmp/{file} | xargs | grep -qx \"{all}\"; do sleep 0.05; done");
        ends(&rig, &format!("{daemon}; : >go; timeout 60 sh -c '{arrives}'"), 0, &[]);
    }
}

#[test]
fn it_does_while_the_daemon_lives() {
    let steps = [
        ("mkdir -p a/b; echo one >a/b/f; ln -s a l", "grep -sqx one l/b/f"),
        ("echo two >new; mv new a/b/f; chmod 500 a/b", "grep -sqx two a/b/f"),
        ("mv a c; rm l", "grep -sqx two c/b/f && [ $(ls) = c ] 2>&-"),
        ("rm -r c; echo three >c", "grep -sqx three c"),
        ("rm c; mkdir c; echo four >c/f", "grep -sqx four c/f"),
    ];
    let deeds = steps.map(|it| format!("(cd $D/$NAME; {}); cat go", it.0)).join("; ");
    let checks =
        steps.map(|it| format!(": >go; (cd /tmp/$NAME; {}) || exit", until(it.1))).join("; ");
    let script = format!("{}; {checks}; : >go", with_daemon("mkdir $D/$NAME", &deeds));
    ends(&with_local_tmp(), &script, 0, &[]);
}

/// Expected to fail: the directory is the stage's own, and is compared twice a second.
#[test]
#[should_panic(expected = "left: 7")]
fn it_does_at_once() {
    let daemon =
        with_daemon(":", "for it in $(seq 20); do echo $it >$D/$NAME; : >began; cat go; done");
    let script = format!(
        "{daemon}; for it in $(seq 20); do : >go; cat began; grep -sqx $it /tmp/$NAME || exit 7; done"
    );
    ends(&with_local_tmp(), &script, 0, &[]);
}

#[test]
fn so_does_what_it_writes_through_a_mapping() {
    let rig = with_local_tmp();
    let program = "import mmap, sys
file = open(sys.argv[1], 'r+b'); it = mmap.mmap(file.fileno(), 3); it[:] = b'one'
open('began', 'w').close(); open('go').read(); it[:] = b'two'";
    rig.write("map.py", program);
    let run = "hidden 'echo nil >$D/$NAME; python3 map.py $D/$NAME >/dev/null 2>&1 & cat began'";
    ends(&rig, &format!("{run}; : >go; {}", until("grep -qx two /tmp/$NAME")), 0, &[]);
}

#[test]
fn a_daemon_outlives_the_process_that_waits_for_its_files() {
    let rig = with_local_tmp();
    ends(&rig, &with_daemon(":", "echo alive >began"), 0, &[]);
    let waiter = rig.processes().into_iter().find(|it| it.command.starts_with("driftline run"));
    let count = rig.list("ps").len();
    bash(&rig, &format!("kill -9 {}", waiter.unwrap().pid)).finish().expect(0, &[]);
    eventually("it has gone", || rig.list("ps").len() < count && rig.list("streams").is_empty());
    let said = bash(&rig, "timeout 60 sh -c ': >go; cat began'").finish().expect(0, &[]);
    assert_eq!(said, "alive\n");
}

#[test]
fn a_line_that_fails_for_a_name_loses_no_file() {
    let script = "mkdir /tmp/$NAME; export TMPDIR=/tmp/$NAME
        for it in one two; do echo $it >$it; hidden \"mkdir -p \\$D/old; mv $it \\$D/old\"; done
        [ \"$? $(cat $TMPDIR/old/one $TMPDIR/left-by-a-stage.*/old/two | xargs)\" = '125 one two' ]";
    ends(&with_local_tmp(), script, 0, &["is kept in /tmp/name."]);
}

#[test]
fn nor_do_the_callers_options_for_tar() {
    let script =
        "TAR_OPTIONS=--exclude=name.* hidden 'echo one >$D/$NAME' && grep -qx one /tmp/$NAME";
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn a_line_that_names_the_directory_itself_or_works_in_it_has_the_callers() {
    let rig = with_local_tmp();
    for start in ["driftline run 'mv $NAME /tmp/;", "mv $NAME /tmp; cd /tmp; driftline run '"] {
        let script = format!("touch $NAME; [ $({start} printenv TMP\"\"DIR') = /tmp ]");
        ends(&rig, &script, 0, &[]);
    }
}

/// Expected to fail: nothing shows which names a listing was for.
#[test]
#[should_panic(expected = "has listed")]
fn a_listing_that_would_match_none_of_the_callers_files_does_no_harm() {
    ends(&with_local_tmp(), "touch /tmp/$NAME; hidden 'echo $D/$NAME.*'", 0, &[]);
}

#[test]
fn a_file_that_comes_again_stays_the_one_that_the_caller_has_open() {
    let rig = with_local_tmp();
    for (first, file) in [(":", "$NAME"), ("mkdir $D/$NAME $D/$NAME/lock", "$NAME/log")] {
        let later = format!("echo two >>$D/{file}; rmdir $D/$NAME/lock");
        let script = format!(
            "{}; exec 3>>/tmp/{file}; : >go
            timeout 60 sh -c 'until grep -q two /tmp/{file}; do sleep 0.05; done'; echo three >&3; {}
            [ \"$(xargs </tmp/{file})\" = 'one two three' ]",
            with_daemon(&format!("{first}; echo one >$D/{file}"), &later),
until("[ ! -e /tmp/$NAME/lock ]")
        );
        ends(&rig, &script, 0, &[]);
    }
}

#[test]
fn a_name_that_the_daemon_has_removed_goes_too() {
    let first = "mkdir $D/$NAME.lock; echo one >$D/$NAME";
    let daemon = with_daemon(first, "rm $D/$NAME; rmdir $D/$NAME.lock");
    let script = format!(
        "{daemon}; echo ours >>/tmp/$NAME; : >go; {}; grep -qx ours /tmp/$NAME",
        until("[ ! -e /tmp/$NAME.lock ] && ! driftline ps | grep -q START")
    );
    ends(&with_local_tmp(), &script, 0, &[]);
}

#[test]
fn files_arrive_if_each_of_them_fits() {
    let (rig, arrive) =
        (with_local_tmp(), "for it in a b c; do seq 100000 | cmp - /tmp/$NAME/$it || exit; done");
    let limited =
        "ulimit -c 0 -f 1000; hidden 'mkdir $D/$NAME; cd $D/$NAME; seq 100000 | tee a b >c'";
    ends(&rig, &format!("{limited} && {arrive}"), 0, &[]);
    ends(
        &rig,
        &in_small_tmpdir(&format!("hidden 'cd $D; seq 100000 | tee a b >c' && {arrive}")),
        0,
        &[],
    );
    let names = "ulimit -c 0 -f 1; hidden 'for it in $(seq 500); do ! test -e $D/$NAME$it; done'";
    ends(&rig, names, 0, &[]);
}

/// The caller's directory has room for 2 MiB.
fn in_small_tmpdir(script: &str) -> String {
    format!(
        "inside() {{ mount -t tmpfs -o size=2m none /tmp/$NAME; export TMPDIR=/tmp/$NAME; {script}; }}
        mkdir /tmp/$NAME; unshare -m bash -c \"$(declare -f); inside\""
    )
}

#[test]
fn so_do_any_number_of_them() {
    let rig = with_local_tmp();
    rig.write(
        "many.pl",
        "umask 0777; open F, '>', sprintf '%s/%0200d', $ARGV[0], $_ or die for 1 .. 15000",
    );
    let script = "hidden 'perl many.pl $D' && [ $(find $TMPDIR -perm 0 | wc -l) = 15000 ]";
    ends(&rig, &in_small_tmpdir(script), 0, &[]);
}

#[test]
fn what_no_caller_takes_is_kept_on_the_stages_machine() {
    let rig = with_local_tmp();
    let stage = "echo ${D##*-} >open/tag; mv open/only $D/$NAME";
    let kept = "/var/tmp/left-by-a-stage.$(cat open/tag).*";
    for (script, phrase) in [
        (
            in_small_tmpdir(&format!("hidden '{stage}'; [ $?$(ls $TMPDIR) = 125 ]")),
            "is kept in /var/tmp/",
        ),
        (format!("FLAGS=--detach; ! driftline wait $(hidden '{stage}')"), "is kept in /var/tmp/"),
        (format!("set -m; hidden '{stage}; : >began; sleep 600' & cat began; kill -9 -$!"), ""),
    ] {
        let script = format!(
            "driftline() {{ {} \"$@\"; }}; mkdir -pm 777 open; seq 999999 >open/only; {script} || exit
            {}; [ $(stat -c %U%a {kept}) = nobody700 ] && rm -r {kept}",
            driftline_as_nobody(&rig),
            until(&format!("seq 999999 | cmp -s - {kept}/$NAME")),
        );
        ends(&rig, &script, 0, &[phrase]);
    }
}

#[test]
fn nothing_is_kept_of_what_has_moved_on_or_been_handed_over() {
    let rig = with_local_tmp();
    let script = r#"CODE='echo ${D##*-} | tee $D/$NAME; read _' driftline run --churn 20 -v 'sh -c "$START $CODE"'"#;
    let mut job = bash(&rig, &format!("{PRELUDE}\n{script}"));
    let tag = job.read_line();
    job.await_moves(4);
    job.feed(b"\n");
    job.finish().expect(0, &[]);
    rig.await_idle();
    ends(&rig, &format!("! ls -d /var/tmp/left-by-a-stage.{tag}.*"), 0, &[]);
}

#[test]
fn a_path_that_a_line_has_printed_leads_to_its_file() {
    let rig = with_local_tmp();
    let script = format!(
        r#"driftline() {{ {} "$@"; }}; file=$(hidden 'echo one >$D/$NAME; realpath $D/$NAME')
        echo two >>$file && driftline run "echo three >>$file" && [ "$(xargs </tmp/$NAME)" = 'one two three' ]"#,
        driftline_as_nobody(&rig)
    );
    ends(&rig, &script, 0, &[]);
}

#[test]
fn a_later_stage_fails_for_a_name_that_an_earlier_one_has_left() {
    let script = format!(
        r#"export FIRST=': >$D/$NAME' CODE='cat go; ! test -e $D/$NAME'
        driftline run 'sh -c "$START $FIRST" | sh -c "$START $CODE"' & {}; : >go; wait $!"#,
        until("[ -e /tmp/$NAME ]")
    );
    ends(&with_local_tmp(), &script, 125, &["has missed"]);
}

#[test]
fn a_line_that_gets_such_a_path_unseen_fails() {
    let script =
        r#"hidden ': >$D/$NAME; echo $D/$NAME' >list; hidden 'read it; ! test -e $it' <list"#;
    ends(&with_local_tmp(), script, 125, &["has missed /dev/shm/stage-"]);
}

#[test]
fn its_own_directory_leaves_room_for_the_name_of_a_socket() {
    ends(&with_local_tmp(), "hidden '[ ${#D} -le 46 ]'", 0, &[]);
}

/// The caller's `tar` sends the interrupt.
#[test]
fn an_interrupt_during_the_handover_ends_run_after_that() {
    let rig = with_local_tmp();
    rig.write(
        "tar",
        "#!/bin/sh\nrun=$(($(ps -o ppid= $PPID))); kill -INT $run
while grep -q '^ShdPnd.*2$' /proc/$run/status; do :; done; sleep 1; exec /bin/tar \"$@\"",
    );
    let script = "chmod +x tar; PATH=$PWD:$PATH hidden 'seq 999999 >$D/$NAME'; was=$?; seq 999999 | cmp - /tmp/$NAME && exit $was";
    ends(&rig, script, 130, &[]);
}

#[test]
fn so_does_a_stage_that_uses_a_path_of_its_neighbours() {
    let script = r#"export FIRST='echo $D/$NAME' CODE='read it; mkdir -p $it || echo refused >&2'
        driftline run 'sh -c "$START $FIRST" | sh -c "$CODE"'"#;
    ends(&with_local_tmp(), script, 125, &["has missed /dev/shm/stage-"]);
}

#[test]
fn so_does_one_that_has_the_callers_directory_unless_that_path_was_handed_over() {
    let rig = with_local_tmp();
    let script = r#"export FIRST='echo $D/$NAME' DRIFTLINE_SOCKET=cluster/sockets/a.clients
        driftline run 'sh -c "$START $FIRST" | { read it; ! test -e $it -a -d /tmp; }'"#;
    ends(&rig, script, 125, &["has missed /dev/shm/stage-"]);
    let script = r#"hidden ': >$D/$NAME; echo $D/$NAME' >list
        DRIFTLINE_SOCKET=cluster/sockets/a.clients driftline run 'read it; test -e $it -a -d /tmp' <list"#;
    ends(&rig, script, 0, &[]);
}

const USES_A_PRIVATE_PATH: &str = "driftline run 'echo $TMPDIR/file | { read it; ! test -e $it; }'";

#[test]
fn so_does_one_whose_neighbour_has_asked_for_its_own_directory() {
    ends(&with_local_tmp(), USES_A_PRIVATE_PATH, 125, &["has missed"]);
}

#[test]
fn it_fails_where_the_callers_directory_is_shared_too() {
    ends(&Rig::new(), USES_A_PRIVATE_PATH, 125, &["has missed"]);
}

#[test]
fn such_a_neighbour_still_has_the_callers_directory_and_moves() {
    for start in [Rig::new, Rig::by_criu] {
        let rig = start();
        let line = r#"{ : >$TMPDIR/it; ls $TMPDIR/it; read; true; } | sh -c "$START $CODE""#;
        let script = format!(
            "{PRELUDE}\nCODE='echo up >&2; it=$(wc -l); echo $it >$D/$NAME' driftline run '{line}' && cat /tmp/$NAME"
        );
        let job = bash(&rig, &script);
        job.await_said(&["up"], 1);
        rig.ok(&rig.move_command("sh -c"));
        assert_eq!(job.finish().expect(0, &[]), "1\n");
    }
}

#[test]
fn and_still_finds_what_an_earlier_line_has_handed_over() {
    let script = r#"set -e; hidden 'echo one >$D/$NAME; echo $D/$NAME' >list; new=$(hidden 'mktemp -u')
        export DRIFTLINE_SOCKET=cluster/sockets/a.clients; echo $new >>list
        driftline run '{ read it; read new; test -d /tmp; tee $new <$it; } | sort -T $TMPDIR' <list | grep -x one
        grep -x one $new; rm $new"#;
    ends(&with_local_tmp(), &format!("set -o pipefail; {script}"), 0, &[]);
}

#[test]
fn but_no_directory_that_was_asked_for_leads_it_to_the_callers() {
    let script = r#"driftline run ': >$TMPDIR/it; echo $TMPDIR' >list; : >/tmp/$NAME
        driftline run '{ read it; rm -f $it/$NAME; } | sort -T $TMPDIR' <list; test -e /tmp/$NAME"#;
    ends(&Rig::new(), script, 0, &["has missed"]);
}

/// Expected to fail: to watch for that would cost every stage two more mounts.
#[test]
#[should_panic(expected = "left: 0")]
fn it_fails_there_in_a_stage_of_another_command_too() {
    let script = ": >$TMPDIR/it; echo $TMPDIR/it; cat go";
    let script = format!("driftline run '{script}' | driftline run 'read it; test -e $it; : >go'");
    ends(&Rig::new(), &script, 125, &[]);
}

#[test]
fn a_path_in_a_directory_that_has_ended_empty_acts_as_one_in_the_callers() {
    let script = r#"hidden 'it=$(mktemp -d); echo $it; rmdir $it' >list
        hidden 'read it; ! test -e $it && rm -f $it/file && echo one >$it' <list && rm $(grep -lx one $(<list))"#;
    ends(&with_local_tmp(), script, 0, &[]);
}

/// Expected to fail: only a line's use of it makes the link, or nearly every line would leave one.
#[test]
#[should_panic(expected = "No such file")]
fn so_it_does_for_the_caller() {
    let script = "it=$(hidden 'mktemp -u') && echo one >$it && rm $it";
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn but_it_never_leads_to_another_directory_than_it_stood_for() {
    let rig = with_local_tmp();
    let store = r#"mkdir /tmp/$NAME; echo one >/tmp/$NAME/file
        TMPDIR=/tmp/$NAME hidden 'rm $(mktemp); echo $D' >list"#;
    for line in [
        "hidden 'read it; rm -rf $it/$NAME'",
        "DRIFTLINE_SOCKET=cluster/sockets/a.clients driftline run 'read it; rm -rf $it/$NAME; test -d /tmp'",
    ] {
        let script =
            format!("{store}\n{line} <list; was=$?; grep -x one /tmp/$NAME/file && exit $was");
        ends(&rig, &script, 125, &["has missed /dev/shm/stage-"]);
    }
}

/// Expected to fail: the inner command does not know for which directory its own caller's stands.
#[test]
#[should_panic(expected = "has missed")]
fn a_command_inside_a_line_can_use_such_a_path() {
    let script = r#"hidden 'mktemp -u' >list; driftline run 'driftline run "rm -f \$(cat list)"'"#;
    ends(&with_local_tmp(), script, 0, &[]);
}

/// The second line has its own directory, and the fourth the caller's.
#[test]
fn so_does_one_that_is_made_with_its_parents() {
    let script = r#"set -e; hidden 'it=$(mktemp -d); echo $it; rmdir $it' >list; it=$(<list)
        export MAKE='read it; mkdir -p $it/below && echo one >$it/below/file'
        hidden "$MAKE" <list; grep -x one $it/below/file; rm -r /tmp/${it##*/}
        hidden 'it=$(mktemp -d); echo $it; rmdir $it' >list; it=$(<list)
        DRIFTLINE_SOCKET=cluster/sockets/a.clients driftline run 'test -d /tmp && sh -c "$MAKE"' <list
        grep -x one $it/below/file; rm -r /tmp/${it##*/}"#;
    ends(&with_local_tmp(), script, 0, &[]);
}

#[test]
fn gcc_links_in_parallel_though_the_caller_has_temporary_files() {
    let script = ": >/tmp/$NAME; echo 'int main() {}' >main.c; driftline run 'gcc -flto=2 main.c'";
    ends(&with_local_tmp(), script, 0, &[]);
}
