//! One hosted process: its program, what the host knows about it, and its form in transit.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use driftline_core::{CallId, MoveId, NodeId, Overlap};
use serde::{Deserialize, Serialize};

use super::books::Entry;
use crate::cgroup::Lease;
use crate::control::{Asker, JobId, Pin};
use crate::program::{Anchor, Launch, Program, Programs, Way, is_real};
use crate::users::{Owner, REASON_CHARS_MAX, Who, visible};
use driftline_core::admission::Class;

const HISTORY_BYTES_MAX: usize = 1 << 20;

pub(super) struct Process {
    pub passport: Passport,
    pub body: Body,
    pub frozen: Option<MoveId>,
    /// The move that waits for it to save or restore itself.
    pub owes: Option<MoveId>,
    /// The move that waits for it, or for its counterpart, to say that the freeze may come.
    pub approach: Option<MoveId>,
    /// The target of its latest move from here, with its name.
    pub bound_for: Option<(NodeId, Option<String>)>,
    /// The name of the node that sent it here.
    pub came_from: Option<String>,
    /// It was made from a `Launch`.
    pub has_been_launched: bool,
    pub timers: BTreeMap<u64, Instant>,
    /// What came for it while it could not run.
    pub parked: Vec<Wake>,
    /// Children that are pinned, by the call that spawns them.
    pub pinned_spawns: BTreeMap<CallId, (String, Box<dyn Program>)>,
    /// Its number in the poll set, once it watches a socket.
    pub watch: Option<usize>,
    /// Who waits to hear that it is open for business.
    pub opener: Option<Asker>,
    /// It counts against its user's quota.
    pub has_place: bool,
    /// So do the children of these calls.
    pub kept_places: BTreeSet<CallId>,
    /// One more is kept for its next spawn.
    pub has_reserved_place: bool,
    /// For the programs of the operating system that it starts.
    pub cgroup: OnceCell<Arc<Lease>>,
    pub books: Entry,
    /// Why its last move from here was refused, unless that says nothing of the next.
    pub refusal: Option<Pin>,
}

pub(super) enum Body {
    /// It is being placed, and is no more than its arguments until it gets there.
    Unborn(Bytes),
    Alive(Box<dyn Program>),
}

/// The host's part of the state that travels.
#[derive(Serialize, Deserialize)]
pub(super) struct Passport {
    pub owner: Rc<Owner>,
    pub shared_with: Box<[Who]>,
    /// The nodes that have sent it or an ancestor of it on, any of which could have tampered with it.
    /// Each receiver adds its sender, so a node can strike others off but not itself.
    pub came_through: Vec<String>,
    pub kind: String,
    pub command: String,
    pub moves: u32,
    pub started: bool,
    /// The move is a trial, which the target is to call off once it has restored the process.
    pub is_on_trial: bool,
    pub calls_made: u64,
    pub exit: Option<CallId>,
    pub spawns: BTreeMap<CallId, (Launch, Option<NodeId>)>,
}

/// A reason to run a program, other than a completion.
pub(super) enum Wake {
    Timer(u64),
    Ready,
    Message(Asker, Bytes),
    Kill(Option<Asker>),
}

impl Passport {
    fn new(owner: Rc<Owner>, kind: String, command: String) -> Self {
        let (shared_with, moves, started, calls_made, exit, spawns) = Default::default();
        Self {
            came_through: owner.peer().map(String::from).into_iter().collect(),
            owner,
            shared_with,
            kind,
            command,
            moves,
            started,
            is_on_trial: false,
            calls_made,
            exit,
            spawns,
        }
    }

    /// One of the operating system's, that is.
    pub fn stands_for_a_program(&self) -> bool {
        is_real(&self.kind)
    }

    pub fn has_come_through(&self, node: &str) -> bool {
        self.came_through.iter().any(|it| it.eq_ignore_ascii_case(node))
    }
}

impl Process {
    pub fn new(passport: Passport, body: Body) -> Self {
        Self {
            has_been_launched: matches!(body, Body::Unborn(_)),
            came_from: None,
            passport,
            body,
            frozen: None,
            owes: None,
            approach: None,
            bound_for: None,
            timers: BTreeMap::new(),
            parked: Vec::new(),
            pinned_spawns: BTreeMap::new(),
            kept_places: BTreeSet::new(),
            watch: None,
            opener: None,
            has_place: false,
            has_reserved_place: false,
            cgroup: OnceCell::new(),
            books: Entry::new(),
            refusal: None,
        }
    }

