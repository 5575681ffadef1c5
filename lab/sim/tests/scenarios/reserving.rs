//! Room that is set aside for a writer: what fits in it is saved without waiting for the reader.

use driftline_core::Interest;

use crate::support::*;

const WINDOW: usize = 4096;

fn pipe_with(limits: Limits) -> (Scenario, End, End) {
    let mut s = limited(3, Limits { window_bytes: WINDOW as u64, window_growth: 1, ..limits });
    let (writer, reader) = s.pipe(0, 1);
    (s, writer, reader)
}

fn ask(s: &mut Scenario, end: End, max: u32) -> usize {
    match s.call(end.process, Request::Reserve { to: end.descriptor, max }) {
        Ok(Reply::Reserved(bytes)) => bytes as usize,
        other => panic!("{other:?}"),
    }
}

/// The first call only makes the writer ask its inbox.
fn reserve(s: &mut Scenario, end: End) -> usize {
    ask(s, end, u32::MAX);
    s.run(PROMPT);
    ask(s, end, u32::MAX)
}

/// In two writes, each of which is charged a little more than its size.
fn assert_saved_unread(s: &mut Scenario, writer: End, room: usize) -> usize {
    let size = (room / 2 - 64) / 8 * 8;
    for _ in 0..2 {
        let write = s.start_write(writer, size);
        s.within(PROMPT, write).unwrap();
    }
    2 * size
}

fn buffered(s: &Scenario, machine: Machine) -> usize {
    s.node(machine).usage().buffered_bytes as usize
}

#[test]
fn reserved_writes_are_saved_though_either_node_has_filled_up_since() {
    for full in [0, 1] {
        let (mut s, writer, reader) =
            pipe_with(Limits { budget_bytes: 16 * WINDOW as u64, ..Limits::default() });
        assert_eq!(reserve(&mut s, writer), WINDOW);
        let (filler, its_reader) = s.pipe(full, 2);
        let (other, others_reader) = s.pipe(2, full);
        let (filler, its_reader) = [(filler, its_reader), (other, others_reader)][full];
        let read = s.start_read(its_reader, 8);
        s.write(filler, 16 * WINDOW).unwrap();
        s.within(PROMPT, read).unwrap();
        let size = assert_saved_unread(&mut s, writer, WINDOW);
        s.close(writer).unwrap();
        assert_eq!(s.drain(reader), format!("{size} bytes, end"));
        s.finish();
    }
}

#[test]
fn and_though_the_inbox_is_at_its_length_or_either_end_has_moved() {
    for mover in 0..3 {
        let (mut s, writer, reader) = pipe_with(Limits { inbox_bytes: 8, ..Limits::default() });
        assert_eq!(reserve(&mut s, writer), WINDOW);
        if let Some(end) = [writer, reader].get(mover) {
            assert_eq!(s.move_to(end.process, 2), MoveOutcome::Completed);
        }
        assert_saved_unread(&mut s, writer, WINDOW);
        s.finish();
    }
}

#[test]
fn the_room_counts_on_both_nodes_until_it_is_given_up() {
    let (mut s, writer, _) = pipe_with(Limits::default());
    reserve(&mut s, writer);
    assert_eq!([0, 1].map(|it| buffered(&s, it)), [WINDOW; 2]);
    assert_eq!(ask(&mut s, writer, 0), 0);
    s.run(PROMPT);
    assert_eq!([0, 1].map(|it| buffered(&s, it)), [0; 2]);
    s.finish();
}

#[test]
fn none_is_given_by_a_node_with_little_to_spare_or_for_a_shared_stream() {
    let (mut s, writer, _) = pipe_with(Limits { budget_bytes: WINDOW as u64, ..Limits::default() });
    assert_eq!(reserve(&mut s, writer), 0);
    s.finish();
    let (mut s, writer, reader) = pipe_with(Limits::default());
    s.share(reader, 2);
    assert_eq!(reserve(&mut s, writer), 0);
    s.finish();
}

#[test]
fn a_stream_is_ample_while_under_half_its_window_is_unread() {
    let (mut s, writer, reader) = pipe_with(Limits::default());
    let ample = Request::Wait(vec![(writer.descriptor, Interest::Ample)]);
    s.call(writer.process, ample.clone()).unwrap();
    s.write(writer, WINDOW / 2).unwrap();
    let wait = s.start(writer.process, ample);
    s.assert_waits(PROMPT, wait);
    assert_eq!(s.read(reader, WINDOW as u32), Ok(WINDOW / 2));
    s.within(PROMPT, wait).unwrap();
    s.finish();
}
