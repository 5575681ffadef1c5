//! Promises 1, 4, 5, 8, 16 and 18: every byte read was written to this stream, is read once, and
//! none that was saved goes missing.

use rustc_hash::{FxHashMap, FxHashSet};

use super::allowances::{Allowance, Allowances};
use super::causes::may_be_lost;
use super::dependencies::Dependencies;
use super::kept::{left_in_a_wait, resumed_reads};
use super::limits::Case;
use super::losses::{is_salvaged, may_drop_grant};
use super::unrecorded::Unrecorded;
use super::verdicts::in_doubt;
use super::{Breach, PROMISED, Verdict, breach};
use crate::call::Failure;
use crate::event::Seconds;
use crate::id::Nanos;
use crate::model::{Asks, Chunk, Got, Hold, Kind, Model, Read, SHORT_FAULT, Stream, Write};
use crate::record::{Piece, RecordId};
use crate::report::Broken;
use crate::span::{MILLISECOND, NEVER, Spans, span};

const CLAIM_TRAVEL: Nanos = 100 * MILLISECOND;

/// Where each byte of one stream went.
pub struct Delivery<'a> {
    pub model: &'a Model,
    pub stream: &'a Stream,
    /// In the order that the reads returned.
    pub taken: Vec<Taken<'a>>,
    /// One for each of the stream's writes.
    pub fates: Vec<Fate>,
    set_aside: Vec<Taken<'a>>,
    /// By its hold and its start, for each read that takes up a refused one: the start of that.
    resumed: FxHashMap<(usize, Nanos), Nanos>,
    /// When bytes were first read that only a write whose record is lost can explain.
    pub unwritten: Option<Nanos>,
}

/// Bytes `from..to` of a write.
#[derive(Clone, Copy)]
pub struct Taken<'a> {
    pub write: usize,
    pub from: u32,
    pub to: u32,
    pub read: &'a Read,
}

#[derive(Clone, Copy)]
pub struct Fate {
    pub bytes: u64,
    /// When its last byte was read, and through which hold.
    pub read: Option<(Nanos, usize)>,
    /// When that read began.
    pub asked_for: Nanos,
}

impl<'a> Delivery<'a> {
    /// Finds the write of every piece. The verdict is on the first that has none.
    pub fn trace(model: &'a Model, stream: &'a Stream) -> (Self, Verdict) {
        let fates = vec![Fate { bytes: 0, read: None, asked_for: NEVER }; stream.writes.len()];
        let taken = Vec::with_capacity(stream.pieces.len());
        let mut delivery = Self {
            model,
            stream,
            taken,
            fates,
            set_aside: Vec::new(),
            resumed: resumed_reads(model, stream),
            unwritten: None,
        };
        let verdict = delivery.take_all();
        (delivery, verdict)
    }

    pub fn check(&self) -> Verdict {
        self.check_set_aside()?;
        self.check_missing()?;
        self.check_clean_end()
    }

    pub fn describe(&self, taken: &Taken) -> String {
        let reader = self.model.name(&self.model.holds[taken.read.hold]);
        let (Taken { from, to, .. }, at) = (taken, Seconds(taken.read.during.to));
        format!("{reader} read at {at} bytes {from}..{to} of {}", self.stream.writes[taken.write])
    }

    /// When the bytes that a read has got may have been granted to its reader, at the earliest.
    ///
    /// A read that is refused as cut off may have been granted some. The next reads of the sharers on
    /// its node get those, up to as many as it had asked for, whatever other sharers have read meanwhile.
    pub fn asked_since(&self, read: &Read) -> Nanos {
        self.resumed.get(&(read.hold, read.during.from)).copied().unwrap_or(read.during.from)
    }

    pub fn is_recovered(&self, write: &Write) -> bool {
        self.set_aside.iter().any(|aside| std::ptr::eq(&self.stream.writes[aside.write], write))
    }

    /// What the sharers that were lost may have taken with them.
    pub fn vanishing(&self) -> Allowances {
        self.every_allowance(false)
    }

    /// The same, without those that lived to be told of a loss.
    pub fn vanishing_with_the_dead(&self) -> Allowances {
        self.allowances(|read| !is_parted(read), false)
    }

