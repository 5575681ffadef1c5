//! Services: workers behind doors, kept running by the cluster itself. `docs/services.md` says what users get.
//!
//! Which services there are, and how many workers each is to have, is in the arbiter's register (`facts`,
//! `registry`). What a service runs is on the disks of its doors' nodes, and of enough others to make
//! three (`replicas`). Once the register has confirmed such a copy, its node runs a `controller` for it, a process
//! of the service's user, which opens that node's doors (`ports`). The one that holds a name at the arbiter
//! is the `leader`. It keeps the copies up (`followers`), and starts, moves and retires the workers
//! (`worker_pool`). A `worker` outlives its leader, and reports to the next.
//!
//! An update gives a service a new edition of what it runs. A `courier` brings that to each copy, and the leader
//! puts it on `trial` before it replaces any worker.

#![deny(unsafe_code)]

mod abandonment;
mod caller;
mod channel;
mod closed_doors;
mod collector;
mod controller;
mod courier;
pub mod door;
mod election;
mod facts;
mod followers;
mod front;
mod isolation;
mod leader;
mod log;
mod output;
mod placement;
mod ports;
mod protocol;
mod registry;
mod replicas;
mod store;
mod stored_stderr;
mod trial;
mod worker;
mod worker_pool;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use driftline_core::ProcessId;
use driftline_node::control::service::*;
use driftline_node::{Identity, RosterCache};

pub use self::channel::{Channel, Heard};
use self::closed_doors::ClosedDoors;
use self::collector::Collectors;
pub use self::courier::delivery;
use self::door::Doors;
pub use self::front::register;
use self::protocol::Start;
pub use self::protocol::{FINISHING_TIME, ToWorker};
use self::registry::{Order, Registry};
use self::replicas::Replicas;
pub use self::trial::START_PATIENCE;
pub use self::worker::{Membership, WORKER_KIND, WorkerSpec};
pub use self::worker_pool::SHORT_LIFE;

/// A client creates a service by launching this kind on one of its homes with [`creation`], and then on the
/// others with [`joining`]. It gives each the writing end of a pipe, which is closed once the register has
/// confirmed the copy, or the controller has said why it cannot run.
pub const CONTROLLER_KIND: &str = driftline_node::front::CONTROLLER_KIND;

/// A client brings an edition to a node's copy by launching this kind there, with [`delivery`].
pub const COURIER_KIND: &str = "courier";

/// What the daemon and its controllers share.
struct Services {
    doors: Rc<Doors>,
    closed_doors: RefCell<ClosedDoors>,
    replicas: RefCell<Replicas>,
    registry: RefCell<Registry>,
    collectors: RefCell<Collectors>,
    /// The node is being drained, so the controllers leave once other nodes have their copies.
    is_leaving: Cell<bool>,
    /// It is so on SIGTERM, which unlike `drain` does not ask that its ports stay closed.
    is_restarting: Cell<bool>,
    /// For the daemon to close: their controllers have ended.
    unwanted_doors: RefCell<Vec<ProcessId>>,
    /// The connections at the doors have yet to be told.
    has_just_been_cut_off: Cell<bool>,
    roster: Rc<RosterCache>,
    /// How often this node has given up another.
    losses: Cell<u64>,
    /// No node at all has answered the mesh lately.
    is_isolated: Cell<bool>,
}

impl Services {
    /// The caller of the service with this identifier has ended, or is given up.
    fn untie(&self, key: &Key, id: u64) {
        self.replicas.borrow_mut().remove(key, id);
        // If the user has too many commands waiting, the copy's removal still reaches the register.
        self.registry.borrow_mut().submit(None, key.owner, Order::Untie(key.clone(), id)).ok();
    }

    /// None until the daemon's next turn, if it has just changed or was not wanted before.
    fn roster(&self) -> Option<Rc<[Identity]>> {
        self.roster.get()
    }
}

/// The arguments of a controller that creates a service, if its name is free.
pub fn creation(definition: &Definition) -> bytes::Bytes {
    Start::New.launch(definition, &[]).arguments
}

/// The arguments of a controller on a further home of a service that has just been created.
pub fn joining(definition: &Definition) -> bytes::Bytes {
    Start::Joining.launch(definition, &[]).arguments
}

fn encode(value: &impl serde::Serialize) -> bytes::Bytes {
    driftline_codec::encode(value).expect("plain data can be encoded").into()
}
