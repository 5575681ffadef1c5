//! The relays of a stage or of an anchor, and which of them have something to do.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Reply, Request};
use driftline_node::program::Context;
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use serde::{Deserialize, Serialize};

use super::allowance::CHUNK_BYTES_MAX;
use super::delivery::Complaint;
use super::relay::{Next, Relay};
use super::socket::Socket;
use crate::hosted::turn::{LOOK, RETRY_SEND};
use crate::protocol::leash::{RelayId, SocketOrder};

const LOOK_AFTER: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(200);

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES_MAX]);
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Table {
    pub relays: BTreeMap<RelayId, Relay>,
    last: RelayId,
    calls: BTreeMap<CallId, RelayId>,
    /// Those whose sockets have ended, perhaps by a crash.
    #[serde(skip)]
    pub unproved: BTreeSet<RelayId>,
    pub complaint: Complaint,
    /// For the supervisor.
    #[serde(skip)]
    pub orders: Vec<SocketOrder>,
    /// How many sockets its relays have closed here.
    #[serde(skip)]
    pub closed: u64,
    /// Those to which something has happened since they were last served.
    #[serde(skip)]
    ready: BTreeSet<RelayId>,
    /// See `Next::Look` and `Next::Retry`.
    #[serde(skip)]
    waiting: Later,
    #[serde(skip)]
    blocked: Later,
    #[serde(skip)]
    poller: Option<OwnedFd>,
}

/// Relays that become ready together, at a time.
#[derive(Default)]
struct Later {
    relays: BTreeSet<RelayId>,
    at: Option<Instant>,
}

/// Makes the calls whose completions one relay is to get.
pub(super) struct Caller<'a, 'b> {
    pub cx: &'a mut Context<'b>,
    calls: &'a mut BTreeMap<CallId, RelayId>,
    relay: RelayId,
}

impl Caller<'_, '_> {
    pub fn call(&mut self, request: Request) -> CallId {
        self.call_within(request, None)
    }

    pub fn call_within(&mut self, request: Request, timeout: Option<Duration>) -> CallId {
        let call = self.cx.call_within(request, timeout);
        self.calls.insert(call, self.relay);
        call
    }
}

impl Table {
    /// This must come before the first `join`. Most stages never need it.
    pub fn watch(&mut self, cx: &mut Context) -> io::Result<()> {
        if self.poller.is_none() {
            let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
            cx.watch(&poller)?;
            self.poller = Some(poller);
        }
        Ok(())
    }

    pub fn insert(&mut self, relay: Relay) -> RelayId {
        self.last = self.last.wrapping_add(1);
        self.relays.insert(self.last, relay);
        self.ready.insert(self.last);
        self.last
    }

    pub fn join(&mut self, id: RelayId, socket: Socket) -> io::Result<()> {
        use epoll::EventFlags as On;
        let (poller, relay) =
            self.poller.as_ref().zip(self.relays.get_mut(&id)).ok_or(rustix::io::Errno::INVAL)?;
        epoll::add(poller, &socket, epoll::EventData::new_u64(id), On::IN | On::OUT | On::ET)?;
        relay.join(socket);
        Ok(())
    }

    /// It then counts as ready.
    pub fn wake(&mut self, id: RelayId) -> Option<&mut Relay> {
        self.relays.get_mut(&id).inspect(|_| _ = self.ready.insert(id))
    }

    pub fn wake_all(&mut self) -> impl Iterator<Item = &mut Relay> {
        self.ready.extend(self.relays.keys());
        self.relays.values_mut()
    }

    pub fn is_connect(&self, call: CallId) -> bool {
        self.calls.get(&call).and_then(|id| self.relays.get(id)).is_some_and(Relay::is_connecting)
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) {
        if let Some(id) = self.calls.remove(&call)
            && let Some(relay) = self.relays.get_mut(&id)
        {
            if relay.completed(call, result) { &mut self.waiting.relays } else { &mut self.ready }
                .insert(id);
        }
    }

    /// Finds out which sockets have news, and whether it is time to look at those that wait.
    pub fn poll(&mut self) -> io::Result<()> {
        let Some(poller) = &self.poller else { return Ok(()) };
        let mut events = Vec::with_capacity(self.relays.len() + 1);
        rustix::io::retry_on_intr(|| {
            epoll::wait(poller, spare_capacity(&mut events), Some(&Timespec::default()))
        })?;
        self.ready.extend(events.iter().map(|event| event.data.u64()));
        for later in [&mut self.waiting, &mut self.blocked] {
            if later.at.take_if(|at| *at <= Instant::now()).is_some() {
                self.ready.append(&mut later.relays);
            }
        }
        Ok(())
    }

    /// Reads and writes the sockets of those that are ready. `call` must follow.
    pub fn exchange(&mut self) {
        for id in self.ready.clone() {
            self.with_buffer(id, Relay::exchange);
        }
    }

    /// See [`Relay::empty`]. Says whether that was all.
    pub fn empty(&mut self, id: RelayId) -> bool {
        self.ready.insert(id);
        self.with_buffer(id, Relay::empty) != Next::Look
    }

    pub fn call(&mut self, cx: &mut Context) {
        while let Some(id) = self.ready.pop_first() {
            let Some(relay) = self.relays.get_mut(&id) else { continue };
            relay.call(&mut Caller { cx, calls: &mut self.calls, relay: id });
            self.unproved.extend(relay.awaits_proof().then_some(id));
            if relay.is_done() {
                if self.complaint == Complaint::None && relay.has_sent_in_vain() {
                    self.complaint = Complaint::Suspected;
                }
                self.relays.remove(&id);
            }
        }
        for (later, key, gap) in
            [(&mut self.waiting, LOOK, LOOK_AFTER), (&mut self.blocked, RETRY_SEND, RETRY_AFTER)]
        {
            if !later.relays.is_empty() && later.at.is_none() {
                cx.set_timer(key, *later.at.insert(Instant::now() + gap));
            }
        }
    }

    fn with_buffer(&mut self, id: RelayId, work: fn(&mut Relay, &mut [u8]) -> Next) -> Next {
        let Some(relay) = self.relays.get_mut(&id) else { return Next::Event };
        let next = BUFFER.with_borrow_mut(|buffer| work(relay, buffer));
        match next {
            Next::Event => {}
            Next::Look => _ = self.waiting.relays.insert(id),
            Next::Retry => _ = self.blocked.relays.insert(id),
            Next::Refuse => self.orders.push(SocketOrder::Refuse { relay: id }),
            Next::Closed { is_unix, is_reset } => {
                self.closed += 1;
                self.orders.extend(is_unix.then_some(SocketOrder::Close { relay: id, is_reset }));
            }
        }
        next
    }
}
