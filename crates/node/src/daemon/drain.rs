//! The daemon's part of a drain: moving the processes away, naming those that stay, and stopping
//! afterwards if SIGTERM asked for it. The core hands over the rest, and says when all is gone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_core::{
    Duty, Holdings, Input, MoveOutcome, MoveRefusal, NodeId, ProcessId, Relaying,
};
use driftline_mesh::DEADLINE;
use tracing::{info, warn};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Daemon;
use crate::control::{DrainReport, Refusal, Response, Straggler};
use crate::program::Anchor;

/// Keeps the turnstile busy, and leaves a move that somebody else asks for only a short wait.
/// A user who has none under way gets one more, since others can stall the moves of their own programs.
const MOVES_AT_ONCE: usize = 16;
const ROUND: Duration = Duration::from_millis(100);
/// A program is frozen for each try, so one that cannot be saved is tried ever more seldom.
const RETRY_MAX: Duration = Duration::from_secs(10);
/// How much of SIGTERM's time is kept for parking the connections at doors.
const HANDOVER_TIME: Duration = Duration::from_secs(10);
const STRAGGLERS_NAMED: usize = 100;

pub(super) struct Evacuation {
    /// What the last round found to move, and has not asked for yet, by user.
    waiting: BTreeMap<u32, Vec<ProcessId>>,
    /// Each with its user.
    moving: BTreeMap<ProcessId, u32>,
    /// A move has ended since the last round.
    has_progressed: bool,
    refused: BTreeMap<ProcessId, Refused>,
    /// Taken in turn, in an order of this node's own, so that drains at once do not crowd one node.
    targets: Vec<NodeId>,
    turn: usize,
    moved: u64,
    next_round: Instant,
    /// When SIGTERM came, and how long it waits.
    termination: Option<(Instant, Duration)>,
}

struct Refused {
    why: MoveRefusal,
    pause: Duration,
    again_at: Instant,
}

impl Daemon {
    pub(super) fn take_duty(&mut self, duty: Duty, close_doors: bool) -> Result<Response, Refusal> {
        if !duty.is_leaving() && self.evacuation.as_ref().is_some_and(|it| it.termination.is_some())
        {
            return Err(Refusal::Failed("the node has had SIGTERM, and is about to stop".into()));
        }
        self.give(Input::Duty(duty));
        if close_doors {
            self.close_doors();
        }
        Ok(Response::Drain(self.drain_report()))
    }

    /// A second SIGTERM does not wait.
    pub(super) fn drain_and_stop(&mut self, timeout: Duration) {
        info!("draining for {timeout:?} at most, and then stopping; SIGTERM again stops at once");
        self.give(Input::Duty(Duty::Draining));
        self.services.is_restarting.set(true);
        if let Some(evacuation) = &mut self.evacuation {
            self.stopping |= evacuation.termination.replace((Instant::now(), timeout)).is_some();
        }
    }

    pub(super) fn announce(&mut self, duty: Duty) {
        info!("this node is {} now", duty.name());
        self.arbiter.announce(duty);
        self.services.is_leaving.set(duty.is_leaving());
        let under_way = self.evacuation.take();
        self.evacuation = duty.is_leaving().then(|| under_way.unwrap_or_else(Evacuation::new));
    }

    pub(super) fn next_evacuation(&self) -> Option<Instant> {
        let is_busy =
            |it: &Evacuation| self.core.duty() == Duty::Draining || it.termination.is_some();
        let evacuation = self.evacuation.as_deref().filter(|it| is_busy(it))?;
        Some(if self.host.evacuated.is_empty() { evacuation.next_round } else { Instant::now() })
    }

    pub(super) fn evacuate(&mut self) {
        let Some(evacuation) = &mut self.evacuation else { return self.host.evacuated.clear() };
        let now = Instant::now();
        for (process, outcome) in self.host.evacuated.drain(..) {
            evacuation.on_ended(now, process, outcome);
        }
        let is_due = evacuation.next_round <= now;
        if is_due {
            let me = self.core.id();
            evacuation.next_round = now + ROUND;
            evacuation.targets = self.peers.names.open();
            evacuation.targets.retain(|&node| node != me);
            evacuation
                .targets
                .sort_by_cached_key(|it| xxh3_64_with_seed(&it.0.to_le_bytes(), me.0));
            if !std::mem::take(&mut evacuation.has_progressed) || evacuation.waiting.is_empty() {
                let free = self.host.residents().filter(|(.., anchor)| anchor.is_none());
                let owned = free.filter_map(|(it, ..)| Some((it, self.host.user_of(it)?)));
                evacuation.survey(now, owned.collect());
            }
        }
        while let Some((process, target)) = evacuation.next_move() {
            self.host.evacuate(process, target);
        }
        if let Some((since, timeout)) = evacuation.termination.filter(|_| is_due) {
            self.hand_doors_over_if_due(now - since, timeout);
            self.stop_if_over(now - since, timeout);
        }
    }

