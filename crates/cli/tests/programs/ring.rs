//! The oracle of stdio's ring: whichever way a block leaves a program, the bytes and their order are those under
//! bash, and a flush returns only once they are saved. `scripts/stdio-walks` runs many more seeds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use rustix::process::Signal;

use crate::Rig;
use crate::sandbox::{BINARY, eventually, text};

/// A line, and the caller's command around it, in which `{}` stands for the shell that runs the line.
type Case<'a> = (&'a str, &'a str);

/// Between stages, with and without stderr; into the caller's file; and into the caller's pipe.
const WALKS: [Case; 4] = [
    ("./walk $SEED $STEPS $PACE 2>&1 | cat", "{}"),
    ("./walk $SEED $STEPS $PACE | cat", "{}"),
    ("./walk $SEED $STEPS $PACE", "TO_FILE=1 {} >>out 2>&1; cat out"),
    ("./walk $SEED $STEPS $PACE", "{} 2>&1"),
];
/// It reads nothing until the writer's side has made the file `done`.
const STALLED: &str = "{ until [ -e done ]; do sleep 0.02; done; cat >/dev/null; }";
const RECORDS: usize = 100_000;
const RECORD_BYTES: usize = 16;
const PIECE_BYTES: usize = 96;
const BLOCK_BYTES: usize = 4096;
/// The calls that may go by a ring, and must wait there. See `emit` in `cases.c`.
const WAYS: [&str; 4] = ["write", "writev", "fflush", "unbuffered"];

#[derive(PartialEq)]
struct Outcome {
    status: Option<i32>,
    stdout: Vec<u8>,
    stderr: Vec<u8>,
    side: Vec<u8>,
}

fn prepared(rig: Rig) -> Rig {
    rig.write("walk.c", include_str!("ring/walk.c"));
    rig.write("cases.c", include_str!("ring/cases.c"));
    compile(&rig, "-o walk walk.c");
    compile(&rig, "-o cases cases.c");
    rig
}

fn compile(rig: &Rig, arguments: &str) {
    let mut cc = Command::new("cc");
    cc.args(["-w", "-O1", "-pthread"]).args(arguments.split(' ')).current_dir(rig.path());
    assert!(cc.status().unwrap().success());
}

/// Whether the kernel lets a node hear of each close. See `MINOR_WITH_FREE_CLOSES`.
fn closes_wait() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split(['.', '-']).map_while(|it| it.parse().ok());
    Vec::<u32>::from_iter(numbers) >= vec![6, 18]
}

fn read(rig: &Rig, name: &str) -> Vec<u8> {
    fs::read(rig.path().join(name)).unwrap_or_default()
}

fn number_in(rig: &Rig, name: &str) -> usize {
    text(&read(rig, name)).parse().unwrap()
}

fn exists(rig: &Rig, name: &str) -> bool {
    rig.path().join(name).exists()
}

fn clean(rig: &Rig) {
    for name in ["side", "out", "done", "ring", "ready", "go", "printed", "returned", "written"] {
        fs::remove_file(rig.path().join(name)).ok();
    }
}

fn under(rig: &Rig, shell: &str, (line, caller): Case) -> Outcome {
    clean(rig);
    let command = caller.replace("{}", &format!("timeout -k 5 120 {shell} \"$LINE\""));
    let mut bash = Command::new("bash");
    bash.args(["-o", "pipefail", "-c", &command]).env("LINE", line).current_dir(rig.path());
    bash.envs(rig.command("").get_envs().map(|(name, value)| (name, value.unwrap())));
    let output = bash.stdin(Stdio::null()).output().unwrap();
    let (stdout, stderr) = (output.stdout, output.stderr);
    Outcome { status: output.status.code(), stdout, stderr, side: read(rig, "side") }
}

fn under_bash(rig: &Rig, case: Case) -> Outcome {
    under(rig, "bash -o pipefail -c", case)
}

fn under_run(rig: &Rig, flags: &str, case: Case) -> Outcome {
    under(rig, &format!("{BINARY} run {flags}"), case)
}

#[track_caller]
fn assert_same(case: Case, ours: &Outcome, theirs: &Outcome) {
    let same = ours.stdout.iter().zip(&theirs.stdout).take_while(|(one, two)| one == two).count();
    let [ours_was, theirs_was] = [ours, theirs].map(|it| {
        let complaint = text(&it.stderr[it.stderr.len().saturating_sub(400)..]);
        (it.status, it.stdout.len(), it.side.len(), complaint)
    });
    assert!(
        ours == theirs,
        "{case:?} differs, at {same}: {ours_was:?}, and {theirs_was:?} in bash"
    );
}

