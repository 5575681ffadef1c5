//! What each keeper has of a job: its unread output, and what its stages have reported.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::source::Position;
use super::{Chunk, Description, Reading, StageSummary};
use driftline_stage::Report;

/// So many of a job's sources are its outputs. Its stages' sockets follow.
pub(super) const OUTPUTS: usize = 2;
/// Small writes are joined up to this size, so that the quota bounds the memory that they take.
const JOINED_BYTES_MAX: usize = 16 << 10;
/// The most that a reader is given at once, and so the most that one which is killed leaves in doubt.
const LOAN_BYTES_MAX: usize = 256 << 10;
/// The loans of further readers are kept as one.
const LOANS_MAX: usize = 8;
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
    /// For each reader that was given some of these bytes, the offset after the last.
    loans: BTreeMap<u64, u64>,
}

/// How far a reader has printed each output, and how far it has been given that.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Loan {
    pub reading: Reading,
    pub ends: [u64; OUTPUTS],
}

impl Record {
    pub fn new(description: Description) -> Self {
        let stages = vec![StageSummary::default(); description.stages.len()];
        Self { description, stages, spools: Default::default() }
    }

    pub fn unread(&self) -> u64 {
        self.spools.iter().map(Spool::unread).sum()
    }

    /// As if one reader had had all that any has.
    pub fn as_one_loan(&self) -> Loan {
        let reading = Reading { reader: 0, offsets: self.spools.each_ref().map(|it| it.read) };
        Loan { reading, ends: self.spools.each_ref().map(|it| it.lent_to_others(0)) }
    }

    /// Says whether that has changed anything.
    pub fn lend(&mut self, Loan { reading, ends }: &Loan) -> bool {
        let mut is_news = false;
        for ((spool, offset), &end) in self.spools.iter_mut().zip(reading.offsets).zip(ends) {
            is_news |= offset > spool.read;
            spool.free_before(offset);
            is_news |= spool.lend(reading.reader, end);
        }
        is_news
    }

    pub fn on_stopped_lingering(&mut self, stage: usize) {
        self.stages.get_mut(stage).into_iter().for_each(|it| it.lingers = false);
    }

    pub fn add(&mut self, source: usize, bytes: Bytes) {
        let Some(stage) = source.checked_sub(OUTPUTS) else {
            return self.spools[source].push(bytes);
        };
        let stage = &mut self.stages[stage];
        match driftline_codec::decode(&bytes) {
            Ok(Report::Here { node, name, frozen, .. }) => {
                (stage.node, stage.run) = (Some(name), Some(node));
                stage.has_begun |= frozen.is_some();
            }
            Ok(Report::GroupSignal(signal)) => _ = stage.group_signals.note(signal),
            Ok(Report::Evicted(why)) => stage.eviction = Some(why),
            Ok(Report::Begun) => stage.has_begun = true,
            Ok(Report::Lingers) => stage.lingers = true,
            Ok(Report::StoppedLingering) => stage.lingers = false,
            Ok(Report::Exited(exit)) => stage.exit = Some(exit),
            Ok(Report::Loss(why) | Report::Failed(why)) => _ = stage.failure.get_or_insert(why),
            Ok(Report::Wants { .. } | Report::WantsRange { .. }) => {
                stage.failure.get_or_insert(NO_STDIN.into());
            }
            Ok(Report::LeftFiles(place)) => stage.left_files.push(place),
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

    pub fn summary(&self, position: Position) -> Chunk {
        Chunk {
            offset: self.read,
            bytes: Bytes::new(),
            unread: self.unread(),
            lent_until: 0,
            has_ended: position.has_ended,
            is_cut_short: position.is_lost,
        }
    }

    /// The unread bytes that a reader is to be given next, if it has printed those before `offset`.
    pub fn first_from(&self, offset: u64) -> Bytes {
        let Some(mut skipped) = offset.checked_sub(self.read) else { return Bytes::new() };
        let mut bytes = Vec::new();
        for chunk in &self.chunks {
            let rest = &chunk[chunk.len().min(skipped as usize)..];
            skipped = skipped.saturating_sub(chunk.len() as u64);
            bytes.extend_from_slice(&rest[..rest.len().min(LOAN_BYTES_MAX - bytes.len())]);
            if bytes.len() == LOAN_BYTES_MAX {
                break;
            }
        }
        bytes.into()
    }

    /// Adds what is new of bytes that start at `offset`, unless unread ones would be missing. Returns its end.
    pub fn push_at(&mut self, offset: u64, bytes: Bytes) -> u64 {
        self.end = self.end.max(offset.min(self.read));
        if let Some(known) = self.end.checked_sub(offset) {
            self.push(bytes.slice(bytes.len().min(known as usize)..));
        }
        self.end
    }

    /// See `Chunk::lent_until`.
    pub fn lent_to_others(&self, reader: u64) -> u64 {
        let others = self.loans.iter().filter(|it| *it.0 != reader);
        others.map(|it| *it.1).fold(self.read, u64::max)
    }

    fn lend(&mut self, reader: u64, end: u64) -> bool {
        let before = self.loans.remove(&reader).unwrap_or(0);
        self.loans.retain(|_, end| *end > self.read);
        if self.loans.len() >= LOANS_MAX {
            self.loans = BTreeMap::from([(!reader, self.lent_to_others(reader))]);
        }
        self.loans.insert(reader, end);
        before.max(self.read) != end.max(self.read)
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
        assert_eq!((spool.read, spool.unread(), spool.first_from(5)), (5, 3, "fgh".into()));
        assert_eq!([4, 6, 9].map(|it| spool.first_from(it)), ["", "gh", ""]);
        assert!(spool.is_sound());
    }

    #[test]
    fn another_pairs_bytes_are_added_once_and_leave_no_gap() {
        let mut spool = Spool::default();
        let ends = [(0, "abc"), (1, "bcd"), (5, "f")].map(|it| spool.push_at(it.0, it.1.into()));
        assert_eq!((ends, spool.first_from(0)), ([3, 4, 4], "abcd".into()));
        spool.free_before(6);
        assert_eq!((spool.push_at(5, "fgh".into()), spool.first_from(6)), (8, "gh".into()));
        assert!(spool.is_sound());
    }
}
