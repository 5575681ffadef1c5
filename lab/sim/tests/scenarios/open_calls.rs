//! Limit C: a stream that waits for a verdict leaves no call waiting, also if that has reached a copy.

use driftline_sim::FaultId;

use crate::support::*;

const REFUSED: Result<Reply, CallError> = Err(CallError::ArbiterUnavailable);

fn saved_bytes() -> (Scenario, SharedPipe) {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    (s, pipe)
}

/// One copy dies while the arbiter is down. Returns the outage, and the reader beside the other copy.
fn stall(s: &mut Scenario, pipe: &SharedPipe, holder_dies: bool) -> (FaultId, End) {
    let outage = s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(if holder_dies { 0 } else { pipe.standby }));
    (outage, if holder_dies { pipe.at_standby } else { pipe.at_holder })
}

/// Both claims are granted, and neither grant can be sent. Any reader gets all the bytes afterwards.
#[test]
fn open_claims_are_refused_and_their_bytes_rejoin_the_queue() {
    for holder_dies in [false, true] {
        let (mut s, pipe) = saved_bytes();
        s.close(pipe.writer).unwrap();
        let (outage, survivor) = stall(&mut s, &pipe, holder_dies);
        let reads = [survivor, pipe.elsewhere].map(|end| s.start_read(end, 8));
        s.run(PROMISED);
        assert_eq!(reads.map(|read| s.poll(read).cloned()), [Some(REFUSED), Some(REFUSED)]);
        s.run(LONG);
        s.heal(outage);
        assert_eq!(bytes(s.persist(PROMISED, pipe.elsewhere, reads[1])), 24);
        assert_eq!(s.drain(survivor), "0 bytes, end");
        assert!(!s.status(survivor).shows_loss());
        s.finish();
    }
}

/// The holder dies with one grant lost on its way, and a later one delivered.
#[test]
fn a_refused_reads_grant_that_has_been_overtaken_is_kept_and_is_a_loss_only_if_its_reader_closes() {
    for closes in [false, true] {
        let (mut s, pipe) = saved_bytes();
        s.close(pipe.writer).unwrap();
        s.lose(frames("granted").to(s.machine_of(pipe.elsewhere.process)));
        let read = s.start_read(pipe.elsewhere, 8);
        s.run(PROMPT);
        assert_eq!(s.read(pipe.at_standby, 64), Ok(16));
        let (outage, survivor) = stall(&mut s, &pipe, true);
        s.release_all();
        assert_eq!(s.within(PROMISED, read), REFUSED);
        s.heal(outage);
        s.run(PROMISED);
        assert!(!s.status(survivor).shows_loss());
        match closes {
            true => s.close(pipe.elsewhere).unwrap(),
            false => assert_eq!(s.drain(pipe.elsewhere), "8 bytes, end"),
        }
        assert_eq!(
            s.drain(survivor),
            if closes { "0 bytes, Forfeited, end" } else { "0 bytes, end" }
        );
        assert_eq!(s.status(survivor).set_aside, u32::from(closes));
        s.finish();
    }
}

#[test]
fn a_write_that_passes_one_of_its_ends_is_refused_and_can_be_made_again() {
    for (holder_dies, delay) in [(false, 0), (false, LONG), (true, 0), (true, LONG)] {
        let (mut s, pipe) = saved_bytes();
        let sharer = pipe.elsewhere;
        let (sender, receiver) = crate::quotas::pipe_in(&mut s, sharer.process).unwrap();
        let receiver = s.hand_over(receiver, 1);
        s.close(pipe.writer).unwrap();
        let (outage, survivor) = stall(&mut s, &pipe, holder_dies);
        s.run(delay);
        let pass = s.start_pass(sender, 8, vec![sharer.descriptor]);
        s.run(PROMISED);
        assert_eq!(s.poll(pass), Some(&REFUSED), "the pass waits in silence");
        s.heal(outage);
        s.run(PROMISED);
        let pass = s.start_pass(sender, 8, vec![sharer.descriptor]);
        s.within(PROMISED, pass).unwrap();
        let passed = crate::passed_readers::receive(&mut s, receiver);
        assert_eq!(s.drain(passed), "24 bytes, end");
        assert_eq!(s.drain(survivor), "0 bytes, end");
        s.finish();
    }
}

#[test]
fn a_write_that_has_reached_a_copy_ends_as_unknown() {
    for holder_dies in [false, true] {
        let (mut s, pipe) = saved_bytes();
        let (outage, survivor) = stall(&mut s, &pipe, holder_dies);
        let write = s.start_write(pipe.writer, 8);
        assert_eq!(s.within(PROMISED, write), Err(CallError::Unknown));
        s.heal(outage);
        s.run(PROMISED);
        assert_eq!(s.drain(survivor), "32 bytes, WriterLost, end");
        s.finish();
    }
}

