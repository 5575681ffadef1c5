//! A drained node can be switched off, and nothing is harmed. No run here may report a loss.

use crate::support::*;

/// The moves, a census or two, and the deadline for which tombstones are kept.
const DRAINED_WITHIN: Micros = 9 * SECOND;

/// Drains the machines together, and takes their power at the very step at which the last is drained.
#[track_caller]
fn retire(s: &mut Scenario, machines: &[Machine]) {
    let drained = s.drains_within(DRAINED_WITHIN, machines);
    assert!(drained, "{:?}", Vec::from_iter(machines.iter().map(|&it| s.node(it).holdings())));
    machines.iter().for_each(|&machine| _ = s.strike(Fault::PowerLoss(machine)));
}

/// The living machines that have a copy of some write.
fn keepers(s: &Scenario) -> Vec<Machine> {
    (0..s.machines()).filter(|&it| s.is_alive(it) && !s.node(it).copies().is_empty()).collect()
}

#[test]
fn a_cordoned_node_takes_no_process_and_keeps_those_that_it_has() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.set_duty(1, Duty::Cordoned);
    assert_eq!(s.move_to(writer.process, 1), MoveOutcome::Refused(MoveRefusal::Cordoned));
    s.run(LONG);
    assert_eq!((s.machine_of(reader.process), s.node(1).duty()), (1, Duty::Cordoned));
    s.set_duty(1, Duty::Open);
    assert_eq!(s.move_to(writer.process, 1), MoveOutcome::Completed);
    s.finish();
}

#[test]
fn the_outbox_of_a_writer_that_has_exited_is_handed_over() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.call(writer.process, Request::Exit).unwrap();
    assert_eq!(keepers(&s), [0, 1]);
    retire(&mut s, &[0]);
    assert_eq!(keepers(&s), [1, 2]);
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn an_outbox_stays_until_the_mirror_that_replaces_it_is_seeded() {
    let mut s = lossless(3);
    let (writer, _) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.close(writer).unwrap();
    s.hold(frames("seed"));
    assert!(!s.drains_within(3 * SECOND, &[0]));
    assert_eq!((keepers(&s), s.delivered(frames("retire")) > 0), (vec![0, 1], true));
    s.release_all();
    retire(&mut s, &[0]);
    s.finish();
}

#[test]
fn a_mirror_is_replaced_before_it_is_dismissed() {
    let mut s = lossless(4);
    let (writer, _) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    let [mirror] = s.mirrors()[..] else { panic!("not one mirror") };
    s.hold(frames("seed"));
    assert!(!s.drains_within(3 * SECOND, &[mirror]));
    assert!(s.mirrors().contains(&mirror));
    s.release_all();
    retire(&mut s, &[mirror]);
    assert_eq!(keepers(&s).len(), 2);
    let write = s.start_write(writer, 8);
    s.within(PROMPT, write).unwrap();
    s.finish();
}

#[test]
fn the_only_other_node_keeps_its_mirror_and_is_never_drained() {
    let mut s = lossless(2);
    let (writer, _) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    assert!(!s.drains_within(3 * DRAINED_WITHIN, &[1]));
    assert_eq!((s.node(1).holdings().mirrors, keepers(&s)), (1, vec![0, 1]));
    s.write(writer, 8).unwrap();
    s.finish();
}

#[test]
fn a_shared_pipe_outlives_its_holder_and_its_standby_drained_at_once() {
    let mut s = lossless(6);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    retire(&mut s, &[0, pipe.standby]);
    assert_eq!(s.marks().count(Mark::StandbyWon) + s.marks().count(Mark::HolderWon), 0);
    let write = s.start_write(pipe.writer, 8);
    s.within(PROMPT, write).unwrap();
    assert_eq!(s.read(pipe.at_standby, 64), Ok(32));
    s.finish();
}

