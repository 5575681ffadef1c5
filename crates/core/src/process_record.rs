//! All that a node knows of a process. It is plain data, because it travels in a move.

use serde::{Deserialize, Serialize};

use crate::budget::{Account, Held};
use crate::call::{Call, CallError, CallId, Descriptor, Direction, Interest, Reply, Request};
use crate::id::{ListenerId, ReferenceId};
use crate::stream::Listener;
use crate::time::Time;
use crate::vec_map::VecMap;
use crate::waiters::{CALLS_WITHOUT_INDEX_MAX, Waiters};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    pub account: Account,
    pub descriptors: VecMap<Descriptor, Description>,
    next_descriptor: u64,
    pub calls: VecMap<CallId, Pending>,
    pub hold: Hold,
    /// Calls that are to be made once the move is over, on whichever node.
    pub parked: Vec<Parked>,
    /// Completions that came after the state was saved.
    pub mailbox: Vec<(CallId, Result<Reply, CallError>)>,
    pub exit: Option<Box<Exit>>,
    /// See `Input::Thread`. A process that has moved has new ones.
    #[serde(skip)]
    pub thread: u32,
    /// More than one has read or written.
    #[serde(skip)]
    pub has_threads: bool,
    #[serde(skip)]
    pub waiters: Option<Box<Waiters>>,
}

/// What a descriptor stands for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Description {
    Stream { reader: Option<ReferenceId>, writer: Option<ReferenceId> },
    Listener(Box<Listener>),
}

impl Description {
    pub fn of(halves: impl IntoIterator<Item = (Direction, ReferenceId)>) -> Self {
        let (mut reader, mut writer) = (None, None);
        for (direction, id) in halves {
            *(if direction == Direction::Read { &mut reader } else { &mut writer }) = Some(id);
        }
        Self::Stream { reader, writer }
    }

    pub fn half(&self, direction: Direction) -> Option<ReferenceId> {
        match (self, direction) {
            (Self::Stream { reader, .. }, Direction::Read) => *reader,
            (Self::Stream { writer, .. }, Direction::Write) => *writer,
            (Self::Listener(_), _) => None,
        }
    }

    pub fn take_half(&mut self, direction: Direction) -> Option<ReferenceId> {
        match (self, direction) {
            (Self::Stream { reader, .. }, Direction::Read) => reader.take(),
            (Self::Stream { writer, .. }, Direction::Write) => writer.take(),
            (Self::Listener(_), _) => None,
        }
    }

    pub fn halves(&self) -> impl Iterator<Item = ReferenceId> + use<> {
        [self.half(Direction::Read), self.half(Direction::Write)].into_iter().flatten()
    }

