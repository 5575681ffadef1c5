//! Histories that break a promise outside the limits, and that the checker must not let through.
//!
//! Each is written twice. As the promises require it, it must pass. With the promise broken, it must
//! give a violation that is no doubt and matches no known failure, since only those fail every run.

use driftline_history::*;

use crate::connections::{dial, listener, serve};
use crate::script::*;
use crate::sharing::shared;

const TEN_MINUTES: u64 = 600_000;

#[track_caller]
fn caught(write: impl Fn(&mut Script, bool)) {
    let judge = |bug| {
        let mut script = Script::default();
        script.now = 100_000 * MS;
        script.cluster(8);
        write(&mut script, bug);
        script.note(What::Finished { drained: true });
        check(&script.events)
    };
    let sound = judge(false);
    assert!(sound.violations.is_empty(), "the sound history is accused: {}", sound.violations[0]);
    let broken = judge(true);
    let is_malformed = broken.violations.iter().any(|it| it.broken == Broken::Malformed);
    assert!(!is_malformed, "the history is malformed: {:?}", broken.violations);
    assert!(
        broken.unknown_violations().next().is_some(),
        "the broken history was let through, with limits {:?}, known failures {:?} and {} doubts",
        broken.excused_by_limit,
        broken.by_known_failure,
        broken.doubt_count,
    );
}

/// An open defect, asserted to fail. A run with a small budget is recorded as one endless overload.
#[test]
#[should_panic(expected = "the broken history was let through")]
fn a_read_of_saved_bytes_takes_ten_minutes_on_idle_nodes_with_a_small_budget() {
    caught(|s, bug| {
        s.strike(Fault::Overload(Nodes::All));
        let (writer, reader) = s.pipe(0, 1);
        let record = s.write(writer);
        let read = s.begin_read(reader);
        s.wait(if bug { TEN_MINUTES } else { 1 });
        s.end(read, data(&[record.whole()]));
    });
}

fn thousand(s: &mut Script, writer: End) -> Vec<Record> {
    (0..1_000).map(|_| s.write(writer)).collect()
}

fn begin_large_read(s: &mut Script, reader: End) -> Pending {
    s.begin(reader.process, Request::Read { from: reader.descriptor, max: 1 << 20 })
}

/// The reader gets the saved records, or with the bug an error in their place.
fn read_or_lose(s: &mut Script, reader: End, records: &[Record], bug: bool) {
    if bug { s.gets(reader, Err(Failure::Lost)) } else { s.read(reader, records) }
}

/// The reader gets a clean end after all the records, or with the bug after only the last.
fn read_or_skip(s: &mut Script, [writer, reader]: [End; 2], records: &[Record], bug: bool) {
    s.close(writer);
    s.read(reader, if bug { &records[records.len() - 1..] } else { records });
    s.gets(reader, Ok(Reply::End));
}

fn open_fifo(s: &mut Script, node: u32, end: Direction, milliseconds: u64) -> End {
    let (process, stream) = (s.process(node), Some(StreamId(1_000_000)));
    let (reads, writes) = if end == Direction::Read { (stream, None) } else { (None, stream) };
    let opened = s.new_end(process, Endpoint::Stream { reads, writes });
    let call = s.begin(process, Request::OpenFifo { name: "fifo".into(), end });
    s.wait(milliseconds);
    s.end(call, Ok(Reply::Opened(opened.opened())));
    opened
}

/// A writer on n0, and the only reader on n1. The holder is n1, and the standby n3.
fn fifo(s: &mut Script, [writer_takes, reader_takes]: [u64; 2]) -> [End; 2] {
    let reader = open_fifo(s, 1, Direction::Read, reader_takes);
    s.copies(reader, 1, 3);
    let writer = open_fifo(s, 0, Direction::Write, writer_takes);
    s.wait(20_000);
    [writer, reader]
}

/// `unrecorded` runs between the node's last record and its crash.
fn lose_power(s: &mut Script, node: u32, unrecorded: impl FnOnce(&mut Script)) {
    let (began, kept, node) = (s.now, s.events.len(), Node(node));
    s.note(What::Unrecorded { node, until: began + 100 * MS });
    unrecorded(s);
    let later = s.events.split_off(kept);
    s.events.extend(later.into_iter().filter(|event| event.node != node));
    s.wait(100);
    s.note(What::Struck { id: 0, fault: Fault::Crash(node), began });
}

/// Saved bytes vanish or come twice, and nobody is told. Promises 1, 5, 8 and 16.
mod silently {
    use super::*;

    #[test]
    fn a_gap_is_charged_to_a_sharer_that_asks_and_dies_ten_minutes_later() {
        caught(|s, bug| {
            let [writer, survivor, victim] = shared(s);
            let records = thousand(s, writer);
            s.read(survivor, if bug { &records[999..] } else { &records });
            s.wait(TEN_MINUTES);
            begin_large_read(s, victim);
            s.crash(2);
            s.close(writer);
            s.gets(survivor, Ok(Reply::End));
        });
    }

    #[test]
    fn a_sharer_takes_what_is_written_ten_minutes_after_it_was_told_that_it_is_lost() {
        caught(|s, bug| {
            let [writer, survivor, _] = shared(s);
            let victim = s.share(survivor, 4);
            let (read, cut_off) = (begin_large_read(s, victim), s.strike(isolate(4)));
            s.wait(4_400);
            s.end(read, Err(Failure::Lost));
            s.heal(cut_off);
            s.wait(TEN_MINUTES);
            let records = thousand(s, writer);
            read_or_skip(s, [writer, survivor], &records, bug);
        });
    }

    #[test]
    fn a_sharer_that_closes_in_order_takes_bytes_that_it_never_got_with_no_fault() {
        caught(|s, bug| {
            let [writer, survivor, leaver] = shared(s);
            let read = begin_large_read(s, leaver);
            let records = thousand(s, writer);
            let close = s.begin(leaver.process, Request::Close(leaver.descriptor));
            s.end(read, Err(Failure::Cancelled));
            s.end(close, Ok(Reply::Done));
            read_or_skip(s, [writer, survivor], &records, bug);
            s.status(survivor, Status::default());
        });
    }

