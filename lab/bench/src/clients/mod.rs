//! The listeners' clients: real TCP connections, made open loop by one thread outside the nodes.

mod client;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};

use driftline_history::{Nanos, Records};
use mio::{Token, Waker};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::{Resource, getrlimit};

use self::client::{Client, Errand, Next, Tools};
use crate::clock::{Agenda, Poller, SECOND, Timeline, nanos, now};
use crate::process::{Arrivals, Recording, Surge};
use crate::random::Random;
use crate::workload::{Shape, Slot, Workload, instance_name};

/// Clients have the tokens from 1.
const WAKER: usize = 0;
/// The rest of the harness needs so many descriptors for each node, and so many besides.
const DESCRIPTORS_PER_NODE: u64 = 3;
const DESCRIPTORS_SPARE: u64 = 64;

/// The harness's hold on the thread.
pub struct Clients {
    orders: Sender<Order>,
    waker: Waker,
    thread: JoinHandle<io::Result<Vec<Visit>>>,
}

pub enum Order {
    /// Puts a door in one of the listener's places for them.
    Door {
        slot: Slot,
        place: usize,
        node: u32,
        address: SocketAddr,
    },
    /// The node's machine has lost its power, so its clients will hear nothing more.
    Silent(u32),
    Begin(Timeline, Option<Surge>),
    Probe {
        slot: Slot,
        due: Nanos,
    },
    /// No more probes will come: finish once every client is served.
    End,
}

/// What came of one connection.
#[derive(Clone, Copy, Debug)]
pub struct Visit {
    pub due: Nanos,
    /// When the first echo had been read.
    pub first_reply: Option<Nanos>,
    /// Every record was echoed.
    pub served: bool,
}

struct Crowd {
    orders: Receiver<Order>,
    tools: Tools,
    random: Random,
    listeners: BTreeMap<Slot, Listener>,
    clients: FxHashMap<usize, Client>,
    /// Arrivals that wait for a descriptor. A client that had none would blame its door.
    queued: VecDeque<Errand>,
    clients_max: usize,
    clients_made: usize,
    agenda: Agenda<Alarm>,
    visits: Vec<Visit>,
    ending: bool,
}

struct Listener {
    name: String,
    label: u32,
    rate: f64,
    exchanges: u32,
    think: Nanos,
    arrivals: Arrivals,
    doors: BTreeMap<usize, (u32, SocketAddr)>,
}

enum Alarm {
    Arrival(Slot),
    Client(usize),
}

impl Clients {
    pub fn start(
        workload: &Workload,
        records: Records,
        mut random: Random,
        history: Recording,
    ) -> io::Result<Self> {
        let (orders, received) = mpsc::channel();
        let poller = Poller::new()?;
        let waker = Waker::new(poller.registry(), Token(WAKER))?;
        let crowd = Crowd {
            orders: received,
            tools: Tools { poller, records, history, silent: FxHashSet::default() },
            listeners: listeners(workload, &mut random),
            random,
            clients: FxHashMap::default(),
            queued: VecDeque::new(),
            clients_max: clients_max(workload),
            clients_made: 0,
            agenda: Agenda::default(),
            visits: Vec::new(),
            ending: false,
        };
        let thread = thread::Builder::new().name("clients".into()).spawn(|| crowd.run())?;
        Ok(Self { orders, waker, thread })
    }

    pub fn order(&self, order: Order) {
        // If the thread has failed, `finish` says why.
        let _ = self.orders.send(order);
        let _ = self.waker.wake();
    }

    pub fn are_finished(&self) -> bool {
        self.thread.is_finished()
    }

