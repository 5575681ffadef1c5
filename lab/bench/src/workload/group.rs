//! The `[[group]]` table: a kind of traffic, and how many instances of it there are.

use serde::{Deserialize, Serialize};

use super::{NodeRange, one};

/// The room that a record's header needs.
pub const RECORD_BYTES_MIN: u32 = 32;

/// The keys that belong to only some kinds are read through `Group::shape`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    #[serde(default = "one")]
    pub count: u32,
    pub kind: GroupKind,
    pub(super) stages: Option<u32>,
    pub(super) sources: Option<u32>,
    pub(super) sinks: Option<u32>,
    pub(super) exchanges: Option<u32>,
    pub(super) think_ms: Option<f64>,
    #[serde(default)]
    pub rate: f64,
    #[serde(default)]
    pub zipf: f64,
    #[serde(default = "one")]
    pub burst: u32,
    #[serde(default)]
    pub bulk: bool,
    /// Pairs of bytes and weight.
    #[serde(default = "sizes_default")]
    pub sizes: Vec<(u32, f64)>,
    pub read_bytes_s: Option<f64>,
    /// Length and period.
    pub stall_s: Option<(f64, f64)>,
    #[serde(default = "state_bytes_default")]
    pub state_bytes: u32,
    pub life_s: Option<f64>,
    pub on: Option<NodeRange>,
    #[serde(default)]
    pub together: bool,
    #[serde(default)]
    pub program: Program,
}

/// What a group's processes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    /// They run inside their nodes.
    #[default]
    Simulated,
    /// Each is a process of the operating system, on the Rust client library.
    Rust,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupKind {
    Pipeline,
    Shared,
    Rpc,
    Listener,
}

/// The processes of one instance. They are numbered from 0, sources first and sinks last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    Pipeline { stages: u32 },
    Shared { sources: u32, sinks: u32 },
    Rpc { sources: u32 },
    Listener { workers: u32, exchanges: u32, think_ms: f64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Source,
    Relay,
    Sink,
}

impl Group {
    pub fn shape(&self) -> Shape {
        let (sources, sinks) = (self.sources.unwrap_or(1), self.sinks.unwrap_or(1));
        match self.kind {
            GroupKind::Pipeline => Shape::Pipeline { stages: self.stages.unwrap_or(2) },
            GroupKind::Shared => Shape::Shared { sources, sinks },
            GroupKind::Rpc => Shape::Rpc { sources },
            GroupKind::Listener => Shape::Listener {
                workers: sinks,
                exchanges: self.exchanges.unwrap_or(1),
                think_ms: self.think_ms.unwrap_or(0.0),
            },
        }
    }

    /// Whether writes wait by design here, which leaves them out of the top-level waits.
    pub fn is_back_pressured(&self) -> bool {
        self.bulk || self.read_bytes_s.is_some() || self.stall_s.is_some()
    }

    pub fn is_real(&self) -> bool {
        self.program != Program::Simulated
    }

    /// Each instance's arrivals a second, by rank.
    pub fn instance_rates(&self) -> Vec<f64> {
        let weights: Vec<f64> = (1..=self.count).map(|k| f64::from(k).powf(-self.zipf)).collect();
        let total: f64 = weights.iter().sum();
        weights.iter().map(|weight| self.rate * weight / total).collect()
    }
}

impl Shape {
    pub fn processes(self) -> u32 {
        match self {
            Self::Pipeline { stages } => stages,
            Self::Shared { sources, sinks } => sources.saturating_add(sinks),
            Self::Rpc { sources } => sources.saturating_add(1),
            Self::Listener { workers, .. } => workers,
        }
    }

    pub fn sources(self) -> u32 {
        match self {
            Self::Pipeline { .. } => 1,
            Self::Shared { sources, .. } | Self::Rpc { sources } => sources,
            Self::Listener { .. } => 0,
        }
    }

    /// A pipe, a socket pair and a listener each count once.
    pub fn streams(self) -> u32 {
        match self {
            Self::Pipeline { stages } => stages - 1,
            Self::Shared { .. } | Self::Listener { .. } => 1,
            Self::Rpc { sources } => sources,
        }
    }

    pub fn role(self, position: u32) -> Role {
        match self {
            _ if position < self.sources() => Role::Source,
            Self::Pipeline { stages } if position + 1 < stages => Role::Relay,
            _ => Role::Sink,
        }
    }

    /// The positions at the other ends of this one's streams; for a listener, the other workers.
    pub fn peers(self, position: u32) -> Vec<u32> {
        let all = 0..self.processes();
        match self {
            Self::Pipeline { .. } => all.filter(|other| other.abs_diff(position) == 1).collect(),
            Self::Listener { .. } => all.filter(|&other| other != position).collect(),
            Self::Shared { .. } | Self::Rpc { .. } => {
                all.filter(|&other| self.role(other) != self.role(position)).collect()
            }
        }
    }
}

fn sizes_default() -> Vec<(u32, f64)> {
    vec![(4096, 1.0)]
}

fn state_bytes_default() -> u32 {
    65536
}
