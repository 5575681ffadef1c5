//! Everyday lines and makefiles, whose output, files and status must be those that bash gives.

mod crossed;

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::{fs, io, thread};

use rustix::process::Signal;

use super::builds::{bash, driftline_as_nobody};
use super::temporary::with_local_tmp;
use super::{Job, MODES, Rig};
use crate::sandbox::{eventually, text};

/// Scripts, with a blank line between them. Each calls `run` with a line, or `make`.
const IDIOMS: &str = include_str!("idioms.txt");
const BY_BASH: &str = r#"run() { $AS bash -o pipefail -c "$1" driftline; }
    make() { command make -s SHELL=/bin/bash "$@"; }"#;
const BY_DRIFTLINE: &str = r#"run() { $AS ${DRIFTLINE:-driftline} run $FLAGS "$1"; }
    make() { command make -s SHELL="driftline${FLAGS:+ sh $FLAGS}" "$@"; }"#;
const AT_ONCE: usize = 4;

/// Its status, its two outputs and its files. The directory has the same path each time.
fn effects(rig: &Rig, directory: &str, script: &str) -> BTreeMap<String, String> {
    let path = rig.path().join(directory);
    fs::create_dir(&path).unwrap();
    // `gzip` records the time of its input, so that too must be the same each time.
    let make_rows = "seq 30000 >rows; touch -d @1500000000 rows";
    let ended = bash(rig, &format!("unset TMPDIR; cd {directory}; {make_rows}\n{script}")).finish();
    let files = fs::read_dir(&path).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file());
    let files = files.map(|it| (it.display().to_string(), text(&fs::read(it).unwrap())));
    let mut effects = BTreeMap::from_iter(files);
    effects.insert("status".into(), ended.status.to_string());
    effects.extend([("stdout".into(), text(&ended.stdout)), ("stderr".into(), ended.stderr)]);
    fs::remove_dir_all(path).unwrap();
    effects
}

/// The `setting` comes before each script, and defines `$FLAGS` and `$AS`.
fn differences(rig: &Rig, directory: &str, setting: &str, idiom: &str) -> String {
    let wanted = effects(rig, directory, &format!("{setting}; {BY_BASH}\n{idiom}"));
    let got = effects(rig, directory, &format!("{setting}; {BY_DRIFTLINE}\n{idiom}"));
    let names = wanted.keys().chain(got.keys().filter(|name| !wanted.contains_key(*name)));
    let describe = |name| {
        let [wanted, got] = [&wanted, &got].map(|it| format!("{:?}", it.get(name)));
        format!("\n{idiom}\n  {name}: {got:.400}, where bash has {wanted:.400}\n")
    };
    names.filter(|name| wanted.get(*name) != got.get(*name)).map(describe).collect()
}

fn compare_all(flags: &str) {
    let is_meant =
        |idiom: &&str| flags.is_empty() || !idiom.contains("# Not with buffered writes.");
    let idioms = Vec::from_iter(IDIOMS.trim().split("\n\n").filter(is_meant));
    compare(&Rig::new(), &format!("FLAGS={flags} AS="), &idioms);
}

fn compare(rig: &Rig, setting: &str, idioms: &[&str]) {
    let found: String = thread::scope(|scope| {
        let share = |first: usize| {
            let (ours, directory) = (idioms.iter().skip(first).step_by(AT_ONCE), first.to_string());
            scope.spawn(move || {
                String::from_iter(ours.map(|it| differences(rig, &directory, setting, it)))
            })
        };
        Vec::from_iter((0..AT_ONCE).map(share)).into_iter().map(|it| it.join().unwrap()).collect()
    });
    assert!(found.is_empty(), "{found}");
}

#[test]
fn everyday_idioms_give_what_bash_gives() {
    compare_all(MODES[0]);
}

#[test]
fn so_they_do_with_buffered_writes() {
    compare_all(MODES[1]);
}

#[test]
fn what_a_stage_leaves_running_shows_in_ps_until_it_ends_or_is_killed() {
    let rig = Rig::new();
    let line = "until [ -e go ]; do sleep 0.05; done &>/dev/null & setsid -f true";
    for line in [line, "sleep 600 &>/dev/null &"] {
        // Python passes on none of the pipes that this test may have inherited.
        let script = "import subprocess, sys; subprocess.check_call(sys.argv[1:])";
        bash(&rig, &format!("python3 -c '{script}' driftline run '{line}'"))
            .finish()
            .expect(0, &[]);
    }
    eventually("only those two are left", || rig.list("ps").len() == 2);
    rig.fails(&rig.move_command("sleep"), 1, &["left something running"]);
    rig.write("go", "");
    eventually("the first has ended", || rig.list("ps").len() == 1);
    assert_eq!(rig.calls("sleep 600").len(), 1);
    rig.kill_left_running("sleep");
}

#[test]
fn a_line_that_names_the_tmpdir_of_another_stage_is_refused() {
    let rig = Rig::new();
    let script = r#"unset TMPDIR; file=$(driftline run 'echo one >$TMPDIR/file; echo $TMPDIR/file')
        driftline run "touch ran | echo two >>$file""#;
    bash(&rig, script).finish().expect(125, &["the $TMPDIR of another stage"]);
    assert!(!rig.path().join("ran").exists());
}

