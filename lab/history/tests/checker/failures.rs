//! Errors that are late, missing, disguised or without a cause, and hangs.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

#[test]
fn a_crash_looks_like_a_clean_close() {
    planted(CrashLookedClean, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        s.crash(0);
        if !bug {
            s.gets(reader, Err(Failure::WriterLost));
        }
        s.gets(reader, Ok(Reply::End));
    });
    planted(CrashLookedClean, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.on(Node(1), What::Killed { process: reader.process });
        s.try_write(writer, Some(if bug { Failure::BrokenPipe } else { Failure::Lost }));
    });
}

#[test]
fn saved_bytes_die_with_their_writer() {
    planted(SavedButLost, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let records = [s.write(writer), s.write(writer)];
        s.crash(0);
        s.read(reader, &records[..if bug { 1 } else { 2 }]);
        s.gets(reader, Err(Failure::WriterLost));
    });
}

fn partings() -> [Fault; 5] {
    let one_way = Fault::Cut { from: only(&[1]), to: only(&[0]), one_way: true };
    [Fault::Crash(Node(1)), Fault::Pause(Node(1)), cut(0, 1), isolate(1), one_way]
}

#[test]
fn a_write_is_saved_without_the_readers_node() {
    for fault in partings() {
        planted(SavedWithoutCopy, |s, bug| {
            let (writer, _) = s.pipe(0, if bug { 1 } else { 2 });
            s.strike(fault.clone());
            s.write(writer);
        });
    }
}

#[test]
fn a_write_is_saved_on_one_isolated_node() {
    planted(SavedWithoutCopy, |s, bug| {
        let (writer, _) = s.pipe(0, 0);
        s.strike(if bug { isolate(0) } else { cut(0, 1) });
        s.write(writer);
    });
}

#[test]
fn an_error_is_late_for_a_reader_a_writer_or_a_watcher() {
    for fault in partings() {
        for role in 0..3 {
            planted(LateError, |s, bug| {
                let (near, _) = s.socket_pair(false, 0, 1);
                s.strike(fault.clone());
                let (record, watch) = (s.record(), vec![(near.descriptor, Interest::Loss)]);
                let (call, result) = match role {
                    0 => (s.begin_read(near), Err(Failure::WriterLost)),
                    1 => (s.begin_write(near, record, &[]), Err(Failure::Unknown)),
                    _ => (
                        s.begin(near.process, Request::Wait(watch.clone())),
                        Ok(Reply::Ready(watch)),
                    ),
                };
                s.wait(if bug { 5_010 } else { 4_990 });
                s.end(call, result);
            });
        }
    }
}

#[test]
fn a_late_error_is_put_down_to_starvation_only_until_just_after_that() {
    let story = |s: &mut Script, after| {
        let (_, reader) = s.pipe(0, 1);
        s.crash(0);
        let read = s.begin_read(reader);
        s.suffer(Fault::Overload(only(&[1])), 7_000);
        s.wait(after);
        s.end(read, Err(Failure::WriterLost));
    };
    known("a_starved_node_reports_a_loss_late", |s| story(s, 80));
    fails_anew(LateError, |s| story(s, 120));
}

#[test]
fn an_error_never_comes() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        s.begin_read(reader);
        s.suffer(cut(0, 1), if bug { 5_100 } else { 4_900 });
        s.wait(60_000);
    });
}

#[test]
fn a_status_hides_the_loss_of_one_writer_among_two() {
    planted(LateError, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.share(writer, 2);
        s.crash(2);
        s.wait(5_100);
        s.status(reader, Status { writers_lost: u32::from(!bug), ..Status::default() });
    });
}

#[test]
fn moving_does_not_restart_the_deadline() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.strike(isolate(0));
        for hop in 0..if bug { 6 } else { 4 } {
            s.wait(1_000);
            s.migrate(reader.process, 2 + hop);
        }
        s.end(read, Err(Failure::WriterLost));
    });
}

#[test]
fn moving_out_of_a_cut_needs_no_error() {
    passes(|s| {
        let (_, reader) = s.pipe(0, 1);
        s.begin_read(reader);
        s.strike(cut(0, 1));
        s.wait(3_000);
        s.migrate(reader.process, 2);
        s.wait(30_000);
    });
}