#[track_caller]
fn assert_as_under_bash(rig: &Rig, case: Case) {
    assert_same(case, &under_run(rig, "", case), &under_bash(rig, case));
}

/// Unless `WALK_SEEDS` has others, as `FIRST..END`.
fn seeds(usual: Range<usize>) -> Range<usize> {
    let given = env::var("WALK_SEEDS").ok();
    let ends = given.as_ref().map(|it| it.split_once("..").unwrap());
    ends.map_or(usual, |(first, end)| first.parse().unwrap()..end.parse().unwrap())
}

fn walk(seed: usize, steps: usize, pace: usize) -> (String, &'static str) {
    let (line, caller) = WALKS[seed % WALKS.len()];
    (line.replace("$SEED $STEPS $PACE", &format!("{seed} {steps} {pace}")), caller)
}

#[test]
fn random_walks_through_stdio_print_what_they_do_under_bash() {
    let rig = prepared(Rig::new());
    let (mut in_rings, mut all) = (0, 0);
    for seed in seeds(0..24) {
        let (line, caller) = walk(seed, 40, 0);
        let (ours, written) = (under_run(&rig, "", (&line, caller)), number_in(&rig, "written"));
        assert_same((&line, caller), &ours, &under_bash(&rig, (&line, caller)));
        all += number_in(&rig, "written");
        in_rings += number_in(&rig, "written").saturating_sub(written);
    }
    assert!(in_rings > all / 20, "only {in_rings} bytes of {all} went by a ring");
}

#[test]
fn the_walks_notice_blocks_that_are_held_back() {
    let rig = prepared(Rig::new());
    compile(&rig, "-DHOLDS_BLOCKS -o holding walk.c");
    for seed in 0..WALKS.len() {
        let (line, caller) = walk(seed, 40, 0);
        let planted = under_run(&rig, "", (&line.replace("./walk", "./holding"), caller));
        assert!(planted.status == Some(0) && planted != under_bash(&rig, (&line, caller)));
    }
}

fn walk_while_moving(rig: Rig, options: &str, seeds: Range<usize>) {
    let (rig, mut moves) = (prepared(rig), 0);
    compile(&rig, &format!("{options} -o walk walk.c"));
    for seed in seeds {
        let (line, caller) = walk(seed, 100, 3000);
        // Its stderr is apart, so the notes of moves can be told from its output.
        let is_told = seed % WALKS.len() == 0;
        let flags = if is_told { "--churn 20 --verbose" } else { "--churn 20" };
        let mut ours = under_run(&rig, flags, (&line, caller));
        if is_told && ours.status == Some(0) {
            moves += text(&std::mem::take(&mut ours.stderr)).matches(") moved from ").count();
        }
        assert_same((&line, caller), &ours, &under_bash(&rig, (&line, caller)));
    }
    assert!(moves > 0, "no walk was moved");
}

#[test]
fn and_so_do_walks_that_move_by_twins() {
    walk_while_moving(Rig::new(), "-UALONE", seeds(100..105));
}

#[test]
fn and_walks_without_threads_whose_writes_all_may_go_by_a_ring() {
    walk_while_moving(Rig::new(), "-DALONE", seeds(300..305));
}

#[test]
fn and_walks_with_a_timer_and_redirections_between_a_move_and_a_flush() {
    walk_while_moving(Rig::new(), "-DTIMED", seeds(400..404));
}

#[test]
fn and_walks_that_move_by_criu() {
    walk_while_moving(Rig::by_criu(), "-UALONE", seeds(200..205));
}

#[test]
fn a_kill_at_any_moment_leaves_the_blocks_that_a_pipe_would_have() {
    let rig = prepared(Rig::new());
    for seed in seeds(0..18) {
        let (reader, caller) =
            [(" | cat", "{}"), (" | { sleep 0.04; cat; }", "{}"), ("", "{} >out; cat out")]
                [seed % 3];
        let line = format!("./cases killed {}{reader}", 3000 + seed * 7919 % 27_000);
        let ours = under_run(&rig, "", (&line, caller));
        let made = usize::from_ne_bytes(read(&rig, "count").try_into().unwrap());
        let got = (ours.stdout.len() / 16).saturating_sub(1);
        let expected = String::from_iter((0..got).map(|it| format!("{it:015}\n")));
        assert_eq!(ours.status, Some(0), "{line}: {}", text(&ours.stderr));
        assert!(text(&ours.stdout) == expected + "end------------\n", "{line}");
        assert!(
            got.is_multiple_of(256) && (got..=got + 256).contains(&made),
            "{line}: {got} of {made}"
        );
    }
}

