//! The turns at a full inbox. No writer is shut out, and none waits for another that is slow or silent.

use std::time::Duration;

use driftline_sim::Impairment;

use crate::support::*;

const WRITE: usize = 1 << 20;

fn link(bytes_per_second: u64) -> Impairment {
    Impairment { delay: 0, loss_percent: 0, bytes_per_second }
}

#[test]
fn large_writes_on_slow_links_are_each_sent_twice_at_most() {
    let mut s = Scenario::new(6);
    let (first, reader) = s.pipe(0, 0);
    let writers = [1, 2, 3, 4].map(|on| s.share(first, on));
    s.write(first, WRITE).unwrap();
    (1..5).for_each(|it| _ = s.strike(Fault::Slow(it, link(500_000))));
    let before = s.delivered(frames("write"));
    let writes = writers.map(|it| s.start_write(it, WRITE));
    s.run(LONG);
    for _ in 0..=writers.len() {
        let read = s.start_read(reader, WRITE as u32);
        assert_eq!(bytes(s.within(PROMISED, read)), WRITE);
    }
    writes.into_iter().for_each(|it| _ = s.result(it).unwrap());
    assert!(s.delivered(frames("write")) - before <= 2 * writers.len());
}

#[test]
fn quick_writers_that_keep_the_inbox_full_do_not_shut_a_slow_one_out() {
    let mut s = Scenario::new(4);
    let (first, reader) = s.pipe(1, 0);
    let (second, slow) = (s.share(first, 1), s.share(first, 2));
    s.strike(Fault::Slow(2, link(500_000)));
    let mut quick = [first, second].map(|it| (it, s.start_write(it, WRITE)));
    let (write, due) = (s.start_write(slow, WRITE), s.now() + 4 * PROMISED);
    while s.poll(write).is_none() {
        assert!(s.now() < due, "the slow writer is shut out");
        s.run(400 * MS);
        s.read(reader, WRITE as u32).unwrap();
        for (writer, write) in &mut quick {
            if s.poll(*write).is_some() {
                *write = s.start_write(*writer, WRITE);
            }
        }
    }
}

#[test]
fn nor_one_that_does_not_wait() {
    let mut s = Scenario::new(4);
    let (first, reader) = s.pipe(1, 0);
    let (second, poller) = (s.share(first, 1), s.share(first, 2));
    let mut quick = [first, second].map(|it| (it, s.start_write(it, WRITE)));
    let is_saved = (0..10).any(|_| {
        s.run(PROMPT);
        s.read(reader, WRITE as u32).unwrap();
        for (writer, write) in &mut quick {
            if s.poll(*write).is_some() {
                *write = s.start_write(*writer, WRITE);
            }
        }
        s.run(PROMPT);
        let request = s.write_request(poller, 100);
        let write = s.start_timed(poller.process, request, Some(0));
        s.result(write).is_ok()
    });
    assert!(is_saved);
}

fn patient(machines: usize) -> Scenario {
    limited(machines, Limits { give_up: Duration::from_secs(60), ..Limits::default() })
}

#[test]
fn writers_on_a_paused_node_do_not_each_hold_a_healthy_one_up() {
    let mut s = patient(4);
    let (healthy, reader) = s.pipe(1, 0);
    for writer in [(); 20].map(|()| s.share(healthy, 2)) {
        s.start_write(writer, WRITE);
    }
    s.run(SECOND);
    let write = s.start_write(healthy, 1);
    s.run(PROMPT);
    s.strike(Fault::Pause(2));
    s.run(PROMISED);
    s.read(reader, WRITE as u32).unwrap();
    s.within(SECOND, write).unwrap();
}

#[test]
fn nor_do_readers() {
    let mut s = patient(5);
    let pipe = s.shared_pipe();
    let paused = s.machine_of(pipe.elsewhere.process);
    for reader in [(); 100].map(|()| s.share(pipe.elsewhere, paused)) {
        s.start_read(reader, 8);
    }
    s.run(PROMPT);
    let read = s.start_read(pipe.at_holder, 8);
    s.strike(Fault::Pause(paused));
    s.run(PROMISED);
    s.write(pipe.writer, 8).unwrap();
    s.within(PROMPT, read).unwrap();
}

/// The busy readers' bytes leave room for a small write to a reader that waits, and none for a large one.
#[test]
fn a_large_write_that_has_timed_out_holds_up_no_small_one() {
    const LARGE: usize = 4 << 20;
    for is_its_writers in [true, false] {
        let mut s = Scenario::new(4);
        s.set_quota(0, Quota { bytes: 64 << 20, references: 8192 });
        let pipe = |s: &mut Scenario, on| {
            let process = s.spawn_of(Account(1), 0);
            let Ok(Reply::Pair(reader, writer)) = s.call(process, Request::Pipe) else { panic!() };
            let [reader, writer] =
                [reader, writer].map(|it| End { process, descriptor: it.descriptor });
            (s.hand_over(writer, on), reader)
        };
        for number in 0..14 {
            let (writer, reader) = pipe(&mut s, 1 + number % 2);
            s.start_read(reader, 1000);
            s.write(writer, LARGE).unwrap();
        }
        let (large, reader) = pipe(&mut s, 3);
        let small = if is_its_writers { large } else { s.share(large, 3) };
        let read = s.start_read(reader, 1000);
        let request = s.write_request(large, LARGE);
        let write = s.start_timed(large.process, request, Some(SECOND / 2));
        assert_eq!(s.result(write), Err(CallError::TimedOut));
        let wait =
            s.start(small.process, Request::Wait(vec![(small.descriptor, Interest::Writable)]));
        s.within(PROMPT, wait).unwrap();
        s.start_write(small, 5);
        assert_eq!(bytes(s.within(PROMPT, read)), 5);
    }
}

#[test]
fn a_writer_that_has_ceased_to_wait_for_a_fifos_reader_is_missed_when_it_is_killed() {
    for (timeout, writes) in [(0, false), (0, true), (PROMPT, false), (PROMPT, true)] {
        let mut s = Scenario::new(3);
        let mut open = |on, end| s.open(on, Request::OpenFifo { name: "log".into(), end });
        let [healthy, doomed] = [0, 1].map(|on| open(on, Direction::Write));
        let request = s.write_request(doomed, 0);
        let probe = s.start_timed(doomed.process, request, Some(timeout));
        s.result(probe).unwrap_err();
        if writes {
            s.start_write(doomed, 8);
        }
        s.run(PROMPT);
        s.strike(Fault::Kill(doomed.process));
        s.run(PROMPT);
        let reader = s.open(2, Request::OpenFifo { name: "log".into(), end: Direction::Read });
        s.close(healthy).unwrap();
        assert_eq!(s.read(reader, 8), Err(CallError::WriterLost));
    }
}
