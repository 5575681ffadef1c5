//! What a node remembers of an inbox or a name must neither mislead nor stay for ever.

use super::*;

#[test]
fn a_drain_waits_for_a_name_that_a_dead_process_has_asked_for() {
    for delay in (0..1_000).step_by(100) {
        let mut s = Scenario::new(3);
        let process = s.spawn(2);
        s.set_duty(2, Duty::Draining);
        s.run(LONG + delay * MS);
        let cut = s.strike(Fault::ArbiterCut(2));
        s.start(process, Request::BindDatagram { name: "web".into() });
        s.run(10 * MS);
        s.strike(Fault::Kill(process));
        s.run(2 * SECOND);
        assert_eq!(s.node(2).duty(), Duty::Draining, "the name may be its own");
        s.heal(cut);
        assert!(s.drains_within(2 * PROMISED, &[2]));
        s.finish();
    }
}

/// The first holder gives its copy up in a partition, unsure whether its handover has arrived.
#[test]
fn a_former_holder_that_is_a_standby_again_sends_joiners_to_the_present_one() {
    let mut s = Scenario::new(3);
    let reader = s.open(0, fifo(Direction::Read));
    s.run(2 * SECOND);
    let second = s.mirrors()[0];
    let third = s.other_than(&[0, second]);
    s.lose(frames("feed").from(second).to(0));
    arrive(&mut s, reader.process, second);
    s.stop_after(frames("handover"));
    s.endure(Fault::Partition(vec![0]), LONG);
    s.release_and_reset();
    s.run(PROMISED);
    assert_eq!(s.move_to(reader.process, third), MoveOutcome::Completed);
    // Only the first holder is left to be the standby.
    s.set_duty(second, Duty::Draining);
    let keeper = s.spawn(second);
    s.run(PROMISED);
    assert_eq!((s.holder().0, s.mirrors()), (third, vec![0]));
    let open = s.start(keeper, fifo(Direction::Write));
    s.within(SECOND, open).unwrap();
    s.finish();
}

#[test]
fn a_reader_keeps_its_salvage_when_it_returns_to_a_node_that_remembers_the_lost_inbox() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    let (reader, home) = (pipe.elsewhere, s.machine_of(pipe.elsewhere.process));
    let lost = s.holder().1.id;
    s.lose(frames("settled"));
    s.lose(frames("left"));
    arrive(&mut s, reader.process, 1);
    s.run(PROMPT);
    // The inbox leaves the node that the forward names, and so does its standby.
    s.close(pipe.at_holder).unwrap();
    [0, 1, home].into_iter().for_each(|machine| s.set_duty(machine, Duty::Draining));
    s.run(3 * SECOND);
    [0, 1, home].into_iter().for_each(|machine| s.set_duty(machine, Duty::Open));
    s.run(2 * SECOND);
    let standby = s.mirrors()[0];
    assert!(![0, 1, home].contains(&standby));
    s.strike(Fault::ArbiterForgets);
    s.endure(Fault::Crash(standby), PROMPT);
    s.until("the salvage", |s| {
        s.node(1).references().iter().any(|it| it.attached && it.inbox != lost)
    });
    // The arbiter has forgotten the roster too, and no move goes to a node that is not on it.
    s.run(SECOND);
    arrive(&mut s, reader.process, home);
    let recovery = s.start(reader.process, Request::Recover(reader.descriptor));
    assert!(matches!(s.within(PROMPT, recovery), Ok(Reply::SetAside { .. })));
    s.release_and_reset();
    s.finish();
}

