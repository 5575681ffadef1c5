//! An account's quota holds it, wherever its processes go, and holds nobody else.

use crate::support::*;

const QUOTA: Quota = Quota { bytes: 64_000, references: 16 };
pub const GREEDY: Account = Account(1);
const MODEST: Account = Account(2);

/// Three accounts' worth would fill a node.
fn metered() -> Scenario {
    let mut s = limited(3, Limits { budget_bytes: 3 * QUOTA.bytes, ..Limits::default() });
    (0..3).for_each(|machine| s.set_quota(machine, QUOTA));
    s
}

/// Returns the writing end and the reading end, both in `process`.
pub fn pipe_in(s: &mut Scenario, process: ProcessId) -> Result<(End, End), CallError> {
    let Reply::Pair(reader, writer) = s.call(process, Request::Pipe)? else { panic!("no pair") };
    let end = |opened: Opened| End { process, descriptor: opened.descriptor };
    Ok((end(writer), end(reader)))
}

pub fn pipe_of(s: &mut Scenario, account: Account, from: Machine, to: Machine) -> (End, End) {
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

/// The unread bytes keep the message out, and only the end that it carries could read them.
#[test]
fn a_write_that_carries_the_only_reader_of_what_fills_the_quota_ends() {
    let mut s = metered();
    s.set_quota(0, Quota { bytes: 2_000, ..QUOTA });
    let process = s.spawn_of(GREEDY, 0);
    let [(filler, passed), (writer, reader)] = [(); 2].map(|()| pipe_in(&mut s, process).unwrap());
    s.write(filler, 400).unwrap();
    s.start_write(filler, 1_000);
    s.run(PROMPT);
    let write = s.start_pass(writer, 400, vec![passed.descriptor]);
    s.start(process, Request::Close(passed.descriptor));
    s.start_read(reader, 1_000);
    s.run(2 * PROMISED);
    assert!(s.poll(write).is_some(), "the write neither ends nor is refused");
}

/// The same at the sizes of a real node, with many such ends in one message.
#[test]
fn an_account_that_is_full_can_pass_all_the_ends_that_could_empty_it() {
    let mut s = Scenario::new(3);
    s.set_quota(0, SCALED);
    let process = s.spawn_of(GREEDY, 0);
    let full: Vec<_> = (0..40).map(|_| pipe_in(&mut s, process).unwrap()).collect();
    for &(writer, reader) in &full {
        let writer = s.hand_over(writer, 1);
        s.start_read(reader, 1);
        s.start_write(writer, LARGE / 2);
        s.run(PROMPT);
    }
    // These take what room the large ones have to leave.
    let small: Vec<_> = (0..300).map(|_| pipe_in(&mut s, process).unwrap()).collect();
    for &(writer, reader) in &small {
        s.start_read(reader, 1);
        s.start_write(writer, 1_000);
    }
    s.run(PROMPT);
    assert!(s.usage(0).buffered_bytes >= SCALED.bytes);

    let (writer, reader) = pipe_in(&mut s, process).unwrap();
    s.start_read(reader, 8);
    let write = s.start_pass(writer, 8, full.iter().map(|it| it.1.descriptor).collect());
    s.within(PROMISED, write).unwrap();
}

/// Each reader dies with a write on loan, which is set aside and leaves the queue empty.
#[test]
fn small_writes_that_are_set_aside_do_not_pile_up_beyond_the_quota() {
    let mut s = metered();
    let process = s.spawn_of(GREEDY, 0);
    let (writer, reader) = pipe_in(&mut s, process).unwrap();
    for _ in 0..200 {
        let sharer = s.share(reader, 0);
        let borrow = Request::Borrow { from: sharer.descriptor, max: 1_000 };
        s.start(sharer.process, borrow);
        let write = s.start_write(writer, 1_000);
        s.run(PROMPT);
        if s.poll(write).is_none() {
            break;
        }
        s.strike(Fault::Kill(sharer.process));
    }
    let held = s.usage(0).buffered_bytes;
    assert!((QUOTA.bytes / 2..QUOTA.bytes + 4_000).contains(&held), "{held} bytes are held");
}

/// An end whose stream is over counts against no quota of references while it lies in a message.
#[test]
fn ends_that_are_over_do_not_make_a_large_write_small() {
    let mut s = metered();
    s.set_quota(0, Quota { references: 1_000, ..QUOTA });
    let process = s.spawn_of(GREEDY, 0);
    let (broken, reader) = pipe_in(&mut s, process).unwrap();
    s.close(reader).unwrap();
    assert_eq!(s.write(broken, 8), Err(CallError::BrokenPipe));
    for _ in 0..100 {
        let Ok((writer, reader)) = pipe_in(&mut s, process) else { break };
        s.start(process, Request::Wait(vec![(reader.descriptor, Interest::Readable)]));
        s.start_pass(writer, 8, vec![broken.descriptor; 20]);
        s.run(PROMPT);
    }
    let held = s.usage(0).buffered_bytes;
    assert!(held < 2 * QUOTA.bytes, "{held} bytes are held");
}

/// A process that reads `reads` bytes at a time, and writes `writes` for each `reads` that it got.
/// It tries again when it is refused, as the libraries do.
struct Relay {
    input: Option<End>,
    output: Option<End>,
    reads: usize,
    writes: usize,
    /// How many more times it reads and writes.
    rounds: usize,
    got: usize,
    call: Option<CallId>,
}

impl Relay {
    /// Returns whether a call has succeeded.
    fn advance(&mut self, s: &mut Scenario) -> bool {
        let result = self.call.map(|call| s.poll(call).cloned());
        match &result {
            Some(None) => return false,
            None | Some(Some(Err(CallError::Overloaded))) => {}
            Some(Some(Ok(Reply::Saved { .. }))) => (self.got, self.rounds) = (0, self.rounds - 1),
            Some(Some(read)) => self.got += bytes(read.clone()),
        }
        if self.output.is_none() && self.got == self.reads {
            (self.got, self.rounds) = (0, self.rounds - 1);
        }
        self.call = match (self.input.filter(|_| self.got < self.reads), self.output) {
            _ if self.rounds == 0 => None,
            (Some(input), _) => Some(s.start_read(input, (self.reads - self.got) as u32)),
            (None, output) => output.map(|output| s.start_write(output, self.writes)),
        };
        matches!(result, Some(Some(Ok(_))))
    }
}

/// The largest write and the default quota, at a sixty-fourth of their sizes.
pub const LARGE: usize = 64 << 10;
pub const SCALED: Quota = Quota { bytes: 16 * LARGE as u64, references: 8_192 };

/// Runs 24 pipelines of one account to their ends. Each stage is given as the machines that the
/// pipelines use for it in turn, the size of its reads and the size of its writes.
fn run_pipelines(machines: usize, stages: &[(&[Machine], usize, usize)]) {
    run_staged(machines, stages, false)
}

/// `is_one_process` says whether a stage reads and writes in the same process.
fn run_staged(machines: usize, stages: &[(&[Machine], usize, usize)], is_one_process: bool) {
    let mut s = Scenario::new(machines);
    (0..s.machines()).for_each(|machine| s.set_quota(machine, SCALED));
    let mut relays = Vec::new();
    for pipeline in 0..24 {
        let place = |machines: &[Machine]| machines[pipeline % machines.len()];
        let (mut input, mut total) = (None::<End>, 0);
        for (at, &(machine, reads, writes)) in stages.iter().enumerate() {
            let next = stages.get(at + 1).map(|&(next, ..)| place(next));
            let pipe = next.map(|next| match input.filter(|_| is_one_process) {
                Some(input) => {
                    let (writer, reader) = pipe_in(&mut s, input.process).unwrap();
                    (writer, s.hand_over(reader, next))
                }
                None => pipe_of(&mut s, GREEDY, place(machine), next),
            });
            let rounds = if at == 0 { 4 } else { total / reads };
            let output = pipe.map(|(writer, _)| writer);
            relays.push(Relay { input, output, reads, writes, rounds, got: 0, call: None });
            (input, total) = (pipe.map(|(_, reader)| reader), rounds * writes);
        }
    }
    let mut progressed = s.now();
    while relays.iter().any(|relay| relay.rounds > 0) {
        for relay in &mut relays {
            if relay.advance(&mut s) {
                progressed = s.now();
            }
        }
        assert!(s.now() - progressed < PROMISED, "the pipelines stand still");
        s.run(50 * MS);
    }
}

#[test]
fn pipelines_go_on_though_large_writes_fill_the_quota_of_their_middle_stages() {
    run_pipelines(4, &[(&[0, 2], 0, LARGE), (&[1], LARGE / 8, LARGE / 8), (&[3], LARGE, 0)]);
}

#[test]
fn pipelines_go_on_though_all_their_stages_share_one_quota() {
    run_pipelines(3, &[(&[0], 0, LARGE), (&[0], LARGE / 8, LARGE / 8), (&[0], LARGE, 0)]);
}

#[test]
fn writes_that_wait_for_their_readers_leave_room_for_the_writes_of_those_readers() {
    let mut s = Scenario::new(3);
    s.set_quota(0, SCALED);
    for _ in 0..24 {
        let (writer, _) = pipe_of(&mut s, GREEDY, 0, 0);
        s.start_write(writer, LARGE);
        s.run(PROMPT);
    }
    let (writer, reader) = pipe_of(&mut s, GREEDY, 0, 1);
    let read = s.start_read(reader, LARGE as u32);
    assert_eq!(s.write(writer, LARGE), Ok(()));
    assert_eq!(bytes(s.result(read)), LARGE);
}

#[test]
fn pipelines_go_on_though_each_node_mirrors_those_of_the_other() {
    run_pipelines(2, &[(&[0, 1], 0, LARGE), (&[0, 1], LARGE / 8, LARGE / 8), (&[0, 1], LARGE, 0)]);
}

/// Each middle stage has taken part of a large write, and must make one as large to go on.
#[test]
fn pipelines_go_on_though_their_middle_stages_write_more_than_they_read() {
    run_pipelines(4, &[(&[0, 2], 0, LARGE), (&[1], LARGE / 8, LARGE), (&[3], LARGE, 0)]);
}

/// The same, but the writers' copies of those large writes are in the same quota.
#[test]
fn pipelines_on_one_node_go_on_though_their_middle_stages_write_more_than_they_read() {
    run_pipelines(3, &[(&[0], 0, LARGE), (&[0], LARGE / 8, LARGE), (&[0], LARGE, 0)]);
}

/// An open defect, asserted to fail: nothing tells the node that one process waits for another's write.
#[test]
#[should_panic(expected = "the pipelines stand still")]
fn and_though_their_last_stages_read_a_write_in_parts() {
    run_pipelines(3, &[(&[0], 0, LARGE), (&[0], LARGE / 8, LARGE), (&[0], LARGE / 4, 0)]);
}

#[test]
fn such_pipelines_go_on_if_each_stage_is_one_process() {
    for [first, middle, last] in
        [[&[0][..], &[0], &[0]], [&[0, 2], &[1], &[1]], [&[0, 1], &[0, 1], &[1, 0]]]
    {
        run_staged(3, &[(first, 0, LARGE), (middle, LARGE / 8, LARGE), (last, LARGE / 4, 0)], true);
    }
}

/// Each stage needs its input and its output held at once, which is more than the quota in any order.
#[test]
fn a_pipeline_that_cannot_fit_its_quota_is_told_so_and_one_that_waits_for_a_reader_is_not() {
    let mut s = Scenario::new(3);
    let stages = Vec::from_iter((0..8).map(|_| {
        let (writer, input) = pipe_of(&mut s, GREEDY, 0, 0);
        s.write(writer, LARGE).unwrap();
        (input, pipe_in(&mut s, input.process).unwrap())
    }));
    s.set_quota(0, SCALED);
    let insist = |s: &mut Scenario, count: usize| {
        let due = s.now() + PROMISED;
        while s.now() < due {
            for &(_, (output, _)) in &stages[..count] {
                match s.write(output, LARGE) {
                    Err(CallError::Overloaded) => s.run(10 * MS),
                    outcome => return Some(outcome),
                }
            }
        }
        None
    };
    assert_eq!(insist(&mut s, 4), None);
    assert_eq!(insist(&mut s, 8), Some(Err(CallError::QuotaDeadlock(SCALED.bytes))));

    stages.iter().for_each(|it| assert_eq!(s.read(it.0, LARGE as u32), Ok(LARGE)));
    for (_, (output, reader)) in stages {
        s.write(output, 8).unwrap();
        assert_eq!(s.read(reader, LARGE as u32), Ok(8));
    }
}

/// The sharer's node stays off, so the queues that it might still read are kept for good.
#[test]
fn queues_that_are_kept_for_a_dead_sharer_leave_their_user_the_quota_and_the_shared_budget() {
    let mut s = limited(4, Limits { shared_bytes: 6 * LARGE as u64, ..Limits::default() });
    (0..4).for_each(|machine| s.set_quota(machine, SCALED));
    let open = |s: &mut Scenario, process, number, end| {
        let call = s.start(process, Request::OpenFifo { name: format!("f{number}"), end });
        s.opened(process, call)
    };
    let fill = |s: &mut Scenario, numbers: std::ops::Range<usize>| {
        let job = s.spawn_of(GREEDY, 0);
        for number in numbers {
            open(s, job, number, Direction::Read);
            let writer = open(s, job, number, Direction::Write);
            let write = s.start_write(writer, LARGE);
            s.within(PROMPT, write).unwrap();
        }
        job
    };
    let job = fill(&mut s, 0..3);
    let doomed = s.other_than(&[0, s.mirrors()[0]]);
    let sharer = s.spawn_of(GREEDY, doomed);
    (0..3).for_each(|number| _ = open(&mut s, sharer, number, Direction::Read));
    s.strike(Fault::PowerLoss(doomed));
    s.run(LONG);
    s.strike(Fault::Kill(job));
    s.run(LONG);
    assert!(s.usage(0).buffered_bytes > 3 * LARGE as u64);
    fill(&mut s, 3..6);
}

/// Each of these waits behind an earlier write that is not read yet, and so is never declined.
#[test]
fn writes_that_wait_for_credit_leave_room_too() {
    let mut s = Scenario::new(3);
    s.set_quota(0, SCALED);
    let pipes: Vec<_> = (0..24).map(|_| pipe_of(&mut s, GREEDY, 0, 1)).collect();
    pipes.iter().for_each(|&(writer, _)| s.write(writer, 8).unwrap());
    for &(writer, _) in &pipes {
        s.start_write(writer, LARGE);
        s.run(PROMPT);
    }
    let (writer, reader) = pipe_of(&mut s, GREEDY, 0, 2);
    s.start_read(reader, LARGE as u32);
    assert_eq!(s.write(writer, LARGE), Ok(()));
}

/// An open defect, asserted to fail: open claims keep their room until they are answered or retracted.
#[test]
#[should_panic(expected = "a healthy stream waits")]
fn claims_on_a_silent_node_hold_up_no_read_of_another_stream() {
    let mut s = Scenario::new(5);
    s.set_quota(0, Quota { bytes: 16 << 20, ..SCALED });
    let mut held_on = |holder| {
        let (writer, reader) = pipe_of(&mut s, GREEDY, 2, holder);
        (writer, s.share(reader, 0))
    };
    let ((writer, healthy), struck) = (held_on(2), [1; 6].map(held_on));
    s.write(writer, 24).unwrap();
    s.run(2 * SECOND);
    s.hold(frames("claim").to(1));
    struck.into_iter().for_each(|(_, reader)| _ = s.start_read(reader, 64));
    let read = s.start_read(healthy, 64);
    s.run(PROMPT);
    assert!(s.poll(read).is_some(), "a healthy stream waits");
}

#[test]
fn no_read_brings_more_while_replies_lie_untaken_far_beyond_the_quota() {
    for (holder, untaken) in [(0, 49 << 20), (1, 25 << 20)] {
        let mut s = Scenario::new(3);
        s.set_quota(0, Quota { bytes: 16 << 20, ..SCALED });
        let (writer, reader) = pipe_of(&mut s, GREEDY, 2, holder);
        let End { process, descriptor: from } = s.share(reader, 0);
        s.write(writer, 24).unwrap();
        s.record_untaken(process, GREEDY, 0, untaken);
        let brief = s.start_timed(process, Request::Read { from, max: 64 }, Some(0));
        assert_eq!(s.within(PROMPT, brief), Err(CallError::Overloaded));
        let patient = s.start(process, Request::Read { from, max: 64 });
        s.assert_waits(LONG, patient);
        s.record_untaken(process, GREEDY, untaken, 0);
        assert_eq!(bytes(s.within(SECOND, patient)), 24);
    }
}

#[test]
fn untaken_replies_keep_further_queues_away_and_hold_up_no_read_of_those_that_are_here() {
    let mut s = Scenario::new(5);
    let (distant_writer, distant) = pipe_of(&mut s, GREEDY, 2, 1);
    let sharer = s.share(distant, 1);
    s.write(distant_writer, 24).unwrap();
    let full = s.other_than(&[1, s.mirrors()[0]]);
    s.set_quota(full, Quota { bytes: 16 << 20, ..SCALED });
    let (writer, reader) = pipe_of(&mut s, GREEDY, 2, full);
    s.write(writer, 24).unwrap();
    s.record_untaken(reader.process, GREEDY, 0, 25 << 20);
    let read = s.start_read(reader, 64);
    assert_eq!(bytes(s.within(PROMPT, read)), 24);

    s.close(distant).unwrap();
    s.start_move(sharer.process, full);
    s.run(LONG);
    assert_eq!(s.usage(full).inboxes, 1, "the queue has followed its reader");
    s.record_untaken(reader.process, GREEDY, 25 << 20, 0);
    assert_eq!(s.read(sharer, 64), Ok(24));
}

#[test]
fn but_they_hold_up_a_read_by_offset_and_any_read_once_all_users_replies_pass_the_budget() {
    for (own, others) in [(25 << 20, 0), (1, 257 << 20)] {
        let mut s = Scenario::new(3);
        s.set_quota(0, Quota { bytes: 16 << 20, ..SCALED });
        let (writer, End { process, descriptor: from }) = pipe_of(&mut s, GREEDY, 2, 0);
        s.write(writer, 24).unwrap();
        s.record_untaken(process, GREEDY, 0, own);
        s.record_untaken(process, Account(99), 0, others);
        let read = s.start(
            process,
            match others {
                0 => Request::ReadAt { from, offset: 0, max: 64, is_patient: false },
                _ => Request::Read { from, max: 64 },
            },
        );
        s.assert_waits(LONG, read);
        s.record_untaken(process, GREEDY, own, 0);
        s.within(SECOND, read).unwrap();
    }
}
