//! A write that a bound on memory keeps from a waiting reader is refused, unless what fills the bound is being read.

use crate::quotas::{GREEDY, LARGE, SCALED, pipe_of};
use crate::support::*;

/// Writers on node 0 fill its quota with writes that are saved on other nodes. Returns their readers, and
/// both ends of one more pipe.
fn late_pipe(s: &mut Scenario) -> (Vec<End>, End, End) {
    s.set_quota(0, SCALED);
    let (late, mut readers) = (pipe_of(s, GREEDY, 0, 1), Vec::new());
    for (writer, reader) in Vec::from_iter((0..16).map(|it| pipe_of(s, GREEDY, 0, 1 + it % 2))) {
        s.start_read(reader, 8);
        readers.extend(s.write(writer, LARGE).ok().map(|()| reader));
    }
    (readers, late.0, late.1)
}

/// Repeats the write as the libraries do. Returns how it has ended, if it has.
fn insist(s: &mut Scenario, writer: End, span: Micros) -> Option<Result<(), CallError>> {
    let due = s.now() + span;
    while s.now() < due {
        match s.write(writer, LARGE) {
            Err(CallError::Overloaded) => s.run(20 * MS),
            outcome => return Some(outcome),
        }
    }
    None
}

#[test]
fn a_write_that_its_own_node_keeps_from_a_waiting_reader_is_refused_and_can_be_made_later() {
    let mut s = Scenario::new(3);
    let (readers, writer, reader) = late_pipe(&mut s);
    s.run(2 * SECOND);
    let read = s.start_read(reader, LARGE as u32);
    let refusal = CallError::QuotaDeadlock(MemoryBound::Quota(SCALED.bytes));
    assert_eq!(insist(&mut s, writer, PROMISED), Some(Err(refusal)));
    readers.into_iter().for_each(|it| assert_eq!(s.read(it, LARGE as u32), Ok(LARGE - 8)));
    assert_eq!(insist(&mut s, writer, PROMISED), Some(Ok(())));
    assert_eq!(bytes(s.result(read)), LARGE);
}

#[test]
fn one_whose_reader_does_not_wait_is_only_delayed() {
    let mut s = Scenario::new(3);
    let (_, writer, _) = late_pipe(&mut s);
    assert_eq!(insist(&mut s, writer, 4 * PROMISED), None);
}

#[test]
fn so_is_one_behind_a_reader_elsewhere_that_is_slow() {
    let mut s = Scenario::new(3);
    let (readers, writer, reader) = late_pipe(&mut s);
    s.start_read(reader, LARGE as u32);
    for _ in 0..10 {
        assert_eq!(s.read(readers[0], 8), Ok(8));
        assert_eq!(insist(&mut s, writer, 2 * SECOND), None);
    }
}