#[test]
fn a_reader_finds_a_salvage_that_has_been_swapped_to_the_node_that_it_names() {
    let mut s = Scenario::new(5);
    let (writer, first) = s.pipe(1, 0);
    let late = s.share(first, 1);
    s.write(writer, 24).unwrap();
    // The late reader hears nothing of the inbox's travels, and its attach is under way throughout.
    s.hold(frames("attach").from(4).to(0));
    s.lose(frames("moved").to(4));
    s.lose(frames("ask").to(4));
    arrive(&mut s, late.process, 4);
    s.set_duty(0, Duty::Draining);
    assert_eq!(s.move_to(first.process, 2), MoveOutcome::Completed);
    s.run(3 * SECOND);
    s.set_duty(0, Duty::Open);
    s.run(SECOND);
    let standby = s.mirrors()[0];
    s.strike(Fault::ArbiterForgets);
    s.endure(Fault::Crash(standby), PROMPT);
    s.release(frames("ask").to(4));
    s.run(3 * SECOND);
    assert_eq!(s.move_to(first.process, 0), MoveOutcome::Completed);
    s.run(SECOND);
    assert_eq!(s.holder().0, 0);
    s.release_all();
    let recovery = s.start(late.process, Request::Recover(late.descriptor));
    assert!(matches!(s.within(PROMISED, recovery), Ok(Reply::SetAside { .. })));
    s.finish();
}

#[test]
fn a_holder_frees_the_bytes_of_a_reader_whose_node_died_before_its_own_started() {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    let other = s.share(reader, 0);
    let machine = s.other_than(&[0, s.mirrors()[0]]);
    assert_eq!(s.move_to(other.process, machine), MoveOutcome::Completed);
    s.write(writer, 24).unwrap();
    s.close(writer).unwrap();
    s.run(SECOND);
    // So the new node never sees the old one in the roster.
    let cut = s.strike(Fault::ArbiterCut(machine));
    s.run(2 * LONG);
    let death = s.strike(Fault::PowerLoss(machine));
    [cut, death].into_iter().for_each(|fault| s.heal(fault));
    s.run(PROMPT);
    s.start_move(reader.process, machine);
    s.run(LONG);
    assert_eq!(s.holder().0, machine);
    s.close(reader).unwrap();
    s.run(PROMISED);
    assert_eq!(s.node(machine).usage().inboxes, 0, "the bytes are kept for a dead reader");
    s.finish();
}

#[test]
fn a_holder_that_was_outbid_does_not_call_its_reader_back_from_the_winner() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    // So the winner still counts as lost when the verdict comes.
    s.lose(frames("mirror-gone"));
    s.endure(Fault::Pause(0), LONG);

    s.run(PROMISED);
    s.close(pipe.at_holder).unwrap();
    s.run(SECOND);
    let ends = s.holder().1.ends;
    assert!(ends.iter().all(|end| end.node != s.node(0).id()), "it keeps a seat: {ends:?}");
    s.release_and_reset();
    s.finish();
}

/// The readers lie in each other's messages, in several rings, so nobody can ever read any of the pipes.
#[test]
fn a_tangle_of_pipes_that_carry_each_others_readers_is_soon_broken() {
    // How long it takes depends on the pipes' identifiers.
    (0..32).for_each(tangle_pipes_after);
}

/// An open defect, asserted to fail: a long way grows by only one step a second.
#[test]
#[should_panic(expected = "the ring is not broken")]
fn so_is_a_ring_of_hundreds() {
    let mut s = Scenario::new(2);
    let (_, owner) = s.pipe(0, 0);
    let pipes = [(); 200].map(|()| pipe_beside(&mut s, owner));
    for (&(carrier, _), (_, carried)) in pipes.iter().zip(pipes.iter().cycle().skip(1)) {
        let pass = s.start_pass(carrier, 8, vec![carried.descriptor]);
        s.result(pass).unwrap();
    }
    pipes.iter().for_each(|it| s.close(it.1).unwrap());
    s.run(2 * PROMISED);
    assert!(s.status(pipes[0].0).broken, "the ring is not broken");
}

