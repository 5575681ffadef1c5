//! A sharer and its stream that have lost sight of each other draw no conclusion from that.

use driftline_sim::FaultId;

use crate::stragglers::{MACHINES, drains, two_sharers};
use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

/// Guarantee 12. Nobody could tell the copies where it has gone.
#[test]
fn a_sharer_that_is_cut_off_is_refused_a_move_and_gets_its_bytes_afterwards() {
    for after in [0, 2 * SECOND, LONG] {
        let (mut s, pipe, _) = two_sharers(0);
        let cut = s.strike(division(&[0, s.mirrors()[0]], MACHINES));
        s.close(pipe.at_holder).unwrap();
        s.run(after);
        let (asked, outcome) = (s.now(), s.move_to(pipe.elsewhere.process, 1));
        assert!(matches!(outcome, MoveOutcome::Refused(MoveRefusal::PeerUnreachable(_))));
        assert!(s.now() - asked < PROMISED);
        s.run(LONG);
        s.heal(cut);
        s.run(PROMISED);
        assert_eq!(s.move_to(pipe.elsewhere.process, 1), MoveOutcome::Completed);
        drains(s, pipe.elsewhere, "24 bytes, Lost").unwrap();
    }
}

/// A long cut strikes as the last reader is sealed. Returns the cut, and the move's source.
fn moved_in_a_cut(seed: u64, holder_dies: bool) -> (Scenario, SharedPipe, FaultId, Machine) {
    let (mut s, pipe, away) = two_sharers(seed);
    let cut = moved_in(&mut s, &pipe, holder_dies);
    (s, pipe, cut, away)
}

pub fn moved_in(s: &mut Scenario, pipe: &SharedPipe, holder_dies: bool) -> FaultId {
    let moving = s.start_move(pipe.elsewhere.process, 1);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    let cut = s.strike(division(&[0, s.mirrors()[0]], MACHINES));
    match holder_dies {
        true => _ = s.strike(Fault::PowerLoss(0)),
        false => s.close(pipe.at_holder).unwrap(),
    }
    s.run(LONG);
    assert_eq!(s.outcome(moving), MoveOutcome::Completed);
    s.run(LONG);
    cut
}

/// The copies ask after it where it was, long after that node has given up on telling them.
#[test]
fn a_straggler_that_has_moved_during_a_cut_gets_its_bytes_afterwards() {
    for holder_dies in [false, true] {
        holds_for_every_seed(|seed| {
            let (mut s, pipe, cut, _) = moved_in_a_cut(seed, holder_dies);
            s.heal(cut);
            s.run(PROMISED);
            drains(s, pipe.elsewhere, "24 bytes, Lost").map_err(|it| format!("{holder_dies}: {it}"))
        });
    }
}

/// Guarantee 12. The copies have its destination.
#[test]
fn a_straggler_that_has_moved_during_a_cut_outlives_its_source() {
    let (mut s, pipe, cut, source) = moved_in_a_cut(0, false);
    s.endure(Fault::PowerLoss(source), LONG);
    s.heal(cut);
    s.run(PROMISED);
    drains(s, pipe.elsewhere, "24 bytes, Lost").unwrap();
}

/// Guarantee 13. The holder's machine stays off, and the standby has gone on and ended the stream.
#[test]
fn a_straggler_is_lost_for_good_once_its_stream_has_ended() {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), MACHINES));
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    [pipe.at_standby, pipe.writer].into_iter().for_each(|it| s.close(it).unwrap());
    s.run(LONG);
    s.heal(cut);
    s.run(60 * SECOND);
    drains(s, pipe.elsewhere, "0 bytes, Lost").unwrap();
}

/// The last reader and the writer's machine are cut off. Meanwhile both copies that the reader knew
/// are drained. Returns their machines too.
fn handed_on_in_a_cut(seed: u64) -> (Scenario, End, FaultId, [Machine; 2]) {
    handed_on_in(with_seed(seed, 7))
}

pub fn handed_on_in(mut s: Scenario) -> (Scenario, End, FaultId, [Machine; 2]) {
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let cut = s.strike(division(&[1, s.machine_of(pipe.elsewhere.process)], 7));
    s.run(LONG);
    for (end, machine) in [(pipe.at_holder, 0), (pipe.at_standby, pipe.standby)] {
        s.start(end.process, Request::Exit);
        s.run(SECOND);
        assert!(s.drains_within(60 * SECOND, &[machine]), "{:?}", s.node(machine).holdings());
    }
    (s, pipe.elsewhere, cut, [0, pipe.standby])
}

pub fn restart(s: &mut Scenario, machines: &[Machine]) {
    machines.iter().for_each(|&machine| s.endure(Fault::PowerLoss(machine), LONG));
    s.run(LONG);
}

