//! What each keeper has of a job: its unread output, and what its stages have reported.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::source::Position;
use super::{Chunk, Description, StageSummary};
use crate::Report;

/// So many of a job's sources are its outputs. Its stages' sockets follow.
pub(super) const OUTPUTS: usize = 2;
/// Small writes are joined up to this size, so that the quota bounds the memory that they take.
const JOINED_BYTES_MAX: usize = 16 << 10;
const NO_STDIN: &str = "it read its stdin, but a job cannot have its caller's pipe; \
                        put what feeds it into the pipeline, or give it a file";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    pub description: Description,
    pub stages: Vec<StageSummary>,
    pub spools: [Spool; OUTPUTS],
}

/// The unread part of one output.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Spool {
    /// How much commands have read. Through the peer, that can be more than has come here.
    pub read: u64,
    /// The offset after the last byte that has come.
    end: u64,
    chunks: VecDeque<Bytes>,
}

impl Record {
    pub fn new(description: Description) -> Self {
        let stages = vec![StageSummary::default(); description.stages.len()];
        Self { description, stages, spools: Default::default() }
    }

    pub fn add(&mut self, source: usize, bytes: Bytes) {
        let Some(stage) = source.checked_sub(OUTPUTS) else {
            return self.spools[source].push(bytes);
        };
        let stage = &mut self.stages[stage];
        match driftline_codec::decode(&bytes) {
            Ok(Report::Here { name, .. }) => stage.node = Some(name),
            Ok(Report::Outlived(exit) | Report::Exited(exit)) => stage.exit = Some(exit),
            Ok(Report::Loss(why) | Report::Failed(why)) => _ = stage.failure.get_or_insert(why),
            Ok(Report::Wants { .. } | Report::WantsRange { .. }) => {
                stage.failure.get_or_insert(NO_STDIN.into());
            }
            Ok(Report::Activity(activity)) => stage.activity.merge(activity),
            _ => {}
        }
    }
}

impl Spool {
    pub fn unread(&self) -> u64 {
        self.end.saturating_sub(self.read)
    }

    /// False for a state that no keeper has made.
    pub fn is_sound(&self) -> bool {
        self.chunks.iter().map(|it| it.len() as u64).sum::<u64>() == self.unread()
    }

    pub fn free_before(&mut self, offset: u64) {
        let mut surplus = offset.saturating_sub(self.read) as usize;
        self.read = self.read.max(offset);
        while let Some(chunk) = self.chunks.pop_front_if(|it| it.len() <= surplus) {
            surplus -= chunk.len();
        }
        self.chunks.front_mut().into_iter().for_each(|it| *it = it.slice(surplus..));
    }

    pub fn first(&self, position: Position, has_bytes: bool) -> Chunk {
        Chunk {
            offset: self.read,
            bytes: self.chunks.front().filter(|_| has_bytes).cloned().unwrap_or_default(),
            unread: self.unread(),
            has_ended: position.has_ended,
            is_cut_short: position.is_lost,
        }
    }

    fn push(&mut self, bytes: Bytes) {
        let new = bytes.slice(bytes.len().min(self.read.saturating_sub(self.end) as usize)..);
        self.end = self.end.saturating_add(bytes.len() as u64);
        match self.chunks.back_mut() {
            _ if new.is_empty() => {}
            Some(last) if last.len() + new.len() <= JOINED_BYTES_MAX => {
                *last = [&last[..], &new].concat().into();
            }
            _ => self.chunks.push_back(new),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_were_read_through_the_peer_are_not_given_again() {
        let mut spool = Spool::default();
        spool.push("abc".into());
        spool.free_before(5);
        ["d", "efg", "h"].into_iter().for_each(|it| spool.push(it.into()));
        spool.free_before(2);
        let first = spool.first(Position::default(), true);
        assert_eq!((first.offset, first.unread, &first.bytes[..]), (5, 3, &b"fgh"[..]));
        spool.free_before(6);
        assert_eq!(spool.first(Position::default(), true).bytes, "gh");
        assert!(spool.is_sound());
    }
}