#[test]
fn a_paused_process_is_told_as_it_wakes() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.suffer(Fault::Pause(Node(1)), 8_000);
        s.wait(if bug { 600 } else { 400 });
        s.end(read, Err(Failure::WriterLost));
    });
}

#[test]
fn a_paused_node_answers_what_reached_it_before_a_one_way_cut() {
    planted(SavedWithoutCopy, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        let pause = s.strike(Fault::Pause(Node(1)));
        s.wait(1_000);
        let record = s.record();
        let write = s.begin_write(writer, record, &[]);
        s.wait(1_000);
        s.strike(Fault::Cut { from: only(&[0]), to: only(&[1]), one_way: !bug });
        s.wait(1_000);
        s.heal(pause);
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
    });
}

/// The writer is on n0, and the reader on n1.
fn loss_after(fault: impl Fn(&mut Script, End, End)) -> impl Fn(&mut Script) {
    move |s| {
        let (writer, reader) = s.pipe(0, 1);
        fault(s, writer, reader);
        s.gets(reader, Err(Failure::WriterLost));
    }
}

#[test]
fn only_a_relevant_fault_excuses_an_error() {
    passes(loss_after(|s, _, _| s.suffer(cut(0, 1), 1_600)));
    passes(loss_after(|s, _, _| s.suffer(Fault::Pause(Node(0)), 1_600)));
    passes(loss_after(|s, _, _| {
        s.suffer(Fault::Flaky { from: only(&[0]), to: only(&[1]) }, 9_000)
    }));
    passes(loss_after(|s, _, _| (0..2).for_each(|_| s.suffer(cut(0, 1), 1_000))));
    let irrelevant: [fn(&mut Script, End, End); 10] = [
        |_, _, _| {},
        |s, _, _| s.suffer(cut(0, 1), 1_400),
        |s, _, _| s.suffer(Fault::Pause(Node(0)), 1_400),
        |s, _, _| s.suffer(cut(0, 2), 9_000),
        |s, _, _| s.suffer(Fault::Crash(Node(2)), 9_000),
        |s, _, _| s.suffer(Fault::Overload(Nodes::All), 9_000),
        |s, _, _| s.suffer(Fault::ArbiterOut(Nodes::All), 60_000),
        |s, writer, _| {
            s.migrate(writer.process, 2);
            s.suffer(Fault::Crash(Node(0)), 4_000);
        },
        |s, writer, _| {
            s.close(writer);
            s.suffer(Fault::Crash(Node(0)), 4_000);
        },
        |s, writer, reader| {
            s.suffer(cut(0, 1), 2_000);
            s.wait(6_000);
            let proof = s.write(writer);
            s.read(reader, &[proof]);
        },
    ];
    for fault in irrelevant {
        fails(ErrorWithoutCause, loss_after(fault));
    }
}

#[test]
fn another_writers_fault_excuses_nothing() {
    planted(ErrorWithoutCause, |s, bug| {
        let (one, _) = s.pipe(0, 1);
        let other = s.share(one, 2);
        s.suffer(isolate(2), 4_000);
        s.try_write(if bug { one } else { other }, Some(Failure::Lost));
    });
}

#[test]
fn a_pipe_breaks_while_a_reader_remains() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        if bug {
            s.share(reader, 2);
        }
        s.close(reader);
        s.try_write(writer, Some(Failure::BrokenPipe));
    });
}

#[test]
fn a_stream_resumes_after_its_error() {
    planted(ErrorNotFinal, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        s.suffer(cut(0, 1), 4_000);
        s.try_write(writer, Some(Failure::Unknown));
        s.try_write(writer, (!bug).then_some(Failure::Lost));
    });
}

#[test]
fn a_refusal_without_overload() {
    for failure in
        [Failure::Overloaded, Failure::TimedOut, Failure::BadDescriptor, Failure::TooLarge]
    {
        fails(RefusalWithoutCause, |s| {
            let (writer, _) = s.pipe(0, 1);
            s.try_write(writer, Some(failure));
        });
    }
}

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
fn a_node_is_alone_only_until_it_can_learn_that_the_other_has_restarted() {
    for paused in [false, true] {
        planted(ErrorWithoutCause, |s, bug| {
            let crash = s.crash(1);
            let deaf = s.strike(if paused {
                Fault::Pause(Node(0))
            } else {
                Fault::ArbiterOut(only(&[0]))
            });
            s.heal(crash);
            if bug {
                s.heal(deaf);
                s.wait(1_100);
            }
            s.strike(Fault::ArbiterOut(Nodes::All));
            if !bug {
                s.heal(deaf);
            }
            s.wait(6_000);
            let (writer, _) = s.pipe(0, 0);
            s.wait(4_000);
            s.try_write(writer, Some(Failure::Unknown));
        });
    }
}

