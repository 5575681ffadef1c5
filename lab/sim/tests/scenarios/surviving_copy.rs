//! While one copy of a shared stream and one of its readers live, its saved bytes are delivered.

use driftline_sim::{Conditions, Impairment};

use crate::support::*;

/// Too large for a path with a wrong MTU.
const LARGE: usize = 4_000;
const NARROW: Impairment = Impairment { delay: 0, loss_percent: 0, bytes_per_second: 125_000 };

pub fn fifo(end: Direction) -> Request {
    Request::OpenFifo { name: "jobs".into(), end }
}

/// A FIFO whose one reader is on machine 0, and whose writer is on neither that nor the standby's.
/// Returns the writer, the reader and the standby's machine.
pub fn fifo_with_one_reader(s: &mut Scenario) -> (End, End, Machine) {
    let reader = s.open(0, fifo(Direction::Read));
    s.run(PROMPT);
    let [standby] = s.mirrors()[..] else { panic!("not one standby") };
    let writer = s.open(s.other_than(&[0, standby]), fifo(Direction::Write));
    s.run(SECOND);
    (writer, reader, standby)
}

pub fn with_seed(seed: u64, machines: usize) -> Scenario {
    let mut s = Scenario::with(Setup { seed, ..Setup::plain(machines) });
    s.run(seed * 37 * MS);
    s
}

fn others(s: &Scenario, machine: Machine) -> Vec<Machine> {
    (0..s.machines()).filter(|&other| other != machine).collect()
}

/// Plays the story under 20 seeds, each of which shifts its start among the nodes' ticks.
#[track_caller]
pub fn holds_for_every_seed(story: impl Fn(u64) -> Result<(), String>) {
    let failures: Vec<_> = (0..20).filter_map(|seed| Some((seed, story(seed).err()?))).collect();
    assert!(failures.is_empty(), "{} of 20 seeds failed; first {:?}", failures.len(), failures[0]);
}

/// Reads the next `wanted` bytes, in as many reads as that takes.
fn reads(s: &mut Scenario, reader: End, wanted: usize) -> Result<(), String> {
    let mut got = 0;
    while got < wanted {
        match s.read(reader, (wanted - got) as u32) {
            Ok(len @ 1..) => got += len,
            end => return Err(format!("read {got} of {wanted} saved bytes, then {end:?}")),
        }
    }
    Ok(())
}

/// Guarantee 1. A pipe gives these bytes, which lie on the reader's own node all the time.
#[test]
fn a_fifo_keeps_its_saved_bytes_through_a_pause_of_its_only_readers_node() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 4);
        let (writer, reader, _) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.close(writer).unwrap();
        s.endure(Fault::Pause(0), 5 * SECOND);
        reads(&mut s, reader, 24)
    });
}

/// Guarantees 1 and 13. Every node reaches the arbiter, so limit C does not apply.
#[test]
fn a_fifo_keeps_its_saved_bytes_while_its_only_readers_node_is_cut_off() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 4);
        let (writer, reader, _) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.endure(isolation(0, 4), LONG);
        reads(&mut s, reader, 24)
    });
}

/// Guarantees 1 and 15. No end of the FIFO is on the faulty node.
#[test]
fn a_standby_that_gets_no_large_packets_does_not_depose_a_healthy_holder() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 4);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        // It never reads, but gives the standby a reason to stand by.
        s.open(s.machine_of(writer.process), fifo(Direction::Read));
        // Any small frames from the standby's node will do, such as those of another stream.
        let (chatter, _) = s.pipe(standby, 0);
        s.write(writer, LARGE).unwrap();
        let (from, to) = (others(&s, standby), vec![standby]);
        let cut = s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        s.start_write(writer, LARGE);
        for _ in 0..12 {
            s.start_write(chatter, 8);
            s.run(SECOND);
        }
        s.heal(cut);
        reads(&mut s, reader, LARGE)
    });
}

/// Guarantees 1 and 10. The writer, the standby and the reader there all reach each other.
#[test]
fn a_holder_that_passes_no_large_packets_is_replaced() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, LARGE).unwrap();
        s.write(pipe.writer, LARGE).unwrap();
        s.close(pipe.elsewhere).unwrap();
        s.run(SECOND);
        let (from, to) = (vec![0], others(&s, 0));
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        reads(&mut s, pipe.at_standby, 2 * LARGE)
    });
}