#[test]
fn a_fifo_that_nobody_reads_yet_leaves_with_its_name() {
    let mut s = lossless(4);
    let open = |end| Request::OpenFifo { name: "jobs".into(), end };
    let writer = s.open(0, open(Direction::Write));
    let write = s.start_write(writer, 24);
    retire(&mut s, &[0]);
    let reader = s.open(3, open(Direction::Read));
    s.within(SECOND, write).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_broken_pipe_whose_writer_lies_in_a_message_stays_broken_and_is_not_lost() {
    let mut s = lossless(4);
    let (sender, receiver) = s.socket_pair(Framing::Messages, 1, 2);
    let Ok(Reply::Pair(read, write)) = s.call(sender.process, Request::Pipe) else { panic!() };
    let [read, write] = [read, write].map(|it| End { descriptor: it.descriptor, ..sender });
    let read = s.hand_over(read, 0);
    let pass = s.start_pass(sender, 8, vec![write.descriptor]);
    s.result(pass).unwrap();
    s.close(write).unwrap();
    s.close(read).unwrap();
    retire(&mut s, &[0]);
    s.run(LONG);
    let take = s.start_read(receiver, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(take) else { panic!("no message") };
    let writer = End { descriptor: passed[0].descriptor, ..receiver };
    assert_eq!(s.write(writer, 8), Err(CallError::BrokenPipe));
    s.finish();
}

/// Its name keeps it from being collected as a cycle, and it has no other reader to follow.
#[test]
fn a_fifo_that_carries_its_only_reader_leaves_with_its_bytes() {
    let mut s = lossless(4);
    let open = |end| Request::OpenFifo { name: "jobs".into(), end };
    let reader = s.open(0, open(Direction::Read));
    let opening = s.start(reader.process, open(Direction::Write));
    let writer = s.opened(reader.process, opening);
    let pass = s.start_pass(writer, 8, vec![reader.descriptor]);
    s.result(pass).unwrap();
    s.close(reader).unwrap();
    retire(&mut s, &[0]);
    let reader = s.open(3, open(Direction::Read));
    assert_eq!(s.read(reader, 64), Ok(8));
    s.finish();
}

#[test]
fn an_inbox_that_carries_one_of_its_own_readers_leaves_with_the_other() {
    let mut s = lossless(4);
    let process = s.spawn(0);
    let Ok(Reply::Pair(read, write)) = s.call(process, Request::Pipe) else { panic!("no pipe") };
    let pass =
        s.start_pass(End { process, descriptor: write.descriptor }, 8, vec![read.descriptor]);
    s.result(pass).unwrap();
    retire(&mut s, &[0]);
    assert_eq!(s.read(End { process, descriptor: read.descriptor }, 8), Ok(8));
    s.finish();
}

#[test]
fn a_listener_takes_connections_at_once_when_its_desks_and_its_keeper_are_gone() {
    let mut s = lossless(5);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.run(SECOND);
    let desk = (1..5).find(|&it| s.node(it).holdings().desks > 0).expect("a second desk");
    retire(&mut s, &[0, desk]);
    let (_, connect) = s.start_connect(s.other_than(&[0, desk]));
    s.within(PROMPT, connect).unwrap();
    s.result(accept).unwrap();
    s.finish();
}

#[test]
fn a_connector_still_asks_a_draining_desk_of_which_the_station_has_not_heard() {
    let mut s = lossless(4);
    let worker = s.listen(0, 8);
    s.start_accept(worker);
    s.run(SECOND);
    let desk = (1..4).find(|&it| s.node(it).holdings().desks > 0).expect("a second desk");
    [0, desk].into_iter().for_each(|machine| s.set_duty(machine, Duty::Draining));
    s.run(SECOND / 2 - s.now() % (SECOND / 2) + 1);
    s.lose(frames("sign-in"));
    s.run(PROMPT);
    let (_, connect) = s.start_connect(s.other_than(&[0, desk]));
    s.within(2 * PROMPT, connect).unwrap();
    s.finish();
}

#[test]
fn a_drain_waits_for_the_arbiter_and_then_ends() {
    let mut s = lossless(3);
    let (writer, _) = s.pipe(0, 1);
    s.lose(frames("duty").to(2));
    let outage = s.strike(Fault::ArbiterDown);
    assert!(!s.drains_within(2 * DRAINED_WITHIN, &[0]));
    assert!(s.machine_of(writer.process) != 0 && s.node(0).holdings().unannounced);
    s.heal(outage);
    retire(&mut s, &[0]);
    s.finish();
}

#[test]
fn a_drain_whose_new_mirror_dies_finds_another() {
    let mut s = lossless(4);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.call(writer.process, Request::Exit).unwrap();
    s.set_duty(0, Duty::Draining);
    s.stop_before(frames("seed"));
    s.strike(Fault::PowerLoss(s.mirrors()[0]));
    s.release_all();
    assert!(s.drains_within(2 * DRAINED_WITHIN, &[0]));
    s.strike(Fault::Crash(0));
    assert_eq!(keepers(&s).len(), 2);
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn a_source_is_not_drained_while_its_target_may_wait_for_the_commit() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let cut = s.strike(Fault::ArbiterCut(1));
    s.lose(frames("commit"));
    let tag = s.start_move(process, 1);
    s.stop_at(MoveStep::Committed);
    let isolated = s.strike(isolation(1, 3));
    assert_eq!(s.outcome(tag), MoveOutcome::Unconfirmed);
    s.heal(isolated);
    s.heal(cut);
    s.release_all();
    s.lose(frames("settled"));
    assert!(!s.drains_within(DRAINED_WITHIN, &[0]));
    assert_eq!(s.node(0).holdings().moves, 1);
    s.release_all();
    retire(&mut s, &[0]);
    assert!(s.can_act(process));
    s.finish();
}

#[test]
fn a_drained_node_that_is_uncordoned_serves_again() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    assert!(s.drains_within(DRAINED_WITHIN, &[0]));
    s.set_duty(0, Duty::Open);
    retire(&mut s, &[2]);
    s.start_move(writer.process, 0);
    s.write(writer, 24).unwrap();
    assert_eq!((keepers(&s), s.read(reader, 64)), (vec![0, 1], Ok(24)));
    s.finish();
}

#[test]
fn the_only_relay_is_not_drained() {
    let mut s = Scenario::new(3);
    let (writer, _reader) = s.pipe(0, 1);
    s.strike(Fault::cut(0, 1));
    s.write(writer, 8).expect("saved by a detour");
    s.set_duty(2, Duty::Draining);
    if s.drains_within(LONG, &[2]) {
        s.strike(Fault::PowerLoss(2));
    }
    assert_eq!(s.write(writer, 8), Ok(()), "switching off a drained node lost a stream");
}

#[test]
fn the_only_node_that_keeps_an_idle_pair_in_touch_is_drained_once_their_cut_has_healed() {
    let mut s = lossless(3);
    let (writer, _reader) = s.pipe(0, 1);
    s.run(3 * SECOND);
    let cut = s.strike(Fault::cut(0, 1));
    assert!(!s.drains_within(3 * DRAINED_WITHIN, &[2]));
    s.heal(cut);
    retire(&mut s, &[2]);
    s.write(writer, 8).unwrap();
    s.finish();
}

#[test]
fn a_detour_leaves_its_draining_relay_for_another() {
    for seed in 0..8 {
        let mut s = Scenario::with(Setup { seed, lossless: true, ..Setup::plain(4) });
        let (writer, _reader) = s.pipe(0, 1);
        s.strike(Fault::cut(0, 1));
        s.write(writer, 8).unwrap();
        let relay = s.relay(0, 1).expect("a detour");
        retire(&mut s, &[relay]);
        let write = s.start_write(writer, 8);
        s.within(PROMPT, write).unwrap();
        s.finish();
    }
}

#[test]
fn a_process_that_exits_with_a_write_that_is_not_saved_holds_up_no_drain() {
    let mut s = lossless(3);
    let (writer, _) = s.pipe(0, 1);
    s.write(writer, 300_000).unwrap();
    s.start_write(writer, 24);
    s.start(writer.process, Request::Exit);
    s.set_duty(0, Duty::Draining);
    s.start_move(writer.process, 2);
    assert!(s.drains_within(4 * DRAINED_WITHIN, &[0]), "the drain ends");
}

#[test]
fn nor_do_its_writes_to_a_full_queue_which_then_outlive_its_node() {
    for is_shared in [false, true] {
        let mut s = lossless(3);
        let (writer, reader) = s.pipe(0, 1);
        if is_shared {
            s.share(reader, 2);
        }
        (0..3).for_each(|_| _ = s.start_write(writer, 1_000_000));
        let exit = s.start(writer.process, Request::Exit);
        s.assert_waits(SECOND, exit);
        assert!(s.drains_within(4 * DRAINED_WITHIN, &[0]), "the drain ends");
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        assert_eq!(s.drain(reader), "3000000 bytes, end");
    }
}

/// A library sends the writes that were refused one at a time, and only then the close.
#[test]
fn nor_do_the_writes_before_a_close_that_is_only_announced() {
    for (is_shared, drains_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut s = lossless(3);
        let (writer, reader) = s.pipe(0, 1);
        if is_shared {
            s.share(reader, 2);
        }
        s.write(writer, 2_000_000).unwrap();
        let write = s.start_write(writer, 500_000);
        for drains in [drains_first, !drains_first] {
            s.assert_waits(PROMISED, write);
            if drains { s.set_duty(0, Duty::Draining) } else { s.announce_close(writer) }
        }
        s.within(PROMISED, write).unwrap();
        s.write(writer, 500_000).unwrap();
        s.call(writer.process, Request::Exit).unwrap();
        assert!(s.drains_within(4 * DRAINED_WITHIN, &[0]), "the drain ends");
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        assert_eq!(s.drain(reader), "3000000 bytes, end");
    }
}

/// A standby in the holder's own zone is no replacement for it.
#[test]
fn a_draining_standby_in_another_zone_stays_until_its_successor_there_is_seeded() {
    let mut s = Scenario::with(Setup { zones: vec![0, 0, 1, 1, 1], ..Setup::plain(0) });
    let (writer, reader) = s.pipe(0, 0);
    let second = s.share(reader, 0);
    s.write(writer, 24).unwrap();
    let [far] = s.mirrors()[..] else { panic!("not one standby") };
    assert_eq!(s.move_to(second.process, 1), MoveOutcome::Completed);
    s.share(second, 1);
    (2..5).filter(|&other| other != far).for_each(|other| s.lose(frames("offer").to(other)));
    s.set_duty(far, Duty::Draining);
    s.run(SECOND);
    // So the inbox swaps within its zone.
    s.close(reader).unwrap();
    let limit = s.now() + 250 * MS;
    while s.step(limit) {
        assert!(s.usage(far).mirrors > 0, "no copy is left outside the holder's zone");
    }
    assert_eq!(s.holder().0, 1);
    assert!(s.mirrors().contains(&far));
    s.release_and_reset();
    assert!(s.drains_within(2 * DRAINED_WITHIN, &[far]));
    s.finish();
}

#[test]
fn a_node_without_names_is_drained_while_the_arbiter_is_down() {
    let mut s = lossless(3);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.strike(Fault::ArbiterDown);
    assert!(s.drains_within(2 * DRAINED_WITHIN, &[0]), "the drain waits for the arbiter");
    s.strike(Fault::PowerLoss(0));
    assert_eq!(keepers(&s), [1, 2]);
    s.run(LONG);
    s.write(writer, 8).unwrap();
    assert_eq!(s.read(reader, 64), Ok(32));
    s.finish();
}

#[test]
fn both_copies_of_a_shared_pipe_are_drained_in_turn_while_the_arbiter_is_down() {
    let mut s = lossless(6);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::ArbiterDown);
    for machine in [pipe.standby, 0] {
        assert!(s.drains_within(2 * DRAINED_WITHIN, &[machine]));
        s.run(2 * SECOND);
        assert!(s.node(machine).is_announced());
        s.strike(Fault::PowerLoss(machine));
    }
    s.run(LONG);
    s.write(pipe.writer, 8).unwrap();
    assert_eq!(s.read(pipe.at_standby, 64), Ok(32));
    s.finish();
}