    /// The simulator records such an overload for the whole of every run with a small budget.
    #[test]
    fn a_saved_datagram_never_arrives_at_an_overloaded_node() {
        caught(|s, bug| {
            s.strike(Fault::Overload(Nodes::All));
            let (stream, name) = (Some(StreamId(s.number())), String::from("mail"));
            let [reader, writer] = [
                (1, Request::BindDatagram { name: name.clone() }, stream, None),
                (0, Request::Connect { name }, None, stream),
            ]
            .map(|(node, request, reads, writes)| {
                let process = s.process(node);
                let end = s.new_end(process, Endpoint::Stream { reads, writes });
                s.call(process, request, Ok(Reply::Opened(end.opened())));
                end
            });
            let record = s.write(writer);
            s.read(reader, &[record][usize::from(bug)..]);
            s.begin_read(reader);
            s.close(writer);
            s.wait(TEN_MINUTES);
        });
    }

    #[test]
    fn what_a_sharer_read_ten_minutes_and_many_reads_before_it_died_is_handed_out_again() {
        caught(|s, bug| {
            let [writer, survivor, victim] = shared(s);
            let records = thousand(s, writer);
            s.read(victim, &records);
            s.wait(TEN_MINUTES);
            let last = s.write(writer);
            s.read(victim, &[last]);
            s.crash(2);
            s.wait(4_400);
            for record in records.iter().filter(|_| bug).chain([&last]) {
                let pieces = vec![record.whole()];
                let again = Reply::SetAside { len: record.len, pieces, maybe_delivered: true };
                s.call(survivor.process, Request::Recover(survivor.descriptor), Ok(again));
            }
        });
    }

    #[test]
    fn a_sharer_whose_records_were_lost_takes_what_is_written_ten_minutes_after_its_death() {
        caught(|s, bug| {
            let [writer, survivor, _] = shared(s);
            s.share(survivor, 4);
            lose_power(s, 4, |_| {});
            s.wait(TEN_MINUTES);
            let records = thousand(s, writer);
            read_or_skip(s, [writer, survivor], &records, bug);
        });
    }

    #[test]
    fn a_living_reader_that_once_moved_off_the_record_misses_saved_bytes_ten_minutes_later() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            lose_power(s, 1, |s| s.migrate(reader.process, 2));
            s.wait(TEN_MINUTES);
            let records = thousand(s, writer);
            read_or_skip(s, [writer, reader], &records, bug);
        });
    }

    #[test]
    fn a_write_whose_record_was_lost_is_read_twice() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            let mut records = Vec::new();
            lose_power(s, 0, |s| records.push(s.write(writer)));
            s.read(reader, &records.repeat(1 + usize::from(bug)));
            s.gets(reader, Err(Failure::WriterLost));
        });
    }

    #[test]
    fn a_reader_whose_writer_lost_its_records_gets_another_streams_bytes() {
        caught(|s, bug| {
            let ((_, reader), (stranger, its_reader)) = (s.pipe(0, 1), s.pipe(2, 3));
            let record = s.write(stranger);
            s.read(its_reader, &[record]);
            lose_power(s, 0, |_| {});
            s.read(reader, &[record][usize::from(!bug)..]);
            s.gets(reader, Err(Failure::WriterLost));
        });
    }

    /// The only write on record is then the relay's, to the next stream. It may not come first.
    #[test]
    fn a_relay_reads_what_it_has_passed_on_though_its_source_lost_its_records() {
        caught(|s, bug| {
            let ((_, input), (output, sink)) = (s.pipe(0, 1), s.pipe(1, 2));
            lose_power(s, 0, |_| {});
            let record = s.record();
            if !bug {
                s.read(input, &[record]);
            }
            let write = s.begin_write(output, record, &[]);
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
            s.read(sink, &[record]);
            if bug {
                s.read(input, &[record]);
            }
            s.gets(input, Err(Failure::WriterLost));
        });
    }

    /// `docs/guarantees.md` says that no write is interleaved, whatever its size.
    #[test]
    fn a_large_write_is_interleaved() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            let other = s.share(writer, 2);
            let (large, small) = (Record { len: 8_192, ..s.record() }, s.record());
            let writes = [s.begin_write(writer, large, &[]), s.begin_write(other, small, &[])];
            writes.into_iter().for_each(|it| s.end(it, Ok(Reply::Saved { redirects: 0 })));
            let mut pieces = [part(large, 0, 64), part(large, 64, 8_192), small.whole()];
            pieces.swap(1, 1 + usize::from(bug));
            let read = begin_large_read(s, reader);
            s.end(read, data(&pieces));
        });
    }
}

/// A reader that lives and reads gets an error in place of saved bytes. Promises 1, 3, 4, 12 and 15.
mod after_one_fault_or_none {
    use super::*;

    #[test]
    fn a_fifos_only_reader_loses_its_bytes_to_one_pause_or_cut_of_its_own_node() {
        for fault in [Fault::Pause(Node(1)), isolate(1)] {
            caught(|s, bug| {
                let [writer, reader] = fifo(s, [0, 0]);
                let records = thousand(s, writer);
                s.suffer(fault.clone(), 1_500);
                read_or_lose(s, reader, &records, bug);
            });
        }
    }