    pub fn listener(&self) -> Option<&Listener> {
        if let Self::Listener(listener) = self { Some(listener) } else { None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Parked {
    pub call: Call,
    pub made: Time,
}

/// How far a move has got hold of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Hold {
    #[default]
    Free,
    /// It runs, but starts nothing that could not be sealed halfway.
    Quieting,
    Frozen,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Exit {
    pub call: CallId,
    pub error: Option<CallError>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub task: Task,
    /// When it runs out of time, and whether it had none to begin with.
    pub deadline: Option<(Time, bool)>,
    /// It has run out of time, and fails with this unless an exchange that it began succeeds.
    pub expiry: Option<Box<CallError>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Task {
    /// A read or a write.
    Transfer(ReferenceId),
    /// Waits for this many references.
    Closing {
        remaining: u32,
        error: Option<Box<CallError>>,
    },
    /// Waits until the descriptor's references have seats.
    Duplicating(Descriptor),
    Wait(Vec<(Descriptor, Interest)>),
    Accept(Descriptor, ListenerId),
    Opening(Box<Opening>),
}

impl Task {
    /// Whether it is looked at again when its process is stirred.
    pub fn waits(&self) -> bool {
        matches!(self, Self::Wait(_) | Self::Duplicating(_) | Self::Opening(_))
    }
}

/// A call that starts from a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Opening {
    pub request: Request,
    pub stage: Stage,
    pub started: Time,
    /// By how much `started` has been put off, for nodes that were only slow.
    pub excused: std::time::Duration,
    /// When it last asked the arbiter, or a node for a seat.
    pub asked: Option<Time>,
    /// The arbiter has failed to answer it in time, so the names there may be out of date.
    pub unanswered: bool,
    /// A fault has held it up, so it has no time left to wait for the loss of a keeper.
    pub has_met_fault: bool,
    /// What a connection last found its name to stand for. Its next node may not be able to ask.
    pub known: Option<Listener>,
    /// That was only what its node remembered, so the name may have been another's all along.
    pub is_remembered: bool,
    /// What it proposed in the tries that went unanswered, and from where. Each may have taken effect.
    pub strays: Vec<(crate::arbiter::Binding, crate::id::NodeId)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It starts, or starts again, at this time.
    Due(Time),
    Asking(crate::arbiter::QueryId),
    /// Waits for a seat at a named inbox, or to be counted among the keepers of a listener's name.
    Joining(Descriptor),
    /// Waits in a listener's backlog.
    Connecting(ListenerId),
    /// Has been granted to a sharer, whose node has the last word.
    Granted(Descriptor),
}

impl Process {
    pub fn of(account: Account) -> Self {
        Self { account, ..Self::default() }
    }

    pub fn prefetch(&self) {
        driftline_locality::prefetch(self);
        self.calls.prefetch();
        self.descriptors.prefetch();
    }

    pub fn add(&mut self, description: Description) -> Descriptor {
        let descriptor = Descriptor(self.next_descriptor);
        self.next_descriptor = self.next_descriptor.wrapping_add(1);
        self.descriptors.insert(descriptor, description);
        descriptor
    }

    pub fn description(&self, descriptor: Descriptor) -> Result<&Description, CallError> {
        self.descriptors.get(descriptor).ok_or(CallError::BadDescriptor(descriptor))
    }

    /// What it counts for against its account, besides its references.
    pub fn held(&self) -> Held {
        Held::references(self.descriptors.values().filter_map(Description::listener).count() as u64)
    }

    /// Builds or drops the index, as the number of calls requires. It is built from the descriptors, so this
    /// is due before one of them loses a reference whose waits are then to be found.
    pub fn index_waits(&mut self) {
        if self.calls.len() <= CALLS_WITHOUT_INDEX_MAX {
            self.waiters = None;
        } else if self.waiters.is_none() {
            let entries = self.calls.iter().flat_map(|(call, _)| self.awaited_by(call));
            self.waiters = Some(Box::new(entries.collect()));
        }
    }

    /// Due when a call has begun, or has come to wait for another descriptor.
    pub fn note_wait(&mut self, call: CallId) {
        let mut waiters = self.waiters.take().filter(|it| !it.is_outdated(self.calls.len()));
        waiters.iter_mut().for_each(|it| it.add(self.awaited_by(call)));
        self.waiters = waiters;
    }

    /// The entries of a call for `Waiters`.
    fn awaited_by(&self, call: CallId) -> impl Iterator<Item = (ReferenceId, CallId)> {
        let (interests, to_give) = match self.calls.get(call).map(|pending| &pending.task) {
            Some(Task::Wait(interests)) => (&interests[..], None),
            Some(&Task::Duplicating(descriptor)) => (&[][..], Some(descriptor)),
            Some(Task::Opening(opening))
                if let Stage::Joining(descriptor) | Stage::Granted(descriptor) = opening.stage =>
            {
                (&[][..], Some(descriptor))
            }
            _ => (&[][..], None),
        };
        let descriptors = interests.iter().map(|it| it.0).chain(to_give);
        let descriptions = descriptors.filter_map(|it| self.descriptors.get(it));
        descriptions.flat_map(Description::halves).map(move |reference| (reference, call))
    }

    pub fn is_frozen(&self) -> bool {
        self.hold == Hold::Frozen
    }

    pub fn is_exiting(&self) -> bool {
        self.exit.is_some()
    }

    /// Counts the time from `since` to `now` against its openings, which owe an answer within five seconds,
    /// and against the parked calls, which may be openings.
    pub fn age_openings(&mut self, since: Time, now: Time) {
        for pending in self.calls.values_mut() {
            if let Task::Opening(opening) = &mut pending.task {
                opening.started = opening.started.rebased(now, since);
            }
        }
        self.parked.iter_mut().for_each(|parked| parked.made = parked.made.rebased(now, since));
    }

    /// Puts its calls' times on another clock. In a move they count from the seal, as if no time
    /// passed on the way: a call may run out of time late, but never early.
    pub fn rebase(&mut self, from: Time, to: Time) {
        self.parked.iter_mut().for_each(|parked| parked.made = parked.made.rebased(from, to));
        for pending in self.calls.values_mut() {
            pending.deadline.iter_mut().for_each(|(time, _)| *time = time.rebased(from, to));
            if let Task::Opening(opening) = &mut pending.task {
                opening.started = opening.started.rebased(from, to);
                opening.asked = opening.asked.map(|asked| asked.rebased(from, to));
                if !matches!(opening.stage, Stage::Joining(_)) {
                    opening.stage = Stage::Due(to);
                }
            }
        }
    }

    /// Calls are made in order, so once one is parked all are.
    pub fn must_park(&self, request: &Request) -> bool {
        match self.hold {
            Hold::Free => false,
            Hold::Quieting => !self.parked.is_empty() || !is_sealable(request),
            Hold::Frozen => true,
        }
    }
}

/// Whether the call can be carried to another node at any point of its progress.
fn is_sealable(request: &Request) -> bool {
    match request {
        Request::Write { pass, .. } => pass.is_empty(),
        Request::Duplicate(_)
        | Request::OpenFifo { .. }
        | Request::JoinFifo { .. }
        | Request::BindDatagram { .. }
        | Request::Listen { .. }
        | Request::JoinListener { .. } => false,
        _ => true,
    }
}

pub fn can_expire(request: &Request) -> bool {
    use Request::*;
    matches!(
        request,
        Read { .. }
            | ReadAt { .. }
            | Borrow { .. }
            | BorrowBytes { .. }
            | Write { .. }
            | Accept(_)
            | Connect { .. }
            | Wait(_)
    )
}
