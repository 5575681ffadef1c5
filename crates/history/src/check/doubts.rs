//! Tells the breaches that lost records could explain from those that they could not.
//!
//! The first kind is reported apart, as doubts. What the survivors recorded is still held against
//! the promises: a saved write must reach a living reader, no byte may come twice or out of order,
//! and every read and write must end within 5 s of its peer's loss.

use super::Breach;
use crate::call::Direction;
use crate::model::{Call, Kind, Model, Stream};
use crate::report::Broken;

pub fn of_stream(model: &Model, stream: &Stream, breach: &Breach) -> bool {
    let blind = |end| model.has_blind_end(stream, end, breach.at);
    let explained = match breach.broken {
        // A lost read may have taken the bytes.
        Broken::Gap | Broken::SavedButLost | Broken::PartialWrite | Broken::Hang => {
            blind(Direction::Read)
        }
        // A lost close may have ended the stream in good order.
        Broken::CrashLookedClean | Broken::EarlyEnd | Broken::ErrorWithoutCause => {
            blind(Direction::Read) || blind(Direction::Write)
        }
        Broken::LateError => breach.of_watch && (blind(Direction::Read) || blind(Direction::Write)),
        // A message whose write is lost has no known bounds.
        Broken::Interleaved => stream.kind != Kind::Bytes && blind(Direction::Write),
        _ => false,
    };
    explained || model.gaps.any_before(breach.at) && model.is_obscured(stream)
}

pub fn of_call(model: &Model, call: &Call, breach: &Breach) -> bool {
    let mut streams = model.holds_of(&call.holds).map(|hold| &model.streams[hold.stream]);
    let caller = &model.processes.all[call.process];
    let of_loss = breach.broken != Broken::Hang;
    model.gaps.obscures(caller)
        || streams
            .any(|stream| model.is_obscured(stream) || of_loss && of_stream(model, stream, breach))
}

/// For what is said of the moves of the process in `row`.
pub fn of_process(model: &Model, row: usize) -> bool {
    let process = &model.processes.all[row];
    let mut streams = model.holds_of(&process.holds).map(|hold| &model.streams[hold.stream]);
    model.gaps.obscures(process)
        || model.gaps.blinding(process).is_some()
        || streams.any(|stream| stream.kind != Kind::Listener && model.is_obscured(stream))
}
