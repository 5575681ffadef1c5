//! The harness's hold on the machines of a run.

use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use driftline_cluster::Span;
use driftline_node::control::{Incoming, Request, RequestId};
use driftline_pki::{Authority, Credentials};
use rustls::ClientConfig;

use super::keeper::{Keeper, Log};
use super::outages::{self, Seen};
use super::prober;
use super::protocol::{Hello, Key, Setup};
use super::wire::Wire;
use crate::BenchError;
use crate::archive::Archive;
use crate::clock::{MILLISECOND, Nanos, SECOND, now};
use crate::overload::Overload;

const READY_WITHIN: Nanos = 120 * SECOND;
const NAP: Nanos = 50 * MILLISECOND;

pub struct MachinesOptions {
    /// Of each machine's `driftline machine`.
    pub addresses: Vec<SocketAddr>,
    pub credentials: Credentials,
    /// The machines whose power the operator is going to cut, once each.
    pub power_cuts: Vec<usize>,
    /// Those that the operator is going to cut off from the others, but not from the harness.
    pub partitions: Vec<usize>,
}

/// Dropping it ends the run on every machine.
pub struct Fleet {
    shared: Arc<Shared>,
    keepers: Mutex<Vec<JoinHandle<Option<Log>>>>,
    power_cuts: Vec<usize>,
    partitions: Vec<usize>,
}

/// What the fleet's threads have in common.
pub(super) struct Shared {
    pub archive: PathBuf,
    pub finishing: AtomicBool,
    span: Span,
    key: Key,
    tls: Arc<ClientConfig>,
    machines: Vec<Machine>,
    /// A machine's nodes are ready, or it has failed.
    news: Mutex<Vec<(usize, Result<(), String>)>>,
    overloads: Mutex<Vec<Overload>>,
}

#[derive(Default)]
struct Machine {
    heard: AtomicU64,
    up: AtomicBool,
    lines: Mutex<Vec<TcpStream>>,
}

/// What the machines showed of themselves in a whole run.
pub struct Survey {
    pub addresses: Vec<SocketAddr>,
    pub logs: Vec<Log>,
    pub seen: Seen,
}

/// A control connection to a node on another machine, to be used as a `control::Client` is.
pub struct Line {
    wire: Wire,
    requests_made: u64,
}

impl Fleet {
    /// Returns once every node sees the whole roster, and every clock is set.
    pub fn start(
        options: MachinesOptions,
        (nodes, give_up): (u32, Duration),
        archive: &Archive,
    ) -> Result<Self, BenchError> {
        let MachinesOptions { addresses, credentials, power_cuts, partitions } = options;
        let (count, mut key) = (addresses.len(), [0; size_of::<Key>()]);
        if !(2..=nodes as usize).contains(&count) {
            return Err(BenchError::Machines(format!(
                "give from 2 to {nodes} machines, not {count}"
            )));
        } else if let Some(stray) = power_cuts.iter().chain(&partitions).find(|&&it| it >= count) {
            return Err(BenchError::Machines(format!(
                "there is no machine {stray}; they count from 0"
            )));
        }
        getrandom::fill(&mut key).map_err(io::Error::other)?;
        let probes = UdpSocket::bind(prober::any_like(addresses[0]))?;
        probes.set_nonblocking(true)?;
        let shared = Arc::new(Shared {
            archive: archive.dir().to_owned(),
            finishing: AtomicBool::new(false),
            span: Span { machines: addresses, nodes: nodes as usize, give_up },
            key: Key::from_le_bytes(key),
            tls: Arc::new(credentials.client_config()?),
            machines: (0..count).map(|_| Machine::default()).collect(),
            news: Mutex::default(),
            overloads: Mutex::default(),
        });
        let (authority, probe_port) = (Authority::generate()?, probes.local_addr()?.port());
        let setups = (0..count).map(|machine| shared.setup(machine, &authority, probe_port));
        let setups = setups.collect::<Result<Vec<_>, _>>()?;
        let answering = Arc::downgrade(&shared);
        thread::spawn(move || {
            prober::hurry();
            while answering.upgrade().is_some_and(|shared| shared.answer(&probes).is_ok()) {}
        });
        let keep = |setup: Setup| {
            let (shared, machine) = (Arc::clone(&shared), setup.machine);
            let may_lose_power = power_cuts.contains(&machine);
            thread::spawn(move || {
                let log = Keeper::new(&shared, setup, may_lose_power).run();
                log.map_err(|problem| shared.post(machine, Err(problem))).ok()
            })
        };
        let keepers = Mutex::new(setups.into_iter().map(keep).collect());
        let fleet = Self { shared, keepers, power_cuts, partitions };
        fleet.await_ready()?;
        Ok(fleet)
    }

    pub fn span(&self) -> &Span {
        &self.shared.span
    }

