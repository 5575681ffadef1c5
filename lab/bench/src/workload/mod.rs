//! The workload files of `workloads/FORMAT.md`. A `Workload` from here has passed every check.

mod group;
mod plan;
mod slot;
mod validate;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use driftline_core::Limits;
use serde::{Deserialize, Serialize};

pub use group::{Group, GroupKind, Program, RECORD_BYTES_MIN, Role, Shape};
pub use plan::{
    Destination, Eligibility, FaultKind, FaultPlan, MovePlan, Pick, Schedule, Traffic, Victim,
};
pub(crate) use slot::{Slot, instance_name};

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// A file that names none has format 1.
    pub format: Option<u32>,
    pub nodes: u32,
    #[serde(default = "warmup_s_default")]
    pub warmup_s: f64,
    pub duration_s: f64,
    pub give_up_s: Option<f64>,
    #[serde(default, rename = "group")]
    pub groups: Vec<Group>,
    #[serde(default, rename = "move")]
    pub moves: Vec<MovePlan>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<FaultPlan>,
    /// A scale that holds for only part of the run, and so is not in the rates above.
    #[serde(skip)]
    pub surge: Option<Scale>,
}

/// Node numbers from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u32; 2]", into = "[u32; 2]")]
pub struct NodeRange {
    pub first: u32,
    pub last: u32,
}

/// What to multiply a workload's rates by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scale {
    pub writes: f64,
    /// At 0, even the moves that fire once are left out.
    pub moves: f64,
    /// From this time on, the rates are the workload's own again.
    pub until_s: Option<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("cannot read the workload {}: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: std::io::Error },
    #[error("{0}workloads/FORMAT.md lists every key")]
    Malformed(Box<toml::de::Error>),
    #[error("in {table} of the workload: {problem}")]
    Invalid { table: String, problem: String },
    #[error("cannot multiply a rate by {0}; give a number from 0 up")]
    Multiplier(f64),
    #[error("the workload has format {0}, and this release reads only format 1")]
    LaterFormat(i64),
}

impl Workload {
    pub fn load(path: &Path) -> Result<Self, WorkloadError> {
        std::fs::read_to_string(path)
            .map_err(|cause| WorkloadError::Unreadable { path: path.to_owned(), cause })?
            .parse()
    }

    pub fn scaled(mut self, scale: Scale) -> Result<Self, WorkloadError> {
        let Scale { writes, moves, until_s } = scale;
        if let Some(&bad) = [writes, moves].iter().find(|it| !(0.0..f64::INFINITY).contains(it)) {
            return Err(WorkloadError::Multiplier(bad));
        }
        if until_s.is_some() {
            let surge = Some(scale);
            // The rates must be valid during the surge too.
            return self
                .clone()
                .scaled(Scale { until_s: None, ..scale })
                .map(|_| Self { surge, ..self });
        }
        self.groups.iter_mut().for_each(|group| group.rate *= writes);
        self.moves.iter_mut().for_each(|plan| plan.multiply_rate(moves));
        if moves == 0.0 {
            self.moves.clear();
        }
        validate::workload(&self)?;
        Ok(self)
    }

    /// When `plan` fires for the time numbered `index`, from 0, if it does.
    pub fn firing_s(&self, plan: &MovePlan, index: u64) -> Option<f64> {
        let usual = plan.schedule(self.duration_s);
        let Some(Scale { moves, until_s: Some(until_s), .. }) = self.surge else {
            return usual.firing_s(index);
        };
        let surge = Schedule { rate: usual.rate * moves, ..usual };
        let during = ((until_s - usual.at_s).max(0.0) * surge.rate).ceil() as u64;
        match index.checked_sub(during).filter(|_| usual.rate > 0.0) {
            Some(later) => Schedule { at_s: usual.at_s.max(until_s), ..usual }.firing_s(later),
            None => surge.firing_s(index),
        }
    }

    /// The cluster's `give-up`.
    pub fn give_up(&self) -> Duration {
        self.give_up_s
            .map_or(Limits::GIVE_UP_DEFAULT, |it| Duration::from_millis((it * 1e3).round() as u64))
    }

    pub fn has_real_processes(&self) -> bool {
        self.groups.iter().any(Group::is_real)
    }

    /// The nodes over which `group` is dealt.
    pub fn range_of(&self, group: &Group) -> NodeRange {
        group.on.unwrap_or(NodeRange { first: 0, last: self.nodes - 1 })
    }

    /// How much of the measured time passes before the first move, if any does.
    pub fn quiet_s(&self) -> Option<f64> {
        let firsts = self.moves.iter().map(|plan| plan.schedule(self.duration_s).at_s);
        firsts.min_by(f64::total_cmp).filter(|&first_s| first_s > 0.0)
    }
}

impl FromStr for Workload {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        let format = text.parse::<toml::Table>().ok().and_then(|it| it.get("format")?.as_integer());
        if let Some(format) = format.filter(|&it| it != 1) {
            return Err(WorkloadError::LaterFormat(format));
        }
        let workload = toml::from_str(text).map_err(|e| WorkloadError::Malformed(Box::new(e)))?;
        validate::workload(&workload)?;
        Ok(workload)
    }
}

impl NodeRange {
    pub fn contains(self, node: u32) -> bool {
        self.nodes().contains(&node)
    }

    pub fn nodes(self) -> std::ops::RangeInclusive<u32> {
        self.first..=self.last
    }
}

impl From<[u32; 2]> for NodeRange {
    fn from([first, last]: [u32; 2]) -> Self {
        Self { first, last }
    }
}

impl From<NodeRange> for [u32; 2] {
    fn from(range: NodeRange) -> Self {
        [range.first, range.last]
    }
}

fn warmup_s_default() -> f64 {
    5.0
}

fn one() -> u32 {
    1
}
