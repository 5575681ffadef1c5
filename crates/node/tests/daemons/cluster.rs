//! Starts daemons, and drives their processes through the control API.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::FromRawFd;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_arbiter::{CERTIFICATE_NAME, Embedded};
use driftline_core::{
    CallError, CallId, Descriptor, MoveOutcome, ProcessId, Reply, Request as Call,
};
use driftline_node::control::{
    Client, ClientError, Event, Incoming, NodeUsage, ProcessInfo, Request, Response,
};
use driftline_node::users::Users;
use driftline_node::{Config, Error, Identity};
use driftline_pki::Authority;
use socket2::Socket;
use tempfile::TempDir;

use crate::heap::Heap;
use crate::programs::{self, Command, Report, Role};

/// Only a hang should ever use this up.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub authority: Authority,
    pub budget_bytes: u64,
    arbiter: Embedded,
    directory: TempDir,
    subnet: u8,
    homes: HashMap<ProcessId, usize>,
    reports: Vec<(ProcessId, Report)>,
}

pub struct Node {
    pub identity: Identity,
    pub client: Client,
    pub heap: &'static Heap,
    thread: Option<JoinHandle<Result<(), Error>>>,
}

/// A descriptor and its process.
#[derive(Clone, Copy)]
pub struct End(pub ProcessId, pub Descriptor);

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_micros(300));
    }
}

/// A duplicate of each descriptor of this process, and so of its nodes. Not all are sockets.
pub fn sockets() -> impl Iterator<Item = Socket> {
    let numbers = std::fs::read_dir("/proc/self/fd").unwrap();
    let numbers = numbers.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    numbers.collect::<Vec<i32>>().into_iter().filter_map(|number| {
        // SAFETY: duplicating any number is harmless, and the duplicate is ours alone.
        unsafe { Some(libc::dup(number)).filter(|&it| it >= 0).map(|it| Socket::from_raw_fd(it)) }
    })
}

impl Cluster {
    pub fn start(nodes: usize) -> Self {
        Self::with_budget(nodes, Config::BUDGET_BYTES_DEFAULT)
    }

    pub fn with_budget(nodes: usize, budget_bytes: u64) -> Self {
        static SUBNETS: AtomicU8 = AtomicU8::new(0);
        let authority = Authority::generate().unwrap();
        let credentials = authority.issue(CERTIFICATE_NAME, &[]).unwrap();
        let mut cluster = Self {
            nodes: Vec::new(),
            arbiter: Embedded::start((Ipv4Addr::LOCALHOST, 0).into(), &credentials).unwrap(),
            authority,
            budget_bytes,
            directory: tempfile::tempdir().unwrap(),
            subnet: SUBNETS.fetch_add(1, Ordering::Relaxed),
            homes: HashMap::new(),
            reports: Vec::new(),
        };
        cluster.nodes = (0..nodes).map(|index| Node::start(cluster.config(index))).collect();
        cluster.await_roster();
        cluster
    }

    /// Three nodes, of which the first and the last have never heard of each other. The first has
    /// lost its arbiter, and the last has joined that arbiter's successor.
    ///
    /// Returns a pipe too, from the first node to the second.
    pub fn with_strangers() -> (Self, (End, End)) {
        let mut cluster = Self::start(1);
        let credentials = cluster.authority.issue(CERTIFICATE_NAME, &[]).unwrap();
        let [old, new] = [cluster.arbiter.address(), cluster.config(200).listen];
        let new: std::net::SocketAddr = (new.ip(), old.port()).into();
        cluster.nodes.push(Node::start(Config { arbiter: vec![old, new], ..cluster.config(1) }));
        cluster.await_roster();
        let pipe = cluster.pipe((Role::Puppet, 0), (Role::Puppet, 1));
        cluster.arbiter = Embedded::start(new, &credentials).unwrap();
        cluster.nodes.push(Node::start(cluster.config(2)));
        for (index, other) in [(1, 2), (2, 1)] {
            let other = cluster.nodes[other].identity.clone();
            eventually("the roster", || match cluster.ask(index, Request::Roster) {
                Response::Roster(known) => known.contains(&other).then_some(()),
                other => panic!("{other:?}"),
            });
        }
        (cluster, pipe)
    }

    /// Adds a node, and lets `before` act on it. Then a successor of the arbiter gets a node of its
    /// own, on which `beside` acts. Only after that does the first node go over to the successor.
    pub fn outlive_the_arbiter<T>(
        &mut self,
        before: impl FnOnce(&mut Self, usize) -> T,
        beside: impl FnOnce(&mut Self, usize),
    ) -> T {
        let credentials = self.authority.issue(CERTIFICATE_NAME, &[]).unwrap();
        let (old, first) = (self.arbiter.address(), self.nodes.len());
        let new: SocketAddr = (self.config(200).listen.ip(), old.port()).into();
        self.nodes.push(Node::start(Config { arbiter: vec![old, new], ..self.config(first) }));
        self.await_roster();
        let made = before(self, first);
        let successor = Embedded::start(new, &credentials).unwrap();
        let _predecessor = std::mem::replace(&mut self.arbiter, successor);
        self.nodes.push(Node::start(self.config(first + 1)));
        beside(self, first + 1);
        made
    }