/// For the stage that starts like `writer`, whose reader is `wc`.
fn returns_while_readers_node_is_paused(rig: &Rig, writer: &str) -> bool {
    eventually("it has printed and flushed", || exists(rig, "ready"));
    assert!(exists(rig, "ring"));
    let readers = rig.stage("wc")["node"].clone();
    assert_ne!(readers, rig.stage(writer)["node"]);
    let node = rig.list("nodes").into_iter().find(|it| it["name"] == readers).unwrap();
    let node = rustix::process::Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    rustix::process::kill_process(node, Signal::STOP).unwrap();
    let state = || fs::read_to_string(format!("/proc/{}/stat", node.as_raw_pid())).unwrap();
    eventually("the node has stopped", || state().contains(") T "));
    rig.write("go", "");
    eventually("its blocks are in the ring", || exists(rig, "printed"));
    thread::sleep(Duration::from_millis(150));
    let has_returned = exists(rig, "returned");
    rustix::process::kill_process(node, Signal::CONT).unwrap();
    has_returned
}

#[test]
fn no_write_by_a_ring_returns_while_the_readers_node_is_paused() {
    let rig = prepared(Rig::new());
    for (way, how) in WAYS.map(|it| (it, "alone")).into_iter().chain([("write", "signalled")]) {
        clean(&rig);
        let job = rig.start("", &format!("WAY={way} ./cases saved {how} | wc -c"));
        assert!(!returns_while_readers_node_is_paused(&rig, "WAY"), "{way} {how} has not waited");
        let bytes = number_in(&rig, "blocks") * PIECE_BYTES;
        assert_eq!(job.finish().expect(0, &[]), format!("{bytes}\n"), "{way} {how}");
    }
}

#[test]
fn every_write_that_has_returned_outlives_the_writers_node() {
    let rig = prepared(Rig::new());
    let job = rig.start("", "WAY=write ./cases killed | cat >out");
    eventually("it is far along", || read(&rig, "out").len() > 1000 * RECORD_BYTES);
    rig.move_to_empty_node("WAY");
    let moved_at = read(&rig, "out").len();
    eventually("it has a new ring", || read(&rig, "out").len() > moved_at + 2000 * RECORD_BYTES);
    rig.signal_node(rig.stage("WAY")["node"].as_str().unwrap(), Signal::KILL);
    assert_eq!(job.finish().status, 125);
    let returned = usize::from_ne_bytes(read(&rig, "count").try_into().unwrap());
    let got = text(&read(&rig, "out"));
    let records = |count| String::from_iter((0..count).map(|it| format!("{it:015}\n")));
    assert!(
        got == records(returned) || got == records(returned + 1),
        "{} of {returned}",
        got.len()
    );
}

#[test]
fn writes_by_a_ring_meet_signals_full_pipes_and_each_other_as_under_bash() {
    let rig = prepared(Rig::new());
    for line in [
        format!("WAY=write ./cases alarm | {STALLED}"),
        format!("WAY=write ./cases nonblocking | {STALLED}"),
        "WAY=write ./cases epipe | head -c 10000 | wc -c".into(),
        "WAY=fflush ./cases epipe | head -c 10000 | wc -c".into(),
        "WAY=write ./cases careless 100000000 | head -c 10000 | wc -c".into(),
        "WAY=write ./cases sandbox raw_during | cksum".into(),
        "WAY=write ./cases bad_addresses | tr -d x".into(),
    ] {
        assert_as_under_bash(&rig, (&line, "{}"));
    }
    for (way, writer, count) in
        [("writev", "threads", 4), ("write", "handler", 1), ("fflush", "forks", 5)]
    {
        let line = format!("WAY={way} ./cases {writer} | cat");
        assert_eq!(count_records(&rig, (&line, "{}")), vec![RECORDS / 100; count], "{line}");
    }
}

/// They fill the usual window by their overhead, with under 64 KiB unread.
#[test]
fn tiny_writes_are_refused_or_interrupted_once_the_stream_is_full() {
    let rig = prepared(Rig::new());
    for (how, error) in [
        ("nonblocking", "Resource temporarily unavailable\n"),
        ("blocking", "Interrupted system call\n"),
    ] {
        let ours = under_run(&rig, "", (&format!("./cases tiny {how} | {STALLED}"), "{}"));
        assert_eq!((ours.status, &*text(&ours.stderr)), (Some(0), error));
    }
}

