//! Keeping this command's streams on two other nodes while its own is drained, and bringing them back.
//!
//! The command is then a process on each of the two, so its streams are shared, and the cluster keeps
//! their bytes through any one crash. A process that works is left only once another has replaced it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::Result;
use driftline_client::{Cause, Node};

use super::places::{ANSWER_WITHIN, Place, Places};
use super::portable::{Key, PASS_WITHIN, Streams, open_channel};
use super::sockets::{self, LOOK_EVERY};
use super::waiting::within;
use crate::output;

const PROCESSES_WANTED: usize = 2;

/// The process through which the command is to make its other calls from now on.
pub struct Current {
    pub node: Node,
    pub is_local: bool,
}

struct Failover<'a> {
    streams: &'a Arc<Streams>,
    current: &'a mpsc::Sender<Current>,
    places: Places,
    processes: Vec<Process>,
    /// The places that are yet to be tried for the process that is wanted now.
    untried: Vec<Place>,
    /// Whether any place has taken the command since `untried` was filled.
    was_admitted: bool,
}

struct Process {
    node: Node,
    place: Place,
    health: Health,
    /// The losses that it showed when it was given its streams.
    first_losses: BTreeSet<Key>,
}

/// The best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Good,
    Draining,
    /// It has lost a stream that another process has not, so its node has been cut off or paused.
    CutOff,
}

/// Runs until no process of the command is left. `local` has the sockets of this machine's nodes.
pub fn watch(
    mut node: Node,
    socket: PathBuf,
    local: Vec<PathBuf>,
    streams: &Arc<Streams>,
    current: &mpsc::Sender<Current>,
) -> Option<()> {
    loop {
        thread::sleep(LOOK_EVERY);
        if sockets::name_if_leaving(&socket).is_some()
            && let Ok(places) = Places::learn(&socket, local.clone())
        {
            streams.read_by_offset(&node);
            let (place, first_losses) = (places.home.clone(), BTreeSet::new());
            let processes = vec![Process { node, place, health: Health::Draining, first_losses }];
            let (untried, was_admitted) = Default::default();
            node = Failover { streams, current, places, processes, untried, was_admitted }.run()?;
        }
    }
}

impl Failover<'_> {
    /// Returns the command's one process, once that is on its own node again.
    fn run(mut self) -> Option<Node> {
        let mut has_told = false;
        loop {
            self.examine();
            if self.processes.is_empty() {
                return None;
            } else if self.go_home() {
                return self.processes.pop().map(|it| it.node);
            }
            let next_look = Instant::now() + LOOK_EVERY;
            while Instant::now() < next_look && self.improve() {}
            if !has_told && self.processes.iter().all(|it| !it.place.is_local()) {
                has_told = true;
                output::note(format_args!(
                    "driftline: node {} is being drained; going on through other machines' nodes",
                    self.places.home.name
                ));
            }
            thread::sleep(next_look.saturating_duration_since(Instant::now()));
        }
    }

    /// Leaves the processes that are dead or silent, and sorts the others by their health.
    fn examine(&mut self) {
        let mut answers = Vec::new();
        let mut silent = Vec::new();
        for process in std::mem::take(&mut self.processes) {
            let (streams, node) = (self.streams.clone(), process.node.clone());
            match within(ANSWER_WITHIN, move || Ok(streams.losses_of(&node))) {
                Ok(Err(error)) if error.cause() == Cause::Disconnected => self.leave(&process.node),
                Ok(losses) => answers.push((process, losses.unwrap_or_default())),
                Err(_) => silent.push(process),
            }
        }
        let all_losses: Vec<_> = answers.iter().map(|(_, losses)| losses.clone()).collect();
        for (mut process, losses) in answers {
            let mut new = losses.difference(&process.first_losses);
            process.health = if new.any(|key| all_losses.iter().any(|it| !it.contains(key))) {
                Health::CutOff
            } else if process.place.duty().is_ok_and(|it| it.is_leaving()) {
                Health::Draining
            } else {
                Health::Good
            };
            self.processes.push(process);
        }
        // A silent one may only be paused, and is kept if no better one is left.
        if self.processes.is_empty() {
            self.processes = silent;
        } else {
            silent.iter().for_each(|it| self.leave(&it.node));
        }
        self.keep(PROCESSES_WANTED);
    }

    fn go_home(&mut self) -> bool {
        let home = self.places.home.clone();
        if home.duty().map_or(true, |it| it.is_leaving()) {
            return false;
        }
        if self.processes.iter().all(|it| it.place.name != home.name) {
            self.recruit(home.clone());
        }
        let is_home = |it: &Process| it.place.name == home.name && it.health == Health::Good;
        let Some(at) = self.processes.iter().position(is_home) else { return false };
        self.processes.swap(0, at);
        self.keep(1);
        true
    }

    /// Tries one more place, if a process is lacking or should be replaced. Says whether to go on at once.
    fn improve(&mut self) -> bool {
        let good = self.processes.iter().filter(|it| it.health == Health::Good).count();
        if good >= PROCESSES_WANTED {
            self.untried.clear();
            return false;
        }
        if self.untried.is_empty() {
            let taken: Vec<_> = self.processes.iter().map(|it| &it.place).collect();
            (self.untried, self.was_admitted) = (self.places.besides(&taken), false);
        }
        if self.untried.pop().is_some_and(|place| self.recruit(place)) {
            self.keep(PROCESSES_WANTED);
            return true;
        }
        // No second node is open to this user, and a drain must not wait for one.
        if self.untried.is_empty() && !self.was_admitted && good > 0 {
            self.keep(good);
        }
        !self.untried.is_empty()
    }

    /// Becomes a process there too, with a duplicate of every stream. Says whether that has worked.
    fn recruit(&mut self, place: Place) -> bool {
        // A process that has lost streams would pass on ends that are lost too.
        for source in self.processes.iter().filter(|it| it.health != Health::CutOff) {
            let joining = place.clone();
            let Ok(node) = within(ANSWER_WITHIN, move || joining.join()) else { return false };
            self.was_admitted = true;
            match self.share(&source.node, &node) {
                Ok(first_losses) => {
                    self.processes.push(Process {
                        node,
                        place,
                        health: Health::Good,
                        first_losses,
                    });
                    return true;
                }
                Err(_) => self.leave(&node),
            }
        }
        false
    }

    /// Returns the losses that the new duplicates show.
    fn share(&self, from: &Node, to: &Node) -> Result<BTreeSet<Key>> {
        let (streams, from, to) = (self.streams.clone(), from.clone(), to.clone());
        within(PASS_WITHIN, move || {
            streams.share(&from, &to, &open_channel(&from, &to)?)?;
            Ok(streams.losses_of(&to)?)
        })
    }

    /// Leaves all but the healthiest `count` processes.
    fn keep(&mut self, count: usize) {
        self.processes.sort_by_key(|it| it.health);
        let rest = self.processes.split_off(count.min(self.processes.len()));
        if let Some(Process { node, place, .. }) = self.processes.first() {
            self.current.send(Current { node: node.clone(), is_local: place.is_local() }).ok();
        }
        rest.iter().for_each(|it| self.leave(&it.node));
    }

    /// An orderly exit would wait for the node, and for a stage to take what is being written to it.
    fn leave(&self, node: &Node) {
        node.disconnect();
        self.streams.forget(node);
    }
}