/// Guarantees 1 and 10. A frame that comes in does not show that the holder can send.
#[test]
fn a_holder_that_cannot_send_does_not_keep_the_stream_from_those_who_can_use_it() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        s.run(SECOND);
        let (from, to) = (vec![0], others(&s, 0));
        s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        s.run(600 * MS);
        s.start_write(pipe.writer, 8);
        s.run(LONG);
        reads(&mut s, pipe.elsewhere, 24)
    });
}

/// Guarantee 1. Each node has a reader and reaches the arbiter, so one of the two is to go on.
#[test]
fn one_side_keeps_a_shared_pipe_when_the_link_between_two_nodes_is_blocked() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 2);
        let (writer, at_holder) = s.pipe(0, 0);
        let at_standby = s.share(at_holder, 1);
        s.write(writer, 24).unwrap();
        s.run(SECOND + seed * 11 * MS);
        let cut =
            Fault::Cut { from: vec![0], to: vec![1], one_way: false, traffic: Traffic::Links };
        s.endure(cut, LONG);
        reads(&mut s, at_holder, 24).or_else(|_| reads(&mut s, at_standby, 24))
    });
}

/// Guarantee 1, and "overload loses no stream". The holder's crash is the only fault.
#[test]
fn an_overloaded_standby_takes_over_from_a_dead_holder() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let overload = s.strike(Fault::Starve(pipe.standby, 2 * SECOND));
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        s.heal(overload);
        reads(&mut s, pipe.elsewhere, 24).or_else(|_| reads(&mut s, pipe.at_standby, 24))
    });
}

/// The same. The standby's crash is the only fault, and the arbiter answers in 15 ms.
#[test]
fn an_overloaded_holder_outlives_its_standby() {
    holds_for_every_seed(|seed| {
        let conditions = Conditions { latency: 5 * MS..=5 * MS, ..Default::default() };
        let mut s = Scenario::with(Setup { seed, conditions, ..Setup::plain(4) });
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        let overload = s.strike(Fault::Starve(0, 4 * SECOND));
        s.strike(Fault::PowerLoss(standby));
        s.run(2 * LONG);
        s.heal(overload);
        reads(&mut s, reader, 24)
    });
}

/// Guarantee 4. The holder is neither the source nor the target of the move, and a slow link is no fault.
#[test]
fn a_reader_in_a_slow_move_finds_the_successor_of_a_dead_holder() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 6);
        let pipe = s.shared_pipe();
        s.close(pipe.at_standby).unwrap();
        s.write(pipe.writer, 24).unwrap();
        // The reader has unread input of another stream, which travels with it.
        let process = pipe.elsewhere.process;
        let Ok(Reply::Pair(_, input)) = s.call(process, Request::Pipe) else { panic!("no pipe") };
        let input = s.hand_over(End { process, descriptor: input.descriptor }, 1);
        s.write(input, 800_000).unwrap();
        let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(process)]);
        s.strike(Fault::Slow(target, NARROW));
        let tag = s.start_move(process, target);
        s.stop_at(MoveStep::Sealed { buffered: 0 });
        s.strike(Fault::PowerLoss(0));
        s.outcome(tag);
        reads(&mut s, pipe.elsewhere, 24)
    });
}

/// Guarantee 1. The holder dies after a new copy has been made.
#[test]
fn a_third_copy_survives_the_crashes_of_a_standby_and_then_of_the_holder() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 6);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 400_000).unwrap();
        s.close(pipe.at_standby).unwrap();
        s.strike(Fault::PowerLoss(pipe.standby));
        // The holder's reader leaves, so the holder seeds a second standby on another reader's node.
        s.start_close(pipe.at_holder);
        s.stop_after(frames("fed").from(s.machine_of(pipe.elsewhere.process)));
        // Were the living standby dismissed with the dead one, it could not be seeded again in time.
        s.strike(Fault::Slow(0, NARROW));
        s.run(1_500 * MS);
        s.strike(Fault::PowerLoss(0));
        reads(&mut s, pipe.elsewhere, 400_000)
    });
}

