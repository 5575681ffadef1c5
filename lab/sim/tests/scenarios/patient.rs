//! Patient streams, as a job's are, wait for a verdict even while they are empty.
//!
//! The history's rules are those of other streams, so these compare the bytes themselves.

use crate::support::*;
use crate::surviving_copy::with_seed;

fn start_read_at(s: &mut Scenario, end: End, offset: usize) -> CallId {
    let (from, offset) = (end.descriptor, offset as u64);
    s.start(end.process, Request::ReadAt { from, offset, max: 64, is_patient: true })
}

/// An empty one with two readers, of which the first is on the holder's node.
fn patient_pipe(s: &mut Scenario, reads_at_standby: bool) -> (SharedPipe, [End; 2]) {
    let pipe = s.shared_pipe();
    let mut others = [pipe.elsewhere, pipe.at_standby];
    others.rotate_left(reads_at_standby.into());
    s.close(others[1]).unwrap();
    let read = start_read_at(s, pipe.at_holder, 0);
    s.run(SECOND);
    s.cancel(pipe.at_holder.process, read);
    s.run(SECOND);
    let readers = [pipe.at_holder, others[0]];
    (pipe, readers)
}

/// None if that reader has been given up.
fn read_all(s: &mut Scenario, end: End, had: &mut Vec<u8>) -> Option<()> {
    loop {
        let read = start_read_at(s, end, had.len());
        match s.within(2 * PROMISED, read).ok()? {
            Reply::Data { chunks, .. } => had.extend(chunks.concat()),
            _ => return Some(()),
        }
    }
}

#[test]
fn a_sent_write_outlasts_a_fault_of_either_copy_while_the_arbiter_is_down() {
    let faults: [fn(Machine) -> Fault; 4] =
        [Fault::Pause, |it| isolation(it, 5), Fault::Crash, Fault::PowerLoss];
    for (seed, fault) in (0..32).flat_map(|seed| faults.map(|it| (seed, it))) {
        let [strikes_holder, reads_at_standby, arbiter_is_back_first] =
            [1, 2, 4].map(|it| seed & it > 0);
        let mut s = with_seed(seed, 5);
        let (pipe, readers) = patient_pipe(&mut s, reads_at_standby);
        let victim = if strikes_holder { 0 } else { pipe.standby };
        let (fault, mut readers) = (fault(victim), readers.to_vec());
        if matches!(fault, Fault::Crash(_) | Fault::PowerLoss(_)) {
            readers.retain(|it| s.machine_of(it.process) != victim);
        }
        let case = format!("seed {seed}, {fault:?}");
        let is_cut = matches!(fault, Fault::Cut { .. });
        let is_a_race = is_cut && !strikes_holder && reads_at_standby && arbiter_is_back_first;
        let mut struck = [s.strike(fault), s.strike(Fault::ArbiterDown)];
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data: data.clone(), pass: Vec::new(), chained: false };
        let write = s.start(pipe.writer.process, write);
        struck.rotate_left(arbiter_is_back_first.into());
        for fault in struck {
            s.run(LONG);
            s.heal(fault);
            // Both copies are bidding, and the holder is to be first. The other order is a known issue, below.
            if is_a_race && fault == struck[0] {
                s.endure(Fault::ArbiterCut(victim), 2 * SECOND);
            }
        }
        let saved = s.within(PROMISED, write);
        assert!(matches!(saved, Ok(Reply::Saved { .. })), "{case}: {saved:?}");
        assert_eq!(s.close(pipe.writer), Ok(()), "{case}");
        let mut had = Vec::new();
        assert!(readers.iter().any(|&it| read_all(&mut s, it, &mut had).is_some()), "{case}");
        assert_eq!(had, data, "{case}");
    }
}

#[test]
fn each_reader_gets_the_saved_bytes_from_its_offset_when_the_verdict_is_forgotten() {
    for seed in 0..32 {
        let [strikes_holder, reads_at_standby] = [1, 2].map(|it| seed & it > 0);
        let mut s = with_seed(seed, 5);
        let ((pipe, readers), mut all) = (patient_pipe(&mut s, reads_at_standby), Vec::new());
        for len in [24, 96, 40] {
            let (to, data) = (pipe.writer.descriptor, s.payload(len));
            all.extend(&data);
            let write = Request::Write { to, data, pass: Vec::new(), chained: false };
            s.call(pipe.writer.process, write).unwrap();
        }
        let read = start_read_at(&mut s, readers[0], 30);
        s.within(PROMISED, read).unwrap();
        s.run(SECOND);
        let victim = if strikes_holder { 0 } else { pipe.standby };
        let mut readers = Vec::from_iter(readers.into_iter().zip([94, 30]));
        readers.retain(|it| s.machine_of(it.0.process) != victim);
        s.strike(Fault::ArbiterForgets);
        s.endure(Fault::Crash(victim), SECOND);
        s.run(LONG);
        for (reader, offset) in readers {
            let freed = start_read_at(&mut s, reader, 0);
            let freed = s.within(PROMISED, freed);
            let is_empty = matches!(&freed, Ok(Reply::Data { chunks, .. }) if chunks.is_empty());
            assert!(is_empty, "seed {seed}: {freed:?}");
            let mut had = all[..offset].to_vec();
            read_all(&mut s, reader, &mut had);
            assert_eq!(had, all, "seed {seed}");
            let last = start_read_at(&mut s, reader, all.len());
            assert_eq!(s.within(PROMISED, last), Err(CallError::Lost), "seed {seed}");
        }
    }
}

