//! A name has one owner, whatever becomes of the arbiter and of the nodes that keep it.

use driftline_sim::Conditions;

use crate::support::*;

/// Longer than a lease.
const LAPSE: Micros = 12 * SECOND;

fn fifo(end: Direction) -> Request {
    Request::OpenFifo { name: "jobs".into(), end }
}

/// The FIFO's holder and standby miss the arbiter for longer than a lease, and `end` is opened anew.
fn reopen_after_a_lapse(s: &mut Scenario, end: Direction) -> End {
    s.run(SECOND);
    let keepers = [0, s.mirrors()[0]];
    let cuts = keepers.map(|machine| s.strike(Fault::ArbiterCut(machine)));
    s.run(LAPSE);
    let newcomer = s.open(s.other_than(&keepers), fifo(end));
    cuts.into_iter().for_each(|cut| s.heal(cut));
    newcomer
}

#[test]
fn the_reader_of_a_fifo_that_has_lost_its_name_is_told_and_the_name_works() {
    let mut s = Scenario::new(4);
    let reader = s.open(0, fifo(Direction::Read));
    let read = s.start_read(reader, 64);
    let writer = reopen_after_a_lapse(&mut s, Direction::Write);
    let write = s.start_write(writer, 24);
    assert_eq!(s.within(PROMISED, read), Err(CallError::WriterLost));
    let reader = s.open(0, fifo(Direction::Read));
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_fifo_that_has_lost_its_name_still_delivers_what_its_writers_save() {
    let mut s = Scenario::new(4);
    let (reader, writer) = (s.open(0, fifo(Direction::Read)), s.open(0, fifo(Direction::Write)));
    s.write(writer, 24).unwrap();
    reopen_after_a_lapse(&mut s, Direction::Write);
    let watch = s.watch_for_loss(reader);
    s.within(PROMISED, watch).unwrap();
    s.write(writer, 16).unwrap();
    s.close(writer).unwrap();
    assert_eq!(s.drain(reader), "40 bytes, WriterLost, end");
    s.finish();
}

#[test]
fn the_writer_of_a_fifo_that_has_lost_its_name_does_not_wait_for_a_reader() {
    let mut s = Scenario::new(4);
    let writer = s.open(0, fifo(Direction::Write));
    let write = s.start_write(writer, 24);
    reopen_after_a_lapse(&mut s, Direction::Read);
    s.within(PROMISED, write).unwrap_err();
    s.finish();
}

#[test]
fn a_name_that_nobody_took_while_it_had_lapsed_is_kept() {
    let mut s = lossless(4);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let cuts = [0, s.mirrors()[0]].map(|machine| s.strike(Fault::ArbiterCut(machine)));
    s.run(LAPSE);
    cuts.into_iter().for_each(|cut| s.heal(cut));
    s.run(PROMISED);
    let writer = s.open(3, fifo(Direction::Write));
    s.write(writer, 24).unwrap();
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

#[test]
fn a_listener_that_has_lost_its_name_is_told_and_its_callers_go_to_the_new_one() {
    let mut s = Scenario::new(4);
    let old = s.listen(0, 8);
    s.start_accept(old);
    let (_, connect) = s.start_connect(1);
    s.within(PROMPT, connect).unwrap();
    let accept = s.start_accept(old);
    let pause = s.strike(Fault::Pause(0));
    s.run(LAPSE);
    let new = s.listen(2, 8);
    s.heal(pause);
    assert_eq!(s.within(PROMISED, accept), Err(CallError::Lost));
    for caller_on in [1, 3, 1] {
        let (accept, (_, connect)) = (s.start_accept(new), s.start_connect(caller_on));
        s.within(SECOND, connect).unwrap();
        s.result(accept).unwrap();
    }
    // It is final, also on another node and once the name is free.
    s.close(new).unwrap();
    assert_eq!(s.move_to(old.process, 3), MoveOutcome::Completed);
    s.run(PROMISED);
    assert_eq!(s.call(old.process, Request::Accept(old.descriptor)), Err(CallError::Lost));
    assert!(s.status(old).reading_lost);
    s.listen(1, 8);
    s.finish();
}

/// No lease runs out. Whether the releases reach the arbiter before the keeps depends on the phase.
#[test]
fn a_fifo_keeps_its_name_when_its_reader_moves_while_the_arbiter_is_down() {
    for seed in 0..100 {
        let mut s = Scenario::with(Setup { seed, lossless: true, ..Setup::plain(6) });
        let reader = s.open(0, fifo(Direction::Read));
        s.run(SECOND);
        let outage = s.strike(Fault::ArbiterDown);
        let mut used = vec![0, s.mirrors()[0]];
        for _ in 0..2 {
            used.push(s.other_than(&used));
            assert_eq!(s.move_to(reader.process, used[used.len() - 1]), MoveOutcome::Completed);
            s.run(2 * SECOND);
        }
        s.run(seed * 10 * MS);
        let process = s.spawn(s.other_than(&used));
        let open = s.start(process, fifo(Direction::Write));
        s.run(500 * MS);
        s.heal(outage);
        let writer = s.opened(process, open);
        s.write(writer, 24).unwrap();
        assert_eq!(s.read(reader, 64), Ok(24), "seed {seed}");
    }
}

/// The last keepers that the arbiter knows are both replaced, by nodes that cannot reach it.
#[test]
fn a_standby_that_is_demoted_keeps_the_name_until_its_holder_is_counted() {
    let mut s = lossless(6);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let known = [0, s.mirrors()[0]];
    let rest: Vec<_> = (0..6).filter(|machine| !known.contains(machine)).collect();
    let cuts: Vec<_> = rest.iter().map(|&it| s.strike(Fault::ArbiterCut(it))).collect();
    for &machine in &rest {
        assert_eq!(s.move_to(reader.process, machine), MoveOutcome::Completed);
        s.run(SECOND + PROMPT);
    }
    let writer = s.open(0, fifo(Direction::Write));
    s.write(writer, 24).unwrap();
    cuts.into_iter().for_each(|cut| s.heal(cut));
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// A reset is no fault.
#[test]
fn a_name_does_not_lapse_when_its_handing_on_overtakes_the_commit() {
    let large_delay = 300 * MS..=300 * MS;
    let conditions = Conditions { large_bytes: 1 << 10, large_delay, ..Conditions::default() };
    let mut s = Scenario::with(Setup { conditions, lossless: true, ..Setup::plain(4) });
    let worker = s.listen(1, 8);
    // Unread bytes make its seal a large frame.
    let Ok(Reply::Pair(_, writer)) = s.call(worker.process, Request::Pipe) else { panic!() };
    s.write(End { descriptor: writer.descriptor, ..worker }, 4 << 10).unwrap();
    s.start_accept(worker);
    s.start_move(worker.process, 2);
    s.stop_before(frames("prepared"));
    s.strike(Fault::BreakLink(1, 2));
    s.release_all();
    s.stop_at(MoveStep::Committed);
    s.run(50 * MS);
    let (_, connect) = s.start_connect(3);
    s.within(PROMISED, connect).unwrap();
    s.finish();
}

/// The arbiter's answer to the maker of a listener is late. Meanwhile a neighbour joins it and closes.
#[test]
fn a_listener_has_its_name_though_a_release_overtook_the_answer_to_its_maker() {
    let mut overtaken = 0;
    for seed in 0..100 {
        let conditions =
            Conditions { hiccups: 0.1, hiccup: 90 * MS..=90 * MS, ..Conditions::default() };
        let mut s = Scenario::with(Setup { seed, conditions, lossless: true, ..Setup::plain(3) });
        let (maker, joiner, name) = (s.spawn(0), s.spawn(0), String::from("web"));
        let request = Request::Listen { name: name.clone(), framing: Framing::Bytes, backlog: 8 };
        let listen = s.start(maker, request);
        s.run(10 * MS);
        let Ok(Reply::Opened(joined)) = s.call(joiner, Request::JoinListener { name }) else {
            continue;
        };
        s.call(joiner, Request::Close(joined.descriptor)).unwrap();
        overtaken += usize::from(s.poll(listen).is_none());
        let listener = s.opened(maker, listen);
        s.start_accept(listener);
        let (_, connect) = s.start_connect(1);
        assert_eq!(s.result(connect).map(drop), Ok(()), "seed {seed}");
    }
    assert!(overtaken > 0);
}

#[test]
fn a_caller_that_remembers_a_closed_listener_is_not_told_that_nobody_listens() {
    let mut s = Scenario::new(4);
    let old = s.listen(0, 8);
    s.start_accept(old);
    let (_, connect) = s.start_connect(1);
    s.result(connect).unwrap();
    s.close(old).unwrap();
    s.run(PROMPT);
    s.listen(2, 8);
    s.strike(Fault::ArbiterDown);
    let (_, connect) = s.start_connect(1);
    assert_eq!(s.within(PROMISED, connect), Err(CallError::ArbiterUnavailable));
    s.finish();
}

#[test]
fn the_name_of_a_crashed_keeper_can_be_taken_once_its_lease_has_run_out() {
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    for request in [listen, Request::BindDatagram { name: "web".into() }, fifo(Direction::Read)] {
        let mut s = Scenario::new(4);
        s.open(0, request.clone());
        s.run(SECOND);
        let standbys = if s.node(0).inboxes().is_empty() { vec![] } else { s.mirrors() };
        let keepers = [vec![0], standbys].concat();
        keepers.iter().for_each(|&machine| _ = s.strike(Fault::PowerLoss(machine)));
        s.run(11 * SECOND);
        let process = s.spawn(s.other_than(&keepers));
        let open = s.start(process, request);
        s.within(SECOND, open).unwrap();
        s.finish();
    }
}

#[test]
fn a_keeper_that_is_paused_within_its_lease_keeps_its_name() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let (accept, rival) = (s.start_accept(worker), s.spawn(1));
    let pause = s.strike(Fault::Pause(0));
    s.run(PROMISED);
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    assert_eq!(s.call(rival, listen), Err(CallError::NameInUse("web".into())));
    s.heal(pause);
    s.run(SECOND);
    s.start_connect(2);
    s.within(PROMISED, accept).unwrap();
    s.finish();
}

#[test]
fn a_keeper_that_the_arbiter_still_hears_keeps_its_name_from_a_node_that_has_lost_it() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let accept = s.start_accept(worker);
    s.strike(isolation(0, 4));
    s.run(LONG);
    let rival = s.spawn(1);
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    assert_eq!(s.call(rival, listen), Err(CallError::NameInUse("web".into())));
    s.assert_waits(PROMISED, accept);
    s.finish();
}

/// The arbiter still names the former standby, which sends the opening back to its own node.
#[test]
fn a_fifo_is_opened_anew_though_its_last_keeper_is_slow_to_answer() {
    let mut s = lossless(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let cut = s.strike(Fault::ArbiterCut(s.mirrors()[0]));
    s.lose(frames("dismiss"));
    s.hold(frames("redirect"));
    s.close(reader).unwrap();
    s.run(PROMPT);
    let open = s.start(reader.process, fifo(Direction::Read));
    s.run(PROMPT);
    s.heal(cut);
    s.assert_waits(3800 * MS, open);
    s.release_all();
    s.within(SECOND, open).unwrap();
}

#[test]
fn a_closed_fifo_is_not_reported_lost_while_its_last_keeper_misses_the_arbiter() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let process = s.spawn(s.other_than(&[0, s.mirrors()[0]]));
    let cut = s.strike(Fault::ArbiterCut(0));
    s.close(reader).unwrap();
    s.run(SECOND);
    assert_eq!(s.call(process, fifo(Direction::Read)), Err(CallError::ArbiterUnavailable));
    s.heal(cut);
    s.call(process, fifo(Direction::Read)).unwrap();
    s.finish();
}

/// Neither node of the move fails, but each of two openings in a row waits for a node that has just died.
#[test]
fn a_move_does_not_wait_for_the_openings_of_its_process() {
    let mut s = Scenario::new(8);
    let process = s.spawn(0);
    let mut tag = None;
    for (machine, name) in [(2, "first"), (3, "second")] {
        s.open(machine, Request::BindDatagram { name: name.into() });
        s.strike(Fault::PowerLoss(machine));
        s.start(process, Request::Connect { name: name.into() });
        tag.get_or_insert_with(|| s.start_move(process, 1));
        s.run(3 * SECOND);
    }
    let outcome = s.outcome(tag.unwrap());
    assert_eq!(outcome, MoveOutcome::Completed);
    s.finish();
}

/// The attach from the source may come before the target's or after, or its answer be on the way.
#[test]
fn an_opening_that_moves_gets_one_seat() {
    for kind in ["attach", "attached"] {
        for end in [Direction::Read, Direction::Write] {
            let mut s = lossless(5);
            let other = if end == Direction::Read { Direction::Write } else { Direction::Read };
            // With a reader there, the inbox stays on machine 0.
            let [peer, twin] = [other, end].map(|end| s.open(0, fifo(end)));
            s.run(SECOND);
            let standby = s.mirrors()[0];
            let source = s.other_than(&[0, standby]);
            let process = s.spawn(source);
            let call = s.start(process, fifo(end));
            s.stop_before(match kind {
                "attach" => frames(kind).from(source).to(0),
                _ => frames(kind).to(source),
            });
            s.start_move(process, s.other_than(&[0, standby, source]));
            s.within(2 * SECOND, call).unwrap();
            let opened = s.opened(process, call);
            s.release_all();
            s.run(SECOND);
            s.close(twin).unwrap();
            let (writer, reader) =
                if end == Direction::Read { (peer, opened) } else { (opened, peer) };
            s.write(writer, 24).unwrap();
            s.close(writer).unwrap();
            assert_eq!(s.drain(reader), "24 bytes, end");
            s.finish();
        }
    }
}

/// What it asked from its first node arrives only after it has gone from its second.
#[test]
fn an_opening_that_has_moved_and_ended_leaves_no_seat_behind() {
    for end in [Direction::Read, Direction::Write] {
        for (is_seated, others) in [(false, 0), (true, 0), (true, 100)] {
            let mut s = Scenario::new(5);
            let [reader, writer] =
                [Direction::Read, Direction::Write].map(|it| s.open(0, fifo(it)));
            s.run(SECOND);
            let standby = s.mirrors()[0];
            let source = s.other_than(&[0, standby]);
            let target = s.other_than(&[0, standby, source]);
            let process = s.spawn(source);
            let call = s.start(process, fifo(end));
            s.stop_before(frames("attach").from(source).to(0));
            if !is_seated {
                s.hold(frames("attached").to(target));
            }
            s.start_move(process, target);
            s.next("the arrival", |notice| *notice == Notice::Running(process));
            if is_seated {
                s.result(call).unwrap();
            }
            s.start(process, Request::Exit);
            s.run(PROMPT);
            for _ in 0..others {
                let other = s.open(0, fifo(end));
                s.close(other).unwrap();
            }
            s.release_all();
            s.run(SECOND);
            if end == Direction::Write {
                s.close(writer).unwrap();
                assert_eq!(s.drain(reader), "0 bytes, end", "after {others} others");
            } else {
                s.close(reader).unwrap();
                assert_eq!(s.write(writer, 8), Err(CallError::BrokenPipe));
            }
            s.finish();
        }
    }
}

/// The keeper cannot release the name, and its first answer is held up by a cut.
#[test]
fn an_opening_does_not_start_its_patience_anew_after_a_cut() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let process = s.spawn(s.other_than(&[0, s.mirrors()[0]]));
    s.strike(Fault::ArbiterCut(0));
    s.close(reader).unwrap();
    s.run(SECOND);
    let open = s.start(process, fifo(Direction::Read));
    s.endure(isolation(0, 3), 3 * SECOND);
    assert_eq!(s.within(2 * SECOND, open), Err(CallError::ArbiterUnavailable));
}

