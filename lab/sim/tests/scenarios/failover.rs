//! A shared inbox and its standby: where that is, and how the two part.

use crate::support::*;

#[test]
fn a_standby_is_in_another_zone_with_a_reader_and_no_writer() {
    // With other ids the hashes prefer other nodes, so the right one cannot be chosen by luck.
    for seed in 0..8 {
        let zones = vec![0, 0, 1, 1, 1, 1, 1, 1];
        let mut s = Scenario::with(Setup { seed, zones, random_ids: true, ..Setup::plain(0) });
        let (writer, reader) = s.pipe(0, 0);
        s.share(reader, 1);
        let first = s.mirrors()[0];
        assert!(first > 1, "the standby shares its holder's zone");
        let with_writer = s.other_than(&[0, 1, first]);
        let without = s.other_than(&[0, 1, first, with_writer]);
        s.share(writer, with_writer);
        s.share(reader, with_writer);
        s.share(reader, without);
        s.strike(Fault::PowerLoss(first));
        s.run(PROMISED);
        assert_eq!(s.mirrors(), [without]);
        s.finish();
    }
}

#[test]
fn a_holder_that_reaches_only_the_arbiter_leaves_the_inbox_to_its_standby() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(isolation(0, 5));
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn a_cut_between_holder_and_standby_leaves_the_inbox_with_the_holder() {
    for has_way_round in [true, false] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        // The standby still hears another node, so it bids on time.
        let spare = s.other_than(&[0, 1, pipe.standby, s.machine_of(pipe.elsewhere.process)]);
        let parted = division(&[pipe.standby, spare], 5);
        s.strike(if has_way_round { Fault::cut(0, pipe.standby) } else { parted });
        s.write(pipe.writer, 24).unwrap();
        assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
        s.finish();
    }
}

#[test]
fn a_standby_that_has_asked_keeps_acknowledging() {
    let mut s = lossless(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::ArbiterDown);
    s.hold(all_frames(0, pipe.standby));
    s.stop_when_asked_by(pipe.standby);
    s.release_all();
    let write = s.start_write(pipe.writer, 24);
    s.within(PROMPT, write).unwrap();
    s.finish();
}

/// Were it demoted, the verdict would stand for a node that will never act on it.
#[test]
fn a_standby_that_has_asked_is_not_demoted() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    let mute = s.strike(Fault::ArbiterMute);
    let cut = s.strike(Fault::ArbiterCut(0));
    s.hold(all_frames(0, pipe.standby));
    s.stop_when_asked_by(pipe.standby);
    s.start_close(pipe.elsewhere);
    s.run(PROMPT);
    let renewals = s.marks().count(Mark::QuestionRenewed);
    s.release_all();
    s.stop_on(Mark::StandbyDemoted);
    let is_void = s.marks().count(Mark::QuestionRenewed) > renewals;
    assert!(is_void, "the two parted by agreement, though the standby's bid still counted");
    s.heal(mute);
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.finish();
}

#[test]
fn the_winner_saves_nothing_until_it_has_a_new_standby() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.strike(Fault::PowerLoss(0));
    s.hold(frames("mirror-ticket"));
    let write = s.start_write(pipe.writer, 24);
    s.stop_on(Mark::StandbyWon);
    s.assert_waits(PROMPT, write);
    s.release_all();
    s.within(SECOND, write).unwrap();
    s.finish();
}

/// When their link comes back the old holder seeds its standby anew, not knowing that it has won.
#[test]
fn a_deposed_holder_cannot_make_its_successor_a_standby_again() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.strike(Fault::ArbiterCut(0));
    for kind in ["ask", "moved", "found"] {
        s.lose(frames(kind).to(0));
    }
    s.lose(all_frames(0, pipe.standby));
    s.stop_on(Mark::StandbyWon);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.release(all_frames(0, pipe.standby));
    s.strike(Fault::BreakLink(0, pipe.standby));
    s.stop_after(frames("seed").from(0));
    let read = s.start_read(pipe.at_holder, 64);
    s.assert_waits(PROMPT, read);
    s.finish();
}

/// After a swap nobody would hear that the old holder had won, and its death would end the inbox.
#[test]
fn a_holder_with_an_open_question_does_not_hand_the_inbox_over() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let mute = s.strike(Fault::ArbiterMute);
    s.hold(all_frames(pipe.standby, 0));
    s.stop_when_asked_by(0);
    s.start_close(pipe.at_holder);
    s.run(PROMPT);
    let renewals = s.marks().count(Mark::QuestionRenewed);
    s.release_all();
    s.stop_on(Mark::Swapped);
    assert!(s.marks().count(Mark::QuestionRenewed) > renewals, "its bid still counted");
    s.run(PROMPT);
    s.heal(mute);
    s.run(PROMISED);
    s.strike(Fault::PowerLoss(0));
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.finish();
}

/// Otherwise the standby could take over from a holder that has gone off with its last reader.
#[test]
fn an_inbox_does_not_travel_until_its_standby_has_agreed_to_stand_down() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.lose(frames("feed"));
    s.lose(frames("dismiss"));
    s.start_close(pipe.elsewhere);
    s.run(PROMPT);
    s.start_move(pipe.at_holder.process, 1);
    s.run(PROMPT);
    assert_eq!(s.holder().0, 0);
    s.strike(Fault::BreakLink(0, pipe.standby));
    s.release_all();
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.finish();
}

#[test]
fn a_swap_keeps_the_term_and_leaves_the_old_holder_standing_by() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.start_close(pipe.at_holder);
    s.stop_after(frames("handover"));
    let (machine, inbox) = s.holder();
    assert_eq!((machine, inbox.term, s.mirrors()), (pipe.standby, 0, vec![0]));
    s.strike(Fault::PowerLoss(pipe.standby));
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn an_inbox_older_than_the_arbiters_memory_still_fails_over() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.run(5 * 60 * SECOND);
    s.strike(Fault::PowerLoss(0));
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

#[test]
fn a_holder_whose_question_is_too_old_does_not_go_on_alone() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let cut = s.strike(Fault::ArbiterCut(0));
    let isolated = s.strike(isolation(0, 5));
    let read = s.start_read(pipe.at_holder, 64);
    s.stop_on(Mark::StandbyWon);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.strike(Fault::ErasPass(4));
    s.heal(cut);
    s.stop_on(Mark::QuestionRefused);
    assert_eq!(s.persist(LONG, pipe.at_holder, read), Err(CallError::ArbiterUnavailable));
    s.heal(isolated);
    assert_eq!(s.persist(PROMISED, pipe.at_holder, read), Err(CallError::Lost));
    s.finish();
}

#[test]
fn a_standby_that_misses_its_holder_does_not_take_over_without_a_verdict() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let outage = s.strike(Fault::ArbiterDown);
    let pause = s.strike(Fault::Pause(0));
    s.stop_when_asked_by(pipe.standby);
    s.run(SECOND);
    assert!(s.node(pipe.standby).inboxes().is_empty(), "the standby holds the inbox");
    s.heal(pause);
    s.heal(outage);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.finish();
}

#[test]
fn a_shared_pipe_can_fail_over_again_soon_after_the_arbiter_has_forgotten() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.run(SECOND);
    s.strike(Fault::ArbiterForgets);
    // The holder has heard of the new generation, and adds a question of it.
    s.stop_after(frames("feed"));
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(0));
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}