/// Limit J.
#[test]
fn a_sharer_whose_known_copies_have_died_after_handing_on_gets_its_bytes_afterwards() {
    let (mut s, reader, cut, copies) = handed_on_in_a_cut(0);
    restart(&mut s, &copies);
    assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    s.heal(cut);
    s.run(PROMISED);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

/// It moves without telling any copy, so the restart of its source does not prove that it has died.
#[test]
fn so_it_does_if_it_has_moved_and_its_source_has_restarted() {
    let (mut s, reader, cut, copies) = handed_on_in_a_cut(0);
    let source = s.machine_of(reader.process);
    restart(&mut s, &copies);
    assert_eq!(s.move_to(reader.process, 1), MoveOutcome::Completed);
    restart(&mut s, &[source]);
    s.heal(cut);
    s.run(PROMISED);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

/// Both nodes that it knew are back in reach, and those that have the stream now are not.
#[test]
fn a_former_copy_sends_a_straggler_on_however_long_ago_the_stream_left() {
    let (mut s, reader, cut, _) = handed_on_in_a_cut(0);
    s.run(900 * SECOND);
    let pauses = [s.holder().0, s.mirrors()[0]].map(|it| s.strike(Fault::Pause(it)));
    s.heal(cut);
    s.run(LONG);
    assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    pauses.into_iter().for_each(|pause| s.heal(pause));
    s.run(LONG);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

/// Limit J. It cannot know that neither had handed the stream to a third node, which stays silent.
/// Its second move is from a node that has started since they died.
#[test]
fn a_sharer_whose_copies_have_restarted_may_move_and_is_cut_off_until_they_are_declared_dead() {
    let (mut s, pipe, away) = two_sharers(0);
    s.strike(Fault::PowerLoss(s.other_than(&[0, 1, away, s.mirrors()[0]])));
    let deaths = [0, s.mirrors()[0]].map(|it| s.strike(Fault::PowerLoss(it)));
    let read = s.start_read(pipe.elsewhere, 64);
    assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
    deaths.into_iter().for_each(|death| s.heal(death));
    s.run(PROMISED);
    restart(&mut s, &[1]);
    for target in [1, away] {
        assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::CutOff));
        assert_eq!(s.move_to(pipe.elsewhere.process, target), MoveOutcome::Completed);
    }
    s.declare_the_dead();
    assert_eq!(s.read(pipe.elsewhere, 64), Err(CallError::Lost));
    s.finish();
}

#[test]
fn copies_that_stay_off_hold_up_a_sharers_drain_until_they_are_declared_dead() {
    let (mut s, _, away) = two_sharers(0);
    [0, s.mirrors()[0]].into_iter().for_each(|it| _ = s.strike(Fault::PowerLoss(it)));
    assert!(!s.drains_within(30 * SECOND, &[away]));
    s.declare_the_dead();
    assert!(s.drains_within(2 * PROMISED, &[away]), "{:?}", s.node(away).holdings());
}

#[test]
fn the_bytes_of_a_sharer_whose_machine_stays_off_are_freed_when_it_is_declared_dead() {
    let (mut s, pipe, away) = two_sharers(0);
    s.strike(Fault::PowerLoss(away));
    s.run(4 * LONG);
    [pipe.writer, pipe.at_holder].into_iter().for_each(|end| s.close(end).unwrap());
    s.run(LONG);
    assert_eq!(s.holder().1.queued_bytes, 24);
    s.declare_the_dead();
    s.run(PROMISED);
    assert!((0..MACHINES).all(|it| it == away || s.usage(it).buffered_bytes == 0));
    s.finish();
}

/// As an unmodified program's stage does, which cannot be told to try again.
#[test]
fn a_sharer_that_closes_when_it_is_cut_off_leaves_its_bytes_to_the_others_or_for_recovery() {
    for (borrows, is_overtaken) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut s, pipe, away) = two_sharers(0);
        s.close(pipe.writer).unwrap();
        let (from, max) = (pipe.elsewhere.descriptor, 8);
        let request =
            if borrows { Request::Borrow { from, max } } else { Request::Read { from, max } };
        let read = s.start(pipe.elsewhere.process, request);
        s.stop_after(frames("claim"));
        let cut = s.strike(isolation(away, MACHINES));
        assert_eq!(s.within(PROMISED, read), Err(CallError::CutOff));
        s.close(pipe.elsewhere).unwrap();
        if is_overtaken {
            assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
        }
        s.run(SECOND);
        s.heal(cut);
        s.run(PROMISED);
        let End { process, descriptor } = pipe.at_holder;
        match s.call(process, Request::Recover(descriptor)) {
            Ok(Reply::SetAside { chunks, maybe_delivered: false }) if is_overtaken => {
                assert_eq!(chunks.concat().len(), 8)
            }
            Err(CallError::WouldBlock) if !is_overtaken => {
                assert_eq!(s.read(pipe.at_holder, 64), Ok(24))
            }
            other => panic!("{borrows}, {is_overtaken}: {other:?}"),
        }
        s.finish();
    }
}

