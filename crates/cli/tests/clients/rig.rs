//! A cluster, and ways to start, find and move the programs on it.

use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use driftline_client::{Cause, Direction, Error, Framing, Node, Stream};
use driftline_cluster::{ArbiterKind, ClusterDir, Plan};
use driftline_core::{MoveOutcome, MoveRefusal, ProcessId};
use driftline_faults::Cluster;
use driftline_node::control::{Client, ProcessInfo, Request, Response};
use rustix::process::{Pid, Signal, kill_process};

pub const ROLE: &str = "DRIFTLINE_TEST_ROLE";
pub const NODES: usize = 3;
/// Only a hang should ever use this up.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Rig(pub Cluster);

pub struct SharedFifo {
    pub nodes: Vec<Node>,
    pub readers: Vec<Stream>,
    _writer: Stream,
    pub holder: usize,
    pub standby: usize,
    /// The node that has no copy.
    pub third: usize,
}

/// Killed when dropped.
pub struct Running(pub Child);

impl Rig {
    pub fn start() -> Self {
        Self::with("")
    }

    pub fn with(node_flags: &str) -> Self {
        Self::on(ArbiterKind::Embedded, node_flags)
    }

    pub fn on_etcd(node_flags: &str) -> Self {
        Self::on(ArbiterKind::Etcd, node_flags)
    }

    fn on(arbiter: ArbiterKind, node_flags: &str) -> Self {
        let node_flags = node_flags.split_whitespace().map(String::from).collect();
        let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
        Self(Cluster::start(Plan { arbiter, node_flags, ..plan }).unwrap())
    }

    pub fn socket(&self, node: usize) -> PathBuf {
        driftline_local::socket_beside(&self.0.node(node).socket)
    }

    /// Tests end their streams by dropping them.
    pub fn node(&self, node: usize) -> Node {
        let node = Node::connect_at(self.socket(node)).unwrap();
        node.close_on_drop();
        node
    }

    /// The two ends of a socket: one on the node `near`, and one on `far`.
    pub fn connected(&self, near: usize, far: usize, framing: Framing) -> [(Node, Stream); 2] {
        let (near, far) = (self.node(near), self.node(far));
        let name = far.process().to_string();
        let listener = far.listen(&name, framing, 1).unwrap();
        let accepted = thread::spawn(move || listener.accept().unwrap());
        let connected = near.connect_to(&name, None).unwrap();
        [(near, connected), (far, accepted.join().unwrap())]
    }

