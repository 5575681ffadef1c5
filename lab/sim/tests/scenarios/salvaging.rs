//! A forgotten verdict costs a stream nothing while all of its copies live.

use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

/// Requires that `reader` gets all 24 saved bytes, and that none of the `others` can recover any.
fn delivers_once(mut s: Scenario, reader: End, others: &[End]) -> Result<(), String> {
    s.run(2 * PROMISED);
    let read = s.read(reader, 64);
    if read != Ok(24) {
        return Err(format!("the read got {read:?}"));
    }
    for other in others {
        match s.call(other.process, Request::Recover(other.descriptor)) {
            Err(CallError::Lost | CallError::WouldBlock) => {}
            recovered => return Err(format!("a sharer's recovery got {recovered:?}")),
        }
    }
    s.finish();
    Ok(())
}

/// The standby that won has swapped the inbox on, and is its standby again when the old holder asks.
#[test]
fn a_holder_that_wakes_makes_no_salvage_of_a_stream_that_has_moved_on() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        let pause = s.strike(Fault::Pause(0));
        s.run(LONG);
        assert_eq!(s.holder().0, s.machine_of(pipe.elsewhere.process));
        s.strike(Fault::ArbiterForgets);
        s.heal(pause);
        delivers_once(s, pipe.elsewhere, &[pipe.at_holder])
    });
}

/// The winner lacks its second verdict, and asks the old holder to yield only after they have met again.
#[test]
fn a_holder_makes_no_salvage_beside_a_standby_that_has_won_one_round() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let cut = s.strike(Fault::Partition(vec![0]));
        s.stop_on(Mark::StandbyWon);
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        s.lose(frames("succeeded"));
        s.heal(cut);
        s.run(2 * SECOND);
        s.release_all();
        delivers_once(s, pipe.at_standby, &[pipe.at_holder, pipe.elsewhere])
    });
}

/// Each of the two takes the other for the holder, and asks it after the inbox.
#[test]
fn a_handover_that_was_lost_with_its_node_is_sent_again() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.start_close(pipe.at_holder);
        s.stop_on(Mark::Swapped);
        let cut = s.strike(Fault::Partition(vec![0]));
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        s.heal(cut);
        delivers_once(s, pipe.at_standby, &[pipe.elsewhere])
    });
}

/// The holder's side of the cut has a new standby, which is still cut off when the holder hears its verdicts.
#[test]
fn a_holder_that_has_lost_both_rounds_remembers_so_for_its_heir() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let heir = s.machine_of(pipe.elsewhere.process);
        let first = s.strike(Fault::Partition(vec![0, heir]));
        let division = s.strike(division(&[0, heir], 5));
        s.until("the heir has a copy", |s| s.node(heir).usage().buffered_bytes > 0);
        let second = s.strike(Fault::Partition(vec![heir]));
        s.run(LONG);
        s.heal(first);
        s.run(LONG);
        s.strike(Fault::ArbiterForgets);
        s.heal(second);
        s.run(LONG);
        s.heal(division);
        delivers_once(s, pipe.at_standby, &[pipe.at_holder, pipe.elsewhere])
    });
}

/// Both copies know the only reader as a straggler. It is back at the standby while the holder is paused.
#[test]
fn copies_that_meet_again_serve_a_straggler_that_has_waited_at_the_standby() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        let away = s.strike(Fault::Pause(s.machine_of(pipe.elsewhere.process)));
        s.close(pipe.at_holder).unwrap();
        s.run(LONG);
        let pause = s.strike(Fault::Pause(0));
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        s.heal(away);
        s.run(LONG);
        s.heal(pause);
        delivers_once(s, pipe.elsewhere, &[])
    });
}

/// The swap is cut short, and then one of its two nodes wins a round against the other.
#[test]
fn the_winner_of_an_unanswered_swap_needs_no_second_verdict_once_the_two_meet() {
    for successor_wins in [false, true] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, 5);
            let pipe = s.shared_pipe();
            s.write(pipe.writer, 24).unwrap();
            s.start_close(pipe.at_holder);
            s.stop_on(Mark::Swapped);
            let loser = if successor_wins { 0 } else { pipe.standby };
            let cut = s.strike(Fault::Partition(vec![loser]));
            s.stop_on(Mark::StandbyWon);
            s.strike(Fault::ArbiterForgets);
            s.run(LONG);
            s.heal(cut);
            delivers_once(s, pipe.elsewhere, &[pipe.at_standby])
        });
    }
}

