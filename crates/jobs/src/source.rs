//! A stream that both keepers read in full.
//!
//! A read at an offset frees the bytes before it. So a keeper reads only while its peer has all that it
//! has itself, and each byte is always either in both keepers or in the stream, which has two copies too.

use bytes::Bytes;
use driftline_codec::Since;
use driftline_core::{CallError, CallId, Descriptor, Interest, Reply, Request};
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Position {
    pub offset: u64,
    pub has_ended: bool,
    /// It has ended for this keeper, but there may have been more.
    pub is_lost: bool,
    /// Its status shows a loss: of a writer, or of this keeper, which was given up and reads the saved bytes first.
    pub is_suspect: bool,
}

impl Position {
    pub fn is_impaired(&self) -> bool {
        self.is_lost || self.is_suspect
    }
}

/// What one keeper has of a source beyond what another has.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Remainder {
    pub position: Position,
    /// They end at that position.
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Source {
    /// None once it has ended.
    pub descriptor: Option<Descriptor>,
    pub position: Position,
    pub reading: Option<CallId>,
    /// Waits until the source is suspect, or asks why it is.
    pub watching: Option<CallId>,
    /// What the last read brought, until the peer has that too.
    unconfirmed: Bytes,
    /// Where another keeper has met its end.
    end_at: Option<u64>,
    was_empty: bool,
    /// Another keeper's descriptor, in case this keeper was given up and has not only lost a writer. It may learn that
    /// only once the stream has failed over.
    #[serde(with = "Since::<51>")]
    offered: Option<Descriptor>,
    /// Its status has been looked at since the keeper's timer last rang.
    #[serde(skip)]
    pub has_looked: bool,
}

/// The call was refused, and may succeed later.
pub(super) struct Refused;

impl Source {
    pub fn new(descriptor: Option<Descriptor>, position: Position) -> Self {
        let (reading, watching, unconfirmed, end_at, was_empty, offered, has_looked) =
            Default::default();
        Self {
            descriptor,
            position,
            reading,
            watching,
            unconfirmed,
            end_at,
            was_empty,
            offered,
            has_looked,
        }
    }

    pub fn pump(&mut self, cx: &mut Context, peer: Position, max: u32) {
        let offset = self.position.offset;
        if offset <= peer.offset {
            self.unconfirmed = Bytes::new();
            if let (Some(from), None) = (self.descriptor, self.reading) {
                self.reading =
                    Some(cx.call(Request::ReadAt { from, offset, max, is_patient: true }));
            }
        }
    }

    pub fn has_an_offer(&self) -> bool {
        self.offered.is_some()
    }

    pub fn watch(&mut self, cx: &mut Context) {
        let (Some(it), None) = (self.descriptor, self.watching) else { return };
        if self.offered.is_some() && !std::mem::replace(&mut self.has_looked, true) {
            self.watching = Some(cx.call(Request::Status(it)));
        } else if !self.position.is_suspect {
            self.watching = Some(cx.call(Request::Wait(vec![(it, Interest::ConfirmedLoss)])));
        }
    }

    pub fn on_watched(
        &mut self,
        cx: &mut Context,
        result: Result<Reply, CallError>,
    ) -> Result<(), Refused> {
        self.watching = None;
        match result.or(Err(Refused))? {
            // A stage's socket also carries signals to it.
            Reply::Status(it) if it.is_given_up || it.reading_lost || it.writing_lost => {
                self.end(cx, true)
            }
            Reply::Status(_) => {}
            _ => self.position.is_suspect = true,
        }
        Ok(())
    }

    fn decline_the_offer(&mut self, cx: &mut Context) {
        self.offered.take().into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
    }

    fn go_on_with_the_offer(&mut self) {
        if let Some(offered) = self.offered.take() {
            self.descriptor = Some(offered);
            self.position = Position { offset: self.position.offset, ..Position::default() };
            (self.reading, self.watching, self.was_empty) = Default::default();
        }
    }

    pub fn remainder_from(&self, offset: u64) -> Remainder {
        let bytes = Some(&self.unconfirmed).filter(|_| offset < self.position.offset);
        Remainder { position: self.position, bytes: bytes.cloned().unwrap_or_default() }
    }

    /// Another keeper has supplied all before that offset.
    pub fn skip_to(&mut self, offset: u64) {
        if offset > self.position.offset {
            self.position.offset = offset;
            (self.reading, self.unconfirmed, self.was_empty) = Default::default();
        }
    }

