//! Holders that gave a wrong answer, or none, when their standby or their seats were in doubt.

use super::{fifo, shared_at_home};
use crate::support::*;

#[test]
fn a_deposed_holder_does_not_report_a_living_writer_lost() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    // Once it knows that it is deposed, its reader hears of its own loss from the successor.
    s.lose(frames("went-on"));
    let outage = s.strike(Fault::ArbiterCut(0));
    s.endure(Fault::Pause(0), LONG);
    s.run(PROMPT);
    assert_eq!(s.node(0).inboxes().len(), 1, "it holds the inbox no more");
    let status = s.status(pipe.at_holder);
    assert_eq!(status.writers_lost, 0);
    s.heal(outage);
    s.release_and_reset();
    s.write(pipe.writer, 24).unwrap();
    s.finish();
}

#[test]
fn a_link_that_breaks_during_a_demotion_needs_no_arbiter() {
    let mut s = lossless(3);
    let (writer, first, second) = shared_at_home(&mut s);
    let standby = s.mirrors()[0];
    s.strike(Fault::ArbiterDown);
    s.hold(frames("fed"));
    s.start_close(second);
    s.run(PROMPT);
    s.strike(Fault::BreakLink(0, standby));
    s.release_all();
    s.run(LONG);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(first, 64), Ok(24));
    s.finish();
}

#[test]
fn a_move_does_not_put_off_the_error_of_a_holder_that_cannot_go_on() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
    let read = s.start_read(pipe.elsewhere, 64);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.run(1_700 * MS);
    s.start_move(pipe.elsewhere.process, target);
    assert_eq!(s.within(PROMISED - 1_700 * MS, read), Err(CallError::CutOff));
    s.finish();
}

#[test]
fn a_duplicate_keeps_its_seat_for_as_long_as_it_waits_for_a_standby() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 0);
    // Were that node silent, the duplicate would be refused instead.
    s.hold(frames("offer"));
    let call = s.start(reader.process, Request::Duplicate(reader.descriptor));
    s.assert_waits(LONG, call);
    s.release_all();
    let duplicate = s.opened(reader.process, call);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(duplicate, 64), Ok(24));
    s.finish();
}

#[test]
fn a_write_stops_waiting_for_a_mirror_once_its_reader_is_gone() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 0);
    s.strike(Fault::Partition(vec![0]));
    let write = s.start_write(writer, 24);
    assert_eq!(s.read(reader, 8), Ok(8));
    s.close(reader).unwrap();
    assert_eq!(s.within(PROMISED, write), Err(CallError::Unknown));
    s.finish();
}

#[test]
fn a_reference_finds_an_inbox_that_has_come_to_its_own_node() {
    // Some of these are not shards of the directory.
    for target in 1..12 {
        let mut s = lossless(12);
        let (writer, reader) = s.pipe(0, 0);
        for kind in ["attach", "moved", "redirect", "publish", "lookup"] {
            s.lose(frames(kind));
        }
        s.start_move(writer.process, target);
        s.stop_after(frames("commit"));
        s.start_move(reader.process, target);
        s.stop_after(frames("commit"));
        let write = s.start_write(writer, 24);
        s.within(SECOND, write).unwrap();
        s.finish();
    }
}

#[test]
fn a_writer_that_closes_beside_a_deposed_holder_is_not_reported_lost() {
    let mut s = lossless(4);
    let reader = s.open(0, fifo(Direction::Read));
    let writer = s.open(0, fifo(Direction::Write));
    s.run(PROMPT);
    // The last reader is elsewhere, so the standby may bid. It never hears of that reader's close.
    let standby = s.mirrors()[0];
    s.lose(frames("offer"));
    let second = s.share(reader, s.other_than(&[0, standby]));
    s.close(reader).unwrap();
    s.lose(frames("feed").from(0));
    s.start_close(second);
    s.stop_after(frames("leave"));
    let cut = s.strike(Fault::Partition(vec![0]));
    s.release_all();
    s.lose(frames("leave"));
    s.run(PROMPT);
    s.start_close(writer);
    let healing = s.now() + 1_300 * MS;
    s.stop_on(Mark::StandbyWon);
    let late = s.spawn(3);
    let opening = s.start(late, fifo(Direction::Read));
    s.run(healing - s.now());
    s.heal(cut);
    let late = s.opened(late, opening);
    s.release_and_reset();
    s.run(PROMISED);
    assert_eq!(s.drain(late), "0 bytes, end");
    s.finish();
}