#[test]
fn a_sent_write_does_not_outlast_its_timeout() {
    for timeout in [MS, SECOND, 2 * PROMISED] {
        let mut s = Scenario::new(5);
        let (pipe, _) = patient_pipe(&mut s, true);
        s.strike(Fault::ArbiterDown);
        s.strike(Fault::Pause(pipe.standby));
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        let write = s.start_timed(pipe.writer.process, write, Some(timeout));
        s.assert_waits(timeout, write);
        s.run(PROMISED.saturating_sub(timeout).max(PROMPT));
        assert_eq!(s.poll(write), Some(&Err(CallError::Unknown)), "{timeout}");
    }
}

#[test]
fn its_writer_is_still_told_in_time_when_all_readers_die() {
    for reads_at_standby in [false, true] {
        let mut s = Scenario::new(5);
        let (pipe, readers) = patient_pipe(&mut s, reads_at_standby);
        readers.iter().for_each(|it| _ = s.strike(Fault::PowerLoss(s.machine_of(it.process))));
        let write = s.start_write(pipe.writer, 8);
        assert!(matches!(s.within(PROMISED, write), Err(CallError::Unknown | CallError::Lost)));
    }
}

#[test]
fn a_sent_write_outlasts_a_partition_that_parts_all_ends_from_the_standby_and_the_arbiter() {
    for seed in 0..16 {
        let mut s = with_seed(seed, 5);
        let (pipe, [_, elsewhere]) = patient_pipe(&mut s, false);
        let partition = s.strike(Fault::Partition(vec![0, 1, s.machine_of(elsewhere.process)]));
        let write = s.start_write(pipe.writer, 8);
        s.assert_waits(2 * LONG, write);
        s.heal(partition);
        assert!(s.within(PROMISED, write).is_ok(), "seed {seed}");
    }
}

/// Known issue: the standby has a reader and the arbiter, so it goes on without the writer.
#[test]
#[should_panic = "the writer is lost"]
fn a_sent_write_outlasts_a_cut_of_a_standby_that_has_the_arbiter_back_first() {
    let mut s = Scenario::new(5);
    let (pipe, _) = patient_pipe(&mut s, true);
    s.strike(isolation(pipe.standby, 5));
    let write = s.start_write(pipe.writer, 8);
    s.endure(Fault::ArbiterCut(0), LONG);
    s.within(2 * PROMISED, write).expect("the writer is lost");
}

#[test]
fn an_idle_writer_outlasts_a_cut_of_the_holder_while_the_arbiter_is_down() {
    let mut failed = Vec::new();
    for seed in 0..64 {
        let mut s = with_seed(seed, 8);
        let (pipe, _) = patient_pipe(&mut s, seed & 1 > 0);
        let struck = [s.strike(isolation(0, 8)), s.strike(Fault::ArbiterDown)];
        s.run(7 * SECOND + SECOND * seed / 400);
        for fault in struck {
            s.heal(fault);
            s.run(SECOND / 3);
        }
        s.run(LONG);
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        failed.extend(s.call(pipe.writer.process, write).err().map(|it| (seed, it)));
    }
    assert_eq!(failed, [], "the writer is lost");
}

#[test]
fn and_a_healing_that_gives_the_holder_its_standby_before_the_other_nodes() {
    let mut failed = Vec::new();
    for seed in 0..64 {
        let mut s = with_seed(seed, 8);
        let (pipe, _) = patient_pipe(&mut s, false);
        let (from, to) = (vec![0, pipe.standby], (1..8).filter(|&it| it != pipe.standby).collect());
        let (first, outage) = (s.strike(isolation(0, 8)), s.strike(Fault::ArbiterDown));
        s.run(7 * SECOND + SECOND * seed / 400);
        s.heal(first);
        s.endure(
            Fault::Cut { from, to, one_way: false, traffic: Traffic::All },
            SECOND + SECOND * seed / 64,
        );
        s.heal(outage);
        s.run(LONG);
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        failed.extend(s.call(pipe.writer.process, write).err().map(|it| (seed, it)));
    }
    assert_eq!(failed, [], "the writer is lost");
}

/// The standby sends it back to the holder, which must not go on for ever.
#[test]
fn a_writer_that_reaches_only_the_standby_gets_an_answer() {
    for (seed, traffic) in (0..32).flat_map(|it| [(it, Traffic::All), (it, Traffic::Links)]) {
        let mut s = with_seed(seed, 5);
        let (pipe, _) = patient_pipe(&mut s, seed & 1 > 0);
        let mut ends = [vec![0], vec![s.machine_of(pipe.writer.process)]];
        ends.rotate_left((seed & 2 > 0).into());
        let [from, to] = ends;
        s.strike(Fault::Cut { from, to, one_way: seed & 4 > 0, traffic });
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        let write = s.start(pipe.writer.process, write);
        s.run(PROMISED);
        assert!(s.poll(write).is_some(), "seed {seed}, {traffic:?}");
    }
}

#[test]
fn an_idle_writer_outlasts_a_crash_of_either_copy_while_the_arbiter_is_down() {
    let mut failed = Vec::new();
    for seed in 0..64 {
        let mut s = with_seed(seed, 5);
        let (pipe, _) = patient_pipe(&mut s, seed & 1 > 0);
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::Crash(if seed & 2 > 0 { 0 } else { pipe.standby }));
        s.run(4 * SECOND + SECOND * seed / 8);
        s.heal(outage);
        s.run(LONG);
        let (to, data) = (pipe.writer.descriptor, s.payload(24));
        let write = Request::Write { to, data, pass: Vec::new(), chained: false };
        failed.extend(s.call(pipe.writer.process, write).err().map(|it| (seed, it)));
    }
    assert_eq!(failed, [], "the writer is lost");
}
