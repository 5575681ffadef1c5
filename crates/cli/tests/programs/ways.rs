//! The two ways in which a stage moves: by a twin, and by CRIU when that fails.

mod known_issues;
mod rounds;

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use super::confinement::pid_of;
use super::large::{self, figure};
use super::shell::open_to_all;
use super::{Job, MODES, Rig, as_nobody};
use crate::sandbox::eventually;

#[test]
fn a_move_says_that_it_went_by_a_twin_and_needs_no_criu_for_that() {
    let rig = Rig::with(|sandbox| {
        let mut up = sandbox.command("up --detach --nodes 3 --users everyone");
        up.env("DRIFTLINE_CRIU", "/nowhere/criu");
        up
    });
    for flags in MODES {
        let mut job = Job::start(as_nobody(&rig, &format!("run -v {flags}")).arg("cat -u"));
        rig.await_blocked("cat -u", libc::SYS_read);
        assert!(rig.ok(&rig.move_command("cat")).ends_with(" ms, by a twin\n"));
        assert_eq!(rig.json(&rig.move_command("cat"))["way"], "twin");
        job.await_said(&["moved from", " ms, by a twin"], 2);
        job.feed(b"whole\n");
        assert_eq!(job.finish().expect(0, &[]), "whole\n");
    }
}

/// The source finds the first of these before the freeze, and the second in it.
#[test]
fn a_move_that_falls_back_says_why() {
    let rig = Rig::new();
    for (setup, reason) in [
        ("r, w = os.pipe(); fcntl.fcntl(r, fcntl.F_SETFL, os.O_ASYNC)", "O_ASYNC"),
        ("unused = socket.socket()", "sockets"),
    ] {
        rig.write("it.py", &format!("import fcntl, os, socket; {setup}; print(); print(input())"));
        let mut job = rig.start("", "/usr/bin/python3 -u it.py");
        job.read_line();
        let moved = rig.json(&rig.move_command("/usr/bin"));
        assert!(
            moved["way"] == "criu" && moved["fallback"].to_string().contains(reason),
            "{moved}"
        );
        job.await_said(&["moved from", "by CRIU: ", reason], 1);
        job.feed(b"whole\n");
        assert_eq!(job.finish().expect(0, &[]), "whole\n");
    }
}

fn descendants(pid: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists: String =
        threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
    let children = lists.split_whitespace().flat_map(str::parse);
    children.flat_map(|it| [vec![it], descendants(it)].concat()).collect()
}

#[test]
fn a_program_runs_while_its_twin_is_built_and_moves_by_criu_if_that_dies() {
    let rig = Rig::new();
    let mut job = large::start(&rig);
    let (command, original) = (rig.move_command(large::COMMAND), pid_of(&rig, large::COMMAND));
    let nodes =
        Vec::from_iter(rig.list("nodes").iter().map(|it| it["pid"].as_i64().unwrap() as i32));
    // Until the twin has been killed, its heap would need over two minutes.
    slow_down_network();
    let mut mover = rig.0.start(&command);
    // Other tests' processes can have the same number, but not the same network.
    let name = |pid: Pid| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let line = status.lines().find(|it| it.starts_with("NSpid:"))?;
        let number = line.split_whitespace().next_back().map(String::from);
        number.zip(fs::read_link(format!("/proc/{pid}/ns/net")).ok())
    };
    let (wanted, mut twin) = (name(original), None);
    while twin.is_none() {
        assert!(mover.try_wait().unwrap().is_none(), "{:?}", mover.wait_with_output());
        let mut all = nodes.iter().flat_map(|&it| descendants(it)).filter_map(Pid::from_raw);
        twin = all.find(|&it| it != original && name(it) == wanted);
    }
    let warden = super::warden_of(twin.unwrap());
    let paused = super::Paused::new(warden);
    eventually("the original to be free", || figure(original, "status", "TracerPid:") == 0);
    kill_process(twin.unwrap(), Signal::KILL).unwrap();
    speed_up_network();
    drop(paused);
    assert!(mover.wait().unwrap().success());
    job.await_said(&["moved from", "by CRIU: "], 1);
    job.collect();
    large::is_whole(job);
}

/// Each large file is changed in a way that leaves no other trace, and then rests for a few rounds.
#[test]
fn files_in_tmpdir_that_change_while_they_are_copied_arrive_as_they_last_were() {
    const PROGRAM: &str = "
import mmap, os, random, select, sys
os.chdir(sys.argv[1]); random.seed(1); model = {}
print('ready')
while not select.select([0], [], [], 0.002)[0]:
    name, how = str(random.randrange(12)), random.randrange(6)
    if name not in model:
        model[name] = bytearray(random.randbytes(300_000))
        with open(name, 'wb') as file: file.write(model[name])
    data, at = model[name], random.randrange(200_000)
    with open(name, 'r+b', 0) as file:
        assert file.readall() == data
        if how == 0: data[at] ^= 1; os.pwrite(file.fileno(), data[at:at + 1], at)
        if how == 1:
            with mmap.mmap(file.fileno(), 0) as mapped: mapped[at] ^= 1; data[at] ^= 1
        if how == 2: file.truncate(at); file.truncate(300_000); data[at:] = bytes(300_000 - at)
        if how == 3: data += b'more'; file.write(b'more')
    if how == 4: os.remove(name); del model[name]
    if how == 5: os.rename(name, '0'); model['0'] = model.pop(name)
assert sorted(os.listdir()) == sorted(model)
";
    let rig = open_to_all();
    rig.write("files.py", PROGRAM);
    let mut run = as_nobody(&rig, "run -v --churn 50");
    let mut job = Job::start(run.arg("/usr/bin/python3 -u files.py $TMPDIR").env_remove("TMPDIR"));
    assert_eq!(job.read_line(), "ready");
    job.await_said(&["by a twin"], 10);
    job.finish().expect(0, &[]);
}

/// The heap alone needs 64 s of this network.
#[test]
fn move_waits_for_a_copy_that_takes_over_a_minute() {
    let moves_slowly = |is_batch: bool| {
        let rig = crate::shell::open_to_all();
        let job = crate::state::start(&rig, "heap = os.urandom(160_000_000); pause()");
        let stage = rig.stage(crate::state::COMMAND);
        let to = if stage["node"] == "n1" { "n2" } else { "n1" };
        rig.write("wishes", &serde_json::json!({"id": stage["id"], "to": to}).to_string());
        let single = rig.move_command(crate::state::COMMAND);
        slow_down_network();
        rig.ok(if is_batch { "move --batch wishes" } else { &single });
        job.finish().expect(0, &[]);
    };
    std::thread::scope(|scope| {
        scope.spawn(|| moves_slowly(true));
        moves_slowly(false);
    });
}

pub fn slow_down_network() {
    shape_network("add", "20mbit burst 200k");
}

pub fn speed_up_network() {
    shape_network("change", "100gbit burst 50m");
}

fn shape_network(verb: &str, rate: &str) {
    let how = format!("qdisc {verb} dev lo root tbf rate {rate} limit 50m");
    assert!(std::process::Command::new("tc").args(how.split(' ')).status().unwrap().success());
}