#[test]
fn a_move_does_not_put_off_the_refusal_of_a_connection_whose_listener_is_silent() {
    let mut s = Scenario::new(6);
    s.listen(0, 8);
    s.run(SECOND);
    let (caller, connect) = s.start_connect(1);
    s.run(PROMPT);
    s.strike(Fault::ArbiterMute);
    for machine in [0, 3, 4, 5] {
        s.strike(Fault::PowerLoss(machine));
    }
    s.run(4 * SECOND);
    s.start_move(caller, 2);
    s.within(PROMISED - 4 * SECOND, connect).unwrap_err();
    s.finish();
}

/// A connection waits at a busy worker, whose last chance `ends`. The arbiter and two desks fail then
/// too. Its caller is moved at some moment, and then for as long as it can be.
fn is_refused_in_time_however_it_moves(ends: impl Fn(&mut Scenario, End)) {
    for (seed, moment) in (0..).zip((0..4_700).step_by(25).map(|millis| millis * MS)) {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(7) });
        let worker = s.listen(0, 8);
        s.run(SECOND + seed % 5 * PROMPT);
        let (caller, connect) = s.start_connect(1);
        s.run(PROMPT);
        ends(&mut s, worker);
        let limit = s.now() + PROMISED;
        for fault in [Fault::ArbiterMute, Fault::PowerLoss(4), Fault::PowerLoss(5)] {
            s.strike(fault);
        }
        s.run(moment);
        while s.poll(connect).is_none() && s.now() < limit {
            let target = if s.machine_of(caller) == 1 { 2 } else { 1 };
            s.start_move(caller, target);
            s.run(PROMPT);
        }
        assert!(matches!(s.poll(connect), Some(Err(_))), "a move at {moment} put the refusal off");
    }
}