    pub fn connect(&self, node: u32) -> io::Result<Line> {
        let machine = self.span().machine_of(node as usize);
        let mut wire = self.shared.dial(machine)?;
        lock(&self.shared.machines[machine].lines).push(wire.socket().try_clone()?);
        wire.send(&Hello::Node { key: self.shared.key, node });
        Ok(Line { wire, requests_made: 0 })
    }

    /// The nodes that have become ready since the last call.
    pub fn take_ready(&self) -> Result<Vec<u32>, BenchError> {
        let mut nodes = Vec::new();
        for (machine, news) in mem::take(&mut *lock(&self.shared.news)) {
            let address = self.span().machines[machine];
            news.map_err(|it| BenchError::Machines(format!("machine {machine}, {address}: {it}")))?;
            nodes.extend(self.span().nodes_of(machine).map(|node| node as u32));
        }
        Ok(nodes)
    }

    pub fn take_overloads(&self) -> Vec<Overload> {
        mem::take(&mut *lock(&self.shared.overloads))
    }

    /// Ends the nodes, gathers the rest of their histories, and adds the faults that were seen.
    pub fn finish(&self, archive: &Archive) -> Result<Survey, BenchError> {
        let (until, logs) = (now(), self.stop());
        self.take_ready()?;
        let logs: Vec<Log> = logs.into_iter().flatten().collect();
        let announced = outages::Announced {
            power_cuts: &self.power_cuts,
            partitions: &self.partitions,
            until,
        };
        let seen = outages::record(self.span(), &logs, announced, archive)?;
        Ok(Survey { addresses: self.span().machines.clone(), logs, seen })
    }

    fn await_ready(&self) -> Result<(), BenchError> {
        let (deadline, mut ready) = (now() + READY_WITHIN, 0);
        while ready < self.span().nodes {
            if now() > deadline {
                return Err(BenchError::Machines(format!(
                    "only {ready} nodes were ready after two minutes; every machine must reach \
                     the others' ports, and this one's, by TCP and by UDP"
                )));
            }
            thread::sleep(Duration::from_nanos(NAP));
            ready += self.take_ready()?.len();
        }
        Ok(())
    }

    fn stop(&self) -> Vec<Option<Log>> {
        self.shared.finishing.store(true, Ordering::Relaxed);
        let keepers = mem::take(&mut *lock(&self.keepers));
        keepers.into_iter().map(|it| it.join().expect("a keeper does not panic")).collect()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    pub fn add_overloads(&self, overloads: Vec<Overload>) {
        let known = overloads.into_iter().filter(|it| (it.node as usize) < self.span.nodes);
        lock(&self.overloads).extend(known);
    }

    pub fn dial(&self, machine: usize) -> io::Result<Wire> {
        Wire::connect(self.span.machines[machine], &self.tls)
    }

    /// When the machine's last probe came.
    pub fn heard(&self, machine: usize) -> Nanos {
        self.machines[machine].heard.load(Ordering::Relaxed)
    }

    pub fn is_up(&self, machine: usize) -> bool {
        self.machines[machine].up.load(Ordering::Relaxed)
    }

    pub fn post(&self, machine: usize, news: Result<(), String>) {
        self.machines[machine].up.store(news.is_ok(), Ordering::Relaxed);
        lock(&self.news).push((machine, news));
    }

    /// A machine without power closes nothing, so we do, and the harness sees its nodes die.
    pub fn hang_up(&self, machine: usize) {
        self.machines[machine].up.store(false, Ordering::Relaxed);
        for line in lock(&self.machines[machine].lines).drain(..) {
            let _ = line.shutdown(Shutdown::Both);
        }
    }

    fn setup(
        &self,
        machine: usize,
        authority: &Authority,
        probe_port: u16,
    ) -> Result<Setup, BenchError> {
        let issue = |name: String| {
            authority.issue(&name, &[]).map(|it| [it.ca_pem, it.certificate_pem, it.key_pem])
        };
        let credentials = self.span.names(machine).map(issue).collect::<Result<_, _>>()?;
        let Span { machines, nodes, give_up } = self.span.clone();
        Ok(Setup {
            key: self.key,
            machines,
            machine,
            nodes,
            give_up,
            probe_port,
            credentials,
            resumed: None,
        })
    }

    fn answer(&self, probes: &UdpSocket) -> io::Result<()> {
        if let Some((probe, from)) = prober::receive(probes, self.key, NAP)?
            && let Some(machine) = self.machines.get(probe.from)
        {
            let time = now();
            prober::answer(probes, probe, from, time);
            machine.heard.store(time, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Line {
    pub fn send(&mut self, request: Request) -> RequestId {
        // The agent numbers the requests in the same way, as it passes them on.
        self.wire.send(&request);
        self.requests_made += 1;
        RequestId(self.requests_made - 1)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.wire.flush().map(drop)
    }

    pub fn receive(&mut self) -> io::Result<Option<Incoming>> {
        self.wire.receive()
    }
}

impl AsRawFd for Line {
    fn as_raw_fd(&self) -> RawFd {
        self.wire.socket().as_raw_fd()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
