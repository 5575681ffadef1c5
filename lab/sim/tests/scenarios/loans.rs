//! Bytes that a sharer has read ahead of its program.
//!
//! A history cannot say that bytes went back, so these count the bytes themselves.

use crate::support::*;

/// The reader `elsewhere` has borrowed 24 bytes, and 16 more wait behind them.
fn lent(s: &mut Scenario) -> SharedPipe {
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let borrow = Request::Borrow { from: pipe.elsewhere.descriptor, max: 64 };
    assert_eq!(bytes(s.call(pipe.elsewhere.process, borrow)), 24);
    s.write(pipe.writer, 16).unwrap();
    s.close(pipe.writer).unwrap();
    pipe
}

fn give_back(s: &mut Scenario, end: End, bytes: u32) -> CallId {
    s.start(end.process, Request::GiveBack { to: end.descriptor, bytes })
}

#[test]
fn a_loan_is_recalled_for_a_reader_that_waits_and_its_rest_comes_first() {
    for moves in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = lent(&mut s);
        let End { process, descriptor } = pipe.elsewhere;
        let recall = Request::Wait(vec![(descriptor, Interest::Recalled)]);
        let recalled = s.start(process, recall.clone());
        s.assert_waits(PROMPT, recalled);
        let read = s.start_read(pipe.at_holder, 64);
        s.within(PROMPT, recalled).unwrap();
        if moves {
            assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
            let recalled = s.start(process, recall);
            s.within(PROMPT, recalled).unwrap();
        }
        give_back(&mut s, pipe.elsewhere, 8);
        assert_eq!(bytes(s.within(PROMPT, read)), 8 + 16);
        assert_eq!(s.drain(pipe.at_holder), "0 bytes, end");
    }
}

#[test]
fn a_giving_back_that_is_repeated_after_a_failover_counts_once() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    s.lose(frames("granted").to(s.machine_of(pipe.elsewhere.process)));
    let back = give_back(&mut s, pipe.elsewhere, 8);
    s.assert_waits(PROMPT, back);
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    assert_eq!(s.within(PROMISED, back), Ok(Reply::Done));
    assert_eq!(s.drain(pipe.at_standby), "24 bytes, end");
}

#[test]
fn a_stalled_borrower_holds_up_only_the_end() {
    for (leaving, ending) in [
        (Request::Close as fn(_) -> _, "0 bytes, end"),
        (Request::Forfeit, "0 bytes, Forfeited, end"),
    ] {
        let mut s = Scenario::new(5);
        let pipe = lent(&mut s);
        let read = s.start_read(pipe.at_holder, 64);
        assert_eq!(bytes(s.within(PROMISED, read)), 16);
        let back = give_back(&mut s, pipe.elsewhere, 8);
        assert_eq!(s.within(PROMPT, back), Err(CallError::WouldBlock));
        let end = s.start_read(pipe.at_holder, 64);
        s.assert_waits(PROMISED, end);
        s.cancel(pipe.at_holder.process, end);
        s.call(pipe.elsewhere.process, leaving(pipe.elsewhere.descriptor)).unwrap();
        assert_eq!(s.drain(pipe.at_holder), ending);
    }
}

#[test]
fn what_a_stalled_borrower_could_not_give_back_outlives_its_forfeit() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    let read = s.start_read(pipe.at_holder, 64);
    assert_eq!(bytes(s.within(PROMISED, read)), 16);
    s.call(pipe.elsewhere.process, Request::Forfeit(pipe.elsewhere.descriptor)).unwrap();
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { chunks, .. }) if chunks.concat().len() == 24));
}

#[test]
fn a_stalled_borrower_does_not_hide_the_loss_of_a_writer() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let borrow = Request::Borrow { from: pipe.elsewhere.descriptor, max: 64 };
    s.call(pipe.elsewhere.process, borrow).unwrap();
    let read = s.start_read(pipe.at_holder, 64);
    s.strike(Fault::PowerLoss(s.machine_of(pipe.writer.process)));
    assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost));
}

#[test]
fn no_loan_goes_back_behind_an_end_that_a_reader_has_had() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let borrow = Request::Borrow { from: pipe.elsewhere.descriptor, max: 64 };
    s.call(pipe.elsewhere.process, borrow).unwrap();
    s.strike(Fault::PowerLoss(s.machine_of(pipe.writer.process)));
    assert_eq!(s.drain(pipe.at_holder), "0 bytes, WriterLost, end");
    let back = give_back(&mut s, pipe.elsewhere, 24);
    assert_eq!(s.within(PROMPT, back), Err(CallError::WouldBlock));
    assert_eq!(s.drain(pipe.at_standby), "0 bytes, WriterLost, end");
}