#[test]
fn no_move_puts_off_the_refusal_of_a_connection_whose_listener_has_died() {
    is_refused_in_time_however_it_moves(|s, _| _ = s.strike(Fault::PowerLoss(0)));
}

/// The desks on the first node have named a sharer there, and that node lives.
#[test]
fn no_move_puts_off_the_refusal_of_a_connection_whose_listener_has_moved_and_died() {
    is_refused_in_time_however_it_moves(|s, worker| {
        assert_eq!(s.move_to(worker.process, 3), MoveOutcome::Completed);
        s.run(SECOND / 2);
        s.strike(Fault::PowerLoss(3));
    });
}

#[test]
fn no_move_puts_off_the_refusal_of_a_connection_whose_listener_has_closed() {
    is_refused_in_time_however_it_moves(|s, worker| s.close(worker).unwrap());
}

#[test]
fn a_writer_that_gave_its_opening_up_is_not_reported_lost_though_its_last_word_is() {
    let mut s = Scenario::new(4);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(SECOND);
    let source = s.other_than(&[0, s.mirrors()[0]]);
    let process = s.spawn(source);
    s.start(process, fifo(Direction::Write));
    s.stop_before(frames("attached").to(source));
    s.lose(frames("withdraw"));
    s.strike(Fault::Kill(process));
    s.run(PROMPT);
    s.release_and_reset();
    s.run(SECOND);
    assert_eq!(s.holder().1.ends.len(), 1);
    assert_eq!(s.status(reader).writers_lost, 0);
    s.finish();
}