    /// Ends the thread. Any client that is still waiting has failed.
    pub fn finish(self) -> io::Result<Vec<Visit>> {
        drop(self.orders);
        self.waker.wake()?;
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn clients_max(workload: &Workload) -> usize {
    let reserved = DESCRIPTORS_SPARE + DESCRIPTORS_PER_NODE * u64::from(workload.nodes);
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    limit.saturating_sub(reserved).max(1) as usize
}

fn listeners(workload: &Workload, random: &mut Random) -> BTreeMap<Slot, Listener> {
    let mut listeners = BTreeMap::new();
    for (index, group) in workload.groups.iter().enumerate() {
        let Shape::Listener { exchanges, think_ms, .. } = group.shape() else { continue };
        for (rank, rate) in group.instance_rates().into_iter().enumerate() {
            let slot = Slot { group: index, rank };
            let listener = Listener {
                name: instance_name(workload, slot),
                label: slot.label(workload),
                rate,
                exchanges,
                think: nanos(think_ms / 1e3),
                arrivals: Arrivals::of(group, random.fork()),
                doors: BTreeMap::new(),
            };
            listeners.insert(slot, listener);
        }
    }
    listeners
}

impl Crowd {
    fn run(mut self) -> io::Result<Vec<Visit>> {
        while self.take_orders() {
            let time = now();
            while let Some((_, alarm)) = self.agenda.take_due(time) {
                match alarm {
                    Alarm::Arrival(slot) => self.admit(slot, true),
                    Alarm::Client(token) => self.advance(token),
                }
            }
            self.start_queued();
            if self.ending && self.clients.is_empty() && self.agenda.next_at().is_none() {
                break;
            }
            for token in self.tools.poller.wait(self.agenda.next_at().unwrap_or(time + SECOND))? {
                self.advance(token);
            }
        }
        self.visits.extend(self.clients.values().map(Client::visit));
        let unserved =
            |errand: &Errand| Visit { due: errand.due.at, first_reply: None, served: false };
        self.visits.extend(self.queued.iter().map(unserved));
        Ok(self.visits)
    }

    /// Returns false once the harness has let go.
    fn take_orders(&mut self) -> bool {
        loop {
            match self.orders.try_recv() {
                Ok(order) => self.obey(order),
                Err(TryRecvError::Empty) => return true,
                Err(TryRecvError::Disconnected) => return false,
            }
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Door { slot, place, node, address } => {
                if let Some(listener) = self.listeners.get_mut(&slot) {
                    listener.doors.insert(place, (node, address));
                }
                self.tools.silent.remove(&node);
            }
            Order::Silent(node) => {
                self.tools.silent.insert(node);
                let tokens: Vec<_> = self.clients.keys().copied().collect();
                tokens.into_iter().for_each(|token| self.advance(token));
            }
            Order::Begin(timeline, surge) => {
                for (&slot, listener) in &mut self.listeners {
                    listener.arrivals.load(timeline.start, listener.rate, surge);
                    listener.arrivals.stop(timeline.end);
                    self.agenda.add(timeline.start, Alarm::Arrival(slot));
                }
            }
            Order::Probe { slot, due } => {
                if let Some(listener) = self.listeners.get_mut(&slot) {
                    listener.arrivals.probe(due);
                    self.admit(slot, false);
                }
            }
            Order::End => self.ending = true,
        }
    }

    /// Queues a client for each arrival that is due. `rearm` is set when the listener's alarm rang.
    fn admit(&mut self, slot: Slot, rearm: bool) {
        let time = now();
        while let Some(listener) = self.listeners.get_mut(&slot) {
            let Some((due, first_size)) = listener.arrivals.take(time) else {
                if let Some(next) = listener.arrivals.next_due(time).filter(|_| rearm) {
                    self.agenda.add(next.at, Alarm::Arrival(slot));
                }
                return;
            };
            let exchanges = if due.probe { 1 } else { listener.exchanges };
            let mut sizes: Vec<_> = (1..exchanges).map(|_| listener.arrivals.size()).collect();
            sizes.push(first_size);
            let mut doors: Vec<_> = listener.doors.values().copied().collect();
            self.random.shuffle(&mut doors);
            let Listener { label, think, .. } = *listener;
            let name = listener.name.clone();
            self.queued.push_back(Errand { name, label, due, think, sizes, doors });
        }
    }

    fn start_queued(&mut self) {
        while self.clients.len() < self.clients_max
            && let Some(errand) = self.queued.pop_front()
        {
            self.clients_made += 1;
            let token = self.clients_made;
            self.clients.insert(token, Client::new(token, errand, &mut self.tools));
            self.advance(token);
        }
    }

    fn advance(&mut self, token: usize) {
        let Some(client) = self.clients.get_mut(&token) else { return };
        match client.advance(&mut self.tools) {
            Next::OnEdge => {}
            Next::At(at) => self.agenda.add(at, Alarm::Client(token)),
            Next::Done => {
                self.visits.extend(self.clients.remove(&token).as_ref().map(Client::visit))
            }
        }
    }
}
