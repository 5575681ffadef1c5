//! Calls and moves that ended wrongly, twice or late.

use driftline_sim::Conditions;

use crate::support::*;

#[test]
fn a_target_lets_go_of_a_move_whose_abort_was_lost() {
    let mut s = Scenario::new(2);
    let process = s.spawn(0);
    s.start_move(process, 1);
    s.lose(frames("ready"));
    s.run(PROMPT);
    s.endure(Fault::cut(0, 1), 3_500 * MS);
    s.release_all();
    assert!(s.can_act(process), "the source has not called it off");
    s.run(PROMISED);
    assert_eq!(s.node(1).usage().buffered_bytes, 0);
    s.finish();
}

#[test]
fn an_accept_that_a_thaw_and_a_lapsed_claim_both_renew_takes_one_connection() {
    // The seed decides whether the node ticks first when it wakes.
    for seed in 0..8 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let listener = s.listen(0, 8);
        let accept = s.start_accept(listener);
        s.start_connect(1);
        s.stop_before(frames("connection-claim"));
        s.strike(Fault::PowerLoss(1));
        s.start_move(listener.process, 2);
        s.stop_after(frames("ticket"));
        s.endure(Fault::Pause(0), 7 * SECOND);
        s.release_all();
        s.run(SECOND);
        let (_, first) = s.start_connect(2);
        s.result(first).unwrap();
        s.result(accept).unwrap();
        let (_, second) = s.start_connect(2);
        s.assert_waits(SECOND, second);
        s.finish();
    }
}

#[test]
fn a_connection_that_is_granted_during_an_exit_ends_in_order() {
    let mut s = lossless(2);
    let listener = s.listen(0, 8);
    s.start_accept(listener);
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-answer"));
    s.start(listener.process, Request::Exit);
    s.release_all();
    let socket = s.opened(client, connect);
    assert_eq!(s.drain(socket), "0 bytes, end");
    s.finish();
}

#[test]
fn a_connect_that_runs_out_of_time_while_it_joins_does_not_start_again() {
    let mut s = lossless(3);
    let socket = s.open(0, Request::BindDatagram { name: "web".into() });
    let client = s.spawn(1);
    let connect = s.start_timed(client, Request::Connect { name: "web".into() }, Some(50 * MS));
    s.stop_before(frames("attach"));
    s.close(socket).unwrap();
    s.listen(2, 8);
    s.run(PROMPT);
    s.release_all();
    assert_eq!(s.within(SECOND, connect), Err(CallError::TimedOut));
    s.finish();
}

#[test]
fn the_time_of_a_call_runs_while_it_is_parked_for_a_move() {
    let conditions = Conditions { checkpoint: SECOND..=SECOND, ..Conditions::default() };
    let mut s = Scenario::with(Setup { conditions, ..Setup::plain(2) });
    let (_, reader) = s.pipe(0, 0);
    s.start_move(reader.process, 1);
    s.stop_after(frames("ticket"));
    let request = Request::Read { from: reader.descriptor, max: 8 };
    let read = s.start_timed(reader.process, request, Some(SECOND));
    s.stop_after(frames("commit"));
    assert_eq!(s.within(PROMPT, read), Err(CallError::TimedOut));
    s.finish();
}

#[test]
fn a_reader_that_moves_while_it_leaves_is_not_kept_waiting() {
    let mut s = lossless(3);
    let (writer, first) = s.pipe(1, 0);
    let last = s.share(first, 1);

    s.close(writer).unwrap();
    s.lose(frames("evicted").to(1));
    let close = s.start_close(last);
    s.close(first).unwrap();
    s.run(PROMPT);
    s.start_move(last.process, 2);
    s.within(PROMPT, close).unwrap();
    s.finish();
}

