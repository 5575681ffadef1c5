//! Order, wholeness and endings on a stream with one reader.

use driftline_history::Broken::*;
use driftline_history::*;

use crate::script::*;

/// Three records are written and the stream is closed. The reader gets what `read` makes of them.
fn three_records(broken: Broken, read: impl Fn([Piece; 3]) -> Vec<Piece>) {
    planted(broken, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let records = [(); 3].map(|()| s.write(writer).whole());
        s.migrate(reader.process, 2);
        s.close(writer);
        for piece in if bug { read(records) } else { records.to_vec() } {
            s.gets(reader, data(&[piece]));
        }
        s.gets(reader, Ok(Reply::End));
    });
}

#[test]
fn a_gap() {
    three_records(Gap, |[a, _, c]| vec![a, c]);
    three_records(Gap, |[a, b, c]| vec![a, Piece { len: 63, ..b }, c]);
    three_records(Gap, |[a, b, c]| vec![a, b, Piece { left: 8, len: 8, ..c }]);
}

#[test]
fn a_lost_tail() {
    three_records(SavedButLost, |[a, b, _]| vec![a, b]);
}

#[test]
fn a_duplicate() {
    three_records(Duplicate, |[a, b, c]| vec![a, b, b, c]);
    three_records(Duplicate, |[a, b, c]| vec![a, b, Piece { left: 1, len: 1, ..b }, c]);
}

#[test]
fn a_reordering() {
    three_records(Reordered, |[a, b, c]| vec![a, c, b]);
    three_records(Reordered, |[a, b, c]| {
        vec![Piece { left: 32, len: 32, ..a }, Piece { len: 32, ..a }, b, c]
    });
}

#[test]
fn a_flipped_bit_anywhere_in_a_record() {
    let records = Records::new(1);
    for bit in 0..37 * 8 {
        planted(Corrupt, |s, bug| {
            let (writer, reader) = s.pipe(0, 1);
            let record = Record { len: 37, ..s.record() };
            let write = s.begin_write(writer, record, &[]);
            s.end(write, Ok(Reply::Saved { redirects: 0 }));
            s.close(writer);
            let (mut bytes, mut pieces) = (records.bytes(record), Vec::new());
            bytes[bit / 8] ^= u8::from(bug) << (bit % 8);
            Parser::default().feed(records, &bytes, &mut pieces, drop);
            s.gets(reader, Ok(Reply::Data { len: 37, pieces, passed: Vec::new() }));
            s.gets(reader, Ok(Reply::End));
        });
    }
}

#[test]
fn stray_bytes_too_few_to_name() {
    planted(Corrupt, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let pieces = vec![s.write(writer).whole()];
        s.close(writer);
        s.gets(
            reader,
            Ok(Reply::Data { len: RECORD_BYTES + u32::from(bug), pieces, passed: Vec::new() }),
        );
        s.gets(reader, Ok(Reply::End));
    });
}

#[test]
fn misrouting() {
    planted(Misrouted, |s, bug| {
        let [(one, one_reader), (_, other_reader)] = [s.pipe(0, 1), s.pipe(0, 1)];
        let record = s.write(one);
        s.read(if bug { other_reader } else { one_reader }, &[record]);
    });
}

#[test]
fn a_partial_write() {
    planted(PartialWrite, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let record = s.record();
        s.begin_write(writer, record, &[]);
        s.crash(0);
        s.gets(reader, data(&[part(record, 0, if bug { 32 } else { 64 })]));
        s.gets(reader, Err(Failure::WriterLost));
    });
}

#[test]
fn a_refused_write_is_delivered() {
    planted(RefusedButDelivered, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        s.strike(Fault::Overload(Nodes::All));
        let record = s.try_write(writer, Some(Failure::Overloaded));
        if !bug {
            let retry = s.begin_write(writer, record, &[]);
            s.end(retry, Ok(Reply::Saved { redirects: 0 }));
        }
        s.read(reader, &[record]);
    });
}

#[test]
fn a_write_in_flight_outlives_an_earlier_refusal() {
    planted(Gap, |s, bug| {
        let (writer, _) = s.pipe(0, 1);
        s.strike(Fault::Overload(Nodes::All));
        let [first, second] =
            [s.record(), s.record()].map(|record| s.begin_write(writer, record, &[]));
        s.end(first, Err(Failure::Overloaded));
        s.end(
            second,
            if bug { Ok(Reply::Saved { redirects: 0 }) } else { Err(Failure::EarlierRefused) },
        );
    });
}

