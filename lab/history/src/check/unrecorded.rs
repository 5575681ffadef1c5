//! Promises 5 and 16, for bytes whose write may be among the records that a machine lost with its
//! power. They too come only once, and not from a stream that their writer never read.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Verdict, breach};
use crate::call::Direction;
use crate::id::Nanos;
use crate::model::{Asks, Hold, Model, Read, Stream};
use crate::record::{Piece, RecordId};
use crate::report::Broken;

/// The pieces that were read from one stream, and that no write on record explains.
pub struct Unrecorded<'a> {
    model: &'a Model,
    stream: &'a Stream,
    taken: FxHashMap<RecordId, Vec<Piece>>,
}

impl<'a> Unrecorded<'a> {
    pub fn new(model: &'a Model, stream: &'a Stream) -> Self {
        Self { model, stream, taken: FxHashMap::default() }
    }

    /// Whether the record may have been written to the stream by `at`, off the record. A write on
    /// record that began only later does not speak against that: the reader has passed the record on.
    pub fn may_include(&self, record: RecordId, at: Nanos) -> bool {
        self.model.may_lack_write(self.stream, at)
            && (self.taken.contains_key(&record)
                || self.model.first_write_of(record).is_none_or(|(began, _)| began >= at)
                || self.may_be_relayed(record))
    }

    pub fn take(&mut self, read: &Read, piece: Piece) -> Verdict {
        if read.asks == Asks::SetAside {
            return Ok(());
        }
        let taken = self.taken.entry(piece.record).or_default();
        let rest = |it: &Piece| it.left.saturating_sub(it.len);
        if let Some(earlier) =
            taken.iter().find(|it| rest(it) < piece.left && rest(&piece) < it.left)
        {
            let reader = self.model.name(&self.model.holds[read.hold]);
            let evidence = format!("{reader} read {piece:?}, though {earlier:?} had been read");
            return breach(Broken::Duplicate, read.during.to, evidence);
        }
        taken.push(piece);
        Ok(())
    }

    /// Whether the record was written upstream: where one of the stream's writers reads, and so on.
    fn may_be_relayed(&self, record: RecordId) -> bool {
        let model = self.model;
        let (mut open, mut seen) = (vec![self.stream], FxHashSet::default());
        while let Some(stream) = open.pop() {
            let writers = model.holds_of(&stream.writers);
            // Nothing says what else the unknown end of a connection could read.
            if writers.clone().any(Hold::is_unseen)
                || stream.writes.iter().any(|write| write.record.id == record)
            {
                return true;
            }
            let held = writers.flat_map(|writer| model.holds_of(&model.owner(writer).holds));
            let sources =
                held.filter(|it| it.direction == Direction::Read && seen.insert(it.stream));
            open.extend(sources.map(|it| &model.streams[it.stream]));
        }
        false
    }
}
