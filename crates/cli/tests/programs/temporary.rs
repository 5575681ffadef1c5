//! Temporary directories: the caller's equal bash's, and private ones equal bash's with fresh, empty directories.

use super::builds::{bash, driftline_as_nobody};
use super::{Job, Rig};
use crate::sandbox::eventually;

/// `hidden` runs its argument so that no text shows a use of the temporary directory, which is `$D` there.
/// `kept` is the place that the last command has named on its stderr, which must have gone to `said`.
const PRELUDE: &str = r#"unset TMPDIR; export NAME=$(mktemp -u name.XXXXXXXX); trap 'rm -rf {/tmp,/var/tmp,/dev/shm}/$NAME*' EXIT
    rm -f began go; mkfifo -m 666 began go; export START='D=${TMPDIR:-/tmp};'
    run() { driftline run $FLAGS "$1"; }
    hidden() { CODE=$1 run 'LD_PRELOAD= sh -c "$START $CODE"'; }
    kept() { grep -oE '/var/tmp/left-by-a-stage.[0-9a-f.]+|/tmp/stage-[0-9a-f]+' said; }"#;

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
fn ends(rig: &Rig, script: &str, status: i32, phrases: &[&str]) -> String {
    bash(rig, &format!("{PRELUDE}\n{script}")).finish().expect(status, phrases)
}

/// `by_bash` defines the `run` that gives what is wanted.
#[track_caller]
fn compare(rig: &Rig, by_bash: &str, flags: &str, scripts: &[&str]) {
    for script in scripts {
        let [wanted, got] = [by_bash.to_owned(), format!("FLAGS={flags}")].map(|setting| {
            let all =
                format!("{setting}\n{{ {script}\n}} 2>said; echo status $?; kept | xargs rm -rf");
            ends(rig, &format!("{{ {all}; }} | sed s/$NAME/NAME/g"), 0, &[])
        });
        assert_eq!(got, wanted, "{script}");
    }
}

