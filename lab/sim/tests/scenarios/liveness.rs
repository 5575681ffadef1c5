//! Every loss is reported on both sides, in time, and slowness is no loss.

use crate::support::*;

/// An idle pipe from machine 0 to machine 1, with both ends waiting to hear of a loss.
fn idle_pipe() -> (Scenario, [End; 2], [CallId; 2]) {
    let mut s = Scenario::new(4);
    let ends: [End; 2] = s.pipe(0, 1).into();
    let losses = ends.map(|end| s.watch_for_loss(end));
    s.run(3 * SECOND);
    (s, ends, losses)
}

#[track_caller]
fn assert_told(s: &mut Scenario, losses: &[CallId]) {
    let limit = s.now() + PROMISED;
    for &loss in losses {
        s.within(limit - s.now(), loss).unwrap();
    }
}

#[test]
fn a_one_way_cut_is_reported_on_both_sides_in_time() {
    for (from, to, is_deaf) in [(0, 1, false), (1, 0, false), (0, 1, true), (1, 0, true)] {
        let (mut s, _, losses) = idle_pipe();
        // Either the one end is not heard by anybody, or the other hears nobody.
        let others = |of| (0..4).filter(|&it| it != of).collect();
        let (from, to) = if is_deaf { (others(to), vec![to]) } else { (vec![from], others(from)) };
        s.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        // A link that gets no acknowledgements stalls, so neither side may count on being told.
        s.hold(frames("evicted"));
        s.hold(frames("abandon"));
        assert_told(&mut s, &losses);
        s.finish();
    }
}

#[test]
fn a_cut_with_a_way_round_delays_a_write_by_two_seconds_at_most() {
    for traffic in [Traffic::All, Traffic::Links, Traffic::Large] {
        for (from, to, one_way) in [(0, 1, true), (1, 0, true), (0, 1, false)] {
            let (mut s, [writer, reader], losses) = idle_pipe();
            s.strike(Fault::Cut { from: vec![from], to: vec![to], one_way, traffic });
            let write = s.start_write(writer, 4_000);
            s.within(2 * SECOND, write).unwrap();
            assert_eq!(s.read(reader, 4_000), Ok(4_000));
            s.strike(Fault::BreakLink(0, 1));
            s.run(LONG);
            assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
            s.finish();
        }
    }
}

#[test]
fn heartbeats_do_not_vouch_across_a_broken_link() {
    for (a, b) in [(0, 1), (1, 0)] {
        let (mut s, _, losses) = idle_pipe();
        let (from, to) = (vec![0], vec![1, 2, 3]);
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Links });
        s.break_link(a, b);
        s.stop_on(Mark::LinkReset);
        assert_told(&mut s, &losses);
        s.finish();
    }
}

/// The source lives and is heard, but cannot learn whether it still has the process.
#[test]
fn heartbeats_do_not_vouch_for_a_sealed_process() {
    for (mover, peer) in [(0, 1), (1, 0)] {
        let (mut s, ends, losses) = idle_pipe();
        s.start_move(ends[mover].process, 2);
        s.stop_before(frames("seal"));
        s.strike(Fault::PowerLoss(2));
        s.strike(Fault::ArbiterDown);
        assert_told(&mut s, &[losses[peer]]);
        s.finish();
    }
}

#[test]
fn heartbeats_do_not_vouch_for_a_process_that_has_died() {
    for (victim, peer) in [(0, 1), (1, 0)] {
        let (mut s, ends, losses) = idle_pipe();
        s.strike(Fault::Kill(ends[victim].process));
        assert_told(&mut s, &[losses[peer]]);
        s.finish();
    }
}

#[test]
fn moving_does_not_restart_the_deadline() {
    for (mover, peer) in [(0, 1), (1, 0)] {
        let (mut s, ends, losses) = idle_pipe();
        s.strike(Fault::PowerLoss(peer));
        let limit = s.now() + PROMISED;
        s.run(2 * SECOND);
        for target in [2, 3].into_iter().cycle().take(6) {
            s.start_move(ends[mover].process, target);
            s.run(400 * MS);
        }
        assert_ne!(s.machine_of(ends[mover].process), mover);
        s.within(limit - s.now(), losses[mover]).unwrap();
        s.finish();
    }
}

/// The writer moves, and its attach then sits in the queue of the reader's node for 8 s.
fn attach_behind_a_queue() -> (Scenario, [End; 2], [CallId; 2]) {
    let (mut s, ends, losses) = idle_pipe();
    s.hold(frames("attach"));
    s.start_move(ends[0].process, 2);
    s.run_busy(1, 8 * SECOND);
    (s, ends, losses)
}

#[test]
fn a_busy_node_is_not_taken_for_a_dead_one() {
    let (mut s, [writer, reader], losses) = attach_behind_a_queue();
    s.release_all();
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
}

/// The reader's node has never heard of the writer's new one, and only that one knows it is slow.
#[test]
fn a_seat_waits_for_an_attach_from_a_busy_stranger() {
    let (mut s, [writer, reader], losses) = idle_pipe();
    s.hold(frames("attach"));
    s.start_move(writer.process, 2);
    s.run_busy(2, 8 * SECOND);
    s.release_all();
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
}

