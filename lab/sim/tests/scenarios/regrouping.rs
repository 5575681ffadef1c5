//! No copy of a shared stream goes until a successor has two, and the last copy can always go on.

use crate::support::*;

const MACHINES: usize = 5;

/// A shared pipe with 24 saved bytes.
fn saved() -> (Scenario, SharedPipe) {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    (s, pipe)
}

fn has_copy(s: &Scenario, machine: Machine) -> bool {
    s.node(machine).copies().iter().any(|copy| copy.place != Place::Outbox)
}

/// Kills the standby's node as soon as the old holder has let its copy go, or else after a while.
fn kill_successor_early(s: &mut Scenario, pipe: &SharedPipe) {
    let limit = s.now() + LONG;
    while has_copy(s, 0) && s.step(limit) {}
    s.strike(Fault::PowerLoss(pipe.standby));
}

/// The nominee can get no second verdict, and asks the old holder to yield.
#[test]
fn an_outbid_holder_does_not_yield_to_a_nominee_that_has_the_only_copy() {
    let (mut s, pipe) = saved();
    let pause = s.strike(Fault::Pause(0));
    s.stop_on(Mark::StandbyWon);
    let cut = s.strike(Fault::Partition(vec![0, pipe.standby]));
    s.heal(pause);
    kill_successor_early(&mut s, &pipe);
    s.heal(cut);
    s.run(2 * LONG);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.finish();
}

/// The two reach no third node and no arbiter, so the second copy can only be on the old holder's node.
#[test]
fn a_nominee_goes_on_with_a_new_copy_beside_the_holder_that_it_has_outbid() {
    let (mut s, pipe) = saved();
    let pause = s.strike(Fault::Pause(0));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::Partition(vec![0, pipe.standby]));
    s.heal(pause);
    s.run(LONG);
    assert_eq!((s.holder().0, s.mirrors()), (pipe.standby, vec![0]));
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.finish();
}

/// The holder has given its last readers up, and then learns that they wait at the standby.
#[test]
fn a_holder_that_abdicates_keeps_its_copy_until_the_successor_has_two() {
    let (mut s, pipe) = saved();
    let outage = s.strike(Fault::ArbiterDown);
    let cut = s.strike(isolation(0, MACHINES));
    s.start_close(pipe.at_holder);
    s.run(LONG);
    s.lose(frames("offer").from(pipe.standby));
    s.heal(cut);
    s.stop_on(Mark::HolderGaveUp);
    kill_successor_early(&mut s, &pipe);
    s.heal(outage);
    s.run(2 * LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// The standby's consent to its demotion is lost as a long cut begins, in which the verdict is forgotten.
#[test]
fn a_yield_that_the_holder_may_have_missed_is_never_forgotten() {
    let (mut s, pipe) = saved();
    s.close(pipe.at_standby).unwrap();
    s.lose(frames("fed").from(pipe.standby));
    s.start_close(pipe.elsewhere);
    s.run(PROMPT);
    s.strike(Fault::ArbiterForgets);
    let cut = s.strike(Fault::Partition(vec![pipe.standby]));
    s.run(700 * SECOND);
    s.release_all();
    s.heal(cut);
    s.run(2 * PROMISED);
    assert_eq!(s.read(pipe.at_holder, 64), Ok(24));
    s.finish();
}

#[test]
fn a_dormant_copy_that_takes_over_does_not_take_its_name_back() {
    let mut s = Scenario::new(MACHINES);
    let open = |end| Request::OpenFifo { name: "jobs".into(), end };
    s.open(0, open(Direction::Read));
    let writer = s.open(0, open(Direction::Write));
    s.write(writer, 24).unwrap();
    let standby = s.mirrors()[0];
    let away = s.other_than(&[0, standby]);
    let reader = s.open(away, open(Direction::Read));
    s.run(2 * SECOND);
    let pause = s.strike(Fault::Pause(away));
    s.strike(Fault::PowerLoss(0));
    s.run(3 * LONG);
    s.open(s.other_than(&[0, standby, away]), open(Direction::Read));
    s.heal(pause);
    let limit = s.now() + LONG;
    while s.step(limit) {
        let held = (1..MACHINES).flat_map(|machine| s.node(machine).inboxes());
        assert!(held.filter(|inbox| inbox.name.is_some()).count() <= 1, "two FIFOs have one name");
    }
    assert_eq!(s.read(reader, 64), Ok(24));
    s.finish();
}

/// The holder has no saved byte to wait for, and gives up. But its standby has both writes, and the
/// grant of the first. If that grant's reader were ended, the other would read on past a gap.
#[test]
fn a_holder_that_gives_up_leaves_its_own_reader_the_grant_that_a_standby_has() {
    let mut s = Scenario::new(MACHINES);
    let pipe = s.shared_pipe();
    s.lose(frames("fed").from(pipe.standby));
    s.start_write(pipe.writer, 8);
    s.start_write(pipe.writer, 16);
    let read = s.start_read(pipe.at_holder, 8);
    s.run(PROMPT);
    let outage = s.strike(Fault::ArbiterDown);
    s.endure(isolation(0, MACHINES), LONG);
    assert_eq!(s.result(read), Err(CallError::CutOff));
    s.release_all();
    s.heal(outage);
    s.run(PROMISED);
    assert_eq!(s.read(pipe.at_holder, 8), Ok(8));
    assert_eq!(s.read(pipe.at_standby, 64), Ok(16));
    s.finish();
}

/// A reader waits at each of two standbys, and either may be the one to inherit.
#[test]
fn the_copy_that_an_abdicating_holder_has_kept_goes_whichever_standby_inherits() {
    for seed in 0..20 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(MACHINES) });
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.set_duty(pipe.standby, Duty::Draining);
        s.stop_after(frames("seed"));
        s.strike(Fault::ArbiterDown);
        let cut = s.strike(isolation(0, MACHINES));
        s.start_close(pipe.at_holder);
        s.run(LONG);
        let slow = s.mirrors()[seed as usize % 2];
        s.lose(frames("petition").from(slow));
        s.heal(cut);
        s.run(PROMISED);
        s.release_all();
        s.run(PROMISED);
        assert_eq!(s.read(pipe.elsewhere, 64), Ok(24), "seed {seed}");
        s.run(PROMPT);
        assert!(!has_copy(&s, 0), "seed {seed}: the old holder could serve the bytes again");
        s.finish();
    }
}