#[test]
fn a_move_is_not_refused_because_an_opening_has_been_sent_to_a_dead_node() {
    let mut s = Scenario::new(4);
    s.open(2, Request::BindDatagram { name: "log".into() });
    s.strike(Fault::PowerLoss(2));
    let process = s.spawn(0);
    s.start(process, Request::Connect { name: "log".into() });
    s.run(PROMPT);
    s.start_move(process, 1);
    s.run(SECOND);
    assert_eq!(s.machine_of(process), 1);
    s.finish();
}

/// As in an election at the arbiter, which holds up both the release and the next claim.
#[test]
fn a_name_that_was_closed_is_free_though_the_first_answer_is_slow() {
    let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
    for request in [listen, Request::BindDatagram { name: "web".into() }] {
        let mut s = Scenario::new(3);
        let (first, successor) = (s.listen(0, 8), s.spawn(1));
        let cut = s.strike(Fault::ArbiterCut(0));
        s.close(first).unwrap();
        let call = s.start(successor, request);
        let pause = s.strike(Fault::Pause(1));
        s.run(400 * MS);
        s.heal(pause);
        s.run(50 * MS);
        s.heal(cut);
        s.result(call).unwrap();
        s.finish();
    }
}

/// The listener's new node has never been counted as a keeper, and is away for most of a lease.
#[test]
fn a_listener_that_has_moved_in_an_outage_keeps_its_name_in_the_next_generation() {
    let mut s = Scenario::new(4);
    let worker = s.listen(0, 8);
    let outage = s.strike(Fault::ArbiterDown);
    assert_eq!(s.move_to(worker.process, 1), MoveOutcome::Completed);
    s.strike(Fault::PowerLoss(0));
    let mut cut = Some(s.strike(Fault::ArbiterCut(1)));
    s.endure(Fault::ArbiterForgets, 0);
    s.heal(outage);
    let (rival, began) = (s.spawn(2), s.now());
    while s.now() < began + LAPSE {
        cut.take_if(|_| s.now() > began + PROMISED).into_iter().for_each(|cut| s.heal(cut));
        let listen = Request::Listen { name: "web".into(), framing: Framing::Bytes, backlog: 8 };
        s.call(rival, listen).expect_err("the name was given away");
    }
    s.start_accept(worker);
    let (_, connect) = s.start_connect(3);
    s.result(connect).unwrap();
    s.finish();
}