#[test]
fn a_node_that_keeps_a_name_is_not_drained_until_the_arbiter_is_back() {
    let mut s = lossless(4);
    s.listen(0, 8);
    let outage = s.strike(Fault::ArbiterDown);
    assert!(!s.drains_within(2 * DRAINED_WITHIN, &[0]));
    assert_eq!(s.node(0).holdings().names, 1);
    s.heal(outage);
    retire(&mut s, &[0]);
    s.finish();
}

/// The roster never showed that drain, so it cannot show its end either.
#[test]
fn a_node_that_was_drained_and_uncordoned_without_the_arbiter_takes_mirrors_again() {
    let mut s = lossless(2);
    s.strike(Fault::ArbiterDown);
    assert!(s.drains_within(2 * DRAINED_WITHIN, &[0]));
    s.run(2 * SECOND);
    s.set_duty(0, Duty::Open);
    s.run(2 * SECOND);
    let (writer, _) = s.pipe(1, 1);
    let write = s.start_write(writer, 24);
    s.within(PROMPT, write).unwrap();
    s.finish();
}

/// An open defect, asserted to fail: nothing but a restart tells a dead node from a paused one.
#[test]
#[should_panic(expected = "the drain waits for a dead node")]
fn a_source_is_drained_though_its_target_died_in_the_move_and_stays_off() {
    let mut s = Scenario::new(4);
    let process = s.spawn(1);
    s.start_move(process, 2);
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::PowerLoss(2));
    assert!(s.drains_within(60 * SECOND, &[1]), "the drain waits for a dead node");
}

