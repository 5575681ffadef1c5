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
