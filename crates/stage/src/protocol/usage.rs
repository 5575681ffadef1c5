//! What a stage has used, on all its nodes together.

use std::time::Duration;

use driftline_node::Charges;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub charges: Charges,
    pub elapsed: Duration,
    /// What its node has taken from its inputs. A file that the program opens itself is not among those.
    pub read_bytes: u64,
    /// What was saved of all its outputs.
    pub written_bytes: u64,
    /// For how long its standard input had nothing to give.
    pub input_wait: Duration,
    /// For how long a write to its standard output was under way.
    pub output_wait: Duration,
    pub moves: u32,
    /// For how long those stopped it.
    pub frozen: Duration,
}
