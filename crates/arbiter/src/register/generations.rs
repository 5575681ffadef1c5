//! Which history the register has, so that a node can tell a change that was undone from one that was lost.
//!
//! No member can tell that all the disks are old copies, or empty. A node that has seen a later register can.

use serde::{Deserialize, Serialize};

use super::{Key, Record, Revision, Table, VALUE_BYTES_MAX};

const ENTRY_BYTES: usize = 16;
const ENTRIES_MAX: usize = VALUE_BYTES_MAX / ENTRY_BYTES;

/// A point in a history. The revision alone is none, since a register that goes back counts the same ones again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub generation: u64,
    pub revision: Revision,
}

/// The latest generations, oldest first, each with the last of its revisions that the next went on from.
#[derive(Clone, Debug, Default)]
pub struct Generations(Vec<Mark>);

impl Generations {
    /// The record is among the services', so that one listing shows both.
    pub const NAME: &str = "generations";

    pub(crate) fn key() -> Key {
        Key::new(Table::Services, Self::NAME)
    }

    pub fn from_record(record: Option<&Record>) -> Self {
        let numbers = record.map_or(&[][..], |it| it.value.as_chunks().0);
        let mark = |&[generation, revision]: &[[u8; 8]; 2]| Mark {
            generation: u64::from_le_bytes(generation),
            revision: Revision(u64::from_le_bytes(revision)),
        };
        Self(numbers.as_chunks().0.iter().map(mark).collect())
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let numbers = self.0.iter().flat_map(|it| [it.generation, it.revision.0]);
        numbers.flat_map(u64::to_le_bytes).collect()
    }

    pub fn current(&self) -> Option<u64> {
        self.0.last().map(|it| it.generation)
    }

    /// Whether every change up to that point is part of this history.
    pub fn has(&self, mark: Mark) -> bool {
        self.0.iter().any(|it| it.generation == mark.generation && it.revision >= mark.revision)
    }

    pub(crate) fn follow(&self, earlier: &Self) -> bool {
        self.0.iter().rev().skip(1).any(|it| Some(it.generation) == earlier.current())
    }

    /// The revision from which the current one went on.
    pub(crate) fn kept(&self) -> Revision {
        self.0.iter().rev().nth(1).map(|it| it.revision).unwrap_or_default()
    }

    pub(crate) fn followed_by(mut self, generation: u64, kept: Revision) -> Self {
        self.0.last_mut().into_iter().for_each(|it| it.revision = kept);
        self.0.push(Mark { generation, revision: Revision(u64::MAX) });
        self.0.drain(..self.0.len().saturating_sub(ENTRIES_MAX));
        self
    }
}