/// Guarantee 1. The standby has every byte, and must stay until a slow link has carried a seed to another.
#[test]
fn a_brief_pause_of_the_standby_does_not_let_one_crash_lose_the_stream() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 400_000).unwrap();
        s.strike(Fault::Slow(0, NARROW));
        // Shorter than 1.5 s, and so to lose no stream.
        s.endure(Fault::Pause(pipe.standby), 1_200 * MS);
        s.run(2 * SECOND);
        s.strike(Fault::PowerLoss(0));
        reads(&mut s, pipe.elsewhere, 400_000)
    });
}

/// Guarantee 1, for every length of fault around the deadlines.
#[test]
fn readers_on_the_holders_node_get_their_saved_bytes_after_a_fault_of_that_node() {
    type Open = fn(&mut Scenario) -> (End, End);
    let named: Open = |s| {
        let reader = s.open(0, fifo(Direction::Read));
        (s.open(1, fifo(Direction::Write)), reader)
    };
    let duplicated: Open = |s| {
        let (writer, reader) = s.pipe(1, 0);
        s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
        (writer, reader)
    };
    for fault in [Fault::Pause(0), isolation(0, 4), Fault::Partition(vec![0])] {
        for millis in [1_600, 2_500, 4_000, 4_900, 8_000] {
            for open in [named, duplicated] {
                let mut s = Scenario::new(4);
                let (writer, reader) = open(&mut s);
                s.write(writer, 24).unwrap();
                s.run(2 * SECOND);
                s.endure(fault.clone(), millis * MS);
                s.run(PROMISED);
                assert_eq!(s.read(reader, 64), Ok(24), "{fault:?} for {millis} ms");
                s.finish();
            }
        }
    }
}

/// Guarantees 1 and 13. The reader's node reaches nobody, not even the arbiter.
#[test]
fn a_partitioned_fifo_reader_gets_its_bytes_and_then_the_error_in_time() {
    let mut s = Scenario::new(5);
    let (writer, reader, _) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.strike(Fault::Partition(vec![0]));
    let began = s.now();
    assert_eq!(s.drain(reader), "24 bytes, WriterLost, end");
    assert!(s.now() - began < PROMISED);
    s.finish();
}

/// Guarantee 13. The holder cannot tell whether the standby has heard that the reader may leave.
#[test]
fn a_partitioned_fifo_reader_gets_its_bytes_in_time_though_its_move_was_refused() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.run(100 * MS);
    s.strike(Fault::Partition(vec![0]));
    let outcome = s.move_to(reader.process, s.other_than(&[0, standby]));
    assert!(matches!(outcome, MoveOutcome::Refused(_)), "{outcome:?}");
    let read = s.start_read(reader, 64);
    s.run(PROMISED);
    assert!(s.poll(read).is_some(), "the read still waits");
}

/// The same for a cut at every step of the move before its seal.
#[test]
fn a_reader_that_has_not_left_needs_no_verdict() {
    for steps in 0.. {
        let mut s = Scenario::new(5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.hold(frames("ready"));
        let tag = s.start_move(reader.process, s.other_than(&[0, standby]));
        (0..steps).for_each(|_| _ = s.step(Micros::MAX));
        let is_last = s.delivered(frames("state")) > 0;
        s.strike(Fault::Partition(vec![0]));
        let (began, outcome) = (s.now(), s.outcome(tag));
        assert!(matches!(outcome, MoveOutcome::Refused(_)), "{outcome:?}");
        assert_eq!(s.drain(reader), "24 bytes, WriterLost, end", "after {steps} steps");
        assert!(s.now() - began < PROMISED, "after {steps} steps");
        if is_last {
            break;
        }
    }
}

/// Guarantee 5. The holder drops a standby that knows a permit, and delivers without it. The reader
/// leaves later, for that standby's node, and finds the old copy there when the holder dies.
#[test]
fn a_standby_that_was_dropped_does_not_bid_for_a_reader_that_left_later() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.hold(frames("reserve"));
        s.start_move(reader.process, standby);
        s.run(PROMPT);
        ["dismiss", "idle", "offer"].into_iter().for_each(|it| s.lose(frames(it).to(standby)));
        s.lose(frames("idle").from(standby));
        s.hold(frames("pong").from(standby));
        s.run(3_500 * MS);
        assert!(!s.mirrors().contains(&standby), "the standby was not dropped");
        assert_eq!(s.read(reader, 8), Ok(8));
        s.release(frames("pong").from(standby));
        s.release(frames("reserve"));
        s.stop_after(frames("commit"));
        // The old copy is to be the only one that could have a verdict.
        let cuts =
            Vec::from_iter(s.mirrors().into_iter().map(|it| s.strike(Fault::ArbiterCut(it))));
        s.strike(Fault::Crash(0));
        s.release_all();
        s.run(2 * SECOND);
        assert_eq!(s.node(standby).marks().count(Mark::StandbyWon), 0, "the old copy took over");
        cuts.into_iter().for_each(|cut| s.heal(cut));
        reads(&mut s, reader, 16)
    });
}