/// The winner's heir is cut off with the last reader, and refuses to be seeded when it is back.
#[test]
fn a_winner_that_has_lost_its_readers_waits_for_the_old_holder_to_yield() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_holder).unwrap();
        s.run(LONG);
        let (holder, heir) = (s.holder().0, s.machine_of(pipe.elsewhere.process));
        let pause = s.strike(Fault::Pause(holder));
        s.stop_on(Mark::StandbyWon);
        s.strike(Fault::ArbiterForgets);
        s.run(2 * SECOND);
        s.endure(isolation(heir, 5), LONG);
        s.run(LONG);
        s.heal(pause);
        delivers_once(s, pipe.elsewhere, &[pipe.at_standby])
    });
}

/// The winner waits for its second verdict with one reader, and has given up the other.
#[test]
fn a_holder_whose_last_reader_closes_keeps_its_copy_for_a_straggler() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.elsewhere).unwrap();
        let pause = s.strike(Fault::Pause(0));
        s.stop_on(Mark::StandbyWon);
        s.strike(Fault::ArbiterForgets);
        s.run(LONG);
        s.start_close(pipe.at_standby);
        s.run(LONG);
        s.heal(pause);
        delivers_once(s, pipe.at_holder, &[])
    });
}

/// Limit C. The old holder is dead and cannot yield, so the winner must not wait for that.
#[test]
fn a_winner_that_has_lost_its_readers_leaves_a_salvage_if_the_old_holder_is_dead() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let death = s.strike(Fault::Crash(0));
        s.stop_on(Mark::StandbyWon);
        s.strike(Fault::ArbiterForgets);
        s.run(3 * MS);
        s.start_close(pipe.at_standby);
        s.run(20 * MS);
        s.endure(division(&[pipe.standby, 4], 5), 2 * LONG);
        s.heal(death);
        s.run(2 * PROMISED);
        match s.call(pipe.elsewhere.process, Request::Recover(pipe.elsewhere.descriptor)) {
            Ok(Reply::SetAside { maybe_delivered: true, .. }) => Ok(()),
            recovered => Err(format!("the recovery got {recovered:?}")),
        }
    });
}

/// The holder hears of the verdict only when it has given its last reader up.
#[test]
fn an_outbid_holder_keeps_its_copy_for_a_straggler() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.close(pipe.at_standby).unwrap();
        let cut = s.strike(isolation(0, 5));
        s.start_close(pipe.at_holder);
        s.stop_on(Mark::StandbyWon);
        s.strike(Fault::PowerLoss(s.holder().0));
        s.run(LONG);
        s.heal(cut);
        delivers_once(s, pipe.elsewhere, &[])
    });
}

/// Limit C. The holder reaches the arbiter and no node, so it has no heir, and must not win.
#[test]
fn saved_bytes_outlive_a_holder_that_has_gone_on_alone() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let pause = s.strike(Fault::Pause(pipe.standby));
    s.strike(isolation(0, 5));
    s.run(LONG);
    s.endure(Fault::PowerLoss(0), LONG);
    s.heal(pause);
    delivers_once(s, pipe.at_standby, &[]).unwrap();
}

/// Limit C. The loser takes the winner for the holder, and only the verdict says that it is a nominee.
#[test]
fn saved_bytes_outlive_the_winner_of_an_unanswered_swap() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.start_close(pipe.at_holder);
    s.stop_on(Mark::Swapped);
    let cut = s.strike(Fault::Partition(vec![0]));
    s.stop_on(Mark::StandbyWon);
    s.endure(Fault::PowerLoss(pipe.standby), LONG);
    s.heal(cut);
    delivers_once(s, pipe.elsewhere, &[]).unwrap();
}
