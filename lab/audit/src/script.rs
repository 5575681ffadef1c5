//! Which call an actor makes next, and how it is recorded: the roles of `lab/audit/tasks.py` that need
//! one stream at a time. It holds no endpoint, so that it serves both forms of the library.

use std::time::Duration;

use driftline_client::{Bytes, Cause, Direction, Error, ProcessId, SetAside};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::cells::{self, CELL};
use crate::record::{self, PART};

pub const ACCEPT_TIMEOUT: Duration = Duration::from_millis(300);
const SMALL: [u32; 7] = [1, 1, 4, 16, 64, 256, 257];
const READ_CELLS: [usize; 5] = [16, 300, 4096, 4096, 16_384];
const RETRY: Task = Task::Nap { seconds: 0.25, until_stop: false };
/// The round stops two seconds after the healing, so these tries outlast the five in which service must be back.
const CUT_OFF_TRIES: u32 = 6;
const CUT_OFF_PAUSE: Task = Task::Nap { seconds: 0.6, until_stop: true };
const READ_ALL: Task = Task::Read { count: None, pace: 0.0 };
const CLOSE: [Task; 3] = [Task::ShutWriting, Task::ShutReading, Task::Release];

/// `through_io` asks for the standard traits rather than the library's own methods.
pub enum Call {
    Sleep(Duration),
    Write { writes: Vec<cells::Write>, through_io: bool },
    Read { bytes: usize, through_io: bool },
    Recover,
    Shut(Direction),
    Release { abort: bool },
    OpenFifo(Direction),
    Connect,
    Join,
    Accept,
}