/// Guarantee 1. The copy takes longer than a move may otherwise wait, and the read waits in the cut.
#[test]
fn a_last_reader_waits_for_its_queue_to_cross_a_slow_link() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 900_000).unwrap();
    let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
    s.strike(Fault::Slow(target, NARROW));
    s.start_move(reader.process, target);
    s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
    s.strike(isolation(target, 5));
    assert_eq!(reads(&mut s, reader, 900_000), Ok(()));
}

/// Guarantee 1. The old holder gives its copy up in the cut, and the new one never heard of the swap.
#[test]
fn a_standby_whose_handover_went_missing_goes_on_without_a_verdict() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.start_move(reader.process, standby);
    s.stop_before(frames("handover"));
    s.strike(Fault::ArbiterDown);
    let cut = s.strike(isolation(0, 5));
    s.release_all();
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(reader, 64), Ok(24));
}

/// The standby must have been unpinned before the reader may leave.
#[test]
fn a_fifos_only_reader_moves_off_a_dying_holder() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    s.write(writer, 24).unwrap();
    s.hold(frames("feed"));
    s.start_move(reader.process, s.other_than(&[0, standby]));
    s.run(PROMPT);
    assert_eq!(s.delivered(frames("seal")), 0, "the reader left a pinned standby behind");
    s.release_all();
    s.stop_after(frames("commit"));
    s.strike(Fault::PowerLoss(0));
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_standby_that_wins_and_dies_at_once_leaves_the_bytes_to_the_old_holder() {
    for death in [Fault::PowerLoss, Fault::Crash] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let pause = s.strike(Fault::Pause(0));
        s.stop_when_asked_by(pipe.standby);
        s.strike(death(pipe.standby));
        s.heal(pause);
        assert_eq!(s.read(pipe.elsewhere, 8), Ok(8));
        assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
        s.finish();
    }
}

#[test]
fn a_holder_that_wins_and_dies_at_once_leaves_the_bytes_to_its_heir() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let pause = s.strike(Fault::Pause(pipe.standby));
        s.stop_when_asked_by(0);
        s.strike(Fault::PowerLoss(0));
        s.heal(pause);
        reads(&mut s, pipe.elsewhere, 24)
    });
}

/// The standby's main loop does not turn until every other node has lost the holder.
#[test]
fn a_stream_waits_for_a_standby_that_is_too_busy_to_notice_the_holders_death() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let overload = s.strike(Fault::Starve(pipe.standby, 8 * SECOND));
        s.strike(Fault::PowerLoss(0));
        s.run(LONG);
        s.heal(overload);
        s.write(pipe.writer, 8).map_err(|error| format!("the writer got {error:?}"))?;
        reads(&mut s, pipe.elsewhere, 32)
    });
}

/// The reader arrives with the old holder's address. That node is not suspected, but carries no frame.
#[test]
fn a_reader_finds_the_inbox_that_its_own_node_has_won() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.start_move(pipe.at_holder.process, pipe.standby);
    s.stop_after(frames("commit"));
    let rest = others(&s, 0);
    s.strike(Fault::Cut { from: vec![0], to: rest, one_way: false, traffic: Traffic::Links });
    s.run(LONG);
    assert_eq!(s.holder().0, pipe.standby);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
}