#[test]
fn a_borrower_that_moves_after_the_others_have_stopped_waiting_still_hears_of_the_recall() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    let End { process, descriptor } = pipe.elsewhere;
    s.write(pipe.writer, 24).unwrap();
    s.call(process, Request::Borrow { from: descriptor, max: 64 }).unwrap();
    let read = s.start_read(pipe.at_holder, 64);
    s.assert_waits(PROMISED, read);
    assert_eq!(s.move_to(process, 1), MoveOutcome::Completed);
    let recalled = s.start(process, Request::Wait(vec![(descriptor, Interest::Recalled)]));
    s.within(PROMPT, recalled).unwrap();
    give_back(&mut s, pipe.elsewhere, 24);
    assert_eq!(bytes(s.within(PROMPT, read)), 24);
}

#[test]
fn no_more_goes_back_than_was_borrowed() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    let back = give_back(&mut s, pipe.elsewhere, 25);
    assert_eq!(s.within(PROMPT, back), Err(CallError::WouldBlock));
    let read = s.start_read(pipe.at_holder, 64);
    assert_eq!(bytes(s.within(PROMPT, read)), 16);
}

#[test]
fn the_loan_of_a_lost_reader_is_reported() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    s.strike(Fault::PowerLoss(s.machine_of(pipe.elsewhere.process)));
    assert_eq!(s.drain(pipe.at_holder), "16 bytes, Skipped, end");
    assert_eq!(s.status(pipe.at_holder).set_aside, 1);
}

/// A private inbox copies such bytes only afterwards. Until then they are where their only reader is.
#[test]
fn bytes_that_went_back_into_a_private_inbox_outlive_any_crash_that_a_reader_outlives() {
    let mut outlived = 0;
    for (crashed, steps) in [0, 2].into_iter().flat_map(|it| (0..80).map(move |steps| (it, steps)))
    {
        let mut s = Scenario::new(4);
        let (writer, reader) = s.pipe(1, 0);
        s.write(writer, 24).unwrap();
        let borrow = Request::Borrow { from: reader.descriptor, max: 64 };
        assert_eq!(bytes(s.call(reader.process, borrow)), 24);
        s.close(writer).unwrap();
        s.run(PROMPT);
        s.lose(frames("offer"));
        let back = give_back(&mut s, reader, 16);
        assert_eq!(s.result(back), Ok(Reply::Done));
        s.start_move(reader.process, 2);
        (0..steps).for_each(|_| _ = s.step(Micros::MAX));
        s.strike(Fault::PowerLoss(crashed));
        s.run(LONG);
        if s.can_act(reader.process) {
            outlived += 1;
            assert_eq!(s.drain(reader), "16 bytes, end", "machine {crashed}, after {steps} steps");
        }
    }
    assert!(outlived >= 40, "the reader outlived only {outlived} crashes");
}

#[test]
fn a_borrower_that_is_lost_as_it_gives_back_is_not_told_to_keep_what_another_has_read() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    let machine = s.machine_of(pipe.elsewhere.process);
    s.lose(frames("granted").to(machine));
    let back = give_back(&mut s, pipe.elsewhere, 8);
    s.assert_waits(PROMPT, back);
    let pause = s.strike(Fault::Pause(machine));
    assert_eq!(s.drain(pipe.at_holder), "24 bytes, end");
    s.run(2 * PROMISED);
    s.release_all();
    s.heal(pause);
    assert_eq!(s.within(PROMISED, back), Err(CallError::Unknown));
}

#[test]
fn a_borrower_that_was_given_up_learns_that_its_bytes_are_still_its_own() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    let machine = s.machine_of(pipe.elsewhere.process);
    s.lose(frames("claim").from(machine));
    let back = give_back(&mut s, pipe.elsewhere, 8);
    s.assert_waits(PROMPT, back);
    let pause = s.strike(Fault::Pause(machine));
    assert_eq!(s.drain(pipe.at_holder), "16 bytes, Skipped, end");
    s.run(2 * PROMISED);
    s.release_all();
    s.heal(pause);
    assert_eq!(s.within(PROMISED, back), Err(CallError::WouldBlock));
}

#[test]
fn a_read_does_not_wait_for_each_of_several_stalled_borrowers() {
    read_behind_stalled_borrowers(3, |from| Request::Read { from, max: 8 });
}

