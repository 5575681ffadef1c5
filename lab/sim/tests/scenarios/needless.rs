//! An election that no fault has made necessary costs time, and no end.

use crate::support::*;

/// The nominee's snapshot is held up for longer than a stream may wait in silence after a fault.
#[test]
fn a_writer_outlasts_a_nominee_whose_heir_is_slow() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.hold(frames(Frames::ANY).to(0));
    s.hold(frames("seed"));
    s.stop_on(Mark::StandbyWon);
    let write = s.start_write(pipe.writer, 8);
    s.assert_waits(2 * LONG, write);
    s.release_all();
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(32));
    s.finish();
}

/// No verdict has parted the copies, so the ends that were told to try again go on, the readers too.
#[test]
fn a_reader_that_has_waited_at_the_standby_goes_on_when_the_copies_meet_again() {
    for fault in [Fault::Pause(0), isolation(0, 5)] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.strike(Fault::ArbiterDown);
        s.endure(fault, LONG);
        s.run(PROMISED);
        s.write(pipe.writer, 8).unwrap();
        s.close(pipe.writer).unwrap();
        assert_eq!(s.drain(pipe.elsewhere), "32 bytes, end");
        s.finish();
    }
}

/// The opener moves before it is answered. The standby has only its first attach, from a node that would
/// forget it once it had been answered elsewhere.
#[test]
fn an_opener_that_has_moved_is_answered_only_once_the_standby_knows_where() {
    let mut s = lossless(5);
    let open = Request::OpenFifo { name: "jobs".into(), end: Direction::Read };
    s.open(0, open.clone());
    s.run(SECOND);
    let standby = s.mirrors()[0];
    let source = s.other_than(&[0, standby]);
    let target = s.other_than(&[0, standby, source]);
    let opener = s.spawn(source);
    let opening = s.start(opener, open);
    s.stop_before(frames("fed"));
    s.hold(frames("feed"));
    s.start_move(opener, target);
    s.stop_after(frames("attach").from(target).to(0));
    s.release(frames("fed"));
    s.assert_waits(PROMPT, opening);
    s.release_all();
    s.opened(opener, opening);
    s.finish();
}

/// The standby fails along with the nodes that the holder would ask first to replace it. The writer's node
/// could take the copy all along, so the stream has no reason to say that it waits.
#[test]
fn a_sent_write_outlasts_the_loss_of_the_standby_and_of_the_first_candidates() {
    for machines in [8, 24, 40] {
        let mut s = Scenario::new(machines);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        (2..machines).for_each(|machine| _ = s.strike(Fault::PowerLoss(machine)));
        let write = s.start_write(pipe.writer, 8);
        s.within(PROMISED, write).unwrap();
        assert_eq!(s.read(pipe.at_holder, 64), Ok(32));
    }
}