#[test]
fn a_shared_stream_is_lost_with_its_holder_only_if_a_standby_may_lack_the_arbiter() {
    // The outage is too short, or comes when the failover is long over.
    for (delay, length) in [(0, 1_400), (5_000, 4_000)] {
        planted(ErrorWithoutCause, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            s.share(reader, 2);
            s.copies(reader, 1, 3);
            s.crash(1);
            s.wait(if bug { delay } else { 0 });
            s.suffer(Fault::ArbiterOut(only(&[3])), if bug { length } else { 4_000 });
            s.try_write(writer, Some(Failure::Lost));
        });
    }
}

#[test]
fn a_node_is_alone_if_the_arbiter_goes_out_within_a_second_of_either_restart() {
    for restarted in [0, 1] {
        planted(ErrorWithoutCause, |s, bug| {
            s.pipe(1, 1);
            let crash = s.crash(restarted);
            s.heal(crash);
            s.wait(if bug { 1_100 } else { 900 });
            s.strike(Fault::ArbiterOut(Nodes::All));
            s.wait(6_000);
            let (writer, _) = s.pipe(0, 0);
            s.wait(4_000);
            s.try_write(writer, Some(Failure::Unknown));
        });
    }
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
fn a_write_that_got_through_one_way_is_confirmed_from_elsewhere_only_once_its_reader_has_closed() {
    // Either the write cannot have arrived, or its reader is still there.
    for both_ways in [false, true] {
        planted(SavedWithoutCopy, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            s.strike(Fault::Cut { from: only(&[1]), to: only(&[0]), one_way: !(bug && both_ways) });
            let record = s.record();
            let write = s.begin_write(writer, record, &[]);
            if !bug || both_ways {
                s.close(reader);
            }
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
        });
    }
}

#[test]
fn only_a_reader_that_is_itself_lost_may_have_lost_a_writer_that_goes_on() {
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.share(reader, 2);
        s.suffer(isolate(if bug { 2 } else { 1 }), 4_900);
        s.wait(6_000);
        s.write(writer);
        s.status(reader, Status { writers_lost: 1, ..Status::default() });
    });
    // Having shown that, it must not go on as if nothing had happened.
    planted(ErrorWithoutCause, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.share(reader, 2);
        s.suffer(isolate(1), 4_900);
        s.wait(12_000);
        let record = s.write(writer);
        s.status(reader, Status { writers_lost: 1, reading_lost: !bug, ..Status::default() });
        if bug {
            s.read(reader, &[record]);
        }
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

#[test]
fn a_move_to_a_dead_node_puts_an_error_off_only_if_the_arbiter_is_out() {
    planted(LateError, |s, bug| {
        let (_, reader) = s.pipe(0, 1);
        let read = s.begin_read(reader);
        s.crash(0);
        s.wait(4_000);
        let moving = s.seal(reader.process, 2);
        s.crash(2);
        s.strike(Fault::ArbiterOut(only(&[if bug { 7 } else { 1 }])));
        s.wait(1_100);
        moving.on_source(s, MoveStep::Thawed);
        s.end(read, Err(Failure::WriterLost));
    });
}

#[test]
fn a_bystanders_crash_loses_no_descriptor_in_a_message() {
    planted(ErrorWithoutCause, |s, bug| {
        let (carrier, _) = s.pipe(0, 1);
        let (reads, writes) = (Some(StreamId(s.number())), None);
        let reader = s.new_end(carrier.process, Endpoint::Stream { reads, writes });
        let writer = s.new_end(carrier.process, Endpoint::Stream { reads: writes, writes: reads });
        s.call(carrier.process, Request::Pipe, Ok(Reply::Pair(reader.opened(), writer.opened())));
        let record = s.record();
        let write = s.begin_write(carrier, record, &[writer]);
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.took(2, Role::Mirror(carrier.stream()));
        s.crash(if bug { 2 } else { 1 });
        s.wait(4_400);
        s.status(reader, Status { writers_lost: 1, ..Status::default() });
    });
}
