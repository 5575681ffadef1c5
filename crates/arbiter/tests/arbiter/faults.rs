//! Faults on real members, each under a contest of conflicting proposals.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;

use crate::named;
use crate::rig::{Contest, Members, Rig, eventually, question};

pub const TESTS: &[(&str, fn())] = named![
    a_member_that_has_missed_more_than_the_log_holds_keeps_its_vote,
    a_restarted_arbiter_holds_names_back_though_a_newcomer_is_first,
    an_arbiter_on_empty_disks_holds_names_for_a_lease_though_a_newcomer_is_first,
    five_members_under_random_faults,
    a_pause_of_everyone_costs_no_lease_and_no_generation,
    a_member_joins_from_a_snapshot,
    an_etcd_that_hangs_or_dies_alone_is_replaced,
    the_leader_is_killed,
    the_leader_is_paused,
    a_member_restarts_while_another_gets_no_core,
    a_second_restart_ends_the_wait_for_a_silent_member,
    every_member_in_turn_returns_with_a_wiped_disk,
    every_member_in_turn_returns_with_an_old_disk,
    five_members_lose_two_at_a_time,
    a_forgetful_member_does_not_help_a_laggard_to_rewrite_history,
    most_are_wiped_and_a_member_of_the_old_generation_wakes,
    all_are_killed_and_return_with_old_disks,
    a_lone_member_restarts,
];

/// Runs `fault` during a contest, and says whether the arbiter's generation outlived it.
pub fn generation_outlives(count: u8, fault: impl FnOnce(&mut Rig, &Contest)) -> bool {
    let mut rig = Rig::etcd(count);
    let before = rig.survey().era.generation;
    let contest = Contest::start(&rig);
    fault(&mut rig, &contest);
    let after = rig.await_members(0..count.into());
    contest.finish(&rig);
    before == after
}

fn the_leader_is_killed() {
    assert!(generation_outlives(3, |rig, contest| {
        let leader = rig.members().leader();
        rig.members().kill(leader);
        contest.await_progress();
        rig.members().run(leader);
    }));
}

fn the_leader_is_paused() {
    assert!(generation_outlives(3, |rig, contest| {
        for pause in [0, 4].map(Duration::from_secs) {
            let leader = rig.members().leader();
            rig.members().signal(leader, Signal::STOP);
            contest.await_progress();
            sleep(pause);
            rig.members().signal(leader, Signal::CONT);
            rig.await_members(0..3);
        }
    }));
}

/// Returns the seats of the silent member and of the one that is unharmed. `meanwhile` is given the latter.
fn restart_beside_a_silent_member(rig: &mut Rig, meanwhile: fn(&Members, usize)) -> (usize, usize) {
    let members = rig.members();
    let leader = members.leader();
    let (silent, unharmed) = ((leader + 1) % 3, (leader + 2) % 3);
    let decisions = |members: &Members| {
        members.logged(unharmed, "waits for a silent member") + members.logged(unharmed, "Starting")
    };
    members.signal(silent, Signal::STOP);
    meanwhile(members, unharmed);
    let before = decisions(members);
    members.kill(leader);
    members.run(leader);
    eventually("it waits or founds", || (decisions(members) > before).then_some(()));
    (silent, unharmed)
}

fn a_member_that_has_missed_more_than_the_log_holds_keeps_its_vote() {
    assert!(generation_outlives(3, |rig, contest| {
        contest.await_progress();
        let (silent, _) = restart_beside_a_silent_member(rig, |members, seat| {
            let revision = |which: &str| {
                let name = format!("etcd_debugging_mvcc_{which}_revision ");
                let metrics = members.metrics(seat).ok()?;
                metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok())
            };
            sleep(Duration::from_secs(3));
            let missed = eventually("etcd answers", || revision("current"));
            sleep(Duration::from_secs(30));
            eventually("the log is compacted", || revision("compact").filter(|&it| it > missed));
        });
        rig.members().signal(silent, Signal::CONT);
    }));
}