#[test]
fn a_library_that_wraps_write_sees_every_call() {
    let rig = prepared(Rig::new());
    rig.write(
        "wrapper.c",
        r#"long write(int file, char *bytes, long size) { return syscall(1, file, "wrapped\n", 8), size; }"#,
    );
    compile(&rig, "-shared -fPIC -o wrapper.so wrapper.c");
    let line = "WAY=write LD_PRELOAD=\"$LD_PRELOAD ./wrapper.so\" ./cases careless 1000 | uniq -c";
    assert_eq!(text(&under_run(&rig, "", (line, "{}")).stdout).trim(), "1000 wrapped");
}

/// Each writer's must be whole and in order.
fn count_records(rig: &Rig, case: Case) -> Vec<usize> {
    let (ours, mut counts) = (under_run(rig, "", case), BTreeMap::new());
    for record in text(&ours.stdout).lines().filter(|&it| it != "handler--------") {
        let next = counts.entry(record[..1].to_owned()).or_insert(0);
        assert_eq!(record[1..], format!("{next:014}"), "{case:?}");
        *next += 1;
    }
    Vec::from_iter(counts.into_values())
}

#[test]
fn no_flush_close_or_exit_returns_while_the_readers_node_is_paused() {
    let rig = prepared(Rig::new());
    let ways = "fflush fflush_all fclose fsync close dup2 write stderr exit _exit raw_close raw_exit \
                kill sandbox";
    let is_a_close = |how: &&str| ["close", "dup2", "raw_close", "raw_exit", "kill"].contains(how);
    for how in ways.split_whitespace().filter(|it| closes_wait() || !is_a_close(it)) {
        clean(&rig);
        let job = rig.start("", &format!("./cases barrier {how} | wc -c"));
        assert!(!returns_while_readers_node_is_paused(&rig, "./cases"), "{how} has not waited");
        let bytes = number_in(&rig, "blocks") * BLOCK_BYTES + usize::from(how == "write");
        assert_eq!(job.finish().expect(0, &[]), format!("{bytes}\n"), "{how}");
    }
}

#[test]
fn a_stalled_reader_stops_neither_signals_nor_other_processes() {
    let rig = prepared(Rig::new());
    for writer in [
        "./cases alarm",
        "./cases nonblocking",
        "{ timeout 0.3 seq 1000000000; touch done; }",
        "{ timeout -s KILL --foreground 0.3 seq 1000000000; touch done; }",
        "{ seq 1000000000 & sleep 0.3; echo note >&2; /bin/true; kill $!; touch done; }",
    ] {
        assert_as_under_bash(&rig, (&format!("{writer} | {STALLED}"), "{}"));
    }
    assert_as_under_bash(&rig, ("./cases alarm", &format!("{{}} | {STALLED}")));
}

#[test]
fn concurrent_writers_records_are_whole_and_in_order() {
    let rig = prepared(Rig::new());
    let processes = "{ for i in a b c; do ./cases records $i & done; wait; }";
    let writers =
        [("./cases threads", 4), ("./cases handler", 1), ("./cases forks", 5), (processes, 3)];
    for (writer, count) in writers {
        for case in [(&*format!("{writer} | cat"), "{}"), (writer, "{} >out; cat out")] {
            assert_eq!(count_records(&rig, case), vec![RECORDS; count], "{case:?}");
        }
    }
}

#[test]
fn a_lines_other_descriptors_keep_their_order_in_the_callers_file() {
    let rig = prepared(Rig::new());
    for case in [
        ("./cases first | ./cases second", "{} >out 2>&1; cat out"),
        ("./cases first | ./cases second", "{} >>out 2>>out; cat out"),
        ("./cases first | ./cases second", "{} 2>&1"),
        ("./cases third", "{} 3>&1"),
        ("./cases third 3>&2", "{} >>out 2>>out; cat out"),
    ] {
        assert_as_under_bash(&rig, case);
    }
}

