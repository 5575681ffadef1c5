//! A running cluster: its processes, and the signals that kill and pause them.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use driftline_arbiter::{CERTIFICATE_NAME, Embedded, survey};
use driftline_node::control::Client;
use driftline_pki::{CredentialPaths, Credentials};
use rustix::process::{Resource, Rlimit, Signal};

use crate::block::{Block, NODES_MAX};
use crate::child::{Child, Launcher, cpu_time, family, kill_and_await, log_tail, stop_started_in};
use crate::dir::{ClusterDir, Tenancy};
use crate::error::{ClusterError, Doing};
use crate::plan::{ArbiterKind, Layout, Plan};

/// How long any one node may keep us waiting. Generous, for a busy machine.
const READY_TIMEOUT: Duration = Duration::from_secs(90);
const READY_POLL: Duration = Duration::from_millis(10);

/// Dropping it ends every process that it started, and so does our own death.
pub struct Cluster {
    // The order of these fields is the order in which the cluster is taken down.
    machines: Vec<Mutex<Machine>>,
    launcher: Launcher,
    embedded: Option<Embedded>,
    crashes: Mutex<Vec<ClusterError>>,
    credentials: Credentials,
    layout: Layout,
    _tenancy: Tenancy,
}

#[derive(Clone, Debug)]
pub struct NodeInfo {
    pub name: String,
    pub zone: String,
    pub ip: Ipv4Addr,
    /// Its control socket.
    pub socket: PathBuf,
    pub log: PathBuf,
    /// `None` while it is killed.
    pub pid: Option<u32>,
}

/// What one real machine would run, and so what a fault strikes together. Empty while killed.
#[derive(Default)]
struct Machine {
    daemon: Option<Child>,
    member: Option<Child>,
}

impl Cluster {
    /// Returns once every node sees the whole roster.
    pub fn start(plan: Plan) -> Result<Self, ClusterError> {
        Self::start_on(Block::claim(plan.port)?, plan)
    }

    /// For a caller that must know the nodes' addresses before they start.
    pub fn start_on(block: Block, plan: Plan) -> Result<Self, ClusterError> {
        if !(1..=NODES_MAX).contains(&plan.nodes) {
            return Err(ClusterError::Size { nodes: plan.nodes, max: NODES_MAX });
        }
        allow_many_files();
        let tenancy = match &plan.dir {
            Some(path) => Tenancy::take(ClusterDir::new(path))?,
            None => Tenancy::scratch()?,
        };
        let layout = Layout { plan, dir: tenancy.dir.clone(), block };
        let credentials = layout.issue_certificates()?;
        let embedded = (layout.plan.arbiter == ArbiterKind::Embedded)
            .then(|| Embedded::start(layout.arbiter_addresses()[0], &credentials))
            .transpose()
            .doing("start the arbiter")?;
        let cluster = Self {
            machines: (0..layout.plan.nodes).map(|_| Mutex::default()).collect(),
            embedded,
            launcher: Launcher::new(layout.plan.same_addresses, layout.plan.own_sessions)?,
            crashes: Mutex::default(),
            credentials,
            layout,
            _tenancy: tenancy,
        };
        (0..cluster.size()).try_for_each(|node| cluster.boot(node))?;
        (0..cluster.size()).try_for_each(|node| cluster.await_ready(node, cluster.size()))?;
        Ok(cluster)
    }

    pub fn dir(&self) -> &Path {
        self.layout.dir.path()
    }

    pub fn block(&self) -> &Block {
        &self.layout.block
    }

    /// What its nodes run.
    pub fn binary(&self) -> &Path {
        &self.layout.plan.binary
    }

    pub fn size(&self) -> usize {
        self.machines.len()
    }

    pub fn node(&self, node: usize) -> NodeInfo {
        let name = Layout::name(node);
        let machine = self.machine(node);
        NodeInfo {
            zone: Layout::zone(node),
            ip: self.layout.block.node(node),
            socket: self.layout.dir.socket(&name),
            log: self.layout.dir.log(&name),
            pid: machine.daemon.as_ref().map(Child::pid),
            name,
        }
    }

    /// Each node that is not killed, with its daemon's pid.
    pub fn daemon_pids(&self) -> Vec<(u32, u32)> {
        let pid = |node| Some((node as u32, self.machine(node).daemon.as_ref()?.pid()));
        (0..self.size()).filter_map(pid).collect()
    }

