//! One function for each way in which outside bytes reach Driftline. None may panic, whatever it is
//! given. `scripts/fuzz` runs them under libFuzzer, and the tests replay what that has found.

#![forbid(unsafe_code)]

mod choices;
mod cores;
mod lie;
mod local;
mod meshes;
mod transports;

use std::io::Write;
use std::time::Duration;

use driftline_bench::workload::Workload;
use driftline_core::Frame;
use driftline_history::Event;
use driftline_mesh::Datagram;

pub use cores::cores;
pub use driftline_arbiter::fuzzing::arbiter;
pub use driftline_node::fuzzing::{control, datagram, handshake, link};
pub use local::local;
pub use meshes::mesh;
pub use transports::transport;

/// What a frame or a datagram decodes to must survive being sent on.
pub fn frame(bytes: &[u8]) {
    let (mut once, mut twice) = (Vec::new(), Vec::new());
    if let Ok(frame) = Frame::decode(bytes) {
        _ = (frame.kind(), frame.lane(), frame.inbox(), frame.payload_bytes());
        frame.encode(&mut once);
        Frame::decode(&once).expect("an encoded frame decodes").encode(&mut twice);
    } else if let Ok(datagram) = Datagram::decode(bytes) {
        datagram.encode(&mut once);
        Datagram::decode(&once).expect("an encoded datagram decodes").encode(&mut twice);
    }
    assert_eq!(once, twice);
}

/// A history file, read, printed and checked.
pub fn history(bytes: &[u8]) {
    let mut file = tempfile::NamedTempFile::new().expect("a temporary file can be made");
    file.write_all(bytes).expect("a temporary file can be written");
    let mut events = Vec::new();
    // The events before any damage are worth checking too.
    _ = driftline_history::read_files(&[file.path().to_owned()], |event| events.push(event));
    _ = events.last().map(Event::to_string);
    for violation in driftline_history::check(&events).violations {
        _ = violation.to_string();
    }
}

/// A workload that is accepted can be scheduled.
pub fn workload(bytes: &[u8]) {
    match String::from_utf8_lossy(bytes).parse::<Workload>() {
        Ok(workload) => {
            let moves = workload.moves.iter().map(|plan| plan.schedule(workload.duration_s));
            let faults = workload.faults.iter().map(|plan| plan.schedule(workload.duration_s));
            for at_s in moves.chain(faults).filter_map(|schedule| schedule.firing_s(1)) {
                _ = Duration::from_secs_f64(workload.warmup_s + at_s);
            }
            for group in &workload.groups {
                assert!(workload.range_of(group).last < workload.nodes);
            }
        }
        Err(error) => _ = error.to_string(),
    }
}
