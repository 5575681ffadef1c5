//! One run of one node: its core, and what its driver keeps beside that.

use driftline_core::{Node, Time};

use super::env::{Clock, Event};
use crate::time::Micros;

pub(super) struct Host {
    pub core: Node,
    /// What came for the node while it was paused.
    pub backlog: Vec<Event>,
    pub counts: Counts,
    pub clock: Clock,
    /// The deadline that the next tick is for, and when it comes.
    pub tick: Option<(Time, Micros)>,
}

/// What a core has received, and what it has asked of the arbiter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub frames: u64,
    pub queries: u64,
}

impl Counts {
    pub fn since(self, earlier: Self) -> Self {
        let Self { frames, queries } = earlier;
        Self { frames: self.frames - frames, queries: self.queries - queries }
    }
}

impl Host {
    pub fn time(&self, now: Micros) -> Time {
        Time(self.clock.read(now))
    }
}