#[test]
fn a_holder_that_hears_nobody_is_outbid_by_its_standby() {
    // The seed decides when the link gives up, and the delay where the cut falls among the pulses.
    for seed in 0..200 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(4) });
        let pipe = s.shared_pipe();
        s.run(seed * 7 * MS);
        let (from, to) = (vec![1, 2, 3], vec![0]);
        s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        s.run(3 * SECOND);
        assert_eq!(s.holder().0, pipe.standby, "seed {seed}");
    }
}

#[test]
fn a_holder_outbids_the_standby_that_it_is_cut_from() {
    for (seed, has_way_round) in (0..200).flat_map(|seed| [(seed, true), (seed, false)]) {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(4) });
        // Links are already open when the standby is chosen.
        (1..4).for_each(|machine| _ = s.pipe(0, machine));
        s.run(seed * 7 * MS);
        let (writer, reader, elsewhere) = shared_at_home(&mut s);
        let standby = (1..4).find(|&machine| s.node(machine).usage().mirrors > 0).unwrap();
        s.move_to(elsewhere.process, standby);
        s.write(writer, 8).unwrap();
        s.run(seed % 5 * 50 * MS);
        let parted = division(&[standby, s.other_than(&[0, standby])], 4);
        s.endure(if has_way_round { Fault::cut(0, standby) } else { parted }, PROMISED);
        assert_eq!(s.read(reader, 64), Ok(8), "seed {seed}");
    }
}

#[test]
fn a_writer_that_has_left_is_not_reported_lost_by_a_deposed_holder() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    let outage = s.strike(Fault::ArbiterCut(0));
    s.hold(all_frames(0, pipe.standby));
    s.hold(all_frames(pipe.standby, 0));
    s.lose(frames("found").to(0));
    s.stop_on(Mark::StandbyWon);
    s.run(PROMPT);
    s.close(pipe.writer).unwrap();
    s.run(PROMPT);
    s.strike(Fault::BreakLink(0, 1));
    s.run(SECOND / 2);
    s.release_all();
    s.heal(outage);
    let End { process, descriptor } = pipe.at_holder;
    let status = s.call(process, Request::Status(descriptor));
    assert_eq!(status, Ok(Reply::Status(Status::default())));
    s.finish();
}

#[test]
fn a_writer_hears_of_a_broken_pipe_though_its_holder_fails_at_that_moment() {
    let mut s = Scenario::new(4);
    let reader = s.open(0, fifo(Direction::Read));
    let writer = s.open(1, fifo(Direction::Write));
    s.run(PROMPT);
    s.start_close(reader);
    s.stop_before(frames("fed"));
    s.run(10 * MS);
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    assert_eq!(s.write(writer, 24), Err(CallError::BrokenPipe));
    s.finish();
}

#[test]
fn a_new_fifo_has_a_standby_before_anyone_has_it_on_another_node() {
    for moves in [false, true] {
        let mut s = Scenario::new(4);
        s.hold(frames("seed"));
        let founder = s.open(0, fifo(Direction::Write));
        let other = s.spawn(1);
        if moves {
            s.start_move(founder.process, 1);
            s.run(PROMPT);
            assert_eq!(s.machine_of(founder.process), 0);
        } else {
            let opening = s.start(other, fifo(Direction::Read));
            s.assert_waits(PROMPT, opening);
        }
        s.release_all();
        s.finish();
    }
}

