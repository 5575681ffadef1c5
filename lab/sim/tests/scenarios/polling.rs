//! The nodes of a stream's copies decide a question that the arbiter has forgotten.

use crate::support::*;

/// A shared pipe with 24 saved bytes.
fn saved(machines: usize) -> (Scenario, SharedPipe) {
    let mut s = Scenario::new(machines);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    (s, pipe)
}

/// How many bytes the sharers get between them.
fn total(s: &mut Scenario, readers: &[End]) -> usize {
    let reads = Vec::from_iter(readers.iter().map(|&reader| s.start_read(reader, 64)));
    s.run(PROMISED);
    let data = reads.into_iter().filter_map(|read| s.poll(read).cloned());
    data.filter(|it| matches!(it, Ok(Reply::Data { .. }))).map(bytes).sum()
}

/// Each reaches other nodes only until it is nominated, so they are in turn and neither finds an heir.
#[test]
fn two_nominees_that_have_outbid_each_other_outlast_a_forgotten_verdict() {
    for rounds in 1..6 {
        let (mut s, pipe) = saved(4);
        let machines = [0, pipe.standby];
        let mut cuts = machines.map(|machine| s.strike(isolation(machine, 4)));
        s.stop_on(Mark::StandbyWon);
        for turn in (0..2).cycle().take(rounds - 1) {
            s.until("it is outbid", |s| s.node(machines[turn]).inboxes().is_empty());
            s.heal(cuts[turn]);
            s.stop_on(Mark::StandbyWon);
            cuts[turn] = s.strike(isolation(machines[turn], 4));
        }
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        cuts.into_iter().for_each(|cut| s.heal(cut));
        s.run(PROMISED);
        assert_eq!(total(&mut s, &[pipe.at_holder, pipe.at_standby, pipe.elsewhere]), 24);
        s.finish();
    }
}

/// The holder has gone on without the standby, whose reader must not get the same bytes.
#[test]
fn a_poll_finds_the_verdict_that_another_node_has_heard() {
    let (mut s, pipe) = saved(5);
    let cut = s.strike(Fault::Partition(vec![pipe.standby]));
    s.stop_on(Mark::HolderWon);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.strike(Fault::ArbiterForgets);
    s.run(LONG);
    s.lose(frames("vacant"));
    s.heal(cut);
    s.run(PROMISED);
    assert!(s.delivered(frames("polled")) > 0, "there was no poll");
    assert_eq!(total(&mut s, &[pipe.at_standby]), 0);
    s.finish();
}

/// Both copies bid, and each is polled while its own poll is open.
#[test]
fn of_two_polls_that_cross_only_one_decides() {
    let (mut s, pipe) = saved(5);
    s.hold(all_frames(0, pipe.standby));
    s.hold(all_frames(pipe.standby, 0));
    s.strike(Fault::ArbiterForgets);
    s.run(LONG);
    assert!(s.marks().count(Mark::QuestionRefused) > 1, "the copies have not bid");
    let reads = [pipe.at_holder, pipe.at_standby].map(|reader| s.start_read(reader, 64));
    s.release_all();
    s.run(PROMISED);
    let got = reads.into_iter().filter_map(|read| s.poll(read).cloned());
    assert_eq!(got.map(bytes).sum::<usize>(), 24);
    s.finish();
}

/// Only the first holder's node has heard the verdict, and it is drained and switched off.
#[test]
fn a_standby_makes_no_salvage_beside_a_holder_that_the_directory_knows() {
    let (mut s, pipe) = saved(5);
    let pause = s.strike(Fault::Pause(pipe.standby));
    s.run(LONG);
    assert!(s.drains_within(2 * LONG, &[0]));
    s.endure(Fault::PowerLoss(0), LONG);
    s.strike(Fault::ArbiterForgets);
    s.run(LONG);
    s.heal(pause);
    s.run(PROMISED);
    s.declare_the_dead();
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.finish();
}

/// The standby knows the reader's destination, but has not heard that it has left the holder's node.
#[test]
fn a_salvage_waits_for_a_reader_that_has_left_the_dead_holders_node() {
    let mut s = Scenario::new(4);
    let (writer, first) = s.pipe(1, 0);
    let reader = s.share(first, 0);
    s.write(writer, 24).unwrap();
    let standby = s.mirrors()[0];
    let target = s.other_than(&[0, 1, standby]);
    s.start_move(reader.process, target);
    s.stop_at(MoveStep::Sealed { buffered: 0 });
    s.lose(frames("feed").from(0));
    s.stop_after(frames("commit"));
    let death = s.strike(Fault::PowerLoss(0));
    s.strike(Fault::ArbiterForgets);
    s.stop_when_asked_by(standby);
    let cut = s.strike(isolation(target, 4));
    s.run(LONG);
    s.heal(death);
    s.run(2 * LONG);
    s.heal(cut);
    s.run(PROMISED);
    let found = s.call(reader.process, Request::Recover(reader.descriptor));
    assert!(matches!(found, Ok(Reply::SetAside { .. })), "{found:?}");
    s.finish();
}

/// Such a process looks only at the waits on the references that have changed.
#[test]
fn each_of_many_waits_ends_for_its_own_socket_alone() {
    let mut s = Scenario::new(3);
    let server = s.spawn(0);
    let (mut ours, mut theirs, mut waits) = (Vec::new(), Vec::new(), Vec::new());
    let wait = |s: &mut Scenario, end: End| {
        s.start(server, Request::Wait(vec![(end.descriptor, Interest::Readable)]))
    };
    for _ in 0..30 {
        let Ok(Reply::Pair(one, other)) = s.call(server, Request::SocketPair(Framing::Bytes))
        else {
            panic!("no sockets")
        };
        let [one, other] =
            [one, other].map(|it| End { process: server, descriptor: it.descriptor });
        theirs.push(s.hand_over(other, 1));
        waits.push(wait(&mut s, one));
        ours.push(one);
    }
    let is_ready = |end: End| Ok(Reply::Ready(vec![(end.descriptor, Interest::Readable)]));
    // So many waits come and go that the index is built anew several times.
    for turn in 0..300 {
        let at = turn * 7 % 30;
        s.write(theirs[at], 8).unwrap();
        assert_eq!(s.within(PROMPT, waits[at]), is_ready(ours[at]));
        assert_eq!(s.read(ours[at], 64), Ok(8));
        waits[at] = wait(&mut s, ours[at]);
        if turn == 200 {
            assert_eq!(s.move_to(server, 2), MoveOutcome::Completed);
        }
    }
    s.close(ours[0]).unwrap();
    assert_eq!(s.within(PROMPT, waits[0]), Err(CallError::Cancelled));
    s.call(server, Request::Shutdown(ours[1].descriptor, Direction::Read)).unwrap();
    assert_eq!(s.within(PROMPT, waits[1]), is_ready(ours[1]));
    s.close(theirs[2]).unwrap();
    assert_eq!(s.within(PROMPT, waits[2]), is_ready(ours[2]));
    waits[3..].iter().for_each(|&wait| assert_eq!(s.poll(wait), None));
    s.finish();
}
