//! A program's own sockets under steady moves, as an ordinary user.

mod outbound;
mod paths;
mod servers;

use std::fs;
use std::process::Command;

use rustix::process::Signal;

use super::{Job, Rig, as_nobody};
use crate::sandbox::eventually;

const CONVERSATIONS: &str = "/usr/bin/python3 conversations.py";
/// Enough for moves to find connections in each of their states.
const MOVES: usize = 20;

/// The real CRIU, but every other restore of each stage, which it knows by a pid, fails once it has done
/// all its work. The program then goes on where it was, with whatever the move has done to its connections.
const FICKLE_CRIU: &str = r#"#!/bin/sh
PATH=/usr/local/sbin:/usr/sbin:$PATH
[ "$1" = restore ] || exec criu "$@"
criu "$@" || exit
turn="${0%/*}/restored-$(ls "$XDG_RUNTIME_DIR" | grep -m 1 ^mm-)"
mkdir "$turn" 2>/dev/null && exit
rmdir "$turn"
echo "Error (): called off" >&2
exit 1
"#;

fn rig() -> Rig {
    furnish(super::shell::open_to_all())
}

/// Half of its moves are called off.
fn fickle_rig() -> Rig {
    furnish(Rig::with(|sandbox| {
        sandbox.write("criu.sh", FICKLE_CRIU);
        // No thread of ours may have it open for writing, as another forks.
        let mut install = Command::new("install");
        install.args(["criu.sh", "criu"]).current_dir(sandbox.path());
        assert!(install.status().unwrap().success());
        let mut up = sandbox.command("up --detach --nodes 3 --users everyone");
        up.env("DRIFTLINE_CRIU", sandbox.path().join("criu"));
        up
    }))
}

fn furnish(rig: Rig) -> Rig {
    // The first command of the user's gives them the directory.
    drop(as_nobody(&rig, ""));
    rig.write("conversations.py", include_str!("conversations.py"));
    rig
}

/// A pipeline of the ordinary user's that moves as often as it can.
fn moving(rig: &Rig, flags: &str, pipeline: &str) -> Job {
    let mut command = as_nobody(rig, &format!("run --verbose --churn 20 {flags}"));
    // An arena for each thread would give each move ten times the memory to carry.
    Job::start(command.arg(pipeline).env("MALLOC_ARENA_MAX", "1"))
}

/// One that stays where it starts.
fn staying(rig: &Rig, flags: &str, pipeline: &str) -> Job {
    Job::start(as_nobody(rig, &format!("run --verbose {flags}")).arg(pipeline))
}

/// Waits until the job has moved so many more times.
#[track_caller]
fn await_more_moves(job: &Job, count: usize) {
    let before = job.said(&[") moved from "]).len();
    (1..=count).for_each(|more| job.await_moves(before + more));
}

/// A line for bash, outside the cluster. It ends with the sandbox.
fn outside(rig: &Rig, line: &str) -> Job {
    Job::start(Command::new("bash").args(["-c", line]).current_dir(rig.path()))
}

/// A server outside the cluster, which is killed when this is dropped.
struct Server(Job);

impl Server {
    /// Waits until `check` succeeds.
    fn start(rig: &Rig, line: &str, check: &str) -> Self {
        let server = Self(outside(rig, &format!("umask 0; exec {line}")));
        eventually(line, || outside(rig, check).finish().status == 0);
        server
    }

    /// The answering end of `conversations.py`, which writes to the file `answers`.
    fn answering(rig: &Rig, address: &str) -> Self {
        let line = format!("{CONVERSATIONS} answer {address} >answers");
        Self::start(rig, &line, "grep -q listening answers")
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.0.child.kill().ok();
        self.0.child.wait().ok();
        let complaints = self.0.last_words();
        assert!(complaints.is_empty() || std::thread::panicking(), "the server said: {complaints}");
        eprint!("{complaints}");
    }
}

/// Ends the calling end of `conversations.py`, and returns how many calls it has made.
#[track_caller]
fn finish_calls(caller: Job) -> usize {
    let ended = caller.finish();
    let calls = ended.expect(0, &[]).trim().strip_prefix("calls ").unwrap().parse().unwrap();
    assert_no_complaint(&ended.stderr);
    calls
}

/// A move may be refused only by `FICKLE_CRIU`, or for a reset that the program has yet to see.
#[track_caller]
fn assert_no_complaint(stderr: &str) {
    let reasons = ["CRIU failed: called off", "has a connection that has failed"];
    assert!(stderr.lines().all(|line| reasons.iter().any(|it| line.contains(it))), "{stderr}");
}

/// Waits until `answers` gives a line for each of so many conversations, and for none twice.
#[track_caller]
fn assert_each_answered_once(calls: usize, mut answers: impl FnMut() -> String) {
    assert!(calls >= 20, "only {calls} calls were made");
    let mut numbers: Vec<usize> = Vec::new();
    eventually("each call is answered", || {
        let number = |line: &str| line.strip_prefix("conversation ")?.parse::<usize>().ok();
        numbers = answers().lines().filter_map(number).collect();
        numbers.len() >= calls
    });
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(0..calls));
}

fn read(rig: &Rig, name: &str) -> String {
    fs::read_to_string(rig.path().join(name)).unwrap_or_default()
}
