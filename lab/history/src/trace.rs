//! Picks out of a history the events that tell the story of one stream, or of one process's streams.

use std::io::Write;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, io};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::call::{Endpoint, Opened, Reply, Request};
use crate::event::{Event, Placement, Role, What};
use crate::file::{FileError, read_files};
use crate::id::{Descriptor, Node, ProcessId, StreamId};

/// It is written as the evidence and the dump name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Stream(StreamId),
    Process(ProcessId),
}

type Hold = (ProcessId, Descriptor);

/// What each descriptor of each process referred to.
#[derive(Default)]
struct Holds {
    streams: FxHashMap<Hold, [Option<StreamId>; 2]>,
    /// What each spawn in progress gives away.
    gifts: FxHashMap<(ProcessId, u64), Vec<Descriptor>>,
}

/// The events of one subject.
#[derive(Default)]
struct Story {
    streams: FxHashSet<StreamId>,
    holds: FxHashSet<Hold>,
    processes: FxHashSet<ProcessId>,
    /// The calls in the story that have not returned.
    calls: FxHashSet<(ProcessId, u64)>,
    /// Where any of it has happened so far.
    nodes: FxHashSet<Node>,
    /// Each node's latest overload among the events.
    overloads: FxHashMap<Node, usize>,
    events: Vec<Event>,
}

/// For each subject, prints its title and then: the calls on its streams, where their copies were, the
/// moves and ends of the processes that held them, the overloads of their nodes, and every fault.
pub fn trace(
    paths: &[PathBuf],
    titled: &[(Subject, String)],
    out: &mut impl Write,
) -> Result<(), FileError> {
    let mut holds = Holds::default();
    read_files(paths, |event| holds.observe(event.what))?;
    let mut stories: Vec<_> = titled.iter().map(|&(subject, _)| holds.story(subject)).collect();
    read_files(paths, |event| stories.iter_mut().for_each(|story| story.observe(&event)))?;
    stories.iter_mut().for_each(|story| story.events.sort_by_key(|event| event.at));
    let mut print = || -> io::Result<()> {
        for ((subject, title), story) in titled.iter().zip(&stories) {
            writeln!(out, "== {title}")?;
            if story.processes.is_empty() {
                writeln!(out, "the history does not have {subject} with any stream")?;
                continue;
            }
            story.events.iter().try_for_each(|event| writeln!(out, "{event}"))?;
        }
        out.flush()
    };
    print().map_err(|source| FileError::Io { path: "the output".into(), source })
}

impl Holds {
    fn observe(&mut self, what: What) {
        match what {
            What::Call { process, call, request: Request::Spawn { give }, .. } => {
                self.gifts.insert((process, call), give);
            }
            What::Return { process, call, result: Ok(Reply::Spawned(child)) } => {
                for (own, given) in
                    (0..).zip(self.gifts.remove(&(process, call)).unwrap_or_default())
                {
                    if let Some(&streams) = self.streams.get(&(process, given)) {
                        self.streams.insert((child, Descriptor(own)), streams);
                    }
                }
            }
            What::Return { process, result: Ok(reply), .. } => {
                for &Opened { descriptor, endpoint } in opened_by(&reply) {
                    if let Endpoint::Stream { reads, writes } = endpoint {
                        self.streams.insert((process, descriptor), [reads, writes]);
                    }
                }
            }
            _ => {}
        }
    }

    fn story(&self, subject: Subject) -> Story {
        let streams: FxHashSet<_> = match subject {
            Subject::Stream(stream) => FxHashSet::from_iter([stream]),
            Subject::Process(process) => {
                let own = self.streams.iter().filter(|((holder, _), _)| *holder == process);
                own.flat_map(|(_, streams)| streams).flatten().copied().collect()
            }
        };
        let wanted =
            |of: &[Option<StreamId>; 2]| of.iter().flatten().any(|it| streams.contains(it));
        let holds = self.streams.iter().filter(|(_, of)| wanted(of)).map(|(&hold, _)| hold);
        let holds: FxHashSet<_> = holds.collect();
        let processes = holds.iter().map(|&(process, _)| process).collect();
        Story { streams, holds, processes, ..Story::default() }
    }
}