/// Guarantee 15. The only node that is left to take a copy is draining, but it is there.
#[test]
fn a_draining_node_takes_the_place_of_a_dead_mirror() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    let mirror = s.mirrors()[0];
    let spare = s.other_than(&[0, mirror]);
    s.spawn(spare);
    s.set_duty(spare, Duty::Draining);
    s.run(SECOND);
    s.strike(Fault::PowerLoss(mirror));
    let write = s.start_write(writer, 24);
    s.within(3 * SECOND, write).unwrap();
    assert_eq!(s.read(reader, 64), Ok(48));
    s.finish();
}

/// The holder may lose the writer's node a moment before the standby's, which goes on with that writer.
#[test]
fn a_holder_that_is_cut_off_does_not_report_a_writer_lost_that_goes_on_without_it() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.strike(Fault::Partition(vec![0]));
        s.run(LONG);
        s.write(pipe.writer, 24).unwrap();
        match s.status(pipe.at_holder).writers_lost {
            0 => Ok(()),
            lost => Err(format!("{lost} writers were reported lost")),
        }
    });
}

/// The holder is too busy to hear its verdict at once. The stream is empty, but nothing is wrong with it.
#[test]
fn a_holder_waits_for_a_verdict_that_is_on_its_way() {
    holds_for_every_seed(|seed| {
        let conditions = Conditions { latency: 5 * MS..=5 * MS, ..Default::default() };
        let mut s = Scenario::with(Setup { seed, conditions, ..Setup::plain(5) });
        let pipe = s.shared_pipe();
        let overload = s.strike(Fault::Starve(0, 4 * SECOND));
        s.strike(Fault::PowerLoss(pipe.standby));
        s.run(2 * LONG);
        s.heal(overload);
        s.write(pipe.writer, 24).map_err(|error| format!("the writer got {error:?}"))?;
        reads(&mut s, pipe.elsewhere, 24)
    });
}

/// Only small frames pass between holder and standby, so neither would miss the other by itself.
#[test]
fn a_holder_is_replaced_when_its_users_large_packets_are_stuck() {
    for writes in [true, false] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, 5);
            let pipe = s.shared_pipe();
            s.write(pipe.writer, LARGE).unwrap();
            s.run(SECOND);
            let (from, to) = (vec![0], others(&s, 0));
            s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
            if writes {
                s.write(pipe.writer, LARGE).map_err(|error| format!("the writer got {error:?}"))?;
            }
            reads(&mut s, pipe.elsewhere, LARGE)
        });
    }
}

/// The standby tries the holder as soon as a writer misses an answer. The mesh would find the fault
/// too, but only just before the writer gives the stream up.
#[test]
fn a_holder_is_replaced_well_before_the_deadline_when_a_large_write_is_stuck() {
    for seed in 0..4 {
        let mut s = with_seed(seed, 9);
        let (writer, reader) = s.pipe(7, 0);
        let sharer = s.share(reader, 0);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        assert_eq!(s.move_to(sharer.process, standby), MoveOutcome::Completed);
        let elsewhere = s.other_than(&[0, standby, 7]);
        s.share(reader, elsewhere);
        s.run(2 * SECOND);
        s.write(writer, LARGE).unwrap();
        s.run(SECOND);
        let (from, to) = (vec![0], others(&s, 0));
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        let write = s.start_write(writer, LARGE);
        s.within(2_500 * MS, write).unwrap();
        s.finish();
    }
}

/// Its pinned standby does not take over, so the name's last keeper is the dead node.
#[test]
fn a_fifos_name_is_free_once_the_node_of_all_its_readers_is_lost() {
    let mut s = Scenario::new(5);
    fifo_with_one_reader(&mut s);
    s.strike(Fault::PowerLoss(0));
    // The dead node keeps the name until its lease has run out.
    s.run(11 * SECOND);
    let late = s.spawn(1);
    let opening = s.start(late, fifo(Direction::Read));
    s.within(2 * SECOND, opening).unwrap();
    s.finish();
}

/// Guarantee 1. The inbox has had no time to follow its reader, so the target needs a copy beforehand.
#[test]
fn a_last_reader_gets_its_bytes_though_the_node_that_it_has_just_moved_to_is_cut_off() {
    let faults: [fn(Machine) -> Fault; 3] =
        [Fault::Pause, |it| isolation(it, 5), |it| Fault::Partition(vec![it])];
    for fault in faults {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, 5);
            let (writer, reader, standby) = fifo_with_one_reader(&mut s);
            s.write(writer, 24).unwrap();
            let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
            s.start_move(reader.process, target);
            s.stop_after(frames("commit"));
            (0..seed).for_each(|_| _ = s.step(Micros::MAX));
            s.endure(fault(target), LONG);
            s.run(PROMISED);
            reads(&mut s, reader, 24)
        });
    }
}

