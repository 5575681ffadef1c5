//! No number of passed ends, or of lost sharers, makes an inbox forget one.

use crate::support::*;

const ENDS_PER_MESSAGE: usize = 253;

/// Node 0 passes copies of `end` to node 1, whose frames to the sender and to the inbox of `end`, on
/// node 2, are held. Returns the carrier's two sides, and what has been read from it.
fn pass_unheard(s: &mut Scenario, end: End, messages: usize) -> (Vec<End>, End, Vec<End>) {
    let Ok(Reply::Pair(reader, writer)) = s.call(end.process, Request::Pipe) else { panic!() };
    let [reader, writer] = [reader, writer].map(|it| End { descriptor: it.descriptor, ..end });
    let receiver = s.hand_over(reader, 1);
    let mut senders = vec![writer];
    for _ in 1..messages {
        let call = s.start(end.process, Request::Duplicate(writer.descriptor));
        senders.push(s.opened(end.process, call));
    }
    for &sender in &senders {
        s.write(sender, 8).unwrap();
        s.read(receiver, 8).unwrap();
    }
    s.run(2 * SECOND);
    [0, 2].into_iter().for_each(|to| s.hold(all_frames(1, to)));
    let mut taken = Vec::new();
    for &sender in &senders {
        s.start_pass(sender, 8, vec![end.descriptor; ENDS_PER_MESSAGE]);
        let read = s.start_read(receiver, 8);
        let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("no message") };
        taken.extend(passed.iter().map(|it| End { descriptor: it.descriptor, ..receiver }));
    }
    (senders, receiver, taken)
}

fn failed_writes(s: &mut Scenario, ends: &[End]) -> usize {
    let writes = Vec::from_iter(ends.iter().map(|&end| s.start_write(end, 8)));
    writes.into_iter().filter(|&write| s.result(write).is_err()).count()
}

#[test]
fn ends_outlast_a_move_of_their_carrier_before_its_receipts() {
    let mut s = lossless(4);
    let (writer, _) = s.pipe(0, 2);
    let (_, receiver, taken) = pass_unheard(&mut s, writer, 3);
    s.hand_over(receiver, 3);
    s.run(1_200 * MS);
    s.release_all();
    assert_eq!(failed_writes(&mut s, &taken), 0);
}

#[test]
fn so_they_do_if_the_carrier_has_ended_by_the_time_that_their_inbox_asks() {
    let mut s = lossless(4);
    let (writer, _) = s.pipe(0, 2);
    let (senders, receiver, taken) = pass_unheard(&mut s, writer, 3);
    s.hold(all_frames(0, 2));
    let receiver = s.hand_over(receiver, 3);
    senders.into_iter().chain([receiver]).for_each(|end| s.close(end).unwrap());
    s.release(all_frames(0, 2));
    s.run(500 * MS);
    s.release_all();
    assert_eq!(failed_writes(&mut s, &taken), 0);
}

#[test]
fn the_older_ones_are_reviewed_until_their_inbox_has_heard_from_their_owner() {
    let mut s = lossless(4);
    let (writer, _) = s.pipe(0, 2);
    let (_, receiver, _) = pass_unheard(&mut s, writer, 3);
    s.hand_over(receiver, 3);
    s.release_all();
    s.run(3 * SECOND);
    let reviews = s.delivered(frames("review-trails"));
    s.run(3 * SECOND);
    assert!(reviews > 0 && s.delivered(frames("review-trails")) == reviews);
}

#[test]
fn no_number_of_lost_sharers_frees_what_was_set_aside() {
    const SHARERS: usize = 300;
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    for _ in 0..SHARERS {
        let sharer = s.share(reader, 0);
        s.write(writer, 8).unwrap();
        s.call(sharer.process, Request::Borrow { from: sharer.descriptor, max: 8 }).unwrap();
        s.strike(Fault::Kill(sharer.process));
    }
    s.run(PROMPT);
    let recovered =
        (0..).take_while(|_| s.call(reader.process, Request::Recover(reader.descriptor)).is_ok());
    assert_eq!(recovered.count(), SHARERS);
}

#[test]
fn a_socket_works_though_the_process_that_passes_it_is_killed_before_the_receipt() {
    let mut s = Scenario::new(4);
    let (passed, client) = s.socket_pair(Framing::Bytes, 0, 2);
    let Ok(Reply::Pair(reader, sender)) = s.call(passed.process, Request::Pipe) else { panic!() };
    let [reader, sender] = [reader, sender].map(|it| End { descriptor: it.descriptor, ..passed });
    let receiver = s.hand_over(reader, 1);
    s.start_pass(sender, 8, vec![passed.descriptor]);
    s.stop_before(frames("write").to(1));
    s.strike(Fault::Kill(passed.process));
    s.run(400 * MS);
    s.release_all();
    let read = s.start_read(receiver, 8);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("no message") };
    let worker = End { descriptor: passed[0].descriptor, ..receiver };
    assert_eq!(s.drain(receiver), "0 bytes, WriterLost, end");
    for (from, to) in [(client, worker), (worker, client)] {
        s.write(from, 8).unwrap();
        assert_eq!(s.read(to, 8), Ok(8));
    }
    s.finish();
}
