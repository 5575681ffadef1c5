//! Every node of a loaded cluster is drained, killed and restarted in turn, and no stream notices.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::process::{Command, Output, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftline_client::{Endpoint, Framing, Node};
use driftline_cluster::{ArbiterKind, Plan};
use driftline_core::{Direction, ProcessId};
use driftline_faults::Cluster;
use driftline_node::control::Client;
use tempfile::TempDir;

use crate::rig::{Rig, Running, eventually, role};

crate::tests! {
    every_node_is_drained_killed_and_restarted_in_turn,
}

/// The first three have a member of the arbiter each, which is killed with them.
pub const NODES: usize = 5;
const LAST: usize = NODES - 1;
const TIMEOUT: Duration = Duration::from_secs(60);
const SHELL: &str = "cat | tr -d x | cat";

/// The movable programs. In each group, the second list must have logged what the first has.
struct Hands {
    logs: TempDir,
    groups: Vec<[Vec<String>; 2]>,
    /// Those that must log something in every round.
    busy: Vec<String>,
    placed: usize,
}

/// Unmodified programs under `driftline run`, which waits while its own node is restarted.
struct Shell {
    run: Running,
    stop: Sender<()>,
    fed: JoinHandle<String>,
    echoed: JoinHandle<String>,
}

fn every_node_is_drained_killed_and_restarted_in_turn() {
    let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
    let rig = Rig(Cluster::start(Plan { arbiter: ArbiterKind::Etcd, ..plan }).unwrap());
    let hands = Hands::start(&rig);
    let sinks = [0, 1, 2].map(|_| simulated_pipeline(&rig));
    // Each shell has one node, as on a machine of its own, and lives through its restart too.
    let (early, mut late) = (Shell::start(&rig, LAST), None);
    for node in 0..NODES {
        hands.await_progress();
        if node == LAST {
            let pinned = rig.node(node);
            let refused = driftline(&rig, &format!("drain n{node} --timeout 2s"));
            let said = String::from_utf8_lossy(&refused.stdout);
            assert!(!refused.status.success() && said.contains("is not movable"), "{refused:?}");
            pinned.exit().unwrap();
        }
        let drained = driftline(&rig, &format!("drain n{node} --timeout 90s"));
        assert!(drained.status.success(), "{drained:?}");
        let gone = client(&rig, node).info(TIMEOUT).unwrap().identity.id;
        rig.0.kill(node);
        assert_has_two_copies(&rig, node, gone);
        hands.await_progress();
        rig.0.restart(node).unwrap();
        late.get_or_insert_with(|| Shell::start(&rig, 0));
    }
    hands.await_progress();
    early.finish();
    late.unwrap().finish();
    hands.finish();
    sinks.into_iter().for_each(|sink| assert_still_verifies(&rig, sink));
}

fn driftline(rig: &Rig, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
    command.args(arguments.split(' ')).env("DRIFTLINE_DIR", rig.0.dir()).output().unwrap()
}

fn client(rig: &Rig, node: usize) -> Client {
    Client::connect(&rig.0.node(node).socket).unwrap()
}

/// At once, so that a copy which was only made again after the kill does not pass for a handover.
fn assert_has_two_copies(rig: &Rig, killed: usize, gone: driftline_core::NodeId) {
    let mut unread = 0;
    for node in (0..NODES).filter(|&node| node != killed) {
        let mut client = client(rig, node);
        let here = client.info(TIMEOUT).unwrap().identity.id;
        for inbox in client.inboxes(TIMEOUT).unwrap() {
            let writers = || inbox.ends.iter().filter(|end| end.direction == Direction::Write);
            let relies =
                inbox.mirrors.contains(&gone) || inbox.ends.iter().any(|it| it.node == gone);
            assert!(!relies, "n{killed} was still needed: {inbox:?}");
            // Only the lazy readers have ten records waiting, each with its overhead.
            if inbox.queued_bytes >= 10 * 32 && !inbox.shared && writers().count() <= 1 {
                let has_outbox = writers().any(|end| end.node != here);
                assert!(has_outbox || !inbox.mirrors.is_empty(), "one copy only: {inbox:?}");
                unread += 1;
            }
        }
    }
    assert!(unread >= NODES, "only {unread} streams have bytes waiting");
}