fn tangle_pipes_after(others: usize) {
    let mut s = Scenario::new(2);
    let (_, owner) = s.pipe(0, 0);
    (0..others).for_each(|_| _ = pipe_beside(&mut s, owner));
    let pipes = [(); 5].map(|()| pipe_beside(&mut s, owner));
    for (carrier, carried) in [(3, 0), (2, 1), (4, 2), (3, 3), (1, 4), (0, 4), (2, 3)] {
        let (to, pass) = (pipes[carrier].0.descriptor, vec![pipes[carried].1.descriptor]);
        let data = s.payload(8);
        s.call(owner.process, Request::Write { to, data, pass, chained: false }).unwrap();
    }
    for (_, reader) in pipes {
        s.close(reader).unwrap();
        s.run(SECOND);
    }
    s.run(2 * PROMISED);
    for (writer, _) in pipes {
        assert!(s.status(writer).broken, "{writer:?} is not broken");
    }
}

/// Two standbys of past terms hear their verdicts late, and each then names the other's node.
#[test]
fn tombstones_that_lead_to_each_other_are_dropped() {
    let run_to = |s: &mut Scenario, millis: Micros| s.run(millis * MS - s.now());
    for seed in 0..12 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let (writer, reader) = s.pipe(0, 0);
        s.write(writer, 24).unwrap();
        let sharer = s.share(reader, 1);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        let (carrier, unread) = pipe_beside(&mut s, reader);
        s.hand_over(unread, 0);
        let passing = s.start_pass(carrier, 8, vec![reader.descriptor]);
        s.result(passing).unwrap();
        s.close(reader).unwrap();
        run_to(&mut s, 1_064);
        s.start_move(sharer.process, 0);
        run_to(&mut s, 1_065);
        let partition = s.strike(Fault::Partition(vec![0]));
        run_to(&mut s, 3_178);
        let cut = s.strike(division(&[0, standby], 5));
        run_to(&mut s, 3_183);
        s.start(sharer.process, Request::Recover(sharer.descriptor));
        run_to(&mut s, 8_022);
        let outage = s.strike(Fault::ArbiterDown);
        run_to(&mut s, 12_554);
        s.heal(cut);
        run_to(&mut s, 12_562);
        s.start_move(sharer.process, 0);
        run_to(&mut s, 12_568);
        s.heal(partition);
        run_to(&mut s, 13_300);
        let pause = s.strike(Fault::Pause(0));
        run_to(&mut s, 13_534);
        s.heal(outage);
        run_to(&mut s, 16_250);
        s.heal(pause);
        run_to(&mut s, 18_926);
        s.endure(Fault::Pause(0), PROMISED);
        s.finish();
    }
}

/// From seed 3014000412. The standby misses its dismissal, and hears its verdict only after the stream has
/// come round to its node and ended there.
#[test]
fn a_forgotten_standby_closes_no_ring_of_tombstones() {
    for is_shared in [true, false] {
        let mut s = Scenario::new(5);
        let (writer, reader) = s.pipe(1, 0);
        let sharer = s.share(reader, 0);
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        let third = s.other_than(&[0, 1, standby]);
        assert_eq!(s.move_to(sharer.process, third), MoveOutcome::Completed);
        s.run(2 * SECOND);
        s.write(writer, 8).unwrap();
        ["dismiss", "vacant"].into_iter().for_each(|kind| s.lose(frames(kind).to(standby)));
        s.lose(frames("floors"));
        let outage = s.strike(Fault::ArbiterCut(standby));
        let cut = s.strike(isolation(standby, 5));
        s.stop_on(Mark::HolderWon);
        s.heal(cut);
        s.run(2 * SECOND);
        // The writer keeps its first address, so every tombstone is needed for a while.
        s.hold(frames("attach").from(1));
        let second = is_shared.then(|| s.share(sharer, third));
        s.close(reader).unwrap();
        s.run(SECOND);
        for end in second.into_iter().chain([sharer]) {
            s.start_move(end.process, standby);
            s.next("the arrival", |notice| *notice == Notice::Running(end.process));
            s.run(PROMPT);
        }
        s.release(frames("attach").from(1));
        s.close(writer).unwrap();
        assert_eq!(s.drain(sharer), "8 bytes, end");
        second.into_iter().chain([sharer]).for_each(|end| s.close(end).unwrap());
        s.heal(outage);
        s.run(LONG);
        s.finish();
    }
}
