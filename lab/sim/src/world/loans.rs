//! Takes the bytes that a borrower has given back out of the history of its read.
//!
//! The checker then holds what programs have used against the promises, as it does for any reader.

use std::collections::BTreeMap;

use driftline_core::{CallError, CallId, Descriptor, Interest, ProcessId, Reply, Request};
use driftline_history::{Event, Failure, Piece, Reply as Told, What};

#[derive(Default)]
pub(super) struct Loans {
    /// Where in the history each descriptor's latest loan was made.
    made: BTreeMap<(ProcessId, Descriptor), usize>,
    /// The offers to give back that are not known to have failed.
    offers: BTreeMap<CallId, Offer>,
}

struct Offer {
    made: usize,
    bytes: u32,
    is_taken: bool,
}

impl Loans {
    pub fn call(&mut self, process: ProcessId, call: CallId, request: &Request) {
        if let Request::GiveBack { to, bytes } = *request
            && let Some(&made) = self.made.get(&(process, to))
        {
            self.offers.insert(call, Offer { made, bytes, is_taken: false });
        }
    }

    /// `at` is the place of this result in the history.
    pub fn complete(
        &mut self,
        process: ProcessId,
        (call, request): (CallId, &Request),
        result: &Result<Reply, CallError>,
        at: usize,
    ) {
        match (request, result) {
            (
                &(Request::Borrow { from, .. } | Request::BorrowBytes { from, .. }),
                Ok(Reply::Data { .. } | Reply::Withheld { .. }),
            ) => {
                self.made.insert((process, from), at);
            }
            (Request::GiveBack { .. }, Ok(_)) => {
                self.offers.entry(call).and_modify(|offer| offer.is_taken = true);
            }
            (Request::GiveBack { .. }, Err(CallError::Unknown | CallError::Cancelled)) => {}
            (Request::GiveBack { .. }, Err(_)) => _ = self.offers.remove(&call),
            _ => {}
        }
    }

    /// An offer whose answer never came was taken if somebody has had its bytes since.
    pub fn settle(&mut self, events: &mut Vec<Event>) {
        let mut emptied = Vec::new();
        for Offer { made, bytes, is_taken } in std::mem::take(&mut self.offers).into_values().rev()
        {
            let (earlier, later) = events.split_at_mut(made + 1);
            let What::Return { process, call, ref mut result } = earlier[made].what else {
                continue;
            };
            let Ok(Told::Data { len, pieces, .. }) = result else { continue };
            let (used, unused) = split(pieces, len.saturating_sub(bytes));
            if is_taken || later.iter().any(|event| brings_any(event, &unused)) {
                (*len, *pieces) = (len.saturating_sub(bytes), used);
                if *len == 0 {
                    *result = Err(Failure::Cancelled);
                    emptied.push((made, What::Cancel { process, call }));
                }
            }
        }
        // A read of which nothing was used is as good as one that was called off.
        emptied.sort_by_key(|&(made, _)| made);
        for (made, what) in emptied.into_iter().rev() {
            events.insert(made, Event { what, ..events[made] });
        }
        self.made.clear();
    }
}

/// A history knows nothing of recalls, and leaves the waits for them out.
pub(super) fn awaits_a_recall(request: &Request) -> bool {
    matches!(request, Request::Wait(list) if list.iter().any(|&(_, it)| it == Interest::Recalled))
}

fn split(pieces: &[Piece], mut at: u32) -> (Vec<Piece>, Vec<Piece>) {
    let (mut before, mut after) = (Vec::new(), Vec::new());
    for &piece in pieces {
        let len = piece.len.min(at);
        at -= len;
        before.extend((len > 0).then_some(Piece { len, ..piece }));
        let rest = Piece { left: piece.left - len, len: piece.len - len, ..piece };
        after.extend((rest.len > 0).then_some(rest));
    }
    (before, after)
}

fn brings_any(event: &Event, sought: &[Piece]) -> bool {
    // A loan that is set aside with its borrower is offered as maybe delivered, and proves nothing.
    let What::Return {
        result:
            Ok(Told::Data { pieces, .. } | Told::SetAside { pieces, maybe_delivered: false, .. }),
        ..
    } = &event.what
    else {
        return false;
    };
    let overlap = |a: &Piece, b: &Piece| {
        a.record == b.record && a.left - a.len < b.left && b.left - b.len < a.left
    };
    pieces.iter().any(|piece| sought.iter().any(|other| overlap(piece, other)))
}
