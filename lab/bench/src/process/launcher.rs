//! A short-lived program that builds one instance as a shell would: it makes the streams, spawns
//! each process with its ends, and exits. The node places each child by a move.

use std::rc::Rc;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Framing, NodeId, Reply, Request};
use driftline_node::program::{Context, Launch, Program};
use serde::{Deserialize, Serialize};

use super::caller::{Caller, Calls};
use super::scribe::Scribe;
use super::{Brief, News, Part, decode, encode};

/// An instance's processes, in the order of their positions. Their parts say how they are joined.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blueprint {
    /// What `ps` shows before each process's position.
    pub name: String,
    pub children: Vec<(Brief, NodeId)>,
}

pub(super) struct Launcher {
    scribe: Rc<Scribe>,
    calls: Calls<Purpose>,
    blueprint: Blueprint,
    /// Each child's descriptors so far.
    gifts: Vec<Vec<Descriptor>>,
    spawning: bool,
    awaited: usize,
}

/// Children are named by position.
#[derive(Clone, Copy)]
enum Purpose {
    /// A pipe or a socket pair; the first end goes to `reader`.
    Join {
        reader: usize,
        writer: usize,
    },
    Share {
        with: usize,
    },
    Spawn {
        child: usize,
    },
    Exit,
}

impl Blueprint {
    pub fn launch(&self) -> Launch {
        let command = format!("launch {}", self.name);
        Launch { kind: Launcher::KIND.to_owned(), command, arguments: encode(self) }
    }

    /// The calls that make the streams. A shared pipe joins its last writer to its first reader.
    fn streams(&self) -> Vec<(Purpose, Request)> {
        let last = self.children.len().saturating_sub(1);
        let stream = |writer: usize| match (self.part(writer), self.part(writer + 1)) {
            (Part::Asker, _) => {
                Some((Purpose::Join { reader: last, writer }, Request::SocketPair(Framing::Bytes)))
            }
            (Part::Writer | Part::Relay, Part::Relay | Part::Reader) => {
                Some((Purpose::Join { reader: writer + 1, writer }, Request::Pipe))
            }
            _ => None,
        };
        (0..last).filter_map(stream).collect()
    }

    /// The others that share the end of a pipe which `position` was given.
    fn sharers(&self, position: usize) -> Vec<usize> {
        let others = (0..self.children.len()).filter(|&other| other != position);
        let alike = |&other: &usize| {
            matches!(
                (self.part(position), self.part(other)),
                (Part::Writer, Part::Writer) | (Part::Reader, Part::Reader)
            )
        };
        match self.part(position) {
            Part::Writer | Part::Reader => others.filter(alike).collect(),
            _ => Vec::new(),
        }
    }

    fn part(&self, position: usize) -> &Part {
        &self.children[position].0.part
    }
}

impl Launcher {
    pub const KIND: &str = "lab-launcher";

    pub fn launch(arguments: Bytes, scribe: Rc<Scribe>) -> Result<Box<dyn Program>, String> {
        let blueprint: Blueprint = decode(&arguments)?;
        if blueprint.streams().is_empty() {
            return Err("an instance needs a writer and a reader".to_owned());
        }
        let gifts = vec![Vec::new(); blueprint.children.len()];
        let calls = Calls::default();
        Ok(Box::new(Self { scribe, calls, blueprint, gifts, spawning: false, awaited: 0 }))
    }

    fn caller<'a, 'b>(&'a mut self, cx: &'a mut Context<'b>) -> Caller<'a, 'b, Purpose> {
        Caller { cx, scribe: &self.scribe, calls: &mut self.calls }
    }

    fn give(&mut self, cx: &mut Context, position: usize, end: Descriptor) {
        self.gifts[position].push(end);
        for with in self.blueprint.sharers(position) {
            self.awaited += 1;
            self.caller(cx).call(Purpose::Share { with }, Request::Duplicate(end));
        }
    }

    fn spawn_all(&mut self, cx: &mut Context) {
        self.spawning = true;
        for (position, give) in std::mem::take(&mut self.gifts).into_iter().enumerate() {
            let (brief, node) = &self.blueprint.children[position];
            let (launch, node) =
                (brief.launch(format!("{} {position}", self.blueprint.name)), *node);
            self.awaited += 1;
            self.caller(cx).spawn(Purpose::Spawn { child: position }, give, launch, node);
        }
    }

    /// Nothing that completes after this is acted on.
    fn exit(&mut self, cx: &mut Context) {
        self.awaited = 0;
        self.caller(cx).call(Purpose::Exit, Request::Exit);
    }
}

impl Program for Launcher {
    fn start(&mut self, cx: &mut Context) {
        for (purpose, request) in self.blueprint.streams() {
            self.awaited += 1;
            self.caller(cx).call(purpose, request);
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let mut caller = self.caller(cx);
        caller.returned(call, &result, Vec::new());
        let Some(purpose) = caller.purpose(call).filter(|_| self.awaited > 0) else { return };
        match (purpose, result) {
            (Purpose::Join { reader, writer }, Ok(Reply::Pair(first, second))) => {
                self.give(cx, reader, first.descriptor);
                self.give(cx, writer, second.descriptor);
            }
            (Purpose::Share { with }, Ok(Reply::Opened(end))) => {
                self.gifts[with].push(end.descriptor)
            }
            (Purpose::Spawn { child: position }, Ok(Reply::Spawned(child))) => {
                if let Brief { member, real: Some(_), .. } = self.blueprint.children[position].0 {
                    self.caller(cx).tell(&News::Spawned { member, child });
                }
            }
            (_, Ok(_)) => {}
            (_, Err(error)) => {
                let member = self.blueprint.children[0].0.member;
                self.caller(cx).tell(&News::LaunchFailed { member, reason: error.to_string() });
                return self.exit(cx);
            }
        }
        self.awaited -= 1;
        match (self.awaited, self.spawning) {
            (0, false) => self.spawn_all(cx),
            (0, true) => self.exit(cx),
            _ => {}
        }
    }
}
