//! The `[[move]]` and `[[fault]]` tables, and the keys that they have in common.

use serde::Deserialize;

use super::{NodeRange, Role, one};

/// Declares a table with the common keys. Serde's `flatten` would let unknown keys through.
macro_rules! plan {
    ($(#[$doc:meta])* $name:ident { $($own:tt)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            #[serde(default)]
            at_s: f64,
            #[serde(default)]
            rate: f64,
            until_s: Option<f64>,
            groups: Option<Vec<String>>,
            #[serde(default)]
            role: RoleFilter,
            on: Option<NodeRange>,
            $($own)*
        }

        impl $name {
            pub fn schedule(&self, duration_s: f64) -> Schedule {
                let until_s = self.until_s.unwrap_or(duration_s).min(duration_s);
                Schedule { at_s: self.at_s, rate: self.rate, until_s }
            }

            pub fn eligibility(&self) -> Eligibility<'_> {
                Eligibility { groups: self.groups.as_deref(), role: self.role.only(), on: self.on }
            }
        }
    };
}

plan! {
    /// One `[[move]]` table.
    MovePlan {
        #[serde(default)]
        pub pick: Pick,
        #[serde(default)]
        pub over_s: f64,
        #[serde(default)]
        pub by_load: bool,
        #[serde(default)]
        pub to: Destination,
        #[serde(default = "one")]
        pub hops: u32,
        #[serde(default)]
        pub gap_ms: f64,
        #[serde(default)]
        pub probe: bool,
    }
}

plan! {
    /// One `[[fault]]` table.
    FaultPlan {
        pub kind: FaultKind,
        #[serde(default)]
        pub victim: Victim,
        #[serde(default = "within_ms_default")]
        pub within_ms: f64,
        #[serde(default = "one")]
        pub count: u32,
        /// `None` lasts until the load stops.
        pub for_s: Option<f64>,
        #[serde(default)]
        pub one_way: bool,
        #[serde(default)]
        pub traffic: Traffic,
        pub mbit_s: Option<f64>,
        pub loss_percent: Option<f64>,
        pub round_trip_ms: Option<f64>,
        /// The victims in each zone share one link, whose queues hold this much.
        pub zone_queue_s: Option<f64>,
        pub rivals: Option<u32>,
    }
}

/// When a table fires, in seconds from the end of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Schedule {
    pub at_s: f64,
    pub rate: f64,
    pub until_s: f64,
}

/// Which processes and nodes a table may pick. `None` admits all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Eligibility<'a> {
    pub groups: Option<&'a [String]>,
    pub role: Option<Role>,
    pub on: Option<NodeRange>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    One,
    Both,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[serde(expecting = r#"expected "random", "peer", "back" or a range [first, last]"#)]
pub enum Destination {
    #[default]
    Random,
    Peer,
    Back,
    #[serde(untagged)]
    Range(NodeRange),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    Pause,
    Isolate,
    Partition,
    Cut,
    /// Every etcd member is killed, and no node.
    Arbiter,
    /// The victims' links are narrow, lossy or long.
    Slow,
    /// The victims share one core, with each other and with busy threads.
    Starve,
}

/// Which packets a cut loses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Traffic {
    #[default]
    All,
    #[serde(alias = "tcp")]
    Links,
    /// As under a wrong MTU.
    Large,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Victim {
    #[default]
    Random,
    Busiest,
    Host,
    MoveSource,
    MoveTarget,
    /// Every node of a random zone, at once.
    Zone,
    /// Every witness, at once.
    Witnesses,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum RoleFilter {
    #[default]
    Any,
    Source,
    Relay,
    Sink,
}

impl FaultKind {
    pub fn is_cut(self) -> bool {
        matches!(self, Self::Isolate | Self::Partition | Self::Cut)
    }
}

impl MovePlan {
    pub(super) fn multiply_rate(&mut self, times: f64) {
        self.rate *= times;
    }
}

impl Schedule {
    /// The time of firing number `index`, from 0, if there is one.
    pub fn firing_s(self, index: u64) -> Option<f64> {
        let time_s = match index {
            0 => self.at_s,
            _ if self.rate > 0.0 => self.at_s + index as f64 / self.rate,
            _ => return None,
        };
        (time_s < self.until_s).then_some(time_s)
    }
}

impl Eligibility<'_> {
    pub fn admits_group(&self, name: &str) -> bool {
        self.groups.is_none_or(|names| names.iter().any(|listed| listed == name))
    }

    pub fn admits_role(&self, role: Role) -> bool {
        self.role.is_none_or(|only| only == role)
    }

    pub fn admits_node(&self, node: u32) -> bool {
        self.on.is_none_or(|range| range.contains(node))
    }
}

impl RoleFilter {
    fn only(self) -> Option<Role> {
        match self {
            Self::Any => None,
            Self::Source => Some(Role::Source),
            Self::Relay => Some(Role::Relay),
            Self::Sink => Some(Role::Sink),
        }
    }
}

fn within_ms_default() -> f64 {
    1.0
}
