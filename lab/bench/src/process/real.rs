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
use driftline_client::{Cause, Movable, Node, Stream};
use driftline_history::{
    Descriptor, Failure, Nanos, Parser, ProcessId, Record, Recorder, Reply, Request, What,
};
use driftline_local::{Command, SOCKET_VARIABLE};
use driftline_node::program::Launch;
use serde::{Deserialize, Serialize};

use super::scribe::number;
use super::{Brief, Numbering, Part, Surge, ballast, decode, encode, history_in};
use crate::clock::{MILLISECOND, Timeline, now};

/// The argument with which the `driftline` binary becomes such a process.
pub const REAL_PROCESS_ARGUMENT: &str = "bench-process";
/// Holds the encoded `Brief`, in hexadecimal.
const BRIEF_VARIABLE: &str = "DRIFTLINE_BENCH_BRIEF";
/// How often a source looks whether the run has begun. The run leaves time for that.
pub const TIMELINE_POLL: Nanos = 250 * MILLISECOND;

thread_local! {
    /// This start of the process has a file of its own in the history.
    static RECORDER: RefCell<Option<Recorder>> = const { RefCell::new(None) };
}

/// What a real process needs to know beyond a simulated one's brief, since it gets no mail.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Real {
    pub binary: PathBuf,
    pub cluster_dir: PathBuf,
    /// For a source: its arrivals a second, and the maker of its records' ids.
    pub rate: f64,
    pub maker: u32,
}

#[derive(Serialize, Deserialize)]
struct Stage {
    brief: Brief,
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
    pub fn launch(&self, brief: &Brief, descriptors: usize, title: String) -> Launch {
        let brief: String = encode(brief).iter().map(|byte| format!("{byte:02x}")).collect();
        let command = Command {
            directory: "/".into(),
            program: self.binary.clone().into(),
            arguments: vec![REAL_PROCESS_ARGUMENT.into()],
            environment: vec![OsString::from(format!("{BRIEF_VARIABLE}={brief}"))],
            ..Command::default()
        };
        Launch { command: title, ..driftline_node::clients::launch(command, descriptors) }
    }

    /// Tells every real process of the cluster when the load begins and ends.
    pub fn announce(
        cluster_dir: &Path,
        timeline: Timeline,
        surge: Option<Surge>,
    ) -> io::Result<()> {
        let unfinished = timeline_in(cluster_dir).with_extension("new");
        fs::write(&unfinished, encode(&(timeline.start, timeline.end, surge)))?;
        fs::rename(unfinished, timeline_in(cluster_dir))
    }
}

fn timeline_in(cluster_dir: &Path) -> PathBuf {
    cluster_dir.join("timeline")
}

/// The whole of such a process.
pub fn run_real_process() -> io::Result<()> {
    let (_, real) = brief()?;
    // The file is made before the process is restored, so that no write waits for it.
    let socket = PathBuf::from(env::var_os(SOCKET_VARIABLE).unwrap_or_default());
    let node = number(&socket.file_stem().unwrap_or_default().to_string_lossy());
    let name = format!("process-{}-{}", process::id(), now());
    RECORDER.set(Some(Recorder::create(&history_in(&real.cluster_dir).join(name), node)?));
    driftline_client::run::<Stage>()
}

fn brief() -> io::Result<(Brief, Real)> {
    let unknown = || io::Error::other("only `driftline bench` starts this");
    let text = env::var(BRIEF_VARIABLE).map_err(|_| unknown())?;
    let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
    let bytes: Option<Vec<u8>> = (0..text.len()).step_by(2).map(byte).collect();
    let brief: Brief = decode(&bytes.ok_or_else(unknown)?).map_err(io::Error::other)?;
    let real = brief.real.as_deref().cloned().ok_or_else(unknown)?;
    Ok((brief, real))
}

fn record(what: &What) {
    RECORDER.with_borrow_mut(|recorder| recorder.iter_mut().for_each(|it| _ = it.record(what)));
}

impl Movable for Stage {
    type Outcome = Outcome;

    fn start(node: &Node) -> io::Result<Self> {
        node.close_on_drop();
        let (brief, real) = brief()?;
        let (birth, serial) = node.process().numbers();
        Ok(Self {
            brief,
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
                let message = self.streams[0].receive(self.brief.read_max as usize);
                Outcome::Read(message.map(|it| it.map(|it| it.data)).map_err(|it| it.cause()))
            }
            Next::Write(record) => {
                let sent = self.streams[self.output()].send(&self.brief.records.bytes(record));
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
                record(&What::Label { process: self.id, label: self.brief.label })
            }
            Outcome::Nothing => {}
            Outcome::Read(result) => {
                // End-of-stream must follow a lost writer, and the history should show that it does.
                self.over =
                    !matches!(result, Ok(Some(_)) | Err(Cause::WriterLost | Cause::Skipped));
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
        let mut saved = postcard::to_stdvec(self).map_err(io::Error::other)?;
        ballast::append(self.brief.state_seed, self.brief.state_bytes as usize, &mut saved);
        Ok(saved)
    }

    fn restore(saved: &[u8]) -> io::Result<Self> {
        let (mut stage, rest) =
            postcard::take_from_bytes::<Self>(saved).map_err(io::Error::other)?;
        let Brief { state_seed, state_bytes, .. } = stage.brief;
        ballast::verify(state_seed, state_bytes as usize, rest).map_err(io::Error::other)?;
        stage.brief.state_seed = state_seed.wrapping_add(1);
        Ok(stage)
    }
}

impl Stage {
    fn output(&self) -> usize {
        self.streams.len() - 1
    }

    fn parse(&mut self, data: &[u8]) -> Reply {
        let (forwards, time, mut pieces) =
            (matches!(self.brief.part, Part::Relay), now(), Vec::new());
        self.parser.feed(self.brief.records, data, &mut pieces, |record| {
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
            None => (Next::Read, Request::Read { from: Descriptor(0), max: self.brief.read_max }),
        };
        self.calls_made += 1;
        record(&What::Call { process: self.id, call: self.calls_made, request, timeout: None });
        next
    }

    /// Queues a source's next record, if one is due. If none is, returns how long to sleep.
    fn await_arrival(&mut self) -> Option<Nanos> {
        let (arrivals, real) = self.brief.arrivals.as_mut().zip(self.brief.real.as_ref())?;
        if self.end.is_none() {
            let announced = fs::read(timeline_in(&real.cluster_dir)).ok();
            let Some((start, end, surge)) = announced.and_then(|bytes| decode(&bytes).ok()) else {
                return Some(TIMELINE_POLL);
            };
            arrivals.load(start, real.rate, surge);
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
            Cause::CutOff => Failure::CutOff,
            Cause::WriterLost | Cause::Skipped => Failure::WriterLost,
            Cause::Overloaded => Failure::Overloaded,
            // Nothing that this process does can rightly fail in another way.
            _ => Failure::Invalid,
        };
        let result = result.map_err(failure);
        record(&What::Return { process: self.id, call: self.calls_made, result });
    }
}