#[test]
fn a_name_is_kept_until_every_sharer_that_left_has_arrived() {
    let mut s = lossless(4);
    let slow = s.listen(0, 8);
    let quick = s.share(slow, 0);
    s.start_move(slow.process, 1);
    s.stop_before(frames("seal").to(1));
    assert_eq!(s.move_to(quick.process, 2), MoveOutcome::Completed);
    s.run(PROMPT);
    s.close(quick).unwrap();
    s.run(PROMPT);
    s.open(3, Request::JoinListener { name: "web".into() });
    s.finish();
}

#[test]
fn a_target_that_answered_a_doubt_and_then_won_does_not_wait_for_a_dead_source() {
    let mut s = Scenario::new(3);
    let process = s.spawn(0);
    let outage = s.strike(Fault::ArbiterDown);
    s.lose(frames("prepared"));
    s.lose(frames("doubt"));
    s.lose(frames("holding"));
    s.start_move(process, 1);
    s.stop_at(MoveStep::Prepared);
    s.silence(0, 1);
    s.run(2 * SECOND);
    s.release(frames("doubt"));
    s.stop_after(frames("doubt"));
    s.strike(Fault::Crash(0));
    s.run(3 * SECOND);
    s.heal(outage);
    s.run(PROMISED);
    assert!(s.can_act(process));
    s.finish();
}

#[test]
fn a_claim_that_comes_again_however_late_takes_no_second_connection() {
    let mut s = lossless(2);
    let listener = s.listen(0, 8);
    let accept = s.start_accept(listener);
    let (client, connect) = s.start_connect(1);
    s.stop_before(frames("connection-answer"));
    s.run(PROMPT);
    s.strike(Fault::BreakLink(0, 1));
    s.release_all();
    s.stop_before(frames("connection-claim"));
    s.run(9 * PROMISED);
    let (_, second) = s.start_connect(1);
    s.run(PROMPT);
    s.release_all();
    s.within(PROMPT, accept).unwrap();
    s.opened(client, connect);
    s.assert_waits(SECOND, second);
    s.finish();
}

#[test]
fn a_write_that_was_sent_before_memory_ran_out_can_still_time_out() {
    let mut s = limited(2, Limits { budget_bytes: 4096, ..Limits::default() });
    let (writer, _) = s.pipe(0, 1);
    s.write(writer, 1_024).unwrap();
    s.lose(frames("write"));
    let data = s.payload(3_584);
    let request = Request::Write { to: writer.descriptor, data, pass: Vec::new(), chained: false };
    let write = s.start_timed(writer.process, request, Some(SECOND));
    s.run(PROMPT);
    s.release_all();
    s.strike(Fault::BreakLink(0, 1));
    assert_eq!(s.within(2 * SECOND, write), Err(CallError::TimedOut));
    s.finish();
}

/// The copy that the write was to pass still waits for its seat, but is no call of the process.
#[test]
fn a_descriptor_can_be_given_away_after_a_write_that_was_to_pass_it_has_timed_out() {
    let mut s = Scenario::new(3);
    let (near, _) = s.socket_pair(Framing::Messages, 0, 0);
    let (to, data) = (near.descriptor, s.payload(24));
    let passing = Request::Write { to, data, pass: vec![to], chained: false };
    let write = s.start_timed(near.process, passing, Some(10));
    assert_eq!(s.result(write), Err(CallError::TimedOut));
    s.hand_over(near, 1);
    s.finish();
}

/// From seed 15400000737. The copy that a refused write would have passed still awaits its seat.
#[test]
fn a_descriptor_is_not_busy_with_a_copy_that_no_call_wants() {
    let mut s = lossless(3);
    let (writer, _) = s.pipe(1, 0);
    let Ok(Reply::Pair(other, _)) = s.call(writer.process, Request::Pipe) else {
        panic!("no pipe")
    };
    s.start_read(End { descriptor: other.descriptor, ..writer }, 8);
    let passing = s.start_pass(writer, 8, vec![writer.descriptor]);
    s.stop_before(frames("register"));
    s.cancel(writer.process, passing);
    s.result(passing).unwrap_err();
    s.hand_over(writer, 1);
    s.finish();
}
