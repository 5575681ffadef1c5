//! Several readers of one pipe.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

/// A writer on n0, and readers on n1 and n2. The holder is n2, and the standby n3.
pub fn shared(s: &mut Script) -> [End; 3] {
    let (writer, reader) = s.pipe(0, 1);
    s.copies(reader, 2, 3);
    [writer, reader, s.share(reader, 2)]
}

#[test]
fn a_byte_goes_to_two_sharers() {
    planted(TwoSharers, |s, bug| {
        let [writer, one, other] = shared(s);
        let record = s.write(writer);
        s.gets(one, data(&[part(record, 0, 40)]));
        s.gets(other, data(&[part(record, if bug { 32 } else { 40 }, 64)]));
    });
}

#[test]
fn only_concurrent_reads_may_return_out_of_order() {
    planted(Reordered, |s, bug| {
        let [writer, one, other] = shared(s);
        let [first, second] = [s.write(writer), s.write(writer)];
        let early = (!bug).then(|| s.begin_read(one));
        s.read(other, &[second]);
        let read = early.unwrap_or_else(|| s.begin_read(one));
        s.end(read, data(&[first.whole()]));
    });
}

#[test]
fn a_dead_sharer_takes_more_than_its_read_asked_for() {
    planted(Gap, |s, bug| {
        let [writer, survivor, victim] = shared(s);
        let records = [(); 4].map(|()| s.write(writer));
        s.begin_read(victim);
        s.crash(2);
        s.read(survivor, &records[if bug { 3 } else { 2 }..]);
    });
}

#[test]
fn bytes_are_spent_on_a_sharer_that_was_already_dead() {
    planted(Gap, |s, bug| {
        let [writer, survivor, victim] = shared(s);
        s.begin_read(victim);
        if bug {
            s.crash(2);
            s.wait(101);
        }
        s.write(writer);
        s.crash(2);
        let next = s.write(writer);
        s.read(survivor, &[next]);
    });
}

#[test]
fn set_aside_bytes_hide_that_they_were_delivered() {
    planted(SetAsideWrongly, |s, bug| {
        let [writer, survivor, victim] = shared(s);
        let record = s.write(writer);
        s.read(victim, &[record]);
        s.crash(2);
        s.status(survivor, Status { set_aside: 1, ..Status::default() });
        let reply = Reply::SetAside {
            len: record.len,
            pieces: vec![record.whole()],
            maybe_delivered: !bug,
        };
        s.call(survivor.process, Request::Recover(survivor.descriptor), Ok(reply));
    });
}

#[test]
fn one_sharers_fault_breaks_the_pipe_for_the_others() {
    for fault in [Fault::Crash(Node(2)), Fault::Pause(Node(2)), isolate(2)] {
        for writes in [false, true] {
            planted(ErrorWithoutCause, |s, bug| {
                let [writer, reader, _] = shared(s);
                s.strike(fault.clone());
                if !bug {
                    s.crash(3);
                }
                s.wait(4_000);
                if writes {
                    s.try_write(writer, Some(Failure::Lost));
                } else {
                    s.gets(reader, Err(Failure::Lost));
                }
            });
        }
    }
}

#[test]
fn an_isolated_sharer_is_not_told() {
    planted(LateError, |s, bug| {
        let [_, _, reader] = shared(s);
        let read = s.begin_read(reader);
        s.strike(isolate(2));
        s.wait(if bug { 5_100 } else { 4_900 });
        s.end(read, Err(Failure::Lost));
    });
}

#[test]
fn a_sharer_waits_while_bytes_are_kept_for_a_stalled_one() {
    planted(Hang, |s, bug| {
        let [writer, idle, stalled] = shared(s);
        s.begin_read(idle);
        let record = s.write(writer);
        s.wait(if bug { 6_000 } else { 1 });
        s.read(stalled, &[record]);
        s.wait(6_000);
    });
}

#[test]
fn the_unread_tail_of_a_record_is_not_missing() {
    planted(Gap, |s, bug| {
        let [writer, survivor, victim] = shared(s);
        let record = s.write(writer);
        s.begin(victim.process, Request::Read { from: victim.descriptor, max: 8 });
        s.crash(2);
        s.gets(survivor, data(&[part(record, if bug { 16 } else { 8 }, 24)]));
    });
}

#[test]
fn a_lost_zone_excuses_no_more_than_one_crash() {
    planted(ErrorWithoutCause, |s, bug| {
        let [_, survivor, _] = shared(s);
        s.note(What::Zone(Node(2), 0));
        s.note(What::Zone(Node(1), 1));
        s.note(What::Zone(Node(3), if bug { 0 } else { 1 }));
        s.crash(2);
        s.crash(3);
        s.wait(4_400);
        s.gets(survivor, Err(Failure::Lost));
    });
}