    #[test]
    fn a_reader_beside_its_holder_loses_its_bytes_to_its_standbys_crash_as_the_arbiter_forgets() {
        caught(|s, bug| {
            let [writer, reader] = fifo(s, [0, 0]);
            let records = thousand(s, writer);
            s.crash(3);
            s.suffer(Fault::ArbiterForgets, 100);
            s.wait(4_300);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn a_stream_waits_for_a_verdict_with_no_saved_bytes_to_keep() {
        caught(|s, bug| {
            let [writer, reader, _] = shared(s);
            let record = s.write(writer);
            if bug {
                s.read(reader, &[record]);
            }
            s.wait(10_000);
            s.crash(3);
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            s.wait(20_000);
            s.gets(reader, Err(Failure::ArbiterUnavailable));
            s.heal(outage);
        });
    }

    #[test]
    fn a_stream_waits_for_a_verdict_with_no_reader() {
        caught(|s, bug| {
            let [writer, one, other] = shared(s);
            s.write(writer);
            if bug {
                [one, other].into_iter().for_each(|reader| s.close(reader));
            }
            s.wait(10_000);
            s.crash(3);
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            s.wait(20_000);
            s.try_write(writer, Some(Failure::ArbiterUnavailable));
            s.heal(outage);
        });
    }

    /// The call's wait shows that the stream is sound only once the verdict can be had.
    #[test]
    fn a_write_is_lost_long_after_the_verdict_that_it_waited_for() {
        caught(|s, bug| {
            let [writer, one, other] = shared(s);
            let (_, unknown) = (s.write(writer), s.record());
            // The writer is parted from the holder together with the standby.
            s.crash(3);
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            let call = s.begin_write(writer, unknown, &[]);
            s.suffer(isolate(0), 6_000);
            s.wait(15_000);
            s.heal(outage);
            s.wait(if bug { 16_000 } else { 1_000 });
            [one, other].into_iter().for_each(|reader| s.status(reader, Status::default()));
            s.end(call, Err(Failure::Unknown));
        });
    }

    #[test]
    fn a_sharer_is_lost_long_after_its_fault_though_it_has_looked_since() {
        caught(|s, bug| {
            let [_, reader, _] = shared(s);
            s.suffer(Fault::Pause(Node(1)), 6_000);
            s.wait(20_000);
            let poll = Request::Read { from: reader.descriptor, max: 8 };
            if bug {
                s.poll(reader.process, poll.clone());
            }
            let search = s.begin_read(reader);
            s.poll(reader.process, poll);
            s.wait(700);
            s.end(search, Err(Failure::Lost));
        });
    }

    /// A wait for readiness keeps no read from looking.
    #[test]
    fn a_sharer_is_lost_long_after_its_fault_though_it_has_looked_beside_a_wait() {
        caught(|s, bug| {
            let [_, reader, _] = shared(s);
            s.suffer(Fault::Pause(Node(1)), 6_000);
            s.wait(20_000);
            let readable = Request::Wait(vec![(reader.descriptor, Interest::Readable)]);
            let wait = s.begin(reader.process, readable);
            if bug {
                s.poll(reader.process, Request::Read { from: reader.descriptor, max: 8 });
            }
            s.cancel(wait);
            s.end(wait, Err(Failure::Cancelled));
            s.gets(reader, Err(Failure::Lost));
        });
    }

    /// The reader is beside the standby, and has long been in touch with its rival again.
    #[test]
    fn the_bytes_are_missing_after_a_long_wait_for_a_verdict() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 3);
            s.copies(reader, 2, 3);
            s.share(reader, 2);
            let records = [s.write(writer)];
            s.wait(2_000);
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            let read = s.begin_read(reader);
            s.suffer(isolate(2), 6_000);
            s.wait(30_000);
            s.heal(outage);
            s.wait(1_000);
            let piece = part(records[0], 0, records[0].len);
            s.end(read, if bug { Err(Failure::Lost) } else { data(&[piece]) });
        });
    }

    #[test]
    fn bytes_are_left_to_a_rival_that_had_closed_long_before_they_were_written() {
        caught(|s, bug| {
            let [writer, reader, rival] = shared(s);
            s.suffer(isolate(1), 8_000);
            if bug {
                s.close(rival);
            }
            s.wait(60_000);
            s.write(writer);
            if !bug {
                s.close(rival);
            }
            s.gets(reader, Err(Failure::Lost));
        });
    }

    /// Only the holder's own node can know that no more than a second copy is lacking.
    #[test]
    fn a_write_on_a_lone_node_that_is_not_the_holder_is_not_refused() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(2, 3);
            if bug {
                s.copies(reader, 3, 2)
            } else {
                s.copies(reader, 2, 3)
            }
            s.share(reader, 2);
            let (_, late) = (s.write(writer), s.record());
            let cut = s.strike(isolate(2));
            let outage = s.strike(Fault::ArbiterOut(only(&[3])));
            s.wait(5_100);
            s.gets(reader, Err(Failure::ArbiterUnavailable));
            let call = s.begin_write(writer, late, &[]);
            s.wait(2_000);
            s.gets(reader, Err(Failure::ArbiterUnavailable));
            [cut, outage].into_iter().for_each(|fault| s.heal(fault));
            s.wait(100);
            s.end(call, Ok(Reply::Saved { redirects: 0 }));
        });
    }

    /// The standby's node refuses reads. The holder's has no other, and with a verdict waits only for one.
    #[test]
    fn a_write_beside_a_lone_holder_that_has_no_verdict_is_not_refused() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(2, 3);
            s.copies(reader, 2, 3);
            s.share(reader, 2);
            let (_, late) = (s.write(writer), s.record());
            let cut = s.strike(isolate(2));
            let outage = s.strike(Fault::ArbiterOut(only(if bug { &[2, 3] } else { &[3] })));
            s.wait(5_100);
            s.gets(reader, Err(Failure::ArbiterUnavailable));
            let call = s.begin_write(writer, late, &[]);
            s.wait(2_000);
            s.gets(reader, Err(Failure::ArbiterUnavailable));
            [cut, outage].into_iter().for_each(|fault| s.heal(fault));
            s.wait(100);
            s.end(call, Ok(Reply::Saved { redirects: 0 }));
        });
    }

    #[test]
    fn a_stream_that_waits_for_a_verdict_keeps_a_new_call_waiting_too() {
        for of_writer in [false, true] {
            caught(|s, bug| {
                let [writer, reader, _] = shared(s);
                let (saved, refused) = (s.write(writer), s.record());
                s.crash(3);
                let outage = s.strike(Fault::ArbiterOut(Nodes::All));
                s.wait(5_100);
                s.gets(reader, Err(Failure::ArbiterUnavailable));
                let call = match of_writer {
                    true => s.begin_write(writer, refused, &[]),
                    false => s.begin_read(reader),
                };
                s.wait(if bug { 1_100 } else { 900 });
                s.end(call, Err(Failure::ArbiterUnavailable));
                s.gets(reader, Err(Failure::ArbiterUnavailable));
                s.heal(outage);
                s.read(reader, &[saved]);
            });
        }
    }

    #[test]
    fn a_sharer_reads_to_the_end_past_kept_bytes_that_it_has_not_recovered() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let [kept, later] = [s.write(writer), s.write(writer)];
            s.close(writer);
            s.crash(3);
            let outage = s.strike(Fault::ArbiterOut(Nodes::All));
            let read = s.begin_read(reader);
            s.wait(4_400);
            s.end(read, Err(Failure::ArbiterUnavailable));
            s.heal(outage);
            s.read(other, &[later]);
            if !bug {
                let (len, pieces) = (kept.len, vec![kept.whole()]);
                let reply = Reply::SetAside { len, pieces, maybe_delivered: false };
                s.call(reader.process, Request::Recover(reader.descriptor), Ok(reply));
            }
            s.gets(reader, Ok(Reply::End));
        });
    }

    #[test]
    fn bytes_that_were_read_are_recovered_too_though_no_copy_has_died() {
        caught(|s, bug| {
            let [writer, reader, _] = shared(s);
            let [record, last] = [s.write(writer), s.write(writer)];
            s.read(reader, &[record]);
            s.read(reader, &[last]);
            _ = if bug { s.strike(isolate(3)) } else { s.crash(3) };
            s.suffer(Fault::ArbiterForgets, 100);
            s.wait(4_300);
            let (len, pieces) = (record.len, vec![record.whole()]);
            let offered = Reply::SetAside { len, pieces, maybe_delivered: true };
            s.call(reader.process, Request::Recover(reader.descriptor), Ok(offered));
        });
    }

    #[test]
    fn a_sharer_cannot_recover_the_bytes_whose_verdict_is_forgotten() {
        caught(|s, bug| {
            let [writer, reader, _] = shared(s);
            let record = s.write(writer);
            s.crash(3);
            s.suffer(Fault::ArbiterForgets, 100);
            s.wait(4_300);
            s.gets(reader, Err(Failure::Lost));
            let recovery = s.begin(reader.process, Request::Recover(reader.descriptor));
            let (len, pieces) = (record.len, vec![record.whole()]);
            let offered = Reply::SetAside { len, pieces, maybe_delivered: true };
            s.end(recovery, if bug { Err(Failure::Lost) } else { Ok(offered) });
        });
    }

    #[test]
    fn a_sharer_that_was_paused_since_cannot_recover_the_bytes_whose_verdict_is_forgotten() {
        recovery_is_owed_after(|s| s.suffer(Fault::Pause(Node(1)), 6_000));
    }

    #[test]
    fn a_recovery_fails_after_the_crash_of_a_node_that_had_no_copy() {
        recovery_is_owed_after(|s| _ = s.crash(0));
    }

    fn recovery_is_owed_after(fault: fn(&mut Script)) {
        caught(|s, bug| {
            let [writer, reader, _] = shared(s);
            let record = s.write(writer);
            s.crash(3);
            s.suffer(Fault::ArbiterForgets, 100);
            s.wait(4_300);
            s.gets(reader, Err(Failure::Lost));
            fault(s);
            let recovery = s.begin(reader.process, Request::Recover(reader.descriptor));
            let (len, pieces) = (record.len, vec![record.whole()]);
            let offered = Reply::SetAside { len, pieces, maybe_delivered: true };
            s.end(recovery, if bug { Err(Failure::Lost) } else { Ok(offered) });
        });
    }

    /// The last reader is cut off on a node with no copy, just after the other has closed.
    fn cut_off_alone(s: &mut Script, error: Failure) -> (End, u32) {
        let [writer, reader, other] = shared(s);
        s.write(writer);
        s.close(writer);
        s.close(other);
        s.wait(1_100);
        let cut = s.strike(isolate(1));
        s.wait(4_400);
        s.gets(reader, Err(error));
        (reader, cut)
    }

    #[test]
    fn a_last_reader_that_is_cut_off_from_its_bytes_is_lost_for_good() {
        caught(|s, bug| _ = cut_off_alone(s, if bug { Failure::Lost } else { Failure::CutOff }));
    }

    #[test]
    fn a_sharers_status_is_refused_though_its_holder_could_confirm_the_loss() {
        caught(|s, bug| {
            let [_, reader, _] = shared(s);
            s.crash(0);
            s.wait(3_900);
            if !bug {
                s.crash(2);
            }
            s.wait(500);
            s.call(reader.process, Request::Status(reader.descriptor), Err(Failure::CutOff));
        });
    }

    #[test]
    fn a_last_reader_is_refused_as_cut_off_beside_a_standby_that_was_never_demoted() {
        for drops_its_copy in [false, true] {
            caught(|s, bug| {
                let [writer, reader, other] = shared(s);
                s.write(writer);
                s.close(writer);
                s.close(other);
                s.took(1, Role::Standby(reader.stream()));
                s.wait(1_100);
                s.strike(isolate(1));
                s.wait(1_000);
                if !bug {
                    s.took(1, Role::Mirror(reader.stream()));
                }
                if !bug || drops_its_copy {
                    s.on(Node(1), What::Placement(Placement::Left(Role::Standby(reader.stream()))));
                }
                s.wait(3_400);
                s.gets(reader, Err(Failure::CutOff));
            });
        }
    }

    /// Its refused read had asked for two records, and the other sharer has read past `overtaken`.
    fn reads_behind_another(s: &mut Script, is_refused: bool, overtaken: usize) {
        let [writer, reader, other] = shared(s);
        let records = Vec::from_iter((0..=overtaken).map(|_| s.write(writer)));
        let cut = s.strike(isolate(1));
        let read = is_refused.then(|| s.begin_read(reader));
        s.wait(4_400);
        read.into_iter().for_each(|read| s.end(read, Err(Failure::CutOff)));
        s.read(other, &records[overtaken..]);
        s.heal(cut);
        s.wait(1_000);
        s.read(reader, &records[..overtaken]);
    }

    #[test]
    fn a_sharer_with_no_refused_read_gets_bytes_that_another_has_read_past() {
        caught(|s, bug| reads_behind_another(s, !bug, 1));
    }

    #[test]
    fn a_sharer_gets_the_bytes_of_a_neighbour_that_closed_in_its_read_with_no_cut() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let neighbour = s.share(reader, 1);
            let [kept, later] = [s.write(writer), s.write(writer)];
            let read = s.begin_read(neighbour);
            let cut = s.strike(isolate(if bug { 7 } else { 1 }));
            let close = s.begin(neighbour.process, Request::Close(neighbour.descriptor));
            s.end(read, Err(Failure::Cancelled));
            s.wait(4_400);
            s.end(close, Ok(Reply::Done));
            s.read(other, &[later]);
            s.heal(cut);
            s.wait(1_000);
            s.read(reader, &[kept]);
        });
    }

    #[test]
    fn a_sharer_gets_more_such_bytes_than_its_refused_read_had_asked_for() {
        caught(|s, bug| reads_behind_another(s, true, if bug { 3 } else { 2 }));
    }

    #[test]
    fn a_sharer_gets_such_bytes_though_they_were_written_long_after_its_refusal() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let early = (!bug).then(|| s.write(writer));
            let cut = s.strike(isolate(1));
            let read = s.begin_read(reader);
            s.wait(4_400);
            s.end(read, Err(Failure::CutOff));
            s.heal(cut);
            s.wait(60_000);
            let records = [early.unwrap_or_else(|| s.write(writer)), s.write(writer)];
            s.read(other, &records[1..]);
            s.wait(1_000);
            s.read(reader, &records[..1]);
        });
    }

    #[test]
    fn a_last_reader_is_still_refused_long_after_its_cut_has_healed() {
        caught(|s, bug| {
            let (reader, cut) = cut_off_alone(s, Failure::CutOff);
            s.heal(cut);
            s.wait(if bug { 6_000 } else { 1_000 });
            s.gets(reader, Err(Failure::CutOff));
        });
    }

    /// The holder is dead with the other sharer, and the standby on n3 has the bytes but no verdict.
    fn refused_beside_an_heir(s: &mut Script, fault: Fault, error: Failure) {
        let [writer, reader, _] = shared(s);
        s.write(writer);
        s.strike(Fault::ArbiterOut(Nodes::All));
        s.strike(fault);
        s.crash(2);
        s.wait(4_400);
        s.gets(reader, Err(error));
    }

    #[test]
    fn a_last_reader_is_refused_as_cut_off_though_it_reaches_the_standby_of_its_dead_holder() {
        for fault in [isolate, |node| Fault::Pause(Node(node))] {
            caught(|s, bug| {
                refused_beside_an_heir(s, fault(if bug { 7 } else { 3 }), Failure::CutOff)
            });
        }
    }

    #[test]
    fn a_last_reader_that_is_cut_off_from_the_standby_of_its_dead_holder_is_lost_for_good() {
        caught(|s, bug| {
            refused_beside_an_heir(s, isolate(3), if bug { Failure::Lost } else { Failure::CutOff })
        });
    }

    #[test]
    fn a_sharer_is_refused_as_cut_off_with_no_fault() {
        caught(|s, bug| {
            let [_, reader, _] = shared(s);
            if !bug {
                s.strike(isolate(1));
            }
            s.wait(4_400);
            s.gets(reader, Err(Failure::CutOff));
        });
    }

    /// The survivor is told of skipped bytes, after the other sharer has been cut off.
    fn skip_beside_a_cut(s: &mut Script, victim_reads: bool, is_all_read: bool) {
        let [writer, survivor, _] = shared(s);
        let victim = s.share(survivor, 4);
        let records = [s.write(writer), s.write(writer)];
        let read = victim_reads.then(|| begin_large_read(s, victim));
        let cut = s.strike(isolate(4));
        s.wait(4_400);
        read.into_iter().for_each(|read| s.end(read, Err(Failure::CutOff)));
        s.heal(cut);
        s.read(survivor, if is_all_read { &records } else { &records[1..] });
        s.close(writer);
        s.gets(survivor, Err(Failure::WriterLost));
    }

    #[test]
    fn bytes_are_said_to_be_skipped_though_the_sharer_that_was_cut_off_never_read() {
        caught(|s, bug| skip_beside_a_cut(s, !bug, false));
    }

    #[test]
    fn bytes_are_said_to_be_skipped_though_all_were_read() {
        caught(|s, bug| skip_beside_a_cut(s, true, bug));
    }

    #[test]
    fn a_sharer_that_was_cut_off_reads_on_and_never_gets_the_bytes_that_another_has_read_past() {
        caught(|s, bug| {
            let [writer, other, _] = shared(s);
            let refused = s.share(other, 4);
            let read = begin_large_read(s, refused);
            let records = [s.write(writer), s.write(writer)];
            let cut = s.strike(isolate(4));
            s.wait(4_400);
            s.end(read, Err(Failure::CutOff));
            s.read(other, &records[1..]);
            s.close(writer);
            s.gets(other, Err(Failure::WriterLost));
            s.gets(other, Ok(Reply::End));
            s.heal(cut);
            if !bug {
                s.read(refused, &records[..1]);
            }
            s.gets(refused, Err(Failure::Lost));
        });
    }

    /// What a sharer takes with it when it dies is no error for the others.
    #[test]
    fn bytes_are_said_to_be_skipped_for_a_read_that_was_cut_off_long_before_they_were_written() {
        caught(|s, bug| {
            let [writer, survivor, _] = shared(s);
            let (refused, third) = (s.share(survivor, 4), s.share(survivor, 5));
            let read = begin_large_read(s, refused);
            let cut = s.strike(isolate(4));
            s.wait(4_400);
            s.end(read, Err(Failure::CutOff));
            s.heal(cut);
            s.wait(60_000);
            let slow = begin_large_read(s, third);
            let record = s.write(writer);
            s.close(writer);
            s.gets(survivor, if bug { Err(Failure::WriterLost) } else { Ok(Reply::End) });
            s.wait(10);
            s.end(slow, data(&[record.whole()]));
        });
    }

    /// Long after the writer's close, a read waits for `waits` ms, beside a sharer that has borrowed or read.
    fn read_beside_a_loan(s: &mut Script, borrows: bool, waits: u64) {
        let [writer, reader, other] = shared(s);
        let records = [s.write(writer), s.write(writer)];
        s.close(writer);
        let (from, max) = (other.descriptor, records[0].len);
        let request =
            if borrows { Request::Borrow { from, max } } else { Request::Read { from, max } };
        s.call(other.process, request, data(&[records[0].whole()]));
        s.wait(5_100);
        let read = s.begin_read(reader);
        s.wait(waits);
        s.end(read, data(&[records[1].whole()]));
    }

    #[test]
    fn a_read_waits_for_longer_than_a_loan_can_hold_it_up() {
        caught(|s, bug| read_beside_a_loan(s, true, if bug { 3_100 } else { 2_900 }));
    }

    #[test]
    fn a_read_waits_as_if_for_a_loan_where_there_is_none() {
        caught(|s, bug| read_beside_a_loan(s, !bug, 2_000));
    }

    #[test]
    fn a_read_waits_again_for_a_loan_that_an_earlier_read_has_passed() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let records = [(); 3].map(|()| s.write(writer));
            s.close(writer);
            let request = Request::Borrow { from: other.descriptor, max: records[0].len };
            s.call(other.process, request, data(&[records[0].whole()]));
            s.wait(5_100);
            for (record, waits) in [(records[1], 2_000), (records[2], if bug { 2_000 } else { 0 })]
            {
                let read = s.begin_read(reader);
                s.wait(waits);
                s.end(read, data(&[record.whole()]));
            }
        });
    }

    /// A FIFO with a reader away from its holder on n2, which asks n3 to be the standby. `fault` befalls
    /// n3, the arbiter forgets, and the saved bytes are offered for recovery or not.
    fn salvage_beside_a_recruit(s: &mut Script, fault: impl Fn(&mut Script), is_offered: bool) {
        let (writer, reader) = s.pipe(0, 1);
        s.took(2, Role::Holder(reader.stream()));
        s.share(reader, 2);
        let record = s.write(writer);
        let recruits = Placement::Recruits { stream: reader.stream(), node: Node(3) };
        s.on(Node(2), What::Placement(recruits));
        fault(s);
        s.suffer(Fault::ArbiterForgets, 100);
        s.wait(4_300);
        s.gets(reader, Err(Failure::Lost));
        let (len, pieces) = (record.len, vec![record.whole()]);
        let offered = Reply::SetAside { len, pieces, maybe_delivered: true };
        let result = if is_offered { Ok(offered) } else { Err(Failure::Lost) };
        s.call(reader.process, Request::Recover(reader.descriptor), result);
    }

    /// Its holder cannot know whether the seed arrived, so it counts as the other copy.
    #[test]
    fn bytes_are_not_offered_when_a_recruit_dies_and_the_verdict_is_forgotten() {
        caught(|s, bug| salvage_beside_a_recruit(s, |s| _ = s.crash(3), !bug));
    }

    #[test]
    fn bytes_are_given_up_for_a_recruit_that_died_long_after_it_took_no_copy() {
        caught(|s, bug| {
            let fault = |s: &mut Script| {
                s.wait(if bug { 1_000 } else { 100 });
                s.crash(3);
            };
            salvage_beside_a_recruit(s, fault, true)
        });
    }

    #[test]
    fn bytes_are_given_up_for_a_recruit_that_is_only_paused() {
        caught(|s, bug| {
            let fault = if bug { Fault::Pause(Node(3)) } else { Fault::Crash(Node(3)) };
            salvage_beside_a_recruit(s, |s| _ = s.strike(fault.clone()), true)
        });
    }

    #[test]
    fn a_sharer_is_lost_to_a_pause_though_it_has_since_got_bytes_that_were_written_long_after() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let before = s.write(writer);
            s.suffer(Fault::Pause(Node(1)), 8_000);
            s.wait(60_000);
            let after = s.write(writer);
            s.gets(reader, data(&[before.whole(), after.whole()][..1 + usize::from(bug)]));
            s.gets(reader, Err(Failure::Lost));
            s.read(other, &[after][usize::from(bug)..]);
        });
    }

    /// It may have the bytes that the other left behind, and still be lost.
    #[test]
    fn a_sharer_is_lost_to_a_pause_though_it_got_bytes_that_were_written_for_it_alone() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let before = s.write(writer);
            s.suffer(Fault::Pause(Node(1)), 8_000);
            s.wait(60_000);
            let left_behind = (!bug).then(|| s.write(writer));
            s.close(other);
            s.wait(20_000);
            let after = left_behind.unwrap_or_else(|| s.write(writer));
            s.read(reader, &[before, after]);
            s.gets(reader, Err(Failure::Lost));
        });
    }

    #[test]
    fn a_sharer_is_lost_to_a_pause_though_it_got_later_bytes_beside_one_that_stayed_in_touch() {
        let harmless = [
            (Fault::Pause(Node(2)), 1_000),
            (Fault::Cordon(Node(2)), 8_000),
            (Fault::ArbiterOut(Nodes::All), 8_000),
        ];
        for (fault, length) in harmless {
            caught(|s, bug| {
                let [writer, reader, _] = shared(s);
                let before = s.write(writer);
                s.suffer(Fault::Pause(Node(1)), 8_000);
                s.wait(60_000);
                let after = s.write(writer);
                match bug {
                    true => s.suffer(fault.clone(), length),
                    false => s.suffer(Fault::Pause(Node(2)), 8_000),
                }
                s.wait(20_000);
                s.read(reader, &[before, after]);
                s.gets(reader, Err(Failure::Lost));
            });
        }
    }

    #[test]
    fn a_sharer_is_lost_to_a_pause_though_it_got_later_bytes_before_it_inherited_any() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let before = s.write(writer);
            s.suffer(Fault::Pause(Node(1)), 8_000);
            s.wait(60_000);
            let after = s.write(writer);
            s.read(reader, &[before]);
            s.read(if bug { reader } else { other }, &[after]);
            let left_behind = s.write(writer);
            s.close(other);
            s.read(reader, &[left_behind]);
            s.gets(reader, Err(Failure::Lost));
        });
    }

    /// Each is parted from the other, with which the bytes might have stayed. But no node has died.
    #[test]
    fn both_sharers_lose_the_saved_bytes_to_a_pause_and_a_forgotten_verdict() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let records = thousand(s, writer);
            s.suffer(Fault::ArbiterForgets, 100);
            let pause = s.strike(Fault::Pause(Node(2)));
            s.wait(4_400);
            s.gets(reader, Err(Failure::Lost));
            s.heal(pause);
            read_or_lose(s, other, &records, bug);
        });
    }

    #[test]
    fn a_sharer_that_was_paused_is_denied_the_earlier_bytes_that_the_other_has_left_behind() {
        caught(|s, bug| {
            let [writer, reader, other] = shared(s);
            let before = bug.then(|| s.write(writer));
            s.wait(20_000);
            s.suffer(Fault::Pause(Node(1)), 8_000);
            before.unwrap_or_else(|| s.write(writer));
            s.close(other);
            s.wait(2_000);
            s.gets(reader, Err(Failure::Lost));
        });
    }

    #[test]
    fn a_last_reader_loses_its_bytes_to_a_cut_of_the_standby_that_it_has_just_moved_to() {
        caught(|s, bug| {
            let [writer, reader] = fifo(s, [0, 0]);
            let records = thousand(s, writer);
            s.migrate(reader.process, 3);
            s.suffer(isolate(3), 6_000);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn bytes_that_were_saved_ten_minutes_after_a_pause_are_lost_to_it() {
        caught(|s, bug| {
            let [writer, reader] = fifo(s, [0, 0]);
            s.suffer(Fault::Pause(Node(1)), 1_500);
            s.wait(TEN_MINUTES);
            let records = thousand(s, writer);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn a_passed_reader_loses_its_bytes_to_the_crash_of_a_sender_that_has_closed_its_own() {
        caught(|s, bug| {
            let (writer, sender) = s.pipe(0, 4);
            let [near, far] = s.socket().map(|it| s.new_end(sender.process, it));
            let pair = Reply::Pair(near.opened(), far.opened());
            s.call(sender.process, Request::SocketPair { messages: true }, Ok(pair));
            let taker = s.share(far, 1);
            let (records, message) = (thousand(s, writer), s.record());
            let send = s.begin_write(near, message, &[sender]);
            s.end(send, Ok(Reply::Saved { redirects: 0 }));
            s.close(sender);
            let reader = s.new_end(taker.process, sender.endpoint);
            let (pieces, passed) = (vec![message.whole()], vec![reader.opened()]);
            s.gets(taker, Ok(Reply::Data { len: message.len, pieces, passed }));
            s.copies(reader, 1, 3);
            s.wait(4_000);
            s.crash(4);
            s.wait(4_400);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn a_reader_whose_message_failed_as_unknown_loses_bytes_that_were_saved_for_it_alone() {
        for other_dies in [false, true] {
            caught(|s, bug| {
                let (writer, sender) = s.pipe(0, 4);
                let [near, far] = s.socket().map(|it| s.new_end(sender.process, it));
                let pair = Reply::Pair(near.opened(), far.opened());
                s.call(sender.process, Request::SocketPair { messages: true }, Ok(pair));
                let message = s.record();
                s.share(far, 1);
                [near, far].into_iter().for_each(|it| s.copies(it, 4, 3));
                s.copies(sender, 4, 2);
                let send = s.begin_write(near, message, &[sender]);
                let faults = [s.crash(3), s.strike(Fault::ArbiterOut(Nodes::All))];
                s.wait(4_000);
                s.end(send, Err(Failure::Unknown));
                faults.into_iter().for_each(|it| s.heal(it));
                let other = if other_dies { s.share(sender, 6) } else { sender };
                if other_dies {
                    s.close(sender);
                }
                if bug && other_dies {
                    let crash = s.crash(6);
                    s.wait(1_000);
                    s.heal(crash);
                } else if bug {
                    s.close(other);
                }
                s.wait(60_000);
                s.write(writer);
                if !bug {
                    s.close(other);
                }
                let reader = s.new_end(far.process, sender.endpoint);
                let (pieces, passed) = (vec![message.whole()], vec![reader.opened()]);
                s.gets(far, Ok(Reply::Data { len: message.len, pieces, passed }));
                s.gets(reader, Err(Failure::Lost));
            });
        }
    }

    #[test]
    fn a_reader_that_was_once_cut_off_in_a_message_loses_bytes_that_were_saved_for_it_alone() {
        caught(|s, bug| {
            let (writer, sender) = s.pipe(0, 4);
            let [near, far] = s.socket().map(|it| s.new_end(sender.process, it));
            let pair = Reply::Pair(near.opened(), far.opened());
            s.call(sender.process, Request::SocketPair { messages: true }, Ok(pair));
            let (taker, message) = (s.share(far, 2), s.record());
            s.hand_to(far, 1);
            let send = s.begin_write(near, message, &[sender]);
            s.end(send, Ok(Reply::Saved { redirects: 0 }));
            s.suffer(isolate(1), 8_000);
            if bug {
                s.close(sender);
            }
            s.wait(60_000);
            s.write(writer);
            if !bug {
                s.close(sender);
            }
            let reader = s.new_end(taker.process, sender.endpoint);
            let (pieces, passed) = (vec![message.whole()], vec![reader.opened()]);
            s.gets(taker, Ok(Reply::Data { len: message.len, pieces, passed }));
            s.gets(reader, Err(Failure::Lost));
        });
    }

    /// An open defect, asserted to fail: any fault near a message excuses the bytes of an end in it.
    #[test]
    #[should_panic(expected = "the broken history was let through")]
    fn a_reader_that_is_cut_off_in_a_message_loses_bytes_that_were_saved_before() {
        caught(|s, bug| {
            let (writer, sender) = s.pipe(0, 4);
            let [near, far] = s.socket().map(|it| s.new_end(sender.process, it));
            let pair = Reply::Pair(near.opened(), far.opened());
            s.call(sender.process, Request::SocketPair { messages: true }, Ok(pair));
            let taker = s.hand_to(far, 1);
            let (record, message) = (s.write(writer), s.record());
            let send = s.begin_write(near, message, &[sender]);
            s.end(send, Ok(Reply::Saved { redirects: 0 }));
            s.close(sender);
            s.suffer(isolate(1), 8_000);
            let reader = s.new_end(taker.process, sender.endpoint);
            let (pieces, passed) = (vec![message.whole()], vec![reader.opened()]);
            s.gets(taker, Ok(Reply::Data { len: message.len, pieces, passed }));
            read_or_lose(s, reader, &[record], bug);
        });
    }

    #[test]
    fn a_fifo_that_was_once_slow_to_open_loses_its_bytes_to_its_writers_crash() {
        caught(|s, bug| {
            let [writer, reader] = fifo(s, [0, 1_600]);
            s.wait(TEN_MINUTES);
            let records = thousand(s, writer);
            s.crash(0);
            s.wait(4_400);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn a_holders_crash_loses_the_stream_after_a_blink_of_its_standby_or_a_cut_with_a_way_round() {
        for harmless in [Fault::Pause(Node(3)), cut(1, 3)] {
            caught(|s, bug| {
                let [writer, survivor, _] = shared(s);
                let records = thousand(s, writer);
                s.suffer(harmless.clone(), 300);
                s.wait(4_500);
                s.crash(2);
                s.wait(4_400);
                read_or_lose(s, survivor, &records, bug);
            });
        }
    }

    /// n4 was a standby until four seconds ago. n3 has been one for much longer, and is never struck.
    fn with_former_standby(s: &mut Script) -> (End, Vec<Record>) {
        let [writer, survivor, _] = shared(s);
        s.took(4, Role::Standby(writer.stream()));
        let records = thousand(s, writer);
        s.wait(20_000);
        s.on(Node(4), What::Placement(Placement::Left(Role::Standby(writer.stream()))));
        s.wait(4_000);
        (survivor, records)
    }

    #[test]
    fn a_holders_crash_loses_the_stream_beside_a_healthy_standby_as_a_former_one_crashed() {
        caught(|s, bug| {
            let (survivor, records) = with_former_standby(s);
            s.crash(4);
            s.wait(2_000);
            s.crash(2);
            s.wait(4_400);
            read_or_lose(s, survivor, &records, bug);
        });
    }

    #[test]
    fn a_former_standbys_crash_loses_the_stream_without_the_arbiter_though_both_copies_live() {
        caught(|s, bug| {
            s.strike(Fault::ArbiterOut(Nodes::All));
            let (survivor, records) = with_former_standby(s);
            s.crash(4);
            s.wait(4_400);
            read_or_lose(s, survivor, &records, bug);
        });
    }

    #[test]
    fn two_cuts_that_each_have_a_way_round_lose_a_sharer() {
        caught(|s, bug| {
            let [writer, reader, _] = shared(s);
            let records = thousand(s, writer);
            for _ in 0..2 {
                s.suffer(cut(1, 2), 800);
                s.wait(2_200);
            }
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn pauses_of_a_tenth_of_a_second_that_are_two_seconds_apart_lose_a_stream() {
        caught(|s, bug| {
            let (writer, _) = s.pipe(0, 1);
            for _ in 0..15 {
                s.suffer(Fault::Pause(Node(1)), 100);
                s.wait(2_200);
            }
            s.try_write(writer, bug.then_some(Failure::Lost));
        });
    }

    #[test]
    fn a_tcp_client_is_reset_in_place_of_the_answer_of_a_worker_that_read_all_and_closed() {
        caught(|s, bug| {
            let [sharer, _] = listener(s, "api");
            let (client, request) = dial(s);
            let worker = serve(s, sharer, request);
            s.close(worker);
            read_or_lose(s, client, &[request], bug);
        });
    }

    #[test]
    fn a_tcp_client_is_reset_in_place_of_the_saved_answer_of_a_worker_that_crashed() {
        caught(|s, bug| {
            let [sharer, _] = listener(s, "api");
            let (client, request) = dial(s);
            serve(s, sharer, request);
            s.crash(1);
            s.read(client, &[request][usize::from(bug)..]);
            s.gets(client, Err(Failure::Lost));
        });
    }

    #[test]
    fn a_prepared_process_dies_with_its_source_since_the_arbiter_blinked_fifty_seconds_before() {
        caught(|s, bug| {
            let process = s.process(1);
            s.suffer(Fault::ArbiterOut(Nodes::All), 1);
            s.wait(50_000);
            let moving = s.seal(process, 2);
            moving.on_target(s, MoveStep::Prepared);
            s.suffer(Fault::Crash(Node(1)), 1_000);
            if bug { moving.on_target(s, MoveStep::Discarded) } else { moving.run(s, STATE) }
        });
    }

    #[test]
    fn a_targets_crash_loses_a_stream_since_one_member_of_three_blinked() {
        caught(|s, bug| {
            (5..8).for_each(|node| s.note(What::ArbiterMember(Node(node))));
            let (writer, reader) = s.pipe(0, 1);
            let moving = s.seal(reader.process, 2);
            s.suffer(Fault::Pause(Node(5)), 1);
            s.crash(2);
            s.wait(2_000);
            moving.on_source(s, MoveStep::Thawed);
            moving.end(s, MoveOutcome::Refused(MoveRefusal::TargetSilent));
            s.try_write(writer, bug.then_some(Failure::Lost));
        });
    }
}

/// An entry of the list must match its own defect, and no new one.
mod as_a_known_failure {
    use super::*;

    #[test]
    fn a_pipes_only_reader_loses_saved_bytes_ten_minutes_after_it_moved_to_a_node_that_had_paused()
    {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            s.suffer(Fault::Pause(Node(2)), 1_500);
            s.migrate(reader.process, 2);
            for _ in 0..600 {
                let record = s.write(writer);
                s.read(reader, &[record]);
                s.wait(1_000);
            }
            let records = thousand(s, writer);
            read_or_lose(s, reader, &records, bug);
        });
    }

    #[test]
    fn a_sharer_waits_ten_minutes_for_its_error_after_a_blink_or_a_cut_with_a_way_round() {
        for harmless in [Fault::Pause(Node(3)), cut(1, 2)] {
            caught(|s, bug| {
                let [_, reader, _] = shared(s);
                let read = s.begin_read(reader);
                s.crash(0);
                s.wait(1_000);
                s.suffer(harmless.clone(), 1);
                s.wait(if bug { TEN_MINUTES } else { 3_400 });
                s.end(read, Err(Failure::WriterLost));
            });
        }
    }

    /// The first is the listed defect. The second is on the same stream, and is no part of it.
    #[test]
    fn one_sharers_listed_lateness_hides_that_another_is_never_told() {
        let count = |second_waits: bool| {
            let mut s = Script::default();
            s.now = 100_000 * MS;
            s.cluster(8);
            let [_, cut_off, other] = shared(&mut s);
            let reads = [cut_off, other].map(|it| s.begin_read(it));
            s.crash(0);
            s.wait(3_000);
            s.strike(isolate(1));
            s.wait(1_400);
            if !second_waits {
                s.end(reads[1], Err(Failure::WriterLost));
            }
            s.wait(3_000);
            s.end(reads[0], Err(Failure::Lost));
            s.wait(TEN_MINUTES);
            if second_waits {
                s.end(reads[1], Err(Failure::WriterLost));
            }
            s.note(What::Finished { drained: true });
            check(&s.events).violation_count
        };
        assert!(count(true) > count(false), "the second sharer's ten minutes were let through");
    }
}

/// Five seconds are five seconds. Promises 13, 14 and 20.
mod late {
    use super::*;

    #[test]
    fn a_holder_that_blinks_for_a_millisecond_now_and_then_puts_an_error_off_for_ten_minutes() {
        caught(|s, bug| {
            let [_, reader, _] = shared(s);
            let read = s.begin_read(reader);
            s.crash(0);
            for _ in 0..if bug { 150 } else { 1 } {
                s.wait(4_000);
                s.suffer(Fault::Pause(Node(2)), 1);
            }
            s.end(read, Err(Failure::WriterLost));
        });
    }

    #[test]
    fn a_fifo_whose_writer_was_slow_to_open_tells_of_its_death_after_ten_minutes() {
        caught(|s, bug| {
            let [_, reader] = fifo(s, [1_600, 0]);
            let read = s.begin_read(reader);
            s.crash(0);
            s.wait(if bug { TEN_MINUTES } else { 4_400 });
            s.end(read, Err(Failure::WriterLost));
        });
    }

    #[test]
    fn a_write_waits_over_seven_seconds_for_a_cut_with_a_way_round() {
        caught(|s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            let (read, record) = (s.begin_read(reader), s.record());
            s.strike(cut(0, 1));
            let write = s.begin_write(writer, record, &[]);
            s.wait(if bug { 7_400 } else { 1_900 });
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
            s.end(read, data(&[record.whole()]));
        });
    }

    #[test]
    fn a_name_cannot_be_listened_on_fourteen_seconds_after_its_keepers_crashed() {
        caught(|s, bug| {
            listener(s, "api");
            [1, 2].into_iter().for_each(|node| _ = s.crash(node));
            s.wait(if bug { 14_900 } else { 4_900 });
            let (process, name) = (s.process(0), "api".into());
            s.call(process, Request::Listen { name, messages: false }, Err(Failure::NameInUse));
        });
    }

    #[test]
    fn an_overload_makes_a_move_fail_for_another_reason_than_that() {
        use MoveOutcome::{Refused, Unconfirmed};
        for outcome in [Unconfirmed, Refused(MoveRefusal::RestoreFailed)] {
            caught(|s, bug| {
                let process = s.process(1);
                s.strike(Fault::Overload(only(&[2])));
                let outcome = if bug { outcome } else { Refused(MoveRefusal::TargetFull) };
                s.ask(process, 2).end(s, outcome);
            });
        }
    }
}
