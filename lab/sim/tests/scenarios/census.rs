//! A sharer whose known copies are dead ends once every node has said that it has no copy, and no sooner.

use driftline_sim::FaultId;

use crate::stragglers::{MACHINES, drains, two_sharers};
use crate::stranded::{handed_on_in, mute, restart};
use crate::support::*;

fn assert_lost(mut s: Scenario, sharers: &[End]) {
    s.run(PROMISED);
    for &sharer in sharers {
        assert_eq!(s.read(sharer, 64), Err(CallError::Lost));
    }
    s.finish();
}

#[test]
fn an_empty_stream_that_lost_a_copy_and_got_no_verdict_ends_once_that_node_is_back() {
    for arbiter in [Fault::ArbiterDown, Fault::ArbiterForgets] {
        for (holder_dies, off) in [(false, 2 * SECOND), (false, LONG), (true, LONG)] {
            let mut s = Scenario::new(8);
            let pipe = s.shared_pipe();
            let outage = s.strike(arbiter.clone());
            s.endure(Fault::PowerLoss(if holder_dies { 0 } else { pipe.standby }), off);
            if matches!(arbiter, Fault::ArbiterDown) {
                s.run(LONG);
                s.heal(outage);
            }
            let beside_copy = if holder_dies { pipe.at_standby } else { pipe.at_holder };
            assert_lost(s, &[pipe.elsewhere, beside_copy]);
        }
    }
}

#[test]
fn so_does_one_whose_holder_gave_way_to_a_standby_that_died() {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    let cuts = mute(&mut s, 0);
    s.start_write(pipe.writer, 8);
    s.run(500 * MS);
    s.endure(Fault::PowerLoss(pipe.standby), LONG);
    cuts.into_iter().for_each(|cut| s.heal(cut));
    assert_lost(s, &[pipe.at_holder, pipe.elsewhere]);
}

#[test]
fn so_does_one_whose_copies_have_both_died() {
    let (mut s, pipe, _) = two_sharers(0);
    let deaths = [0, s.mirrors()[0]].map(|it| s.strike(Fault::PowerLoss(it)));
    s.run(LONG);
    deaths.into_iter().for_each(|death| s.heal(death));
    assert_lost(s, &[pipe.elsewhere]);
}

/// An open defect, asserted to fail: a census waits for a machine that was off before the stream was made.
#[test]
#[should_panic(expected = "a bystander keeps the sharer waiting")]
fn and_though_a_machine_is_off_that_never_had_it() {
    let mut s = Scenario::new(8);
    s.strike(Fault::PowerLoss(7));
    s.run(4 * LONG);
    let pipe = s.shared_pipe();
    let deaths = [0, pipe.standby].map(|it| s.strike(Fault::PowerLoss(it)));
    s.run(LONG);
    deaths.into_iter().for_each(|death| s.heal(death));
    let reads = [(); 4].map(|()| {
        s.run(LONG);
        s.read(pipe.elsewhere, 64)
    });
    assert_eq!(reads[3], Err(CallError::Lost), "a bystander keeps the sharer waiting");
}

#[test]
fn a_large_cluster_is_asked_a_few_nodes_at_a_time() {
    let mut s = Scenario::new(40);
    let pipe = s.shared_pipe();
    let deaths = [0, pipe.standby].map(|it| s.strike(Fault::PowerLoss(it)));
    s.run(LONG);
    deaths.into_iter().for_each(|death| s.heal(death));
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::CutOff));
    assert!(s.delivered(frames("census")) < 30);
    s.run(PROMISED);
    assert_lost(s, &[pipe.elsewhere]);
}

/// At two nodes a tick its two rounds would take a minute. The checks of `finish` cannot count so many nodes.
#[test]
fn a_larger_one_is_asked_faster_and_each_node_only_twice() {
    const NODES: usize = 256;
    let mut s = Scenario::new(NODES);
    let pipe = s.shared_pipe();
    let deaths = [0, pipe.standby].map(|it| s.strike(Fault::PowerLoss(it)));
    s.run(LONG);
    deaths.into_iter().for_each(|death| s.heal(death));
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::CutOff));
    s.run(32 * SECOND);
    assert!(s.delivered(frames("census")) <= 2 * NODES);
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::Lost));
}

/// The reader's known copies have handed its bytes on and restarted. Their successors are paused, and
/// have left the roster. Returns the pauses and their machines too.
fn handed_to_paused_nodes() -> (Scenario, End, [FaultId; 2], [Machine; 2]) {
    let (mut s, reader, cut, copies) = handed_on_in(Scenario::new(7));
    restart(&mut s, &copies);
    let paused = [s.holder().0, s.mirrors()[0]];
    let pauses = paused.map(|it| s.strike(Fault::Pause(it)));
    s.run(LONG);
    s.heal(cut);
    for _ in 0..4 {
        assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
        s.run(LONG);
    }
    (s, reader, pauses, paused)
}

