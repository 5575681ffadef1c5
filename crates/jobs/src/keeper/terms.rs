//! The names of a job's latest terms, and what happens if one of them was won twice.
//!
//! These names outlast leases, but not the arbiter's memory. If it forgets one while its pair is cut off, a keeper that
//! they have replaced can win it too, and make
//! a second pair. The first pair, which may have read further, finds its listener displaced when it is back. It then
//! connects to that name until the second has let go of it. A pair that gets such a connection gives way, and hands over
//! whatever only it has read.

use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::LASTING_SUFFIX;
use driftline_node::control::JobId;
use driftline_node::program::Context;
use serde::{Deserialize, Serialize};

use super::succession::{ANSWER_WITHIN, Succession, full_name};
use super::{Keeper, OUTPUTS, Role, ToPeer};
use crate::protocol::Lead;

/// A keeper that has slept through more terms than this can win an old one again. It then finds the gaps in its streams.
const TERMS_HELD: usize = 8;
const RETRY: Duration = Duration::from_secs(1);
pub(super) const RETRY_TIMER: u64 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct Term {
    /// The number of the term before it.
    after: u64,
    /// None once it has been displaced.
    pub listener: Option<Descriptor>,
    call: Option<CallId>,
    #[serde(skip)]
    pub is_resting: bool,
}

impl Term {
    pub fn name(cx: &Context, job: JobId, after: u64) -> String {
        format!("{}/after-{after}{LASTING_SUFFIX}", full_name(cx, job))
    }

    /// For a copy of its keeper, which has its own number for the listener.
    pub fn renumbered(&self, next: impl FnOnce() -> Descriptor) -> Self {
        Self { listener: self.listener.map(|_| next()), call: None, is_resting: false, ..*self }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    fn close(self, cx: &mut Context) {
        self.listener.into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
    }
}

impl Keeper {
    pub(super) fn begin_term(&mut self, cx: &mut Context, listener: Descriptor) {
        let (after, listener) = (self.term, Some(listener));
        self.terms.push(Term { after, listener, call: None, is_resting: false });
        self.term = self.term.saturating_add(1);
        self.terms.drain(..self.terms.len().saturating_sub(TERMS_HELD)).for_each(|it| it.close(cx));
    }

    pub(super) fn watch_terms(&mut self, cx: &mut Context) {
        for term in self.terms.iter_mut().filter(|it| it.call.is_none() && !it.is_resting) {
            term.call = Some(match term.listener {
                Some(listener) => cx.call(Request::Accept(listener)),
                None => {
                    let name = Term::name(cx, self.record.description.id, term.after);
                    cx.call_within(Request::Connect { name }, ANSWER_WITHIN)
                }
            });
        }
    }

    pub(super) fn on_term(
        &mut self,
        cx: &mut Context,
        index: usize,
        result: Result<Reply, CallError>,
    ) {
        // If each pair has taken a name from the other, the earlier of those decides.
        let is_the_first_pair = self.terms[..index].iter().any(|it| it.listener.is_none());
        let term = &mut self.terms[index];
        (term.call, term.is_resting) = (None, true);
        cx.set_timer(RETRY_TIMER, Instant::now() + RETRY);
        match (term.listener, result) {
            (listener, Ok(Reply::Opened(socket))) => {
                cx.call(Request::Close(socket.descriptor));
                if let (Some(_), false, Role::Paired(peer)) =
                    (listener, is_the_first_pair, &mut self.role)
                {
                    peer.channel.send(&ToPeer::Abdicate);
                    self.abdicate(cx);
                }
            }
            (Some(listener), Err(CallError::Lost)) => {
                cx.call(Request::Close(listener));
                (term.listener, term.is_resting) = (None, false);
            }
            (None, Err(CallError::NoSuchName(_))) => drop(self.terms.remove(index)),
            _ => {}
        }
    }

    pub(super) fn displaced_terms(&self) -> Vec<u64> {
        self.terms.iter().filter(|it| it.listener.is_none()).map(|it| it.after).collect()
    }

    /// Or it could get such a name back later, and take its own peer for the other pair.
    pub(super) fn give_up_terms(&mut self, cx: &mut Context, displaced: &[u64]) {
        let terms = self.terms.iter_mut().filter(|it| displaced.contains(&it.after));
        terms.filter_map(|it| it.listener.take()).for_each(|it| _ = cx.call(Request::Close(it)));
    }

    /// What it has beyond these offsets, if anything.
    pub(super) fn lead_over(&self, offsets: &[u64]) -> Option<Lead> {
        let own = self.sources.iter().map(|it| it.position.offset);
        let is_ahead = own.clone().zip(offsets).any(|(own, &theirs)| own > theirs);
        let outputs = offsets.first_chunk::<OUTPUTS>().filter(|_| is_ahead && !self.is_removed)?;
        let next_part = |index: usize| {
            let spool = &self.record.spools[index];
            let start = outputs[index].max(spool.read);
            (start, spool.first_from(start))
        };
        Some(Lead {
            loan: self.record.as_one_loan(),
            outputs: std::array::from_fn(next_part),
            stages: own.skip(OUTPUTS).zip(self.record.stages.clone()).collect(),
        })
    }

    pub(super) fn catch_up(&mut self, lead: Lead) {
        self.record.lend(&lead.loan);
        let (outputs, sockets) = self.sources.split_at_mut(OUTPUTS);
        let outputs = outputs.iter_mut().zip(&mut self.record.spools);
        for ((source, spool), (offset, bytes)) in outputs.zip(lead.outputs) {
            source.skip_to(spool.push_at(offset, bytes));
        }
        let stages = sockets.iter_mut().zip(&mut self.record.stages);
        for ((source, own), (offset, theirs)) in stages.zip(lead.stages) {
            if offset > source.position.offset {
                source.skip_to(offset);
                *own = theirs;
            }
        }
    }

    /// It bids no more, and any pair's term is later than its own.
    pub(super) fn abdicate(&mut self, cx: &mut Context) {
        self.part_from_peer(cx);
        self.terms.drain(..).for_each(|it| it.close(cx));
        (self.term, self.role) = (0, Role::Alone(Succession::abdicated()));
    }
}