/// Without a copy on the target, the reader would get `CutOff`, and its bytes only after the healing.
#[test]
fn a_last_reader_gets_its_bytes_while_the_node_that_it_has_just_moved_to_is_still_cut_off() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        let target = s.other_than(&[0, standby, s.machine_of(writer.process)]);
        s.start_move(reader.process, target);
        s.stop_after(frames("commit"));
        (0..seed).for_each(|_| _ = s.step(Micros::MAX));
        s.strike(isolation(target, 5));
        reads(&mut s, reader, 24)
    });
}

/// The standby notices the fault seconds after the writer. The holder evicts the writer, in a feed
/// that is stuck until the fault is over.
#[test]
fn a_standby_bids_at_once_for_a_writer_that_has_given_the_holder_up() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        let (from, to) = (vec![0], others(&s, 0));
        s.hold(frames("overdue"));
        let cut = s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        let write = s.start_write(pipe.writer, LARGE);
        s.run(2_800 * MS);
        s.release_all();
        s.hold(frames("feed").from(0));
        s.run(2 * SECOND);
        s.heal(cut);
        s.release_all();
        s.result(write).map(drop).map_err(|error| format!("the writer got {error:?}"))
    });
}

/// The holder passes no large packets, and would replace the standby that has noticed so.
#[test]
fn a_writer_finds_a_standby_that_was_changed_during_the_holders_fault() {
    for step in 0..80 {
        let mut s = with_seed(step % 20, 6);
        let pipe = s.shared_pipe();
        s.close(pipe.at_standby).unwrap();
        s.run(SECOND);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        let (from, to) = (vec![0], others(&s, 0));
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        let write = s.start_write(pipe.writer, LARGE);
        s.run(2 * SECOND + step * 15 * MS);
        s.set_duty(standby, Duty::Draining);
        s.result(write).unwrap_or_else(|error| panic!("the writer got {error:?}"));
    }
}

/// Guarantee 1. The reader arrives only after the pause, and asks the node that has given the inbox up.
#[test]
fn a_reader_that_wakes_beside_the_only_copy_gets_its_bytes() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let (writer, reader, standby) = fifo_with_one_reader(&mut s);
        s.write(writer, 24).unwrap();
        s.start_move(reader.process, standby);
        s.stop_before(frames("commit"));
        let pause = s.strike(Fault::Pause(standby));
        s.release_all();
        s.run((4_800 + 100 * seed) * MS);
        s.heal(pause);
        s.run(PROMISED);
        reads(&mut s, reader, 24)
    });
}

/// Guarantee 1. A standby that loses to another stays for the second round, as the old holder does.
#[test]
fn a_second_standby_outlives_the_holder_and_the_standby_that_has_won() {
    let mut s = Scenario::new(6);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    // The holder's reader leaves, so the holder seeds a second standby on another reader's node.
    let second = s.machine_of(pipe.elsewhere.process);
    s.start_close(pipe.at_holder);
    s.stop_after(frames("seed").to(second));
    s.strike(Fault::PowerLoss(0));
    let cut = s.strike(Fault::ArbiterCut(second));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.heal(cut);
    s.run(LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24), "the saved bytes are gone");
}

/// The holder dies just after a swap, while its ledger has two questions.
#[test]
fn a_second_standby_that_loses_during_a_renewal_outlives_the_standby_that_has_won() {
    let mut s = Scenario::with(Setup { zones: vec![0, 0, 1, 0], ..Setup::plain(4) });
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    let sharers = [1, 3].map(|machine| s.share(reader, machine));
    s.run(SECOND);
    assert_eq!(s.mirrors(), [2]);
    s.start_close(reader);
    s.stop_after(frames("handover"));
    let holder = s.holder().0;
    s.hold(frames("fed").to(holder));
    s.run(20 * MS);
    s.strike(Fault::PowerLoss(holder));
    s.release_all();
    let cut = s.strike(Fault::ArbiterCut(2));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::PowerLoss(0));
    s.heal(cut);
    s.run(LONG);
    assert_eq!(s.read(sharers[usize::from(holder == 1)], 64), Ok(24), "the saved bytes are gone");
}

