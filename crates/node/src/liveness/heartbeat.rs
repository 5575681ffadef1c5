//! The heartbeat thread: it gives the mesh its datagrams and its time, and sends what the mesh says.

use std::io;
use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use driftline_core::NodeId;
use driftline_mesh::{Carriage, Carriers, Datagram, SendQueue, Time};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::{debug, warn};

use super::datagrams::{BATCH, Batch, Buffers, bind_for_answers};
use super::keys::Keys;
use super::lender::Lender;
use super::streams::{Knock, Streams};
use super::watchdog::{LOOK_GAP_MAX, Watchdog};
use super::{Shared, from_mesh, to_mesh};
use crate::sys;

/// A witness needs twenty times what other nodes do, and must get it among hundreds of busy threads.
const NICENESS: i32 = -20;
const SCHEDULER_SLICE: Duration = Duration::from_micros(100);
/// Waking costs ten times what a datagram does. So while more than one comes in this long, as on a
/// witness or when a whole zone is being probed, the thread lets them gather for this long.
const GATHERING: Duration = Duration::from_millis(25);
/// So many may come at any rate before that counts.
const BURST: u32 = 8;
/// After it has sent for this long, the thread turns to its socket and its heartbeats again.
const SENDING_MAX: Duration = Duration::from_millis(10);

pub(super) struct Heartbeat {
    shared: Arc<Shared>,
    socket: UdpSocket,
    /// Gets the answers to heartbeats and to routine knocks, which are read when the thread next wakes.
    answers: UdpSocket,
    streams: Streams,
    carriers: Carriers,
    keys: Keys,
    buffers: Buffers,
    batch: Batch,
    /// Heartbeats and tables, which leave by `answers`. Probes and knocks must meet the queues that data meets.
    marked: Batch,
    /// Each with the time at which it reached this machine.
    received: Vec<(NodeId, Datagram, Carriage, Time)>,
    to_send: SendQueue,
    watchdog: Watchdog,
}

impl Heartbeat {
    pub fn new(shared: Arc<Shared>, socket: UdpSocket, keys: Keys) -> io::Result<Self> {
        let (carriers, buffers, batch, marked, received, to_send, watchdog) = Default::default();
        let streams = Streams::new(socket.local_addr()?.ip());
        Ok(Self {
            shared,
            answers: bind_for_answers(socket.local_addr()?)?,
            socket,
            streams,
            carriers,
            keys,
            buffers,
            batch,
            marked,
            received,
            to_send,
            watchdog,
        })
    }

    pub fn run(mut self) {
        raise_priority();
        let mut lender = Lender::start(self.shared.main_loop.thread)
            .inspect_err(|error| warn!("a starved main loop may hold heartbeats up: {error}"))
            .ok();
        let (mut has_datagrams, mut traffic) = (false, Traffic::default());
        loop {
            let answers = self.receive(true);
            let count = if has_datagrams { self.receive(false) } else { 0 };
            let is_behind = answers == BATCH || count == BATCH;
            let strangers = self.serve_streams();
            let lag = self.watchdog.look(|| self.shared.now(), &self.shared.main_loop);
            lender.iter().for_each(|lender| lender.follow(lag));
            let Some(deadline) = self.step(lag) else { return };
            // What waits in the socket may be a witness's answer, and reading costs far less than sending.
            self.send_for(if is_behind { Duration::ZERO } else { SENDING_MAX });
            let now = self.shared.now();
            let sleep = deadline.since(now).min(LOOK_GAP_MAX);
            lender.iter_mut().for_each(|lender| lender.expect_within(sleep));
            // Anyone can send a byte at a time, and each waking looks at hundreds of connections.
            let is_heavy = traffic.is_heavy(now, count + strangers);
            has_datagrams = if is_behind || !self.to_send.is_empty() {
                true
            } else if is_heavy {
                std::thread::sleep(sleep.min(GATHERING));
                true
            } else {
                self.sleep(sleep)
            };
        }
    }

    /// Returns the mesh's next deadline, or `None` if the daemon is stopping.
    fn step(&mut self, lag: Duration) -> Option<Time> {
        let mut state = self.shared.lock();
        if state.is_stopping {
            return None;
        }
        let addresses = std::mem::take(&mut state.addresses);
        let callers = std::mem::take(&mut state.callers);
        let (mesh, now) = (&mut state.mesh, self.shared.now());
        let had_orders = mesh.has_orders();
        mesh.set_lag(now, lag);
        for (from, datagram, carriage, arrived) in self.received.drain(..) {
            mesh.on_datagram(now, arrived, to_mesh(from), datagram, carriage);
        }
        if mesh.next_deadline() <= now {
            mesh.on_time(now);
        }
        self.carriers.follow(now, mesh);
        self.to_send.fill(now, mesh);
        self.shared.publish(mesh);
        let (has_orders, deadline) = (mesh.has_orders(), mesh.next_deadline());
        drop(state);
        self.shared.main_loop.resume();

        if has_orders && !had_orders {
            self.shared.main_loop.wake();
        }
        addresses.into_iter().for_each(|(node, entry)| self.keys.update(node, entry));
        callers.into_iter().for_each(|socket| self.streams.adopt(now, socket));
        Some(deadline)
    }

