//! Tells the breaches that lost records could explain from those that they could not.
//!
//! The first kind is reported apart, as doubts. What the survivors recorded is still held against
//! the promises: a saved write must reach a living reader, no byte may come twice or out of order,
//! and every read and write must end within 5 s of its peer's loss.

use super::Breach;
use super::PROMISED;
use crate::call::Direction;
use crate::id::Node;
use crate::model::{Call, Kind, Model, Stream};
use crate::report::Broken;
use crate::span::{Span, span};

pub fn of_stream(model: &Model, stream: &Stream, breach: &Breach) -> bool {
    let blind = |end| model.has_blind_end(stream, end, breach.at);
    let obscured = |end| model.has_obscured_end(stream, end, breach.at);
    let either = |is: &dyn Fn(Direction) -> bool| is(Direction::Read) || is(Direction::Write);
    match breach.broken {
        // A lost read may have taken the bytes.
        Broken::Gap | Broken::SavedButLost | Broken::ErrorBeforeSaved | Broken::PartialWrite => {
            breach.written.map_or_else(
                || blind(Direction::Read) || obscured(Direction::Read),
                |written| model.may_lack_read(stream, span(written, breach.at)),
            )
        }
        Broken::Hang => blind(Direction::Read) || either(&obscured),
        // A lost close may have ended the stream in good order.
        Broken::CrashLookedClean | Broken::EarlyEnd | Broken::ErrorWithoutCause => {
            either(&blind) || either(&obscured)
        }
        // These depend on where the ends were.
        Broken::LateError => {
            breach.late.is_some_and(|it| it.of_watch) && either(&blind) || either(&obscured)
        }
        Broken::SavedWithoutCopy => either(&obscured),
        // A message whose write is lost has no known bounds.
        Broken::Interleaved => stream.kind != Kind::Bytes && blind(Direction::Write),
        _ => false,
    }
}

pub fn of_call(model: &Model, call: &Call, breach: &Breach) -> bool {
    let mut streams = model.holds_of(&call.holds).map(|hold| &model.streams[hold.stream]);
    let caller_obscured = model.gaps.obscures(&model.processes.all[call.process]);
    match breach.broken {
        Broken::CrashLookedClean | Broken::ErrorWithoutCause => {
            caller_obscured || streams.any(|stream| of_stream(model, stream, breach))
        }
        Broken::Hang | Broken::NeverAccepted | Broken::RefusalWithoutCause => {
            caller_obscured || streams.any(|stream| is_obscured(model, stream, breach))
        }
        _ => false,
    }
}

/// For what is said of the moves of the process in `row`.
pub fn of_process(model: &Model, row: usize, breach: &Breach) -> bool {
    let process = &model.processes.all[row];
    let mut streams = model.holds_of(&process.holds).map(|hold| &model.streams[hold.stream]);
    let of_peer =
        |stream: &Stream| stream.kind != Kind::Listener && is_obscured(model, stream, breach);
    // A process records its start before the harness can ask anything of it. So one with no record of
    // its own ran on a machine that lost them, and is asked until the harness has heard of that loss.
    let is_in_vain = |&ask: &usize| {
        let ask = &model.processes.asks[ask];
        ask.outcome.is_none() && model.gaps.any_in(Span::at(ask.during.from).widened(PROMISED, 0))
    };
    let is_unplaced = process.node() == Node::OUTSIDE && process.asks.iter().all(is_in_vain);
    model.gaps.obscures(process)
        || breach.broken == Broken::Hang && is_unplaced
        || model.gaps.blinding(process).is_some()
        || breach.broken == Broken::RefusalWithoutCause && streams.any(of_peer)
}

fn is_obscured(model: &Model, stream: &Stream, breach: &Breach) -> bool {
    let mut ends = [Direction::Read, Direction::Write].into_iter();
    ends.any(|end| model.has_obscured_end(stream, end, breach.at))
}