    pub fn unborn(owner: Rc<Owner>, Launch { kind, command, arguments }: Launch) -> Self {
        Self::new(Passport::new(owner, kind, command), Body::Unborn(arguments))
    }

    pub fn pinned(owner: Rc<Owner>, command: String, program: Box<dyn Program>) -> Self {
        Self::new(Passport::new(owner, program.kind().to_owned(), command), Body::Alive(program))
    }

    pub fn can_run(&self) -> bool {
        self.frozen.is_none() && self.passport.started
    }

    pub fn can_take(&self, wake: &Wake) -> bool {
        let is_fetched =
            || self.bound_for.is_some() && matches!(&self.body, Body::Alive(it) if it.is_fetched());
        let is_own = matches!(wake, Wake::Timer(_) | Wake::Ready);
        self.can_run() || ((self.owes.is_some() || is_fetched()) && is_own)
    }

    /// It is to be killed as soon as it is known not to have moved.
    pub fn is_doomed(&self) -> bool {
        self.parked.iter().any(|wake| matches!(wake, Wake::Kill(_)))
    }

    pub fn pid(&self) -> Option<u32> {
        match &self.body {
            Body::Alive(program) => program.pid(),
            Body::Unborn(_) => None,
        }
    }

    pub fn job_id(&self) -> Option<JobId> {
        match &self.body {
            Body::Alive(program) => program.job_id(),
            Body::Unborn(_) => None,
        }
    }

    pub fn way(&self) -> Option<&Way> {
        match &self.body {
            Body::Alive(program) => program.way(),
            Body::Unborn(_) => None,
        }
    }

    pub fn service(&self) -> Option<&str> {
        let Body::Alive(program) = &self.body else { return None };
        program.service()
    }

    pub fn anchor(&self) -> Option<Anchor> {
        match &self.body {
            Body::Alive(program) => program.anchor(),
            Body::Unborn(_) => None,
        }
    }

    pub fn class(&self) -> Class {
        match self.anchor() {
            Some(Anchor::Connection) => Class::Connection,
            _ => Class::Program,
        }
    }

    /// Makes its program, if that is still to do.
    pub fn bear(&mut self, programs: &Programs) -> Result<(), String> {
        if let Body::Unborn(arguments) = &self.body {
            self.body = Body::Alive(programs.launch(&self.passport.kind, arguments.clone())?);
        }
        Ok(())
    }

    pub fn overlap(&self) -> Overlap {
        match &self.body {
            Body::Alive(it) if self.passport.started && it.approaches() => Overlap::Start,
            Body::Alive(it) if it.is_restored_at_once() => Overlap::Seal,
            _ => Overlap::None,
        }
    }

    pub fn save(&self) -> Result<Bytes, String> {
        let mut state =
            driftline_codec::encode(&self.passport).map_err(|error| error.to_string())?;
        match &self.body {
            Body::Unborn(arguments) => state.extend_from_slice(arguments),
            Body::Alive(program) => program.save(&mut state)?,
        }
        Ok(state.into())
    }

    /// `own` is the program's part of the state.
    pub fn restore(passport: Passport, own: Bytes, programs: &Programs) -> Result<Self, String> {
        programs.check_travels(&passport.kind)?;
        let program = if passport.started {
            programs.restore(&passport.kind, own)?
        } else {
            programs.launch(&passport.kind, own)?
        };
        Ok(Self { has_been_launched: true, ..Self::new(passport, Body::Alive(program)) })
    }
}

impl Passport {
    /// Returns the program's part of the state as well.
    pub fn read(state: &Bytes) -> Result<(Self, Bytes), String> {
        let (mut passport, rest): (Passport, _) = driftline_codec::take(state)
            .map_err(|error| format!("its state is malformed: {error}"))?;
        if passport.calls_made > u64::MAX / 2 {
            return Err("its state is malformed: no process makes so many calls".to_owned());
        }
        if passport.came_through.iter().map(|it| it.len() + 1).sum::<usize>() > HISTORY_BYTES_MAX {
            return Err("it has been through too many nodes".to_owned());
        }
        // Administrators see these on their terminals.
        for text in passport.came_through.iter_mut().chain([&mut passport.command]) {
            *text = visible(text, REASON_CHARS_MAX);
        }
        passport.moves = passport.moves.saturating_add(passport.started.into());
        Ok((passport, state.slice_ref(rest)))
    }
}

impl Wake {
    pub fn asker(&self) -> Option<Asker> {
        match self {
            Self::Message(asker, _) => Some(*asker),
            Self::Kill(asker) => *asker,
            Self::Timer(_) | Self::Ready => None,
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Message(_, message) = self { message.len() } else { 0 }
    }
}
