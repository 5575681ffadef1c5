//! The figures that benchmarks take from the report.

use driftline_history::*;

use crate::script::*;

#[test]
fn a_write_meets_a_move_until_100_ms_after_it() {
    let report = passes(|s| {
        let (writer, reader) = s.pipe(0, 1);
        for step in 0..4 {
            let record = s.write(writer);
            if step == 1 {
                s.migrate(reader.process, 2);
            }
            s.read(reader, &[record]);
            s.wait(60);
        }
    });
    let met: Vec<bool> = report.writes.iter().map(|write| write.meets_move).collect();
    assert_eq!(met, [false, true, true, false]);
}

#[test]
fn a_relayed_record_is_timed_to_its_last_byte_on_its_last_hop() {
    let report = passes(|s| {
        let (near, far) = s.socket_pair(false, 0, 1);
        s.note(What::Label { process: far.process, label: 9 });
        let record = s.write(near);
        s.wait(10);
        s.read(far, &[record]);
        s.begin_write(far, record, &[]);
        s.gets(near, data(&[part(record, 0, 63)]));
        s.wait(20);
        s.gets(near, data(&[part(record, 63, 64)]));
    });
    let figures = report.writes.iter().map(|write| {
        let read = write.read.unwrap();
        (write.label, (read - write.due) / MS, (read - write.first_due) / MS, write.last_hop)
    });
    assert_eq!(figures.collect::<Vec<_>>(), [(0, 10, 10, false), (9, 20, 30, true)]);
}