#[test]
fn a_fifo_without_a_reader_follows_its_writer() {
    let mut s = Scenario::new(4);
    let writer = s.open(0, fifo(Direction::Write));
    assert_eq!(s.move_to(writer.process, 1), MoveOutcome::Completed);
    s.run(LONG);
    s.endure(Fault::cut(0, 1), LONG);
    s.endure(isolation(0, 4), LONG);
    assert_eq!(s.status(writer), Status::default());
    s.finish();
}

#[test]
fn word_of_a_successor_does_not_put_off_the_error_beside_a_deposed_holder() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let writer = s.share(pipe.writer, 0);
    s.run(PROMPT);
    s.strike(Fault::ArbiterCut(0));
    let (from, to) = (vec![0], vec![1, 2, 3, 4]);
    s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::Links });
    let write = s.start_write(writer, 24);
    s.within(PROMISED, write).unwrap_err();
}

#[test]
fn a_successor_that_no_reader_reaches_confirms_no_write() {
    for read in [false, true] {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(1, 0);
        s.share(reader, 0);
        s.run(PROMPT);
        s.lose(frames("receipt").from(0));
        let write = s.start_write(writer, 24);
        if read {
            assert_eq!(s.read(reader, 64), Ok(24));
        }
        s.run(PROMPT);
        s.strike(Fault::PowerLoss(0));
        assert_eq!(s.within(PROMISED, write), Err(CallError::Unknown));
        s.finish();
    }
}

#[test]
fn a_forewarning_is_taken_back_by_an_inbox_that_is_shared_no_more() {
    for outage in (0..8).map(|step| 2_800 * MS + step * 30 * MS) {
        let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 2], ..Setup::plain(4) });
        let (writer, first) = s.pipe(1, 0);
        let last = s.share(first, 2);
        s.run(SECOND);
        s.start_move(last.process, 0);
        s.stop_at(MoveStep::Prepared);
        s.strike(Fault::Crash(2));
        s.close(first).unwrap();
        s.endure(Fault::ArbiterDown, outage);
        s.run(LONG);
        s.write(writer, 24).unwrap();
    }
}

#[test]
fn a_fifo_that_came_back_and_ended_leads_no_opener_to_where_it_was() {
    let mut s = Scenario::new(4);
    let reader = s.open(0, fifo(Direction::Read));
    for machine in [1, 0] {
        assert_eq!(s.move_to(reader.process, machine), MoveOutcome::Completed);
        s.run(SECOND);
    }
    assert_eq!(s.node(0).usage().tombstones, 0);
    s.finish();
}

#[test]
fn a_writer_beside_a_holder_that_can_only_hear_is_told_in_time() {
    // The seed decides whether the link still brings word of a successor.
    for seed in 0..20 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        let writer = s.share(pipe.writer, 0);
        s.run(seed * 13 * MS);
        let (from, to) = (vec![0], vec![1, 2, 3, 4]);
        s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        let write = s.start_write(writer, 24);
        s.within(PROMISED, write).unwrap_err();
    }
}

#[test]
fn a_ticket_that_sat_out_a_pause_is_not_taken_for_the_answer_to_a_later_offer() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 0);
    let duplicate = s.start(reader.process, Request::Duplicate(reader.descriptor));
    s.stop_before(frames("mirror-ticket"));
    s.endure(Fault::Pause(0), LONG);
    // A standby that had forgotten its ticket could not be got rid of.
    s.strike(Fault::ArbiterDown);
    s.stop_before(frames("offer"));
    s.release(frames("mirror-ticket"));
    s.run(10 * MS);
    s.release_all();
    s.within(SECOND, duplicate).unwrap();
    s.write(writer, 24).unwrap();
    s.finish();
}

