//! What a recorder wrote can be read back, however its process ended.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use driftline_history::*;

/// Some are longer than a short frame, and a few than the mapped window.
fn numbered(call: u64) -> What {
    let name = "x".repeat(if call % 5_000 == 99 { 200_000 } else { call as usize % 300 });
    What::Call { process: ProcessId(1), call, request: Request::Connect { name }, timeout: None }
}

fn events(paths: &[PathBuf]) -> Vec<Event> {
    let mut events = Vec::new();
    read_files(paths, |event| events.push(event)).unwrap();
    events
}

#[test]
fn logs_merge_in_order_of_time() {
    let dir = tempfile::tempdir().unwrap();
    let paths = [0, 1, 2].map(|node| dir.path().join(format!("n{node}")));
    let mut recorders = [0, 1, 2].map(|n| Recorder::create(&paths[n], Node(n as u32)).unwrap());
    let record = |call: u64| {
        let (node, what) = (call.count_ones() % 3, numbered(call));
        Event { at: recorders[node as usize].record(&what), node: Node(node), what }
    };
    let recorded: Vec<Event> = (0..10_000).map(record).collect();
    let merged = [dir.path().join("merged")];
    write_file(&paths, &merged[0]).unwrap();
    assert!(events(&merged) == recorded);
    recorders[0].record(&What::Finished { drained: false });
    write_file(&paths, &merged[0]).unwrap();
    assert_eq!(check_files(&merged).unwrap().events, 10_001);
}

#[test]
fn a_history_that_lacks_its_last_event_is_not_passed() {
    let dir = tempfile::tempdir().unwrap();
    let path = [dir.path().join("history")];
    let whats = [numbered(1), numbered(2), What::Finished { drained: false }];
    let all = whats.map(|what| Event { at: 1, node: Node(0), what });
    let written = |count: usize| {
        write_events(&all[..count], &path[0]).unwrap();
        fs::read(&path[0]).unwrap()
    };
    let (whole, first) = (written(3), written(1));
    let mut zeroed = whole.clone();
    zeroed[first.len()] = 0;
    for damaged in [Vec::new(), written(0), first, written(2), zeroed] {
        fs::write(&path[0], damaged).unwrap();
        assert!(matches!(check_files(&path), Err(FileError::Unfinished)));
    }
    fs::write(&path[0], whole).unwrap();
    assert_eq!(check_files(&path).unwrap().events, 3);
}

#[test]
fn events_survive_kill_9() {
    const CHILD: &str = "DRIFTLINE_TEST_RECORD_INTO";
    if let Some(path) = env::var_os(CHILD) {
        let mut recorder = Recorder::create(Path::new(&path), Node(0)).unwrap();
        for call in 0..1_000_000 {
            recorder.record(&numbered(call));
            if call == 3_000 {
                eprintln!("recorded");
            }
        }
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    for round in 0..20 {
        let path = dir.path().join(round.to_string());
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["events_survive_kill_9", "--nocapture"]).env(CHILD, &path);
        let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        let events = events(&[path]);
        assert!(events.len() > 3_000);
        assert!((0..).zip(events).all(|(call, event)| event.what == numbered(call)));
    }
}

#[test]
fn a_torn_frame_ends_a_log_and_a_cut_file_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let ([log], merged) = ([dir.path().join("log")], [dir.path().join("merged")]);
    Recorder::create(&log, Node(0)).unwrap().record(&numbered(1));
    write_file(&[log], &merged[0]).unwrap();
    let whole = fs::read(&merged[0]).unwrap();
    fs::write(&merged[0], [&whole[..], &[0, 1, 2, 3]].concat()).unwrap();
    assert_eq!(events(&merged).len(), 1);
    fs::write(&merged[0], &whole[..whole.len() - 1]).unwrap();
    assert!(matches!(check_files(&merged), Err(FileError::Damaged { .. })));
    fs::write(&merged[0], "nodes = 3").unwrap();
    assert!(matches!(check_files(&merged), Err(FileError::NotHistory(_))));
}

#[test]
fn a_log_that_ran_out_of_room_says_so() {
    const CHILD: &str = "DRIFTLINE_TEST_FILL";
    if let Some(path) = env::var_os(CHILD) {
        let mut recorder = Recorder::create(Path::new(&path), Node(0)).unwrap();
        return (0..20_000).for_each(|call| _ = recorder.record(&numbered(call)));
    }
    let dir = tempfile::tempdir().unwrap();
    let (log, mut command) = ([dir.path().join("log")], Command::new("sh"));
    let cramped = "trap '' XFSZ; ulimit -f 1024; exec \"$0\" a_log_that_ran_out_of_room_says_so";
    command.args(["-c", cramped]).arg(env::current_exe().unwrap()).env(CHILD, &log[0]);
    assert!(command.output().unwrap().status.success());
    assert!(matches!(check_files(&log), Err(FileError::Abandoned(_))));
}