#[test]
fn broken_pipes_limits_cancellation_and_sandboxes_are_as_under_bash() {
    let rig = prepared(Rig::new());
    let sandboxed = ["before", "raw_before", "inherited", "during", "raw_during"]
        .map(|it| format!("./cases sandbox {it} | cksum"));
    let lines = [
        "seq 1000000000 | grep 7 | head -n 100000 | cksum",
        "./cases epipe | head -c 3000000 | wc -c",
        "./cases wide | cksum",
        "./cases cancel | cat >/dev/null",
        "{ ulimit -f 1; seq 200000; } | cksum",
        "{ ulimit -v 6000; seq 200000; } | cksum",
        "{ for i in 1 2 3 4 5 6; do seq 50000; echo $i; done; } | cksum",
    ];
    for line in lines.into_iter().chain(sandboxed.iter().map(String::as_str)) {
        assert_as_under_bash(&rig, (line, "{}"));
    }
}

/// Strict writes would pass most of the tests above.
#[test]
fn blocks_go_by_a_ring_just_where_that_is_exact() {
    let rig = prepared(Rig::new());
    let to_file = if closes_wait() { "ring" } else { "strict" };
    let fifo = format!("{BINARY} run --stdin-fifo f 'cat >/dev/null' & {{}}; wait");
    for (flags, line, caller, way) in [
        ("", "./cases has_ring | cat >/dev/null", "{}", "ring"),
        ("", "{ seq 100000; ./cases has_ring; } | cat >/dev/null", "{}", "ring"),
        ("--no-moves", "./cases has_ring | cat >/dev/null", "{}", "ring"),
        ("", "./cases has_ring", "{} >/dev/null", "ring"),
        ("", "./cases has_ring", "{} >out", to_file),
        ("", "true | ./cases has_ring", "{} >>out", to_file),
        ("", "./cases has_ring", "{} | cat >/dev/null", "strict"),
        ("--stdout-fifo f", "./cases has_ring", &fifo, "strict"),
        ("", "WAY=write ./cases has_ring | cat >/dev/null", "{}", "ring"),
        ("", "WAY=write ./cases has_ring", "{} >out", "strict"),
        ("", "stdbuf -o0 ./cases has_ring", "{} >out", "strict"),
        ("", "WAY=write ./cases has_ring_beside_a_thread | cat >/dev/null", "{}", "strict"),
    ] {
        let ours = under_run(&rig, flags, (line, caller));
        assert_eq!(text(&ours.stderr), format!("{way}\n"), "{flags} {line}, in {caller}");
    }
}

#[test]
fn a_jobs_stages_have_rings_between_them() {
    let rig = prepared(Rig::new());
    let line = "{ ./cases has_ring >&3; seq 300000; } 3>&1 | tr -d x | cut -f1";
    let id = text(&rig.command("run --detach").arg(line).output().unwrap().stdout);
    let attached = rig.run(&format!("attach {id}"));
    assert_eq!(text(&attached.stderr), "ring\n");
    assert!(attached.status.success() && text(&attached.stdout) == crate::numbers(300_000));
}

#[test]
fn a_program_has_a_new_ring_after_each_move() {
    for make in [Rig::new, Rig::by_criu] {
        let rig = prepared(make());
        let job = rig.start("", "./cases ring_after_moves | wc -c");
        for turn in 0..4 {
            job.await_said(&[&format!("ring {turn}")], 1);
            rig.ok(&rig.move_command(["./cases", "wc"][usize::from(turn == 1)]));
            rig.write(&turn.to_string(), "");
        }
        let bytes = job.finish().expect(0, &[]);
        assert_eq!(bytes, format!("{}\n", number_in(&rig, "blocks") * BLOCK_BYTES));
    }
}

#[test]
fn a_full_disk_fails_the_line_though_the_blocks_had_been_taken() {
    let rig = prepared(Rig::new());
    let caller = "mkdir -p small; unshare -m bash -c 'mount -t tmpfs -o size=1m none small && \"$@\" >small/out; \
                  echo $?; cksum <small/out' - {}";
    for line in ["seq 1000000", "seq 170000", "seq 100000"] {
        assert_as_under_bash(&rig, (line, caller));
    }
    // This program looks at no result. One that did, and was told too late, must not succeed.
    let careless = under_run(&rig, "", ("./cases careless 300", caller));
    let (status, complaint) = (text(&careless.stdout), text(&careless.stderr));
    assert!(!closes_wait() || status.starts_with("125\n") && complaint.contains("No space left"));
}

