//! Calls that never return, and waits that only look so.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

#[test]
fn back_pressure_is_not_a_hang_unless_the_reader_waits_too() {
    planted(Hang, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let record = s.record();
        s.begin_write(writer, record, &[]);
        if bug {
            s.begin_read(reader);
        }
        s.wait(60_000);
    });
}

#[test]
fn a_read_waits_beside_saved_bytes() {
    planted(Hang, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.wait(60_000);
        let record = s.write(writer);
        s.suffer(cut(2, 3), if bug { 6_000 } else { 1 });
        s.end(read, data(&[record.whole()]));
    });
}

#[test]
fn a_close_never_reaches_the_reader() {
    planted(Hang, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.begin_read(reader);
        if bug {
            s.close(writer);
        }
        s.wait(6_000);
    });
}

#[test]
fn one_writer_starves() {
    planted(Hang, |s, bug| {
        let (one, reader) = s.pipe(0, 1);
        let (other, record) = (s.share(one, 2), s.record());
        s.begin_write(one, record, &[]);
        for _ in 0..if bug { 7 } else { 4 } {
            s.wait(1_000);
            let record = s.write(other);
            s.read(reader, &[record]);
        }
    });
}

#[test]
fn a_call_is_left_when_all_has_drained() {
    planted(Hang, |s, drained| {
        let (writer, _) = s.pipe(0, 1);
        s.begin(writer.process, Request::Exit);
        s.note(What::Finished { drained });
    });
}

#[test]
fn a_closed_readers_node_is_the_one_where_it_closed() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.close(reader);
        s.migrate(reader.process, 2);
        s.suffer(isolate(if bug { 2 } else { 1 }), 4_000);
        s.try_write(writer, Some(Failure::Lost));
    });
}

#[test]
fn a_writer_behind_a_stalled_reader_is_not_starving() {
    passes(|s| {
        let (one, _) = s.pipe(0, 1);
        let (other, record) = (s.share(one, 2), s.record());
        s.begin_write(one, record, &[]);
        s.wait(20_000);
        s.write(other);
    });
}

#[test]
fn an_exit_may_wait_only_for_writes() {
    planted(Hang, |s, bug| {
        let ((writer, _), record) = (s.pipe(0, 1), s.record());
        let write = s.begin_write(writer, record, &[]);
        s.begin(writer.process, Request::Close(writer.descriptor));
        s.begin(writer.process, Request::Exit);
        if bug {
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
        }
        s.wait(6_000);
    });
}

#[test]
fn a_close_overtakes_a_write_that_was_never_answered() {
    planted(EarlyEnd, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let record = s.record();
        let write = s.begin_write(writer, record, &[]);
        if !bug {
            s.cancel(write);
        }
        s.begin(writer.process, Request::Close(writer.descriptor));
        s.crash(0);
        s.gets(reader, Ok(Reply::End));
    });
}

#[test]
fn a_move_in_doubt_keeps_a_writer_from_a_reader_only_until_its_close_returns() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let close = s.begin(reader.process, Request::Close(reader.descriptor));
        if bug {
            s.end(close, Ok(Reply::Done));
        }
        s.seal(reader.process, 2);
        s.crash(2);
        s.strike(Fault::ArbiterOut(Nodes::All));
        s.wait(4_000);
        s.try_write(writer, Some(Failure::Unknown));
    });
}

#[test]
fn a_child_is_excused_for_the_time_that_its_parent_was_frozen_and_no_longer() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        s.crash(0);
        s.wait(4_000);
        let moving = s.seal(reader.process, 2);
        s.wait(2_000);
        moving.on_target(s, MoveStep::Prepared);
        moving.on_source(s, MoveStep::Committed);
        moving.run(s, STATE);
        moving.end(s, MoveOutcome::Completed);
        s.wait(if bug { 600 } else { 0 });
        let process = s.process(2);
        s.call(
            reader.process,
            Request::Spawn { give: vec![reader.descriptor] },
            Ok(Reply::Spawned(process)),
        );
        s.status(End { process, descriptor: Descriptor(0), ..reader }, Status::default());
    });
}
