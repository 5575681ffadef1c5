//! `driftline machine`: starts this machine's nodes when a harness asks, and stands between the two.

use std::error::Error;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use std::{io, thread};

use driftline_cluster::{ClusterDir, Zone, cpu_time};
use driftline_history::Correction;
use driftline_node::control::{Client, Request};
use driftline_pki::Credentials;
use rustix::net::sockopt;
use rustls::ServerConfig;

use super::prober::{Board, Prober, any_like};
use super::protocol::{Finish, Hello, Key, Setup, Tidings, Used, is_the_benchs_own};
use super::shipper::Shipper;
use super::wire::Wire;
use crate::clock::{MILLISECOND, Nanos, SECOND, now};
use crate::meter::Gauge;
use crate::overload::{SAMPLE_PERIOD, Sampler};
use crate::process::clock_in;

/// How often the history is sent on, and so about how much of it a loss of power takes.
const SHIPPING: Nanos = 40 * MILLISECOND;
const HELLO_WITHIN: Nanos = 30 * SECOND;
/// A harness that takes nothing for this long is gone, and its run with it.
const HARNESS_SILENCE_MS: u32 = 30_000;
/// How soon to try again when a node has not taken all that it was asked.
const RELAY_RETRY: Nanos = 20 * MILLISECOND;

type Failure = Box<dyn Error + Send + Sync>;

pub struct AgentOptions {
    pub listen: SocketAddr,
    pub credentials: Credentials,
    /// The `driftline` binary, which the nodes run.
    pub binary: PathBuf,
    pub dir: ClusterDir,
    /// Told what the agent does.
    pub log: fn(&str),
}

struct Agent {
    options: AgentOptions,
    tls: Arc<ServerConfig>,
    probes: UdpSocket,
    /// Of the run in progress.
    key: Mutex<Option<Key>>,
}

/// One run, as far as this machine is in it.
struct Stint<'a> {
    wire: &'a mut Wire,
    board: &'a Board,
    shipper: &'a mut Shipper,
    zone: Zone,
    gauge: Gauge,
    /// How many nodes each of ours must know of, until they all do.
    awaited: Option<usize>,
}

/// Serves one run after another, until the process is ended.
pub fn serve(options: AgentOptions) -> io::Result<()> {
    let (listener, probes) = (TcpListener::bind(options.listen)?, UdpSocket::bind(options.listen)?);
    // The harness connects to all of our nodes at once.
    rustix::net::listen(&listener, i32::MAX)?;
    probes.set_nonblocking(true)?;
    let tls = Arc::new(options.credentials.server_config().map_err(io::Error::other)?);
    (options.log)(&format!("waiting for a bench on {}", options.listen));
    let agent = Arc::new(Agent { options, tls, probes, key: Mutex::default() });
    for socket in listener.incoming().flatten() {
        let agent = Arc::clone(&agent);
        let greet = move || {
            if let Err(error) = agent.greet(socket) {
                (agent.options.log)(&format!("ended a connection: {error}"));
            }
        };
        // With no thread to be had, the connection is dropped.
        let _ = thread::Builder::new().spawn(greet);
    }
    Ok(())
}

impl Agent {
    fn greet(&self, socket: TcpStream) -> Result<(), Failure> {
        let mut wire = Wire::accept(socket, &self.tls)?;
        let hello = wire.receive_by(now() + HELLO_WITHIN)?.ok_or("it said nothing")?;
        let mut running = self.key.lock().unwrap_or_else(PoisonError::into_inner);
        let outcome = match hello {
            Hello::Node { key, node } if *running == Some(key) => {
                drop(running);
                return self.relay(wire, node);
            }
            Hello::Run(setup) if running.is_none() => {
                *running = Some(setup.key);
                drop(running);
                let outcome = self.take_part(&mut wire, &setup);
                *self.key.lock().unwrap_or_else(PoisonError::into_inner) = None;
                outcome
            }
            Hello::Node { .. } | Hello::Run(_) => {
                drop(running);
                Err("it is busy with another run".into())
            }
        };
        let failed = outcome.as_ref().err().map(|error| Tidings::Failed(error.to_string()));
        wire.send(&failed.unwrap_or(Tidings::Finished));
        // The harness hangs up once it has read that.
        while let Ok(Some(Finish)) = wire.receive_by(now() + HELLO_WITHIN) {}
        outcome
    }