impl Story {
    fn observe(&mut self, event: &Event) {
        if !self.has(&event.what) {
            return;
        }
        if let What::Overloaded { node, since } = event.what {
            // An overload is recorded piece by piece, and told once, at its end.
            match self.overloads.get(&node).map(|&latest| &mut self.events[latest]) {
                Some(latest) if since <= latest.at => return latest.at = event.at,
                _ => drop(self.overloads.insert(node, self.events.len())),
            }
        }
        self.nodes.insert(event.node);
        self.events.push(event.clone());
    }

    fn has(&mut self, what: &What) -> bool {
        match what {
            What::Call { process, call, request, .. } => {
                let held = |it: &Descriptor| self.holds.contains(&(*process, *it));
                let has = self.processes.contains(process)
                    && (*request == Request::Exit || used_by(request).iter().any(held));
                has && self.calls.insert((*process, *call))
            }
            What::Return { process, call, result } => {
                let held = |it: &Opened| self.holds.contains(&(*process, it.descriptor));
                self.processes.contains(process)
                    && (self.calls.remove(&(*process, *call))
                        || result.iter().flat_map(opened_by).any(held))
            }
            What::Cancel { process, call } => self.calls.contains(&(*process, *call)),
            What::Label { process, .. }
            | What::Killed { process }
            | What::MoveAsked { process, .. }
            | What::MoveStep { process, .. }
            | What::MoveEnded { process, .. } => self.processes.contains(process),
            What::Placement(Placement::Recruits { stream, .. }) => self.streams.contains(stream),
            What::Placement(Placement::Took(role) | Placement::Left(role)) => match role {
                Role::Holder(it) | Role::Standby(it) | Role::Mirror(it) => {
                    self.streams.contains(it)
                }
                Role::Keeper(_) | Role::Matchmaker(_) => false,
            },
            What::Overloaded { node, .. } | What::Unrecorded { node, .. } => {
                self.nodes.contains(node)
            }
            What::Struck { .. } | What::Healed { .. } | What::Finished { .. } => true,
            What::ArbiterMember(_) | What::Zone(..) | What::Skew(_) | What::GiveUp(_) => false,
        }
    }
}

fn opened_by(reply: &Reply) -> impl Iterator<Item = &Opened> {
    let (pair, passed) = match reply {
        Reply::Opened(one) => ([Some(one), None], &[][..]),
        Reply::Pair(one, other) => ([Some(one), Some(other)], &[][..]),
        Reply::Data { passed, .. } => ([None; 2], &passed[..]),
        _ => ([None; 2], &[][..]),
    };
    pair.into_iter().flatten().chain(passed)
}

fn used_by(request: &Request) -> Vec<Descriptor> {
    match request {
        Request::Duplicate(it)
        | Request::Read { from: it, .. }
        | Request::Borrow { from: it, .. }
        | Request::Recover(it)
        | Request::Shutdown(it, _)
        | Request::Close(it)
        | Request::Status(it) => vec![*it],
        Request::Write { to, pass, .. } => [&[*to], &pass[..]].concat(),
        Request::Spawn { give } => give.clone(),
        Request::Wait(watched) => watched.iter().map(|&(it, _)| it).collect(),
        _ => Vec::new(),
    }
}

impl Subject {
    /// The first that a violation's evidence names.
    pub fn first_in(evidence: &str) -> Option<Self> {
        let words = evidence.split(|it: char| !it.is_ascii_alphanumeric() && it != '-');
        words.into_iter().find_map(|word| word.parse().ok())
    }
}

impl FromStr for Subject {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (kind, number) = name.split_at_checked(1)?;
            let (maker, serial) = number.split_once('-')?;
            let id = u64::from(u32::from_str_radix(maker, 16).ok()?) << 32
                | u64::from(serial.parse::<u32>().ok()?);
            match kind {
                "s" => Some(Self::Stream(StreamId(id))),
                "p" => Some(Self::Process(ProcessId(id))),
                _ => None,
            }
        };
        parse().ok_or("name a stream or a process as the evidence does, such as s1f-42 or p1f-7")
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stream(it) => write!(f, "{it:?}"),
            Self::Process(it) => write!(f, "{it:?}"),
        }
    }
}
