//! A program's own sockets, each carried by a Driftline socket.
//!
//! The program is in a network of its own, all of whose packets come here. This ends its TCP
//! connections and relays their bytes, so the kernel has only the program's end of each, and CRIU
//! carries that. From the moment that a move has *settled* the connections until the program runs again,
//! no packet is read or sent, which is what keeps the two ends in step.

mod acceptor;
mod calls;
mod connection;
mod datagrams;
mod device;
mod relay;
mod server;
mod settle;
mod table;
mod tcp;
mod unix;
mod unix_end;

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Reply};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use self::calls::Calls;
use self::connection::Connection;
use self::datagrams::Datagrams;
use self::device::{Device, Kind, Packet, Segment};
use self::relay::Relay;
use self::server::Server;
use self::settle::Settling;
use self::table::{ARRIVING_MAX, Table};
use self::tcp::Tcp;
use self::unix::UnixSockets;
use super::timer_keys::{AGAIN, TICK};
use super::turn::Turn;
use crate::network::{OpenConnections, QUEUE_PACKETS, is_own};
use crate::supervisor_socket::ToSupervisor;
use crate::{Input, Plan, Report};

/// The unit of every timeout of a connection's.
const TICK_EVERY: Duration = Duration::from_millis(50);
/// What the program may send in one go, before the node's other work has its turn.
const PACKETS_MAX: usize = 128;
const DNS_PORT: u16 = 53;

#[derive(Serialize, Deserialize)]
pub(super) struct Sockets {
    door: Option<String>,
    server: Option<Server>,
    unix: UnixSockets,
    table: Table,
    calls: Calls,
    has_told_listening: bool,
    /// The program has ended, and what it left in the background has been killed.
    is_ending: bool,
    #[serde(skip)]
    device: Option<Device>,
    /// The packets that have been read since the device was last empty.
    #[serde(skip)]
    packets_in_a_row: u32,
    #[serde(skip)]
    datagrams: Datagrams,
    #[serde(skip)]
    settling: Option<Settling>,
    #[serde(skip)]
    next_tick: Option<Instant>,
}

impl Sockets {
    /// `None` if the program is to use its machine's network. `input` is what a server accepts from,
    /// and `listeners` has one for each path at which the program listens.
    pub fn new(
        plan: &Plan,
        input: Descriptor,
        listeners: impl Iterator<Item = Descriptor>,
    ) -> Option<Self> {
        let port = if let Input::Server { port } = plan.input { Some(port) } else { None };
        plan.has_network().then(|| Self {
            door: plan.sockets.door.clone(),
            server: port.map(|port| Server::new(input, port)),
            unix: UnixSockets::new(plan, listeners),
            table: Table::default(),
            calls: Calls::default(),
            has_told_listening: false,
            is_ending: false,
            device: None,
            packets_in_a_row: 0,
            datagrams: Datagrams::default(),
            settling: None,
            next_tick: None,
        })
    }

    /// The supervisor has made the network, in which the program is about to start or to be restored.
    pub fn attach(&mut self, cx: &mut Context, mut files: Vec<OwnedFd>) -> io::Result<()> {
        let device = files.pop().ok_or(rustix::io::Errno::MFILE)?;
        self.unix.attach(cx, files)?;
        cx.watch(&device)?;
        cx.watch_for(&device, false)?;
        self.device = Some(Device(device));
        self.table.change_all(|connection| {
            connection.on_restored();
            true
        });
        Ok(())
    }

    /// The program has stopped for this dump. The supervisor is told once the connections have settled.
    pub fn settle(&mut self, attempt: u64, connections: OpenConnections) {
        self.settling = Some(Settling::new(attempt, connections));
    }

    /// The Unix sockets, of which the supervisor has news.
    pub fn unix(&mut self) -> &mut UnixSockets {
        &mut self.unix
    }

    pub fn stop_accepting(&mut self, cx: &mut Context) {
        let port = self.server.iter_mut().map(|server| &mut server.acceptor);
        port.chain(self.unix.acceptors()).for_each(|acceptor| acceptor.stop(cx));
    }

