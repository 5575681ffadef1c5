//! A lock on one of the caller's outputs excludes other commands, as under bash.

use super::Rig;
use super::callers::{STRICT, assert_as_with_bash};

/// Its arguments are a function of `fcntl`, and the letter of its records.
const RECORDS: &str = r#"import fcntl, os, sys, time
lock, letter = getattr(fcntl, sys.argv[1]), sys.argv[2].encode()
for _ in range(30):
    lock(1, fcntl.LOCK_EX); os.write(1, letter); time.sleep(0.02); os.write(1, letter + b"\n"); lock(1, fcntl.LOCK_UN)"#;
/// The first line holds the lock on `log` while the second tries.
const CONTEST: &str = r#"rm -f began go; mkfifo began go; $R "$HOLD; : >began; cat go" >>log &
    cat began; $R "$TRY" >>log; echo $?; : >go; wait $!; $R "$TRY" >>log; echo $?"#;
/// For `strace`.
const FAILING_DISK: &str = "-e inject=fsync:error=EIO";

#[test]
fn flock_keeps_records_whole_while_their_writers_move() {
    let both = "{ $R 'python3 records.py flock a' >>/dev/stdout & $R 'python3 records.py flock b' >>/dev/stdout; wait; }";
    for start in [Rig::new, Rig::by_criu] {
        let rig = start();
        rig.write("records.py", RECORDS);
        let runners = ["driftline sh -c", "driftline run --churn 20"];
        assert_as_with_bash(&rig, &runners, &[&format!("{both} | sort | uniq -c")]);
    }
}

#[test]
fn it_fails_times_out_and_is_shared_as_under_bash() {
    let scripts = [
        ["flock 1", "flock -n 1"],
        ["flock 1", "flock -w 0.3 1"],
        ["flock -s 1", "flock -ns 1"],
        ["exec 9>>/dev/stdout; flock 9", "flock -n /dev/stdout true"],
        ["flock /dev/stdout true; flock /dev/stdout true; flock 1; flock -u 1", "flock -n 1"],
    ]
    .map(|[hold, attempt]| format!("HOLD='{hold}' TRY='{attempt}'; {CONTEST}"));
    let rig = Rig::new();
    assert_as_with_bash(&rig, &STRICT[..1], &scripts.each_ref().map(String::as_str));
    let others = [
        "{ flock 1; $R 'flock 1'; } >>log; echo $?",
        "$R 'flock /dev/stderr echo one | { cat; flock /dev/stderr echo two; }' 2>log",
        "$R 'for it in {1..9}; do flock /dev/stdout sh -c \"printf a; sleep 0.01; echo b\" & done; wait'",
    ];
    assert_as_with_bash(&rig, &STRICT, &others);
}

