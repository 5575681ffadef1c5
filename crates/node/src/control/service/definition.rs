//! What a user has asked a service to be. It is kept on disk with the names of its fields, so that
//! it outlives upgrades: give any new field a default.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use driftline_arbiter::register::Mark;
use driftline_codec::Since;
use serde::{Deserialize, Serialize};

use crate::Identity;
use crate::allocation::NodeSet;

pub const WORKERS_MAX: u32 = 2_000;
const NAME_BYTES_MAX: usize = 63;
pub const DOORS_MAX: usize = 256;
/// As for any program that a user has a node start.
const SPEC_BYTES_MAX: usize = 256 << 10;

/// Each user has names of their own.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub owner: u32,
    pub name: String,
}

/// A service as it was made. It says what runs as the user, so it reaches a node only in ways
/// that make the node judge that user: from a client, or in a process that moves in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// What `ps` shows of a worker.
    pub title: String,
    /// What each worker runs. Only the kind of program that workers are can read it. It is emptied once a later
    /// [`Edition`] has been adopted.
    pub plan: Bytes,
    /// A worker listens by itself. Otherwise its program runs once for each connection.
    pub is_server: bool,
    pub doors: Vec<DoorSpec>,
    /// The nodes of its caller's machine on which the caller has started it. Each keeps a copy.
    pub homes: Vec<String>,
    /// It ends with its caller, who reads all of its log. See `Request::Tie`.
    pub is_tied: bool,
    /// Random moves a second.
    pub churn: u32,
    /// Further nodes of that machine. One opens the doors that fail over, once the roster lists no home.
    #[serde(default)]
    pub heirs: Vec<String>,
    /// Those that its plan allows its workers, so that the leader chooses no other.
    #[serde(default)]
    pub nodes: NodeSet,
}

/// What an update replaces of a [`Spec`]. It travels only as that does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// The spec's own is 0, and later ones have greater numbers.
    pub number: u64,
    pub title: String,
    pub plan: Bytes,
    pub churn: u32,
    pub nodes: NodeSet,
    /// How long the workers of other editions may go on with their connections, unless for as long as those last.
    pub grace: Option<Duration>,
}

/// Which edition a service runs, and which is on trial. Each [`Step`] that has an effect makes it greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Editions {
    /// The last to be proposed.
    pub latest: u64,
    pub current: u64,
    /// The latest has failed its trial.
    pub is_withdrawn: bool,
}

/// Each has the number of an edition, and can be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Propose(u64),
    Adopt(u64),
    Withdraw(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoorSpec {
    /// By name, so that the door comes back with its node.
    pub node: String,
    pub listen: SocketAddr,
    /// If that node dies, another of the service's homes opens the port.
    pub fails_over: bool,
}

/// The part that changes, which the arbiter's register holds. Of two changes to one service the greater
/// wins, so one can be repeated, and no scaling undoes a removal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Desired {
    /// The time of its creation, which tells it from every other service of the name.
    pub id: u64,
    pub is_removed: bool,
    pub version: u64,
    pub workers: u32,
    /// Only a [`Step`] changes these.
    #[serde(default)]
    pub editions: Editions,
}

/// One `kill --from`. The register has it, so that it also reaches the copies on disks that were off or in a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub node: String,
    /// Drawn by the command, so that no thief can claim beforehand that a copy has outlasted it.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub name: String,
    pub desired: Desired,
    pub spec: Spec,
    /// From a leader to its recruit: the earliest point at which the register is known to have had the service.
    #[serde(with = "Since::<51>")]
    pub since: Option<Mark>,
}

/// A name is also part of a file's.
pub fn check_name(name: &str) -> Result<(), String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_plain) {
        return Ok(());
    }
    Err(format!("a service's name is 1 to {NAME_BYTES_MAX} letters, digits, `-`, `_` or `.`"))
}

