//! Calls and moves that waited when nothing was in their way, or were not told why they did.

use super::*;

#[test]
fn a_standby_that_was_lost_hears_again_of_its_demotion() {
    let mut losses = 0;
    for length in (3_800..4_800).step_by(50) {
        let mut s = Scenario::new(3);
        let (_, reader) = s.pipe(0, 0);
        // A second reader lies in a message, so the standby is not pinned.
        let (sender, carrier) = pipe_beside(&mut s, reader);
        let (to, data, pass) = (sender.descriptor, s.payload(8), vec![reader.descriptor]);
        s.call(reader.process, Request::Write { to, data, pass, chained: false }).unwrap();
        s.run(2 * SECOND);
        s.lose(frames("feed"));
        s.start_close(carrier);
        s.run(MS);
        let pause = s.strike(Fault::Pause(0));
        s.run(length * MS);
        s.release_all();
        s.heal(pause);
        s.run(2 * SECOND);
        // Short of a loss, the frames would not have been dropped.
        if s.node(0).marks().count(Mark::PeerLost) == 0 {
            continue;
        }
        losses += 1;
        let is_shared = s.node(0).inboxes().iter().any(|inbox| inbox.shared);
        assert!(!is_shared, "it is still shared after a pause of {length} ms");
        assert_eq!(s.move_to(reader.process, 1), MoveOutcome::Completed);
        s.finish();
    }
    assert!(losses > 0);
}

#[test]
fn a_reader_does_not_wait_for_the_arbiter_at_a_standby_that_was_left_behind() {
    for has_bytes in [false, true] {
        for length in (4_500..6_000).step_by(250) {
            let mut s = Scenario::new(5);
            let pipe = s.shared_pipe();
            if has_bytes {
                s.write(pipe.writer, 24).unwrap();
            }
            s.strike(Fault::ArbiterCut(pipe.standby));
            s.endure(Fault::Pause(pipe.standby), length * MS);
            s.run(PROMPT);
            let read = s.start_read(pipe.at_standby, 64);
            _ = s.within(PROMISED, read);
            s.finish();
        }
    }
}

#[test]
fn a_straggler_whose_bytes_have_gone_to_another_is_told_of_the_wait_for_a_verdict() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.endure(Fault::Partition(vec![s.machine_of(pipe.elsewhere.process)]), LONG);
    s.run(PROMISED);
    s.strike(Fault::ArbiterDown);
    s.strike(Fault::PowerLoss(pipe.standby));
    s.start_read(pipe.at_holder, 64);
    s.run(PROMISED);
    let read = s.start_read(pipe.elsewhere, 64);
    assert_eq!(s.within(PROMPT, read), Err(CallError::ArbiterUnavailable));
    s.finish();
}

#[test]
fn a_standby_with_no_reader_gives_up_as_soon_as_its_patience_is_over() {
    for delay in (0..250).step_by(25) {
        let mut s = Scenario::new(2);
        let (writer, reader) = s.pipe(1, 0);
        s.share(reader, 1);
        let Ok(Reply::Pair(..)) = s.call(reader.process, Request::Pipe) else { panic!("no pipe") };
        s.run(2 * SECOND + delay * MS);
        s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(0));
        let write = s.start_write(writer, 24);
        s.stop_on(Mark::PeerLost);
        assert_eq!(s.within(210 * MS, write), Err(CallError::Unknown));
        s.finish();
    }
}

#[test]
fn a_move_does_not_wait_for_an_opening_whose_keeper_is_silent() {
    let mut s = Scenario::new(4);
    s.open(0, Request::BindDatagram { name: "web".into() });
    s.run(2 * SECOND);
    s.strike(Fault::PowerLoss(0));
    let (sender, _) = s.start_connect(1);
    s.run(PROMPT);
    let asked = s.now();
    assert_eq!(s.move_to(sender, 2), MoveOutcome::Completed);
    assert!(s.now() - asked < 3 * SECOND, "the move took {} us", s.now() - asked);
    s.finish();
}

/// The opening first asks the dead keeper, and then hears of the holder from the directory.
#[test]
fn an_opening_does_not_fall_back_on_a_keeper_that_has_been_lost() {
    let mut s = Scenario::new(3);
    s.open(0, fifo(Direction::Write));
    s.run(2 * SECOND);
    let standby = s.mirrors()[0];
    s.strike(Fault::PowerLoss(standby));
    let process = s.spawn(s.other_than(&[0, standby]));
    let open = s.start(process, fifo(Direction::Write));
    s.run(PROMPT);
    s.strike(Fault::ArbiterDown);
    s.stop_on(Mark::HolderGaveUp);
    s.within(PROMPT, open).unwrap_err();
    s.finish();
}