/// An open defect, asserted to fail: the write arrives, and its writer has met no fault of its own.
#[test]
#[should_panic(expected = "the wait for a verdict has lost the writer")]
fn its_writer_goes_on_after_the_verdict() {
    let (mut s, pipe) = saved_bytes();
    let (outage, _) = stall(&mut s, &pipe, false);
    s.start_write(pipe.writer, 8);
    s.run(LONG);
    s.heal(outage);
    s.run(PROMISED);
    assert_eq!(s.write(pipe.writer, 8), Ok(()), "the wait for a verdict has lost the writer");
}

/// The restart has the holder missed at once, long before any error is due.
#[test]
fn such_a_write_outlasts_a_restart_of_the_holder_in_a_short_outage() {
    let (mut s, pipe) = saved_bytes();
    let outage = s.strike(Fault::ArbiterDown);
    s.endure(Fault::Crash(0), PROMPT);
    let write = s.start_write(pipe.writer, 8);
    s.run(3 * SECOND);
    s.heal(outage);
    assert!(matches!(s.result(write), Ok(Reply::Saved { .. })));
    s.finish();
}

#[test]
fn closes_return_and_duplicates_are_refused_and_the_end_is_clean_all_the_same() {
    for holder_dies in [false, true] {
        let (mut s, pipe) = saved_bytes();
        let (outage, survivor) = stall(&mut s, &pipe, holder_dies);
        let ends = [pipe.elsewhere, pipe.writer];
        let copies = ends.map(|end| s.start(end.process, Request::Duplicate(end.descriptor)));
        s.run(PROMISED);
        assert_eq!(copies.map(|call| s.poll(call).cloned()), [Some(REFUSED), Some(REFUSED)]);
        let closes = ends.map(|end| s.start_close(end));
        assert_eq!(
            closes.map(|it| s.within(PROMPT, it)),
            [Ok(Reply::Done), Err(CallError::Unknown)]
        );
        s.heal(outage);
        s.run(PROMISED);
        assert_eq!(s.drain(survivor), "24 bytes, end");
        s.finish();
    }
}

/// Gives eight borrowed bytes back just after `strike`, and heals that once the call has failed.
fn give_back(s: &mut Scenario, end: End, strike: impl FnOnce(&mut Scenario) -> FaultId) {
    assert_eq!(bytes(s.call(end.process, Request::Borrow { from: end.descriptor, max: 8 })), 8);
    s.run(PROMPT);
    let fault = strike(s);
    let offer = s.start(end.process, Request::GiveBack { to: end.descriptor, bytes: 8 });
    assert_eq!(s.within(PROMISED, offer), Err(CallError::Unknown));
    s.run(SECOND);
    s.heal(fault);
    s.run(PROMISED);
}

#[test]
fn a_loan_whose_return_was_unknown_goes_back_after_the_verdict() {
    let (mut s, pipe) = saved_bytes();
    give_back(&mut s, pipe.elsewhere, |s| stall(s, &pipe, true).0);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn only_the_unused_part_of_such_a_loan_is_left_for_recovery() {
    for unused in [3, 0] {
        let (mut s, pipe) = saved_bytes();
        let End { process, descriptor } = pipe.elsewhere;
        assert_eq!(bytes(s.call(process, Request::Borrow { from: descriptor, max: 8 })), 8);
        // Later bytes are granted, so the loan cannot go back.
        assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
        let (outage, survivor) = stall(&mut s, &pipe, true);
        let offer = s.start(process, Request::GiveBack { to: descriptor, bytes: unused });
        assert_eq!(s.within(PROMISED, offer), Err(CallError::Unknown));
        s.heal(outage);
        s.run(PROMISED);
        let recovered = match s.call(survivor.process, Request::Recover(survivor.descriptor)) {
            Ok(Reply::SetAside { chunks, .. }) => chunks.concat().len(),
            _ => 0,
        };
        assert_eq!(recovered, unused as usize);
    }
}

#[test]
fn a_loan_that_its_borrower_returns_in_a_cut_is_read_there_or_recovered_but_not_both() {
    for (recovers, read) in [(true, "16 bytes, Lost"), (false, "24 bytes, Lost")] {
        let (mut s, pipe) = saved_bytes();
        let away = s.machine_of(pipe.elsewhere.process);
        give_back(&mut s, pipe.elsewhere, |s| s.strike(isolation(away, 5)));
        let recover = |s: &mut Scenario| {
            s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor))
        };
        if recovers {
            assert!(matches!(recover(&mut s), Ok(Reply::SetAside { maybe_delivered: false, .. })));
        }
        assert_eq!(s.drain(pipe.elsewhere), read);
        assert_eq!(recover(&mut s), Err(CallError::WouldBlock));
    }
}

/// An open defect, asserted to fail: an open claim is retracted only once the stream is known to wait.
#[test]
#[should_panic(expected = "it outlasts its timeout")]
fn a_read_of_a_silent_holder_ends_at_a_short_timeout() {
    let mut s = Scenario::new(5);
    let End { process, descriptor: from } = s.shared_pipe().elsewhere;
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::Pause(0));
    let read = s.start_timed(process, Request::Read { from, max: 64 }, Some(100 * MS));
    s.run(SECOND);
    assert!(s.poll(read).is_some(), "it outlasts its timeout");
}