impl Spec {
    /// None once it has been replaced.
    pub fn first_edition(&self) -> Option<Edition> {
        let (title, plan, nodes) = (self.title.clone(), self.plan.clone(), self.nodes.clone());
        let edition = Edition { number: 0, title, plan, churn: self.churn, nodes, grace: None };
        Some(edition).filter(|it| !it.plan.is_empty())
    }

    pub fn is_home(&self, node: &str) -> bool {
        self.homes.iter().any(|home| home == node)
    }

    pub fn is_heir(&self, node: &str) -> bool {
        self.heirs.iter().any(|heir| heir == node)
    }

    pub fn needs_an_heir(&self, roster: &[Identity]) -> bool {
        !self.heirs.is_empty() && !roster.iter().any(|it| self.is_home(&it.name))
    }

    /// Whether the node must have a controller, however many others do.
    pub fn needs(&self, node: &str) -> bool {
        self.is_home(node) || self.doors.iter().any(|door| door.node == node)
    }
}

impl Edition {
    pub fn check(&self) -> Result<(), String> {
        check_size(self)
    }
}

impl Editions {
    pub fn on_trial(self) -> Option<u64> {
        (self.latest > self.current && !self.is_withdrawn).then_some(self.latest)
    }

    /// Those that every copy is to have.
    pub fn wanted(self) -> impl Iterator<Item = u64> {
        [self.current].into_iter().chain(self.on_trial())
    }

    pub fn after(self, step: Step) -> Self {
        match step {
            Step::Propose(it) if it > self.latest => {
                Self { latest: it, is_withdrawn: false, ..self }
            }
            Step::Adopt(it) if self.on_trial() == Some(it) => Self { current: it, ..self },
            Step::Withdraw(it) if self.on_trial() == Some(it) => {
                Self { is_withdrawn: true, ..self }
            }
            _ => self,
        }
    }
}

impl Desired {
    pub fn new(id: u64, workers: u32) -> Self {
        Self { id, is_removed: false, version: 0, workers, editions: Editions::default() }
    }

    pub fn check(&self) -> Result<(), String> {
        let too_many = || format!("a service has at most {WORKERS_MAX} workers");
        (self.workers <= WORKERS_MAX).then_some(()).ok_or_else(too_many)
    }

    pub fn removed(self) -> Self {
        Self { is_removed: true, workers: 0, ..self }
    }
}

impl Definition {
    pub fn check(&self) -> Result<(), String> {
        check_name(&self.name)?;
        self.desired.check()?;
        check_size(&self.spec)?;
        if self.spec.doors.len().max(self.spec.homes.len()).max(self.spec.heirs.len()) > DOORS_MAX {
            Err(format!("a service has at most {DOORS_MAX} doors"))
        } else if self.desired.is_removed {
            Err("it has been removed".to_owned())
        } else {
            Ok(())
        }
    }
}

fn check_size(what_runs: &impl Serialize) -> Result<(), String> {
    let fits = driftline_codec::encode(what_runs).is_ok_and(|it| it.len() <= SPEC_BYTES_MAX);
    let too_large = || format!("its arguments and environment are over {SPEC_BYTES_MAX} bytes");
    fits.then_some(()).ok_or_else(too_large)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So it is in whatever order two commands' steps and their leaders' verdicts come, and however often.
    #[test]
    fn a_verdict_is_final_and_each_change_is_to_something_greater() {
        let steps = [1, 2].map(|it| [Step::Propose(it), Step::Adopt(it), Step::Withdraw(it)]);
        let steps = steps.concat();
        for mut order in 0..steps.len().pow(6) {
            let (mut now, mut withdrawn) = (Editions::default(), Vec::new());
            for _ in 0..6 {
                let next = now.after(steps[order % steps.len()]);
                assert!(next >= now && next.current >= now.current);
                assert!(next.current == now.current || now.on_trial() == Some(next.current));
                withdrawn.extend(next.is_withdrawn.then_some(next.latest));
                assert!(next.wanted().all(|it| !withdrawn.contains(&it)));
                (now, order) = (next, order / steps.len());
            }
        }
    }
}
