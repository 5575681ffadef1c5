//! The span of one fault, whether the harness made it or someone outside did.

use driftline_history::Nanos;

/// From just before a fault struck until just before it was undone.
#[derive(Clone, Debug)]
pub struct Outage {
    pub what: String,
    pub from: Nanos,
    pub to: Nanos,
}