/// Guarantee 1. The inbox cannot follow its only reader, and gives it up.
#[test]
fn a_reading_end_gets_its_bytes_though_the_node_that_it_was_just_passed_to_is_cut_off() {
    let mut s = Scenario::new(5);
    let (sender, receiver) = s.socket_pair(Framing::Messages, 0, 4);
    let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let writer = s.hand_over(End { descriptor: writer.descriptor, ..sender }, 1);
    s.write(writer, 24).unwrap();
    let receiving = s.start_read(receiver, 8);
    s.lose(frames("offer").to(4));
    let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
    let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
    s.result(sending).unwrap();
    s.close(End { descriptor: reader.descriptor, ..sender }).unwrap();
    let cut = s.strike(isolation(4, 5));
    s.release_all();
    s.run(LONG);
    s.heal(cut);
    let read = s.read(End { descriptor: passed[0].descriptor, ..receiver }, 64);
    assert_eq!(read, Ok(24), "the saved bytes are gone");
}

/// Guarantee 14. The message waits for a copy on its receiver's node, but not once that has failed.
#[test]
fn a_message_with_a_reading_end_does_not_wait_for_ever_for_the_copy() {
    for kind in ["offer", "seed", "fed"] {
        for fault in [Fault::PowerLoss(4), Fault::Pause(4), isolation(4, 5)] {
            let mut s = Scenario::new(5);
            let (sender, _) = s.socket_pair(Framing::Messages, 0, 4);
            let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
                panic!("no pipe")
            };
            let writer = s.hand_over(End { descriptor: writer.descriptor, ..sender }, 1);
            s.write(writer, 24).unwrap();
            let sending = s.start_pass(sender, 8, vec![reader.descriptor]);
            let to_the_copy = matches!(kind, "offer" | "seed");
            s.stop_before(if to_the_copy { frames(kind).to(4) } else { frames(kind).from(4) });
            s.strike(fault);
            s.release_all();
            assert!(s.within(PROMISED, sending).is_err(), "before the {kind}");
            assert_eq!(s.read(End { descriptor: reader.descriptor, ..sender }, 64), Ok(24));
            s.finish();
        }
    }
}

/// Guarantee 1. The read cannot wait for the cut to heal, so the copy must be there before the message.
#[test]
fn a_reading_end_that_was_just_passed_gets_its_bytes_during_a_cut() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let target = 2 + seed as usize % 3;
        let (sender, receiver) = s.socket_pair(Framing::Messages, 0, target);
        let Ok(Reply::Pair(reader, writer)) = s.call(sender.process, Request::Pipe) else {
            panic!("no pipe")
        };
        let writer = s.hand_over(End { descriptor: writer.descriptor, ..sender }, 1);
        s.write(writer, 24).unwrap();
        let receiving = s.start_read(receiver, 8);
        s.start_pass(sender, 8, vec![reader.descriptor]);
        s.start_close(End { descriptor: reader.descriptor, ..sender });
        let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
        (0..seed / 3).for_each(|_| _ = s.step(Micros::MAX));
        s.strike(isolation(target, 5));
        let reader = End { descriptor: passed[0].descriptor, ..receiver };
        let read = s.start_read(reader, 24);
        assert_eq!(bytes(s.persist(2 * PROMISED, reader, read)), 24);
        Ok(())
    });
}

/// Guarantee 1. The holder has given the sharer up by the time that it wakes.
#[test]
fn a_sharer_that_was_paused_gets_the_bytes_that_the_last_other_sharer_left() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(SECOND);
    s.endure(Fault::Pause(s.machine_of(pipe.elsewhere.process)), 4_200 * MS);
    s.run(500 * MS);
    s.strike(Fault::PowerLoss(0));
    s.run(LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24), "the saved bytes are gone");
}

