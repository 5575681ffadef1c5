//! The mesh, and the heartbeat thread that keeps it going however busy the main loop is.
//!
//! The two threads share the mesh behind a lock. No frame needs that lock, and the main loop makes
//! no system call while it holds it: a starved loop that lost its core there would silence the node.

mod datagrams;
mod heartbeat;
mod interrupter;
mod keys;
mod lender;
mod priority;
mod streams;
mod watchdog;

use std::io;
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_mesh::{self as mesh, Mesh, Order, Time};
use mio::net::TcpStream;
use rustix::event::{EventfdFlags, eventfd};

pub(crate) use self::datagrams::bind;
use self::heartbeat::Heartbeat;
pub(crate) use self::interrupter::Interrupter;
pub(crate) use self::keys::Keys;
pub use self::keys::datagram;
pub(crate) use self::streams::MARK;
pub(crate) use self::watchdog::MainLoop;
use crate::peers::Peers;
use crate::sys;

/// If the heartbeat thread is this late, the whole process has probably been paused.
const OVERDUE: Duration = Duration::from_millis(200);

/// The main loop's hold on the mesh. The heartbeat thread ends with it.
pub(crate) struct Liveness {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    state: Mutex<State>,
    origin: Instant,
    /// What the mesh last said, so that the main loop can ask without the lock.
    has_orders: AtomicBool,
    is_isolated: AtomicBool,
    is_late: AtomicBool,
    deadline: AtomicI64,
    datagrams_sent: AtomicU64,
    /// Wakes the heartbeat thread.
    alarm: OwnedFd,
    main_loop: MainLoop,
}

struct State {
    mesh: Mesh,
    /// Changes to the nodes that datagrams can be exchanged with. `None` forgets one.
    addresses: Vec<(NodeId, Option<Arc<Entry>>)>,
    /// Lifelines and knocks that the main loop has accepted.
    callers: Vec<TcpStream>,
    is_stopping: bool,
}

impl Liveness {
    pub fn start(
        socket: UdpSocket,
        mut keys: Keys,
        peers: &mut Peers,
        give_up: Duration,
        main_loop: MainLoop,
    ) -> io::Result<Self> {
        for (node, entry) in std::mem::take(&mut peers.changes) {
            keys.update(node, entry);
        }
        let mesh = Mesh::new(Time(0), to_mesh(keys.me), Arc::new(peers.mesh_roster()), give_up);
        let state = State { mesh, addresses: Vec::new(), callers: Vec::new(), is_stopping: false };
        let shared = Arc::new(Shared {
            state: Mutex::new(state),
            origin: Instant::now(),
            has_orders: AtomicBool::new(false),
            is_isolated: AtomicBool::new(false),
            is_late: AtomicBool::new(false),
            deadline: AtomicI64::new(0),
            datagrams_sent: AtomicU64::new(0),
            alarm: eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?,
            main_loop,
        });
        let heartbeat = Heartbeat::new(shared.clone(), socket, keys)?;
        let thread = thread::Builder::new().name("heartbeat".into()).spawn(|| heartbeat.run())?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// Makes a call to the mesh, which is given the time.
    pub fn with<T>(&self, call: impl FnOnce(&mut Mesh, Time) -> T) -> T {
        let mut state = self.shared.lock();
        let result = call(&mut state.mesh, self.shared.now());
        let is_sooner = self.shared.publish(&state.mesh);
        drop(state);
        if is_sooner {
            self.wake();
        }
        result
    }

    /// Has the heartbeat thread look for datagrams to send.
    pub fn wake(&self) {
        rustix::io::write(&self.shared.alarm, &1u64.to_ne_bytes()).ok();
    }

    /// Gives the heartbeat thread a connection that has begun with `MARK`.
    pub fn hand_over(&self, socket: TcpStream) {
        self.shared.lock().callers.push(socket);
        self.wake();
    }

    pub fn next_order(&self) -> Option<Order> {
        self.shared.has_orders.load(Acquire).then(|| self.with(|mesh, _| mesh.poll_order()))?
    }

    /// After a pause, the mesh must have its say before any frame that waited reaches the core.
    ///
    /// Only the heartbeat thread knows what lies in its socket. So
    /// this waits for it, which also leaves it the core and every lock.
    pub fn catch_up(&self) {
        let deadline = self.shared.deadline.load(Acquire);
        if self.shared.now().since(Time(deadline)) <= OVERDUE {
            return;
        }
        self.wake();
        while self.shared.deadline.load(Acquire) <= deadline {
            let has_ended = self.thread.as_ref().is_some_and(JoinHandle::is_finished);
            assert!(!has_ended, "the heartbeat thread has failed");
            self.shared.main_loop.stand_by(OVERDUE);
        }
    }

    pub fn on_turn(&self, now: Instant, waiting_since: Option<Instant>) {
        self.shared.main_loop.on_turn(self.time(waiting_since.map_or(now, |since| since.min(now))));
    }

    /// What each turn of the main loop reads or writes without the lock.
    pub fn prefetch(&self) {
        let Shared { origin, has_orders, deadline, datagrams_sent, main_loop, .. } = &*self.shared;
        sys::prefetch(origin);
        sys::prefetch(has_orders);
        sys::prefetch(deadline);
        sys::prefetch(datagrams_sent);
        sys::prefetch(main_loop);
    }

    pub fn on_sleep(&self) {
        self.shared.main_loop.on_sleep();
    }

    pub fn update_addresses(&self, peers: &mut Peers) {
        if !peers.changes.is_empty() {
            let changes = std::mem::take(&mut peers.changes);
            self.shared.lock().addresses.extend(changes);
        }
    }

    pub fn time(&self, instant: Instant) -> Time {
        Time(0) + instant.saturating_duration_since(self.shared.origin)
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.shared.origin + time.since(Time(0))
    }

    pub fn is_isolated(&self) -> bool {
        self.shared.is_isolated.load(Relaxed)
    }

    /// Only then does the mesh want to hear of the links' packets.
    pub fn is_late(&self) -> bool {
        self.shared.is_late.load(Relaxed)
    }

    pub fn datagrams_sent(&self) -> u64 {
        self.shared.datagrams_sent.load(Relaxed)
    }
}

impl Drop for Liveness {
    fn drop(&mut self) {
        if let Ok(mut state) = self.shared.state.lock() {
            state.is_stopping = true;
        }
        self.wake();
        // It holds the port, which the next run of this node may want at once.
        self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the mesh has not failed on the other thread")
    }

    fn now(&self) -> Time {
        Time(0) + self.origin.elapsed()
    }

    /// Call it under the lock. Says whether the mesh's deadline has come forward.
    fn publish(&self, mesh: &Mesh) -> bool {
        self.has_orders.store(mesh.has_orders(), Release);
        self.is_isolated.store(mesh.is_isolated(self.now()), Relaxed);
        self.is_late.store(mesh.is_late(self.now()), Relaxed);
        let deadline = mesh.next_deadline().0;
        deadline < self.deadline.swap(deadline, Release)
    }
}

pub(crate) fn to_mesh(node: NodeId) -> mesh::NodeId {
    mesh::NodeId(node.0)
}

pub(crate) fn from_mesh(node: mesh::NodeId) -> NodeId {
    NodeId(node.0)
}
