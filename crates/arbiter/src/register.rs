//! The register as its callers see it: one small, durable map with compare-and-set.
//!
//! It is linearizable, and every answer shows only what most members have synced to their disks.
//! `ledger/store.rs` decides, and `member/disk.rs` saves.

pub(crate) mod contents;
mod generations;

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::WeakUnboundedSender;

use crate::client::{Errand, Outlet};
pub use generations::{Generations, Mark};

pub const NAME_BYTES_MAX: usize = 1 << 10;
pub const VALUE_BYTES_MAX: usize = 8 << 10;

/// The members' files have these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Services,
    /// Each `kill --from`.
    Purges,
    /// The latest term of each job that has replaced a keeper.
    Terms,
    /// An empty record under the name of each cordoned node.
    Cordons,
    /// The version of the protocol that the cluster speaks, and the upgrade that is under way.
    Cluster,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub table: Table,
    pub name: String,
}

/// It rises with each change to the register, also from one generation to the next. It goes back
/// only if every member's disk is lost or old; see `Generations`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    pub bytes: Vec<u8>,
    /// The user whose share of the room it takes. Without one it may take any room that is left.
    pub user: Option<u32>,
    /// The arbiter removes the record once no node can be keeping this name of an endpoint: neither
    /// one on the roster, nor one that is missing from it.
    pub while_kept: Option<String>,
}

/// A `Value` as it is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub value: Vec<u8>,
    /// Of the change that set it.
    pub revision: Revision,
    pub user: Option<u32>,
    pub while_kept: Option<String>,
}

/// What each `Operation::Reopen` leaves among the services, since their copies may know of changes that it undid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reopening {
    /// The new lineage.
    pub id: u64,
    /// It went on from this revision, and so undid any later one.
    pub kept: Revision,
    /// Every change since has a higher one.
    pub at: Revision,
}

/// What a change must find under its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    Absent,
    At(Revision),
    Any,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Replies `Found`.
    Get(Key),
    /// Replies `Listed`, with each record of the key's table whose name begins with the key's.
    List(Key),
    /// Replies `Changed` or `Conflict`.
    Set { key: Key, expect: Expect, value: Value },
    /// Replies `Changed` or `Conflict`.
    Remove { key: Key, expect: Expect },
    /// An administrator's word that a closed register is to go on from the files that it has.
    /// Replies `Changed`, or `Conflict` if it is not closed for want of a file, or of a change that a node has seen.
    Reopen,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Found(Option<Record>),
    Listed(Vec<(String, Record)>),
    Changed(Revision),
    /// Nothing has changed, and this is what the key has.
    Conflict(Option<Record>),
}

/// Only after `Unknown` can the operation have had an effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The change can take effect only until a later operation of the same node succeeds.
    #[error("the arbiter did not confirm the change, which may have taken effect or may yet")]
    Unknown,
    #[error("the arbiter does not answer; `driftline status` shows its members")]
    Unavailable,
    /// The reason says what an administrator can do.
    #[error("the arbiter's register is closed: {0}")]
    Closed(String),
    #[error("the arbiter's register has no room: {0}")]
    Full(String),
    #[error("a name or a value is too long for the arbiter's register")]
    TooLarge,
}

pub type Outcome = Result<Reply, Error>;

/// A node's way to the register, for any of its threads. Nothing blocks.
#[derive(Clone)]
pub struct Register {
    /// Weak, because the client's thread ends when the `Client` has dropped the last strong one.
    pub(crate) errands: WeakUnboundedSender<Errand>,
    pub(crate) heard: Arc<Heard>,
    pub(crate) outlet: Outlet,
}

/// An operation's outcome, once there is one. Dropping it cancels nothing.
#[derive(Clone, Debug, Default)]
pub struct Pending(Arc<OnceLock<Outcome>>);

/// What the arbiter tells each node of an open register, unasked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// By `Table`.
    pub last_changes: [Revision; Table::COUNT],
    pub is_cordoned: bool,
}

#[derive(Default)]
pub(crate) struct Heard(Mutex<Standing>);

#[derive(Default)]
pub(crate) struct Standing {
    pub news: Option<News>,
    /// How often the node has entered the roster anew.
    pub reentries: u64,
}

/// An operation on its way. However it is dropped, its caller gets an outcome.
pub(crate) struct Call {
    pub operation: Operation,
    /// The outcome, unless an answer comes.
    pub outcome: Outcome,
    pending: Pending,
    outlet: Outlet,
}

