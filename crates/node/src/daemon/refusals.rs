//! A process that a drain is trying to move: where and when to try next, and whether a deadline may end it.
//!
//! Its tries come in *passes*, in each of which every target is asked until it has refused for a reason that lasts.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use driftline_core::{MoveRefusal, NodeId};

use super::drain::ROUND;

/// A program is frozen for each try, so one that cannot move is tried ever more seldom.
pub(super) const RETRY_MAX: Duration = Duration::from_secs(10);
/// What keeps a program from being saved may be gone a moment later, as a directory that it is reading. Nothing says which
/// it is, so that counts as lasting only once it has been met so often in a row.
const CHANCES: u8 = 4;

pub(super) struct Refused {
    /// None until its first refusal.
    pub why: Option<String>,
    pub again_at: Instant,
    pause: Duration,
    /// The latest refusals in a row that were for the process's own sake, and so would be any target's.
    own_refusals: u8,
    pass: Pass,
    /// When the pass began that its latest refusal has completed.
    refused_by_all_since: Option<Instant>,
}

struct Pass {
    began: Instant,
    refusers: BTreeSet<NodeId>,
    /// The try under way is of the only target that has yet to refuse.
    is_at_last_target: bool,
    /// It is the first, or a deadline waits for it, so there is no pause between its targets.
    is_hurried: bool,
}

impl Pass {
    fn new(began: Instant, is_hurried: bool) -> Self {
        Self { began, refusers: BTreeSet::new(), is_at_last_target: false, is_hurried }
    }
}

impl Refused {
    pub fn new(now: Instant) -> Self {
        let (why, pause, own_refusals, refused_by_all_since) = Default::default();
        Self {
            why,
            again_at: now,
            pause,
            own_refusals,
            pass: Pass::new(now, true),
            refused_by_all_since,
        }
    }

    pub fn for_want_of_targets(now: Instant, why: String) -> Self {
        Self { why: Some(why), refused_by_all_since: Some(now), ..Self::new(now) }
    }

    /// The first of the `targets` that has yet to refuse. A deadline's next step is `due_at` that time.
    pub fn choose(
        &mut self,
        now: Instant,
        due_at: Option<Instant>,
        targets: impl Iterator<Item = NodeId> + Clone,
    ) -> Option<NodeId> {
        // A target that had no room an hour ago may have some now.
        let is_due = due_at.is_some_and(|at| self.pass.began < at && at <= now);
        if is_due || targets.clone().all(|it| self.pass.refusers.contains(&it)) {
            self.pass = Pass::new(now, is_due);
        }
        let mut left = targets.filter(|it| !self.pass.refusers.contains(it));
        let target = left.next();
        self.pass.is_at_last_target = left.next().is_none();
        target
    }

    pub fn on_refusal(&mut self, now: Instant, target: NodeId, why: &MoveRefusal) {
        use MoveRefusal::*;
        let (is_own, is_targets) = match why {
            SaveFailed(_) | NoSuchProcess => (true, false),
            TargetFull { .. }
            | OverQuota
            | RestoreFailed(_)
            | Cordoned
            | NoSuchNode(_)
            | AlreadyThere => (false, true),
            NotQuiet | TargetSilent | PeerUnreachable(_) | NoVerdict | TooMuchShared
            | AlreadyMoving => (false, false),
        };
        self.why = Some(match why {
            // The host still has it, so the core must have seen its exit begin.
            NoSuchProcess => "it is exiting, and its last writes wait for a reader".into(),
            why => why.to_string(),
        });
        self.own_refusals = if is_own { self.own_refusals.saturating_add(1) } else { 0 };
        self.pass.refusers.extend(is_targets.then_some(target));
        let is_complete = is_targets && self.pass.is_at_last_target;
        self.refused_by_all_since = is_complete.then_some(self.pass.began);
        if is_targets && !is_complete && self.pass.is_hurried {
            self.again_at = now;
        } else {
            self.pause = (2 * self.pause).clamp(ROUND, RETRY_MAX);
            self.again_at = now + self.pause;
        }
    }

    /// Why it cannot move, if every target has said so since that time, or the reason is its own.
    pub fn lasting_reason_since(&self, time: Instant) -> Option<&str> {
        let lasts = self.own_refusals >= CHANCES || self.refused_by_all_since >= Some(time);
        self.why.as_deref().filter(|_| lasts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the target that was asked.
    fn refuse(it: &mut Refused, now: Instant, due_at: Instant, why: MoveRefusal) -> NodeId {
        let target = it.choose(now, Some(due_at), (0..20).map(NodeId)).unwrap();
        it.on_refusal(now, target, &why);
        target
    }

    #[test]
    fn a_deadline_waits_until_every_target_has_refused_since_its_time_and_makes_no_pause_for_that()
    {
        let start = Instant::now();
        let (mut it, due_at) = (Refused::new(start), start + Duration::from_secs(3600));
        for now in [start, due_at] {
            for target in 0..20 {
                assert!(it.lasting_reason_since(due_at).is_none() && it.again_at <= now);
                assert_eq!(refuse(&mut it, now, due_at, MoveRefusal::OverQuota), NodeId(target));
            }
        }
        assert!(it.lasting_reason_since(due_at).is_some());
    }

    #[test]
    fn a_refusal_of_the_moment_is_no_reason_to_end_a_process() {
        let now = Instant::now();
        let mut it = Refused::new(now);
        for _ in 0..100 {
            for why in [
                MoveRefusal::NotQuiet,
                MoveRefusal::TargetSilent,
                MoveRefusal::SaveFailed("a directory is open".into()),
            ] {
                refuse(&mut it, now, now, why);
                assert!(it.lasting_reason_since(now).is_none());
            }
        }
        (0..CHANCES)
            .for_each(|_| _ = refuse(&mut it, now, now, MoveRefusal::SaveFailed("inotify".into())));
        assert!(it.lasting_reason_since(now).is_some());
    }
}
