//! Holds a history against the promises. Each module below owns some of them.

mod causes;
mod deadlines;
mod delivery;
mod endings;
mod facts;
mod hangs;
mod losses;
mod moves;
mod order;
mod reach;
mod refusals;
mod touches;

use std::path::PathBuf;
use std::sync::mpsc;
use std::{mem, thread};

use rayon::prelude::*;

use crate::event::Event;
use crate::file::{FileError, read_files};
use crate::id::Nanos;
use crate::model::{Builder, Kind, Model, Stream};
use crate::report::{Broken, ErrorFact, Findings, Report, WriteFact};
use crate::span::SECOND;

/// A loss must show, and service must be back, within this.
const PROMISED: Nanos = 5 * SECOND;
const BATCH_EVENTS: usize = 1_024;

/// Checks events that are in memory, on this thread.
pub fn check(events: &[Event]) -> Report {
    let mut builder = Builder::default();
    events.iter().for_each(|event| builder.observe(event.clone()));
    judge(builder, |model, streams| vec![check_streams(model, streams)])
}

/// Checks the events of all the files together, on all cores.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, FileError> {
    let mut builder = Builder::default();
    // Decoding and merging run beside the building of the model, which cannot be divided.
    let (batches, decoded) = mpsc::sync_channel::<Vec<Event>>(16);
    thread::scope(|scope| {
        scope.spawn(|| decoded.into_iter().flatten().for_each(|event| builder.observe(event)));
        let (batches, mut batch) = (batches, Vec::new());
        let read = read_files(paths, |event| {
            batch.push(event);
            if batch.len() == BATCH_EVENTS {
                batches.send(mem::replace(&mut batch, Vec::with_capacity(BATCH_EVENTS))).ok();
            }
        });
        batches.send(batch).ok();
        read
    })?;
    Ok(judge(builder, |model, streams| {
        streams.par_chunks(16).map(|streams| check_streams(model, streams)).collect()
    }))
}

/// A broken promise, before it is told which stream it was on.
struct Breach {
    broken: Broken,
    at: Nanos,
    evidence: String,
}

/// A rule stops at its first breach on a stream, since the rest would mostly be echoes.
type Verdict = Result<(), Breach>;

fn breach<T>(broken: Broken, at: Nanos, evidence: String) -> Result<T, Breach> {
    Err(Breach { broken, at, evidence })
}

#[derive(Default)]
struct Part {
    found: Findings,
    writes: Vec<WriteFact>,
    errors: Vec<ErrorFact>,
}

fn judge(builder: Builder, streams: impl FnOnce(&Model, &[Stream]) -> Vec<Part>) -> Report {
    let (model, mut found, events) = builder.finish();
    let names = refusals::Names::new(&model);
    let of_calls = model.calls.iter().map(|call| {
        losses::check_call(&model, &names, call)?;
        refusals::check_call(&model, &names, call)?;
        hangs::check_dial(&model, &names, call)?;
        hangs::check_call(&model, &names, call)
    });
    let of_attempts = model.processes.attempts.iter().map(|a| moves::check_attempt(&model, a));
    let of_asks = model.processes.asks.iter().map(|ask| moves::check_ask(&model, &names, ask));
    let of_sockets = model.streams.iter().map(|s| refusals::check_connected(&model, &names, s));
    for breach in
        of_calls.chain(of_sockets).chain(of_attempts).chain(of_asks).filter_map(Result::err)
    {
        found.add(breach.broken, breach.at, breach.evidence);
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
        for Breach { broken, at, evidence } in verdicts.into_iter().filter_map(Result::err) {
            part.found.add(broken, at, format!("on {:?}, {evidence}", stream.id));
        }
        part.writes.extend(facts::of_writes(&delivery));
    }
    part
}