#[test]
fn a_drain_leaves_a_fifo_without_a_reader_beside_its_writer() {
    // One of these is the standby.
    for (cut_off, target) in [(1, 2), (2, 3), (3, 1)] {
        let mut s = Scenario::new(4);
        let writer = s.open(0, fifo(Direction::Write));
        s.strike(Fault::cut(cut_off, target));
        s.run(SECOND);
        s.set_duty(0, Duty::Draining);
        s.run(PROMPT);
        assert_eq!(s.move_to(writer.process, target), MoveOutcome::Completed);
        s.run(LONG);
        assert_eq!(s.holder().0, target);
        s.endure(isolation(cut_off, 4), LONG);
        assert_eq!(s.status(writer), Status::default());
    }
}

/// The old holder must not be demoted in favour of a standby that still watches the old holder.
#[test]
fn a_standby_that_missed_a_swap_is_not_the_only_one_left() {
    for targets in (1..4).flat_map(|one| (1..4).map(move |other| [one, other])) {
        // A standby in another zone is kept through a swap within the zone.
        let mut s = Scenario::with(Setup { zones: vec![0, 0, 0, 0, 1, 1], ..Setup::plain(6) });
        let (writer, first, second) = shared_at_home(&mut s);
        s.write(writer, 24).unwrap();
        let standby = s.mirrors()[0];
        if targets[0] == targets[1] || targets.contains(&standby) {
            continue;
        }
        for (reader, target) in [first, second].into_iter().zip(targets) {
            s.hold(frames("feed").from(target).to(standby));
            s.start_move(reader.process, target);
        }
        s.stop_after(frames("handover"));
        let new_holder = s.holder().0;
        s.run(PROMPT);
        let survivor = if s.machine_of(first.process) == new_holder { second } else { first };
        s.strike(Fault::PowerLoss(new_holder));
        s.release(frames("feed").from(s.machine_of(survivor.process)).to(standby));
        assert_eq!(s.read(survivor, 64), Ok(24), "{targets:?}");
    }
}

/// The holder is cut off and loses one reader, and then the other closes. Its successor has both the
/// first reader and the write, so the writer must not be told that the write was refused.
#[test]
fn a_cut_off_holder_refuses_no_write_that_its_standby_may_deliver() {
    // The second reader is in the holder's zone, so that the standby is on a third node.
    let mut s = Scenario::with(Setup { zones: vec![0, 1, 0, 1], ..Setup::plain(4) });
    let (writer, reader) = s.pipe(0, 0);
    s.share(reader, 2);
    s.run(2 * SECOND);
    let paused = s.strike(Fault::Pause(2));
    s.run(2_500 * MS);
    let write = s.start_write(writer, 8);
    s.stop_after(frames("feed"));
    s.strike(isolation(0, 4));
    s.heal(paused);
    s.run(2 * SECOND);
    s.start_close(reader);
    assert_eq!(s.result(write), Err(CallError::Unknown));
    s.finish();
}

/// The failover undoes the writer's attach, so its old node must still be able to say where it went.
#[test]
fn a_tombstone_outlasts_an_attach_that_a_failover_can_undo() {
    for delay in (0..8).map(|step| step * 125 * MS) {
        let (zones, heir) = (vec![0, 0, 1, 2, 3], 1);
        let mut s = Scenario::with(Setup { zones, lossless: true, ..Setup::plain(5) });
        let (writer, first, second) = shared_at_home(&mut s);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        let target = s.other_than(&[0, standby, heir]);
        s.start_move(writer.process, target);
        s.stop_before(frames("prepared").from(target));
        s.hold(frames("ask"));
        for reader in [first, second] {
            assert_eq!(s.move_to(reader.process, heir), MoveOutcome::Completed);
        }
        s.share(first, standby);
        s.run(PROMPT + delay);
        assert_eq!((s.holder().0, s.mirrors()), (heir, vec![standby]));
        s.strike(Fault::ArbiterCut(heir));
        s.hold(all_frames(heir, standby));
        s.release(frames("ask"));
        s.release(frames("prepared").from(target));
        s.stop_on(Mark::StandbyWon);
        s.run(PROMPT);
        s.release_all();
        s.write(writer, 8).unwrap();
        assert_eq!(s.read(first, 8), Ok(8));
        s.finish();
    }
}
