//! Pictures of a whole cluster, put together from what each node says. Their fields are the JSON.
//!
//! Nodes are asked one after another, so a picture is not of one instant.

pub mod nodes;
pub mod processes;
pub mod status;
pub mod streams;

use driftline_api::control::Load;
use serde::Serialize;

use crate::output::{or_dash, size};

/// What nodes and processes both show. Rates are those of the last few seconds.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Activity {
    /// In cores.
    pub cpu: Option<f64>,
    pub memory_bytes: Option<u64>,
    pub written_bytes_s: Option<u64>,
    pub read_bytes_s: Option<u64>,
    pub written_bytes: Option<u64>,
    pub read_bytes: Option<u64>,
}

impl From<Load> for Activity {
    fn from(Load { written_bytes, read_bytes, cost }: Load) -> Self {
        Self {
            cpu: cost.map(|cost| cost.cpu_us.per_second as f64 / 1e6),
            memory_bytes: cost.map(|cost| cost.memory_bytes),
            written_bytes_s: Some(written_bytes.per_second),
            read_bytes_s: Some(read_bytes.per_second),
            written_bytes: Some(written_bytes.total),
            read_bytes: Some(read_bytes.total),
        }
    }
}

impl Activity {
    pub fn traffic(&self) -> u64 {
        self.written_bytes_s.unwrap_or(0) + self.read_bytes_s.unwrap_or(0)
    }

    /// For the columns CPU, MEMORY, WRITE/S and READ/S.
    fn cells(&self) -> [String; 4] {
        [
            or_dash(self.cpu.map(|cores| format!("{:.0}%", cores * 100.0))),
            or_dash(self.memory_bytes.map(size)),
            or_dash(self.written_bytes_s.map(size)),
            or_dash(self.read_bytes_s.map(size)),
        ]
    }
}