    /// The nodes with which an etcd member sits.
    pub fn member_nodes(&self) -> Range<usize> {
        0..self.layout.members()
    }

    /// The processes of every etcd member.
    pub fn arbiter_pids(&self) -> Vec<u32> {
        self.member_nodes().flat_map(|node| self.member_pids(node)).collect()
    }

    /// The processes of the etcd member that sits with `node`, if one does.
    pub fn member_pids(&self, node: usize) -> Vec<u32> {
        // The search is slow, and must not hold up a fault that wants the lock.
        let member = self.machine(node).member.as_ref().map(Child::pid);
        member.map(family).unwrap_or_default()
    }

    /// What the node's daemon has used since it last started.
    pub fn cpu_time(&self, node: usize) -> Duration {
        self.node(node).pid.map(cpu_time).unwrap_or_default()
    }

    /// The processes that have died, since the last call, though we did not kill them.
    pub fn crashed(&self) -> Vec<ClusterError> {
        let mut crashes = std::mem::take(&mut *lock(&self.crashes));
        crashes.extend(self.machines.iter().filter_map(|machine| lock(machine).check().err()));
        crashes
    }

    /// Sends SIGKILL, and returns once the node is gone.
    pub fn kill(&self, node: usize) {
        let mut machine = std::mem::take(&mut *self.machine(node));
        // A kill must not hide an earlier crash.
        lock(&self.crashes).extend(machine.check().err());
        machine.signal(Signal::KILL);
    }

    /// Returns once every node is gone, and every program that one has started.
    pub fn kill_all(&self) {
        lock(&self.crashes).extend(self.machines.iter().filter_map(|it| lock(it).check().err()));
        // Stopping them first keeps the last from spending the machine on mourning the others. None
        // is waited for until all have their signals, since on a full machine each wait is long.
        self.machines.iter().for_each(|machine| lock(machine).signal(Signal::STOP));
        let programs = self.machines.iter().flat_map(|machine| {
            lock(machine).daemon.as_ref().map(Child::stop_descendants).unwrap_or_default()
        });
        let programs: Vec<_> = programs.collect();
        self.machines.iter().for_each(|machine| lock(machine).signal(Signal::KILL));
        self.machines.iter().for_each(|machine| *lock(machine) = Machine::default());
        kill_and_await(&programs);
        kill_and_await(&stop_started_in(self.dir()));
    }

    /// Starts a killed node again, empty. Returns once it is in the cluster.
    pub fn restart(&self, node: usize) -> Result<(), ClusterError> {
        self.boot(node)?;
        self.await_ready(node, 1)
    }

    /// Starts a new node, or one whose daemon has ended. Returns its name once it is in the cluster.
    pub fn join(&mut self, name: Option<&str>) -> Result<String, ClusterError> {
        let node = match name {
            Some(name) => (0..self.size())
                .find(|&node| Layout::name(node) == name)
                .ok_or_else(|| ClusterError::NoSuchNode(name.to_owned()))?,
            None => self.add_machine()?,
        };
        let name = Layout::name(node);
        let mut machine = self.machine(node);
        lock(&self.crashes).extend(machine.check().err());
        if machine.daemon.as_ref().is_some_and(Child::is_running) {
            return Err(ClusterError::NodeRunning(name));
        }
        machine.daemon = Some(self.launch(name.clone(), self.layout.node_command(node))?);
        drop(machine);
        self.await_daemon(node, 1).map(|()| name)
    }

    /// Sends SIGKILL to every etcd member, and spares the nodes that they sit with.
    pub fn kill_arbiter(&self) {
        for node in self.member_nodes() {
            let mut alone = Machine { daemon: None, member: self.machine(node).member.take() };
            lock(&self.crashes).extend(alone.check().err());
            alone.signal(Signal::KILL);
        }
    }

    /// Returns once every member votes again.
    pub fn restart_arbiter(&self) -> Result<(), ClusterError> {
        for node in self.member_nodes() {
            self.machine(node).member = Some(self.launch_member(node)?);
        }
        self.member_nodes().try_for_each(|node| self.await_member(node))
    }

    /// How many verdicts the arbiter keeps. `None` if it does not answer within two seconds.
    pub fn verdicts(&self) -> Option<usize> {
        survey(&self.layout.arbiter_addresses(), &self.credentials).ok().map(|it| it.verdicts)
    }