#[test]
fn a_busy_stranger_that_dies_is_reported_in_time() {
    let (mut s, ends, losses) = idle_pipe();
    s.hold(frames("attach"));
    s.start_move(ends[0].process, 2);
    s.run_busy(2, 8 * SECOND);
    s.strike(Fault::PowerLoss(2));
    assert_told(&mut s, &losses[1..]);
}

/// Every node would dial every shard, just when none has the time.
#[test]
fn a_slow_attach_does_not_trouble_the_directory() {
    for mover in [0, 1] {
        let (mut s, ends, _) = idle_pipe();
        s.hold(frames("attach"));
        s.start_move(ends[mover].process, 2);
        s.run(3_600 * MS);
        assert_eq!(s.delivered(frames("publish")) + s.delivered(frames("lookup")), 0);
    }
}

#[test]
fn an_idle_writer_does_not_look_for_an_inbox_that_died_with_its_node() {
    for death in [Fault::Crash(1), Fault::PowerLoss(1)] {
        let (mut s, _, losses) = idle_pipe();
        s.strike(death);
        assert_told(&mut s, &losses[..1]);
        assert_eq!(s.marks().count(Mark::DirectoryLookup), 0);
    }
}

/// It runs for a moment every 1.2 s, so its heartbeats are always overdue.
#[test]
fn a_starved_node_keeps_its_streams_and_is_not_chased() {
    let (mut s, [writer, reader], losses) = idle_pipe();
    let starve = |s: &mut Scenario, turns| {
        for _ in 0..turns {
            s.endure(Fault::Pause(1), 1200 * MS);
            s.run(MS);
        }
    };
    starve(&mut s, 3);
    let chases = s.delivered(frames(Frames::ANY));
    starve(&mut s, 20);
    assert_eq!(s.delivered(frames(Frames::ANY)), chases);
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
}

#[test]
fn a_starved_source_takes_back_a_move_whose_seal_is_slow() {
    let (mut s, [writer, reader], losses) = idle_pipe();
    s.hold(frames("seal"));
    s.start_move(writer.process, 2);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    for _ in 0..12 {
        s.endure(Fault::Pause(0), 600 * MS);
        s.run(20 * MS);
    }
    s.release_all();
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
}

/// Its source is behind, and no word of the move or from the arbiter gets through for 7 s.
fn move_that_crawls(mover: usize) -> (Scenario, [End; 2], [CallId; 2]) {
    let (mut s, ends, losses) = idle_pipe();
    s.strike(Fault::ArbiterMute);
    s.hold(frames("prepared"));
    s.start_move(ends[mover].process, 2);
    s.run_busy(mover, 7 * SECOND);
    (s, ends, losses)
}

#[test]
fn streams_wait_for_a_move_that_crawls() {
    for mover in [0, 1] {
        let (mut s, [writer, reader], losses) = move_that_crawls(mover);
        s.release_all();
        s.run_busy(mover, 2 * SECOND);
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
        assert!(losses.iter().all(|&loss| s.poll(loss).is_none()));
    }
}

#[test]
fn a_crawling_move_whose_nodes_die_is_reported_in_time() {
    for mover in [0, 1] {
        let (mut s, _, losses) = move_that_crawls(mover);
        s.strike(Fault::PowerLoss(mover));
        s.strike(Fault::PowerLoss(2));
        assert_told(&mut s, &[losses[1 - mover]]);
    }
}

/// The source lives on, behind and in doubt. Nobody is to wait for it once its target is gone.
#[test]
fn a_crawling_move_whose_target_dies_is_reported_in_time() {
    for (mover, restarts) in [(0, false), (1, false), (1, true)] {
        let (mut s, _, losses) = move_that_crawls(mover);
        let death = s.strike(Fault::Crash(2));
        s.run_busy(mover, 3 * SECOND);
        if restarts {
            s.heal(death);
        }
        s.run_busy(mover, PROMISED - 3 * SECOND);
        assert!(s.poll(losses[1 - mover]).is_some(), "{mover} moved; restarts: {restarts}");
    }
}

/// The inbox leaves while its writer is sealed, and the word that the writer has left is slow to follow.
#[test]
fn an_inbox_does_not_wait_on_a_busy_node_for_a_writer_that_it_has_never_heard() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    let loss = s.watch_for_loss(reader);
    s.strike(Fault::ArbiterMute);
    s.hold(frames("seal").to(2));
    s.hold(frames("seal").to(1));
    s.start_move(reader.process, 1);
    s.run(PROMPT / 4);
    s.start_move(writer.process, 2);
    s.run(PROMPT / 4);
    s.release(frames("seal").to(1));
    s.hold(frames("left"));
    s.run(PROMPT);
    s.strike(Fault::Crash(2));
    s.run_busy(0, PROMISED);
    assert!(s.poll(loss).is_some());
}

#[test]
fn a_busy_node_that_dies_is_reported_in_time() {
    let (mut s, _, losses) = attach_behind_a_queue();
    s.strike(Fault::PowerLoss(1));
    assert_told(&mut s, &losses[..1]);
}