    pub(super) fn drain_report(&self) -> DrainReport {
        let (me, duty) = (self.core.id(), self.core.duty());
        let refusal = |process| Some(&self.evacuation.as_ref()?.refused.get(&process)?.why);
        let mut stuck: Vec<_> = (self.host.residents())
            .filter(|&(process, _, anchor)| anchor.is_some() || refusal(process).is_some())
            .collect();
        stuck.sort_unstable_by_key(|&(process, _, anchor)| {
            (anchor != Some(Anchor::Door), anchor == Some(Anchor::Connection), process)
        });
        let straggler = |&(process, command, anchor): &(ProcessId, &str, Option<Anchor>)| {
            let reason = match anchor {
                Some(anchor) => explain(anchor).to_owned(),
                None => refusal(process).map(explain_refusal).unwrap_or_default(),
            };
            Straggler { process, command: command.to_owned(), anchor, reason }
        };
        DrainReport {
            has_only_doors: self.host.has_only_doors(),
            service_doors: self.host.services_of_doors().flatten().map(String::from).collect(),
            other_doors: self.host.services_of_doors().filter(Option::is_none).count() as u64,
            duty,
            announced: self.core.is_announced(),
            targets: self.peers.names.open().iter().filter(|&&node| node != me).count() as u32,
            moved: self.evacuation.as_ref().map_or(0, |it| it.moved),
            left: self.core.holdings(),
            straggling: stuck.len() as u64,
            stragglers: stuck.iter().take(STRAGGLERS_NAMED).map(straggler).collect(),
        }
    }

    /// The connections that they have let in are processes of their own, and go on.
    fn close_doors(&mut self) {
        let doors = self.host.residents().filter(|&(.., anchor)| anchor == Some(Anchor::Door));
        let doors: Vec<_> = doors.map(|(door, command, _)| (door, command.to_owned())).collect();
        for (door, command) in doors {
            info!("closing the {command}");
            self.host.abort(door);
        }
    }

    /// Connections stand still from now until the next daemon runs, so they are the last to leave. None
    /// may ever run, so an outside that is behind with its reading is waited for too.
    fn hand_doors_over_if_due(&mut self, waited: Duration, timeout: Duration) {
        let is_owing = self.doors.inbound.is_owing() || self.doors.outbound.is_owing();
        let is_late = waited >= timeout - HANDOVER_TIME.min(timeout / 2);
        let is_due = is_late || (self.host.has_only_doors() && !is_owing);
        if is_due && !self.doors.is_handing_over.replace(true) {
            self.host.wake_all(Anchor::Door);
        }
    }

    fn stop_if_over(&mut self, waited: Duration, timeout: Duration) {
        let report = self.drain_report();
        let relaying = Relaying { heartbeats: false, ..report.left.relaying };
        let left = Holdings { unannounced: false, forwards: 0, relaying, ..report.left };
        // Without the arbiter one silent node holds a drain up, though there may be nothing to hand over.
        let idle = !report.announced && left == Holdings::default() && waited > DEADLINE;
        if report.is_done() || idle {
            info!("stopping, with {} processes moved and nothing left", report.moved);
        } else if report.targets == 0 {
            warn!("stopping at once, as no other node is open; left here: {left:?}");
        } else if waited >= timeout {
            warn!("stopping before the drain has ended; left here: {left:?}");
            for Straggler { process, command, reason, .. } in report.stragglers {
                warn!("{process} (`{command}`) is lost: {reason}");
            }
        } else {
            return;
        }
        self.stopping = true;
    }
}

impl Evacuation {
    fn new() -> Box<Self> {
        Box::new(Self {
            waiting: BTreeMap::new(),
            moving: BTreeMap::new(),
            has_progressed: false,
            refused: BTreeMap::new(),
            targets: Vec::new(),
            turn: 0,
            moved: 0,
            next_round: Instant::now(),
            termination: None,
        })
    }

    fn survey(&mut self, now: Instant, here: BTreeMap<ProcessId, u32>) {
        self.refused.retain(|process, _| here.contains_key(process));
        self.waiting.clear();
        for (process, user) in here {
            let is_rested = self.refused.get(&process).is_none_or(|it| it.again_at <= now);
            if is_rested && !self.moving.contains_key(&process) {
                self.waiting.entry(user).or_default().push(process);
            }
        }
    }

    fn next_move(&mut self) -> Option<(ProcessId, NodeId)> {
        let under_way = |user| self.moving.values().filter(|&&it| it == user).count();
        let (count, user) = self.waiting.keys().map(|&user| (under_way(user), user)).min()?;
        if count > 0 && self.moving.len() >= MOVES_AT_ONCE || self.targets.is_empty() {
            return None;
        }
        let process = self.waiting.get_mut(&user)?.pop()?;
        self.waiting.retain(|_, processes| !processes.is_empty());
        self.moving.insert(process, user);
        self.turn += 1;
        Some((process, self.targets[self.turn % self.targets.len()]))
    }

    fn on_ended(&mut self, now: Instant, process: ProcessId, outcome: MoveOutcome) {
        if self.moving.remove(&process).is_none() {
            return; // An earlier drain asked for it.
        }
        self.has_progressed = true;
        match outcome {
            MoveOutcome::Completed | MoveOutcome::Unconfirmed => self.moved += 1,
            MoveOutcome::Refused(MoveRefusal::AlreadyMoving) => {}
            MoveOutcome::Refused(why) => {
                let pause =
                    self.refused.get(&process).map_or(ROUND, |it| RETRY_MAX.min(2 * it.pause));
                self.refused.insert(process, Refused { why, pause, again_at: now + pause });
            }
        }
    }
}

fn explain(anchor: Anchor) -> &'static str {
    match anchor {
        Anchor::Door => "a door stays on its node; `--close-doors` closes it",
        Anchor::Connection => "a TCP connection stays at its door until it closes",
        Anchor::Service => "a service stays until enough other nodes have saved a copy of it",
        Anchor::Sockets => "a connection stays on the machine where it was made until it closes",
        Anchor::Client => "this program is not movable, and stays until it exits",
    }
}

fn explain_refusal(why: &MoveRefusal) -> String {
    match why {
        // The host still has it, so the core must have seen its exit begin.
        MoveRefusal::NoSuchProcess => "it is exiting, and its last writes wait for a reader".into(),
        why => why.to_string(),
    }
}