    fn take_all(&mut self) -> Verdict {
        let stream = self.stream;
        let mut rows = FxHashMap::default();
        for (row, write) in stream.writes.iter().enumerate() {
            let earlier = rows.insert(write.record.id, row).map(|row| &stream.writes[row]);
            if let Some(earlier) = earlier.filter(|earlier| !self.is_refused(earlier)) {
                return breach(
                    Broken::Malformed,
                    write.during.from,
                    format!("{earlier}, is written again"),
                );
            }
        }
        let mut reads: Vec<&Read> = stream.reads.iter().collect();
        reads.sort_by_key(|read| read.during.to);
        let mut unrecorded = Unrecorded::new(self.model, stream);
        for read in reads {
            let (Got::Data(chunk) | Got::SetAside { chunk, .. }) = read.got else { continue };
            for &piece in stream.pieces_of(chunk) {
                if !rows.contains_key(&piece.record)
                    && unrecorded.may_include(piece.record, read.during.to)
                {
                    unrecorded.take(read, piece)?;
                    self.unwritten.get_or_insert(read.during.to);
                    continue;
                }
                let taken = self.identify(&rows, read, piece)?;
                if read.asks == Asks::SetAside {
                    self.set_aside.push(taken);
                    continue;
                }
                let fate = &mut self.fates[taken.write];
                fate.bytes += u64::from(piece.len);
                if fate.bytes == u64::from(stream.writes[taken.write].record.len) {
                    fate.read = Some((read.during.to, read.hold));
                    fate.asked_for = read.during.from;
                }
                self.taken.push(taken);
            }
            self.check_size(read, chunk)?;
        }
        Ok(())
    }