/// The question is that of a move whose target has crashed, and which only its source can still ask.
fn a_member_restarts_while_another_gets_no_core() {
    assert!(generation_outlives(3, |rig, contest| {
        let mut source = rig.node("source");
        let question = question(source.era.unwrap(), u64::MAX);
        contest.await_progress();
        let (silent, _) = restart_beside_a_silent_member(rig, |_, _| {});
        rig.members().signal(silent, Signal::CONT);
        assert_eq!(source.insist(question), driftline_core::Answer::Verdict(source.id()));
    }));
}

fn a_second_restart_ends_the_wait_for_a_silent_member() {
    assert!(!generation_outlives(3, |rig, contest| {
        contest.await_progress();
        let (silent, unharmed) = restart_beside_a_silent_member(rig, |_, _| {});
        let others = [unharmed, (unharmed + 1) % 3];
        // The silent one has no vote in the new generation, so the next restart does not wait for it.
        for _ in 0..2 {
            rig.members().kill(unharmed);
            rig.members().run(unharmed);
            rig.await_members(others);
        }
        rig.members().signal(silent, Signal::CONT);
    }));
}

/// By the end, no member has any memory of its own of the first verdicts.
fn every_member_in_turn_returns(damage: fn(&Members, usize)) {
    assert!(generation_outlives(3, |rig, contest| {
        (0..3).for_each(|seat| rig.members().copy_disk(seat));
        for seat in 0..3 {
            contest.await_progress();
            rig.members().kill(seat);
            damage(rig.members(), seat);
            rig.members().run(seat);
            rig.await_members(0..3);
        }
    }));
}

fn every_member_in_turn_returns_with_a_wiped_disk() {
    every_member_in_turn_returns(Members::wipe_disk);
}

fn every_member_in_turn_returns_with_an_old_disk() {
    every_member_in_turn_returns(Members::restore_disk);
}

fn five_members_lose_two_at_a_time() {
    assert!(generation_outlives(5, |rig, contest| {
        for seats in [[0, 1], [2, 3], [4, 0]] {
            seats.into_iter().for_each(|seat| rig.members().kill(seat));
            contest.await_progress();
            seats.into_iter().for_each(|seat| rig.members().run(seat));
            rig.await_members(0..5);
        }
    }));
}

/// The case in which etcd alone loses acknowledged writes.
fn a_forgetful_member_does_not_help_a_laggard_to_rewrite_history() {
    assert!(!generation_outlives(3, |rig, contest| {
        let leader = rig.members().leader();
        let (forgetful, laggard) = ((leader + 1) % 3, (leader + 2) % 3);
        rig.members().copy_disk(forgetful);
        rig.members().signal(laggard, Signal::STOP);
        // Long enough for its connections to be closed, so that it never gets what follows.
        sleep(Duration::from_secs(2));
        contest.await_progress();
        rig.members().kill(leader);
        rig.members().kill(forgetful);
        rig.members().restore_disk(forgetful);
        rig.members().run(forgetful);
        rig.members().signal(laggard, Signal::CONT);
        contest.await_progress();
        rig.members().run(leader);
    }));
}

fn most_are_wiped_and_a_member_of_the_old_generation_wakes() {
    assert!(!generation_outlives(3, |rig, contest| {
        let (old, leader) = (rig.survey().era.generation, rig.members().leader());
        let others = [(leader + 1) % 3, (leader + 2) % 3];
        rig.members().signal(leader, Signal::STOP);
        others.into_iter().for_each(|seat| rig.members().kill(seat));
        others.into_iter().for_each(|seat| rig.members().wipe_disk(seat));
        others.into_iter().for_each(|seat| rig.members().run(seat));
        let new = rig.await_members(others);
        contest.await_progress();
        rig.members().signal(leader, Signal::CONT);
        assert_ne!(rig.generation_at(leader), Some(old), "two generations serve");
        assert_eq!(rig.await_members(0..3), new, "the old member upset the new generation");
    }));
}

fn all_are_killed_and_return_with_old_disks() {
    assert!(!generation_outlives(3, |rig, contest| {
        (0..3).for_each(|seat| rig.members().copy_disk(seat));
        contest.await_progress();
        rig.stop();
        (0..3).for_each(|seat| rig.members().restore_disk(seat));
        rig.members().run(0);
        assert_eq!(rig.generation_at(0), None, "a minority serves");
        (1..3).for_each(|seat| rig.members().run(seat));
    }));
}