#[test]
fn nor_does_another_borrower() {
    read_behind_stalled_borrowers(3, |from| Request::Borrow { from, max: 8 });
}

/// An open defect, asserted to fail. Only its own loan shows that a borrower has stalled.
#[test]
#[should_panic(expected = "one borrower after another")]
fn nor_one_behind_many() {
    read_behind_stalled_borrowers(8, |from| Request::Borrow { from, max: 8 });
}

/// The reader that does not borrow is to go first once the loan is passed over, but its node is silent.
#[test]
fn a_borrower_does_not_wait_for_a_silent_reader_that_is_overdue() {
    for on in [2, 0] {
        let mut s = limited(4, Limits { give_up: Limits::GIVE_UP_MAX, ..Limits::default() });
        let (writer, reader) = s.pipe(0, 0);
        let stalled = s.share(reader, 0);
        let away = s.other_than(&[[0, 2].as_slice(), &s.mirrors()].concat());
        let [plain, borrower] = [away, on].map(|on| s.share(reader, on));
        s.write(writer, 8).unwrap();
        s.call(stalled.process, Request::Borrow { from: stalled.descriptor, max: 8 }).unwrap();
        s.write(writer, 8).unwrap();
        s.start_read(plain, 8);
        let read = s.start(borrower.process, Request::Borrow { from: borrower.descriptor, max: 8 });
        s.run(10 * MS);
        s.strike(Fault::Pause(away));
        let claims = s.delivered(frames("claim"));
        assert_eq!(bytes(s.within(PROMISED, read)), 8);
        assert!(s.delivered(frames("claim")) <= claims + 2, "it was woken in vain");
    }
}

fn read_behind_stalled_borrowers(stalled: usize, read: impl Fn(Descriptor) -> Request) {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    for _ in 0..stalled {
        let End { process, descriptor } = s.share(reader, 0);
        s.start(process, Request::Borrow { from: descriptor, max: 8 });
        s.run(PROMPT);
    }
    let read = s.start(reader.process, read(reader.descriptor));
    s.run(PROMPT);
    for _ in 0..=stalled {
        s.write(writer, 8).unwrap();
    }
    s.run(PROMISED);
    assert!(s.poll(read).is_some(), "the read waits for one borrower after another");
}

/// The borrower exits before it hears that its bytes have gone back. So does the reader that they are
/// granted to next, once a third has read on. Nobody has had them, and the history must show that.
#[test]
fn bytes_that_went_back_unanswered_are_recovered_as_never_delivered() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    for unanswered in [pipe.elsewhere, pipe.at_standby] {
        s.lose(frames("granted").to(s.machine_of(unanswered.process)));
    }
    give_back(&mut s, pipe.elsewhere, 24);
    s.run(PROMPT);
    s.start_read(pipe.at_standby, 24);
    s.run(PROMPT);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    for unanswered in [pipe.elsewhere, pipe.at_standby] {
        s.call(unanswered.process, Request::Exit).unwrap();
    }
    s.release_and_reset();
    let recovered = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { maybe_delivered: false, .. })));
    s.finish();
}

#[test]
fn a_loan_ends_where_a_write_ends_unless_its_first_does_not_fit() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    for size in [24, 24, 24, 80] {
        s.write(pipe.writer, size).unwrap();
    }
    let borrow = Request::Borrow { from: pipe.elsewhere.descriptor, max: 64 };
    let loans = [(); 4].map(|()| bytes(s.call(pipe.elsewhere.process, borrow.clone())));
    assert_eq!(loans, [48, 24, 64, 16]);
}

#[test]
fn a_borrower_that_waits_to_read_is_woken_for_the_end() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    let borrow = Request::Borrow { from: reader.descriptor, max: 64 };
    assert_eq!(bytes(s.call(reader.process, borrow)), 24);
    let wait = Request::Wait(vec![(reader.descriptor, Interest::Readable)]);
    let readable = s.start(reader.process, wait);
    s.assert_waits(PROMPT, readable);
    s.close(writer).unwrap();
    s.within(PROMPT, readable).unwrap();
    assert_eq!(s.drain(reader), "0 bytes, end");
}

#[test]
fn a_read_by_offset_ends_its_readers_loan() {
    let mut s = Scenario::new(5);
    let End { process, descriptor: from } = lent(&mut s).elsewhere;
    assert_eq!(bytes(s.call(process, Request::Borrow { from, max: 64 })), 16);
    let end = s.start(process, Request::ReadAt { from, offset: 40, max: 64, is_patient: false });
    assert_eq!(s.within(PROMPT, end), Ok(Reply::End));
}

