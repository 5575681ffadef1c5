//! The core's dependence on one peer: what it has asked and been told, and when a verdict may come.

use std::mem::replace;

use crate::driver::PeerEvent::*;
use crate::driver::{NodeId, Order};
use crate::limits::{DEADLINE, LAST_CALL, PROBE, SUSPICION, WAKING};
use crate::output::Output;
use crate::time::Time;

#[derive(Clone, Copy)]
pub(crate) struct Watch {
    peer: NodeId,
    suspected: bool,
    out_of_step: bool,
    congested: bool,
    pub behind: bool,
    /// When it was reported as unreachable, unless that has ended.
    pub unreachable: Option<Time>,
    /// When the peer last said that its frames for this node are stuck, unless that has lapsed.
    blocked: Option<Time>,
    /// When it began, until a link has been open and frames may have crossed.
    unused_since: Option<Time>,
    /// The core has asked for an answer to a probe that is sent at this time or later.
    questioned: Time,
    /// The peer's frames are held until it answers a probe that is sent at this time or later.
    held: Option<Time>,
    /// There is no verdict before this.
    reprieve: Time,
    /// The proof on which the peer has already had a reprieve, and whether that put its deadline off.
    reprieved_on: Option<(Time, bool)>,
}

impl Watch {
    pub fn new(now: Time, peer: NodeId, is_unused: bool) -> Self {
        Self {
            peer,
            suspected: false,
            out_of_step: false,
            congested: false,
            behind: false,
            unreachable: None,
            blocked: None,
            unused_since: is_unused.then_some(now),
            questioned: Time::LONG_AGO,
            held: None,
            reprieve: now + LAST_CALL,
            reprieved_on: None,
        }
    }

    /// One that has rested, and of which the core has been told no more than this.
    pub fn resume(peer: NodeId, congested: bool, behind: bool) -> Self {
        Self { congested, behind, ..Self::new(Time::LONG_AGO, peer, false) }
    }

    /// Whether `resume` would lose nothing.
    pub fn is_quiet(&self, now: Time, answered: Time, congested: bool) -> bool {
        let is_told = self.out_of_step || self.unreachable.or(self.blocked).is_some();
        let is_young = self.is_innocent(now) || self.is_reprieved(now);
        self.congested == congested && !is_told && !is_young && !self.awaits_answer(answered)
    }

    pub fn is_suspected(&self) -> bool {
        self.suspected
    }

    pub fn is_out_of_step(&self) -> bool {
        self.out_of_step
    }

    /// A watch that began after the peer's trouble did, and has carried no frame, had no part in it.
    pub fn is_innocent(&self, now: Time) -> bool {
        self.unused_since.is_some_and(|began| now.since(began) < DEADLINE)
    }

    /// Only the peer's own answer ends a suspicion or a hold. Witnesses cannot know that it has given up.
    pub fn owes_answer(&self) -> bool {
        self.suspected || self.held.is_some()
    }

    pub fn awaits_answer(&self, answered: Time) -> bool {
        self.owes_answer() || self.is_questioned(answered)
    }

    pub fn hold_frames(&mut self, now: Time, out: &mut Output) {
        if self.held.replace(now).is_none() {
            out.order(Order::Hold { peer: self.peer });
        }
    }

    /// Ends a hold that began no later than `asked`.
    pub fn admit_frames(&mut self, asked: Time, out: &mut Output) {
        if self.held.take_if(|since| *since <= asked).is_some() {
            out.order(Order::Admit { peer: self.peer });
        }
    }

    pub fn is_questioned(&self, answered: Time) -> bool {
        answered < self.questioned
    }

    pub fn is_reprieved(&self, now: Time) -> bool {
        now < self.reprieve
    }

    /// The peer is lost when its reprieve ends, unless it answers first.
    pub fn is_last_call(&self, now: Time, proof: Time) -> bool {
        self.is_reprieved(now) && proof + DEADLINE <= self.reprieve
    }

    /// An earlier question that is still open stands for this one too.
    pub fn question(&mut self, now: Time, answered: Time) {
        if answered >= self.questioned {
            self.questioned = now;
        }
    }

    pub fn note_use(&mut self) {
        self.unused_since = None;
    }

    pub fn reprieve_until(&mut self, time: Time) {
        self.reprieve = self.reprieve.max(time);
    }

    /// Puts the verdict off, but only once for each proof. One that ends before the deadline, as when a
    /// link opens just before a pause, does not use up the one that is needed later. Returns whether it has.
    pub fn reprieve_once(&mut self, now: Time, proof: Time) -> bool {
        let occasion = (proof, now + WAKING > proof + DEADLINE);
        let is_first = self.reprieved_on.replace(occasion) != Some(occasion);
        if is_first {
            self.reprieve_until(now + WAKING);
        }
        is_first
    }

    pub fn set_suspected(&mut self, is: bool, out: &mut Output) {
        out.report_change(self.peer, [replace(&mut self.suspected, is), is], [Suspected, Cleared]);
    }

    pub fn set_unreachable(&mut self, now: Time, is: bool, out: &mut Output) {
        out.report_change(self.peer, [self.unreachable.is_some(), is], [Unreachable, Reachable]);
        self.unreachable = is.then(|| self.unreachable.unwrap_or(now));
    }

    /// When its word that it is blocked lapses. It repeats that with every probe.
    pub fn blocked_until(&self) -> Option<Time> {
        self.blocked.map(|said| said + PROBE + SUSPICION)
    }

    pub fn set_blocked(&mut self, said: Option<Time>, out: &mut Output) {
        let was = replace(&mut self.blocked, said).is_some();
        out.report_change(self.peer, [was, said.is_some()], [Blocked, Unblocked]);
    }

    pub fn set_congested(&mut self, is: bool, out: &mut Output) {
        let was = replace(&mut self.congested, is);
        out.report_change(self.peer, [was, is], [Congested, Uncongested]);
    }

    pub fn set_behind(&mut self, is: bool, out: &mut Output) {
        out.report_change(self.peer, [replace(&mut self.behind, is), is], [Behind, CaughtUp]);
    }

    pub fn set_out_of_step(&mut self, is: bool, out: &mut Output) {
        out.report_change(self.peer, [replace(&mut self.out_of_step, is), is], [OutOfStep, InStep]);
    }
}