fn a_member_joins_from_a_snapshot() {
    assert!(generation_outlives(3, |rig, _| {
        // Each round trip is an entry in etcd's log, of which it keeps 10,000.
        let mut node = rig.node("a");
        for _ in 0..10_500 {
            node.insist(question(node.era.unwrap(), u64::MAX));
        }
        rig.members().kill(0);
        rig.members().run(0);
        rig.await_members(0..3);
        assert!(
            rig.members().metrics(0).unwrap().contains("etcd_network_snapshot_receive_success")
        );
    }));
}

fn a_lone_member_restarts() {
    assert!(!generation_outlives(1, |rig, _| {
        rig.stop();
        rig.start_again();
    }));
}

fn a_pause_of_everyone_costs_no_lease_and_no_generation() {
    assert!(generation_outlives(3, |rig, _| {
        let mut node = rig.node("a");
        (0..3).for_each(|seat| rig.members().signal(seat, Signal::STOP));
        sleep(Duration::from_secs(13));
        (0..3).for_each(|seat| rig.members().signal(seat, Signal::CONT));
        rig.await_members(0..3);
        sleep(Duration::from_secs(3));
        node.wait("it has heard all", |_| true);
        assert_eq!((node.reregistrations, node.ever_left.len()), (0, 0));
    }));
}

fn an_etcd_that_hangs_or_dies_alone_is_replaced() {
    assert!(generation_outlives(3, |rig, contest| {
        for signal in [Signal::KILL, Signal::STOP] {
            let leader = rig.members().leader();
            let etcd = rig.members().etcd_pid(leader);
            rig.members().signal_etcd(leader, signal);
            contest.await_progress();
            eventually("it is replaced", || (rig.members().etcd_pid(leader) != etcd).then_some(()));
            rig.await_members(0..3);
        }
    }));
}

/// Strikes without waiting for recovery, so that joins and foundings are interrupted too.
fn five_members_under_random_faults() {
    #[derive(Clone, Copy)]
    enum State {
        Running,
        Paused,
        Killed,
    }
    let undo = |members: &mut Members, seat, state| match state {
        State::Running => {}
        State::Paused => members.signal(seat, Signal::CONT),
        State::Killed => members.run(seat),
    };
    generation_outlives(5, |rig, _| {
        let mut states = [State::Running; 5];
        for step in 0..60u64 {
            let [seat, choice, wait, ..] =
                xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes()).to_le_bytes();
            let (members, seat) = (rig.members(), usize::from(seat) % 5);
            states[seat] = match (states[seat], choice % 4) {
                (State::Running, 0) => {
                    members.signal(seat, Signal::STOP);
                    State::Paused
                }
                (State::Running, 1) => {
                    members.kill(seat);
                    State::Killed
                }
                (state, _) => {
                    undo(members, seat, state);
                    State::Running
                }
            };
            sleep(Duration::from_millis(u64::from(wait) * 3));
        }
        states.into_iter().enumerate().for_each(|(seat, state)| undo(rig.members(), seat, state));
    });
}

/// No node comes back to say that there was an earlier generation.
fn a_restarted_arbiter_holds_names_back_though_a_newcomer_is_first() {
    let mut rig = Rig::etcd(1);
    rig.survey();
    rig.stop();
    let restarted = std::time::Instant::now();
    rig.start_again();
    rig.node("newcomer").insist(driftline_core::Query::Resolve { name: "jobs".to_owned() });
    let held = restarted.elapsed();
    assert!(held.as_secs() >= 3, "a name was found free after {held:?}");
}

fn an_arbiter_on_empty_disks_holds_names_for_a_lease_though_a_newcomer_is_first() {
    let mut rig = Rig::etcd(3);
    rig.stop();
    (0..3).for_each(|seat| rig.members().wipe_disk(seat));
    let restarted = std::time::Instant::now();
    rig.start_again();
    rig.node("newcomer").insist(driftline_core::Query::Resolve { name: "jobs".to_owned() });
    let held = restarted.elapsed();
    assert!(held.as_secs() >= 10, "a name was found free after {held:?}");
}