#[test]
fn a_script_finds_its_callers_temporary_file_by_a_fixed_name() {
    let rig = Rig::new();
    rig.write("script", "[ -e ${TMPDIR:-/tmp}/$1 ]");
    let script = r#"unset TMPDIR; file=$(mktemp); trap "rm $file" EXIT
        driftline run "sh script ${file##*/}""#;
    assert_eq!(bash(&rig, script).finish().status, 0, "it finds the file");
}

#[test]
fn a_stage_that_reads_a_file_on_stdin_together_with_another_process_fails() {
    let rig = Rig::new();
    let script = "seq 9 >rows; mkfifo began go; exec <rows
        { cat began; head -n 1; : >go; } <&0 & driftline run ': >began; cat go; head -n 1'";
    bash(&rig, script).finish().expect(125, &["another process has read", "/rows on stdin"]);
    let later = "exec <rows; driftline run 'exec 3<&0; { cat go; head -n 1 <&3; } &>log &'
        status=$?; head -n 1; : >go; exit $status";
    bash(&rig, later).finish().expect(125, &["has left running holds", "/rows on stdin"]);
}

#[test]
fn so_does_one_that_opens_the_file_to_which_its_output_goes() {
    let unprivileged = Rig::with(|sandbox| super::as_nobody(sandbox, "up --detach --nodes 3"));
    for (rig, flags) in
        [unprivileged, super::shell::open_to_all()].into_iter().zip([MODES[1], MODES[0]])
    {
        let run = format!("{} run {flags}", driftline_as_nobody(&rig));
        for line in [
            "cat <rows >>rows",
            "'cat rows' >>rows",
            "'cat ro* | cat' >>rows",
            "'echo rows | xargs grep 1' >>rows",
            "'tail -f rows' >>rows",
            "'echo one; echo two >>rows' >>rows",
            "'echo one >&2; sed q rows' >other 2>>rows || { s=$?; cat rows >&2; exit $s; }",
        ] {
            let script = format!("seq 9 >rows; chmod 666 rows; {run} {line}");
            bash(&rig, &script)
                .finish()
                .expect(125, &["/rows, and cannot tell that it is also its output"]);
        }
        let script = format!(
            "seq 9 >rows; {run} cat <rows >>rows; {run} 'grep -q 1 rows' >>rows && cat rows"
        );
        assert_eq!(bash(&rig, &script).finish().expect(0, &[]), super::numbers(9));
    }
}

#[test]
fn a_stage_may_use_the_file_of_its_output_before_it_writes() {
    let rig = Rig::new();
    for idiom in [
        "seq 9 >log; run 'grep -q ten log || echo ten' >>log; echo $?; cat log",
        "seq 9 >log; run 'grep -c 1 lo? | sort' >>log 2>&1; echo $?; cat log",
        "seq 9 >log; run 'echo one >>log; echo two' >>log; echo $?; cat log",
    ] {
        assert_eq!(differences(&rig, &idiom.len().to_string(), "FLAGS= AS=", idiom), "");
    }
}

#[test]
fn what_a_stage_leaves_running_moves_the_offset_of_a_file_on_stdin() {
    let script = "seq 9 >rows; mkfifo go; exec <rows
        { driftline run 'exec 3<&0; { cat go; head -n 1 <&3; } &'; : >go; } | cat; head -n 1";
    assert_eq!(bash(&Rig::new(), script).finish().expect(0, &["has left running holds"]), "1\n2\n");
}

#[test]
fn what_a_workers_program_leaves_running_outlives_its_connection() {
    let rig = Rig::new();
    let script = "{ until [ -e go ]; do sleep 0.05; done; echo >>log; } &>/dev/null & echo hello";
    let mut serve = rig.command("serve --listen 127.0.0.1:0 --workers 1 -- bash -c");
    let mut job = Job::start(serve.arg(script));
    let address = job.read_line();
    for _ in 0..2 {
        assert_eq!(io::read_to_string(TcpStream::connect(&address).unwrap()).unwrap(), "hello\n");
    }
    rig.write("go", "");
    eventually("both finish", || fs::read(rig.path().join("log")).is_ok_and(|it| it == b"\n\n"));
    job.signal(Signal::TERM);
    job.finish().expect(0, &[]);
}

#[test]
fn a_stage_keeps_its_host_name_and_its_callers_limits_as_it_moves() {
    let rig = super::shell::open_to_all();
    let line = "show() { uname -n; hostname -i; ulimit -Sn; ulimit -Hf; nice; }; show; cat; show";
    let run = format!("{} run --verbose --churn 20 '{line}'", driftline_as_nobody(&rig));
    let mut job = bash(&rig, &format!("ulimit -Sn 200; ulimit -f 9000; exec nice -n 19 {run}"));
    let before = [(); 5].map(|()| job.read_line());
    assert_eq!(before[1..], ["127.0.0.1", "200", "9000", "19"]);
    job.await_moves(job.said(&[") moved from "]).len() + 2);
    assert_eq!(job.finish().expect(0, &[]), before.join("\n") + "\n");
}