type Deed = fn(&mut Scenario, End);

/// The ways in which a FIFO's only writer on machine 0 can end, and how many lost writers each leaves.
const EARLY_ENDS: [(Deed, u32); 4] = [
    (|s, writer| s.close(writer).unwrap(), 0),
    (|s, writer| _ = s.strike(Fault::Kill(writer.process)), 1),
    (
        |s, writer| {
            if s.holder().1.ends.len() == 1 {
                s.start_write(writer, 8);
                s.run(SECOND);
            }
            s.strike(Fault::Kill(writer.process));
        },
        1,
    ),
    (|s, _| _ = s.strike(Fault::PowerLoss(0)), 1),
];

fn early_fifo(s: &mut Scenario, on: Machine, end: Direction) -> End {
    let end = s.open(on, Request::OpenFifo { name: "early".to_owned(), end });
    s.run(SECOND);
    end
}

#[track_caller]
fn assert_ended(s: &mut Scenario, reader: End, writers_lost: u32) {
    let read = s.start_read(reader, 8);
    let expected = if writers_lost > 0 { Err(CallError::WriterLost) } else { Ok(Reply::End) };
    assert_eq!(s.within(PROMISED, read), expected);
    assert_eq!(s.status(reader).writers_lost, writers_lost);
}

#[test]
fn a_fifo_ends_alike_whether_its_reader_opened_before_its_writer_ended_or_after() {
    for (end, writers_lost) in EARLY_ENDS {
        for delay in [None, Some(0), Some(4 * SECOND)] {
            let mut s = Scenario::new(3);
            let writer = early_fifo(&mut s, 0, Direction::Write);
            let early = delay.is_none().then(|| early_fifo(&mut s, 1, Direction::Read));
            end(&mut s, writer);
            s.run(delay.unwrap_or(0));
            let reader = early.unwrap_or_else(|| early_fifo(&mut s, 1, Direction::Read));
            assert_ended(&mut s, reader, writers_lost);
            s.finish();
        }
    }
}

