//! When a member should join a generation, and when it should found one.
//!
//! Only availability rests on this. Safety rests on two facts that hold whatever is decided here: an
//! incarnation runs once, and a member kills its etcd before it starts another.

use std::time::Duration;

use crate::wire::member::{Health, Seated, Status};

pub const ROUND: Duration = Duration::from_millis(50);

// Counted in rounds, not by the clock, so that a member that was paused does not wake impatient.
/// For each seat before this one, so that founders seldom collide.
const FOUND_STAGGER_ROUNDS: u32 = 6;
/// Unless all are here and vacant. An absent member may be only moments behind, and a seated one may
/// just have found its fellows again.
const CAUTION_ROUNDS: u32 = 6;
/// Before a stalled voter starts afresh in a generation that serves without it.
const LEFT_BEHIND_ROUNDS: u32 = 200;
/// Before a generation that has its quorum, and yet decides nothing, is given up.
const WEDGED_ROUNDS: u32 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Join { generation: u64, sponsor: usize },
    Found,
}

#[derive(Default)]
pub struct Policy {
    /// The latest prospect, and for how many rounds it has held.
    prospect: Option<Prospect>,
    rounds: u32,
    joins: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Prospect {
    Outside(u64),
    LeftBehind(u64),
    QuorumLost,
    Wedged,
    /// The quorum is back when a silent member is. A founding would forget every verdict and name.
    QuorumSilent,
}

impl Policy {
    /// Called once a round, with the status of every member in reach, this one's included.
    pub fn decide(&mut self, seat: usize, statuses: &[Option<Status>]) -> Option<Step> {
        let prospect = prospect(seat, statuses);
        self.rounds = if prospect == self.prospect { self.rounds + 1 } else { 0 };
        self.prospect = prospect;
        let all_vacant = statuses.iter().all(|status| status.is_some_and(|it| it.seated.is_none()));
        let turn = seat as u32 * FOUND_STAGGER_ROUNDS + if all_vacant { 0 } else { CAUTION_ROUNDS };
        let step = match prospect? {
            Prospect::Outside(generation) => self.join(generation, statuses),
            Prospect::LeftBehind(generation) if self.rounds >= LEFT_BEHIND_ROUNDS => {
                self.join(generation, statuses)
            }
            Prospect::QuorumLost if self.rounds >= turn => Step::Found,
            Prospect::Wedged if self.rounds >= WEDGED_ROUNDS + turn => Step::Found,
            Prospect::QuorumSilent if self.rounds == CAUTION_ROUNDS => {
                tracing::warn!(
                    "the arbiter waits for a silent member; if that is gone for good, restart all others"
                );
                return None;
            }
            _ => return None,
        };
        self.prospect = None;
        Some(step)
    }

    /// Takes the sponsors in turn, in case one of them cannot help.
    fn join(&mut self, generation: u64, statuses: &[Option<Status>]) -> Step {
        let sponsors =
            (0..statuses.len()).filter(|&seat| serves(statuses[seat]) == Some(generation));
        let sponsors: Vec<_> = sponsors.collect();
        self.joins += 1;
        Step::Join { generation, sponsor: sponsors[self.joins % sponsors.len()] }
    }
}

pub fn is_majority(count: usize, seats: usize) -> bool {
    count > seats / 2
}

fn prospect(seat: usize, statuses: &[Option<Status>]) -> Option<Prospect> {
    let me = statuses[seat].filter(Status::is_free)?;
    if let Some(generation) = statuses.iter().copied().find_map(serves) {
        return match me.seated_in(generation) {
            // A learner has a deadline of its own.
            Some(seated) => seated.votes.then_some(Prospect::LeftBehind(generation)),
            None => Some(Prospect::Outside(generation)),
        };
    }
    let reached = || statuses.iter().flatten();
    if !is_majority(reached().count(), statuses.len()) || !reached().all(Status::is_free) {
        return None;
    }
    let electable = reached().filter_map(|status| status.seated).any(|seated| seated.electable);
    let may_regain_quorum = |seated: Seated| {
        let may_vote = |status: &&Option<Status>| match status {
            Some(status) => status.seated_in(seated.generation).is_some_and(|it| it.votes),
            None => seated.misses_a_fellow,
        };
        is_majority(statuses.iter().filter(may_vote).count(), statuses.len())
    };
    Some(if electable {
        Prospect::Wedged
    } else if reached().filter_map(|status| status.seated).any(may_regain_quorum) {
        Prospect::QuorumSilent
    } else {
        Prospect::QuorumLost
    })
}

fn serves(status: Option<Status>) -> Option<u64> {
    let seated = status?.seated?;
    (seated.health == Health::Serving).then_some(seated.generation)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::member::Incarnation;

    fn vacant() -> Option<Status> {
        Some(Status::vacant(0))
    }

    fn seated(generation: u64, health: Health, electable: bool) -> Option<Status> {
        let incarnation = Incarnation::new(0);
        let seated = Seated {
            generation,
            incarnation,
            health,
            votes: true,
            electable,
            misses_a_fellow: false,
        };
        Some(Status { seated: Some(seated), ..Status::vacant(0) })
    }

    /// What the first seat does within five seconds of seeing only this.
    fn soon(statuses: &[Option<Status>]) -> Option<Step> {
        let mut policy = Policy::default();
        (0..100).find_map(|_| policy.decide(0, statuses))
    }

    #[test]
    fn a_minority_never_founds() {
        assert_eq!(soon(&[vacant(), None, None]), None);
        assert_eq!(soon(&[vacant(), vacant(), None, None, None]), None);
    }

    #[test]
    fn a_majority_without_a_quorum_founds() {
        let stalled = seated(7, Health::Stalled, false);
        assert_eq!(soon(&[vacant(), vacant(), None]), Some(Step::Found));
        assert_eq!(soon(&[vacant(), stalled, None]), Some(Step::Found));
    }

    #[test]
    fn a_generation_that_can_still_elect_or_is_young_is_left_alone() {
        let electable = seated(7, Health::Stalled, true);
        assert_eq!(soon(&[vacant(), electable, electable]), None);
        assert_eq!(soon(&[vacant(), vacant(), seated(7, Health::Starting, false)]), None);
    }

    #[test]
    fn a_silent_member_is_awaited_for_as_long_as_it_could_make_a_quorum() {
        let mut bereft = seated(7, Health::Stalled, false);
        bereft.as_mut().and_then(|it| it.seated.as_mut()).unwrap().misses_a_fellow = true;
        let mut policy = Policy::default();
        let mut rounds = 0..10 * WEDGED_ROUNDS;
        assert_eq!(rounds.find_map(|_| policy.decide(0, &[vacant(), bereft, None])), None);
        assert_eq!(soon(&[vacant(), vacant(), bereft, None, None]), None);
        assert_eq!(soon(&[vacant(), vacant(), vacant(), bereft, None]), Some(Step::Found));
        assert_eq!(soon(&[vacant(), bereft, vacant()]), Some(Step::Found));
    }

    #[test]
    fn only_a_member_of_no_serving_generation_joins() {
        let serving = seated(7, Health::Serving, true);
        let join = Some(Step::Join { generation: 7, sponsor: 2 });
        assert_eq!(soon(&[vacant(), vacant(), serving]), join);
        assert_eq!(soon(&[seated(6, Health::Stalled, false), None, serving]), join);
        assert_eq!(soon(&[seated(7, Health::Stalled, true), None, serving]), None);
        assert_eq!(soon(&[seated(8, Health::Serving, true), None, serving]), None);
    }
}