    pub fn has_connections(&self) -> bool {
        !self.table.is_empty() || self.is_accepting() || self.unix.has_connections()
    }

    /// The program has exited. Its connections end once what it wrote to them is saved.
    pub fn end(&mut self, turn: &mut Turn) -> io::Result<()> {
        if std::mem::replace(&mut self.is_ending, true) {
            return Ok(());
        }
        self.stop_accepting(turn.cx);
        self.table.change_all(|_| true);
        turn.socket.send(&ToSupervisor::KillAll, &[])
    }

    /// Whether the stage could exit, and so close every socket, with no peer being misled.
    pub fn is_flushed(&self) -> bool {
        !self.is_accepting()
            && self.unix.is_flushed()
            && self.table.all().all(|it| it.relay.is_flushed())
    }

    pub fn awaits(&self, call: CallId) -> bool {
        let is_accept = self.server.as_ref().is_some_and(|it| it.acceptor.awaits(call));
        is_accept || self.calls.has(call) || self.unix.awaits(call)
    }

    /// Fails if a listener was lost.
    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<(), String> {
        if self.unix.awaits(call) {
            self.unix.completed(call, result)?;
        } else if let Some(server) = self.server.as_mut().filter(|it| it.acceptor.awaits(call)) {
            let accepted = server.acceptor.completed(result)?.map(Relay::accepted);
            accepted.into_iter().for_each(|it| self.table.insert(Connection::from_listener(it)));
        } else if let Some(connection) =
            self.calls.completed(call).and_then(|id| self.table.wake(id))
            && let Some(other) = connection.relay.completed(call, result)
            && let Some(ends) = connection.tcp.as_ref().map(|tcp| tcp.ends.mirrored())
        {
            self.table.wake_at(ends).into_iter().for_each(Connection::close);
            self.table.insert(Connection::to_program(Relay::accepted(other), ends));
        }
        Ok(())
    }

    pub fn pump(&mut self, turn: &mut Turn) -> io::Result<()> {
        let Some(device) = self.device.take() else { return Ok(()) };
        let pumped = match turn.frozen {
            true => self.go_on_settling(turn, &device),
            false => self.run(turn, &device),
        };
        self.device = Some(device);
        pumped
    }

    fn run(&mut self, turn: &mut Turn, device: &Device) -> io::Result<()> {
        self.settling = None;
        if turn.has_news && (self.receive(turn.cx, device)? | self.datagrams.receive(device)) {
            turn.cx.set_timer(AGAIN, Instant::now());
        }
        if turn.has_news {
            self.unix.poll()?;
        }
        if !turn.may_call {
            return Ok(());
        }
        let mut needs_tick = self.tick_if_due(device);
        needs_tick |= self.unix.pump(turn, self.is_ending)?;
        while let Some(id) = self.table.next_ready() {
            needs_tick |= self.advance(turn.cx, device, id);
        }
        if let Some(server) = &mut self.server {
            if server.is_listening()
                && self.table.arriving() < ARRIVING_MAX
                && !self.table.is_full()
            {
                server.acceptor.accept(turn.cx);
            }
            if server.is_listening() && !std::mem::replace(&mut self.has_told_listening, true) {
                turn.line.tell(Report::Listening);
            }
            needs_tick |= !server.probes().is_empty();
        }
        if needs_tick && self.next_tick.is_none() {
            turn.cx.set_timer(TICK, *self.next_tick.insert(Instant::now() + TICK_EVERY));
        }
        Ok(())
    }

    fn is_accepting(&self) -> bool {
        self.server.as_ref().is_some_and(|server| server.acceptor.is_accepting())
    }

    /// Says whether there was a tick.
    fn tick_if_due(&mut self, device: &Device) -> bool {
        if self.next_tick.take_if(|at| *at <= Instant::now()).is_none() {
            return false;
        }
        let probes = self.server.iter().flat_map(Server::probes);
        probes.for_each(|ends| connection::probe(device, ends));
        self.table.change_all(|it| it.needs_ticks().then(|| it.tick()).is_some());
        self.unix.tick();
        true
    }

