//! An account's quota holds it, wherever its processes go, and holds nobody else.

use crate::support::*;

const QUOTA: Quota = Quota { bytes: 64_000, references: 16 };
const GREEDY: Account = Account(1);
const MODEST: Account = Account(2);

/// Three accounts' worth would fill a node.
fn metered() -> Scenario {
    let mut s = limited(3, Limits { budget_bytes: 3 * QUOTA.bytes, ..Limits::default() });
    (0..3).for_each(|machine| s.set_quota(machine, QUOTA));
    s
}

/// Returns the writing end and the reading end, both in `process`.
fn pipe_in(s: &mut Scenario, process: ProcessId) -> Result<(End, End), CallError> {
    let Reply::Pair(reader, writer) = s.call(process, Request::Pipe)? else { panic!("no pair") };
    let end = |opened: Opened| End { process, descriptor: opened.descriptor };
    Ok((end(writer), end(reader)))
}

fn pipe_of(s: &mut Scenario, account: Account, from: Machine, to: Machine) -> (End, End) {
    let process = s.spawn_of(account, from);
    let (writer, reader) = pipe_in(s, process).unwrap();
    (writer, s.hand_over(reader, to))
}

#[test]
fn references_and_listeners_are_refused_at_the_quota_and_only_to_that_account() {
    let mut s = metered();
    let [greedy, sibling, modest] = [GREEDY, GREEDY, MODEST].map(|it| s.spawn_of(it, 0));
    let pipes: Vec<_> = (0..7).map(|_| pipe_in(&mut s, greedy).unwrap()).collect();
    let listen =
        |name: &str| Request::Listen { name: name.into(), framing: Framing::Bytes, backlog: 1 };
    s.call(sibling, listen("a")).unwrap();
    s.call(sibling, listen("b")).unwrap();
    assert_eq!(s.call(sibling, listen("c")), Err(CallError::OverQuota(16)));
    assert_eq!(s.call(greedy, Request::Pipe), Err(CallError::OverQuota(16)));
    pipe_in(&mut s, modest).unwrap();

    s.close(pipes[0].0).unwrap();
    s.call(sibling, listen("c")).unwrap();
    assert_eq!(s.move_to(sibling, 1), MoveOutcome::Completed);
    pipe_in(&mut s, greedy).unwrap();
    s.finish();
}

#[test]
fn a_process_does_not_move_in_over_either_quota() {
    let mut s = metered();
    let [resident, visitor, modest] =
        [(GREEDY, 1), (GREEDY, 0), (MODEST, 0)].map(|(it, on)| s.spawn_of(it, on));
    for process in [resident, visitor, modest] {
        (0..5).for_each(|_| _ = pipe_in(&mut s, process).unwrap());
    }
    assert_eq!(s.move_to(visitor, 1), MoveOutcome::Refused(MoveRefusal::OverQuota));
    assert_eq!(s.move_to(modest, 1), MoveOutcome::Completed);

    let [near, far] = [0, 2].map(|to| {
        let (writer, reader) = pipe_of(&mut s, Account(3), 1, to);
        s.write(writer, 20_000).unwrap();
        reader
    });
    s.set_quota(2, Quota { bytes: 36_000, ..QUOTA });
    assert_eq!(s.move_to(near.process, 2), MoveOutcome::Refused(MoveRefusal::OverQuota));
    assert_eq!(s.read(far, 20_000), Ok(20_000));
    assert_eq!(s.move_to(near.process, 2), MoveOutcome::Completed);
    s.finish();
}

/// Writers on two nodes fill inboxes on a third, whose readers take a byte to draw on the reserve.
#[test]
fn an_account_cannot_fill_a_node_even_from_the_reserve() {
    let mut s = metered();
    // It stands for many nodes, so that it is the readers' node that has to say no.
    s.set_quota(2, Quota { bytes: 100 * QUOTA.bytes, ..QUOTA });
    let pipes: Vec<_> = (0..12).map(|index| pipe_of(&mut s, GREEDY, 1 + index % 2, 0)).collect();
    for &(writer, reader) in &pipes {
        s.start_read(reader, 1);
        s.start_write(writer, 20_000);
        s.run(PROMPT);
    }
    assert!(s.usage(0).buffered_bytes <= QUOTA.bytes + 20_100, "{:?}", s.usage(0));
    assert!(s.usage(1).buffered_bytes <= QUOTA.bytes, "{:?}", s.usage(1));

    // Nobody waits for these, so a node or an account that was tight would hold them back.
    let (writer, reader) = pipe_of(&mut s, MODEST, 1, 0);
    for _ in 0..3 {
        let write = s.start_write(writer, 8_000);
        s.within(PROMPT, write).unwrap();
    }
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "24000 bytes, end");
    s.finish();
}

#[test]
fn an_account_that_is_tight_still_feeds_its_blocked_readers() {
    let mut s = metered();
    let (a, b_in) = pipe_of(&mut s, GREEDY, 0, 1);
    let (b_out, c) = pipe_of(&mut s, GREEDY, 1, 1);
    s.write(a, 31_900).unwrap();
    let write = s.start_write(b_out, 4096);
    s.assert_waits(PROMPT, write);
    assert_eq!(s.read(c, 4096), Ok(4096));
    s.within(PROMPT, write).unwrap();
    assert_eq!(s.read(b_in, 31_900), Ok(31_900));
    s.finish();
}

/// Small writes are always queued, and a move or a lower quota can take an account over too.
#[test]
fn writes_that_wait_do_not_keep_themselves_from_being_read() {
    let mut s = metered();
    s.set_quota(0, Quota { bytes: 2_000, ..QUOTA });
    let pipes: Vec<_> = (0..4).map(|_| pipe_of(&mut s, GREEDY, 0, 0)).collect();
    pipes.iter().for_each(|&(writer, _)| _ = s.start_write(writer, 1_000));
    for (_, reader) in pipes {
        assert_eq!(s.read(reader, 1_000), Ok(1_000));
    }
    s.finish();
}
