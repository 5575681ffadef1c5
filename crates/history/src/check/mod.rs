//! Holds a history against the promises. Each module below owns some of them.

mod causes;
mod deadlines;
mod delivery;
mod doubts;
mod endings;
mod facts;
mod hangs;
mod hindrances;
mod losses;
mod moves;
mod order;
mod reach;
mod refusals;
mod touches;

use std::path::PathBuf;

use rayon::prelude::*;

use crate::event::Event;
use crate::file::FileError;
use crate::id::Nanos;
use crate::model::{Builder, Call, Kind, Model, Stream};
use crate::report::{Broken, Docket, ErrorFact, Report, WriteFact};
use crate::shards::{Files, Shard};
use crate::span::SECOND;

/// A loss must show, and service must be back, within this.
const PROMISED: Nanos = 5 * SECOND;
/// A history is divided into shards of about this size, but each shard has to read every fault.
const SHARD_BYTES: usize = 16 << 20;
const SHARDS_MAX: usize = 64;

/// Checks events that are in memory, on this thread.
pub fn check(events: &[Event]) -> Report {
    let mut builder = Builder::default();
    events.iter().for_each(|event| builder.observe(event.clone()));
    judge(builder, |model, streams| vec![check_streams(model, streams)])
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
        judge(builder, |model, streams| {
            streams.par_chunks(16).map(|streams| check_streams(model, streams)).collect()
        })
    };
    let reports = shards.into_par_iter().with_max_len(1).map(check_shard).collect();
    Ok(Report { events, ..Report::merge(reports) })
}

/// A broken promise, before it is told which stream it was on.
struct Breach {
    broken: Broken,
    at: Nanos,
    evidence: String,
    /// What failed was a watch for a loss, and not a read or a write.
    of_watch: bool,
}

/// A rule stops at its first breach on a stream, since the rest would mostly be echoes.
type Verdict = Result<(), Breach>;

fn breach<T>(broken: Broken, at: Nanos, evidence: String) -> Result<T, Breach> {
    Err(Breach { broken, at, evidence, of_watch: false })
}

#[derive(Default)]
struct Part {
    found: Docket,
    writes: Vec<WriteFact>,
    errors: Vec<ErrorFact>,
}

fn judge(builder: Builder, streams: impl FnOnce(&Model, &[Stream]) -> Vec<Part>) -> Report {
    let (model, mut found, events) = builder.finish();
    let names = refusals::Names::new(&model);
    let mut file = |verdict: Verdict, doubtful: &dyn Fn(&Breach) -> bool| {
        if let Err(breach) = verdict {
            let doubtful = model.gaps.any_before(breach.at) && doubtful(&breach);
            found.of(doubtful).add(breach.broken, breach.at, breach.evidence);
        }
    };
    for call in &model.calls {
        file(check_call(&model, &names, call), &|breach| doubts::of_call(&model, call, breach));
    }
    for stream in &model.streams {
        file(refusals::check_connected(&model, &names, stream), &|_| false);
    }
    for attempt in &model.processes.attempts {
        file(moves::check_attempt(&model, attempt), &|breach| {
            doubts::of_process(&model, attempt.process, breach)
        });
    }
    for ask in &model.processes.asks {
        file(moves::check_ask(&model, &names, ask), &|breach| {
            doubts::of_process(&model, ask.process, breach)
        });
    }
    let (mut writes, mut errors) = (Vec::new(), Vec::new());
    for part in streams(&model, &model.streams) {
        found.merge(part.found);
        writes.extend(part.writes);
        errors.extend(part.errors);
    }
    facts::join_hops(&mut writes);
    let (moves, touches) = (facts::of_moves(&model), touches::of_processes(&model));
    Report { events, writes, errors, moves, touches, ..found.into_report() }
}

fn check_call(model: &Model, names: &refusals::Names, call: &Call) -> Verdict {
    losses::check_call(model, names, call)?;
    refusals::check_call(model, names, call)?;
    hangs::check_dial(model, names, call)?;
    hangs::check_call(model, names, call)
}

fn check_streams(model: &Model, streams: &[Stream]) -> Part {
    let mut part = Part::default();
    for stream in streams.iter().filter(|stream| stream.kind != Kind::Listener) {
        let (delivery, identified) = delivery::Delivery::trace(model, stream);
        let bytes =
            identified.and_then(|()| order::check(&delivery)).and_then(|()| delivery.check());
        // Once the bytes are wrong, what waits for them proves nothing more.
        let flow = bytes.and_then(|()| hangs::check_stream(&delivery));
        let verdicts = [
            flow,
            endings::check(&delivery),
            losses::check_stream(model, stream),
            deadlines::check(model, stream, &mut part.errors),
        ];
        for breach in verdicts.into_iter().filter_map(Result::err) {
            let found = part.found.of(doubts::of_stream(model, stream, &breach));
            found.add(breach.broken, breach.at, format!("on {:?}, {}", stream.id, breach.evidence));
        }
        if let Some(at) = delivery.unwritten {
            let evidence =
                format!("on {:?}, bytes were read whose write is not on record", stream.id);
            part.found.of(true).add(Broken::Corrupt, at, evidence);
        }
        part.writes.extend(facts::of_writes(&delivery));
    }
    part
}