    fn identify(
        &self,
        rows: &FxHashMap<RecordId, usize>,
        read: &'a Read,
        piece: Piece,
    ) -> Result<Taken<'a>, Breach> {
        let at = read.during.to;
        let evidence = |why: String| {
            format!("{} read {piece:?}, {why}", self.model.name(&self.model.holds[read.hold]))
        };
        let Some(&row) = rows.get(&piece.record) else {
            return match self.model.first_write_of(piece.record) {
                Some((_, other)) => {
                    breach(Broken::Misrouted, at, evidence(format!("written to {other:?}")))
                }
                None => breach(Broken::Corrupt, at, evidence("which is no record's".to_owned())),
            };
        };
        let write = &self.stream.writes[row];
        if piece.left > write.record.len || piece.len > piece.left || piece.len == 0 {
            return breach(Broken::Corrupt, at, evidence(format!("which is outside {write}")));
        }
        if self.is_refused(write) || at + self.model.skew < write.during.from {
            let mut tries =
                self.stream.writes.iter().filter(|other| other.record.id == piece.record);
            return match tries.find(|write| self.is_refused(write)) {
                Some(write) => {
                    breach(Broken::RefusedButDelivered, at, evidence(format!("of {write}")))
                }
                None => breach(
                    Broken::Misrouted,
                    at,
                    evidence(format!("before it was sent here: {write}")),
                ),
            };
        }
        let from = write.record.len - piece.left;
        Ok(Taken { write: row, from, to: from + piece.len, read })
    }

    fn check_size(&self, read: &Read, chunk: Chunk) -> Verdict {
        let (Asks::Bytes(max), pieces) = (read.asks, self.stream.pieces_of(chunk)) else {
            return Ok(());
        };
        let named: u64 = pieces.iter().map(|piece| u64::from(piece.len)).sum();
        let (broken, why) = if self.stream.kind == Kind::Unsure {
            return Ok(());
        } else if self.stream.kind != Kind::Bytes {
            let whole = self.taken.last().map(|last| self.stream.writes[last.write].record.whole());
            if pieces == whole.as_slice() && named == u64::from(chunk.len) && named > 0 {
                return Ok(());
            }
            (Broken::Interleaved, "which is not one whole message".to_owned())
        // A parser holds back the start of a word until the rest comes.
        } else if chunk.len > max
            || chunk.len == 0 && max > 0
            || named.abs_diff(chunk.len.into()) >= 8
        {
            (Broken::Corrupt, format!("having asked for {max}"))
        } else {
            return Ok(());
        };
        let reader = self.model.name(&self.model.holds[read.hold]);
        breach(
            broken,
            read.during.to,
            format!("{reader} read {} bytes, {pieces:?}, {why}", chunk.len),
        )
    }

    /// A TCP client's failed write may have got through.
    pub fn is_refused(&self, write: &Write) -> bool {
        write.failure().is_some_and(|failure| failure != Failure::Unknown)
            && !self.model.holds[write.hold].outside
    }

    fn check_set_aside(&self) -> Verdict {
        for (row, aside) in self.set_aside.iter().enumerate() {
            let at = aside.read.during.to;
            let overlaps = |other: &&Taken| {
                other.write == aside.write && other.from < aside.to && aside.from < other.to
            };
            let is_doubtful = matches!(aside.read.got, Got::SetAside { maybe_delivered: true, .. });
            // The copy that offers them cannot know what the other has granted.
            let reader = &self.model.holds[aside.read.hold];
            if is_doubtful && is_salvaged(self.model, reader, at) {
                continue;
            }
            let may_repeat = |other: &&Taken| {
                is_doubtful
                    && other.read.during.from < at
                    && self.is_last_grant(other.read, at)
                    && may_drop_grant(
                        &Case::new(self.model),
                        &self.model.holds[other.read.hold],
                        at,
                    )
            };
            let mut copies = self.taken.iter().chain(&self.set_aside[..row]).filter(overlaps);
            if let Some(other) = copies.find(|other| !may_repeat(other)) {
                let evidence =
                    format!("{}, as set aside; but {}", self.describe(aside), self.describe(other));
                return breach(Broken::SetAsideWrongly, at, evidence);
            }
        }
        Ok(())
    }

    /// A reader confirms each grant before it gets the next, so only its last can be in doubt.
    fn is_last_grant(&self, read: &Read, at: Nanos) -> bool {
        let later = |other: &Taken| {
            other.read.hold == read.hold
                && other.read.during.from > read.during.to
                && other.read.during.to < at
        };
        !self.taken.iter().any(later)
    }

    /// Bytes are owed once something that must follow them was read, or the stream has ended.
    fn check_missing(&self) -> Verdict {
        let writes = &self.stream.writes;
        let short =
            |row: usize| u64::from(writes[row].record.len).saturating_sub(self.fates[row].bytes);
        if (0..writes.len()).all(|row| short(row) == 0) {
            return Ok(());
        }
        let mut in_order: Vec<&Taken> = self.taken.iter().collect();
        in_order.sort_by_key(|taken| (taken.write, taken.to));
        let furthest: FxHashMap<_, _> =
            in_order.iter().map(|&taken| (writes[taken.write].hold, taken)).collect();
        let (end, loss) = (self.first(Got::End), self.first(Got::Failed(Failure::WriterLost)));
        let (end, overtaken) = (end.min(self.drained_beside_reader()), self.overtaken());
        let mut allowances = self.every_allowance(!self.model.drained);
        // The writes are gone through backwards, and a late read is of no use to an early one.
        allowances.reads.reverse();
        for (row, write) in writes
            .iter()
            .enumerate()
            .rev()
            .filter(|(row, write)| short(*row) > 0 && !self.is_refused(write))
            .filter(|(row, write)| !write.may_be_withdrawn || self.fates[*row].bytes > 0)
        {
            // What a TCP client's kernel took is neither saved nor all-or-nothing.
            let inside = !self.model.holds[write.hold].outside;
            let (saved, begun) = (inside && write.is_saved(), inside && self.fates[row].bytes > 0);
            let own = furthest.get(&write.hold).copied().filter(|own| own.write >= row);
            let follows = |next: &&Taken| {
                saved && writes[next.write].during.from > write.during.to + self.model.skew
            };
            let next =
                own.filter(|own| own.write > row).or(in_order.last().copied().filter(follows));
            let closed = loss == NEVER && !self.stream.is_shared();
            let ended = if saved || begun || closed { end.min(loss) } else { NEVER };
            let (owed, proof) = match (next, own) {
                (Some(next), _) => (short(row), Some(next)),
                _ if ended != NEVER => (short(row), None),
                (None, Some(own)) => {
                    (u64::from(own.to).saturating_sub(self.fates[row].bytes), Some(own))
                }
                (None, None) => continue,
            };
            if allowances.spend(write, overtaken[row].min(ended), owed) {
                continue;
            }
            let hole =
                own.filter(|own| own.write == row && u64::from(own.to) > self.fates[row].bytes);
            let proof = proof.or(hole);
            let broken = match (saved, begun, proof) {
                (false, true, _) => Broken::PartialWrite,
                (_, _, Some(_)) => Broken::Gap,
                (true, _, None) => Broken::SavedButLost,
                (false, false, None) => Broken::EarlyEnd,
            };
            let yet = proof.map_or("the stream ended".to_owned(), |proof| self.describe(proof));
            let at = proof.map_or(ended, |proof| proof.read.during.to);
            let evidence = format!("{owed} bytes are missing from {write}, yet {yet}");
            let missing = |it| Breach { written: Some(write.during.from), ..it };
            return breach(broken, at, evidence).map_err(missing);
        }
        Ok(())
    }

    /// Bytes that were on their way to a refused read have reached nobody, so no end is clean until they
    /// have been read or recovered.
    fn check_clean_end(&self) -> Verdict {
        let (end, mut reads) = (self.first_clean_end(), self.stream.reads.iter());
        if end == NEVER || reads.any(|read| (read.asks, read.got) == (Asks::SetAside, Got::Nothing))
        {
            return Ok(());
        }
        let mut allowances = self.allowances(|read| !is_parted(read), !self.model.drained);
        allowances.reads.reverse();
        for (write, fate) in self.stream.writes.iter().zip(&self.fates).rev() {
            let is_late = fate.read.is_some() && fate.asked_for > end + self.model.skew;
            let is_missing = write.is_saved()
                && fate.read.is_none()
                && !self.model.holds[write.hold].outside
                && !self.is_recovered(write);
            if is_late || is_missing && !allowances.takes(write, fate) {
                let evidence = format!("bytes are missing from {write}, yet the end was clean");
                return breach(Broken::EarlyEnd, end, evidence);
            }
        }
        Ok(())
    }

    /// When a reader first got the end with no word of a loss. A copy of a descriptor need not repeat
    /// the news, and a reader that has shut down reads the end in any case.
    fn first_clean_end(&self) -> Nanos {
        let with = |got| {
            self.stream.reads.iter().filter(move |it| it.got == got && it.asks != Asks::Readiness)
        };
        let loss = Got::Failed(Failure::WriterLost);
        let (told, news) = (FxHashSet::from_iter(with(loss).map(|it| it.hold)), self.first(loss));
        let is_clean = |end: &&Read| {
            let hold = &self.model.holds[end.hold];
            end.during.to < news
                || !told.contains(&end.hold)
                    && hold.asked < news
                    && end.during.to <= hold.closing.min(hold.failed)
        };
        with(Got::End).filter(is_clean).map(|end| end.during.to).min().unwrap_or(NEVER)
    }

    /// For each write, by when bytes that must follow it had been read. No later read can have taken it.
    fn overtaken(&self) -> Vec<Nanos> {
        let (writes, skew) = (&self.stream.writes, self.model.skew);
        let mut first_read = vec![NEVER; writes.len()];
        self.taken.iter().rev().for_each(|taken| first_read[taken.write] = taken.read.during.to);
        let (mut of_writer, mut of_any) = (FxHashMap::default(), vec![NEVER; writes.len() + 1]);
        let mut overtaken = vec![NEVER; writes.len()];
        for (row, write) in writes.iter().enumerate().rev() {
            let own = of_writer.entry(write.hold).or_insert(NEVER);
            let later = writes.partition_point(|it| it.during.from <= write.during.to + skew);
            let is_ordered = write.is_saved() && !self.model.holds[write.hold].outside;
            overtaken[row] = if is_ordered { of_any[later].min(*own) } else { *own } + skew;
            (*own, of_any[row]) = (first_read[row].min(*own), first_read[row].min(of_any[row + 1]));
        }
        overtaken
    }

    /// The end of a history that drained, if a reader was then still waiting for bytes.
    fn drained_beside_reader(&self) -> Nanos {
        let model = self.model;
        let waits = |read: &Read| {
            let hold = &model.holds[read.hold];
            matches!((read.asks, read.got), (Asks::Bytes(_), Got::Nothing))
                && hold.closing.min(model.owner(hold).dying) == NEVER
        };
        if model.drained && self.stream.reads.iter().any(waits) { model.end } else { NEVER }
    }

    /// When a read first had this result.
    fn first(&self, got: Got) -> Nanos {
        let reads =
            self.stream.reads.iter().filter(|read| read.got == got && read.asks != Asks::Readiness);
        reads.map(|read| read.during.to).min().unwrap_or(NEVER)
    }

    /// Whether the sharer whose read has failed read on to its final `Lost`, which must follow all that
    /// was kept for it. Not if a close, a crash or a move in doubt ends its seat, or another recovers it.
    fn has_come_back(&self, failed: &Read) -> bool {
        let Self { model, stream, .. } = self;
        let is_final = |read: &&Read| {
            (read.hold, read.got) == (failed.hold, Got::Failed(Failure::Lost))
                && matches!(read.asks, Asks::Bytes(_))
        };
        let Some(last) = stream.reads.iter().find(is_final) else { return false };
        let (hold, away) = (&model.holds[failed.hold], span(failed.during.from, last.during.to));
        let needs = Dependencies::new(model, away).process(model.owner(hold)).stream(stream);
        hold.closing > away.to
            && !needs.troubles().iter().any(|trouble| trouble.strike.is_crash())
            && !self.set_aside.iter().any(|aside| aside.read.during.from < away.to)
            && in_doubt(&Case::new(model), model.owner(hold), away.widened(PROMISED, 0)).is_empty()
    }

    fn every_allowance(&self, unfinished: bool) -> Allowances {
        let mut all = self.allowances(|_| true, unfinished);
        for left in left_in_a_wait(self) {
            all.reads.insert(all.reads.partition_point(|it| it.open.from < left.open.from), left);
        }
        all
    }

    /// With `unfinished`, a read that the end of the history cut short counts as well.
    fn allowances(&self, counts: fn(&Read) -> bool, unfinished: bool) -> Allowances {
        let Self { model, stream, .. } = self;
        let reads = stream.reads.iter().filter(|it| stream.is_shared() && counts(it));
        let reads = reads.filter_map(|read| {
            let (Asks::Bytes(max), hold) = (read.asks, &model.holds[read.hold]) else {
                return None;
            };
            let dropped = match read.got {
                Got::Nothing => unfinished || may_drop_grant(&Case::new(model), hold, model.end),
                Got::Failed(Failure::Lost | Failure::CutOff) => {
                    read.during.from < hold.failed && !self.has_come_back(read)
                }
                // A close lets the claim of an open read finish. An exit cannot wait for it.
                Got::Failed(Failure::Cancelled) => {
                    hold.closing < read.during.to
                        && (model.owner(hold).exiting < hold.closed
                            || may_be_lost(&Case::new(model), hold, model.end))
                }
                _ => false,
            };
            let left = match read.got {
                _ if is_parted(read) => read.during.to,
                _ => read.during.to.max(hold.closed.min(model.end)),
            };
            let until = || claims_arrive_by(model, hold, left.min(model.owner(hold).died));
            dropped.then(|| Allowance {
                open: span(read.during.from, until()),
                left: max.into(),
                read_past: 0,
            })
        });
        Allowances { reads: reads.collect(), kind: stream.kind }
    }
}

/// Whether the read's sharer lived to be refused, or told of a loss.
fn is_parted(read: &Read) -> bool {
    matches!(read.got, Got::Failed(Failure::Lost | Failure::CutOff))
}

/// A claim that was on its way when its reader `left` can still be granted, and what holds up the
/// reader's node or the stream's can delay it.
pub fn claims_arrive_by(model: &Model, reader: &Hold, left: Nanos) -> Nanos {
    let travel = span(left, left + CLAIM_TRAVEL);
    let needs = Dependencies::new(model, travel).process(model.owner(reader));
    let needs = needs.stream(&model.streams[reader.stream]);
    let troubles = needs.troubles().into_iter().filter(|trouble| !trouble.strike.is_crash());
    let delays =
        troubles.map(|trouble| trouble.strike.maybe).collect::<Spans>().or(&needs.strained());
    // A link that was cut takes a while to resend.
    let delayed = delays.meeting(travel).map(|delay| delay.to + SHORT_FAULT);
    delayed.fold(travel.to, Nanos::max).min(left + PROMISED)
}