#[test]
fn a_lasting_fault_of_a_copy_holds_a_shared_pipe_up_only_when_it_strikes() {
    for fault in [isolate(3), Fault::Pause(Node(3))] {
        planted(Hang, |s, bug| {
            let [writer, reader, _] = shared(s);
            let (read, record) = (s.begin_read(reader), s.record());
            let write = s.begin_write(writer, record, &[]);
            s.wait(2_000);
            s.strike(fault.clone());
            s.wait(if bug { 7_600 } else { 7_400 });
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
            s.end(read, data(&[record.whole()]));
        });
    }
}

/// The error is late either way. Only without the bug is that the known failure of a holder's fault.
#[track_caller]
fn blames_holder(write: impl Fn(&mut Script, bool)) {
    const NAME: &str = "a_loss_waits_for_a_holder_that_fails";
    known(NAME, |s| write(s, false));
    let (report, listing) = run(|s| write(s, true));
    let is_other = |it: &Violation| it.broken == LateError && it.known != Some(NAME);
    assert!(report.violations.iter().any(is_other), "{listing}");
}

#[test]
fn only_the_holders_fault_puts_a_watch_off() {
    blames_holder(|s, bug| {
        let [_, reader, _] = shared(s);
        let interest = vec![(reader.descriptor, Interest::Loss)];
        let watch = s.begin(reader.process, Request::Wait(interest.clone()));
        s.crash(0);
        s.wait(1_900);
        s.crash(if bug { 3 } else { 2 });
        s.wait(3_500);
        s.end(watch, Ok(Reply::Ready(interest)));
    });
}

#[test]
fn no_fault_puts_a_watch_off_once_the_holder_has_had_time_to_give_a_warning() {
    blames_holder(|s, bug| {
        let [_, reader, _] = shared(s);
        let interest = vec![(reader.descriptor, Interest::Loss)];
        let watch = s.begin(reader.process, Request::Wait(interest.clone()));
        s.crash(0);
        s.wait(if bug { 2_900 } else { 1_900 });
        s.crash(2);
        s.wait(if bug { 2_500 } else { 3_500 });
        s.end(watch, Ok(Reply::Ready(interest)));
    });
}

#[test]
fn a_holder_has_not_failed_because_a_sharer_or_its_standby_is_cut_off() {
    for healthy in [1, 3] {
        blames_holder(|s, bug| {
            s.cluster(6);
            let [_, reader, _] = shared(s);
            let interest = vec![(reader.descriptor, Interest::Loss)];
            let watch = s.begin(reader.process, Request::Wait(interest.clone()));
            s.crash(0);
            s.wait(1_900);
            s.strike(isolate(if bug { healthy } else { 2 }));
            s.wait(3_500);
            s.end(watch, Ok(Reply::Ready(interest)));
        });
    }
}

#[test]
fn a_sharer_that_polls_is_not_told_of_the_loss_though_all_has_been_read() {
    planted(LateError, |s, bug| {
        let [writer, one, other] = shared(s);
        let record = s.write(writer);
        s.crash(0);
        s.wait(6_000);
        let read = s.begin_read(other);
        if bug {
            s.end(read, data(&[record.whole()]));
            s.wait(1_100);
        }
        s.poll(one.process, Request::Read { from: one.descriptor, max: 8 });
        if !bug {
            s.end(read, data(&[record.whole()]));
        }
    });
}

/// A read of `refused`, on n4, is cut off with the first write on its way, and `other` reads the second.
fn overtake(s: &mut Script, writer: End, other: End, refused: End) -> Record {
    let read = s.begin_read(refused);
    let [first, second] = [s.write(writer), s.write(writer)];
    let cut = s.strike(isolate(4));
    s.wait(4_400);
    s.end(read, Err(Failure::CutOff));
    s.read(other, &[second]);
    s.heal(cut);
    first
}

#[test]
fn an_end_is_clean_though_a_refused_reads_bytes_have_reached_nobody() {
    for are_read_later in [false, true] {
        planted(EarlyEnd, |s, bug| {
            let [writer, other, _] = shared(s);
            let refused = s.share(other, 4);
            let kept = overtake(s, writer, other, refused);
            s.close(writer);
            s.gets(other, if bug { Ok(Reply::End) } else { Err(Failure::WriterLost) });
            s.wait(100);
            if are_read_later {
                s.read(refused, &[kept]);
            }
            s.close(refused);
        });
    }
}

