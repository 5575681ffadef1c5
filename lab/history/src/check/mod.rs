//! Holds a history against the promises. Each module below owns some of them.

mod adrift;
mod allowances;
mod causes;
mod copies;
mod deadlines;
mod delays;
mod delivery;
mod dependencies;
mod doubts;
mod endings;
mod facts;
mod hangs;
mod hindrances;
mod kept;
mod known;
mod limits;
mod losses;
mod moves;
mod naming;
mod order;
mod owed;
mod reach;
mod refusals;
mod reports;
mod stalls;
mod touches;
mod unrecorded;
mod verdicts;
mod watch;

use std::path::PathBuf;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use self::known::{Finding, Subject};
pub use self::known::{KNOWN_FAILURES, KnownFailure};
use self::limits::Case;
use crate::event::Event;
use crate::file::FileError;
use crate::id::Nanos;
use crate::model::{Builder, Call, Kind, Model, Stream};
use crate::report::{Broken, Docket, ErrorFact, Report, Violation, WriteFact};
use crate::shards::{Files, Shard};
use crate::span::{NEVER, SECOND, Span};

/// A loss must show, and service must be back, within this.
const PROMISED: Nanos = 5 * SECOND;
/// A history is divided into shards of about this size, but each shard has to read every fault.
const SHARD_BYTES: usize = 16 << 20;
const SHARDS_MAX: usize = 64;

impl Model {
    /// A silent node has been given up, and its loss shows, within this.
    fn given_up(&self) -> Nanos {
        PROMISED + self.faults.grace()
    }
}

/// Checks events that are in memory, on this thread.
pub fn check(events: &[Event]) -> Report {
    let mut builder = Builder::default();
    events.iter().for_each(|event| builder.observe(event.clone()));
    judge(builder, Threads::One)
}

/// Checks the events of all the files together, on all cores.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, FileError> {
    let count = Files::open(paths)?.bytes().div_ceil(SHARD_BYTES);
    check_in_shards(paths, count.min(SHARDS_MAX))
}

/// As `check_files`, with the independent processes dealt over so many shards.
pub fn check_in_shards(paths: &[PathBuf], count: usize) -> Result<Report, FileError> {
    let files = Files::open(paths)?;
    let (shards, events) = files.divide(count.max(1))?;
    let check_shard = |shard: Shard| {
        let mut builder = Builder::default();
        shard.events().for_each(|event| builder.observe(event));
        judge(builder, Threads::All)
    };
    let reports = shards.into_par_iter().with_max_len(1).map(check_shard).collect();
    Ok(Report { events, ..Report::merge(reports) })
}

/// A broken promise, before it is told which stream it was on.
struct Breach {
    broken: Broken,
    at: Nanos,
    evidence: String,
    late: Option<Lateness>,
    /// When the write began whose bytes are missing.
    written: Option<Nanos>,
}

/// News of a loss that a process was told late, or never.
#[derive(Clone, Copy)]
struct Lateness {
    /// The process's row.
    caller: usize,
    /// From the loss until the last time that the process had still not been told.
    during: Span,
    /// What failed was a watch for a loss, and not a read or a write.
    of_watch: bool,
    of_reader: bool,
}

/// A rule stops at its first breach on a stream, since the rest would mostly be echoes.
type Verdict = Result<(), Breach>;

fn breach<T>(broken: Broken, at: Nanos, evidence: String) -> Result<T, Breach> {
    Err(Breach { broken, at, evidence, late: None, written: None })
}

/// What was found in some of the streams, calls or moves.
#[derive(Default)]
struct Part {
    found: Docket,
    writes: Vec<WriteFact>,
    errors: Vec<ErrorFact>,
    /// From when each of these holds was surely without a peer.
    peerless: Vec<(usize, Nanos)>,
}

#[derive(Clone, Copy)]
enum Threads {
    One,
    All,
}

impl Threads {
    fn each<T: Sync>(self, things: &[T], check: impl Fn(&mut Part, &T) + Sync) -> Vec<Part> {
        let of_chunk = |things: &[T]| {
            let mut part = Part::default();
            things.iter().for_each(|thing| check(&mut part, thing));
            part
        };
        match self {
            Self::One => vec![of_chunk(things)],
            Self::All => {
                things.par_chunks(things.len().div_ceil(256).max(1)).map(of_chunk).collect()
            }
        }
    }
}

