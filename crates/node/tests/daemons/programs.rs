//! The programs that the tests run: a puppet that makes any call, and others that load it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_node::program::{Context, Launch, Program, Programs};
use serde::{Deserialize, Serialize};

use crate::cluster::eventually;

const STREAM: Descriptor = Descriptor(0);
const SLUGGARD_BYTES: usize = 64 << 10;
const PERIOD: usize = 251;

/// A `Role::Latecomer` sets this when it is restored, and holds its node up until it is cleared.
pub static IS_ARRIVING: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Role {
    Puppet,
    /// Writes the pattern, `size` bytes at a time, until told to finish. Retries refusals.
    Source {
        size: usize,
    },
    /// Reads and verifies the pattern; if `stalled`, only once told to finish.
    Sink {
        stalled: bool,
    },
    Echo,
    /// Takes 5 ms of the node's time whenever it can.
    Hog,
    /// Takes 200 ms, so that the node's ticks are late.
    Glutton,
    /// Never gives the node its thread back.
    Hang,
    /// Has a state of 64 KiB, which takes 10 ms to restore.
    Sluggard,
    /// See `IS_ARRIVING`.
    Latecomer,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Call(Request),
    Spawn(Vec<Descriptor>, Role, NodeId),
    Launch(Launch, Option<NodeId>),
    Finish,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    Started,
    Made(CallId),
    Completed(CallId, Result<Reply, CallError>),
    /// With the number of bytes carried.
    Ended(Result<u64, CallError>),
}

#[derive(Serialize, Deserialize)]
struct Actor {
    role: Role,
    carried: u64,
    finishing: bool,
    backing_off: bool,
}

pub fn all() -> Programs {
    let make = |state: Bytes| match driftline_codec::decode::<Actor>(&state) {
        Ok(actor) => Ok(Box::new(actor) as Box<dyn Program>),
        Err(error) => Err(error.to_string()),
    };
    let restore = move |state: Bytes| {
        if state.len() >= SLUGGARD_BYTES {
            std::thread::sleep(Duration::from_millis(10));
        }
        if let Ok(Actor { role: Role::Latecomer, .. }) = driftline_codec::decode(&state) {
            IS_ARRIVING.store(true, Ordering::SeqCst);
            eventually("leave to arrive", || (!IS_ARRIVING.load(Ordering::SeqCst)).then_some(()));
        }
        make(state)
    };
    let mut programs = Programs::default();
    driftline_service::register(&mut programs);
    programs.register("actor", make, restore);
    programs.register_pinned("pinned actor", make);
    programs
}

pub fn pattern(offset: u64, length: usize) -> Vec<u8> {
    let mut period: Vec<u8> = (0..PERIOD as u8).collect();
    period.rotate_left((offset % PERIOD as u64) as usize);
    let mut bytes = period.repeat(length.div_ceil(PERIOD));
    bytes.truncate(length);
    bytes
}

impl Role {
    pub fn launch(self) -> Launch {
        let actor = Actor { role: self, carried: 0, finishing: false, backing_off: false };
        let arguments = driftline_codec::encode(&actor).unwrap().into();
        Launch { kind: "actor".to_owned(), command: "an actor".to_owned(), arguments }
    }
}

impl Actor {
    fn go_on(&mut self, cx: &mut Context) {
        match self.role {
            Role::Source { .. } if self.finishing => self.end(cx, Ok(self.carried)),
            Role::Source { size } => write(cx, pattern(self.carried, size)),
            Role::Puppet | Role::Sluggard | Role::Latecomer | Role::Sink { stalled: true } => {}
            Role::Hang => std::thread::sleep(Duration::MAX),
            Role::Hog | Role::Glutton => {
                let millis = if matches!(self.role, Role::Hog) { 5 } else { 200 };
                std::thread::sleep(Duration::from_millis(millis));
                self.back_off(cx, Duration::ZERO);
            }
            Role::Sink { stalled: false } | Role::Echo => {
                cx.call(Request::Read { from: STREAM, max: 1 << 20 });
            }
        }
    }

    fn back_off(&mut self, cx: &mut Context, pause: Duration) {
        self.backing_off = true;
        cx.set_timer(0, Instant::now() + pause);
    }

    fn end(&mut self, cx: &mut Context, outcome: Result<u64, CallError>) {
        report(cx, &Report::Ended(outcome));
        cx.call(Request::Exit);
        self.role = Role::Puppet;
    }
}

impl Program for Actor {
    fn start(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.timer(cx, 0);
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        if std::mem::take(&mut self.backing_off) {
            self.go_on(cx);
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match (self.role, result) {
            (Role::Puppet, result) => report(cx, &Report::Completed(call, result)),
            (Role::Source { .. }, Err(CallError::Overloaded)) => {
                self.back_off(cx, Duration::from_millis(100));
            }
            (_, Err(error)) => self.end(cx, Err(error)),
            (_, Ok(Reply::End)) => self.end(cx, Ok(self.carried)),
            (role, Ok(Reply::Data { chunks, .. })) => {
                let (data, offset) = (chunks.concat(), self.carried);
                self.carried += data.len() as u64;
                if let Role::Echo = role {
                    write(cx, data);
                } else if data == pattern(offset, data.len()) {
                    self.go_on(cx);
                } else {
                    self.end(cx, Err(CallError::Invalid(format!("wrong bytes after {offset}"))));
                }
            }
            (role, Ok(_)) => {
                if let Role::Source { size } = role {
                    self.carried += size as u64;
                }
                self.go_on(cx);
            }
        }
    }

    fn message(&mut self, cx: &mut Context, message: Bytes) {
        let call = match driftline_codec::decode(&message).unwrap() {
            Command::Call(request) => cx.call(request),
            Command::Spawn(given, role, on) => cx.spawn(given, role.launch(), Some(on)),
            Command::Launch(launch, on) => cx.spawn(Vec::new(), launch, on),
            Command::Finish => {
                self.finishing = true;
                if let Role::Sink { stalled: stalled @ true } = &mut self.role {
                    *stalled = false;
                    self.go_on(cx);
                }
                return;
            }
        };
        report(cx, &Report::Made(call));
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        driftline_codec::append(self, into).unwrap();
        if let Role::Sluggard = self.role {
            into.extend([0; SLUGGARD_BYTES]);
        }
        Ok(())
    }
}

fn write(cx: &mut Context, data: Vec<u8>) {
    cx.call(Request::Write { to: STREAM, data: data.into(), pass: Vec::new(), chained: false });
}

fn report(cx: &mut Context, report: &Report) {
    cx.emit(driftline_codec::encode(report).unwrap().into());
}