    pub fn run(&self, node: usize, command: &mut Command) -> Running {
        command.env("DRIFTLINE_DIR", self.0.dir()).env("DRIFTLINE_NODE", format!("n{node}"));
        Running(command.stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn ask(&self, node: usize, request: Request) -> Response {
        Client::connect(&self.0.node(node).socket).unwrap().call(request, PATIENCE).unwrap()
    }

    /// The first process whose command has `word` in it, and its node.
    pub fn find(&self, word: &str) -> (usize, ProcessInfo) {
        eventually(word, || self.look_for(|process| process.command.contains(word)))
    }

    pub fn look_for(&self, chosen: impl Fn(&ProcessInfo) -> bool) -> Option<(usize, ProcessInfo)> {
        (0..NODES).find_map(|node| {
            let all =
                Client::connect(&self.0.node(node).socket).unwrap().processes(PATIENCE).unwrap();
            Some((node, all.into_iter().find(&chosen)?))
        })
    }

    /// Moves it to the next node.
    pub fn try_move(&self, process: impl ToString) -> Result<(), MoveRefusal> {
        let process: ProcessId = process.to_string().parse().unwrap();
        let (from, _) = eventually("the process", || self.look_for(|it| it.id == process));
        let Response::Info(to) = self.ask((from + 1) % NODES, Request::Info) else { panic!() };
        match self.ask(from, Request::Move { process, target: to.identity.id }) {
            Response::Moved(MoveOutcome::Completed) => Ok(()),
            Response::Moved(MoveOutcome::Refused(refusal)) => Err(refusal),
            other => panic!("{other:?}"),
        }
    }

    #[track_caller]
    pub fn move_around(&self, process: impl ToString, times: usize) {
        (0..times).for_each(|_| self.try_move(process.to_string()).unwrap());
    }

    #[track_caller]
    pub fn refuses(&self, process: impl ToString, phrase: &str) {
        let refusal = self.try_move(process).unwrap_err().to_string();
        assert!(refusal.contains(phrase), "{refusal}");
    }

    /// A `DRIFTLINE_DIR` from which commands reach all other nodes through this one.
    pub fn machine_with_only(&self, node: usize) -> tempfile::TempDir {
        let machine = tempfile::tempdir().unwrap();
        fs::create_dir(machine.path().join("sockets")).unwrap();
        for socket in [self.0.node(node).socket, self.socket(node)] {
            let link = machine.path().join("sockets").join(socket.file_name().unwrap());
            std::os::unix::fs::symlink(socket, link).unwrap();
        }
        machine
    }

    /// A FIFO with a reader on every node, and the bytes "saved" in it.
    pub fn shared_fifo(&self, name: &str) -> SharedFifo {
        let nodes: Vec<_> = (0..NODES).map(|node| self.node(node)).collect();
        let open = |node: &Node| node.open_fifo(name, Direction::Read).unwrap();
        let readers = nodes.iter().map(open).collect();
        let writer = nodes[0].open_fifo(name, Direction::Write).unwrap();
        writer.send(b"saved").unwrap();
        let mut clients = Vec::from_iter(
            (0..NODES).map(|node| Client::connect(&self.0.node(node).socket).unwrap()),
        );
        let ids =
            Vec::from_iter(clients.iter_mut().map(|it| it.info(PATIENCE).unwrap().identity.id));
        let [holder, standby] = eventually("the FIFO has two copies", || {
            (0..NODES).find_map(|holder| {
                let inbox = clients[holder].inboxes(PATIENCE).unwrap().pop()?;
                let [standby] = inbox.mirrors[..] else { return None };
                Some([holder, ids.iter().position(|&it| it == standby)?])
            })
        });
        let third = (0..NODES).find(|it| ![holder, standby].contains(it)).unwrap();
        SharedFifo { nodes, readers, _writer: writer, holder, standby, third }
    }

    /// Has it wait for a verdict until its holder or the arbiter, which must be etcd, is continued.
    pub fn stall(&self, fifo: &SharedFifo) {
        self.signal_arbiter(Signal::STOP);
        self.0.pause(fifo.holder);
        eventually("the stream waits for a verdict", || {
            let log = fs::read_to_string(self.0.node(fifo.standby).log).unwrap();
            log.contains("waits for the arbiter's verdict").then_some(())
        });
    }

    pub fn signal_arbiter(&self, signal: Signal) {
        for pid in self.0.arbiter_pids() {
            kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        }
    }

    /// The most memory that the node has ever had. The kernel counts that roughly, so it can fall a little.
    pub fn peak_bytes(&self, node: usize) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.node(node).pid.unwrap()));
        let status = status.unwrap();
        let kibibytes = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next();
        kibibytes.unwrap().parse::<u64>().unwrap() << 10
    }

    pub fn open_door(&self, name: &str) {
        let mut door = Command::new(env!("CARGO_BIN_EXE_driftline"));
        self.run(0, door.args(["door", name, "--on", "n0", "--allow", "127.0.0.0/8"])).finish();
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if thread::panicking() {
            for log in fs::read_dir(ClusterDir::new(self.0.dir()).logs()).unwrap().flatten() {
                eprintln!("{}", fs::read_to_string(log.path()).unwrap_or_default());
            }
        } else {
            assert!(self.0.crashed().is_empty(), "{:?}", self.0.crashed());
        }
    }
}

impl Running {
    /// Expects success, and returns the output.
    #[track_caller]
    pub fn finish(mut self) -> String {
        let output = std::io::read_to_string(self.0.stdout.take().unwrap()).unwrap();
        assert!(self.0.wait().unwrap().success(), "{output}");
        output
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Stands for the attribute, which this harness lacks, in a test that is expected to fail.
pub fn should_panic(expected: &str, test: fn()) {
    let panic = std::panic::catch_unwind(test).expect_err("this is fixed now");
    let said = panic.downcast_ref::<String>().map(String::as_str);
    if !said.or(panic.downcast_ref::<&str>().copied()).is_some_and(|it| it.contains(expected)) {
        std::panic::resume_unwind(panic);
    }
}

/// This binary, as one of the programs.
pub fn role(name: &str) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(ROLE, name);
    command
}

#[track_caller]
pub fn cause<T: Debug>(result: Result<T, impl Into<std::io::Error>>) -> Cause {
    Error::of(&result.map_err(Into::into).unwrap_err()).expect("an error of the library's").cause()
}

/// Bytes in which any loss, repeat or swap shows.
pub fn pattern(bytes: usize) -> Vec<u8> {
    (0u32..).flat_map(u32::to_le_bytes).take(bytes).collect()
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE / 2, "never happened: {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

/// Makes a hang a failure, in a test of so many rounds.
pub fn within_patience(rounds: usize, test: fn()) {
    let (alive, ended) = mpsc::channel::<()>();
    let running = thread::spawn(move || {
        let _alive = alive;
        test();
    });
    assert_eq!(
        ended.recv_timeout(PATIENCE * rounds as u32),
        Err(RecvTimeoutError::Disconnected),
        "it hangs"
    );
    running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}
