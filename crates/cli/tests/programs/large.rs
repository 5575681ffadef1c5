//! Moves of a program whose memory takes a while to cross, and the loss of either node meanwhile.

use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Job, Rig};
use crate::sandbox::eventually;

pub const COMMAND: &str = "/usr/bin/python3 -u large.py";
const LARGE: &str = "
import hashlib, os
heap = os.urandom(1_000_003) * 400
sum = hashlib.md5(heap).digest()
print('ready'); input()
print(hashlib.md5(heap).digest() == sum)
";

pub fn start(rig: &Rig) -> Job {
    start_by(rig, rig.command("run --verbose"))
}

pub fn start_by(rig: &Rig, mut run: Command) -> Job {
    rig.write("large.py", LARGE);
    let mut job = Job::start(run.arg(COMMAND));
    assert_eq!(job.read_line(), "ready");
    job
}

pub fn is_whole(mut job: Job) {
    job.feed(b"\n");
    assert_eq!(job.finish().expect(0, &[]), "True\n");
}

/// A number from one of a process's files in `/proc`.
pub fn figure(pid: impl std::fmt::Display, file: &str, name: &str) -> i64 {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// A move whose dump is stopped, after some of the memory has crossed and long before all has.
pub struct Halfway {
    pub mover: Child,
    pub dumper: Pid,
    pub program: Pid,
    source: Value,
    target: Value,
}

impl Halfway {
    pub fn reach(rig: &Rig) -> Self {
        let (all, source) = (rig.list("ps"), rig.stage(COMMAND)["node"].clone());
        let is_empty = |node: &Value| all.iter().all(|it| it["node"] != node["name"]);
        let node = rig.list("nodes").into_iter().find(is_empty).unwrap();
        let program = rig.processes().into_iter().find(|it| it.command.trim() == COMMAND).unwrap();
        let (command, target) = (rig.move_command(COMMAND), node["name"].clone());
        // The source's node reads each page from its warden.
        let sender = rig.list("nodes").into_iter().find(|it| it["name"] == source).unwrap();
        let mover = rig.0.start(&format!("{command} --to {}", target.as_str().unwrap()));
        let began = Instant::now();
        while figure(&sender["pid"], "io", "rchar:") < 20_000_000 {
            assert!(began.elapsed().as_secs() < 60);
            std::thread::sleep(Duration::from_millis(1));
        }
        let dumper = Pid::from_raw(figure(program.pid, "status", "TracerPid:") as i32).unwrap();
        kill_process(dumper, Signal::STOP).unwrap();
        Self { mover, dumper, program: program.pid, source, target }
    }
}

#[test]
fn a_large_program_moves_and_no_node_holds_its_memory() {
    let rig = Rig::new();
    let job = start(&rig);
    rig.ok(&rig.move_command(COMMAND));
    for node in rig.list("nodes") {
        assert!(figure(&node["pid"], "status", "VmHWM:") < 100_000, "{node}");
    }
    is_whole(job);
}

#[test]
fn a_program_goes_on_unharmed_if_the_target_dies_halfway() {
    let rig = Rig::by_criu();
    let job = start(&rig);
    let Halfway { mut mover, dumper, source, target, .. } = Halfway::reach(&rig);
    rig.signal_node(target.as_str().unwrap(), Signal::KILL);
    kill_process(dumper, Signal::CONT).unwrap();
    assert!(!mover.wait().unwrap().success());
    assert_eq!(rig.stage(COMMAND)["node"], source);
    is_whole(job);
}

#[test]
fn a_program_is_reported_lost_and_never_runs_if_the_source_dies_halfway() {
    let rig = Rig::by_criu();
    let job = start(&rig);
    let Halfway { mut mover, source, .. } = Halfway::reach(&rig);
    rig.signal_node(source.as_str().unwrap(), Signal::KILL);
    job.await_said(&["lost"], 1);
    assert_eq!(job.finish().expect(125, &[]), "");
    assert!(!mover.wait().unwrap().success());
    eventually("no copy to be left", || rig.calls(COMMAND).is_empty());
}

#[test]
fn a_target_without_room_refuses_before_the_memory_crosses() {
    let rig = Rig::with(|sandbox| {
        sandbox.command("up --detach --nodes 3 --users everyone --quota-program-memory 100MiB")
    });
    // Each child shares its parent's pages here, and an image would have a copy for each.
    let family = "import os, time; heap = os.urandom(30 << 20); \
                  [os.fork() or (os.closerange(1, 3), time.sleep(600)) for _ in range(4)]; \
                  print(input()); print(input())";
    let job =
        Job::start(super::as_nobody(&rig, "run").arg(format!("/usr/bin/python3 -uc '{family}'")));
    super::moves::stays(&rig, job, "/usr/bin", &["--quota-program-memory allows 100 MiB"]);
    rig.kill_left_running("/usr/bin");
}