#[test]
fn with_the_callers_directory_a_line_does_what_it_does_under_bash() {
    let scripts = [
        "hidden 'echo ${TMPDIR-unset} $D'; TMPDIR=/var/tmp hidden 'echo $D'",
        "echo one >/tmp/$NAME; hidden 'cat $D/$NAME; echo $D/$NAME*; echo two >>$D/$NAME'; cat /tmp/$NAME",
        "hidden 'mkdir $D/$NAME; : >began; cat go; rmdir $D/$NAME' & cat began; mkdir /tmp/$NAME; echo $?; : >go; wait $!",
        "file=$(hidden 'mktemp -u') && echo one >$file && hidden \"cat $file; rm $file\"",
        "run 'mktemp | { read -r file; [ -e $file ] && echo found; rm $file; }'",
        // A daemon and its caller see each other's changes at once.
        "hidden '(for it in 1 2 3; do cat go; echo $it >>$D/$NAME; : >began; done) </dev/null >/dev/null 2>&1 &'
        for it in a b c; do echo $it >>/tmp/$NAME; : >go; cat began /tmp/$NAME; done",
    ];
    for rig in [with_local_tmp, Rig::new] {
        compare(&rig(), r#"run() { bash -o pipefail -c "$1"; }"#, "--tmp=caller", &scripts);
    }
}

#[test]
fn with_its_own_directories_it_does_what_it_does_under_bash_with_fresh_ones() {
    let by_bash = r#"run() { unshare --mount bash -c 'exec 9<.; for it in /tmp /var/tmp /dev/shm /run; do mount -t tmpfs none $it; done
        mkdir -p $PWD /run/own; mount --no-canonicalize --bind /proc/self/fd/9 $PWD; TMPDIR=/run/own exec bash -c "$0"' "$1"; }"#;
    let scripts = [
        "touch {/tmp,/var/tmp,/dev/shm}/$NAME; run 'ls /tmp /var/tmp /dev/shm; ls $TMPDIR; stat -c %a /tmp'",
        "echo one >/tmp/$NAME; run 'cat /tmp/$NAME; echo two >/tmp/$NAME; rm /tmp/$NAME'; cat /tmp/$NAME",
        "run 'for it in /tmp /var/tmp /dev/shm $TMPDIR; do mkdir $it/$NAME || exit; done'; ls /tmp/$NAME",
        "mkdir /tmp/$NAME; hidden 'mkdir /tmp/$NAME && echo locked >result'; cat result; rm result",
    ];
    for rig in [with_local_tmp, Rig::new] {
        compare(&rig(), by_bash, "--tmp=own", &scripts);
    }
}

#[test]
fn its_own_directories_move_with_it_and_are_kept() {
    const PROGRAM: &str = "
import mmap, os, socket, sys
files = [open(f'{it}/file', 'w+b', 0) for it in ['/tmp', '/var/tmp', '/dev/shm', os.environ['TMPDIR']]]
for it in files: it.write(b'one')
mapped = mmap.mmap(files[2].fileno(), 3); os.mkdir('/tmp/d'); os.chdir('/tmp/d')
server = socket.socket(socket.AF_UNIX); server.bind('/tmp/d/socket'); server.listen()
print('ready', flush=True); sys.stdin.read()
mapped[:] = b'two'; socket.socket(socket.AF_UNIX).connect('/tmp/d/socket'); server.accept()
for it in files: it.write(b'!'); print(open(it.name).read())";
    for rig in [with_local_tmp, Rig::by_criu] {
        let rig = rig();
        rig.write("program.py", PROGRAM);
        let run = driftline_as_nobody(&rig);
        let mut job =
            bash(&rig, &format!("{run} run -v --tmp=own --churn 20 '/usr/bin/python3 program.py'"));
        assert_eq!(job.read_line(), "ready");
        job.await_moves(job.said(&[") moved from "]).len() + 3);
        let ended = job.finish();
        assert_eq!(ended.expect(0, &["which are kept in"]), "one!\none!\ntwo!\none!\n");
        rig.write("said", &ended.stderr);
        assert_eq!(ends(&rig, "cat $(kept)/dev/shm/file; rm -r $(kept)", 0, &[]), "two!");
    }
}

#[test]
fn by_default_a_lock_in_the_machines_directory_is_not_private() {
    ends(&with_local_tmp(), "mkdir /tmp/$NAME; ! hidden 'mkdir /tmp/$NAME'", 0, &["File exists"]);
}

#[test]
fn tmpdir_has_no_files_of_others_unless_the_caller_has_set_it_so() {
    for rig in [with_local_tmp, Rig::new] {
        let rig = rig();
        rig.write("Makefile", "all:\n\t@[ -z \"$$TMPDIR\" ] || rm -f \"$$TMPDIR\"/$$NAME*\n");
        rig.write("asks", ": ${TMPDIR:-/tmp}/fixed");
        let script = r#"set -e; touch /tmp/$NAME; make -s SHELL=driftline
            for line in 'make -s' 'make -s; : /tmp/other' 'sh asks; make -s'; do run "$line"; done
            FLAGS=--tmp=caller run 'make -s'; hidden '[ -d "$TMPDIR" ] && ls -A $TMPDIR'; rm /tmp/$NAME"#;
        assert_eq!(ends(&rig, script, 0, &[]), "");
    }
}

#[test]
fn a_line_that_asks_for_both_directories_is_refused() {
    let rig = Rig::new();
    ends(&rig, "run 'ls ${TMPDIR:-/tmp}; echo $TMPDIR/*'", 125, &["choose with --tmp"]);
    assert_eq!(ends(&rig, "run 'TMPDIR=${TMPDIR:-/tmp}; echo $TMPDIR'", 0, &[]), "/tmp\n");
}

#[test]
fn where_tmp_is_shared_a_new_directory_there_stays_only_if_it_has_files() {
    let script =
        "set -e; file=$(run mktemp 2>said); [ ${file%/*} = $(kept) ]; rm $file; rmdir $(kept)
        [ ! -e $(hidden 'rm $(mktemp); echo $D' 2>said) ] && [ ! -s said ]";
    ends(&Rig::new(), script, 0, &[]);
}

#[test]
fn what_is_left_in_a_private_directory_is_kept_whatever_its_mode() {
    let rig = with_local_tmp();
    let stage = "cd $D; mkdir -p d/shut; seq 999999 >d/large; echo one >d/shut/in; chmod 0 d/shut/in d/shut; chmod 555 d; exit 3";
    for command in
        [format!("hidden '{stage}'"), format!("driftline wait $(FLAGS=--detach hidden '{stage}')")]
    {
        let script = format!(
            "driftline() {{ {} \"$@\"; }}; {command} 2>said; echo $?; cd $(kept) || exit
            seq 999999 | cmp - d/large; cat d/shut/in; stat -c %U%a .; rm -r $PWD",
            driftline_as_nobody(&rig)
        );
        assert_eq!(ends(&rig, &script, 0, &[]), "3\none\nnobody700\n");
    }
}

#[test]
fn so_it_is_if_the_stage_is_killed_or_leaves_a_daemon() {
    let (rig, first) = (with_local_tmp(), "echo ${D##*/} >tag; echo one >$D/file");
    for script in [
        format!("set -m; hidden '{first}; : >began; sleep 600' & cat began; kill -9 -$!"),
        format!(
            "for it in {{3..255}}; do exec {{it}}>&-; done
            hidden '{first}; cat go >/dev/null 2>&1 &' </dev/null 2>said; : >go; kept"
        ),
    ] {
        ends(&rig, &script, 0, &[]);
        let take = "it=/var/tmp/left-by-a-stage.$(cat tag).*; grep -x one $it/file && rm -r $it";
        eventually("it is kept", || bash(&rig, take).finish().status == 0);
    }
}

#[test]
fn what_is_kept_is_its_users_alone_whatever_the_program_has_made_of_its_directory() {
    let script = r"hidden 'echo one >$D/file; chown 7 $D; chmod 755 $D' 2>said
        stat -c %a:%u $(kept); cat $(kept)/file; rm -r $(kept)";
    assert_eq!(ends(&with_local_tmp(), script, 0, &[]), "700:0\none\n");
}

#[test]
fn nothing_is_kept_where_a_stage_has_only_passed_through() {
    let rig = with_local_tmp();
    let mut job = rig.start("--tmp=own --churn 20", "hostname | tee /tmp/file; read; rm /tmp/file");
    let name = job.read_line();
    job.await_moves(job.said(&[") moved from "]).len() + 4);
    job.feed(b"\n");
    assert_eq!(job.finish().stderr, "");
    rig.await_idle();
    ends(
        &rig,
        &format!("! ls -d /var/tmp/left-by-a-stage.{}.*", name.rsplit('-').next().unwrap()),
        0,
        &[],
    );
}

#[test]
fn a_private_directory_is_held_to_its_quota() {
    let rig =
        Rig::with(|it| it.command("up --detach --nodes 2 --users everyone --quota-tmp 64MiB"));
    let line = "head -c 70M /dev/zero >/tmp/file; rm /tmp/file";
    let script = format!("{} run --tmp=own '{line}'", driftline_as_nobody(&rig));
    ends(&rig, &script, 0, &["No space left"]);
}

#[test]
fn that_quota_holds_for_empty_files_too_and_cannot_be_nothing() {
    let rig = Rig::with(|it| it.command("up --detach --nodes 2 --users everyone --quota-tmp 1MiB"));
    let (run, line) = (driftline_as_nobody(&rig), "touch /tmp/file{1..2000}; rm /tmp/file*");
    ends(&rig, &format!("{run} run --tmp=own '{line}'"), 0, &["No space left"]);
    rig.fails("up --detach --quota-tmp 0B", 2, &["--quota-tmp", "the least is 1MiB"]);
}

#[test]
fn a_socket_may_have_a_name_of_ninety_bytes_there() {
    let bind =
        r#"import os, socket; socket.socket(1).bind(os.environ[\"D\"] + \"/\" + 90 * \"s\")"#;
    let script = format!(r#"hidden 'D=$D python3 -c "{bind}" && rm $D/s*'"#);
    ends(&with_local_tmp(), &script, 0, &[]);
}

/// Expected to fail: no call tells a lock from a private file.
#[test]
#[should_panic(expected = "it has the lock too")]
fn a_lock_at_a_name_that_a_program_works_out_excludes_its_caller() {
    let script = "mkdir /tmp/$NAME; hidden 'mkdir $D/$NAME && echo it has the lock too; true'";
    assert_eq!(ends(&with_local_tmp(), script, 0, &[]), "");
}

#[test]
fn a_command_inside_a_stage_can_use_that_ones_directory_only_by_its_streams() {
    let rig = with_local_tmp();
    let fan = r#"seq 3 | xargs -P3 -I{} sh -c 'driftline run "echo {}" >$(mktemp)'; cat $D/* | sort; rm $D/*"#;
    rig.write("fan", &format!("D=$TMPDIR; {fan}"));
    assert_eq!(ends(&rig, "run 'sh fan'", 0, &[]), "1\n2\n3\n");
    let script = r#"run 'test -d $TMPDIR && driftline run --tmp=caller true'"#;
    ends(&rig, script, 125, &["only that stage can see"]);
}

#[test]
fn a_worker_cannot_have_its_callers_directory_unless_that_is_shared() {
    let rig = with_local_tmp();
    let mut serve = rig.command("serve --tmp=caller --listen 127.0.0.1:0 --workers 1 -- cat");
    let job =
        Job::start(serve.env_remove("TMPDIR").env("DRIFTLINE_SOCKET", "cluster/sockets/a.clients"));
    job.await_said(&["only if that is under"], 1);
    job.signal(rustix::process::Signal::TERM);
    job.finish();
}

/// Expected to fail: the kernel knows the opening only by the name that has gone.
#[test]
#[should_panic(expected = "stays on")]
fn a_stage_moves_with_an_open_file_that_has_only_another_name_left() {
    let rig = Rig::new();
    let mut job = rig.start("--tmp=own", "cd $TMPDIR; exec 3>a; ln a b; rm a; echo; read; rm b");
    job.read_line();
    let moved = rig.run(&rig.move_command("cd "));
    job.finish();
    assert!(moved.status.success(), "{}", crate::sandbox::text(&moved.stderr));
}
