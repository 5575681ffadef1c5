//! The operations of a movable program's current step, and their results.
//!
//! A program is saved as it was when the step began. On the target it runs the step again, and each
//! operation is answered from here, until it is back in the one that it was waiting for.

use serde::{Deserialize, Serialize};

use super::books::Reply;
use crate::Result;

/// A step that has read more than this cannot be moved.
const BYTES_MAX: usize = 64 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Journal {
    entries: Vec<Entry>,
    /// The call that the unfinished operation has made, if it waits for one of its own.
    pub call: Option<u64>,
    /// How many descriptors the program had yet to take from its parent, as the step began.
    pub inherited: u64,
    bytes: usize,
    /// How many entries this run of the step has reached.
    #[serde(skip)]
    reached: usize,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    fingerprint: u64,
    result: Option<Result<Reply>>,
}

pub(super) enum Turn {
    New,
    Replayed(Result<Reply>),
    /// The program is back where it was stopped.
    CaughtUp,
    Diverged,
}

impl Journal {
    pub fn begin_step(&mut self, inherited: u64) {
        self.entries.clear();
        (self.bytes, self.reached, self.inherited) = (0, 0, inherited);
    }

    pub fn is_replaying(&self) -> bool {
        self.reached < self.entries.len()
    }

    pub fn check_size(&self) -> std::result::Result<(), String> {
        let problem = || format!("its step has read over {BYTES_MAX} bytes; make steps shorter");
        if self.bytes > BYTES_MAX { Err(problem()) } else { Ok(()) }
    }

    pub(super) fn begin(&mut self, fingerprint: u64) -> Turn {
        let turn = match self.entries.get(self.reached) {
            Some(entry) if entry.fingerprint != fingerprint => return Turn::Diverged,
            Some(Entry { result: Some(result), .. }) => Turn::Replayed(result.clone()),
            Some(_) => Turn::CaughtUp,
            None => {
                self.entries.push(Entry { fingerprint, result: None });
                Turn::New
            }
        };
        self.reached += 1;
        turn
    }

    pub(super) fn end(&mut self, result: &Result<Reply>) {
        self.call = None;
        self.bytes += size_of::<Entry>() + result.as_ref().map_or(0, |reply| reply.data.len());
        if self.bytes > BYTES_MAX {
            (self.entries, self.reached) = (Vec::new(), 0);
        } else if let Some(entry) = self.entries.last_mut() {
            entry.result = Some(result.clone());
        }
    }
}
