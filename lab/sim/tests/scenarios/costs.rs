//! What the common operations cost, in frames and in trips of one way. Each trip takes a millisecond.

use std::collections::BTreeMap;

use driftline_core::Overlap;

use crate::support::*;

/// The frames that follow from `act` within a tick, but for heartbeats, and how many trips it took.
fn cost(s: &mut Scenario, act: impl FnOnce(&mut Scenario)) -> (String, Micros) {
    s.run(3 * SECOND);
    let (seen, began) = (s.log.len(), s.now());
    act(s);
    let trips = (s.now() - began) / MS;
    s.run(300 * MS);
    let mut counts = BTreeMap::<_, usize>::new();
    for notice in &s.log[seen..] {
        if let Notice::Delivered { kind, .. } = *notice
            && !["ping", "pong"].contains(&kind)
        {
            *counts.entry(kind).or_default() += 1;
        }
    }
    let counts = counts.iter().map(|(kind, count)| format!("{count} {kind}"));
    (counts.collect::<Vec<_>>().join(", "), trips)
}

#[test]
fn a_write_to_a_pipe_with_several_readers() {
    let mut s = Scenario::new(8);
    let (writer, first) = s.pipe(0, 1);
    let readers = [2, 3, 4].map(|on| s.share(first, on));
    let mut read = s.start_read(readers[2], 64);
    let cost = cost(&mut s, |s| {
        for _ in 0..10 {
            s.start_write(writer, 8);
            s.result(read).unwrap();
            read = s.start_read(readers[2], 64);
        }
    });
    // One more feed takes the last confirmation to the standby, on a tick.
    let frames = "10 claim, 10 confirm, 11 fed, 11 feed, 10 granted, 10 receipt, 10 wake, 10 watch, 10 write";
    assert_eq!(cost, (frames.into(), 60));
}

#[test]
fn a_move_of_a_process_with_a_socket() {
    let mut s = Scenario::new(8);
    s.set_overlaps(&[Overlap::Seal]);
    let (stage, _) = s.socket_pair(Framing::Bytes, 1, 0);
    s.start_read(stage, 64);
    let (frames, _) = cost(&mut s, |s| _ = s.move_to(stage.process, 2));
    let stream =
        "2 attach, 2 attached, 1 commit, 1 end-prepared, 1 floors, 1 inbox-prepared, 1 moved";
    assert_eq!(
        frames,
        format!("{stream}, 1 prepared, 1 reserve, 1 seal, 1 settled, 1 state, 1 ticket")
    );
}

#[test]
fn a_wake_that_is_answered_leaves_no_tick_behind() {
    let mut s = Scenario::new(8);
    let (writer, first) = s.pipe(0, 1);
    let readers = [2, 3, 4].map(|on| s.share(first, on));
    let reads = readers.map(|reader| s.start_read(reader, 64));
    s.run(3 * SECOND);
    s.write(writer, 8).unwrap();
    s.until("a read returns", |s| reads.iter().any(|&read| s.poll(read).is_some()));
    let feeds = s.delivered(frames("feed"));
    // A tick would feed the standby the reader's confirmation.
    s.run(100 * MS);
    assert_eq!(s.delivered(frames("feed")), feeds);
}

#[test]
fn a_write_waits_for_one_silent_reader_at_most() {
    let mut s = lossless(8);
    let (writer, first) = s.pipe(0, 1);
    for on in 2..8 {
        let reader = s.share(first, on);
        s.start_read(reader, 64);
    }
    s.run(3 * SECOND);
    s.lose(frames("wake"));
    let write = s.start_write(writer, 8);
    s.within(40 * MS, write).unwrap();
    s.release_and_reset();
    s.finish();
}

#[test]
fn a_busy_writer_waits_for_no_claim() {
    let mut s = Scenario::new(8);
    let (writer, first) = s.pipe(0, 1);
    let readers = [2, 3, 4, 5].map(|on| s.share(first, on));
    let mut reads = readers.map(|reader| s.start_read(reader, 8));
    let (_, trips) = cost(&mut s, |s| {
        for _ in 0..50 {
            s.write(writer, 8).unwrap();
            for (read, reader) in reads.iter_mut().zip(readers) {
                if s.poll(*read).is_some() {
                    *read = s.start_read(reader, 8);
                }
            }
        }
    });
    assert_eq!(trips, 50 * 4 + 2);
}
