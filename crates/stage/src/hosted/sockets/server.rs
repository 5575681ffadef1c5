//! A program's share of a listener: borrowing connections from the doors, and giving back those that it does not accept.
//!
//! Nothing shows that a program wants a connection until one waits in its backlog. So the stage borrows a few ahead,
//! and the supervisor puts them there and says what becomes of each (`sockets/backlog`). A program that leaves one
//! waiting is lent no more, and the door recalls that one as soon as another worker has room (`door/loan`).

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_service::Membership;
use driftline_service::door::offer::Word;
use serde::{Deserialize, Serialize};

use super::allowance::Allowance;
use super::relay::Relay;
use super::table::Table;
use crate::Report;
use crate::hosted::turn::{DIAL, Turn};
use crate::protocol::leash::{Fate, RelayId, SocketOrder};

/// The most connections that are borrowed ahead, for a program that keeps emptying its backlog.
const WINDOW_MAX: usize = 16;
/// How long a worker that was too busy for a connection leaves the next to others, unless its program finishes with
/// one sooner. It is also how long the worker keeps a place for a door that has yet to make its offer.
const REST: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
pub(super) struct Server {
    listener: Descriptor,
    accepting: Option<CallId>,
    pub is_stopped: bool,
    pub is_listening: bool,
    has_told_listening: bool,
    loans: BTreeMap<RelayId, Loan>,
    /// How many connections may be on their way to the program.
    window: usize,
    failure: Option<String>,
    /// When the rest ends, and how many sockets the table had closed when it began.
    #[serde(skip)]
    rest: Option<(Instant, u64)>,
}