/// A sharer of a datagram socket has borrowed a message that passes an end. Returns it, and another sharer.
fn lent_with_an_end(s: &mut Scenario) -> (End, End) {
    let idle = s.open(0, Request::BindDatagram { name: "jobs".into() });
    let (busy, sender) = (s.share(idle, 1), s.open(2, Request::Connect { name: "jobs".into() }));
    let (passed, _) = crate::quotas::pipe_in(s, sender.process).unwrap();
    let pass = s.start_pass(sender, 24, vec![passed.descriptor]);
    s.result(pass).unwrap();
    assert_eq!(bytes(s.call(idle.process, Request::Borrow { from: idle.descriptor, max: 64 })), 24);
    (idle, busy)
}

#[test]
fn a_datagram_that_its_borrower_forfeits_is_reported_and_can_be_recovered() {
    let mut s = Scenario::new(3);
    let (idle, busy) = lent_with_an_end(&mut s);
    s.call(idle.process, Request::Forfeit(idle.descriptor)).unwrap();
    s.run(PROMPT);
    assert_eq!(s.status(busy).set_aside, 1);
    let recovered = s.call(busy.process, Request::Recover(busy.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { chunks, .. }) if chunks.concat().len() == 24));
}

/// The reader `elsewhere` has borrowed a write without the reading end in it, which has 16 bytes to read.
fn lent_without_its_end(s: &mut Scenario) -> SharedPipe {
    let pipe = s.shared_pipe();
    let (writer, passed) = crate::quotas::pipe_in(s, pipe.writer.process).unwrap();
    s.write(writer, 16).unwrap();
    let pass = s.start_pass(pipe.writer, 24, vec![passed.descriptor]);
    s.result(pass).unwrap();
    [writer, passed].into_iter().for_each(|it| s.close(it).unwrap());
    let borrow = Request::BorrowBytes { from: pipe.elsewhere.descriptor, max: 64 };
    assert!(matches!(s.call(pipe.elsewhere.process, borrow), Ok(Reply::Withheld { .. })));
    pipe
}

#[track_caller]
fn assert_brings_the_end(s: &mut Scenario, process: ProcessId, request: Request) {
    let Reply::Data { chunks, passed, .. } = s.call(process, request).unwrap() else { panic!() };
    assert_eq!((chunks.concat().len(), passed.len()), (24, 1));
    assert_eq!(s.read(End { process, descriptor: passed[0].descriptor }, 64), Ok(16));
}

#[test]
fn a_loan_goes_back_with_its_end() {
    for fails_over in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = lent_without_its_end(&mut s);
        if fails_over {
            s.strike(Fault::PowerLoss(0));
        }
        s.run(LONG);
        let back = give_back(&mut s, pipe.elsewhere, 24);
        s.result(back).unwrap();
        s.call(pipe.elsewhere.process, Request::Exit).unwrap();
        let End { process, descriptor: from } = pipe.at_standby;
        assert_brings_the_end(&mut s, process, Request::Read { from, max: 64 });
        s.finish();
    }
}

#[test]
fn its_borrower_gets_the_end_once_also_after_a_move_a_failover_or_a_long_cut() {
    for (case, to_confirm) in (0..4).flat_map(|case| [(case, 0), (case, PROMPT)]) {
        let mut s = Scenario::new(5);
        let End { process, descriptor } = lent_without_its_end(&mut s).elsewhere;
        s.run(to_confirm);
        match case {
            0 => {}
            1 => assert_eq!(s.move_to(process, 1), MoveOutcome::Completed),
            2 => _ = s.strike(Fault::PowerLoss(0)),
            _ => s.endure(isolation(s.machine_of(process), 5), LONG),
        }
        s.run(LONG);
        assert_brings_the_end(&mut s, process, Request::Redeem(descriptor));
        assert!(s.call(process, Request::Redeem(descriptor)).is_err());
    }
}

#[test]
fn the_end_goes_to_another_reader_if_its_borrower_exits_as_it_asks_for_it() {
    let mut s = Scenario::new(5);
    let pipe = lent_without_its_end(&mut s);
    s.lose(frames("granted").to(s.machine_of(pipe.elsewhere.process)));
    s.start(pipe.elsewhere.process, Request::Redeem(pipe.elsewhere.descriptor));
    s.run(PROMPT);
    s.call(pipe.elsewhere.process, Request::Exit).unwrap();
    let End { process, descriptor: from } = pipe.at_standby;
    assert_brings_the_end(&mut s, process, Request::Read { from, max: 64 });
}