    pub fn config(&self, index: usize) -> Config {
        let name = format!("n{index}");
        Config {
            zone: format!("z{}", index % 4),
            listen: (Ipv4Addr::new(127, 254, self.subnet, 1 + index as u8), 0).into(),
            control: self.directory.path().join(&name),
            state_dir: self.directory.path().join("state").join(&name),
            arbiter: vec![self.arbiter.address()],
            credentials: self.authority.issue(&name, &[]).unwrap(),
            budget_bytes: self.budget_bytes,
            shared_bytes: Config::SHARED_BYTES_DEFAULT,
            shared_streams: Config::SHARED_STREAMS_DEFAULT,
            give_up: Config::GIVE_UP_DEFAULT,
            users: Users { allow_root: true, ..Users::default() },
            drain_timeout: Some(Duration::ZERO),
            spin: Duration::from_micros(250),
            name,
        }
    }

    /// It says nothing to its peers.
    pub fn stop(&mut self, index: usize) {
        self.nodes[index].stop();
    }

    pub fn restart(&mut self, index: usize) {
        self.stop(index);
        let listen = self.nodes[index].identity.address;
        self.nodes[index] = Node::start(Config { listen, ..self.config(index) });
        self.await_roster();
    }

    pub fn await_roster(&mut self) {
        let all: Vec<_> = self.nodes.iter().map(|node| node.identity.clone()).collect();
        for index in 0..all.len() {
            eventually("the roster", || match self.ask(index, Request::Roster) {
                Response::Roster(known) => all.iter().all(|it| known.contains(it)).then_some(()),
                other => panic!("{other:?}"),
            });
        }
    }

    pub fn try_ask(&mut self, index: usize, request: Request) -> Result<Response, ClientError> {
        self.nodes[index].client.call(request, PATIENCE)
    }

    pub fn ask(&mut self, index: usize, request: Request) -> Response {
        self.try_ask(index, request).unwrap()
    }

    pub fn processes(&self, index: usize) -> Vec<ProcessInfo> {
        Client::connect(&self.config(index).control).unwrap().processes(PATIENCE).unwrap()
    }

    pub fn usage(&mut self, index: usize) -> NodeUsage {
        let Response::Usage(usage) = self.ask(index, Request::Usage) else { panic!() };
        *usage
    }

    pub fn home(&self, process: ProcessId) -> usize {
        self.homes[&process]
    }

    pub fn puppet(&mut self, index: usize) -> ProcessId {
        self.launch(Role::Puppet, index)
    }

    pub fn launch(&mut self, role: Role, index: usize) -> ProcessId {
        let launch = Request::Launch(role.launch());
        let Response::Launched(process) = self.ask(index, launch) else { panic!() };
        self.homes.insert(process, index);
        process
    }

    pub fn try_move(&mut self, process: ProcessId, to: usize) -> MoveOutcome {
        let request = Request::Move { process, target: self.nodes[to].identity.id };
        let Response::Moved(outcome) = self.ask(self.home(process), request) else { panic!() };
        if outcome == MoveOutcome::Completed {
            self.homes.insert(process, to);
        }
        outcome
    }

    /// Asks for all these moves at once, and requires that they complete.
    pub fn move_all(&mut self, moves: &[(ProcessId, usize)]) {
        let connect = |index| Client::connect(&self.config(index).control).unwrap();
        let mut clients: Vec<_> = (0..self.nodes.len()).map(connect).collect();
        for &(process, to) in moves {
            let target = self.nodes[to].identity.id;
            clients[self.home(process)].send(Request::Move { process, target });
        }
        clients.iter_mut().for_each(|client| client.flush().unwrap());
        for &(process, to) in moves {
            let Ok(Some(Incoming::Reply(_, reply))) = clients[self.home(process)].wait(PATIENCE)
            else {
                panic!("a move never ended");
            };
            assert_eq!(reply, Ok(Response::Moved(MoveOutcome::Completed)));
            self.homes.insert(process, to);
        }
    }

    /// Moves it to the next node, round and round.
    pub fn move_on(&mut self, process: ProcessId) {
        let next = (self.home(process) + 1) % self.nodes.len();
        assert_eq!(self.try_move(process, next), MoveOutcome::Completed);
    }

    pub fn command(&mut self, process: ProcessId, command: &Command) {
        let message = driftline_codec::encode(command).unwrap().into();
        self.ask(self.home(process), Request::Message { process, message });
    }

    pub fn begin(&mut self, process: ProcessId, command: &Command) -> CallId {
        self.command(process, command);
        self.expect(process, |report| if let Report::Made(id) = report { Some(*id) } else { None })
    }