#[test]
fn a_straggler_gets_the_bytes_that_another_has_borrowed_and_given_back() {
    let (mut s, pipe, away) = two_sharers(0);
    let (borrower, other) = (pipe.elsewhere, s.share(pipe.elsewhere, away));
    s.endure(Fault::Pause(away), LONG);
    s.run(PROMISED);
    s.close(pipe.at_holder).unwrap();
    let End { process, descriptor } = borrower;
    assert_eq!(bytes(s.call(process, Request::Borrow { from: descriptor, max: 64 })), 24);
    s.call(process, Request::GiveBack { to: descriptor, bytes: 24 }).unwrap();
    s.close(borrower).unwrap();
    drains(s, other, "24 bytes, Lost").unwrap();
}

pub fn mute(s: &mut Scenario, machine: Machine) -> [FaultId; 2] {
    let to = Vec::from_iter((0..s.machines()).filter(|&it| it != machine));
    let cut = Fault::Cut { from: vec![machine], to, one_way: true, traffic: Traffic::All };
    [cut, Fault::ArbiterCut(machine)].map(|fault| s.strike(fault))
}

/// Reads again after each `CutOff`, for as long as service may take to come back.
fn read_on(s: &mut Scenario, reader: End) -> Result<usize, CallError> {
    let limit = s.now() + PROMISED;
    loop {
        match s.read(reader, 64) {
            Err(CallError::CutOff) if s.now() < limit => s.run(PROMPT),
            result => return result,
        }
    }
}

/// It is cut off with the holder. The standby wins, hands the stream on and dies, so no trail leads there.
#[test]
fn a_straggler_finds_out_that_its_stream_has_gone_on_beyond_a_dead_node() {
    for has_ended in [false, true] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, 8);
            let pipe = s.shared_pipe();
            s.write(pipe.writer, 24).unwrap();
            let cuts = mute(&mut s, 0);
            s.run(LONG);
            s.close(pipe.at_standby).unwrap();
            s.run(2 * SECOND);
            s.endure(Fault::PowerLoss(pipe.standby), LONG);
            assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
            if has_ended {
                [pipe.writer, pipe.elsewhere].into_iter().for_each(|it| s.close(it).unwrap());
            }
            s.run(SECOND);
            cuts.into_iter().for_each(|cut| s.heal(cut));
            s.run(PROMISED);
            match read_on(&mut s, pipe.at_holder) {
                Err(CallError::Lost) => drains(s, pipe.at_holder, "0 bytes, Lost"),
                other => Err(format!("{has_ended}: {other:?}")),
            }
        });
    }
}

/// Limit J. The holder has left a write to its standby, which may have saved it and handed it to a
/// node that stays silent.
#[test]
fn sharers_are_cut_off_until_the_standby_that_their_holder_gave_way_to_is_declared_dead() {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    let cuts = mute(&mut s, 0);
    s.start_write(pipe.writer, 8);
    s.run(500 * MS);
    let away = s.machine_of(pipe.elsewhere.process);
    s.strike(Fault::PowerLoss(s.other_than(&[0, 1, away, pipe.standby])));
    s.endure(Fault::PowerLoss(pipe.standby), LONG);
    cuts.into_iter().for_each(|cut| s.heal(cut));
    s.run(PROMISED);
    let sharers = [pipe.at_holder, pipe.elsewhere];
    assert_eq!(sharers.map(|it| read_on(&mut s, it)), [const { Err(CallError::CutOff) }; 2]);
    s.declare_the_dead();
    assert_eq!(sharers.map(|it| read_on(&mut s, it)), [const { Err(CallError::Lost) }; 2]);
    s.finish();
}

