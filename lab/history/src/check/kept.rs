//! Limit H: the bytes that were on their way to a refused read are kept for the sharers on its node.
//!
//! Those may read them after other sharers have read later ones. Each descriptor's own order still holds.

use std::iter::successors;

use rustc_hash::{FxHashMap, FxHashSet};

use super::allowances::Allowance;
use super::causes::may_be_detached;
use super::delivery::{Delivery, claims_arrive_by};
use super::limits::Case;
use crate::call::Failure;
use crate::id::Nanos;
use crate::model::{Asks, Got, Kind, Model, Read, Stream};
use crate::span::{Span, span};

/// What may be kept from the refused reads of one hold. It has at most one grant in doubt at a time.
struct Kept {
    refused: usize,
    asked: Span,
    /// In bytes, or in messages.
    left: u64,
}

/// By its hold and its start, for each read that may have got kept bytes: when they were first asked for.
pub fn resumed_reads(model: &Model, stream: &Stream) -> FxHashMap<(usize, Nanos), Nanos> {
    let mut reads: Vec<&Read> = stream.reads.iter().collect();
    reads.sort_by_key(|read| read.during.to);
    let size = |bytes: u32| if stream.kind == Kind::Bytes { u64::from(bytes) } else { 1 };
    let (mut kept_for, mut resumed) =
        (FxHashMap::<usize, Vec<Kept>>::default(), FxHashMap::default());
    for read in reads {
        match (read.asks, read.got) {
            (Asks::Bytes(max), Got::Failed(_)) if may_leave_a_grant(model, read) => {
                for &hold in stream.readers.iter().filter(|&&hold| was_beside(model, hold, read)) {
                    keep(kept_for.entry(hold).or_default(), read, size(max));
                }
            }
            (Asks::Bytes(_), Got::Data(chunk)) => {
                let kept = kept_for.get_mut(&read.hold);
                let Some(asked) = kept.and_then(|kept| spend(kept, size(chunk.len))) else {
                    continue;
                };
                let pieces = stream.pieces_of(chunk).iter();
                let mut written = pieces.filter_map(|it| model.first_write_of(it.record));
                if written.all(|(at, _)| at <= asked.to + model.given_up()) {
                    resumed.insert((read.hold, read.during.from), asked.from.min(read.during.from));
                }
            }
            _ => {}
        }
    }
    resumed
}

/// What may have stayed unread of the bytes that were on their way to reads refused for want of a verdict.
///
/// That is one grant for each sharer, however often it has tried again. It is nothing that the sharer
/// has read past, unless it was recovered, and only what was recovered if the sharer read on to the end.
pub fn left_in_a_wait(delivery: &Delivery) -> Vec<Allowance> {
    let Delivery { model, stream, .. } = delivery;
    let (mut kept, mut ended) = (Vec::new(), FxHashSet::default());
    for read in &stream.reads {
        let Asks::Bytes(max) = read.asks else { continue };
        match read.got {
            Got::Failed(Failure::ArbiterUnavailable) if read.during.to > read.during.from => {
                keep(&mut kept, read, max.into());
            }
            Got::End | Got::Failed(Failure::WriterLost) => _ = ended.insert(read.hold),
            _ => {}
        }
    }
    let has_recovery = stream
        .reads
        .iter()
        .any(|it| it.asks == Asks::SetAside && !matches!(it.got, Got::Failed(_)));
    let allowance = |Kept { refused, asked, left }| {
        let own = delivery.taken.iter().filter(|it| it.read.hold == refused && !has_recovery);
        let read_past = own.map(|it| stream.writes[it.write].during.from).max();
        Allowance {
            open: span(asked.from, claims_arrive_by(model, &model.holds[refused], asked.to)),
            left,
            read_past: read_past.unwrap_or(0).saturating_sub(model.skew),
        }
    };
    let undelivered = stream.reads.iter().map(|read| match read.got {
        Got::SetAside { chunk, maybe_delivered: false } => u64::from(chunk.len),
        _ => 0,
    });
    let mut recovered: u64 = undelivered.sum();
    for it in kept.iter_mut().filter(|it| ended.contains(&it.refused)) {
        it.left = it.left.min(recovered);
        recovered -= it.left;
    }
    kept.into_iter()
        .filter(|it| it.left > 0 || !ended.contains(&it.refused))
        .map(allowance)
        .collect()
}

/// Whether the read was refused, or was ended by a close whose word a fault then kept from the holder.
fn may_leave_a_grant(model: &Model, read: &Read) -> bool {
    let hold = &model.holds[read.hold];
    read.during.from < hold.failed
        && match read.got {
            Got::Failed(Failure::CutOff | Failure::Lost | Failure::ArbiterUnavailable) => true,
            Got::Failed(Failure::Cancelled) => {
                hold.closing < read.during.to
                    && may_be_detached(&Case::new(model), hold, read.during.to + model.given_up())
            }
            _ => false,
        }
}

fn keep(kept: &mut Vec<Kept>, read: &Read, size: u64) {
    match kept.iter_mut().find(|it| it.refused == read.hold) {
        Some(Kept { asked, left, .. }) => {
            *asked = span(read.during.from.min(asked.from), read.during.to);
            *left = size.max(*left);
        }
        None => kept.push(Kept { refused: read.hold, asked: read.during, left: size }),
    }
}

/// Kept bytes come before any others, so every read uses them up. Returns when they were asked for, if
/// there can have been so many.
fn spend(kept: &mut Vec<Kept>, mut size: u64) -> Option<Span> {
    let asked = kept.iter().map(|it| it.asked);
    let asked = asked.reduce(|a, b| span(a.from.min(b.from), a.to.max(b.to)));
    kept.retain_mut(|it| {
        let spent = size.min(it.left);
        (it.left, size) = (it.left - spent, size - spent);
        it.left > 0
    });
    asked.filter(|_| size == 0)
}

/// Whether the hold, or one that it is a copy of, was on the node on which the read was refused.
fn was_beside(model: &Model, hold: usize, refused: &Read) -> bool {
    let there = || model.processes.all[refused.process].nodes_in(refused.during);
    let line = successors(Some(&model.holds[hold]), |it| Some(&model.holds[it.original?]));
    let open = line.filter(|it| span(it.asked, it.closed).meets(refused.during));
    let mut places = open.flat_map(|it| model.place(it).nodes_in(refused.during));
    hold == refused.hold || places.any(|node| there().any(|it| it == node))
}