impl Register {
    /// The outcome comes within five seconds, and the client's `wake` is called then.
    pub fn call(&self, operation: Operation) -> Pending {
        let (pending, outlet) = (Pending::default(), self.outlet.clone());
        let fits = operation.fits();
        let outcome = Err(if fits { Error::Unavailable } else { Error::TooLarge });
        let call = Call { operation, outcome, pending: pending.clone(), outlet };
        if let Some(errands) = self.errands.upgrade().filter(|_| fits) {
            errands.send(Errand::Call(Box::new(call))).ok();
        }
        pending
    }

    /// A hint that costs nothing: it differs soon after the table may have changed, and the client's
    /// `wake` is called then. `None` means that the register was closed when the arbiter was last heard.
    pub fn last_change(&self, table: Table) -> Option<Revision> {
        Some(self.heard.lock().news.as_ref()?.last_changes[table as usize])
    }

    /// Whether `Table::Cordons` has this node. It comes like `last_change`, and before the first era.
    pub fn is_cordoned(&self) -> Option<bool> {
        Some(self.heard.lock().news.as_ref()?.is_cordoned)
    }

    /// How often this node has entered the roster anew. Each time, its names may have lapsed, and
    /// with them the records that last only while those are kept.
    pub fn reentries(&self) -> u64 {
        self.heard.lock().reentries
    }
}

impl Pending {
    pub fn outcome(&self) -> Option<&Outcome> {
        self.0.get()
    }

    /// Blocks, so it is not for a daemon's loop.
    pub fn wait(&self) -> &Outcome {
        self.0.wait()
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.pending.0.get_or_init(|| std::mem::replace(&mut self.outcome, Err(Error::Unknown)));
        self.outlet.wake();
    }
}

impl Heard {
    pub fn lock(&self) -> MutexGuard<'_, Standing> {
        self.0.lock().expect("nothing that holds it can panic")
    }
}

impl Table {
    pub(crate) const COUNT: usize = Self::Cluster as usize + 1;
}

impl Key {
    pub fn new(table: Table, name: impl Into<String>) -> Self {
        Self { table, name: name.into() }
    }
}

impl Value {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { bytes, user: None, while_kept: None }
    }

    pub fn of_user(self, user: Option<u32>) -> Self {
        Self { user, ..self }
    }
}

impl Reopening {
    const PREFIX: &str = "reopened/";

    /// `None` for any other record of `Table::Services`.
    pub fn from_record(name: &str, record: &Record) -> Option<Self> {
        let id = name.strip_prefix(Self::PREFIX)?.parse().ok()?;
        let kept = Revision(u64::from_le_bytes(*record.value.first_chunk()?));
        Some(Self { id, kept, at: record.revision })
    }

    pub(crate) fn key(id: u64) -> Key {
        Key::new(Table::Services, format!("{}{id}", Self::PREFIX))
    }

    pub(crate) fn to_record(self) -> (Key, Record) {
        let value = self.kept.0.to_le_bytes().to_vec();
        (Self::key(self.id), Record { value, revision: self.at, user: None, while_kept: None })
    }
}

impl Expect {
    pub(crate) fn is_met_by(self, record: Option<&Record>) -> bool {
        self == Self::Any || self == record.into()
    }
}

impl From<Option<&Record>> for Expect {
    fn from(record: Option<&Record>) -> Self {
        record.map_or(Self::Absent, |record| Self::At(record.revision))
    }
}

impl Operation {
    pub(crate) fn key(&self) -> Option<&Key> {
        match self {
            Self::Get(key) | Self::List(key) | Self::Set { key, .. } | Self::Remove { key, .. } => {
                Some(key)
            }
            Self::Reopen => None,
        }
    }

    pub(crate) fn is_a_read(&self) -> bool {
        matches!(self, Self::Get(_) | Self::List(_))
    }

    pub(crate) fn fits(&self) -> bool {
        let value_fits = |Value { bytes, while_kept, .. }: &Value| {
            bytes.len() <= VALUE_BYTES_MAX
                && while_kept.as_ref().is_none_or(|it| it.len() <= NAME_BYTES_MAX)
        };
        self.key().is_none_or(|key| key.name.len() <= NAME_BYTES_MAX)
            && !matches!(self, Self::Set { value, .. } if !value_fits(value))
    }
}