/// Returns its last stage.
fn simulated_pipeline(rig: &Rig) -> ProcessId {
    let spawned = driftline(rig, "spawn --stages 5 --rate 200 --json");
    let stages: serde_json::Value = serde_json::from_slice(&spawned.stdout).unwrap();
    stages[4]["id"].as_str().unwrap().parse().unwrap()
}

/// A simulated pipeline ends at its first error.
fn assert_still_verifies(rig: &Rig, sink: ProcessId) {
    let has_it = |&node: &usize| {
        client(rig, node).processes(TIMEOUT).unwrap().iter().any(|process| process.id == sink)
    };
    let node = (0..NODES).find(has_it).expect("a simulated pipeline has ended");
    let tally = || driftline::sample::tally(&mut client(rig, node), sink).unwrap();
    let before = tally().records;
    let after = eventually("more records", || Some(tally()).filter(|it| it.records > before));
    assert_eq!(after.wrong, 0);
}

impl Hands {
    fn start(rig: &Rig) -> Self {
        let logs = TempDir::new().unwrap();
        let mut hands = Self { logs, groups: Vec::new(), busy: Vec::new(), placed: 0 };
        let node = rig.node(0);
        let copies = |end: driftline_client::Stream, count| {
            (0..count).map(|_| vec![end.duplicate().unwrap().into()]).collect::<Vec<_>>()
        };
        let nothing = |count| (0..count).map(|_| Vec::new()).collect::<Vec<_>>();

        let ((from, into), (out_of, to)) = (node.pipe().unwrap(), node.pipe().unwrap());
        hands.hire(&node, "relay", vec![vec![from.into(), to.into()]]);
        hands.group(
            &node,
            [("write", vec![vec![into.into()]]), ("read", vec![vec![out_of.into()]])],
        );
        let (from, to) = node.pipe().unwrap();
        hands.group(&node, [("write", copies(to, 2)), ("read", copies(from, 3))]);
        hands.group(&node, [("write-fifo", nothing(2)), ("read-fifo", nothing(2))]);
        let (near, far) = node.socket_pair(Framing::Messages).unwrap();
        hands.group(&node, [("ping", vec![vec![near.into()]]), ("echo", vec![vec![far.into()]])]);
        let listener = node.listen("service", Framing::Bytes, 16).unwrap();
        let shares = (0..3).map(|_| vec![listener.duplicate().unwrap().into()]).collect();
        hands.group(&node, [("call", nothing(2)), ("serve", shares)]);
        // Each node is left the outbox of a writer that has exited, since the hands are placed in turn.
        for _ in 0..NODES {
            let (from, to) = node.pipe().unwrap();
            hands.group(
                &node,
                [("brief", vec![vec![to.into()]]), ("lazy", vec![vec![from.into()]])],
            );
        }
        node.exit().unwrap();
        let briefs = hands.groups.iter().map(|[it, _]| &it[0]).filter(|it| it.starts_with("brief"));
        briefs.for_each(|name| hands.await_end(name));
        hands
    }

    fn group(&mut self, node: &Node, sides: [(&str, Vec<Vec<Endpoint>>); 2]) {
        let group = sides.map(|(job, gifts)| self.hire(node, job, gifts));
        self.busy.extend(group[0].iter().filter(|name| !name.starts_with("brief")).cloned());
        self.groups.push(group);
    }

    /// One for each list of endpoints. Returns their names.
    fn hire(&mut self, node: &Node, job: &str, gifts: Vec<Vec<Endpoint>>) -> Vec<String> {
        let hire = |give| {
            self.placed += 1;
            let (name, mut command) = (format!("{job}-{}", self.placed), role("hand"));
            command.env("JOB", format!("{job} {name}")).env("LOGS", self.logs.path());
            node.spawn(&command, give, Some(&format!("n{}", self.placed % NODES))).unwrap();
            name
        };
        gifts.into_iter().map(hire).collect()
    }

