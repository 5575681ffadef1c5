//! What a simulated process is told at its launch and later, and what it tells the harness.

use driftline_core::ProcessId;
use driftline_history::{Nanos, Records};
use driftline_node::program::Launch;
use serde::{Deserialize, Serialize};

use super::simulated::Simulated;
use super::{Arrivals, Pace, Real, Surge, encode};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Brief {
    /// The harness's number for the process.
    pub member: u32,
    /// Names the instance in the history.
    pub label: u32,
    pub records: Records,
    pub state_bytes: u32,
    pub state_seed: u64,
    pub read_max: u32,
    pub part: Part,
    /// Only for sources.
    pub arrivals: Option<Box<Arrivals>>,
    /// Only for sinks that have limits.
    pub pace: Option<Box<Pace>>,
    /// Only for processes of the operating system.
    pub real: Option<Box<Real>>,
}

/// What the process does with the descriptors that it is given.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    /// Writes to 0.
    Writer,
    /// Copies 0 to 1.
    Relay,
    /// Reads 0.
    Reader,
    /// Writes to the socket 0, and reads the replies.
    Asker,
    /// Echoes on each of its sockets.
    Echo { sockets: u32 },
    /// Echoes on each connection that it accepts from the listener with this name.
    Worker { name: String },
}

/// A write that has come due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Due {
    pub at: Nanos,
    pub probe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mail {
    /// To a source: from then on, this many arrivals come in a second.
    Load { from: Nanos, rate: f64, surge: Option<Surge> },
    /// To a source: one more record was due then.
    Probe(Nanos),
    /// A source writes what was due until then, and closes. A worker finishes its connections.
    Stop(Nanos),
    /// To a sink: read as fast as you can.
    LiftLimits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    /// The process holds all its streams.
    Running { member: u32 },
    /// A launcher has spawned this member as a real process, which cannot speak for itself.
    Spawned { member: u32, child: ProcessId },
    /// These writes will never be made, because their stream failed first.
    Abandoned { label: u32, writes: Vec<Due> },
    /// The launcher of this member's instance, or this worker, gave up.
    LaunchFailed { member: u32, reason: String },
}

impl Brief {
    /// `command` is what `ps` shows.
    pub fn launch(&self, command: String) -> Launch {
        if let Some(real) = &self.real {
            let descriptors = if matches!(self.part, Part::Relay) { 2 } else { 1 };
            return real.launch(self, descriptors, command);
        }
        Launch { kind: Simulated::KIND.to_owned(), command, arguments: encode(self) }
    }
}