#[test]
fn a_write_overtakes_another_writers_that_had_returned() {
    planted(Reordered, |s, bug| {
        let (one, reader) = s.pipe(0, 1);
        let other = s.share(one, 2);
        let first = s.record();
        let write = s.begin_write(one, first, &[]);
        let early = (!bug).then(|| s.write(other));
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        let second = early.unwrap_or_else(|| s.write(other));
        s.read(reader, &[second, first]);
    });
}

#[test]
fn small_writes_interleave() {
    planted(Interleaved, |s, bug| {
        let (one, reader) = s.pipe(0, 1);
        let other = s.share(one, 2);
        let [a, b] = [s.record(), s.record()];
        s.begin_write(one, a, &[]);
        s.begin_write(other, b, &[]);
        let [head, tail] = [part(a, 0, 32), part(a, 32, 64)];
        s.gets(reader, data(&if bug { [head, b.whole(), tail] } else { [head, tail, b.whole()] }));
    });
}

#[test]
fn two_messages_come_in_one_read() {
    planted(Interleaved, |s, messages| {
        let (near, far) = s.socket_pair(messages, 0, 1);
        let pieces = [s.write(near).whole(), s.write(near).whole()];
        s.gets(far, data(&pieces));
    });
}

#[test]
fn a_stream_ends_while_a_writer_remains() {
    planted(EarlyEnd, |s, bug| {
        let (one, reader) = s.pipe(0, 1);
        let other = s.share(one, 2);
        s.close(one);
        if !bug {
            s.close(other);
        }
        s.gets(reader, Ok(Reply::End));
    });
}

#[test]
fn a_half_close_ends_only_one_direction() {
    planted(EarlyEnd, |s, bug| {
        let (near, far) = s.socket_pair(false, 0, 1);
        s.call(near.process, Request::Shutdown(near.descriptor, Direction::Write), Ok(Reply::Done));
        let reply = s.write(far);
        s.read(near, &[reply]);
        s.gets(if bug { near } else { far }, Ok(Reply::End));
    });
}

#[test]
fn a_stream_ends_while_its_writing_end_is_in_a_message() {
    planted(EarlyEnd, |s, bug| {
        let (near, far) = s.socket_pair(true, 0, 1);
        let stream = Some(StreamId(s.number()));
        let reader = s.new_end(near.process, Endpoint::Stream { reads: stream, writes: None });
        let writer = s.new_end(near.process, Endpoint::Stream { reads: None, writes: stream });
        s.call(near.process, Request::Pipe, Ok(Reply::Pair(reader.opened(), writer.opened())));
        let message = s.record();
        let write = s.begin_write(near, message, &[writer]);
        s.end(write, Ok(Reply::Saved { redirects: 0 }));
        s.close(writer);
        if bug {
            s.gets(reader, Ok(Reply::End));
        }
        let received = s.new_end(far.process, writer.endpoint);
        let (pieces, passed) = (vec![message.whole()], vec![received.opened()]);
        s.gets(far, Ok(Reply::Data { len: message.len, pieces, passed }));
        s.close(received);
        s.gets(reader, Ok(Reply::End));
    });
}

#[test]
fn a_message_loses_or_swaps_its_descriptor() {
    for (broken, swaps) in [(PartialWrite, false), (Misrouted, true)] {
        planted(broken, |s, bug| {
            let (near, far) = s.socket_pair(true, 0, 1);
            let message = s.record();
            s.begin_write(near, message, &[near]);
            let endpoint = if bug { far.endpoint } else { near.endpoint };
            let passed =
                Vec::from_iter((swaps || !bug).then(|| s.new_end(far.process, endpoint).opened()));
            s.gets(
                far,
                Ok(Reply::Data { len: message.len, pieces: vec![message.whole()], passed }),
            );
        });
    }
}

#[test]
fn bytes_follow_the_end() {
    planted(AfterEnd, |s, bug| {
        let (writer, reader) = s.pipe(0, 1);
        let record = s.record();
        s.begin_write(writer, record, &[]);
        s.crash(0);
        s.gets(reader, Err(Failure::WriterLost));
        s.gets(reader, if bug { data(&[record.whole()]) } else { Ok(Reply::End) });
    });
}

#[test]
fn a_history_that_contradicts_itself_does_not_pass() {
    let result = Ok(Reply::Done);
    let what = What::Return { process: ProcessId(1), call: 1, result };
    let report = check(&[Event { at: 1, node: Node(0), what }]);
    assert_eq!(report.violations[0].broken, Malformed);
}