#[test]
fn a_borrower_that_is_cut_off_as_it_gives_back_reads_those_bytes_afterwards() {
    for has_others in [false, true] {
        let mut s = Scenario::new(5);
        let pipe = lent(&mut s);
        s.run(PROMPT);
        let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
        let back = give_back(&mut s, pipe.elsewhere, 8);
        assert_eq!(s.within(PROMISED, back), Err(CallError::Unknown));
        assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
        if !has_others {
            [pipe.at_holder, pipe.at_standby].into_iter().for_each(|it| s.close(it).unwrap());
        }
        s.run(LONG);
        s.heal(cut);
        s.run(PROMISED);
        assert_eq!(s.read(pipe.elsewhere, 64), Ok(8));
    }
}

/// An open defect, asserted to fail: by then another sharer has read later bytes.
#[test]
#[should_panic(expected = "bytes were read out of order")]
fn and_in_the_order_of_the_stream() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    s.run(PROMPT);
    let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
    let back = give_back(&mut s, pipe.elsewhere, 24);
    assert_eq!(s.within(PROMISED, back), Err(CallError::Unknown));
    assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    s.read(pipe.elsewhere, 64).ok();
    s.finish();
}

#[test]
fn but_not_without_the_ends_that_came_with_them() {
    let mut s = Scenario::new(5);
    let sharer = lent_without_its_end(&mut s).elsewhere;
    assert_brings_the_end(&mut s, sharer.process, Request::Redeem(sharer.descriptor));
    s.run(PROMPT);
    let cut = s.strike(isolation(s.machine_of(sharer.process), 5));
    let back = give_back(&mut s, sharer, 24);
    assert_eq!(s.within(PROMISED, back), Err(CallError::Unknown));
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(sharer, 64), Err(CallError::Lost));
}

#[test]
fn but_the_rest_of_a_message_is_never_read_as_a_message() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.socket_pair(Framing::Messages, 1, 0);
    s.share(reader, 0);
    let away = s.other_than(&[&[0, 1], &s.mirrors()[..]].concat());
    let sharer = s.share(reader, away);
    s.write(writer, 24).unwrap();
    s.call(sharer.process, Request::Borrow { from: sharer.descriptor, max: 64 }).unwrap();
    s.run(PROMPT);
    let cut = s.strike(isolation(away, 5));
    let back = give_back(&mut s, sharer, 8);
    assert_eq!(s.within(PROMISED, back), Err(CallError::Unknown));
    s.run(LONG);
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(sharer, 64), Err(CallError::Lost));
    let recovered = s.call(reader.process, Request::Recover(reader.descriptor));
    assert!(matches!(recovered, Ok(Reply::SetAside { chunks, .. }) if chunks.concat().len() == 8));
}

#[test]
fn a_read_that_does_not_wait_gets_a_loan_that_comes_back_at_once_and_waits_for_no_other() {
    let mut s = Scenario::new(5);
    let pipe = lent(&mut s);
    let poll = |s: &mut Scenario, End { process, descriptor: from }| {
        s.start_timed(process, Request::Read { from, max: 8 }, Some(0))
    };
    let End { process, descriptor: from } = pipe.elsewhere;
    for (reader, lent, next) in [(pipe.at_holder, 24, 16), (pipe.at_standby, 16, 24)] {
        let read = poll(&mut s, reader);
        s.call(process, Request::Wait(vec![(from, Interest::Recalled)])).unwrap();
        give_back(&mut s, pipe.elsewhere, lent);
        assert_eq!(bytes(s.within(PROMPT, read)), 8);
        assert_eq!(bytes(s.call(process, Request::Borrow { from, max: 24 })), next);
    }
    for patience in [SECOND * 6 / 10, MS] {
        let read = poll(&mut s, pipe.at_holder);
        assert_eq!(s.within(patience, read), Err(CallError::WouldBlock));
    }
}

#[test]
fn a_readers_own_loan_does_not_hide_later_bytes_from_its_poll() {
    let mut s = Scenario::new(3);
    let (writer, End { process, descriptor: from }) = s.pipe(0, 1);
    s.write(writer, 24).unwrap();
    s.call(process, Request::Borrow { from, max: 64 }).unwrap();
    s.write(writer, 16).unwrap();
    let poll = s.start_timed(process, Request::Wait(vec![(from, Interest::Readable)]), Some(0));
    s.within(PROMPT, poll).unwrap();
}
