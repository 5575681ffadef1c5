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