    /// Fails if any of them has met an error.
    fn read_logs(&self) -> BTreeMap<String, String> {
        let read = |entry: io::Result<fs::DirEntry>| {
            let entry = entry.unwrap();
            let (name, log) = (entry.file_name(), fs::read_to_string(entry.path()).unwrap());
            let error = log.lines().find(|line| line.starts_with("error"));
            assert_eq!(error, None, "{name:?}");
            (name.into_string().unwrap(), log)
        };
        fs::read_dir(self.logs.path()).unwrap().map(read).collect()
    }

    fn await_progress(&self) {
        let size = |logs: &BTreeMap<_, String>, name| logs.get(name).map_or(0, String::len);
        let before = self.read_logs();
        for name in &self.busy {
            eventually(name, || {
                (size(&self.read_logs(), name) > size(&before, name) + 320).then_some(())
            });
        }
    }

    fn await_end(&self, name: &str) {
        eventually(name, || self.read_logs().get(name)?.ends_with("end\n").then_some(()));
    }

    fn finish(self) {
        fs::write(self.logs.path().join("stop"), "").unwrap();
        let all = self.groups.iter().flatten().flatten();
        all.filter(|name| !name.starts_with("serve")).for_each(|name| self.await_end(name));
        let records = |logs: &BTreeMap<String, String>, name: &String| -> Vec<String> {
            let lines = logs.get(name).into_iter().flat_map(|log| log.lines());
            lines.filter(|&line| line != "end").map(String::from).collect()
        };
        for [senders, receivers] in &self.groups {
            // A server logs a record after it has answered.
            let (logs, mut sent, mut got) = eventually("as many records as were sent", || {
                let logs = self.read_logs();
                let [sent, got] = [senders, receivers]
                    .map(|names| Vec::from_iter(names.iter().flat_map(|it| records(&logs, it))));
                (got.len() >= sent.len()).then_some((logs, sent, got))
            });
            for (sender, receiver) in
                senders.iter().flat_map(|it| receivers.iter().map(move |to| (it, to)))
            {
                let theirs = records(&logs, receiver).into_iter();
                let in_order = theirs.filter(|it| it.split(' ').next() == Some(sender)).is_sorted();
                assert!(in_order, "{receiver} got the records of {sender} out of order");
            }
            sent.sort();
            got.sort();
            assert!(sent == got, "{receivers:?} did not get exactly what {senders:?} sent");
        }
    }
}

impl Shell {
    fn start(rig: &Rig, home: usize) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
        command.args(["run", SHELL]).env(driftline_local::SOCKET_VARIABLE, rig.socket(home));
        let mut run = rig.run(home, command.stdin(Stdio::piped()));
        let (mut stdin, stdout) = (run.0.stdin.take().unwrap(), run.0.stdout.take().unwrap());
        let (stop, stopped) = mpsc::channel();
        let fed = thread::spawn(move || {
            let mut fed = String::new();
            while stopped.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout)
            {
                let lines = format!("{}\n", fed.len()).repeat(100);
                stdin.write_all(lines.as_bytes()).unwrap();
                fed += &lines;
            }
            fed
        });
        let echoed = thread::spawn(|| io::read_to_string(stdout).unwrap());
        let stages = || {
            let all = (0..NODES).flat_map(|node| client(rig, node).processes(TIMEOUT).unwrap());
            all.filter(|it| it.pid.is_some() && SHELL.split(" | ").any(|to| it.command == to))
                .count()
        };
        let wanted = if home == LAST { 3 } else { 6 };
        eventually("the stages", || (stages() == wanted).then_some(()));
        Self { run, stop, fed, echoed }
    }

    fn finish(mut self) {
        drop(self.stop);
        let (fed, echoed) = (self.fed.join().unwrap(), self.echoed.join().unwrap());
        assert!(self.run.0.wait().unwrap().success());
        assert!(fed == echoed, "{} bytes went in, and {} came out", fed.len(), echoed.len());
    }
}