/// The holder has won, but does not hear so. Its old standby is back, and seems the better one to keep.
#[test]
fn an_heir_is_not_demoted_while_its_holders_bid_is_open() {
    let (mut s, pipe) = saved();
    let mute = s.strike(Fault::ArbiterMute);
    let pause = s.strike(Fault::Pause(pipe.standby));
    s.stop_when_asked_by(0);
    s.heal(pause);
    s.stop_on(Mark::StandbyDemoted);
    s.strike(Fault::PowerLoss(0));
    s.heal(mute);
    s.run(LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// The old holder is dead and the verdict forgotten. The nominee has given its last reader up.
#[test]
fn a_nominee_does_not_sleep_while_a_reader_waits_at_its_standby() {
    let (mut s, pipe) = saved();
    s.close(pipe.at_standby).unwrap();
    let death = s.strike(Fault::PowerLoss(0));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::ArbiterForgets);
    s.stop_after(frames("seed"));
    s.endure(Fault::Partition(vec![pipe.standby]), LONG);
    s.heal(death);
    s.run(2 * PROMISED);
    let found = s.call(pipe.elsewhere.process, Request::Recover(pipe.elsewhere.descriptor));
    assert!(matches!(found, Ok(Reply::SetAside { .. })), "{found:?}");
    s.finish();
}

/// The heir has missed its holder's win, so its own question is one that it can only lose.
#[test]
fn a_standby_that_inherits_is_not_deposed_by_an_earlier_win_of_the_holder() {
    let (mut s, pipe) = saved();
    s.close(pipe.at_standby).unwrap();
    s.strike(Fault::PowerLoss(pipe.standby));
    s.stop_when_asked_by(0);
    let heir = s.machine_of(pipe.elsewhere.process);
    assert!(s.mirrors().contains(&heir));
    let outage = s.strike(Fault::ArbiterCut(heir));
    let cut = s.strike(isolation(heir, MACHINES));
    s.stop_on(Mark::HolderWon);
    s.strike(Fault::ArbiterCut(0));
    s.start_close(pipe.at_holder);
    s.run(LONG);
    s.hold(frames("succeeded"));
    s.heal(cut);
    s.stop_on(Mark::StandbyWon);
    s.heal(outage);
    s.run(2 * SECOND);
    s.release_all();
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// The receiver of the late handover is outbid and dismisses its sender, which then cannot yield to the nominee.
#[test]
fn a_nominee_outlasts_a_forgotten_verdict_and_a_handover_that_comes_late() {
    let (mut s, pipe) = saved();
    s.close(pipe.at_standby).unwrap();
    // The first standby is the better one, and stays through the swap.
    s.set_duty(s.machine_of(pipe.elsewhere.process), Duty::Draining);
    s.run(2 * SECOND);
    s.lose(frames("handover"));
    s.start_close(pipe.at_holder);
    s.stop_on(Mark::Swapped);
    let cut = s.strike(Fault::Partition(vec![0]));
    let outage = s.strike(Fault::ArbiterCut(s.machine_of(pipe.elsewhere.process)));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::ArbiterForgets);
    s.heal(outage);
    s.run(LONG);
    s.release_all();
    s.lose(frames("succeeded"));
    s.heal(cut);
    s.run(2 * SECOND);
    s.release_all();
    s.run(PROMISED);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
}

/// The nominee's own standby is nominated in its turn, and can get no further verdict. The first holder
/// has lost twice, but its copy stays until a win is final.
#[test]
fn a_nominee_cannot_yield_for_the_holder_that_it_has_outbid() {
    let (mut s, pipe) = saved();
    let cut = s.strike(isolation(0, MACHINES));
    s.stop_on(Mark::StandbyWon);
    s.stop_after(frames("seed"));
    let pause = s.strike(Fault::Pause(pipe.standby));
    s.stop_on(Mark::StandbyWon);
    s.strike(Fault::ArbiterCut(s.holder().0));
    s.heal(pause);
    s.run(LONG);
    let first = s.read(pipe.elsewhere, 64).unwrap_or_default();
    s.lose(frames("went-on"));
    s.heal(cut);
    s.run(2 * PROMISED);
    let second = s.read(pipe.at_holder, 64).unwrap_or_default();
    assert_eq!(first + second, 24);
    s.finish();
}

/// The holder loses its last reader while its standby is overdue. When that is back, the holder has
/// asked another node for a copy, and dies before it has made it.
#[test]
fn a_holder_that_has_only_stragglers_does_not_demote_its_last_standby() {
    let (mut s, pipe) = saved();
    s.close(pipe.at_standby).unwrap();
    let away = s.strike(isolation(s.machine_of(pipe.elsewhere.process), MACHINES));
    s.close(pipe.at_holder).unwrap();
    s.run(2 * SECOND);
    s.lose(frames("offer"));
    s.endure(Fault::Partition(vec![pipe.standby]), LONG);
    s.run(PROMISED);
    s.strike(Fault::PowerLoss(0));
    s.release_all();
    s.heal(away);
    s.run(2 * LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
}

/// The straggler has waited at a standby that has lost, and so names a later term than there ever was.
#[test]
fn a_straggler_finds_a_holder_of_a_lower_rank_than_it_has_guessed() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    s.write(writer, 24).unwrap();
    s.close(writer).unwrap();
    let mailbox = s.open(2, Request::BindDatagram { name: "mail".into() });
    let connect = s.start(reader.process, Request::Connect { name: "mail".into() });
    let sender = s.opened(reader.process, connect);
    let pass = s.start_pass(sender, 8, vec![reader.descriptor]);
    s.result(pass).unwrap();
    s.run(2 * SECOND);
    let outage = s.strike(Fault::ArbiterCut(2));
    let cut = s.strike(isolation(2, 3));
    s.run(LONG);
    s.close(reader).unwrap();
    let read = s.start_read(mailbox, 64);
    let Ok(Reply::Data { passed, .. }) = s.result(read) else { panic!("no message") };
    let passed = End { process: mailbox.process, descriptor: passed[0].descriptor };
    assert_eq!(s.read(passed, 64), Err(CallError::ArbiterUnavailable));
    s.heal(outage);
    s.run(PROMISED);
    s.lose(frames("ask"));
    s.heal(cut);
    s.run(2 * PROMISED);
    assert_eq!(s.read(passed, 64), Ok(24));
    s.finish();
}

/// The holder has won against its standby, but does not hear so, and abdicates to it. It dies just as
/// that standby hears the verdict.
#[test]
fn a_standby_stays_though_a_bid_of_the_holder_that_has_abdicated_wins() {
    let (mut s, pipe) = saved();
    s.close(pipe.elsewhere).unwrap();
    let mute = s.strike(Fault::ArbiterMute);
    let outage = s.strike(Fault::ArbiterCut(pipe.standby));
    let cut = s.strike(isolation(pipe.standby, MACHINES));
    s.stop_when_asked_by(0);
    s.start_close(pipe.at_holder);
    s.run(LONG);
    s.lose(frames("petition"));
    s.heal(cut);
    s.stop_on(Mark::HolderGaveUp);
    s.run(PROMPT);
    s.strike(Fault::PowerLoss(0));
    s.heal(mute);
    s.heal(outage);
    s.run(2 * LONG);
    assert_eq!(s.read(pipe.at_standby, 64), Ok(24));
    s.finish();
}