    /// If it is impaired, it goes on where another keeper stood, and takes that one's descriptor.
    /// Returns the new bytes, if any.
    pub fn take_over(
        &mut self,
        theirs: Remainder,
        descriptor: Option<&mut Option<Descriptor>>,
    ) -> Bytes {
        if !self.position.is_impaired() {
            return Bytes::new();
        }
        let Remainder { position, bytes } = theirs;
        let lead = position.offset.saturating_sub(self.position.offset) as usize;
        let new = bytes.len().checked_sub(lead).map_or(Bytes::new(), |it| bytes.slice(it..));
        if !new.is_empty() {
            (self.position.offset, self.unconfirmed) = (position.offset, new.clone());
            (self.reading, self.was_empty) = (None, false);
        }
        if let Some(descriptor) = descriptor {
            std::mem::swap(&mut self.offered, descriptor);
            if self.descriptor.is_none() {
                self.go_on_with_the_offer();
            }
        } else if position.has_ended && position.offset == self.position.offset {
            self.end_at = Some(position.offset).filter(|_| !position.is_lost).or(self.end_at);
            self.position.is_lost &= position.is_lost;
        }
        new
    }

    /// Returns the new bytes, if any.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        result: Result<Reply, CallError>,
    ) -> Result<Bytes, Refused> {
        self.reading = None;
        let was_empty = std::mem::take(&mut self.was_empty);
        match result {
            Ok(Reply::Data { chunks, .. }) => {
                let bytes = chunks.concat();
                self.position.offset = self.position.offset.saturating_add(bytes.len() as u64);
                // One reply is empty if the stream held only earlier bytes. A second shows a gap.
                self.was_empty = bytes.is_empty();
                if was_empty && self.was_empty {
                    self.end(cx, true);
                }
                return Ok(bytes.into());
            }
            Ok(_) => self.end(cx, false),
            // A lost writer is a stage, which then never reports its exit. A read by offset skips nothing.
            Err(CallError::WriterLost | CallError::Skipped) => {}
            Err(error) => self.on_error(cx, &error)?,
        }
        Ok(Bytes::new())
    }

    pub fn on_error(&mut self, cx: &mut Context, error: &CallError) -> Result<(), Refused> {
        let is_final = matches!(error, CallError::Lost | CallError::BadDescriptor(_));
        is_final.then(|| self.end(cx, true)).ok_or(Refused)
    }

    pub fn end(&mut self, cx: &mut Context, is_lost: bool) {
        if let Some(descriptor) = self.descriptor.take() {
            let offset = self.position.offset;
            let is_lost = is_lost && self.end_at != Some(offset);
            self.position = Position { offset, has_ended: true, is_lost, is_suspect: false };
            (self.reading, self.watching) = (None, None);
            cx.call(Request::Close(descriptor));
            if is_lost { self.go_on_with_the_offer() } else { self.decline_the_offer(cx) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost_at(offset: u64) -> Source {
        Source::new(None, Position { offset, has_ended: true, is_lost: true, is_suspect: false })
    }

    fn open_at(offset: u64, descriptor: u64) -> Source {
        Source::new(Some(Descriptor(descriptor)), Position { offset, ..Position::default() })
    }

    fn hand_over(from: &Source, to: &mut Source) -> Bytes {
        let mut passed = from.descriptor.map(Some);
        to.take_over(from.remainder_from(to.position.offset), passed.as_mut())
    }

    #[test]
    fn of_two_keepers_that_have_lost_different_streams_the_winner_gets_both() {
        let loser = [Source { unconfirmed: "abcde".into(), ..open_at(5, 7) }, lost_at(2)];
        let mut winner = [lost_at(3), open_at(4, 8)];
        assert_eq!([0, 1].map(|it| hand_over(&loser[it], &mut winner[it])), ["de", ""]);
        for (source, due) in winner.iter().zip([open_at(5, 7), open_at(4, 8)]) {
            assert!((source.descriptor, source.position) == (due.descriptor, due.position));
        }
    }

    #[test]
    fn a_descriptor_that_is_only_suspect_is_not_swapped_unasked() {
        let mut winner = open_at(4, 8);
        winner.position.is_suspect = true;
        assert_eq!(hand_over(&open_at(4, 7), &mut winner), "");
        assert_eq!([winner.descriptor, winner.offered], [8, 7].map(|it| Some(Descriptor(it))));
    }

    #[test]
    fn the_last_bytes_of_a_stream_that_both_have_lost_are_handed_over_once() {
        let (loser, mut winner) = (Source { unconfirmed: "cde".into(), ..lost_at(5) }, lost_at(3));
        assert_eq!([(); 2].map(|()| hand_over(&loser, &mut winner)), ["de", ""]);
        assert!(winner.position == loser.position);
    }

    #[test]
    fn an_end_that_another_keeper_has_met_counts_only_if_no_byte_is_missing() {
        let loser = Source::new(None, Position { is_lost: false, ..lost_at(5).position });
        for (offset, is_lost) in [(5, false), (3, true)] {
            let mut winner = lost_at(offset);
            assert_eq!(hand_over(&loser, &mut winner), "");
            assert_eq!((winner.position.offset, winner.position.is_lost), (offset, is_lost));
        }
    }
}
