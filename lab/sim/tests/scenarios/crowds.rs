//! An inbox with a crowd stays where it is, and only its standby follows the readers.

use crate::support::*;

/// A pipe that is held on machine 0, with a writer on machine 1 and forty readers on machines 2 to 5.
/// The last reader on machine 0 is returned first.
fn crowded_pipe(s: &mut Scenario) -> (End, Vec<End>) {
    let (writer, first) = s.pipe(1, 0);
    let readers = [first].into_iter().chain((0..40).map(|at| s.share(first, 2 + at % 4))).collect();
    s.run(2 * SECOND);
    (writer, readers)
}

#[test]
fn a_crowd_does_not_attach_again_when_the_holders_last_reader_leaves() {
    let mut s = lossless(6);
    let (writer, readers) = crowded_pipe(&mut s);
    let before = s.delivered(frames("attach"));
    assert_eq!(s.move_to(readers[0].process, 2), MoveOutcome::Completed);
    let write = s.start_write(writer, 8);
    s.within(PROMPT, write).unwrap();
    s.run(SECOND);
    assert_eq!((s.holder().0, s.delivered(frames("attach")) - before), (0, 1));
    s.strike(Fault::PowerLoss(0));
    assert_eq!(s.read(readers[1], 8), Ok(8));
    s.finish();
}

#[test]
fn a_write_is_not_saved_by_a_standby_whose_reader_has_left() {
    let mut s = limited(6, Limits { crowd: 2, ..Limits::default() });
    let pipe = s.shared_pipe();
    s.close(pipe.at_holder).unwrap();
    s.run(SECOND);
    let last = s.machine_of(pipe.elsewhere.process);
    s.hold(frames("log-append"));
    s.hold(frames("offer"));
    s.hold(frames("attach"));
    let write = s.start_write(pipe.writer, 8);
    s.run(PROMPT);
    s.start_move(pipe.at_standby.process, last);
    s.until("it has moved", |s| s.machine_of(pipe.at_standby.process) == last);
    s.release(frames("log-append"));
    s.assert_waits(PROMPT, write);
    s.release_all();
    s.within(PROMPT, write).unwrap();
    s.finish();
}

#[test]
fn a_crowd_goes_on_beside_its_readers_when_its_holder_is_cut_off_with_the_writers() {
    let mut s = Scenario::new(6);
    let (writer, readers) = crowded_pipe(&mut s);
    s.close(readers[0]).unwrap();
    s.write(writer, 8).unwrap();
    s.run(SECOND);
    s.strike(division(&[0, 1], 6));
    assert_eq!(s.read(readers[1], 8), Ok(8));
    s.finish();
}

#[test]
fn a_write_does_not_wait_for_a_reader_that_is_sealed() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    s.start_read(pipe.elsewhere, 8);
    s.run(PROMPT);
    let read = s.start_read(pipe.at_holder, 8);
    let target = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
    s.start_move(pipe.elsewhere.process, target);
    s.stop_before(frames("prepared"));
    s.run(5 * MS);
    s.start_write(pipe.writer, 8);
    s.within(10 * MS, read).unwrap();
    s.release_all();
    s.finish();
}

#[test]
fn a_write_does_not_wake_frozen_readers_one_after_another() {
    let mut s = lossless(6);
    let (writer, readers) = crowded_pipe(&mut s);
    readers[1..].iter().for_each(|&reader| _ = s.start_read(reader, 8));
    s.run(PROMPT);
    let read = s.start_read(readers[0], 8);
    s.hold(frames("ready"));
    readers[1..].iter().for_each(|reader| _ = s.start_move(reader.process, 1));
    s.run(PROMPT);
    s.start_write(writer, 8);
    s.within(PROMPT, read).unwrap();
    assert_eq!(s.delivered(frames("wake")), 0);
    s.release_all();
    s.finish();
}

#[test]
fn a_write_that_reached_no_readers_node_is_refused_though_a_closing_reader_had_claimed_it() {
    let mut s = limited(6, Limits { crowd: 2, ..Limits::default() });
    let pipe = s.shared_pipe();
    let other = s.share(pipe.at_standby, pipe.standby);
    s.close(pipe.at_holder).unwrap();
    s.close(pipe.elsewhere).unwrap();
    s.run(SECOND);
    let (holder, standby) = (s.holder().0, s.machine_of(other.process));
    assert_ne!(holder, standby);
    s.hold(all_frames(holder, standby));
    let write = s.start_write(pipe.writer, 8);
    s.run(PROMPT);
    s.start_read(other, 8);
    s.start(other.process, Request::Exit);
    s.start_close(pipe.at_standby);
    s.run(PROMPT);
    s.release_all();
    assert_eq!(s.result(write), Err(CallError::BrokenPipe));
    s.finish();
}
