//! A window grows while its reader keeps up, from spare memory, and shrinks again.

use driftline_core::{Account, Quota};

use crate::support::*;

const WINDOW: usize = 4096;
const WRITE: usize = 1024;

fn limits() -> Limits {
    Limits { window_bytes: WINDOW as u64, inbox_bytes: 4 * WINDOW as u64, ..Limits::default() }
}

/// Writes until one would wait, and says how many bytes that took.
fn fill(s: &mut Scenario, writer: End) -> usize {
    let mut bytes = 0;
    loop {
        let wait = Request::Wait(vec![(writer.descriptor, driftline_core::Interest::Writable)]);
        let wait = s.start_timed(writer.process, wait, Some(0));
        if s.result(wait).is_err() {
            return bytes;
        }
        s.write(writer, WRITE).unwrap();
        bytes += WRITE;
    }
}

fn take(s: &mut Scenario, reader: End, mut bytes: usize) {
    while bytes > 0 {
        bytes -= s.read(reader, bytes as u32).unwrap();
    }
    s.run(20 * MS);
}

/// The writer is held back and the reader runs dry, by turns.
fn keep_up(s: &mut Scenario, (writer, reader): (End, End)) {
    for _ in 0..20 {
        let bytes = fill(s, writer);
        take(s, reader, bytes);
    }
}

#[test]
fn it_grows_past_the_inboxs_length_to_its_limit_and_shrinks_when_idle() {
    let mut s = limited(3, limits());
    let (writer, reader) = s.pipe(0, 1);
    keep_up(&mut s, (writer, reader));
    let bytes = fill(&mut s, writer);
    assert!((15 * WINDOW..=16 * WINDOW).contains(&bytes), "{bytes}");
    take(&mut s, reader, bytes);
    s.run(10 * SECOND);
    assert_eq!(fill(&mut s, writer), WINDOW);
    s.finish();
}

#[test]
fn a_reader_that_stays_behind_leaves_it_as_it_is() {
    let mut s = limited(3, limits());
    let (writer, reader) = s.pipe(0, 1);
    assert_eq!(fill(&mut s, writer), WINDOW);
    for _ in 0..50 {
        take(&mut s, reader, 2 * WRITE);
        assert_eq!(fill(&mut s, writer), 2 * WRITE);
    }
    s.finish();
}

#[test]
fn one_that_only_fills_its_buffers_lets_little_more_in() {
    let mut s = limited(3, limits());
    let (writer, reader) = s.pipe(0, 1);
    let mut read = 0;
    for _ in 0..2 {
        let bytes = fill(&mut s, writer);
        read += bytes;
        take(&mut s, reader, bytes);
    }
    assert!(fill(&mut s, writer) <= WINDOW + read / 4 + WRITE);
    s.finish();
}

#[test]
fn it_takes_only_the_first_half_of_a_budget_or_of_what_a_quota_leaves_free() {
    const FREE: usize = 12 * WINDOW;
    for short in [None, Some(0), Some(1)] {
        let budget_bytes = if short.is_none() { FREE as u64 } else { limits().budget_bytes };
        let mut s = limited(3, Limits { budget_bytes, ..limits() });
        if let Some(machine) = short {
            s.set_quota(machine, Quota { bytes: 2 * FREE as u64, references: 100 });
        }
        let owner = s.spawn_of(Account(1), 0);
        let Ok(Reply::Pair(read, write)) = s.call(owner, Request::Pipe) else { panic!() };
        let writer = End { process: owner, descriptor: write.descriptor };
        let reader = s.hand_over(End { process: owner, descriptor: read.descriptor }, 1);
        for _ in 0..30 {
            let mut bytes = 0;
            let write = loop {
                let write = s.start_write(writer, WRITE);
                s.run(20 * MS);
                bytes += WRITE;
                if s.poll(write).is_none() {
                    break write;
                }
            };
            assert!(bytes <= FREE / 2 + 2 * WRITE, "{bytes} with {short:?}");
            take(&mut s, reader, bytes);
            s.result(write).unwrap();
        }
        s.finish();
    }
}

#[test]
fn a_full_grown_window_is_kept_through_moves_and_the_death_of_its_writer() {
    let mut s = limited(4, limits());
    let (writer, reader) = s.pipe(0, 1);
    keep_up(&mut s, (writer, reader));
    let bytes = fill(&mut s, writer);
    assert_eq!(s.move_to(reader.process, 2), MoveOutcome::Completed);
    assert_eq!(s.move_to(writer.process, 3), MoveOutcome::Completed);
    s.strike(Fault::Crash(3));
    assert_eq!(s.drain(reader), format!("{bytes} bytes, WriterLost, end"));
    s.finish();
}

#[test]
fn a_wait_for_room_ends_though_the_room_came_when_another_stream_drained() {
    use driftline_core::Interest::{Ample, Writable};
    for interest in [Ample, Writable] {
        let mut s = limited(3, Limits { budget_bytes: 64 * WINDOW as u64, ..limits() });
        let (writer, reader) = s.pipe(0, 1);
        let (filler, its_reader) = s.pipe(0, 2);
        keep_up(&mut s, (writer, reader));
        for _ in 0..2 * WINDOW / WRITE {
            s.write(writer, WRITE).unwrap();
        }
        // This takes the spare memory, and with it all that the window has grown by.
        let read = s.start_read(its_reader, 8);
        s.write(filler, 32 * WINDOW).unwrap();
        s.within(PROMPT, read).unwrap();
        let wait = s.start(writer.process, Request::Wait(vec![(writer.descriptor, interest)]));
        s.assert_waits(20 * MS, wait);
        take(&mut s, its_reader, 32 * WINDOW - 8);
        take(&mut s, reader, 2 * WINDOW);
        s.within(PROMPT, wait).unwrap();
        s.finish();
    }
}
