//! The daemon's part of a drain: moving the processes away, naming those that stay, and stopping
//! afterwards if SIGTERM asked for it. The core hands over the rest, and says when all is gone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_core::{
    Direction, Duty, EndView, Holdings, Input, MoveOutcome, MoveRefusal, NodeId, ProcessId,
    Relaying,
};
use driftline_mesh::DEADLINE;
use tracing::{info, warn};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Daemon;
use super::deadline::Deadline;
use super::refusals::Refused;
use crate::allocation::NodeSet;
use crate::control::{DrainReport, Refusal, Response, RestartStep, Straggler};
use crate::front::Change;
use crate::host::Host;
use crate::program::Anchor;

/// Keeps the turnstile busy, and leaves a move that somebody else asks for only a short wait.
/// A user who has none under way gets one more, since others can stall the moves of their own programs.
const MOVES_AT_ONCE: usize = 16;
pub(super) const ROUND: Duration = Duration::from_millis(100);
/// How much of SIGTERM's time is kept for parking the connections at doors.
const HANDOVER_TIME: Duration = Duration::from_secs(10);
const TIMEOUT_DEFAULT: Duration = Duration::from_secs(60);
const STRAGGLERS_NAMED: usize = 100;

pub(super) struct Evacuation {
    /// What the last round found to move, and has not asked for yet, by user.
    waiting: BTreeMap<u32, Vec<ProcessId>>,
    /// Each with its user.
    moving: BTreeMap<ProcessId, (u32, NodeId)>,
    /// A move has ended since the last round.
    has_progressed: bool,
    refused: BTreeMap<ProcessId, Refused>,
    /// Taken in turn, in an order of this node's own, so that drains at once do not crowd one node.
    targets: Vec<NodeId>,
    turn: usize,
    moved: u64,
    next_round: Instant,
    termination: Option<Termination>,
    deadline: Option<Deadline>,
    /// An upgrade has asked for it, and may restart the node at any moment.
    is_for_restart: bool,
}

/// What SIGTERM has asked for.
#[derive(Clone, Copy)]
struct Termination {
    /// When it came, plus the time for which it has waited for readers.
    since: Instant,
    timeout: Duration,
    /// The operator has set no timeout, and so has not agreed to lose saved bytes.
    waits_for_readers: bool,
    has_said_so: bool,
}

impl Daemon {
    pub(super) fn take_duty(&mut self, duty: Duty, close_doors: bool) -> Result<Response, Refusal> {
        if !duty.is_leaving() && self.evacuation.as_ref().is_some_and(|it| it.termination.is_some())
        {
            return Err(Refusal::Failed("the node has had SIGTERM, and is about to stop".into()));
        }
        if duty != Duty::Open && self.front.doors().awaits_connections {
            return Err(Refusal::AwaitsConnections);
        }
        self.give(Input::Duty(duty));
        if close_doors {
            self.close_doors();
        }
        Ok(Response::Drain(self.drain_report()))
    }

    pub(super) fn drain_for_operator(
        &mut self,
        duty: Duty,
        close_doors: bool,
    ) -> Result<Response, Refusal> {
        if self.evacuation.as_ref().is_some_and(|it| it.is_for_restart) {
            return Err(Refusal::Failed(
                "an upgrade is draining it for a restart, which will open it; try again once it is \
                 back, or `driftline cordon` it first"
                    .into(),
            ));
        }
        self.take_duty(duty, close_doors)?;
        self.is_operators_drain = true;
        Ok(Response::Drain(self.drain_report()))
    }

    pub(super) fn drain_for_restart(&mut self, step: RestartStep) -> Result<Response, Refusal> {
        let duty = match step {
            _ if self.is_operators_drain => return Ok(Response::Drain(self.drain_report())),
            RestartStep::Cordon => Duty::Cordoned,
            RestartStep::Drain => Duty::Draining,
            RestartStep::CallOff => self.registrar.lasting_duty(),
        };
        let report = self.take_duty(duty, false)?;
        self.evacuation.iter_mut().for_each(|it| it.is_for_restart = true);
        Ok(report)
    }

    pub(super) fn set_deadline(
        &mut self,
        time: Duration,
        grace: Duration,
    ) -> Result<Response, Refusal> {
        let failed = |why: &str| Refusal::Failed(why.into());
        let evacuation =
            self.evacuation.as_mut().ok_or_else(|| failed("the node is not being drained"))?;
        let deadline = Deadline::new(Instant::now(), time, grace);
        let deadline = deadline.ok_or_else(|| failed("that deadline is too far off"))?;
        let deadline = deadline.replacing(evacuation.deadline.take());
        for (&process, refused) in &mut evacuation.refused {
            refused.again_at = refused.again_at.min(deadline.next_step_at(process));
        }
        evacuation.deadline = Some(deadline);
        info!("stages that cannot move will be ended in {time:?}");
        Ok(Response::Drain(self.drain_report()))
    }

