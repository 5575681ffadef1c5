//! What a node says of its drain, or of the drain that it would have.

use driftline_codec::Since;
use driftline_core::{Duty, Holdings, ProcessId};
use serde::{Deserialize, Serialize};

use crate::program::Anchor;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrainReport {
    pub duty: Duty,
    /// The roster shows this duty, so every node has heard of it or soon will.
    pub announced: bool,
    /// The arbiter's register has the last `cordon` or `uncordon`, so that outlasts a restart.
    pub is_cordon_saved: bool,
    /// How many other nodes take processes.
    pub targets: u32,
    /// How many processes this drain has moved.
    pub moved: u64,
    pub left: Holdings,
    /// How many of the processes that are left are anchored, or were refused when last tried.
    pub straggling: u64,
    /// The first of those, doors first.
    pub stragglers: Vec<Straggler>,
    /// For each door, the service whose it is, if any. A restart keeps only those ports open.
    pub doors: Vec<Option<String>>,
    /// No process is left but doors, their connections and services' controllers.
    pub has_only_doors: bool,
    /// An operator has asked for this drain, and may switch the node off once it has ended.
    #[serde(with = "Since::<51>")]
    pub is_operators: bool,
    /// The attached services whose `serve` is of the release before the node's.
    #[serde(with = "Since::<51>")]
    pub older_callers: Vec<String>,
}

/// A process that a drain has not been able to move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Straggler {
    pub process: ProcessId,
    pub command: String,
    /// Without one, it is tried again.
    pub anchor: Option<Anchor>,
    pub reason: String,
}

impl DrainReport {
    /// The node can be switched off.
    pub fn is_done(&self) -> bool {
        self.duty == Duty::Drained && self.announced
    }

    /// All that is left, if anything, is what SIGTERM hands over to the next daemon.
    pub fn may_restart(&self) -> bool {
        let Holdings { moves, mirrors, relaying, .. } = self.left;
        let waits_for_doors =
            self.has_only_doors && self.stragglers.iter().any(Straggler::is_at_a_door);
        let is_spared =
            self.duty.is_leaving() && self.announced && [moves, mirrors, relaying.links] == [0; 3];
        self.is_done() || (waits_for_doors && is_spared)
    }
}

impl Straggler {
    pub fn is_at_a_door(&self) -> bool {
        matches!(self.anchor, Some(Anchor::Door | Anchor::Connection))
    }
}