    pub fn finish(&mut self, process: ProcessId, call: CallId) -> Result<Reply, CallError> {
        self.expect(process, |report| match report {
            Report::Completed(id, result) if *id == call => Some(result.clone()),
            _ => None,
        })
    }

    pub fn call(&mut self, process: ProcessId, request: Call) -> Result<Reply, CallError> {
        let call = self.begin(process, &Command::Call(request));
        self.finish(process, call)
    }

    pub fn open(&mut self, process: ProcessId, request: Call) -> End {
        match self.call(process, request) {
            Ok(Reply::Opened(opened)) => End(process, opened.descriptor),
            other => panic!("{other:?}"),
        }
    }

    /// Hands `end` to a new process on node `on`.
    pub fn spawn(&mut self, End(parent, given): End, role: Role, on: usize) -> End {
        let call =
            self.begin(parent, &Command::Spawn(vec![given], role, self.nodes[on].identity.id));
        let child = self.child(parent, call);
        assert_eq!(self.home(child.0), on);
        child
    }

    /// Waits for a spawn's child to start.
    pub fn child(&mut self, parent: ProcessId, call: CallId) -> End {
        let Ok(Reply::Spawned(child)) = self.finish(parent, call) else { panic!("no child") };
        self.expect(child, |report| matches!(report, Report::Started).then_some(()));
        End(child, Descriptor(0))
    }

    /// Returns the writing end and the reading end.
    pub fn pipe(&mut self, writer: (Role, usize), reader: (Role, usize)) -> (End, End) {
        let parent = self.puppet(writer.1);
        let Ok(Reply::Pair(read, write)) = self.call(parent, Call::Pipe) else { panic!("no pipe") };
        let reader = self.spawn(End(parent, read.descriptor), reader.0, reader.1);
        let writer = self.spawn(End(parent, write.descriptor), writer.0, writer.1);
        self.call(parent, Call::Exit).unwrap();
        (writer, reader)
    }

    pub fn write(&mut self, End(process, to): End, data: &[u8]) -> Result<(), CallError> {
        let data = Bytes::copy_from_slice(data);
        self.call(process, Call::Write { to, data, pass: Vec::new(), chained: false }).map(drop)
    }

    /// Empty at the end of the stream.
    pub fn read(&mut self, End(process, from): End, max: u32) -> Result<Vec<u8>, CallError> {
        self.call(process, Call::Read { from, max }).map(|reply| match reply {
            Reply::Data { chunks, .. } => chunks.concat(),
            Reply::End => Vec::new(),
            other => panic!("{other:?}"),
        })
    }

    /// What a source, a sink or an echo made of its stream, once it has ended.
    pub fn outcome(&mut self, End(process, _): End) -> Result<u64, CallError> {
        self.expect(process, |report| match report {
            Report::Ended(outcome) => Some(outcome.clone()),
            _ => None,
        })
    }

    fn expect<T>(&mut self, process: ProcessId, pick: impl Fn(&Report) -> Option<T>) -> T {
        eventually("a report", || {
            self.collect();
            let mut reports = self.reports.iter().enumerate().filter(|(_, it)| it.0 == process);
            let (index, found) = reports.find_map(|(index, it)| Some((index, pick(&it.1)?)))?;
            self.reports.remove(index);
            Some(found)
        })
    }

    fn collect(&mut self) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            while let Ok(Some(incoming)) = node.client.receive() {
                match incoming {
                    Incoming::Event(Event::Started(process)) => {
                        self.homes.insert(process, index);
                        self.reports.push((process, Report::Started));
                    }
                    Incoming::Event(Event::Emitted { process, data }) => {
                        self.reports.push((process, driftline_codec::decode(&data).unwrap()));
                    }
                    _ => {}
                }
            }
        }
    }
}

impl Node {
    pub fn start(config: Config) -> Self {
        let path = config.control.clone();
        let heap = Heap::new();
        let mut thread = Some(thread::spawn(move || {
            heap.count_this_thread();
            // Each daemon that starts in this process forks, and until its child has had a core, that has
            // a copy of every socket here. So one of a daemon that has stopped may still hold its port.
            eventually("its port", || match driftline_node::run(config.clone(), programs::all()) {
                Err(Error::Listen { source, .. }) if source.kind() == ErrorKind::AddrInUse => None,
                ended => Some(ended),
            })
        }));
        let mut client = eventually("the control socket", || {
            if let Some(ended) = thread.take_if(|it| it.is_finished()) {
                panic!("the daemon did not start: {:?}", ended.join());
            }
            Client::connect(&path).ok()
        });
        client.call(Request::Subscribe, PATIENCE).unwrap();
        let Ok(Response::Info(info)) = client.call(Request::Info, PATIENCE) else { panic!() };
        Self { identity: info.identity, client, heap, thread }
    }

    fn stop(&mut self) {
        let Some(daemon) = self.thread.take() else { return };
        let stopped = self.client.call(Request::Stop, PATIENCE);
        if !thread::panicking() {
            stopped.unwrap();
            daemon.join().unwrap().unwrap();
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
    }
}
