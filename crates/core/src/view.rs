//! Read-only pictures of a node, for operators and for checking the rules.

use driftline_locality::Table;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use serde::{Deserialize, Serialize};

use crate::call::{Direction, Opened};
use crate::id::{InboxId, NodeId, ProcessId, ReferenceId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessView {
    pub id: ProcessId,
    pub frozen: bool,
    pub descriptors: Vec<Opened>,
}

/// An inbox that this node holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboxView {
    pub id: InboxId,
    pub name: Option<String>,
    pub term: u32,
    pub epoch: u32,
    pub shared: bool,
    pub queued_bytes: u64,
    pub mirrors: Vec<NodeId>,
    pub ends: Vec<EndView>,
    /// The node of an end or of a standby, if one does not answer.
    pub unreachable: Option<NodeId>,
    pub blocked: Option<Blockage>,
}

/// Why writes are waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blockage {
    /// An end is moving, or out of touch.
    Attaching,
    /// No reader is on the holder's node.
    NoReader,
    /// The inbox or the writer's window is full of unread bytes.
    SlowReader,
    /// This node, or a mirror's, has spent its memory budget.
    OverBudget,
    /// No second node has taken a copy.
    NoSecondCopy,
    /// One of a shared stream's two copies is missing, and the arbiter has not said which goes on.
    /// Reads wait too.
    NoVerdict,
}

/// A reference, as its inbox knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndView {
    pub reference: ReferenceId,
    pub direction: Direction,
    pub node: NodeId,
    pub attached: bool,
    /// Its node does not answer the holder's.
    pub unreachable: bool,
}

/// A reference that lives on this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReferenceView {
    pub id: ReferenceId,
    pub inbox: InboxId,
    pub direction: Direction,
    pub process: Option<ProcessId>,
    pub holder: NodeId,
    pub attached: bool,
    pub failed: bool,
    /// As in its `Status`.
    pub unreachable: Option<NodeId>,
    pub outbox_bytes: u64,
    /// `None` also when only its inbox knows why.
    pub blocked: Option<Blockage>,
}

/// One write of which this node has a copy that has not been read to its end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyView<'a> {
    pub inbox: InboxId,
    pub place: Place,
    /// In an inbox or a mirror, only what is left to read.
    pub data: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Outbox,
    Inbox,
    Mirror,
    /// Sealed for a move, on its source or its target.
    Cargo,
    /// Granted to a reader that has not confirmed it, or lent to one.
    Grant,
}

/// How much of everything a node has. All of it returns to zero once nothing is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub buffered_bytes: u64,
    /// Those with a quota that hold anything here.
    pub accounts: u64,
    pub processes: u64,
    pub references: u64,
    pub inboxes: u64,
    pub mirrors: u64,
    pub moves: u64,
    /// For inboxes and for references, and the questions about them that wait.
    pub tombstones: u64,
    pub directory_entries: u64,
    pub listeners: u64,
    pub names: u64,
    pub queries: u64,
    pub peers: u64,
}

/// The keys that follow `after`, or all of them.
pub(crate) fn beyond<K: Copy + Ord + Hash, V>(
    table: &Table<K, V>,
    after: Option<K>,
) -> impl Iterator<Item = (K, &V)> {
    // A heap sorts only as many as are taken.
    let keys = table.keys().copied().filter(|&key| Some(key) > after);
    let mut heap: BinaryHeap<_> = keys.map(Reverse).collect();
    std::iter::from_fn(move || heap.pop().map(|Reverse(key)| (key, &table[&key])))
}