#[test]
fn an_end_shows_a_loss_for_a_sharer_that_died_long_after_its_last_read() {
    let (report, _) = run(|s| end_after_a_sharers_death(s, 3_000));
    assert!(!report.violations.is_empty());
    passes(|s| end_after_a_sharers_death(s, 0));
}

#[test]
fn an_end_blames_a_writer_for_a_sharers_death_or_a_sharer_for_a_writers() {
    for writer_dies in [false, true] {
        planted(ErrorWithoutCause, |s, bug| {
            let [writer, other, _] = shared(s);
            let victim = s.share(if writer_dies { writer } else { other }, 4);
            let record = s.write(writer);
            s.read(if writer_dies { other } else { victim }, &[record]);
            s.crash(4);
            s.wait(4_400);
            s.close(writer);
            s.gets(
                other,
                Err(if writer_dies != bug { Failure::LostWriter } else { Failure::Skipped }),
            );
        });
    }
}

fn end_after_a_sharers_death(s: &mut Script, milliseconds_after_its_read: u64) {
    let [writer, other, _] = shared(s);
    let victim = s.share(other, 4);
    let record = s.write(writer);
    s.read(victim, &[record]);
    s.wait(milliseconds_after_its_read);
    s.crash(4);
    s.wait(4_400);
    s.close(writer);
    s.gets(other, Err(Failure::WriterLost));
}

#[test]
fn the_bytes_of_a_refused_read_go_to_a_sharer_on_another_node() {
    planted(Reordered, |s, bug| {
        let [writer, other, _] = shared(s);
        let (refused, taker) = (s.share(other, 4), s.share(other, if bug { 5 } else { 4 }));
        let kept = overtake(s, writer, other, refused);
        s.read(taker, &[kept]);
    });
}

#[test]
fn they_go_to_a_neighbour_that_has_read_past_them() {
    planted(Reordered, |s, bug| {
        let [writer, other, _] = shared(s);
        let (refused, neighbour) = (s.share(other, 4), s.share(other, 4));
        let mut records = [overtake(s, writer, other, refused), s.write(writer)];
        records.rotate_left(bug.into());
        records.into_iter().for_each(|record| s.read(neighbour, &[record]));
    });
}

#[test]
fn an_end_is_clean_though_part_of_a_write_is_kept_for_a_refused_read() {
    planted(EarlyEnd, |s, bug| {
        let [writer, other, _] = shared(s);
        let refused = s.share(other, 4);
        let read = s.begin_read(refused);
        let record = s.write(writer);
        s.strike(isolate(4));
        s.wait(4_400);
        s.end(read, Err(Failure::CutOff));
        s.gets(other, data(&[part(record, 32, 64)]));
        s.close(writer);
        s.gets(other, if bug { Ok(Reply::End) } else { Err(Failure::WriterLost) });
    });
}

#[test]
fn only_one_of_two_sharers_is_told_of_a_refused_reads_bytes() {
    planted(EarlyEnd, |s, bug| {
        let [writer, one, other] = shared(s);
        let refused = s.share(one, 4);
        overtake(s, writer, one, refused);
        s.close(writer);
        s.gets(one, Err(Failure::WriterLost));
        s.gets(other, if bug { Ok(Reply::End) } else { Err(Failure::WriterLost) });
    });
}

/// The standby dies while the arbiter is down, and `sharer` is refused so many times.
fn refuse_for_want_of_a_verdict(s: &mut Script, sharer: End, times: usize) {
    let outage = s.strike(Fault::ArbiterOut(Nodes::All));
    s.crash(3);
    s.wait(4_400);
    for _ in 0..times {
        let read = s.begin(sharer.process, Request::Read { from: sharer.descriptor, max: 64 });
        s.wait(100);
        s.end(read, Err(Failure::ArbiterUnavailable));
    }
    s.heal(outage);
    s.wait(100);
}

#[test]
fn a_sharer_reads_past_the_bytes_of_its_read_that_a_waiting_stream_refused() {
    planted(Gap, |s, bug| {
        let [writer, refused, _] = shared(s);
        let records = [s.write(writer), s.write(writer)];
        refuse_for_want_of_a_verdict(s, refused, 1);
        s.read(refused, &records[bug.into()..]);
    });
}

#[test]
fn each_retry_of_a_read_that_a_waiting_stream_refused_takes_more_bytes() {
    planted(Gap, |s, bug| {
        let [writer, refused, other] = shared(s);
        let records = [(); 3].map(|()| s.write(writer));
        refuse_for_want_of_a_verdict(s, refused, 2);
        s.read(other, &records[1 + usize::from(bug)..]);
    });
}