fn judge(builder: Builder, threads: Threads) -> Report {
    let (model, mut found, events) = builder.finish();
    let model = &model;
    let mut parts = threads.each(&model.streams, |part, stream| part.check_stream(model, stream));
    let peerless: FxHashMap<_, _> = parts.iter().flat_map(|part| &part.peerless).copied().collect();
    parts.extend(threads.each(&model.calls, |part, call| {
        part.apply(model, Subject::Call(call), |case| check_call(case, call));
        let peerless = |hold| peerless.get(&hold).copied().unwrap_or(NEVER);
        part.errors.extend(delays::of_call(model, call, peerless));
    }));
    parts.extend(threads.each(&model.processes.attempts, |part, attempt| {
        part.apply(model, Subject::Move(attempt.process), |case| {
            moves::check_attempt(case, attempt)
        });
    }));
    parts.extend(threads.each(&model.processes.asks, |part, ask| {
        part.apply(model, Subject::Move(ask.process), |case| moves::check_ask(case, ask));
    }));
    let (mut writes, mut errors) = (Vec::new(), Vec::new());
    writes.reserve_exact(parts.iter().map(|part| part.writes.len()).sum());
    for part in parts {
        found.merge(part.found);
        writes.extend(part.writes);
        errors.extend(part.errors);
    }
    facts::join_hops(&mut writes, matches!(threads, Threads::All));
    let (moves, touches) = (facts::of_moves(model), touches::of_processes(model));
    Report { events, writes, errors, moves, touches, ..found.into_report() }
}

fn check_call(case: &Case, call: &Call) -> Verdict {
    losses::check_call(case, call)?;
    refusals::check_call(case, call)?;
    naming::check_call(case, call)?;
    hangs::check_dial(case, call)?;
    hangs::check_call(case, call)
}

impl Part {
    fn check_stream(&mut self, model: &Model, stream: &Stream) {
        if stream.kind == Kind::Listener {
            return;
        }
        let subject = Subject::Stream(stream);
        let (delivery, identified) = delivery::Delivery::trace(model, stream);
        let bytes =
            identified.and_then(|()| order::check(&delivery)).and_then(|()| delivery.check());
        // Once the bytes are wrong, what waits for them proves nothing more.
        let flow = bytes.and_then(|()| hangs::check_stream(&delivery));
        let flow = flow.and_then(|()| stalls::check(&delivery));
        let verdicts = [flow, endings::check(&delivery), refusals::check_connected(model, stream)];
        verdicts.into_iter().filter_map(Result::err).for_each(|it| self.file(model, subject, it));
        self.apply(model, subject, |case| owed::check(case, &delivery));
        self.apply(model, subject, |case| losses::check_stream(case, stream));
        self.apply(model, subject, |case| reports::check_truth(case, stream));
        self.check_deadlines(&delivery);
        if let Some(at) = delivery.unwritten {
            let evidence =
                format!("on {:?}, bytes were read whose write is not on record", stream.id);
            self.found.of(true).add(Broken::Corrupt, at, evidence);
        }
        self.writes.extend(facts::of_writes(&delivery));
    }

    /// Each hold is judged by itself, so that one that is told late hides no other.
    fn check_deadlines(&mut self, delivery: &delivery::Delivery) {
        let (model, subject) = (delivery.model, Subject::Stream(delivery.stream));
        let mut watches = Vec::new();
        let copied = deadlines::check(delivery, &mut watches);
        copied.unwrap_or_else(|breach| self.file(model, subject, breach));
        for watch in &watches {
            self.apply(model, subject, |case| watch.check(case));
            self.apply(model, subject, |case| reports::check_in_time(case, watch));
            self.peerless.extend((watch.calls < NEVER).then_some((watch.row, watch.calls)));
            self.errors.extend(delays::of_looks(model, watch));
        }
    }

    fn apply(&mut self, model: &Model, subject: Subject, rule: impl FnMut(&Case) -> Verdict) {
        match limits::apply(model, rule) {
            Ok(needed) => needed.into_iter().for_each(|limit| self.found.excuse(limit.letter())),
            Err(breach) => self.file(model, subject, breach),
        }
    }

    fn file(&mut self, model: &Model, subject: Subject, breach: Breach) {
        let doubtful = model.gaps.any_before(breach.at)
            && match subject {
                Subject::Stream(stream) => doubts::of_stream(model, stream, &breach),
                Subject::Call(call) => doubts::of_call(model, call, &breach),
                Subject::Move(process) => doubts::of_process(model, process, &breach),
            };
        let known = Finding { model, subject, breach: &breach }.known_as();
        let Breach { broken, at, evidence, .. } = breach;
        let evidence = match subject {
            Subject::Stream(stream) => format!("on {:?}, {evidence}", stream.id),
            Subject::Call(_) | Subject::Move(_) => evidence,
        };
        self.found.of(doubtful).push(Violation { broken, at, evidence, known });
    }
}