/// The kernel keeps no trace either of a writer that was killed while it waited for a reader.
#[test]
fn a_producer_that_is_started_again_before_any_reader_has_come_makes_a_new_fifo() {
    // A crash shows only later, so that writer would still count as open.
    for (end, _) in &EARLY_ENDS[..3] {
        for on in [0, 1, 2] {
            let mut s = Scenario::new(3);
            let earlier = early_fifo(&mut s, 0, Direction::Write);
            end(&mut s, earlier);
            s.run(SECOND);
            let writer = early_fifo(&mut s, on, Direction::Write);
            let reader = early_fifo(&mut s, 1, Direction::Read);
            s.write(writer, 8).unwrap();
            s.close(writer).unwrap();
            assert_eq!(s.read(reader, 8), Ok(8));
            assert_ended(&mut s, reader, 0);
            s.finish();
        }
    }
}

#[test]
fn a_writer_does_not_hide_the_death_of_one_that_was_open_beside_it() {
    let mut s = Scenario::new(3);
    let [dying, writer] = [0, 1].map(|on| early_fifo(&mut s, on, Direction::Write));
    s.strike(Fault::Kill(dying.process));
    s.run(LONG);
    let [later, reader] = [Direction::Write, Direction::Read].map(|it| early_fifo(&mut s, 2, it));
    s.write(writer, 8).unwrap();
    [writer, later].into_iter().for_each(|it| s.close(it).unwrap());
    assert_eq!(s.read(reader, 8), Ok(8));
    assert_ended(&mut s, reader, 1);
    s.finish();
}

