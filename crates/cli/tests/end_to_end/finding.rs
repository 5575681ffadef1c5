//! Which nodes a command dials, and that it finds what a listing of them all finds.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{fs, thread};

use driftline_node::control::{Request, RequestId};
use rustix::process::Signal;

use crate::sandbox::{Sandbox, eventually};

/// A cluster, and a directory `afar` whose one socket leads to n0.
struct Tapped {
    sandbox: Sandbox,
    dials: Receiver<String>,
}

impl Tapped {
    fn new(nodes: u32) -> Self {
        let (sandbox, (sender, dials)) = (Sandbox::with_cluster(nodes), mpsc::channel());
        fs::create_dir_all(sandbox.path().join("afar/sockets")).unwrap();
        let listener = UnixListener::bind(sandbox.path().join("afar/sockets/n0")).unwrap();
        let n0 = sandbox.path().join("cluster/sockets/n0");
        thread::spawn(move || {
            for command in listener.incoming().flatten() {
                let (node, sender) = (UnixStream::connect(&n0).unwrap(), sender.clone());
                thread::spawn(move || tap(&command, &node, &sender));
            }
        });
        Self { sandbox, dials }
    }

    /// The other nodes that the command dials, sorted.
    fn dialled_by(&self, arguments: &str) -> Vec<String> {
        self.dials.try_iter().for_each(drop);
        self.sandbox.ok(&format!("{arguments} --dir afar"));
        let mut dialled = Vec::from_iter(self.dials.try_iter());
        dialled.sort();
        dialled
    }

    /// The sink of a new pipeline that has nothing on other nodes than this.
    fn spawn_on(&self, node: &str) -> String {
        let stages = self.sandbox.list(&format!("spawn --on {node},{node} --rate 1"));
        stages[1]["id"].as_str().unwrap().into()
    }

    fn moves(&self, id: &str, from: &str, to: &str) {
        assert_eq!(self.sandbox.json(&format!("move {id} --to {to} --dir afar"))["from"], from);
    }

    fn lists(&self, id: &str, node: &str) -> bool {
        self.sandbox.list(&format!("ps --node {node}")).iter().any(|it| it["id"] == id)
    }
}

fn tap(mut command: &UnixStream, mut node: &UnixStream, dials: &Sender<String>) -> io::Result<()> {
    let mut version_and_length = [0; 8];
    command.read_exact(&mut version_and_length)?;
    let mut first = vec![0; u32::from_le_bytes(*version_and_length.last_chunk().unwrap()) as usize];
    command.read_exact(&mut first)?;
    if let (RequestId(_), Request::Reach(name)) = driftline_codec::decode(&first).unwrap() {
        dials.send(name).ok();
    }
    node.write_all(&[&version_and_length[..], &first].concat())?;
    thread::scope(|scope| {
        for (mut from, mut to) in [(command, node), (node, command)] {
            scope.spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        }
    });
    Ok(())
}

/// A node that is slow to answer has every node asked, so each is tried until it has had a quick one.
#[test]
fn move_and_kill_dial_only_the_nodes_that_the_process_has_been_on() {
    let cluster = Tapped::new(6);
    let wanderer = || {
        let id = cluster.spawn_on("n3");
        for (from, to) in [("n3", "n1"), ("n1", "n3"), ("n3", "n4"), ("n4", "n5")] {
            cluster.moves(&id, from, to);
        }
        id
    };
    eventually("a kill follows the trail", || {
        let id = wanderer();
        let dialled = cluster.dialled_by(&format!("kill {id}"));
        assert!(!cluster.lists(&id, "n5"));
        dialled == ["n3", "n4", "n5", "n5"]
    });
    eventually("a move follows the trail, with the id as `ps` shows it", || {
        let id = wanderer();
        let (birth, serial) = id.split_once('-').unwrap();
        let mut dialled = cluster.dialled_by(&format!("move {birth:.8}-{serial} --to n0"));
        assert!(cluster.lists(&id, "n0"));
        dialled.dedup();
        dialled == ["n3", "n4", "n5"]
    });
}

#[test]
fn a_trail_that_breaks_or_goes_round_gives_no_wrong_answer() {
    let cluster = Tapped::new(6);
    let ended = cluster.spawn_on("n1");
    cluster.moves(&ended, "n1", "n2");
    cluster.moves(&ended, "n2", "n1");
    cluster.sandbox.ok(&format!("kill {ended} --dir afar"));
    cluster.sandbox.fails(&format!("kill {ended} --dir afar"), 1, &["there is no process"]);

    let ids = ["n4", "n5"].map(|passed| {
        let id = cluster.spawn_on("n1");
        cluster.moves(&id, "n1", passed);
        cluster.moves(&id, passed, "n2");
        id
    });
    cluster.sandbox.signal_node("n4", Signal::KILL);
    cluster.sandbox.signal_node("n5", Signal::STOP);
    for id in ids {
        cluster.sandbox.ok(&format!("kill {id} --dir afar"));
        assert!(!cluster.lists(&id, "n2"));
    }
}

#[test]
fn status_dials_a_node_without_services_once() {
    let cluster = Tapped::new(4);
    eventually("each answers in time", || cluster.dialled_by("status") == ["n1", "n2", "n3"]);
}
