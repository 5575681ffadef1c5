//! Calls on a node that reaches no other.

use crate::support::*;

#[test]
fn a_duplicate_is_refused_in_time_and_its_original_reads_on() {
    for (machines, writer_on, delay) in
        [(3, 0, 0), (3, 1, 0), (2, 1, 0), (8, 0, 0), (8, 0, 2 * LONG)]
    {
        let mut s = Scenario::new(machines);
        let (writer, reader) = s.pipe(writer_on, 1);
        s.write(writer, 24).unwrap();
        let cut = s.strike(isolation(1, machines));
        s.run(delay);
        for _ in 0..2 {
            let duplicate = s.start(reader.process, Request::Duplicate(reader.descriptor));
            assert_eq!(s.within(PROMISED, duplicate), Err(CallError::NoSecondNode));
        }
        assert_eq!(s.read(reader, 8), Ok(8));
        s.heal(cut);
        s.run(PROMISED);
        let sharer = s.share(reader, 0);
        assert_eq!(s.read(sharer, 64), Ok(16));
        s.finish();
    }
}

#[test]
fn none_is_refused_for_a_recent_loss_while_a_node_answers() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(1, 1);
    let cut = s.strike(isolation(1, 2));
    s.start_write(writer, 24);
    s.run(LONG);
    s.lose(frames("mirror-ticket"));
    s.heal(cut);
    s.run(2 * SECOND);
    let duplicate = s.start(reader.process, Request::Duplicate(reader.descriptor));
    s.assert_waits(PROMPT, duplicate);
    s.release_and_reset();
    s.within(PROMISED, duplicate).unwrap();
    s.finish();
}

/// An open defect, asserted to fail: the reader may have had the bytes, so the write cannot be taken back.
#[test]
#[should_panic(expected = "the write waits in silence")]
fn a_write_between_two_of_its_processes_ends_in_time() {
    let mut s = Scenario::new(3);
    let (writer, _) = s.pipe(1, 1);
    s.strike(isolation(1, 3));
    let write = s.start_write(writer, 24);
    s.run(PROMISED);
    assert!(s.poll(write).is_some(), "the write waits in silence");
}

/// Its node sees just what it does in the test above, so that write must not end by losing its writer.
#[test]
fn such_a_pipe_outlasts_a_reboot_of_the_only_other_machine() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(1, 1);
    let reboot = s.strike(Fault::PowerLoss(0));
    let write = s.start_write(writer, 24);
    s.run(4 * LONG);
    s.heal(reboot);
    s.within(PROMISED, write).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24 bytes, end");
    s.finish();
}

#[test]
fn one_with_a_timeout_does_and_so_does_a_close_behind_it() {
    for (machines, delay, timeout) in
        [(2, 0, 1), (3, 0, 1), (3, 0, 20), (8, 0, 1), (8, 2 * LONG, 1)]
    {
        let mut s = Scenario::new(machines);
        let (writer, reader) = s.pipe(1, 1);
        s.write(writer, 8).unwrap();
        let cut = s.strike(isolation(1, machines));
        s.run(delay);
        let request = s.write_request(writer, 24);
        let write = s.start_timed(writer.process, request, Some(timeout * SECOND));
        let close = (machines == 3).then(|| s.start_close(writer));
        let due = PROMISED.max(timeout * SECOND + SECOND / 2);
        assert_eq!(s.within(due, write), Err(CallError::Unknown));
        assert!(close.is_none_or(|close| s.within(PROMPT, close) == Err(CallError::Unknown)));
        let read = if close.is_some() { "32 bytes, end" } else { "32 bytes, WriterLost, end" };
        assert_eq!(s.drain(reader), read);
        s.heal(cut);
        s.finish();
    }
}

/// From seed 810000986. The write's move is called off, and the nodes had lost each other a little earlier.
#[test]
fn but_not_in_a_brief_cut() {
    let mut s = Scenario::new(2);
    let (other, _) = s.pipe(0, 1);
    s.write(other, 8).unwrap();
    s.endure(isolation(1, 2), PROMISED);
    s.run(SECOND);
    let process = s.spawn(1);
    let (writer, _) = crate::quotas::pipe_in(&mut s, process).unwrap();
    s.lose(frames("offer"));
    let request = s.write_request(writer, 24);
    let write = s.start_timed(process, request, Some(MS));
    s.run(10 * MS);
    s.start_move(process, 0);
    s.stop_after(frames("seal"));
    s.endure(isolation(1, 2), 1_400 * MS);
    s.release_and_reset();
    assert!(s.result(write).is_ok());
}

/// A node has 32 buddies, so among 80 most companions are none.
#[test]
fn a_write_finds_the_one_node_that_is_cut_off_with_its_own() {
    for (zones, companion, is_known) in [
        (3, 20, true),
        (3, 41, true),
        (8, 62, true),
        (3, 20, false),
        (8, 62, false),
        (1, 79, false),
    ] {
        let zones = (0..80).map(|machine| machine % zones).collect();
        let mut s = Scenario::with(Setup { zones, ..Setup::plain(80) });
        let (writer, reader) = s.pipe(1, 1);
        if is_known {
            s.pipe(1, companion);
        }
        s.run(2 * SECOND);
        s.strike(Fault::Partition(vec![1, companion]));
        let write = s.start_write(writer, 24);
        // One with which it has had no dealings is found by a turn of the roster.
        s.within(if is_known { PROMISED } else { 3 * PROMISED }, write).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24));
    }
}

/// From seed 1014002907. The sweep that found it alone is not yet a second old, and a mirror has answered since.
#[test]
fn no_duplicate_is_refused_once_a_mirror_has_come() {
    for pause in (0..10).map(|step| LONG + step * 100 * MS) {
        let mut s = Scenario::new(4);
        let (writer, _) = s.pipe(0, 0);
        let (other, _) = s.pipe(0, 1);
        s.write(other, 8).unwrap();
        s.strike(Fault::PowerLoss(1));
        s.strike(Fault::PowerLoss(2));
        let stop = s.strike(Fault::Pause(3));
        let write = s.start_write(writer, 8);
        s.run(pause);
        s.heal(stop);
        s.within(PROMISED, write).unwrap();
        s.call(writer.process, Request::Duplicate(writer.descriptor)).unwrap();
    }
}