pub enum Got {
    Nothing,
    Data(Bytes),
    End,
    SetAside(Option<SetAside>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Task {
    Nap {
        seconds: f64,
        until_stop: bool,
    },
    /// Without a count, until the round stops.
    Write {
        count: Option<u32>,
        small: bool,
        pace: f64,
    },
    /// Without a count, to the end and once more. If that is refused as cut off, it reads on after the healing.
    Read {
        count: Option<u32>,
        pace: f64,
    },
    Recover,
    ShutWriting,
    ShutReading,
    Release,
    OpenFifo,
    Connect,
    Join,
    Accept,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Script {
    /// The next task is the last.
    todo: Vec<Task>,
    steps: u64,
    lanes: u32,
    stopping: bool,
    port: Port,
}

/// What the record calls the directions of the stream in hand, and how it has fared.
#[derive(Default, Serialize, Deserialize)]
struct Port {
    lane: u32,
    reading: Option<String>,
    writing: Option<String>,
    written: u32,
    rest: Vec<u8>,
    endings: u32,
    failed: bool,
    /// Accepted, and not yet known to be any caller's.
    strange: bool,
}

impl Script {
    pub fn begin(process: ProcessId, node: &str, inherits: bool) -> Self {
        let mut script = Self::default();
        let tasks = script.role(&PART.role, inherits, &json!({}));
        script.push(tasks);
        record::add("born", &[&json!({ "process": process.to_string(), "node": node })]);
        record::announce("born");
        script
    }

    pub fn is_over(&self) -> bool {
        self.todo.is_empty()
    }

    /// Records the next call as begun. It is the same on every run of a step.
    pub fn call(&self, node: &str) -> Call {
        let (call, port, name) = (self.plan(), &self.port, &PART.details.name);
        let fields = match &call {
            Call::Sleep(_) => json!({ "op": "sleep" }),
            Call::Write { writes, .. } => {
                json!({ "op": "write", "hold": port.writing, "writes": writes })
            }
            Call::Read { bytes, .. } => {
                json!({ "op": "read", "hold": port.reading, "cells": bytes / CELL })
            }
            Call::Recover => json!({ "op": "recover", "hold": port.reading }),
            Call::Shut(Direction::Write) => json!({ "op": "close", "hold": port.writing }),
            Call::Shut(Direction::Read) => json!({ "op": "close", "hold": port.reading }),
            Call::Release { abort: true } => {
                json!({ "op": "abort", "hold": port.writing, "also": port.reading })
            }
            Call::Release { abort: false } => json!({ "op": "drop" }),
            Call::Accept => json!({ "op": "accept", "name": name }),
            Call::OpenFifo(_) | Call::Connect | Call::Join => json!({ "op": "open", "name": name }),
        };
        record::add("begin", &[&json!({ "hold": null }), &fields, &self.whereabouts(node)]);
        call
    }

    /// Records what the call returned, and goes on from there.
    pub fn settle(&mut self, node: &str, result: Result<Got, Error>) {
        let fields = match &result {
            Err(gone) if gone.cause() == Cause::Disconnected => {
                record::die_orphaned(node, &gone.to_string())
            }
            Err(error) => json!({ "outcome": shouted(error.cause()) }),
            Ok(got) => self.describe(got),
        };
        record::add("end", &[&json!({ "outcome": "OK" }), &fields, &self.whereabouts(node)]);
        if let Some(caller) = fields["runs"][0][0].as_u64().filter(|_| self.port.strange) {
            self.port.strange = false;
            self.declare(Some(format!("{caller}>")), Some(format!("{caller}<")), &accepted());
        }
        self.stopping |= record::flag("stop");
        let then = self.sequel(result.map_err(|error| error.cause()));
        self.steps += 1;
        self.push(then);
        if self.steps == 1 {
            record::announce("started");
        }
        if self.is_over() {
            record::add("done", &[]);
            record::announce("done");
        }
    }

    fn role(&mut self, role: &str, inherits: bool, traits: &Value) -> Vec<Task> {
        let (details, waits) = (&PART.details, &json!({ "waits": true }));
        let stream = if details.stream.is_empty() { &details.name } else { &details.stream };
        let named = |suffix| Some(format!("{stream}{suffix}"));
        let write = |count, small| Task::Write { count, small, pace: details.pace.unwrap_or(0.03) };
        let read = |count, pace| Task::Read { count, pace };
        let stall = Task::Nap { seconds: 0.25, until_stop: true };
        let (reads, writes, traits, tasks) = match role {
            "writer" => (None, named(""), traits, vec![write(Some(1), true), write(None, false)]),
            "idle writer" => {
                (None, named(""), waits, vec![write(Some(2), false), stall, write(Some(2), false)])
            }
            "reader" => {
                let all = read(None, details.pace.unwrap_or(0.01));
                (named(""), None, traits, vec![all, Task::Recover])
            }
            "stalled reader" => {
                (named(""), None, waits, vec![read(Some(2), 0.0), stall, READ_ALL, Task::Recover])
            }
            "asker" => {
                let tasks = vec![write(details.count, false), Task::ShutWriting, READ_ALL];
                (named("<"), named(">"), traits, tasks)
            }
            "answerer" => {
                (named(">"), named("<"), traits, vec![READ_ALL, write(details.count, false)])
            }
            "fifo" => return vec![Task::OpenFifo],
            "caller" => return vec![Task::Connect],
            "worker" => return vec![if inherits { Task::Accept } else { Task::Join }],
            other => panic!("there is no role `{other}` in Rust"),
        };
        self.new_port();
        self.declare(reads, writes, traits);
        [&tasks[..], &CLOSE].concat()
    }

    fn plan(&self) -> Call {
        let mut dice = self.dice();
        match *self.todo.last().expect("a script that is over makes no call") {
            Task::Nap { seconds, .. } => Call::Sleep(Duration::from_secs_f64(seconds)),
            Task::Write { count, small, .. } => {
                let flight = if count.is_some() || dice.u32(..5) > 0 { 1 } else { 4 };
                let Port { lane, written, .. } = self.port;
                let writes = (0..flight).map(|at| [lane, written + at, size(&mut dice, small)]);
                Call::Write { writes: writes.collect(), through_io: dice.bool() }
            }
            Task::Read { .. } => {
                Call::Read { bytes: READ_CELLS[dice.usize(..5)] * CELL, through_io: dice.bool() }
            }
            Task::Recover => Call::Recover,
            Task::ShutWriting => Call::Shut(Direction::Write),
            Task::ShutReading => Call::Shut(Direction::Read),
            Task::Release => Call::Release { abort: self.port.failed },
            Task::OpenFifo if PART.details.role == "reader" => Call::OpenFifo(Direction::Read),
            Task::OpenFifo => Call::OpenFifo(Direction::Write),
            Task::Connect => Call::Connect,
            Task::Join => Call::Join,
            Task::Accept => Call::Accept,
        }
    }

    fn describe(&mut self, got: &Got) -> Value {
        match got {
            Got::Nothing => json!({}),
            Got::End => json!({ "outcome": "END" }),
            Got::SetAside(None) => json!({ "outcome": "NONE" }),
            Got::SetAside(Some(it)) => {
                let runs = cells::take_runs(&mut it.data.to_vec());
                json!({ "runs": runs, "maybe": it.maybe_delivered })
            }
            Got::Data(data) => {
                self.port.rest.extend_from_slice(data);
                json!({ "runs": cells::take_runs(&mut self.port.rest) })
            }
        }
    }

    /// Takes off the task that has run, and returns those that take its place.
    fn sequel(&mut self, result: Result<Got, Cause>) -> Vec<Task> {
        if let Call::Write { writes, .. } = self.plan() {
            self.port.written += writes.len() as u32;
        }
        let task = self.todo.pop().expect("a task has run");
        let share = self.dice().f64() * 2.0;
        let rest = |pace| Task::Nap { seconds: share * pace, until_stop: false };
        let less = |count: Option<u32>| count.map(|it| it - 1);
        match (task, result) {
            (Task::Nap { until_stop: true, .. }, _) if !self.stopping => vec![task],
            (Task::Write { .. } | Task::Read { .. }, Err(Cause::ArbiterUnavailable)) => {
                vec![RETRY, task]
            }
            (Task::Write { count, small, pace }, Ok(_) | Err(Cause::Overloaded)) => {
                vec![rest(pace), Task::Write { count: less(count), small, pace }]
            }
            (Task::Write { .. }, Err(_)) if !self.port.failed => {
                self.port.failed = true;
                vec![rest(0.1), Task::Write { count: Some(1), small: true, pace: 0.0 }]
            }
            (Task::Read { count, pace }, Ok(Got::Data(_))) => {
                let pause = rest(if self.stopping { 0.0 } else { pace });
                vec![pause, Task::Read { count: less(count), pace }]
            }
            (Task::Read { count, .. }, ending) => {
                self.port.failed |= ending.is_err();
                self.port.endings += u32::from(!matches!(ending, Err(Cause::WriterLost)));
                let has_tries = (2..2 + CUT_OFF_TRIES).contains(&self.port.endings);
                if matches!(ending, Err(Cause::CutOff)) && count.is_none() && has_tries {
                    return vec![CUT_OFF_PAUSE, task];
                }
                Vec::from_iter((count.is_none() && self.port.endings < 2).then_some(task))
            }
            (Task::Recover, Ok(Got::SetAside(Some(_)))) => vec![task],
            (Task::ShutWriting, _) => {
                self.port.writing = None;
                vec![]
            }
            (Task::OpenFifo, Ok(_)) => {
                self.role(&PART.details.role, false, &json!({ "named": true }))
            }
            (Task::Connect, Ok(_)) => self.ask(),
            (Task::Accept, Ok(_)) => self.answer(),
            (Task::OpenFifo | Task::Connect, Err(_)) => vec![RETRY, task],
            (Task::Join, Ok(_)) | (Task::Accept, Err(Cause::TimedOut)) => vec![Task::Accept],
            _ => vec![],
        }
    }

    /// A connection's two streams are named after the caller's lane, which the acceptor reads.
    fn ask(&mut self) -> Vec<Task> {
        let (lane, traits) = (self.new_port(), json!({ "listener": PART.details.name }));
        self.declare(Some(format!("{lane}<")), Some(format!("{lane}>")), &traits);
        let ask = Task::Write { count: Some(self.dice().u32(1..5)), small: true, pace: 0.01 };
        let rest = Task::Nap { seconds: 0.05, until_stop: false };
        [&[ask, Task::ShutWriting, READ_ALL][..], &CLOSE, &[rest, Task::Connect]].concat()
    }

    fn answer(&mut self) -> Vec<Task> {
        let (lane, mut traits) = (self.new_port(), accepted());
        traits["listener"] = json!(PART.details.name);
        self.declare(Some(format!("{lane}?")), None, &traits);
        self.port.strange = true;
        let answer = Task::Write { count: Some(2), small: true, pace: 0.0 };
        [&[READ_ALL, answer][..], &CLOSE, &[Task::Accept]].concat()
    }

    /// Also drops the tasks at the front that have nothing to do.
    fn push(&mut self, tasks: Vec<Task>) {
        self.todo.extend(tasks.into_iter().rev());
        let (port, stopping) = (&self.port, self.stopping);
        let is_idle = |task: &mut Task| match *task {
            Task::Nap { seconds, .. } => seconds == 0.0,
            Task::Write { count: Some(0), .. } | Task::Read { count: Some(0), .. } => true,
            Task::Write { count, .. } => {
                let heard_a_loss = port.failed && port.written == 0;
                port.writing.is_none() || heard_a_loss || (count.is_none() && stopping)
            }
            Task::ShutWriting => port.failed || port.writing.is_none(),
            Task::ShutReading => port.failed || port.reading.is_none(),
            Task::Connect => stopping,
            Task::Accept => record::flag("close"),
            _ => false,
        };
        while self.todo.pop_if(is_idle).is_some() {}
    }

    fn new_port(&mut self) -> u32 {
        self.lanes += 1;
        self.port = Port { lane: PART.number << 16 | self.lanes, ..Port::default() };
        self.port.lane
    }

    fn declare(&mut self, reads: Option<String>, writes: Option<String>, traits: &Value) {
        let lane = self.port.lane;
        let hold = |stream, side| {
            let hold = format!("{lane}{side}");
            let fields = json!({ "hold": hold, "stream": stream, "writes": side == 'w' });
            record::add("hold", &[&fields, traits]);
            hold
        };
        self.port.reading = reads.map(|stream| hold(stream, 'r'));
        self.port.writing = writes.map(|stream| hold(stream, 'w'));
    }

    fn whereabouts(&self, node: &str) -> Value {
        json!({ "step": self.steps + 1, "node": node, "pid": std::process::id() })
    }

    fn dice(&self) -> fastrand::Rng {
        fastrand::Rng::with_seed(PART.seed << 32 | self.steps)
    }
}

fn accepted() -> Value {
    json!({ "accepted": true })
}

fn size(dice: &mut fastrand::Rng, small: bool) -> u32 {
    match (small, PART.details.sizes == "large", dice.usize(..44)) {
        (false, true, pick) => [4096, 8192][pick % 2],
        (false, false, 42) => 4096,
        (false, false, 43) => 20_000,
        (_, _, pick) => SMALL[pick % SMALL.len()],
    }
}

/// As Python spells it: `WRITER_LOST`.
fn shouted(cause: Cause) -> String {
    let mut name = String::new();
    for letter in format!("{cause:?}").chars() {
        name.extend((letter.is_uppercase() && !name.is_empty()).then_some('_'));
        name.push(letter.to_ascii_uppercase());
    }
    name
}
