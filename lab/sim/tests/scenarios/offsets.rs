//! Reads by offset, for one program that has sharers on several nodes.
//!
//! A history cannot say that a read left its bytes in the stream, so these compare the bytes themselves.

use crate::support::*;

fn start_read_at(s: &mut Scenario, end: End, offset: usize, max: u32) -> CallId {
    s.start(
        end.process,
        Request::ReadAt { from: end.descriptor, offset: offset as u64, max, is_patient: false },
    )
}

/// Appends what comes after `had`, and says whether the stream goes on.
#[track_caller]
fn read_on(s: &mut Scenario, end: End, had: &mut Vec<u8>, max: u32) -> bool {
    let read = start_read_at(s, end, had.len(), max);
    match s.within(2 * PROMISED, read) {
        Ok(Reply::Data { chunks, .. }) => had.extend(chunks.concat()),
        Ok(Reply::End) => return false,
        other => panic!("{other:?}"),
    }
    true
}

fn written(s: &mut Scenario) -> (SharedPipe, Vec<u8>) {
    let (pipe, mut all) = (s.shared_pipe(), Vec::new());
    for len in [24, 16, 40] {
        let (to, data) = (pipe.writer.descriptor, s.payload(len));
        all.extend(&data);
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        s.call(pipe.writer.process, write).unwrap();
    }
    s.close(pipe.writer).unwrap();
    (pipe, all)
}

#[test]
fn no_byte_is_lost_or_repeated_whenever_the_node_of_a_read_dies() {
    for (dying, steps) in (0..3).flat_map(|dying| (0..40).map(move |steps| (dying, steps))) {
        let mut s = Scenario::new(5);
        let ((pipe, all), mut had) = (written(&mut s), Vec::new());
        let ends = [pipe.at_holder, pipe.at_standby, pipe.elsewhere];
        let (first, second) = (ends[dying], ends[(dying + 1) % 3]);
        read_on(&mut s, first, &mut had, 16);
        // Whatever this gets dies with its node, before the program has it.
        start_read_at(&mut s, first, had.len(), 32);
        (0..steps).for_each(|_| _ = s.step(s.now() + PROMPT));
        s.strike(Fault::PowerLoss(s.machine_of(first.process)));
        while read_on(&mut s, second, &mut had, 32) {}
        assert_eq!(had, all, "sharer {dying} died after {steps} steps");
    }
}

#[test]
fn offsets_count_the_bytes_of_plain_reads_and_a_stale_one_gets_nothing() {
    let mut s = Scenario::new(5);
    let (pipe, all) = written(&mut s);
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    let (mut had, mut stale) = (all[..8].to_vec(), Vec::new());
    read_on(&mut s, pipe.at_standby, &mut stale, 64);
    assert_eq!(stale, []);
    while read_on(&mut s, pipe.elsewhere, &mut had, 24) {}
    assert_eq!(had, all);
}
