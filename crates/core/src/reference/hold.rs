//! One hold on one end of an inbox: a tether, and an outbox or an intake.

use serde::{Deserialize, Serialize};

use super::forewarned::Forewarned;
use super::intake::Intake;
use super::outbox::{Line, Outbox};
use super::tether::{Due, Tether};
use crate::budget::{Account, Held};
use crate::call::{CallError, CallId, Direction, Interest, Reply, Status};
use crate::context::{Context, Event};
use crate::id::{NodeId, ProcessId, ReferenceId};
use crate::marks::Mark;
use crate::time::Time;
use crate::wire::{
    Address, Ending, Epoch, Item, Keeper, Losses, Parcel, ToInbox, ToReference, Want,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reference {
    pub tether: Tether,
    /// None inside a message, and once closed while its last writes wait to be read.
    pub owner: Option<ProcessId>,
    pub account: Account,
    /// The writer in whose message this duplicate is to travel.
    pub escorts: Option<Box<ReferenceId>>,
    pub(super) side: Side,
    /// The interests for which the owner waits, as bits.
    watched: u8,
    /// How it gave up its seat, if the inbox may not have heard.
    farewell: Option<Farewell>,
    pub(super) forewarned: Option<Box<Forewarned>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Farewell {
    Left,
    Abandoned,
    Withdrawn,
}

impl Farewell {
    pub fn message(self) -> ToInbox {
        match self {
            Self::Left => ToInbox::Leave { seen: 0 },
            Self::Abandoned => ToInbox::Abandon,
            Self::Withdrawn => ToInbox::Withdraw,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Side {
    Writer(Outbox),
    Reader(Intake),
}

/// Beside the bits of `Interest`: the reference has a seat, or has ended. Always watched.
const SEATED: u8 = 1 << 7;

fn bit(interest: Interest) -> u8 {
    1 << interest as u8
}

impl Reference {
    pub fn new(
        tether: Tether,
        direction: Direction,
        owner: Option<ProcessId>,
        account: Account,
    ) -> Self {
        let side = match direction {
            Direction::Read => Side::Reader(Intake::default()),
            Direction::Write => Side::Writer(Outbox::default()),
        };
        Self {
            tether,
            owner,
            account,
            escorts: None,
            side,
            watched: 0,
            farewell: None,
            forewarned: None,
        }
    }

    pub fn direction(&self) -> Direction {
        match self.side {
            Side::Writer(_) => Direction::Write,
            Side::Reader(_) => Direction::Read,
        }
    }

    pub fn outbox(&self) -> Option<&Outbox> {
        if let Side::Writer(outbox) = &self.side { Some(outbox) } else { None }
    }

    pub fn bytes(&self) -> u64 {
        self.outbox().map_or(0, Outbox::bytes)
    }

    pub fn held(&self) -> Held {
        Held { references: 1, ..Held::bytes(self.bytes()) }
    }

    pub fn parcels(&self) -> impl Iterator<Item = &Parcel> {
        self.outbox().into_iter().flat_map(Outbox::parcels)
    }

    pub fn is_sound(&self) -> bool {
        match &self.side {
            Side::Writer(outbox) => outbox.is_sound(),
            Side::Reader(intake) => intake.is_sound(),
        }
    }

    pub fn has_calls(&self) -> bool {
        self.tether.has_children()
            || match &self.side {
                Side::Writer(outbox) => outbox.has_calls(),
                Side::Reader(intake) => intake.has_calls(),
            }
    }

    pub(super) fn farewell(&self) -> Option<Farewell> {
        self.farewell
    }

    /// Nothing is left for it to do.
    pub fn is_spent(&self) -> bool {
        self.tether.ending().is_some() && (self.owner.is_none() || self.is_closing())
    }

    /// It is closed, and stays only as the second copy of what has not been read.
    pub fn is_only_a_copy(&self) -> bool {
        let closed = |outbox: &Outbox| outbox.is_closing() && !outbox.has_calls();
        self.owner.is_none() && self.outbox().is_some_and(closed)
    }

    pub fn add_status(&self, status: &mut Status) {
        let ending = self.tether.ending();
        match &self.side {
            Side::Writer(_) => {
                status.writing_lost = ending == Some(Ending::Lost);
                status.broken = ending == Some(Ending::Broken);
            }
            Side::Reader(intake) => {
                let Losses { writers, set_aside } = intake.losses();
                (status.writers_lost, status.set_aside) = (writers, set_aside);
                status.reading_lost = ending.is_some() && !intake.is_at_end();
            }
        }
    }

    pub fn is_ready(&self, cx: &Context, interest: Interest) -> bool {
        let ended = self.tether.ending().is_some();
        match (interest, &self.side) {
            (Interest::Readable, Side::Reader(intake)) => ended || intake.is_readable(),
            (Interest::Writable, Side::Writer(outbox)) => {
                ended || (self.tether.can_send() && outbox.is_writable(cx, self.account))
            }
            (Interest::Readable, Side::Writer(_)) | (Interest::Writable, Side::Reader(_)) => false,
            (Interest::Broken, side) => ended && matches!(side, Side::Writer(_)),
            (Interest::Loss, _) => {
                let mut status = Status::default();
                self.add_status(&mut status);
                status.shows_loss()
            }
        }
    }

    /// Those of the watched conditions that hold, as bits.
    pub fn readiness(&self, cx: &Context) -> u8 {
        let ready = |&interest: &Interest| self.is_watched(interest) && self.is_ready(cx, interest);
        let interests = [Interest::Readable, Interest::Writable, Interest::Loss, Interest::Broken];
        let seated = if self.tether.is_seated() { SEATED } else { 0 };
        interests.into_iter().filter(ready).map(bit).sum::<u8>() | seated
    }

    pub fn is_watched(&self, interest: Interest) -> bool {
        self.watched & bit(interest) != 0
    }

    pub fn watch(&mut self, interest: Interest) {
        self.watched |= bit(interest);
    }

    pub fn set_paused(&mut self, paused: bool) {
        if let Side::Reader(intake) = &mut self.side {
            intake.set_paused(paused);
        }
    }

    /// Says why a write would be refused, if it would. `problem` is one that the caller has found.
    pub fn admit(
        &mut self,
        cx: &Context,
        size: u64,
        chained: bool,
        problem: Option<CallError>,
    ) -> Result<(), CallError> {
        let Side::Writer(outbox) = &mut self.side else { return Err(CallError::NoSuchProcess) };
        match (self.tether.ending(), problem) {
            (_, Some(problem)) => {
                outbox.note_refusal();
                Err(problem)
            }
            (Some(Ending::Broken), None) => Err(CallError::BrokenPipe),
            (Some(Ending::Lost), None) => Err(CallError::Lost),
            (None, None) => outbox.admit(cx, self.account, size, chained),
        }
    }

    pub fn write(&mut self, cx: &mut Context, call: CallId, item: Item, unborn: u32) {
        if let (mut line, Side::Writer(outbox)) = self.split(cx) {
            outbox.push(&mut line, item, Some(call), unborn);
        }
    }

    pub fn read(&mut self, cx: &mut Context, call: CallId, want: Want) {
        if let (mut line, Side::Reader(intake)) = self.split(cx) {
            intake.read(call, want);
            if line.tether.ending().is_some() {
                intake.fail(&mut line);
            }
        }
    }

    pub fn expire(&mut self, cx: &mut Context, call: CallId, error: CallError) {
        match self.split(cx) {
            (mut line, Side::Writer(outbox)) => outbox.expire(&mut line, call, error),
            (mut line, Side::Reader(intake)) => intake.expire(&mut line, call, error),
        }
    }

    pub fn close(&mut self, cx: &mut Context, call: Option<CallId>, abrupt: bool) {
        let ending = self.tether.ending();
        let (mut line, side) = self.split(cx);
        match (side, ending) {
            (Side::Writer(outbox), None) => return outbox.push(&mut line, Item::Close, call, 0),
            (Side::Reader(intake), None) => return intake.close(&mut line, call, abrupt),
            (Side::Writer(_), Some(Ending::Lost)) => line.finish(call, Err(CallError::Lost)),
            (_, Some(_)) => line.finish(call, Ok(Reply::Done)),
        }
        self.owner = None;
    }

    /// Its process has died, or its message is lost.
    pub fn disown(&mut self, cx: &mut Context) {
        self.owner = None;
        self.abandon(cx);
    }

    /// Gives the reference up as lost, and tells the inbox if it can.
    pub fn abandon(&mut self, cx: &mut Context) {
        let unused = self.tether.is_joining() && self.direction() == Direction::Write;
        let farewell = if unused { Farewell::Withdrawn } else { Farewell::Abandoned };
        self.farewell = Some(farewell);
        self.tether.send(cx, farewell.message());
        self.end(cx, Ending::Lost);
    }

    pub fn attach(&mut self, cx: &mut Context) {
        if self.tether.attach(cx) {
            for writer in self.forewarned.iter().flat_map(|forewarned| forewarned.condemned()) {
                self.tether.send(cx, ToInbox::Condemn { writer });
            }
            match self.split(cx) {
                (_, Side::Writer(outbox)) => outbox.rewind(),
                (mut line, Side::Reader(intake)) => intake.rewind(&mut line),
            }
        }
    }

    pub fn on_born(
        &mut self,
        cx: &mut Context,
        hint: Address,
        in_touch: Time,
        ending: Option<Ending>,
    ) {
        self.tether.on_born(hint, in_touch);
        // The request for its seat may yet be granted.
        if ending == Some(Ending::Lost) {
            self.farewell = Some(Farewell::Abandoned);
        }
        match ending {
            Some(ending) => self.end(cx, ending),
            None => self.attach(cx),
        }
    }

    pub fn on_parcel_born(&mut self, child: ReferenceId, hint: Address, ending: Option<Ending>) {
        if let Side::Writer(outbox) = &mut self.side {
            outbox.on_parcel_born(child, hint, ending);
        }
    }

    /// Returns whether the hint led anywhere.
    pub fn follow(&mut self, cx: &mut Context, address: Address, since: Time) -> bool {
        let worthwhile = self.tether.learn(cx, address, since);
        if worthwhile {
            self.attach(cx);
        }
        worthwhile
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, epoch: Epoch, body: ToReference) {
        if let ToReference::Moved { address, since } = body {
            if self.follow(cx, address, cx.local(from, since)) {
                cx.mark(Mark::Pushed);
            }
            return;
        }
        if epoch != self.tether.epoch() || self.tether.holder() != Some(from) {
            return;
        }
        match body {
            ToReference::Attached { address, losses } => {
                self.tether.on_attached(address);
                self.forewarned.iter_mut().for_each(|forewarned| forewarned.on_attached(losses));
                self.forewarned.take_if(|forewarned| forewarned.is_empty());
                self.on_answer(cx, ToReference::Notice(losses));
            }
            ToReference::Redirect { address, since } => {
                self.tether.on_left(cx, address, cx.local(from, since));
                self.on_redirect(cx, address);
            }
            ToReference::NotHere => {
                cx.mark(Mark::NotHere);
                self.tether.on_turned_away(cx);
                self.on_dead_end(cx);
            }
            ToReference::Unsettled { since } => {
                self.tether.unsettle(cx, cx.local(from, since));
                self.attach(cx);
            }
            ToReference::Forewarning(warning) => {
                self.forewarned.get_or_insert_default().replace(cx, from, warning);
                self.forewarned.take_if(|forewarned| forewarned.is_empty());
            }
            ToReference::Evicted => self.end(cx, Ending::Lost),
            ToReference::Registered { number } => self.tether.on_registered(cx, number),
            body => self.on_answer(cx, body),
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.heed_forewarning(cx);
        let pressed = self.outbox().is_some_and(Outbox::has_calls);
        match self.tether.tick(cx, pressed) {
            Due::Nothing => {}
            Due::Attach => self.attach(cx),
            Due::Loss => {
                cx.mark(Mark::ReferenceLost);
                cx.events.extend(self.tether.holder().map(Event::Unanswered));
                self.abandon(cx);
            }
        }
    }

    /// Sends whatever can now be sent. Follows every step.
    pub fn pump(&mut self, cx: &mut Context) {
        let watched = self.is_watched(Interest::Readable);
        match self.split(cx) {
            (mut line, Side::Reader(intake)) => intake.pump(&mut line, watched),
            (mut line, Side::Writer(outbox)) => {
                outbox.pump(&mut line);
                if !outbox.is_closing() || outbox.has_calls() || line.tether.has_children() {
                    return;
                }
                // The close is saved, so the process may go. The outbox stays, as the second copy.
                let all_read = outbox.is_empty();
                self.owner = None;
                if all_read && self.tether.can_send() {
                    // An inbox that has just been sealed misses this, and its move waits for the seat.
                    self.farewell = Some(Farewell::Left);
                    self.leave(cx, Ending::Broken);
                }
            }
        }
    }

    fn on_redirect(&mut self, cx: &mut Context, address: Address) {
        cx.mark(Mark::Redirected);
        if let Side::Writer(outbox) = &mut self.side {
            outbox.note_redirect();
        }
        self.tether.on_turned_away(cx);
        if address == self.tether.hint() || !self.follow(cx, address, cx.now) {
            self.on_dead_end(cx);
        }
    }

    /// An inbox that was found by name may have ended since. The name knows; the directory would not.
    fn on_dead_end(&mut self, cx: &mut Context) {
        if self.tether.is_stranger(cx.now) {
            self.abandon(cx);
        } else {
            self.tether.search(cx);
        }
    }

    fn on_answer(&mut self, cx: &mut Context, body: ToReference) {
        let (mut line, side) = self.split(cx);
        match (side, body) {
            (Side::Writer(outbox), ToReference::Receipt { saved, released, ending }) => {
                outbox.on_receipt(&mut line, saved, released);
                // One in a message keeps its seat, and so the inbox, or its receiver would find
                // nobody to say how the stream ended.
                let in_use = line.tether.epoch().keeper == Keeper::Owner || outbox.is_closing();
                if let Some(ending) = ending.filter(|_| in_use) {
                    self.leave(cx, ending);
                }
            }
            (Side::Writer(outbox), ToReference::Declined { number }) => {
                outbox.on_declined(&mut line, number);
            }
            (Side::Writer(outbox), ToReference::Resume) => outbox.on_resume(&mut line),
            (Side::Reader(intake), ToReference::Wake) => intake.on_wake(&mut line),
            (Side::Reader(intake), ToReference::Granted { number, grant, more }) => {
                intake.on_granted(&mut line, number, grant, more);
            }
            (Side::Reader(intake), ToReference::TurnedDown { number }) => {
                intake.on_turned_down(&mut line, number);
            }
            (Side::Reader(intake), ToReference::Finished(losses)) => intake.on_finished(losses),
            (Side::Reader(intake), ToReference::Notice(losses)) => intake.on_notice(losses),
            _ => {} // Meant for the other kind of reference.
        }
    }

    fn leave(&mut self, cx: &mut Context, ending: Ending) {
        self.tether.send(cx, ToInbox::Leave { seen: 0 });
        self.end(cx, ending);
    }

    fn end(&mut self, cx: &mut Context, ending: Ending) {
        if self.tether.ending().is_some() {
            return;
        }
        // An opening that was given up halfway wrote nothing, so its close has nothing to be in doubt about.
        let ending =
            if self.is_closing() && !self.tether.is_seated() { Ending::Broken } else { ending };
        self.tether.end(cx, ending);
        self.forewarned = None;
        match self.split(cx) {
            (mut line, Side::Writer(outbox)) => outbox.fail(&mut line, ending),
            (mut line, Side::Reader(intake)) => intake.fail(&mut line),
        }
    }

    fn is_closing(&self) -> bool {
        match &self.side {
            Side::Writer(outbox) => outbox.is_closing(),
            Side::Reader(intake) => intake.is_closing(),
        }
    }

    fn split<'a>(&'a mut self, cx: &'a mut Context) -> (Line<'a>, &'a mut Side) {
        (
            Line { cx, tether: &self.tether, owner: self.owner, account: self.account },
            &mut self.side,
        )
    }
}