#[test]
fn a_fifo_keeps_its_name_from_other_kinds_while_it_awaits_its_first_reader() {
    let mut s = Scenario::new(3);
    let writer = early_fifo(&mut s, 0, Direction::Write);
    s.close(writer).unwrap();
    s.run(SECOND);
    let caller = s.start(writer.process, Request::Connect { name: "early".to_owned() });
    assert!(matches!(s.within(PROMISED, caller), Err(CallError::WrongKind(_))));
    s.finish();
}

#[test]
fn that_end_outlives_the_drain_or_the_death_of_either_copy() {
    for (is_holder, is_drained) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut s = Scenario::new(4);
        let writer = early_fifo(&mut s, 0, Direction::Write);
        s.strike(Fault::Kill(writer.process));
        s.run(SECOND);
        let leaver = if is_holder { 0 } else { s.mirrors()[0] };
        if is_drained {
            // A whole drain takes longer than the end is kept.
            s.drains_within(2 * SECOND, &[leaver]);
            assert!(s.node(leaver).inboxes().is_empty() && !s.mirrors().contains(&leaver));
        }
        s.strike(Fault::PowerLoss(leaver));
        let on = s.other_than(&[leaver]);
        let reader = early_fifo(&mut s, on, Direction::Read);
        assert_ended(&mut s, reader, 1);
        s.finish();
    }
}

/// It begins as the test below does, and no node can know that a second writer is to come.
#[test]
fn a_writer_that_has_given_up_on_a_fifo_does_not_end_it_for_the_next_run() {
    for (end, _) in &EARLY_ENDS[..3] {
        let mut s = Scenario::new(3);
        let earlier = early_fifo(&mut s, 0, Direction::Write);
        end(&mut s, earlier);
        s.run(7 * SECOND);
        assert!(s.node(0).inboxes().is_empty());
        let reader = early_fifo(&mut s, 1, Direction::Read);
        let read = s.start_read(reader, 8);
        s.assert_waits(PROMISED, read);
        let writer = early_fifo(&mut s, 0, Direction::Write);
        s.write(writer, 8).unwrap();
        assert_eq!(bytes(s.result(read)), 8);
        s.close(writer).unwrap();
        assert_ended(&mut s, reader, 0);
        s.finish();
    }
}

/// An open defect, asserted to fail: the FIFO has gone by then, and the reader makes a new one.
#[test]
#[should_panic(expected = "the reader gets no end")]
fn a_fifo_ends_though_its_writer_closed_long_before_its_reader_opened() {
    let mut s = Scenario::new(3);
    let writer = early_fifo(&mut s, 0, Direction::Write);
    s.close(writer).unwrap();
    s.run(7 * SECOND);
    let reader = early_fifo(&mut s, 1, Direction::Read);
    let read = s.start_read(reader, 8);
    s.run(PROMISED);
    assert!(s.poll(read).is_some(), "the reader gets no end");
}

/// An open defect, asserted to fail. The standby has yet to be counted as a keeper, misses the ending, and takes over.
#[test]
#[should_panic(expected = "`jobs` was given to")]
fn a_fifo_keeps_its_name_while_a_silent_standby_may_undo_its_ending() {
    let mut s = Scenario::new(3);
    let outages = [1, 2].map(|machine| s.strike(Fault::ArbiterCut(machine)));
    let writer = s.open(0, fifo(Direction::Write));
    s.run(SECOND);
    s.strike(isolation(0, 3));
    s.run(SECOND);
    s.strike(Fault::Kill(writer.process));
    // The first of these ends the old FIFO, and the second makes a new one.
    let next = s.spawn(0);
    s.start(next, fifo(Direction::Write));
    s.run(PROMPT / 2);
    s.open(0, fifo(Direction::Write));
    outages.into_iter().for_each(|outage| s.heal(outage));
    s.stop_on(Mark::StandbyWon);
    s.finish();
}