#[test]
fn a_crash_in_a_move_is_timed_to_the_peers_error() {
    let report = passes(|s| {
        let (writer, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.seal(writer.process, 2);
        s.crash(0);
        s.wait(4_321);
        s.end(read, Err(Failure::WriterLost));
    });
    assert_eq!(report.errors.iter().map(|error| error.delay / MS).collect::<Vec<_>>(), [4_321]);
    let moves = report.moves.iter().map(|fact| (fact.lost, fact.struck.is_some()));
    assert_eq!(moves.collect::<Vec<_>>(), [(false, false), (true, true)]);
}

#[test]
fn a_clients_wait_in_the_backlog_is_no_part_of_its_errors_time() {
    for (victim, delay) in [(2, 4_200), (7, 5_700)] {
        let (report, _) = run(|s| {
            crate::connections::listener(s, "api");
            let (client, _) = crate::connections::dial(s);
            let read = s.begin_read(client);
            s.wait(1_500);
            s.strike(isolate(victim));
            s.wait(4_200);
            s.end(read, Err(Failure::Lost));
        });
        assert_eq!(report.errors[0].delay / MS, delay);
    }
}

/// The standby's crash has nothing to do with the time of the ending.
#[test]
fn an_ending_is_timed_from_the_last_writers_close_though_that_returns_later() {
    let (report, _) = run(|s| {
        let [writer, reader, _] = crate::sharing::shared(s);
        let other = s.share(writer, 1);
        s.crash(0);
        s.wait(1_000);
        s.crash(3);
        s.wait(4_900);
        let read = s.begin_read(reader);
        s.wait(500);
        let close = s.begin(other.process, Request::Close(other.descriptor));
        s.wait(40);
        s.end(read, Err(Failure::WriterLost));
        s.wait(10);
        s.end(close, Ok(Reply::Done));
    });
    assert_eq!(report.errors[0].delay / MS, 40);
}

#[test]
fn an_error_is_timed_without_the_wait_of_limit_c_and_with_any_other() {
    let delay = |standby_dies: bool, arbiter_is_out: bool, reader_is_away: bool| {
        let (report, _) = run(|s| {
            let (writer, reader) = s.pipe(0, if reader_is_away { 1 } else { 2 });
            s.copies(reader, 2, 3);
            s.share(reader, 2);
            s.write(writer);
            s.wait(10_000);
            let read = s.begin_read(reader);
            s.crash(0);
            s.wait(4_000);
            if standby_dies {
                s.crash(3);
            }
            match arbiter_is_out {
                true => s.suffer(Fault::ArbiterOut(Nodes::All), 3_000),
                false => s.wait(3_000),
            }
            s.wait(100);
            s.end(read, Err(Failure::WriterLost));
        });
        report.errors[0].delay / MS
    };
    assert_eq!(delay(true, true, true), 4_100);
    assert_eq!(delay(false, true, true), 7_100);
    assert_eq!(delay(true, false, true), 7_100);
    assert_eq!(delay(true, true, false), 7_100);
}

#[test]
fn a_move_in_doubt_shortens_an_errors_time_only_as_limit_a_allows() {
    let delay = |has_arbiter: bool, told_after| {
        let (report, _) = run(|s| {
            let (_, reader) = s.pipe(0, 1);
            let read = s.begin_read(reader);
            let moving = s.seal(reader.process, 2);
            moving.on_target(s, MoveStep::Prepared);
            moving.on_source(s, MoveStep::Committed);
            s.crash(0);
            let cut = s.strike(isolate(2));
            match has_arbiter {
                true => s.wait(6_000),
                false => s.suffer(Fault::ArbiterOut(only(&[2])), 6_000),
            }
            s.heal(cut);
            moving.run(s, STATE);
            s.wait(told_after);
            s.end(read, Err(Failure::WriterLost));
        });
        report.errors[0].delay / MS
    };
    assert_eq!(delay(false, 400), 400);
    assert_eq!(delay(false, 600), 6_600);
    assert_eq!(delay(true, 400), 6_400);
}

#[test]
fn the_wait_of_another_stream_does_not_shorten_an_errors_time() {
    let (report, _) = run(|s| {
        let (sender, _) = s.socket_pair(true, 1, 5);
        let [shared, passed] = [(); 2].map(|()| {
            let stream = Some(StreamId(s.number()));
            let reader =
                s.new_end(sender.process, Endpoint::Stream { reads: stream, writes: None });
            let writer =
                s.new_end(sender.process, Endpoint::Stream { reads: None, writes: stream });
            s.call(
                sender.process,
                Request::Pipe,
                Ok(Reply::Pair(reader.opened(), writer.opened())),
            );
            reader
        });
        s.copies(shared, 2, 3);
        s.share(shared, 2);
        let record = s.record();
        s.crash(5);
        let write = s.begin_write(sender, record, &[passed]);
        s.crash(3);
        s.suffer(Fault::ArbiterOut(Nodes::All), 7_000);
        s.end(write, Err(Failure::Unknown));
    });
    assert_eq!(report.errors[0].delay / MS, 7_000);
}

#[test]
fn a_writers_loss_is_timed_from_the_close_of_its_reader_on_the_same_node() {
    let report = passes(|s| {
        let (writer, reader) = s.pipe(0, 0);
        let interest = vec![(writer.descriptor, Interest::Loss)];
        let watch = s.begin(writer.process, Request::Wait(interest.clone()));
        let (cut, record) = (s.strike(isolate(0)), s.record());
        let write = s.begin_write(writer, record, &[]);
        s.wait(3_800);
        s.close(reader);
        s.wait(4_000);
        s.end(write, Err(Failure::Unknown));
        s.end(watch, Ok(Reply::Ready(interest)));
        s.heal(cut);
        s.wait(5_000);
    });
    assert_eq!(report.errors.iter().map(|error| error.delay / MS).max(), Some(4_000));
}

#[test]
fn every_call_that_a_loss_ends_is_timed() {
    let (report, _) = run(|s| {
        let [_, reader, _] = crate::sharing::shared(s);
        let interest = vec![(reader.descriptor, Interest::Loss)];
        let watch = s.begin(reader.process, Request::Wait(interest.clone()));
        let read = s.begin_read(reader);
        s.crash(0);
        s.wait(4_000);
        s.crash(2);
        s.wait(400);
        s.end(watch, Ok(Reply::Ready(interest)));
        s.wait(1_760);
        s.end(read, Err(Failure::WriterLost));

        // No deadline was sure here, since the cut healed in time.
        let (writer, _) = s.pipe(5, 6);
        let (record, cut) = (s.record(), s.strike(isolate(6)));
        let write = s.begin_write(writer, record, &[]);
        let close = s.begin(writer.process, Request::Close(writer.descriptor));
        s.wait(4_500);
        s.heal(cut);
        s.end(write, Err(Failure::Unknown));
        s.wait(100);
        s.end(close, Err(Failure::Lost));
    });
    let mut delays: Vec<_> = report.errors.iter().map(|error| error.delay / MS).collect();
    delays.sort_unstable();
    assert_eq!(delays, [4_400, 4_500, 4_600, 6_160]);
}

#[test]
fn violations_are_counted_by_promise_and_only_the_first_few_kept() {
    let mut s = Script::default();
    let (writer, _) = s.pipe(0, 1);
    (0..1_000).for_each(|_| _ = s.try_write(writer, Some(Failure::Overloaded)));
    s.try_write(writer, Some(Failure::Lost));
    let report = check(&s.events);
    assert_eq!(Vec::from_iter(report.by_promise), [(15, 1), (20, 1_000)]);
    assert_eq!((report.violation_count, report.violations.len()), (1_001, 11));
}

#[test]
fn a_crash_touches_a_write_that_was_read_and_still_awaited_its_receipt() {
    let report = passes(|s| {
        let (writer, reader) = s.pipe(0, 1);
        let (saved, unsaved) = (s.write(writer), s.record());
        s.begin_write(writer, unsaved, &[]);
        s.read(reader, &[saved, unsaved]);
        s.wait(100);
        s.crash(0);
        s.gets(reader, Err(Failure::WriterLost));
    });
    let touches = Vec::from_iter(report.writes.iter().map(|write| write.touch));
    assert_eq!(touches, [None, Some(Touch::End)]);
}