/// The holder never hears that the reader has arrived, and so demotes the standby on its node.
#[test]
fn a_sharer_whose_nodes_standby_was_demoted_behind_a_wrong_mtu_is_only_put_off() {
    for reads_again in [true, false] {
        let (mut s, pipe, away) = two_sharers(0);
        let (source, target) = (s.other_than(&[0, 1, away, s.mirrors()[0]]), 0);
        assert_eq!(s.move_to(pipe.at_holder.process, source), MoveOutcome::Completed);
        s.run(2 * SECOND);
        s.lose(frames("attach").from(target));
        s.start_move(pipe.at_holder.process, target);
        s.next("the arrival", |notice| *notice == Notice::Running(pipe.at_holder.process));
        assert!(s.mirrors().contains(&target));
        let to = Vec::from_iter((0..MACHINES).filter(|&it| it != target));
        let wrong_mtu =
            s.strike(Fault::Cut { from: vec![target], to, one_way: true, traffic: Traffic::Large });
        s.run(BRIEF);
        assert!(!s.mirrors().contains(&target));
        let cut = s.strike(isolation(target, MACHINES));
        assert_eq!(s.read(pipe.at_holder, 64), Err(CallError::CutOff));
        s.release_and_reset();
        [wrong_mtu, cut].into_iter().for_each(|fault| s.heal(fault));
        s.close(pipe.elsewhere).unwrap();
        s.run(PROMISED);
        match reads_again {
            true => assert_eq!(s.drain(pipe.at_holder), "24 bytes, Lost"),
            false => s.close(pipe.at_holder).unwrap(),
        }
        s.finish();
    }
}

/// With saved bytes the same faults are no case of limit J: the holder keeps them.
#[test]
fn a_holder_with_saved_bytes_keeps_them_from_a_standby_that_then_dies() {
    for dies_after in (0..6_000).step_by(250).map(|millis| millis * MS) {
        let mut s = Scenario::new(MACHINES);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let cuts = mute(&mut s, 0);
        s.start_write(pipe.writer, 8);
        s.run(dies_after);
        s.endure(Fault::PowerLoss(pipe.standby), LONG);
        cuts.into_iter().for_each(|cut| s.heal(cut));
        s.run(PROMISED);
        let got = read_on(&mut s, pipe.elsewhere).or_else(|_| read_on(&mut s, pipe.at_holder));
        assert!(matches!(got, Ok(24 | 32)), "{got:?} if the standby dies after {dies_after} us");
        s.finish();
    }
}

/// The holder has no saved byte, and so keeps no copy. Its standby has the write and the grant.
#[test]
fn a_reader_beside_a_deposed_holder_is_only_cut_off_from_the_winner() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let pipe = s.shared_pipe();
        let read = s.start_read(pipe.at_holder, 64);
        s.run(PROMPT);
        let write = s.start_write(pipe.writer, 24);
        s.lose(frames("fed").to(0));
        s.run(PROMPT);
        let cut = s.strike(isolation(0, MACHINES));
        let outage = s.strike(Fault::ArbiterCut(0));
        s.release_all();
        s.result(write).unwrap();
        s.until("the loss", |s| s.node(0).marks().count(Mark::PeerLost) >= 3);
        s.heal(outage);
        let refusal = s.result(read);
        if refusal != Err(CallError::CutOff) {
            return Err(format!("{refusal:?}"));
        }
        s.heal(cut);
        s.run(PROMISED);
        drains(s, pipe.at_holder, "24 bytes, Lost")
    });
}

/// Its claim overtakes the retraction of its neighbour's.
#[test]
fn a_process_that_has_read_past_kept_bytes_does_not_get_them_by_another_descriptor() {
    let (mut s, pipe, away) = two_sharers(0);
    let first = s.share(pipe.elsewhere, away);
    let duplicating = s.start(first.process, Request::Duplicate(first.descriptor));
    let second = s.opened(first.process, duplicating);
    s.start_read(pipe.elsewhere, 16);
    s.stop_after(frames("claim"));
    s.lose(frames("retract"));
    s.endure(isolation(away, MACHINES), LONG);
    s.run(PROMISED);
    assert_eq!(s.read(first, 64), Ok(8));
    s.release_and_reset();
    s.run(PROMISED);
    assert_eq!(s.read(second, 64), Err(CallError::Lost));
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(16));
}

/// The standby's node can send but not hear. Its copy is empty only because it is stale.
#[test]
fn a_sharer_beside_a_deaf_and_empty_standby_gets_the_bytes_that_were_granted_to_it() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let pipe = s.shared_pipe();
        let (from, to) =
            ((0..MACHINES).filter(|&it| it != pipe.standby).collect(), vec![pipe.standby]);
        let deaf = Fault::Cut { from, to, one_way: true, traffic: Traffic::All };
        let write = s.start_write(pipe.writer, 24);
        let faults = [deaf, Fault::ArbiterCut(pipe.standby)].map(|fault| s.strike(fault));
        s.run(10 * MS);
        let read = s.start_read(pipe.at_standby, 64);
        s.result(write).unwrap();
        let refusal = s.within(PROMISED, read);
        if refusal != Err(CallError::CutOff) {
            return Err(format!("{refusal:?}"));
        }
        s.run(2 * SECOND);
        faults.into_iter().for_each(|fault| s.heal(fault));
        s.run(PROMISED);
        drains(s, pipe.at_standby, "24 bytes, Lost")
    });
}