/// A writer in a message misses a swap, loses the old holder, and guesses at an election that never
/// was. Whoever reads the message later must not be given that guess.
#[test]
fn a_message_is_not_readdressed_to_a_standby() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let away = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
    let Ok(Reply::Pair(taker, carrier)) = s.call(pipe.writer.process, Request::Pipe) else {
        panic!("no pipe")
    };
    let taker = s.hand_over(End { descriptor: taker.descriptor, ..pipe.writer }, away);
    let carrier = End { descriptor: carrier.descriptor, ..pipe.writer };
    let passing = s.start_pass(carrier, 8, vec![pipe.writer.descriptor]);
    s.result(passing).unwrap();
    s.run(SECOND);
    ["moved", "ask", "found", "redirect"].into_iter().for_each(|it| s.lose(frames(it).to(away)));
    s.close(pipe.at_holder).unwrap();
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(0));
    s.stop_before(frames("attach").from(away).to(pipe.standby));
    s.run(1_200 * MS);
    s.release_all();
    s.run(PROMPT);
    s.close(pipe.at_standby).unwrap();
    s.run(PROMISED);
    let receiving = s.start_read(taker, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(receiving) else { panic!("no message") };
    assert_eq!(s.write(End { descriptor: passed[0].descriptor, ..taker }, 8), Ok(()));
}

/// Guarantee 8. The standby takes the new holder's win for a standby's, and stays for a second round
/// that the holder would never ask for.
#[test]
fn a_standby_that_has_missed_a_swap_does_not_go_on_beside_the_new_holder() {
    let mut s = Scenario::with(Setup { zones: vec![0, 0, 1, 0], ..Setup::plain(4) });
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 24).unwrap();
    let sharers = [1, 3].map(|machine| s.share(reader, machine));
    s.run(SECOND);
    assert_eq!(s.mirrors(), [2]);
    s.lose(frames("swapped"));
    s.start_close(reader);
    s.stop_after(frames("handover"));
    let [reader, stranded] = if s.holder().0 == 1 { sharers } else { [sharers[1], sharers[0]] };
    s.strike(division(&[2, s.machine_of(stranded.process)], 4));
    let late = s.strike(Fault::ArbiterCut(2));
    s.stop_on(Mark::HolderWon);
    s.heal(late);
    assert_eq!(s.read(reader, 64), Ok(24));
    s.run(2 * LONG);
    assert_eq!(s.read(stranded, 64), Err(CallError::CutOff));
}

/// Guarantee 13. Neither the reader nor its duplicate has left the holder's node, at whichever step
/// of the duplicate's seating the cut begins.
#[test]
fn a_reader_that_is_being_duplicated_needs_no_verdict() {
    for is_shared in [false, true] {
        for steps in 0..20 {
            let mut s = Scenario::new(5);
            let (writer, reader) = s.pipe(1, 0);
            let duplicate = Request::Duplicate(reader.descriptor);
            if is_shared {
                s.call(reader.process, duplicate.clone()).unwrap();
            }
            s.write(writer, 24).unwrap();
            s.run(SECOND);
            s.start(reader.process, duplicate);
            (0..steps).for_each(|_| _ = s.step(Micros::MAX));
            s.strike(Fault::Partition(vec![0]));
            let read = s.start_read(reader, 64);
            s.run(PROMISED);
            let got = s.poll(read).cloned().map(|it| it.map(drop));
            assert_eq!(got, Some(Ok(())), "after {steps} steps, shared before: {is_shared}");
        }
    }
}

/// The standby has missed its dismissal, and learns that its question is too old only after the move.
#[test]
fn an_old_standby_makes_no_salvage_beside_the_living_inbox() {
    let mut s = Scenario::new(5);
    let (writer, reader, standby) = fifo_with_one_reader(&mut s);
    let other = s.share(reader, s.other_than(&[0, standby]));
    s.run(SECOND);
    s.write(writer, 24).unwrap();
    s.run(100 * MS);
    let pause = s.strike(Fault::Pause(standby));
    s.run(5 * SECOND);
    s.close(other).unwrap();
    s.run(SECOND);
    let outage = s.strike(Fault::ArbiterDown);
    s.run(2 * SECOND);
    s.heal(pause);
    assert_eq!(s.move_to(reader.process, standby), MoveOutcome::Completed);
    s.run(SECOND);
    s.strike(Fault::ErasPass(4));
    s.heal(outage);
    let end = s.now() + PROMISED;
    while s.step(end) {
        assert_eq!(s.node(standby).inboxes().len(), 1, "there is a salvage");
    }
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}
