//! Services and doors, through crashes, cuts, restarts and drains. Each test has a network of its own.

pub mod deadlines;
pub mod drains;
pub mod endings;
pub mod exits;
pub mod faults;
pub mod partitions;
pub mod register;
pub mod restarts;
pub mod seeded;
pub mod servers;
pub mod starts;
pub mod stored;
pub mod unread;
pub mod updates;

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use driftline_cluster::{ArbiterKind, ClusterDir, Plan};
use driftline_faults::{Cluster, Network};
use driftline_node::control::Client;
use serde_json::Value;

use crate::rig::{PATIENCE, Rig, eventually};

const NAME: &str = "echo";

pub fn start(nodes: usize, arbiter: ArbiterKind) -> Rig {
    let network = Some(Network::enter(Duration::ZERO).unwrap());
    let plan = Plan::new(nodes, env!("CARGO_BIN_EXE_driftline").into());
    Rig(Cluster::start_in(network, Plan { arbiter, ..plan }).unwrap())
}

pub fn driftline(rig: &Rig, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
    command.args(arguments.split_whitespace()).env("DRIFTLINE_DIR", rig.0.dir()).current_dir("/");
    command
}

#[track_caller]
pub fn ok(rig: &Rig, arguments: &str) -> String {
    let output = driftline(rig, arguments).output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Workers that run `cat`, behind a door on each of these nodes.
fn serve(rig: &Rig, doors: &[usize], workers: usize) -> Vec<SocketAddr> {
    let listen = |node| format!("--listen n{node}=127.0.0.1:{} ", 7000 + node);
    let doors: String = doors.iter().map(listen).collect();
    let printed =
        ok(rig, &format!("serve --name {NAME} --detach {doors} --workers {workers} -- cat"));
    printed.lines().map(|line| line.parse().unwrap()).collect()
}

/// One worker behind one door, in the cluster's directory.
fn serve_one(rig: &Rig, flags: &str, command: &[&str]) -> SocketAddr {
    let words = format!("serve --name {NAME} -d --workers 1 --listen n0=127.0.0.1:0 {flags} --");
    let mut serve = driftline(rig, &words);
    rig.run(0, serve.args(command).current_dir(rig.0.dir())).finish().trim().parse().unwrap()
}

/// Sends a request, and reads the answer to its end.
fn exchange(door: SocketAddr, request: &str) -> Result<String, io::ErrorKind> {
    let sent = connect(door).and_then(|mut it| it.write_all(request.as_bytes()).map(|()| it));
    sent.and_then(io::read_to_string).map_err(|it| it.kind())
}

fn list(rig: &Rig) -> Vec<Value> {
    serde_json::from_str(&ok(rig, "service list --json")).unwrap()
}

/// The service, once it has all its workers and no more, three copies, and so many open doors.
#[track_caller]
fn settled(rig: &Rig, workers: usize, open_doors: usize) -> Value {
    let count = |it: &Value| it.as_array().unwrap().len();
    eventually("the service settles", || {
        let service = list(rig).pop()?;
        let open = service["doors"].as_array()?.iter().filter(|it| it["state"] == "open").count();
        let is_whole = service["ready"] == workers && service["desired"] == workers;
        let has_no_more = count(&service["workers"]) == workers && count_workers(rig) == workers;
        (is_whole && has_no_more && count(&service["copies"]) >= 3 && open == open_doors)
            .then_some(service)
    })
}

/// As the nodes themselves have them, and not as the leader believes.
fn count_workers(rig: &Rig) -> usize {
    let workers = processes(rig).filter(|it| it.command == "cat");
    workers.map(|it| it.id).collect::<std::collections::BTreeSet<_>>().len()
}

fn processes(rig: &Rig) -> impl Iterator<Item = driftline_node::control::ProcessInfo> {
    let on = |node| Client::connect(&rig.0.node(node).socket).ok()?.processes(PATIENCE).ok();
    (0..rig.0.size()).filter_map(on).flatten()
}

fn index(name: &Value) -> usize {
    name.as_str().unwrap()[1..].parse().unwrap()
}

fn wipe_disk(rig: &Rig, node: usize) {
    let state = ClusterDir::new(rig.0.dir()).state(&format!("n{node}"));
    assert!(std::fs::remove_dir_all(&state).is_ok() || !state.exists());
}

fn has_on_disk(rig: &Rig, node: usize) -> bool {
    let state = ClusterDir::new(rig.0.dir()).state(&format!("n{node}"));
    let file = std::fs::read(state.join("services/0.echo.msgpack")).unwrap_or_default();
    file.windows(3).any(|it| it == b"cat")
}

fn copy_disk(rig: &Rig, node: usize, from: &str, to: &str) {
    let place = |end| ClusterDir::new(rig.0.dir()).state(&format!("n{node}{end}")).join("services");
    std::fs::remove_dir_all(place(to)).ok();
    let mut private = std::fs::DirBuilder::new();
    std::os::unix::fs::DirBuilderExt::mode(&mut private, 0o700)
        .recursive(true)
        .create(place(to))
        .unwrap();
    for file in std::fs::read_dir(place(from)).into_iter().flatten().flatten() {
        // One that is being written may have gone.
        std::fs::copy(file.path(), place(to).join(file.file_name())).ok();
    }
}

fn connect(door: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(door)?;
    socket.set_read_timeout(Some(PATIENCE / 2)).map(|()| socket)
}

fn echo(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<()> {
    let mut answer = vec![0; bytes.len()];
    socket.write_all(bytes).and_then(|()| socket.read_exact(&mut answer))?;
    assert!(answer == bytes, "the echo differs");
    Ok(())
}

#[track_caller]
fn serves(door: SocketAddr) {
    echo(&connect(door).unwrap(), b"hello").unwrap();
}

/// Moves every process with this command from one node to another.
fn move_all(rig: &Rig, command: &str, from: usize, to: usize) {
    let all = Client::connect(&rig.0.node(from).socket).unwrap().processes(PATIENCE).unwrap();
    for worker in all.iter().filter(|it| it.command.starts_with(command)) {
        ok(rig, &format!("move {} --to n{to}", worker.id));
    }
}

/// For what is promised within five seconds.
#[track_caller]
fn soon(what: &str, mut holds: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(5), "never happened: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