#[test]
fn nodes_that_have_left_the_roster_may_still_have_the_stream() {
    let (mut s, reader, pauses, _) = handed_to_paused_nodes();
    pauses.into_iter().for_each(|pause| s.heal(pause));
    s.run(LONG);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

#[test]
fn so_they_may_when_only_the_arbiter_has_forgotten_them() {
    let (mut s, reader, ..) = handed_to_paused_nodes();
    s.strike(Fault::ArbiterForgets);
    for _ in 0..4 {
        s.run(LONG);
        assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    }
}

#[test]
fn so_they_may_when_every_node_that_knew_them_has_restarted() {
    let (mut s, reader, pauses, paused) = handed_to_paused_nodes();
    let source = s.machine_of(reader.process);
    let others = Vec::from_iter((0..7).filter(|it| *it != source && !paused.contains(it)));
    restart(&mut s, &others);
    assert_eq!(s.move_to(reader.process, others[0]), MoveOutcome::Completed);
    restart(&mut s, &[source]);
    assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    s.run(LONG);
    pauses.into_iter().for_each(|pause| s.heal(pause));
    s.run(LONG);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

/// Either copy goes on alone in a cut, serves its own reader, and dies.
#[test]
fn in_a_cluster_of_two_the_loser_keeps_its_bytes_for_recovery() {
    for (winner, heals_first) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut s = Scenario::new(2);
        let (writer, first) = s.pipe(0, 0);
        let readers = [first, s.share(first, 1)];
        s.write(writer, 24).unwrap();
        s.run(SECOND);
        let (loser, cut) = (readers[1 - winner], s.strike(isolation(0, 2)));
        s.endure(Fault::ArbiterCut(1 - winner), LONG);
        s.run(LONG);
        assert_eq!(s.read(readers[winner], 8), Ok(8));
        assert_eq!(s.read(loser, 8), Err(CallError::CutOff));
        if heals_first {
            s.heal(cut);
            s.run(PROMISED);
            assert_eq!(s.read(loser, 64), Ok(16));
        } else {
            s.endure(Fault::PowerLoss(winner), LONG);
            s.heal(cut);
            s.run(PROMISED);
            assert_eq!(s.read(loser, 64), Err(CallError::Lost));
            let recovered = s.call(loser.process, Request::Recover(loser.descriptor));
            let Ok(Reply::SetAside { chunks, maybe_delivered: true }) = recovered else {
                panic!("nothing was kept: {recovered:?}")
            };
            assert_eq!(chunks.concat().len(), 24);
        }
        s.finish();
    }
}

#[test]
fn so_they_may_if_they_came_and_went_while_the_sharers_node_was_cut_off() {
    let (mut s, sharer, pauses) = handed_to_strangers(None);
    pauses.into_iter().for_each(|pause| s.heal(pause));
    s.run(LONG);
    assert_eq!(s.read(sharer, 64), Ok(24));
}

#[test]
fn the_operator_is_told_which_nodes_such_a_sharer_waits_for() {
    let (s, sharer, _) = handed_to_strangers(None);
    let missed = s.node(s.machine_of(sharer.process)).missed_nodes();
    assert!([5, 6].iter().all(|&it| missed.contains(&s.node(it).id())));
}

/// Nothing that runs has ever heard of the paused nodes. Only the arbiter's register has them.
#[test]
fn so_they_may_if_the_arbiter_has_forgotten_them_too() {
    handed_to_strangers(Some(Fault::ArbiterForgets));
}

/// No node that is left on the roster has ever seen the paused ones that have the stream.
fn handed_to_strangers(further: Option<Fault>) -> (Scenario, End, [FaultId; 2]) {
    let mut s = Scenario::new(7);
    let unknown = [5, 6].map(|it| s.strike(Fault::PowerLoss(it)));
    s.run(4 * LONG);
    restart(&mut s, &[0, 1, 2, 3, 4]);
    let (writer, reader) = s.pipe(0, 0);
    let sharer = s.share(reader, 0);
    s.write(writer, 24).unwrap();
    let standby = s.mirrors()[0];
    let away = s.other_than(&[0, standby]);
    assert_eq!(s.move_to(sharer.process, away), MoveOutcome::Completed);
    let all_but =
        |some: &[Machine]| Vec::from_iter((0..7).filter(|it| *it != away && !some.contains(it)));
    let cut = s.strike(Fault::Partition(vec![away]));
    unknown.into_iter().for_each(|it| s.heal(it));
    s.run(LONG);
    all_but(&[0, standby, 5, 6]).into_iter().for_each(|it| s.set_duty(it, Duty::Draining));
    [writer, reader].into_iter().for_each(|it| _ = s.call(it.process, Request::Exit));
    for machine in [0, standby] {
        s.run(SECOND);
        assert!(s.drains_within(60 * SECOND, &[machine]));
    }
    let paused = [s.holder().0, s.mirrors()[0]];
    let pauses = paused.map(|it| s.strike(Fault::Pause(it)));
    further.into_iter().for_each(|it| _ = s.strike(it));
    s.run(4 * LONG);
    restart(&mut s, &all_but(&paused));
    s.heal(cut);
    for _ in 0..4 {
        s.run(LONG);
        assert_eq!(s.read(sharer, 64), Err(CallError::CutOff), "it is lost too soon");
    }
    (s, sharer, pauses)
}