#[test]
fn the_death_of_the_writers_node_leaves_a_prefix_and_a_failure() {
    let rig = Rig::new();
    let job = rig.start("", "seq 1000000000 | { head -c 3000000; touch ready; until [ -e go ]; do sleep 0.02; done; cat; } >out");
    eventually("it is far along", || exists(&rig, "ready"));
    rig.move_to_empty_node("seq");
    rig.signal_node(rig.stage("seq")["node"].as_str().unwrap(), Signal::KILL);
    rig.write("go", "");
    assert_eq!(job.finish().status, 125);
    let got = text(&read(&rig, "out"));
    assert!(got.len() > 3_000_000 && crate::numbers(3_000_000).starts_with(&got));
}

#[test]
fn a_program_that_spoils_its_ring_harms_only_its_own_output() {
    let rig = prepared(Rig::new());
    let ours = under_run(&rig, "", ("./cases scribbler | wc -c", "{}"));
    assert_eq!(ours.status, Some(0), "{}", text(&ours.stderr));
}

#[test]
fn nor_can_it_shrink_the_memory_that_its_node_has_mapped() {
    let rig = prepared(Rig::new());
    let ours = under_run(&rig, "", ("./cases shrinker | cat", "{}"));
    assert_eq!(text(&ours.stderr), "1 0 Operation not permitted\n");
    assert_eq!((ours.status, &*text(&ours.stdout)), (Some(0), "end\n"));
}

#[test]
fn a_flush_after_a_move_returns_whichever_stream_descriptor_1_has_become() {
    let rig = prepared(Rig::new());
    for number in [2, 5] {
        clean(&rig);
        let line = format!("./cases diverted {number} | wc -c");
        let caller = "{} 5< <(:)";
        let ours = thread::scope(|scope| {
            let running = scope.spawn(|| under_run(&rig, "", (&line, caller)));
            eventually("it has printed", || exists(&rig, "ready"));
            rig.ok(&rig.move_command("./cases"));
            rig.write("go", "");
            running.join().unwrap()
        });
        assert!(exists(&rig, "ring"));
        assert_eq!(ours.status, Some(0), "{number}: {}", text(&ours.stderr));
        let (bytes, blocks) = (text(&ours.stdout).trim().parse(), number_in(&rig, "blocks"));
        // It drops the block that stdio may still hold.
        assert!([blocks, blocks - 1].map(|it| Ok(it * BLOCK_BYTES)).contains(&bytes), "{bytes:?}");
    }
}

#[test]
fn no_signal_fails_a_write_to_the_callers_file() {
    let rig = prepared(Rig::new());
    let ours = under_run(&rig, "", ("./cases bursts", "{} >out; wc -c <out"));
    assert_eq!(text(&ours.stderr), "");
    assert_eq!(text(&ours.stdout), format!("{}\n", 4 * 4000 * BLOCK_BYTES));
}

#[test]
fn the_thread_sanitizer_sees_none_of_the_librarys_copies() {
    let rig = prepared(Rig::new());
    compile(&rig, "-fsanitize=thread -o sanitized cases.c");
    assert_as_under_bash(&rig, ("setarch -R ./sanitized threads | wc -l", "{}"));
}

#[test]
fn an_input_says_that_bytes_wait_for_as_long_as_any_do() {
    let rig = prepared(Rig::new());
    let caller = "{} 5< <(seq 9000; exec >&-; : >written)";
    for flags in ["", "--churn 20"] {
        let case = ("./cases unread /dev/fd/5", caller);
        assert_same(case, &under_run(&rig, flags, case), &under_bash(&rig, case));
    }
}

#[test]
fn a_program_moves_while_an_epoll_waits_for_such_an_input() {
    for make in [Rig::new, Rig::by_criu] {
        let rig = prepared(make());
        let case = ("./cases epoll", "{} 5< <(until [ -e go ]; do sleep 0.02; done; echo late)");
        let ours = thread::scope(|scope| {
            let running = scope.spawn(|| under_run(&rig, "", case));
            eventually("it waits", || exists(&rig, "ready"));
            rig.ok(&rig.move_command("./cases"));
            rig.write("go", "");
            running.join().unwrap()
        });
        assert_eq!((ours.status, &*text(&ours.stdout)), (Some(0), "late\n"));
    }
}

/// Expected to fail: the kernel answers for a FUSE file by itself, and only the preloaded library corrects that.
#[test]
#[should_panic(expected = "differs")]
fn so_it_does_to_a_program_without_the_library() {
    let rig = prepared(Rig::new());
    let caller = "{} 5< <(seq 9000; exec >&-; : >written)";
    assert_as_under_bash(&rig, ("env -i ./cases unread /dev/fd/5", caller));
}
