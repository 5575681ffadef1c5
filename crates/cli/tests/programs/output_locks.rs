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

/// Expected to fail: the kernel grants that lock on the stage's own file.
#[test]
#[should_panic(expected = "driftline run: ")]
fn a_lock_by_fcntl_excludes_others_too() {
    let rig = Rig::new();
    let program = "import fcntl, os, sys
fcntl.lockf(1, fcntl.LOCK_EX | fcntl.LOCK_NB); os.system(sys.argv[1])";
    rig.write("lock.py", program);
    let script =
        r#"R=$R python3 lock.py '$R "python3 lock.py true"; echo $? >status' >>log; cat status"#;
    assert_as_with_bash(&rig, &STRICT, &[script]);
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
