//! The commands that change a ledger, and what they leave for its holder to do.

use serde::{Deserialize, Serialize};

use crate::arbiter::Question;
use crate::call::Direction;
use crate::id::{NodeId, ReferenceId};
use crate::stream::{Address, Custody, Item, Parcel, Party, Want};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Admit {
        reference: ReferenceId,
        direction: Direction,
        node: NodeId,
        sponsor: Option<ReferenceId>,
    },
    Attach {
        party: Party,
        node: NodeId,
        knows: u64,
    },
    /// Gives a reference that lies in a message here the present address of its inbox, or none
    /// if the reference has been lost.
    Readdress {
        reference: ReferenceId,
        hint: Option<Address>,
    },
    Append {
        writer: ReferenceId,
        item: Item,
    },
    Grant {
        reader: ReferenceId,
        want: Want,
    },
    Confirm {
        reader: ReferenceId,
    },
    /// `lost` also says that a reader's unconfirmed grant may have been delivered.
    Remove {
        reference: ReferenceId,
        lost: bool,
    },
    /// Takes a writer's seat away as if it had never been given.
    Withdraw {
        writer: ReferenceId,
    },
    Finish,
    /// Replaces the questions that a node must win to go on alone.
    Questions(Vec<Question>),
}

impl Command {
    pub fn payload_bytes(&self) -> usize {
        if let Self::Append { item, .. } = self { item.len() } else { 0 }
    }
}

/// What a command leaves for the holder to do.
#[derive(Default)]
pub(crate) struct FollowUp {
    pub custody: Vec<(Parcel, Custody)>,
    /// Writers of which more has been read, from the write with this number on.
    pub released: Vec<(ReferenceId, u64)>,
    pub rejoined: bool,
}

impl FollowUp {
    pub(super) fn note(&mut self, parcels: impl IntoIterator<Item = Parcel>, custody: Custody) {
        self.custody.extend(parcels.into_iter().map(|parcel| (parcel, custody)));
    }
}