    /// Has every node and the arbiter read their certificates again.
    pub fn reload(&self) -> Result<(), ClusterError> {
        (0..self.size()).for_each(|node| self.machine(node).daemon.iter().for_each(Child::hang_up));
        self.reload_arbiter()
    }

    pub fn reload_arbiter(&self) -> Result<(), ClusterError> {
        self.member_nodes()
            .for_each(|node| self.machine(node).member.iter().for_each(Child::hang_up));
        let Some(embedded) = &self.embedded else { return Ok(()) };
        let paths = CredentialPaths::in_directory(&self.layout.dir.pki(), CERTIFICATE_NAME);
        let credentials = Credentials::load(&paths).doing("read the arbiter's certificate")?;
        embedded.reload(&credentials).doing("reload the arbiter")
    }

    /// Sends SIGSTOP, and returns once the daemon stands still.
    pub fn pause(&self, node: usize) {
        let machine = self.machine(node);
        machine.signal(Signal::STOP);
        machine.daemon.iter().for_each(Child::await_stop);
    }

    pub fn resume(&self, node: usize) {
        self.machine(node).signal(Signal::CONT);
    }

    fn add_machine(&mut self) -> Result<usize, ClusterError> {
        let node = self.size();
        if node == NODES_MAX {
            return Err(ClusterError::Size { nodes: node + 1, max: NODES_MAX });
        }
        self.layout.issue_certificate(&Layout::name(node))?;
        self.machines.push(Mutex::default());
        Ok(node)
    }

    fn boot(&self, node: usize) -> Result<(), ClusterError> {
        // `restart_arbiter` may have started its member already.
        let mut member = self.machine(node).member.take();
        if member.is_none() && self.member_nodes().contains(&node) {
            member = Some(self.launch_member(node)?);
        }
        let daemon = Some(self.launch(Layout::name(node), self.layout.node_command(node))?);
        *self.machine(node) = Machine { daemon, member };
        Ok(())
    }

    fn launch_member(&self, node: usize) -> Result<Child, ClusterError> {
        self.launch(Layout::member_name(node), self.layout.commands().member(node))
    }

    fn launch(&self, name: String, command: Command) -> Result<Child, ClusterError> {
        self.launcher.launch(self.layout.dir.log(&name), name, command)
    }

    fn await_member(&self, node: usize) -> Result<(), ClusterError> {
        let address = [self.layout.arbiter_addresses()[node]];
        self.wait(Layout::member_name(node), || survey(&address, &self.credentials).is_ok())
    }

    /// Waits until the node knows of so many `nodes`, and its etcd member votes.
    fn await_ready(&self, node: usize, nodes: usize) -> Result<(), ClusterError> {
        if self.member_nodes().contains(&node) {
            self.await_member(node)?;
        }
        self.await_daemon(node, nodes)
    }

    fn await_daemon(&self, node: usize, nodes: usize) -> Result<(), ClusterError> {
        self.wait(Layout::name(node), || {
            roster_size(&self.layout.dir, node).is_some_and(|size| size >= nodes)
        })
    }

    fn wait(&self, name: String, is_ready: impl Fn() -> bool) -> Result<(), ClusterError> {
        let began = Instant::now();
        while !is_ready() {
            // The reason for the wait may lie with any process.
            self.machines.iter().try_for_each(|machine| lock(machine).check())?;
            if began.elapsed() > READY_TIMEOUT {
                let log = log_tail(&self.layout.dir.log(&name));
                return Err(ClusterError::NotReady { name, waited: READY_TIMEOUT, log });
            }
            thread::sleep(READY_POLL);
        }
        Ok(())
    }

    fn machine(&self, node: usize) -> MutexGuard<'_, Machine> {
        lock(&self.machines[node])
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all();
    }
}

impl Machine {
    fn signal(&self, signal: Signal) {
        self.daemon.iter().chain(&self.member).for_each(|child| child.signal(signal));
    }

    fn check(&mut self) -> Result<(), ClusterError> {
        self.daemon.iter_mut().chain(&mut self.member).try_for_each(Child::check)
    }
}

/// How many nodes `node` knows of, if it answers soon.
pub(crate) fn roster_size(dir: &ClusterDir, node: usize) -> Option<usize> {
    let mut client = Client::connect(&dir.socket(&Layout::name(node))).ok()?;
    Some(client.info(Duration::from_millis(500)).ok()?.roster_size as usize)
}

/// Raises our limit on open files, and our children's, as far as we may.
pub fn allow_many_files() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// A panic elsewhere must not keep us from ending our processes.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