    /// Does all that one connection can do now, and says whether it needs a tick.
    fn advance(&mut self, cx: &mut Context, device: &Device, id: calls::ConnectionId) -> bool {
        if self.is_ending {
            self.table.get(id).close_if_opening();
        }
        if let (Some(client), Some(server)) = (self.table.get(id).take_header(), &self.server) {
            self.table.offer(id, server.ends_for(client));
        }
        let capacity = self.table.capacity();
        let connection = self.table.get(id);
        if let (true, Some(tcp), Some(server)) =
            (connection.is_refused(), &connection.tcp, &mut self.server)
        {
            server.on_refused(cx, tcp.ends);
        }
        connection.transmit(device, capacity);
        connection.relay.pump(&mut self.calls.caller(cx, id), capacity);
        let needs_tick = connection.needs_ticks();
        self.table.put_back(id);
        needs_tick
    }

    /// Says whether more may be waiting.
    fn receive(&mut self, cx: &mut Context, device: &Device) -> io::Result<bool> {
        let mut buffer: device::Buffer = [MaybeUninit::uninit(); _];
        for _ in 0..PACKETS_MAX {
            let Some(frame) = device.receive(&mut buffer)? else {
                // The queue may have been full, and have dropped what came next. The kernel frees its
                // places in batches, so it can be full with a few less than its size.
                if std::mem::take(&mut self.packets_in_a_row) >= QUEUE_PACKETS / 2 {
                    self.table.change_all(|it| it.tcp.as_mut().map(Tcp::doubt).is_some());
                }
                return Ok(false);
            };
            self.packets_in_a_row = self.packets_in_a_row.saturating_add(1);
            match Packet::parse(frame) {
                Some(Packet::Tcp(segment)) => self.on_segment(device, &segment),
                // A machine's resolver is often at a loopback address.
                Some(Packet::Udp(ends, data))
                    if !is_own(ends.peer.ip()) || ends.peer.port() == DNS_PORT =>
                {
                    self.datagrams.send(cx, ends, data).ok();
                }
                Some(Packet::Udp(..)) => device.reflect(frame),
                Some(Packet::Other(to)) if is_own(to) => device.reflect(frame),
                Some(Packet::Other(_)) | None => {}
            }
        }
        Ok(true)
    }

    fn on_segment(&mut self, device: &Device, segment: &Segment) {
        let (ends, door) = (segment.ends, self.door.as_deref());
        let is_full = self.table.is_full();
        match (self.table.wake_at(ends), segment.kind, segment.acknowledges) {
            (Some(Connection { tcp: Some(tcp), .. }), Kind::Syn(_), None)
                if tcp.is_begun_by(segment) => {}
            (earlier, Kind::Syn(scale), None) => {
                // The ports are being used again, so their last connection is over.
                earlier.into_iter().for_each(Connection::close);
                let mut tcp = Tcp::hold(segment, scale);
                match is_full {
                    true => tcp.refuse(device, libc::EHOSTUNREACH),
                    false => self.table.insert(Connection::from_program(tcp, door)),
                }
            }
            (Some(Connection { tcp: Some(tcp), relay, .. }), ..) => tcp.on_segment(segment, relay),
            (_, kind, acknowledges) => {
                if let (Some(sequence), false) = (acknowledges, kind == Kind::Reset) {
                    device.send(Segment::bare(ends, Kind::Reset, sequence, None));
                }
                // Only a probe has a SYN with the number zero.
                let is_taken = matches!(kind, Kind::Syn(_));
                if acknowledges != Some(1) || !(is_taken || kind == Kind::Reset) {
                    return;
                }
                if let (true, Some(server)) = (is_taken, &mut self.server) {
                    server.on_taken(ends);
                }
                let asker = self.table.wake_at(ends.mirrored());
                asker.into_iter().for_each(|it| it.on_probed(is_taken, door));
            }
        }
    }
}