#[test]
fn either_node_of_a_move_is_drained_once_the_other_is_declared_dead() {
    for kind in ["state", "seal", "prepared", "commit", "settled"] {
        for (dead, survivor) in [(1, 2), (2, 1)] {
            let mut s = Scenario::new(4);
            let process = s.spawn(1);
            s.start_move(process, 2);
            s.stop_before(frames(kind));
            let run = s.node(dead).id();
            s.strike(Fault::PowerLoss(dead));
            s.release_all();
            if !s.drains_within(30 * SECOND, &[survivor]) {
                assert_eq!(Vec::from_iter(s.node(survivor).missed_nodes()), [run]);
                s.declare_the_dead();
            }
            retire(&mut s, &[survivor]);
        }
    }
}

#[test]
fn writes_that_no_budget_holds_keep_a_drain_waiting_only_until_their_reader_reads() {
    let limits = Limits { budget_bytes: 1 << 20, ..Limits::default() };
    let mut s = Scenario::with(Setup { limits, lossless: true, ..Setup::plain(3) });
    let [(writer, reader), (other, _)] = [0, 2].map(|on| s.pipe(on, 1));
    s.write(other, 600_000).unwrap();
    s.write(writer, 300_000).unwrap();
    s.start_write(writer, 200_000);
    s.start(writer.process, Request::Exit);
    assert!(!s.drains_within(DRAINED_WITHIN, &[0]));
    assert_eq!(s.drain(reader), "500000 bytes, end");
    retire(&mut s, &[0]);
    s.finish();
}

#[test]
fn a_queue_does_not_grow_for_writers_that_could_move() {
    let mut s = lossless(3);
    let (writer, _) = s.pipe(0, 1);
    for writer in [(); 4].map(|()| s.share(writer, 0)) {
        s.start_write(writer, 1 << 20);
    }
    s.set_duty(0, Duty::Draining);
    s.run(LONG);
    assert!(s.holder().1.queued_bytes < 2 << 20);
}