    /// A second SIGTERM does not wait.
    pub(super) fn drain_and_stop(&mut self, timeout: Option<Duration>) {
        let (waits_for_readers, timeout) = (timeout.is_none(), timeout.unwrap_or(TIMEOUT_DEFAULT));
        info!("draining for {timeout:?}, and then stopping; SIGTERM again stops at once");
        self.give(Input::Duty(Duty::Draining));
        self.front.on_change(Change::Restarting);
        self.host.set_stopping();
        if let Some(evacuation) = &mut self.evacuation {
            let new = Termination {
                since: Instant::now(),
                timeout,
                waits_for_readers,
                has_said_so: false,
            };
            self.stopping |= evacuation.termination.replace(new).is_some();
        }
    }

    pub(super) fn announce(&mut self, duty: Duty) {
        info!("this node is {} now", duty.name());
        self.arbiter.announce(duty);
        self.front.on_change(Change::Leaving(duty.is_leaving()));
        self.host.set_draining(duty.is_leaving());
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
        for (process, outcome) in std::mem::take(&mut self.host.evacuated) {
            if evacuation.on_ended(now, process, &outcome) {
                if !matches!(outcome, MoveOutcome::Refused(MoveRefusal::SaveFailed(_))) {
                    self.host.note_no_target(
                        process,
                        evacuation.refused[&process].why.clone().unwrap_or_default(),
                    );
                }
                evacuation.enforce_deadline(now, process, &mut self.host);
            }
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
        while let Some((process, target)) = evacuation.next_move(now, |process, open| {
            let nodes = Some(self.host.nodes_of(process)).filter(NodeSet::is_bound)?;
            let allows =
                |&it: &NodeId| self.peers.find(it).is_some_and(|it| nodes.allows(&it.name));
            Some(open.iter().copied().filter(allows).collect())
        }) {
            if let Some(target) = target {
                self.host.evacuate(process, target);
                continue;
            }
            let why = format!(
                "it may run on {}, and no other of those is open",
                self.host.nodes_of(process)
            );
            self.host.note_no_target(process, why.clone());
            evacuation.on_no_target(now, process, why);
            evacuation.enforce_deadline(now, process, &mut self.host);
        }
        if is_due && let Some(mut termination) = evacuation.termination {
            let is_held = self.wait_for_readers(now, &mut termination);
            let (waited, timeout) = (now - termination.since, termination.timeout);
            if !is_held {
                self.hand_doors_over_if_due(waited, timeout);
            }
            self.stop_if_over(waited, if is_held { Duration::MAX } else { timeout });
            self.evacuation.iter_mut().for_each(|it| it.termination = Some(termination));
        }
    }

    /// For the daemon's end. Fails if SIGTERM has stopped it with programs or saved bytes still here.
    pub(super) fn check_nothing_is_lost(&self) -> Result<(), crate::Error> {
        let is_program = |it: &_| !matches!(it, (_, _, Some(Anchor::Door | Anchor::Service)));
        let processes = self.host.residents().filter(is_program).count();
        let bytes = self.core.inboxes_after(None).map(|it| it.queued_bytes).sum();
        let was_terminated = self.evacuation.as_ref().is_some_and(|it| it.termination.is_some());
        let last_copies = self.core.single_copies();
        match was_terminated && (processes > 0 || bytes > 0 || last_copies > 0) {
            true => Err(crate::Error::Undrained { processes, bytes, last_copies }),
            false => Ok(()),
        }
    }

    /// Says whether the stop is put off, since it would lose saved bytes. The doors keep
    /// their time, and serve meanwhile.
    fn wait_for_readers(&self, now: Instant, termination: &mut Termination) -> bool {
        let Termination { since, timeout, waits_for_readers, has_said_so } = termination;
        let last_moment = timeout.saturating_sub(HANDOVER_TIME);
        if !*waits_for_readers || now - *since < last_moment {
            return false;
        }
        let (bytes, is_held) = (self.unread_bytes(), self.has_saved_bytes_to_lose());
        if is_held && !self.front.doors().is_handing_over {
            *since = now - last_moment;
        }
        if is_held && !std::mem::replace(has_said_so, true) {
            warn!(
                "not stopping while programs that cannot leave have {bytes} saved bytes to read, or \
                 may have some in their pipes, or while a stream or a job has its only copy here; \
                 `driftline drain` names them, and SIGTERM again discards those bytes"
            );
        }
        is_held
    }

    /// In the streams of the programs that are still here.
    fn unread_bytes(&self) -> u64 {
        let is_a_reader_here = |end: &EndView| {
            let anchor = self.core.owner_of(end.reference).and_then(|it| self.host.anchor_of(it));
            (end.direction, end.node) == (Direction::Read, self.core.id())
                && anchor != Some(Anchor::Connection)
        };
        let unread =
            self.core.inboxes_after(None).filter(|it| it.ends.iter().any(is_a_reader_here));
        unread.map(|it| it.queued_bytes).sum()
    }

    fn has_saved_bytes_to_lose(&self) -> bool {
        self.unread_bytes() > 0
            || self.host.may_have_unread_input()
            || self.core.single_copies() > 0
            || self.has_copy_for_a_leaver()
    }

    /// A holder that is leaving may stop at any moment, and counts on this copy.
    fn has_copy_for_a_leaver(&self) -> bool {
        let staying = self.peers.names.staying();
        self.core.holders_of_kept_bytes().any(|it| it != self.core.id() && !staying.contains(&it))
    }

    /// Whether a move is unfinished, or a copy of saved bytes could still go to a node that stays. None can if its
    /// holder is the only such node. The roster proves that a holder stays only once it shows this node as leaving:
    /// of two nodes that stop together, the later then knows of the earlier.
    fn has_to_hand_over(&self, left: Holdings) -> bool {
        let staying = self.peers.names.staying();
        let has_no_other_place = |holder| {
            !left.unannounced
                && staying == [holder]
                && self.core.unreachable().all(|it| it != holder)
        };
        let outboxes = self
            .core
            .references_after(None)
            .filter(|it| it.process.is_none() && it.outbox_bytes > 0);
        let mut holders = self.core.holders_of_kept_bytes().chain(outboxes.map(|it| it.holder));
        left.moves > 0 || !holders.all(has_no_other_place)
    }

    pub(super) fn drain_report(&self) -> DrainReport {
        let (me, duty) = (self.core.id(), self.core.duty());
        let refusal = |process| self.evacuation.as_ref()?.refused.get(&process)?.why.as_ref();
        let mut stuck: Vec<_> = (self.host.residents())
            .filter(|&(process, _, anchor)| anchor.is_some() || refusal(process).is_some())
            .collect();
        stuck.sort_unstable_by_key(|&(process, _, anchor)| {
            (anchor != Some(Anchor::Door), anchor == Some(Anchor::Connection), process)
        });
        let straggler = |&(process, command, anchor): &(ProcessId, &str, Option<Anchor>)| {
            let reason = match anchor {
                Some(anchor) => anchor.explain().to_owned(),
                None => refusal(process).cloned().unwrap_or_default(),
            };
            Straggler { process, command: command.to_owned(), anchor, reason }
        };
        DrainReport {
            duty,
            announced: self.core.is_announced(),
            doors: self.host.services_of_doors(),
            has_only_doors: self.host.has_only_doors(),
            is_operators: self.is_operators_drain,
            older_callers: self.control.services_of_older_callers(),
            is_cordon_saved: self.is_cordon_saved(),
            targets: self.peers.names.open().iter().filter(|&&node| node != me).count() as u32,
            moved: self.evacuation.as_ref().map_or(0, |it| it.moved),
            left: self.core.holdings(),
            straggling: stuck.len() as u64,
            stragglers: stuck.iter().take(STRAGGLERS_NAMED).map(straggler).collect(),
        }
    }

    /// The connections that they have let in are processes of their own, and go on.
    fn close_doors(&mut self) {
        self.front.on_change(Change::ClosingDoors);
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
        let is_owing = self.front.doors().is_owing;
        let is_late = waited >= timeout - HANDOVER_TIME.min(timeout / 2);
        // Only other nodes can take these away, and the stop waits for that unless none is open.
        let DrainReport { left, targets, .. } = self.drain_report();
        let is_needed =
            targets > 0 && left.mirrors + left.directory_entries + left.relaying.links > 0;
        let is_due = is_late || (self.host.has_only_doors() && !is_owing && !is_needed);
        if is_due && self.front.hand_doors_over() {
            self.host.wake_all(Anchor::Door);
        }
    }

    fn stop_if_over(&mut self, waited: Duration, timeout: Duration) {
        let report = self.drain_report();
        let relaying = Relaying { heartbeats: false, ..report.left.relaying };
        let left = Holdings { unannounced: false, forwards: 0, relaying, ..report.left };
        // Without the arbiter one silent node holds a drain up, though there may be nothing to hand over.
        let idle = !report.announced && left == Holdings::default() && waited > DEADLINE;
        // A cordoned node shows that the whole cluster is not being stopped.
        let is_outlived = || self.peers.names.staying().iter().any(|&it| it != self.core.id());
        let has_to_wait = || {
            is_outlived() && (self.has_saved_bytes_to_lose() || self.has_to_hand_over(report.left))
        };
        if report.is_done() || idle {
            info!("stopping, with {} processes moved and nothing left", report.moved);
        } else if report.targets == 0 && !has_to_wait() {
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
            deadline: None,
            is_for_restart: false,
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

    /// `allows` gives those of the open nodes that may take a process, unless all may. There is no target if none does.
    fn next_move(
        &mut self,
        now: Instant,
        allows: impl Fn(ProcessId, &[NodeId]) -> Option<Vec<NodeId>>,
    ) -> Option<(ProcessId, Option<NodeId>)> {
        let under_way = |user| self.moving.values().filter(|it| it.0 == user).count();
        let (count, user) = self.waiting.keys().map(|&user| (under_way(user), user)).min()?;
        let is_futile = self.targets.is_empty() && self.deadline.is_none();
        if count > 0 && self.moving.len() >= MOVES_AT_ONCE || is_futile {
            return None;
        }
        let process = self.waiting.get_mut(&user)?.pop()?;
        self.waiting.retain(|_, processes| !processes.is_empty());
        let allowed = allows(process, &self.targets);
        let targets = allowed.as_ref().unwrap_or(&self.targets);
        if targets.is_empty() {
            return Some((process, None));
        }
        self.turn += 1;
        let in_turn = targets.iter().cycle().skip(self.turn % targets.len()).copied();
        let due_at = self.deadline.as_ref().map(|it| it.next_step_at(process));
        let refused = self.refused.entry(process).or_insert_with(|| Refused::new(now));
        let target = refused.choose(now, due_at, in_turn.take(targets.len()))?;
        self.moving.insert(process, (user, target));
        Some((process, Some(target)))
    }

    /// Says whether it was refused.
    fn on_ended(&mut self, now: Instant, process: ProcessId, outcome: &MoveOutcome) -> bool {
        let Some((user, target)) = self.moving.remove(&process) else {
            return false; // An earlier drain asked for it.
        };
        self.has_progressed = true;
        match outcome {
            MoveOutcome::Completed | MoveOutcome::Unconfirmed => self.moved += 1,
            MoveOutcome::Refused(MoveRefusal::AlreadyMoving) => {}
            MoveOutcome::Refused(why) => {
                let refused = self.refused.entry(process).or_insert_with(|| Refused::new(now));
                refused.on_refusal(now, target, why);
                if refused.again_at <= now {
                    self.waiting.entry(user).or_default().push(process);
                }
                return true;
            }
        }
        false
    }

    /// Nothing was frozen for that, so it is looked at again in each round.
    fn on_no_target(&mut self, now: Instant, process: ProcessId, why: String) {
        self.refused.insert(process, Refused::for_want_of_targets(now, why));
    }

    /// For a process that has just failed to leave.
    fn enforce_deadline(&mut self, now: Instant, process: ProcessId, host: &mut Host) {
        let Some((deadline, refused)) = self.deadline.as_mut().zip(self.refused.get_mut(&process))
        else {
            return;
        };
        if let Some(step) = deadline.step_due(now, process)
            && let Some(why) = refused.lasting_reason_since(deadline.next_step_at(process))
            && host.evict(process, step, why)
        {
            deadline.on_told(now, process);
        }
        refused.again_at = refused.again_at.min(deadline.next_step_at(process));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_refused_process_is_offered_to_every_target() {
        let (mut evacuation, mut now) = (Evacuation::new(), Instant::now());
        evacuation.targets = (0..3).map(NodeId).collect();
        let process = |serial| ProcessId(driftline_core::Id { birth: NodeId(9), serial });
        let mut offers = BTreeSet::new();
        for _ in 0..3 {
            evacuation.survey(now, (0..6).map(|serial| (process(serial), 0)).collect());
            while let Some((process, target)) = evacuation.next_move(now, |_, _| None) {
                offers.insert((process, target));
                evacuation.on_ended(now, process, &MoveOutcome::Refused(MoveRefusal::OverQuota));
            }
            now += super::super::refusals::RETRY_MAX;
        }
        assert_eq!(offers.len(), 6 * 3);
    }
}
