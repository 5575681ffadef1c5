//! A half-close looks like a shutdown, and leaves each side able to hear of the other's loss.

use crate::support::*;

/// Both sides have then moved.
fn half_closed(direction: Direction) -> (Scenario, End, End) {
    let mut s = Scenario::new(4);
    let (one, other) = s.socket_pair(Framing::Bytes, 0, 1);
    s.write(one, 8).unwrap();
    for end in [one, other] {
        s.call(end.process, Request::HalfClose(end.descriptor, direction)).unwrap();
    }
    assert_eq!(s.move_to(one.process, 2), MoveOutcome::Completed);
    assert_eq!(s.move_to(other.process, 3), MoveOutcome::Completed);
    s.run(PROMPT);
    (s, one, other)
}

#[test]
fn a_loss_is_heard_of_after_both_sides_have_half_closed() {
    for direction in [Direction::Read, Direction::Write] {
        let (mut s, one, other) = half_closed(direction);
        assert_eq!(s.write(one, 8), Err(CallError::BrokenPipe));
        assert_eq!(s.status(one).is_half_closed, direction == Direction::Read);
        assert!(!s.status(one).shows_loss());
        s.strike(Fault::Kill(other.process));
        s.run(10 * SECOND);
        assert!(s.status(one).writing_lost);
    }
}

#[test]
fn the_end_follows_the_bytes_and_a_later_close_is_clean() {
    let (mut s, one, other) = half_closed(Direction::Write);
    assert_eq!([s.read(other, 64), s.read(other, 64), s.read(one, 64)], [Ok(8), Ok(0), Ok(0)]);
    let copy = s.call(one.process, Request::Duplicate(one.descriptor));
    assert_eq!(copy, Err(CallError::BadDescriptor(one.descriptor)));
    s.close(other).unwrap();
    s.run(PROMPT);
    let status = s.status(one);
    assert!(status.broken && !status.is_half_closed && !status.shows_loss());
}

#[test]
fn a_write_that_waits_for_room_fails_when_its_reader_half_closes() {
    let mut s = Scenario::new(2);
    let (writer, reader) = s.pipe(0, 1);
    let writes = Vec::from_iter((0..8).map(|_| s.start_write(writer, 1 << 20)));
    s.run(PROMPT);
    let waiting = writes.into_iter().find(|&it| s.poll(it).is_none()).unwrap();
    s.call(reader.process, Request::HalfClose(reader.descriptor, Direction::Read)).unwrap();
    assert_eq!(s.result(waiting), Err(CallError::BrokenPipe));
}

/// The other side has closed after `reads` of the writer's eight bytes. The writer's inbox is the first to say so.
fn closed_after(reads: u32, is_shared: bool) -> (Scenario, End) {
    let mut s = Scenario::new(4);
    let (one, mut other) = s.socket_pair(Framing::Bytes, 0, 1);
    if is_shared {
        let sharer = s.share(other, 2);
        s.close(std::mem::replace(&mut other, sharer)).unwrap();
    }
    s.write(one, 8).unwrap();
    s.call(one.process, Request::HalfClose(one.descriptor, Direction::Write)).unwrap();
    assert_eq!(s.read(other, reads), Ok(reads as usize));
    s.close(other).unwrap();
    assert_eq!(s.read(one, 64), Ok(0));
    s.run(PROMPT);
    (s, one)
}

#[test]
fn a_writer_learns_whether_its_reader_has_closed_with_bytes_unread() {
    for (reads, is_shared) in [(7, false), (7, true), (8, false), (8, true)] {
        let (mut s, one) = closed_after(reads, is_shared);
        assert_eq!(s.move_to(one.process, 3), MoveOutcome::Completed);
        let status = s.status(one);
        assert!(status.broken && !status.shows_loss());
        assert_eq!(status.is_left_unread, reads < 8);
    }
}

#[test]
fn a_poll_at_the_end_of_a_socket_asks_the_inbox_that_has_its_writes() {
    let mut s = Scenario::new(2);
    let (one, other) = s.socket_pair(Framing::Bytes, 0, 1);
    s.write(one, 8).unwrap();
    s.call(other.process, Request::Shutdown(other.descriptor, Direction::Write)).unwrap();
    assert_eq!(s.read(one, 64), Ok(0));
    let poll = |s: &mut Scenario| {
        let wait = Request::Wait(vec![(one.descriptor, Interest::Broken)]);
        let call = s.start_timed(one.process, wait, Some(0));
        s.result(call)
    };
    assert_eq!(poll(&mut s), Err(CallError::WouldBlock));
    assert!(!s.status(one).asks_if_broken);

    s.hold(frames("receipt"));
    s.close(other).unwrap();
    assert_eq!(poll(&mut s), Err(CallError::WouldBlock));
    assert!(s.status(one).asks_if_broken);
    s.release_all();
    assert!(poll(&mut s).is_ok() && s.status(one).is_left_unread);
}