/// A connection that the program has yet to accept.
#[derive(Serialize, Deserialize)]
struct Loan {
    place: Place,
    /// The supervisor has been asked to take it out of the backlog.
    is_recalled: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Place {
    /// It is to be dialled once its door's offer has come, and counts against the window until this time.
    Expected(#[serde(skip)] Option<Instant>),
    Dialling,
    Waiting,
    /// See [`Fate`] for these two.
    Deferred,
    Overdue,
}

impl Server {
    pub fn new(listener: Descriptor) -> Self {
        Self {
            listener,
            accepting: None,
            is_stopped: false,
            is_listening: false,
            has_told_listening: false,
            loans: BTreeMap::new(),
            window: 1,
            failure: None,
            rest: None,
        }
    }

    pub fn is_accepting(&self) -> bool {
        self.accepting.is_some()
    }

    pub fn has_loans(&self) -> bool {
        !self.loans.is_empty()
    }

    /// Whether the supervisor has yet to hand over the far end of some connection.
    pub fn is_dialling(&self) -> bool {
        self.loans.values().any(|it| it.place == Place::Dialling)
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.accepting == Some(call)
    }

    pub fn completed(&mut self, result: Result<Reply, CallError>, table: &mut Table) {
        self.accepting = None;
        match result {
            Ok(Reply::Opened(opened)) => {
                let place = Place::Expected(Some(Instant::now() + REST));
                let id = table.insert(Relay::lent(opened.descriptor));
                self.loans.insert(id, Loan { place, is_recalled: false });
            }
            Err(error) if !error.may_be_retried() && error != CallError::Cancelled => {
                self.failure = Some(format!("its listener failed: {error}"));
            }
            _ => {}
        }
    }

    pub fn on_dialled(&mut self, id: RelayId) {
        self.loans.entry(id).and_modify(|it| it.place = Place::Waiting);
    }

    pub fn on_fate(&mut self, id: RelayId, fate: Fate, table: &mut Table) {
        let closed = table.closed;
        let relay = table.wake(id).filter(|it| it.is_lent());
        let Some((relay, loan)) = relay.zip(self.loans.get_mut(&id)) else { return };
        match fate {
            Fate::Deferred => loan.place = Place::Deferred,
            Fate::Overdue => {
                (*loan, self.window) = (Loan { place: Place::Overdue, is_recalled: false }, 1);
                relay.tell_door(Word::Overdue);
            }
            Fate::Accepted => relay.tell_door(Word::Accepted),
            Fate::Withdrawn => {
                relay.on_withdrawn();
                if loan.is_recalled {
                    self.rest = Some((Instant::now() + REST, closed));
                }
                loan.place = Place::Expected(None);
            }
            Fate::Undialled => {
                relay.turn_away();
                self.loans.remove(&id);
            }
        }
    }

    pub fn pump(&mut self, turn: &mut Turn, table: &mut Table, all: &Allowance) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), |why| Err(io::Error::other(why)))?;
        let now = Instant::now();
        if self.forget_accepted(table) {
            turn.line.on_served();
        }
        if self.loans.values().any(|it| it.place == Place::Overdue) {
            turn.line.service().into_iter().for_each(Membership::on_overdue);
        }
        if !self.is_listening && std::mem::take(&mut self.has_told_listening) {
            turn.line.service().into_iter().for_each(Membership::on_withdrawn);
        }
        self.pass_on(table, all, now);
        self.rest.take_if(|&mut (until, closed)| until <= now || closed != table.closed);
        let kept_until = |it: &Loan| match it.place {
            Place::Expected(until) => until.filter(|&it| it > now),
            _ => None,
        };
        let counts = |it: &&Loan| {
            matches!(it.place, Place::Dialling | Place::Waiting) || kept_until(it).is_some()
        };
        let is_busy =
            self.rest.is_some() || self.loans.values().any(|it| it.place == Place::Overdue);
        if !self.is_listening || self.is_stopped || is_busy {
            self.accepting.inspect(|&call| turn.cx.cancel(call));
        } else if self.accepting.is_none()
            && self.loans.values().filter(counts).count() < self.window
            && turn.may_call
        {
            self.accepting = Some(turn.cx.call(Request::Accept(self.listener)));
            if !std::mem::replace(&mut self.has_told_listening, true) {
                turn.line.tell(Report::Listening);
            }
        }
        let kept = self.loans.values().filter_map(kept_until).filter(|_| self.accepting.is_none());
        if let Some(at) = kept.chain(self.rest.map(|it| it.0)).min() {
            turn.cx.set_timer(DIAL, at);
        }
        Ok(())
    }

    /// Says whether there were any. A program that has emptied its backlog is lent twice as many at a time.
    fn forget_accepted(&mut self, table: &Table) -> bool {
        let before = self.loans.len();
        self.loans.retain(|id, _| table.relays.get(id).is_some_and(Relay::is_lent));
        let waits = |it: &Loan| matches!(it.place, Place::Waiting | Place::Overdue);
        if self.loans.len() < before && !self.loans.values().any(waits) {
            self.window = (2 * self.window).min(WINDOW_MAX);
        }
        self.loans.len() < before
    }

    /// Passes the doors' offers and recalls on to the supervisor.
    fn pass_on(&mut self, table: &mut Table, allowance: &Allowance, now: Instant) {
        let mut unwanted = Vec::new();
        for (&id, loan) in &mut self.loans {
            let Some(relay) = table.relays.get_mut(&id) else { continue };
            let is_recalled = self.is_stopped || relay.is_recalled();
            match (loan.place, relay.peers()) {
                (Place::Expected(_), _) if is_recalled || !self.is_listening => unwanted.push(id),
                (Place::Expected(_), None) | (Place::Dialling, _) => {}
                (Place::Expected(_), Some(peers)) => match allowance.admit() {
                    Ok(charge) => {
                        (relay.charge, loan.place) = (Some(charge), Place::Dialling);
                        table.orders.push(SocketOrder::DialPort { relay: id, peers });
                    }
                    Err(_) => {
                        unwanted.push(id);
                        self.rest = Some((now + REST, table.closed));
                    }
                },
                (Place::Waiting | Place::Deferred | Place::Overdue, _) => {
                    if is_recalled && !std::mem::replace(&mut loan.is_recalled, true) {
                        table.orders.push(SocketOrder::Recall { relay: id });
                    }
                }
            }
        }
        for id in unwanted {
            self.loans.remove(&id);
            table.wake(id).into_iter().for_each(Relay::give_back);
        }
    }
}
