//! A source, relay or sink as a process of the operating system, on the Rust client library.
//!
//! Each step makes one call. `apply` records its result and then the next call, because it runs
//! exactly once wherever the process moves, while a step may run again on the target.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, io, process};

use bytes::Bytes;
use driftline_api::local::{Command, SOCKET_VARIABLE};
use driftline_client::{Cause, Movable, Node, Stream};
use driftline_history::{
    Descriptor, Failure, Nanos, Parser, ProcessId, Record, Recorder, Reply, Request, What,
};
use driftline_node::program::Launch;
use serde::{Deserialize, Serialize};

use super::history_writer::number;
use super::spec::{Real, TIMELINE_POLL, timeline_in};
use super::{Numbering, Part, ProcessSpec, Surge, ballast, decode, encode, history_in, python};
use crate::clock::{Timeline, now};

/// The argument with which the `driftline-lab` binary becomes such a process.
pub const REAL_PROCESS_ARGUMENT: &str = "bench-process";
/// Holds the encoded `ProcessSpec`, in hexadecimal.
const SPEC_VARIABLE: &str = "DRIFTLINE_BENCH_BRIEF";

thread_local! {
    /// This start of the process has a file of its own in the history.
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

#[derive(Serialize, Deserialize)]
struct Stage {
    spec: ProcessSpec,
    id: ProcessId,
    /// As the history numbers them: a relay reads the first and writes the second.
    streams: Vec<Stream>,
    /// For a source, once the run has begun: when its load stops.
    end: Option<Nanos>,
    numbering: Numbering,
    parser: Parser,
    /// Records that are yet to be written, and when each was due.
    queue: VecDeque<(Record, Nanos)>,
    /// It has read to the end, or a call has failed.
    over: bool,
    next: Next,
    calls_made: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Next {
    Begin,
    Sleep(Nanos),
    Read,
    Write(Record),
    Exit,
}

enum Outcome {
    Nothing,
    Read(Result<Option<Bytes>, Cause>),
    Written(Result<(), Cause>),
}

impl Real {
    pub fn launch(&self, spec: &ProcessSpec, descriptors: usize, title: String) -> Launch {
        let rust = |binary: &PathBuf| {
            let spec: String = encode(spec).iter().map(|byte| format!("{byte:02x}")).collect();
            Command {
                directory: "/".into(),
                program: binary.into(),
                arguments: vec![REAL_PROCESS_ARGUMENT.into()],
                environment: vec![OsString::from(format!("{SPEC_VARIABLE}={spec}"))],
                ..Command::default()
            }
        };
        let command = self.binary.as_ref().map_or_else(|| python::command(spec, self), rust);
        Launch { command: title, ..driftline_node::clients::launch(command, descriptors) }
    }

    /// Tells every real process of the cluster when the load begins and ends.
    pub fn announce(
        cluster_dir: &Path,
        timeline: Timeline,
        surge: Option<Surge>,
    ) -> io::Result<()> {
        let unfinished = timeline_in(cluster_dir).with_extension("new");
        fs::write(&unfinished, serde_json::to_vec(&(timeline.start, timeline.end, surge))?)?;
        fs::rename(unfinished, timeline_in(cluster_dir))
    }
}

/// The whole of such a process.
pub fn run_real_process() -> io::Result<()> {
    let (_, real) = spec()?;
    // The file is made before the process is restored, so that no write waits for it.
    let socket = PathBuf::from(env::var_os(SOCKET_VARIABLE).unwrap_or_default());
    let node = number(&socket.file_stem().unwrap_or_default().to_string_lossy());
    let name = format!("process-{}-{}", process::id(), now());
    RECORDER.set(Some(Recorder::create(&history_in(&real.cluster_dir).join(name), node)?));
    driftline_client::run::<Stage>()
}

fn spec() -> io::Result<(ProcessSpec, Real)> {
    let unknown = || io::Error::other("only `driftline bench` starts this");
    let text = env::var(SPEC_VARIABLE).map_err(|_| unknown())?;
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    let bytes: Option<Vec<u8>> = (0..text.len()).step_by(2).map(byte).collect();
    let spec: ProcessSpec = decode(&bytes.ok_or_else(unknown)?).map_err(io::Error::other)?;
    let real = spec.real.as_deref().cloned().ok_or_else(unknown)?;
    Ok((spec, real))
}

fn record(what: &What) {
    RECORDER.with_borrow_mut(|recorder| recorder.iter_mut().for_each(|it| _ = it.record(what)));
}

impl Movable for Stage {
    type Outcome = Outcome;

    fn start(node: &Node) -> io::Result<Self> {
        let (spec, real) = spec()?;
        let (birth, serial) = node.process().numbers();
        Ok(Self {
            spec,
            id: ProcessId::of(birth, serial),
            streams: node.inherited().into_iter().map(Stream::from).collect(),
            end: None,
            numbering: Numbering::of(real.maker),
            parser: Parser::default(),
            queue: VecDeque::new(),
            over: false,
            next: Next::Begin,
            calls_made: 0,
        })
    }

    fn step(&self, node: &Node) -> io::Result<Outcome> {
        Ok(match self.next {
            Next::Begin => Outcome::Nothing,
            Next::Sleep(span) => {
                node.sleep(Duration::from_nanos(span)).map(|()| Outcome::Nothing)?
            }
            Next::Read => {
                let message = self.streams[0].receive(self.spec.read_max as usize);
                Outcome::Read(message.map(|it| it.map(|it| it.data)).map_err(|it| it.cause()))
            }
            Next::Write(record) => {
                let sent = self.streams[self.output()].send(&self.spec.records.bytes(record));
                Outcome::Written(sent.map_err(|error| error.cause()))
            }
            Next::Exit => {
                // No move can follow an exit, so this is never done twice.
                self.returned(node.exit().map(|()| Reply::Done).map_err(|error| error.cause()));
                process::exit(0)
            }
        })
    }

    fn apply(&mut self, outcome: Outcome) -> ControlFlow<()> {
        match outcome {
            Outcome::Nothing if matches!(self.next, Next::Begin) => {
                record(&What::Label { process: self.id, label: self.spec.label })
            }
            Outcome::Nothing => {}
            Outcome::Read(result) => {
                // End-of-stream must follow a lost writer, and the history should show that it does.
                self.over = !matches!(result, Ok(Some(_)) | Err(Cause::WriterLost));
                let reply = result.map(|data| data.map_or(Reply::End, |data| self.parse(&data)));
                self.returned(reply);
            }
            Outcome::Written(result) => {
                self.returned(result.map(|()| Reply::Saved { redirects: 0 }));
                self.over = result.is_err();
            }
        }
        self.next = self.choose();
        ControlFlow::Continue(())
    }

    fn save(&self) -> io::Result<Vec<u8>> {
        let mut saved = driftline_codec::encode(self).map_err(io::Error::other)?;
        ballast::append(self.spec.state_seed, self.spec.state_bytes as usize, &mut saved);
        Ok(saved)
    }

    fn restore(saved: &[u8]) -> io::Result<Self> {
        let (mut stage, rest) = driftline_codec::take::<Self>(saved).map_err(io::Error::other)?;
        let ProcessSpec { state_seed, state_bytes, .. } = stage.spec;
        ballast::verify(state_seed, state_bytes as usize, rest).map_err(io::Error::other)?;
        stage.spec.state_seed = state_seed.wrapping_add(1);
        Ok(stage)
    }
}

impl Stage {
    fn output(&self) -> usize {
        self.streams.len() - 1
    }

    fn parse(&mut self, data: &[u8]) -> Reply {
        let (forwards, time, mut pieces) =
            (matches!(self.spec.part, Part::Relay), now(), Vec::new());
        self.parser.feed(self.spec.records, data, &mut pieces, |record| {
            self.queue.extend(forwards.then_some((record, time)));
        });
        Reply::Data { len: data.len() as u32, pieces, passed: Vec::new() }
    }

    /// Decides on the next step, and records the call that it will make.
    fn choose(&mut self) -> Next {
        if let Some(span) = self.await_arrival() {
            return Next::Sleep(span);
        }
        let (next, request) = match self.queue.pop_front() {
            _ if self.over => (Next::Exit, Request::Exit),
            Some((record, due)) => {
                let to = Descriptor(self.output() as u64);
                (Next::Write(record), Request::Write { to, record, pass: Vec::new(), due, tag: 0 })
            }
            None => (Next::Read, Request::Read { from: Descriptor(0), max: self.spec.read_max }),
        };
        self.calls_made += 1;
        record(&What::Call { process: self.id, call: self.calls_made, request, timeout: None });
        next
    }

    /// Queues a source's next record, if one is due. If none is, returns how long to sleep.
    fn await_arrival(&mut self) -> Option<Nanos> {
        let (arrivals, real) = self.spec.arrivals.as_mut().zip(self.spec.real.as_ref())?;
        if self.end.is_none() {
            let announced = fs::read(timeline_in(&real.cluster_dir)).ok();
            let Some((start, end, surge)) =
                announced.and_then(|it| serde_json::from_slice(&it).ok())
            else {
                return Some(TIMELINE_POLL);
            };
            // One that replaces a lost source owes nothing from before its birth.
            arrivals.load(now().max(start), real.rate, surge);
            arrivals.stop(end);
            self.end = Some(end);
        }
        let time = now();
        if let Some((due, len)) = arrivals.take(time) {
            self.queue.push_back((Record { id: self.numbering.next(false), len }, due.at));
            return None;
        }
        let wake = arrivals.next_due(time).map(|due| due.at).or(self.end).filter(|&at| at > time);
        self.over |= wake.is_none();
        wake.filter(|_| !self.over).map(|at| at - time)
    }

    fn returned(&self, result: Result<Reply, Cause>) {
        let failure = |cause| match cause {
            Cause::BrokenPipe => Failure::BrokenPipe,
            Cause::Lost | Cause::Disconnected => Failure::Lost,
            Cause::Unknown => Failure::Unknown,
            Cause::WriterLost => Failure::WriterLost,
            Cause::Overloaded => Failure::Overloaded,
            // Nothing that this process does can rightly fail in another way.
            _ => Failure::Invalid,
        };
        let result = result.map_err(failure);
        record(&What::Return { process: self.id, call: self.calls_made, result });
    }
}