    fn take_part(&self, wire: &mut Wire, setup: &Setup) -> Result<(), Failure> {
        let AgentOptions { binary, dir, log, .. } = &self.options;
        let (span, machine) = (setup.span(), setup.machine);
        if machine >= span.machines.len()
            || span.nodes_of(machine).count() > setup.credentials.len()
        {
            return Err("its setup contradicts itself".into());
        }
        sockopt::set_tcp_user_timeout(wire.socket(), HARNESS_SILENCE_MS)?;
        let harness = SocketAddr::new(wire.socket().peer_addr()?.ip(), setup.probe_port);
        log(&format!("starting {} nodes for {}", span.nodes_of(machine).count(), harness.ip()));
        let zone =
            Zone::start((&span, machine), &setup.credentials(), binary.clone(), dir.clone())?;
        let mut shipper = Shipper::new(dir.path(), setup)?;
        let board = Board::new(Correction::open(&clock_in(dir.path()))?);
        let mtu = mtu(span.machines[(machine + 1) % span.machines.len()]).unwrap_or(0);
        wire.send(&Tidings::Welcome { intact: shipper.intact, mtu });
        // A machine that comes back must not wait for another that is still down.
        let awaited = Some(if setup.resumed.is_some() { 1 } else { span.nodes });
        thread::scope(|scope| {
            let prober = Prober::new(&self.probes, &board, setup, harness);
            let probing = scope.spawn(|| prober.run());
            let (board, shipper, gauge) = (&board, &mut shipper, Gauge::default());
            let served = Stint { wire, board, shipper, zone, gauge, awaited }.serve();
            board.stop();
            served.and(Ok(probing.join().map_err(|_| "the prober failed")??))
        })?;
        shipper.ship(wire)?;
        wire.send(&Tidings::Probed(board.take_notes()));
        shipper.discard();
        log("the run is over");
        Ok(())
    }

    /// Ends without complaint when either side does.
    fn relay(&self, mut wire: Wire, node: u32) -> Result<(), Failure> {
        let mut client = Client::connect(&Zone::socket(&self.options.dir, node as usize))?;
        loop {
            loop {
                match wire.receive::<Request>() {
                    Ok(Some(request)) if is_the_benchs_own(&request) => drop(client.send(request)),
                    Ok(Some(_)) => return Err("it asked for what is no part of a bench".into()),
                    Ok(None) => break,
                    Err(_) => return Ok(()),
                }
            }
            let mut heard = client.flush().and_then(|()| client.receive());
            while let Ok(Some(incoming)) = heard {
                wire.send(&incoming);
                heard = client.receive();
            }
            if wire.flush().is_err() || heard.is_err() {
                return Ok(());
            }
            wire.wait(
                Some(client.as_fd()),
                if client.is_flushed() { SECOND } else { RELAY_RETRY },
            )?;
        }
    }
}

impl Stint<'_> {
    /// The nodes are ended when this returns.
    fn serve(mut self) -> Result<(), Failure> {
        let (mut gauged, mut sampled, mut sampler) = (0, 0, Sampler::default());
        while self.wire.receive_by::<Finish>(now() + SHIPPING)?.is_none() {
            let time = self.board.correction.now();
            if self.wire.flush()? {
                self.shipper.ship(self.wire)?;
                if self.board.is_settled() {
                    self.wire.send(&Tidings::Sent(time));
                }
            }
            self.wire.send(&Tidings::Probed(self.board.take_notes()));
            self.wire.flush()?;
            self.report_crashes();
            if !self.board.is_settled() {
                continue;
            }
            if self.awaited.take_if(|&mut nodes| self.zone.is_ready(nodes)).is_some() {
                self.wire.send(&Tidings::Ready);
            }
            if time >= sampled + SAMPLE_PERIOD {
                sampled = time;
                self.wire.send(&Tidings::Overloaded(sampler.sample(self.zone.daemon_pids(), time)));
            }
            if time >= gauged + SECOND {
                gauged = time;
                self.report_use();
            }
        }
        self.report_crashes();
        Ok(())
    }

    fn report_crashes(&mut self) {
        for crash in self.zone.crashed() {
            self.wire.send(&Tidings::Crashed(crash.to_string()));
        }
    }

    fn report_use(&mut self) {
        let nanos = |cpu: Duration| cpu.as_nanos() as Nanos;
        let pids = self.zone.pids();
        let (at, cpu) = (self.board.correction.now(), nanos(self.gauge.cpu(&pids)));
        let agent_cpu = nanos(cpu_time(std::process::id()));
        let memory_bytes = self.gauge.memory_bytes(&pids);
        self.wire.send(&Tidings::Used(Used { at, cpu, memory_bytes, agent_cpu }));
    }
}

/// Of the route to `peer`.
fn mtu(peer: SocketAddr) -> io::Result<u32> {
    let socket = UdpSocket::bind(any_like(peer))?;
    socket.connect(peer)?;
    Ok(if peer.is_ipv4() { sockopt::ip_mtu(&socket)? } else { sockopt::ipv6_mtu(&socket)? })
}
