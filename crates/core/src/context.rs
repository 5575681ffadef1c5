//! What every part of a node shares: the clock, the peers, the budget, and the ways to cause things.
//!
//! Parts never call back into each other. They leave an `Event`, which the node routes once the
//! current handler has returned. A message to this node is such an event, so a stream whose ends are
//! both here runs the same code as any other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::arbiter::{Era, Query, QueryId, Question};
use crate::buddies::Buddies;
use crate::budget::Budget;
use crate::call::{CallError, CallId, Framing, Reply};
use crate::directory::Reach;
use crate::driver::Effect;
use crate::id::{InboxId, Mint, NodeId, ProcessId, ReferenceId};
use crate::limits::{BEAT, HURRY, Limits, RETRY, ms};
use crate::marks::{Mark, Marks};
use crate::names::Name;
use crate::peers::Peers;
use crate::roster::{Duty, Roster};
use crate::time::Time;
use crate::wire::{Address, Ending, Frame, Keeper, Message, Parcel, Party, ToReference};

pub(crate) struct Context {
    pub id: NodeId,
    pub now: Time,
    pub limits: Limits,
    pub budget: Budget,
    pub era: Era,
    pub roster: Roster,
    /// This node's own, which the roster shows only later.
    pub duty: Duty,
    pub mint: Mint,
    pub peers: Peers,
    pub buddies: Buddies,
    pub marks: Marks,
    pub effects: Vec<Effect>,
    pub events: VecDeque<Event>,
    /// The processes for which an `Event::Stirred` is waiting.
    pub stirred: BTreeSet<ProcessId>,
    pub next_tick: Time,
    pub ticked: Time,
    askers: BTreeMap<QueryId, Asker>,
    /// When this node last came out of a pause.
    awake_since: Time,
    /// The first and the latest of the last run of `Input::Behind`.
    behind: (Time, Time),
}

/// A call in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Caller {
    pub process: ProcessId,
    pub call: CallId,
}

pub(crate) enum Event {
    Message(Message),
    /// A reference has given up on an answer from this node.
    Unanswered(NodeId),

    /// A reference has finished its part of a call.
    Done(Caller, Result<Reply, CallError>),
    Read {
        caller: Caller,
        chunks: Vec<Bytes>,
        parcels: Vec<Parcel>,
    },
    /// Something that the process waits for may have come about.
    Stirred(ProcessId),
    /// An accept or a connect has its socket. This node is to hold `reads`.
    Connected {
        caller: Caller,
        framing: Framing,
        reads: InboxId,
        writes: InboxId,
    },
    /// The claim made for an accept came to nothing.
    Unclaimed(Caller),
    /// With the start of its countdown.
    ConnectionRefused(Caller, Time),

    /// A duplicate has its seat, or never will.
    Born {
        child: ReferenceId,
        hint: Address,
        in_touch: Time,
        ending: Option<Ending>,
    },
    /// A holder has taken this reference's seat away, and may be gone by the time that it asks.
    SeatGone(ReferenceId),
    Custody(Parcel, Keeper, Custody),
    /// A reader that this node carries in a message is to tell its inbox how deep it lies.
    Nested(ReferenceId, u8),
    KeepName(Name),
    ReleaseName(Name, Parting),
    Publish(InboxId, Address, Reach),
    Lookup(InboxId, Reach),
}

/// A change in who keeps a parcel's references attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Custody {
    Begins,
    /// Another keeper takes over.
    Passes,
    /// The message was dropped, so they close.
    Ends,
    /// The message went, or may have gone, to a node that was lost. So are they, unless it has attached them.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Parting {
    ForGood,
    /// Another node is taking over, and there must be no moment at which neither has it.
    ToSuccessor,
}

/// Who is waiting for the arbiter.
pub(crate) enum Asker {
    Inbox(InboxId, Question),
    Name(Name),
    /// With the name that it proposed, if any.
    Opening(Caller, Option<Name>),
}

impl Context {
    pub fn new(now: Time, id: NodeId, limits: Limits, era: Era) -> Self {
        Self {
            id,
            now,
            limits,
            budget: Budget::new(&limits),
            era,
            roster: Roster::default(),
            duty: Duty::Open,
            mint: Mint::new(id),
            peers: Peers::default(),
            buddies: Buddies::default(),
            marks: Marks::default(),
            effects: Vec::new(),
            events: VecDeque::new(),
            stirred: BTreeSet::new(),
            next_tick: now + BEAT,
            ticked: now,
            askers: BTreeMap::new(),
            awake_since: Time::LONG_AGO,
            behind: (Time::LONG_AGO, Time::LONG_AGO),
        }
    }