/// As over ssh. The kernel grants that lock on the stage's own end of the stream.
#[test]
fn a_lock_by_fcntl_excludes_others_only_with_the_redirection_inside_the_line() {
    let rig = Rig::new();
    let program = "import fcntl, os, sys
fcntl.lockf(1, fcntl.LOCK_EX | fcntl.LOCK_NB); os.system(sys.argv[1])";
    rig.write("lock.py", program);
    let contest = |rival: &str| {
        format!("R=$R python3 lock.py '$R {rival}; echo $? >status' >>log; cat status")
    };
    let outside = format!("R='driftline run'; {}", contest(r#""python3 lock.py true""#));
    assert_eq!(super::builds::bash(&rig, &outside).finish().expect(0, &[]), "0\n");
    assert_as_with_bash(&rig, &STRICT, &[&contest(r#""python3 lock.py true >>log""#)]);
}

#[test]
fn fsync_reaches_the_callers_file_too() {
    let rig = Rig::new();
    let line = "$R 'echo one; sync /dev/stdout'";
    let script = format!("strace -fy -e fsync -o calls {line} >log; grep -c 'fsync.*/log>' calls");
    assert_as_with_bash(&rig, &STRICT, &[&script]);
    assert_eq!(rig.start("", "sync /dev/stdout").finish().expect(0, &[]), "");
}

#[test]
fn a_lines_own_opening_stays_its_own_in_a_move() {
    let rig = Rig::new();
    let run = "driftline run 'exec >>/dev/stdout; echo opened >&2; read; flock 1'";
    let job = super::builds::bash(&rig, &format!("exec >>log; {run}; flock -n log true"));
    job.await_said(&["opened"], 1);
    rig.ok(&rig.move_command("exec"));
    job.finish().expect(0, &[]);
}

#[test]
fn so_it_does_if_the_line_has_kept_the_callers_too() {
    let rig = Rig::new();
    let run = "driftline run 'exec 9>&1 >>/dev/stdout; echo opened >&2; read; flock 1'";
    let job = super::builds::bash(&rig, &format!("exec >>log; {run}; flock -n log true"));
    job.await_said(&["opened"], 1);
    rig.ok(&rig.move_command("exec"));
    assert_eq!(job.finish().status, 0, "the lock has outlived it");
}

/// Only a lock on the caller's opening outlives the line.
#[test]
fn each_opening_stays_what_it_was_in_moves_of_either_way() {
    for start in [Rig::new, Rig::by_criu] {
        let rig = start();
        for (opening, number, status) in [
            ("9>&1 >/dev/stdout", 1, 0),
            ("9>&1 >/dev/stdout", 9, 1),
            ("9>/dev/stdout", 1, 1),
            ("9>/dev/stdout", 9, 0),
        ] {
            let run =
                format!("driftline run 'exec {opening}; echo opened >&2; read; flock {number}'");
            let job = super::builds::bash(&rig, &format!("exec >>log; {run} && flock -n log true"));
            job.await_said(&["opened"], 1);
            (0..2).for_each(|_| _ = rig.ok(&rig.move_command("exec")));
            assert_eq!(job.finish().status, status, "{opening} {number}");
        }
    }
}

/// As over ssh with a terminal. One stream carries both outputs, and has only the first one's opening.
#[test]
fn two_openings_of_one_log_have_a_lock_each_only_inside_the_line() {
    let rig = Rig::new();
    let outside = "driftline run 'flock 1; flock -n 2' >>log 2>>log; echo $?";
    assert_eq!(super::builds::bash(&rig, outside).finish().expect(0, &[]), "0\n");
    assert_as_with_bash(&rig, &STRICT, &["$R '{ flock 1; flock -n 2; } >>log 2>>log'; echo $?"]);
}

/// The `command` is moved in its `call`, which waits for `run`. Returns its status, and how often `run` has synced.
fn sync_in_a_move(rig: &Rig, tracing: &str, command: &str, call: i64) -> String {
    use rustix::process::{Signal, kill_process};
    let line =
        format!("echo up >&2; : >waits; until [ -e go ]; do sleep 0.05; done; exec {command}");
    let script = format!(
        "strace -fo calls -e fsync {tracing} driftline run '{line}' >log; echo $?; grep -c 'fsync(' calls; rm go waits"
    );
    let job = super::builds::bash(rig, &script);
    crate::sandbox::eventually("it waits", || rig.path().join("waits").exists());
    let order = rig.move_command("echo up");
    // `run` makes no call while its tracer is stopped.
    let tracer =
        rig.processes().into_iter().find(|it| it.command.starts_with("strace")).unwrap().pid;
    kill_process(tracer, Signal::STOP).unwrap();
    rig.write("go", "");
    rig.await_blocked(command, call);
    rig.ok(&order);
    kill_process(tracer, Signal::CONT).unwrap();
    job.finish().expect(0, &[])
}

#[test]
fn an_fsync_that_meets_a_move_is_made_once() {
    let seen = sync_in_a_move(&Rig::new(), "", "sync /dev/stdout", libc::SYS_fsync);
    assert_eq!(seen, "0\n1\n", "it was made twice");
}

#[test]
fn a_move_hides_no_failure_of_a_sync() {
    let write = "dd if=/dev/zero count=1 oflag=dsync of=/dev/stdout";
    for start in [Rig::new, Rig::by_criu] {
        for (command, call) in [("sync /dev/stdout", libc::SYS_fsync), (write, libc::SYS_write)] {
            assert_eq!(
                sync_in_a_move(&start(), FAILING_DISK, command, call),
                "1\n1\n",
                "{command}"
            );
        }
    }
}

#[test]
fn a_synchronous_write_syncs_the_callers_file() {
    let rig = Rig::new();
    let script = "strace -fo calls -e fsync,fdatasync driftline run 'echo | dd oflag=dsync of=/dev/stdout' >log; cat calls";
    let calls = super::builds::bash(&rig, script).finish().expect(0, &[]);
    assert!(calls.contains("sync("), "nothing was synced");
}

#[test]
fn each_kind_of_sync_fails_with_the_callers_disk_and_a_plain_write_does_not() {
    let rig = Rig::new();
    for (line, status) in [
        ("echo one", 0),
        ("echo one | dd oflag=dsync of=/dev/stdout", 1),
        ("echo one | dd oflag=sync of=/dev/stdout", 1),
        (r#"python3 -c "import os; os.pwritev(1, [b\"one\n\"], -1, os.RWF_DSYNC)""#, 1),
        ("echo one; sync -f /dev/stdout", 1),
    ] {
        let run = format!("driftline run '{line}'");
        let script = format!(
            "set -o pipefail; strace -fo calls -e fsync {FAILING_DISK} {run} >log; echo $?
            {run} >>log && {run} | cat log - && {run} >/dev/null"
        );
        let seen = super::builds::bash(&rig, &script).finish().expect(0, &[]);
        assert_eq!(seen, format!("{status}\none\none\none\n"), "{line}");
    }
}

/// As over ssh. Only the preloaded library passes `syncfs` on.
#[test]
fn sync_stays_on_the_stages_machine_and_so_covers_a_redirection_inside_the_line() {
    let line = "echo; sync; LD_PRELOAD= sync -f /dev/stdout";
    let script = format!(
        "strace -fo calls -e sync,fsync,syncfs driftline run '{line}' >log; grep -c sync calls
         driftline run '{{ echo; strace -yo calls -e syncfs sync -f /dev/stdout; }} >log'
         grep -c 'syncfs(.*/log>) *= 0' calls"
    );
    assert_eq!(super::builds::bash(&Rig::new(), &script).finish().expect(0, &[]), "0\n1\n");
}
