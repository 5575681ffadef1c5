//! Each mistake gets the error that a POSIX programmer would expect, promptly, and harms nothing.

use crate::support::*;

/// Some refusals first make sure that they are not about to be out of date.
const DELIBERATE: Micros = 600 * MS;

#[track_caller]
fn refusal(s: &mut Scenario, process: ProcessId, request: Request, span: Micros) -> CallError {
    let call = s.start(process, request);
    s.within(span, call).unwrap_err()
}

fn listen(name: &str) -> Request {
    Request::Listen { name: name.into(), framing: Framing::Bytes, backlog: 8 }
}

#[test]
fn a_name_in_use_is_refused_until_its_last_holder_is_gone() {
    let mut s = Scenario::new(3);
    let first = s.listen(0, 8);
    let (second, rival) = (s.share(first, 1), s.spawn(2));
    s.close(first).unwrap();
    for request in [listen("web"), Request::BindDatagram { name: "web".into() }] {
        assert_eq!(refusal(&mut s, rival, request, DELIBERATE), CallError::NameInUse("web".into()));
    }
    s.close(second).unwrap();
    s.call(rival, listen("web")).unwrap();
    s.finish();
}

#[test]
fn a_name_that_is_unknown_malformed_or_of_another_kind() {
    let mut s = Scenario::new(3);
    let process = s.listen(0, 8).process;
    let name = || "nobody".to_owned();
    for request in [Request::Connect { name: name() }, Request::JoinListener { name: name() }] {
        assert_eq!(refusal(&mut s, process, request, PROMPT), CallError::NoSuchName(name()));
    }
    for name in [String::new(), "x".repeat(256)] {
        assert!(matches!(refusal(&mut s, process, listen(&name), 0), CallError::Invalid(_)));
    }
    let fifo = Request::OpenFifo { name: "web".into(), end: Direction::Read };
    assert_eq!(refusal(&mut s, process, fifo, PROMPT), CallError::WrongKind("web".into()));
    s.finish();
}

#[test]
fn a_listener_with_no_sharer_left_refuses_those_who_wait_and_then_has_no_name() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (client, connect) = s.start_connect(1);
    s.assert_waits(SECOND, connect);
    s.close(worker).unwrap();
    assert_eq!(s.within(DELIBERATE, connect), Err(CallError::ConnectionRefused));
    let again = Request::Connect { name: "web".into() };
    assert_eq!(refusal(&mut s, client, again, PROMPT), CallError::NoSuchName("web".into()));
    s.finish();
}

#[test]
fn a_full_backlog_refuses_until_there_is_room() {
    let mut s = Scenario::new(3);
    let worker = s.listen(0, 2);
    let [(_, first), _, (client, third)] = [1; 3].map(|machine| s.start_connect(machine));
    assert_eq!(s.within(PROMPT, third), Err(CallError::BacklogFull));
    s.start_accept(worker);
    s.within(SECOND, first).unwrap();
    let again = s.start(client, Request::Connect { name: "web".into() });
    s.assert_waits(PROMPT, again);
    s.finish();
}

#[test]
fn a_descriptor_that_is_closed_foreign_or_for_another_use() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 0);
    let closed = s.share(writer, 0);
    s.close(closed).unwrap();
    let foreign = End { process: s.spawn(0), ..reader };
    for end @ End { process, descriptor } in [closed, foreign] {
        for request in [
            Request::Read { from: descriptor, max: 8 },
            s.write_request(end, 8),
            Request::Duplicate(descriptor),
            Request::Spawn { give: vec![descriptor] },
            Request::Accept(descriptor),
            Request::Status(descriptor),
            Request::Wait(vec![(descriptor, Interest::Readable)]),
            Request::Shutdown(descriptor, Direction::Write),
            Request::Close(descriptor),
        ] {
            assert_eq!(refusal(&mut s, process, request, 0), CallError::BadDescriptor(descriptor));
        }
    }
    assert_eq!(s.read(writer, 8), Err(CallError::BadDescriptor(writer.descriptor)));
    assert_eq!(s.write(reader, 8), Err(CallError::BadDescriptor(reader.descriptor)));
    let pass = s.start_pass(writer, 8, vec![Descriptor(99)]);
    assert_eq!(s.within(0, pass), Err(CallError::BadDescriptor(Descriptor(99))));
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_write_over_the_maximum_is_refused_whole_and_one_at_it_is_not() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(0, 1);
    let max = WRITE_BYTES_MAX as u64;
    let write = s.start_write(writer, WRITE_BYTES_MAX + 1);
    assert_eq!(s.within(0, write), Err(CallError::TooLarge { size: max + 1, max }));
    s.write(writer, WRITE_BYTES_MAX).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), format!("{max} bytes, end"));
    s.finish();
}

#[test]
fn a_write_after_the_last_reader_has_closed_is_a_broken_pipe() {
    let mut s = Scenario::new(4);
    let (writer, first) = s.pipe(1, 0);
    let second = s.share(first, 2);
    s.close(first).unwrap();
    s.write(writer, 24).unwrap();
    s.close(second).unwrap();
    let write = s.start_write(writer, 24);
    assert_eq!(s.within(PROMPT, write), Err(CallError::BrokenPipe));
    s.finish();
}