    pub fn advance_to(&mut self, now: Time) {
        self.now = self.now.max(now);
        if self.now.since(self.next_tick) > BEAT {
            self.awake_since = self.now;
        }
    }

    /// False just after a pause, when silence is more likely this node's own doing than a peer's.
    pub fn may_suspect(&self) -> bool {
        self.now.since(self.awake_since) > ms(300)
    }

    /// False after a pause, until a tick has seen what ran out of time in it. Until then, whatever
    /// this node handed to another would look as if it were still in touch.
    pub fn has_caught_up(&self) -> bool {
        self.ticked >= self.awake_since
    }

    /// A node wakes from every pause to a queue. Only one that stays behind has countdowns wait for
    /// it, since each that does starts afresh.
    pub fn note_behind(&mut self) {
        let (first, latest) = self.behind;
        let first = if self.now.since(latest) < ms(1_400) { first } else { self.now };
        self.behind = (first, self.now);
        if self.now.since(first) >= ms(300) {
            self.peers.note_behind(self.now);
        }
    }

    pub fn tick_by(&mut self, time: Time) {
        self.next_tick = self.next_tick.min(time);
    }

    /// A strained node would spend all its time on ticks, so it keeps to the beat.
    pub fn hurry(&mut self) {
        if !self.peers.is_strained(self.now) {
            self.tick_by(self.now + HURRY);
        }
    }

    pub fn mark(&mut self, mark: Mark) {
        self.marks.hit(mark);
    }

    pub fn raise(&mut self, event: Event) {
        self.events.push_back(event);
    }

    /// Each stirring looks over all that the process waits for, so its streams share one.
    pub fn stir(&mut self, process: ProcessId) {
        if self.stirred.insert(process) {
            self.raise(Event::Stirred(process));
        }
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.id {
            return self.raise(Event::Message(message));
        }
        self.peers.before_frame(self.now, to, &mut self.effects);
        self.effects.push(Effect::Send { to, frame: Frame(message) });
    }

    pub fn tell(&mut self, node: NodeId, inbox: InboxId, to: Party, body: ToReference) {
        self.send(node, Message::ToReference { inbox, to, body });
    }

    pub fn ask(&mut self, asker: Asker, query: Query) -> QueryId {
        let id = QueryId(self.mint.serial());
        self.askers.insert(id, asker);
        self.effects.push(Effect::Query { id, query });
        id
    }

    pub fn take_asker(&mut self, query: QueryId) -> Option<Asker> {
        self.askers.remove(&query)
    }

    /// Whether the arbiter has yet to say that it counts this node among the name's keepers, or not.
    pub fn is_asking_about(&self, name: &Name) -> bool {
        self.askers.values().any(|asker| matches!(asker, Asker::Name(asked) if asked == name))
    }

    pub fn queries(&self) -> usize {
        self.askers.len()
    }

    /// Keeps signs of life going with `node` until after the next census.
    pub fn watch(&mut self, node: NodeId, keen: bool) {
        if node != self.id {
            self.peers.watch(self.now, node, keen);
        }
    }

    /// Asks `node` for a sign of life over the link.
    pub fn probe(&mut self, node: NodeId) {
        if node != self.id {
            self.peers.probe(self.now, node, &mut self.effects);
        }
    }

    /// Like `probe`, unless that has just been done.
    pub fn chase(&mut self, node: NodeId) {
        if node != self.id {
            self.peers.chase(self.now, node, &mut self.effects);
        }
    }

    /// The latest time at which both directions to `node` are known to have worked.
    pub fn in_touch(&self, node: NodeId) -> Time {
        if node == self.id { self.now } else { self.peers.in_touch(node) }
    }

    /// When the wait for an answer from `node` counts as having begun, if it began at `since`.
    ///
    /// A busy node is not a dead one. While either is behind on its links, the answer may be sitting
    /// in a queue, so only the signs of life can say that it will not come.
    pub fn waiting_since(&self, node: NodeId, since: Time) -> Time {
        if self.peers.is_congested(self.now, node) { since.max(self.in_touch(node)) } else { since }
    }

    /// How long to leave between tries that concern `node`. They only add to a queue that is long.
    pub fn retry_period(&self, node: NodeId) -> Duration {
        if self.peers.is_congested(self.now, node) { 5 * RETRY } else { RETRY }
    }

    /// `time`, which `node` sent, on this node's clock.
    pub fn local(&self, node: NodeId, time: Time) -> Time {
        self.peers.skew(node).apply(time).min(self.now)
    }

    pub fn suspects(&self, node: NodeId) -> bool {
        self.peers.is_suspected(node)
    }
}