    /// Sends all heartbeats, then at least one other datagram, and more while the time lasts.
    fn send_for(&mut self, span: Duration) {
        let now = self.shared.now();
        for count in 1.. {
            let is_heartbeat = self.to_send.has_heartbeats();
            let Some((to, datagram)) = self.to_send.pop() else { break };
            self.send(now, from_mesh(to), datagram);
            self.shared.datagrams_sent.fetch_add(1, Relaxed);
            if count % BATCH == 0 {
                self.flush();
            }
            if !is_heartbeat && self.shared.now().since(now) >= span {
                break;
            }
        }
        self.flush();
    }

    fn flush(&mut self) {
        self.marked.send(&self.answers);
        self.batch.send(&self.socket);
    }

    fn send(&mut self, now: Time, to: NodeId, mut datagram: Datagram) {
        self.keys.vouch_for(&mut datagram);
        let carriage = self.carriers.choose(now, to_mesh(to), &datagram);
        if matches!(carriage, Carriage::Udp | Carriage::Lifeline { and_udp: true }) {
            let batch = if datagram.is_evidence() { &mut self.marked } else { &mut self.batch };
            self.keys.seal(to, datagram.can_wait(), batch, |into| datagram.encode(into));
        }
        if carriage != Carriage::Udp
            && let Some((address, sealed)) = self.keys.seal_for_tcp(to, &datagram)
        {
            let knock = Knock { to, is_padded: datagram.is_padded(), sealed: &sealed };
            match carriage {
                Carriage::Knock { is_kept } => {
                    return self.streams.knock(now, address, is_kept, knock);
                }
                Carriage::KnockBack { is_kept } => return self.streams.knock_back(is_kept, knock),
                Carriage::Udp | Carriage::Lifeline { .. } => {}
            }
            if !self.streams.has_lifeline(to) && self.carriers.may_dial(now, to_mesh(to)) {
                self.streams.dial_lifeline(now, to, address);
            }
            self.streams.send(to, &sealed);
        }
    }

    /// Says how many callers have sent something that proves nothing.
    fn serve_streams(&mut self) -> usize {
        let (now, first) = (self.shared.now(), self.received.len());
        let strangers = self.streams.serve(now, &mut self.keys, |from, carriage, body| {
            let Ok(datagram) = Datagram::decode(body) else { return };
            if let Carriage::Lifeline { .. } = carriage {
                self.carriers.on_lifeline(now, to_mesh(from), &datagram);
            }
            self.received.push((from, datagram, carriage, now));
        });
        self.received[first..].iter_mut().for_each(|(from, it, ..)| self.keys.verify(*from, it));
        strangers
    }

    /// Reads one batch, so that a flood cannot hold up our own heartbeats. Says how many came.
    fn receive(&mut self, answers: bool) -> usize {
        let socket = if answers { &self.answers } else { &self.socket };
        let (now, mut count) = (self.shared.now(), 0);
        for (bytes, age) in self.buffers.receive(socket) {
            count += 1;
            if let Some((from, body)) = self.keys.open(bytes)
                && let Ok(mut datagram) = Datagram::decode(body)
            {
                self.keys.verify(from, &mut datagram);
                self.carriers.on_udp(now, to_mesh(from), &datagram);
                self.received.push((from, datagram, Carriage::Udp, now - age));
            }
        }
        count
    }

    /// Says whether datagrams have come.
    fn sleep(&self, span: Duration) -> bool {
        let mut sources = vec![
            PollFd::new(&self.socket, PollFlags::IN),
            PollFd::new(&self.shared.alarm, PollFlags::IN),
        ];
        sources.extend(self.streams.sources());
        let polled = poll(&mut sources, Timespec::try_from(span).ok().as_ref());
        if !sources[1].revents().is_empty() {
            rustix::io::read(&self.shared.alarm, &mut [0; 8]).ok();
        }
        polled.is_err() || !sources[0].revents().is_empty()
    }
}

/// A leaky bucket of the datagrams that have come.
#[derive(Default)]
struct Traffic {
    empty_at: Option<Time>,
}

impl Traffic {
    fn is_heavy(&mut self, now: Time, count: usize) -> bool {
        let level = self.empty_at.map_or(Duration::ZERO, |at| at.since(now));
        let level = (level + GATHERING * count as u32).min(2 * BURST * GATHERING);
        self.empty_at = Some(now + level);
        level > BURST * GATHERING
    }
}

/// It takes `CAP_SYS_NICE` or a suitable `RLIMIT_NICE`. Short slices need neither.
fn raise_priority() {
    let thread = rustix::thread::gettid();
    if let Err(error) = rustix::process::setpriority_process(Some(thread), NICENESS) {
        debug!("heartbeats keep the daemon's own priority: {error}");
    }
    sys::prefer_short_slices(SCHEDULER_SLICE).ok();
}
