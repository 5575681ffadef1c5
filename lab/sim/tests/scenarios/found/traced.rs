//! Open defects that random seeds have shown, each cut down to its cause and asserted to fail.

use super::*;

/// From seed 3090004700. Only the standby can say that no reader is left, and it is slow to.
#[test]
#[should_panic(expected = "did not end within")]
fn a_write_that_has_turned_to_a_starved_standby_fails_in_time() {
    for seed in 0..8 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(5) });
        let (writer, reader) = s.pipe(1, 0);
        let other = s.share(reader, 2);
        s.run(2 * SECOND);
        let Some(&standby) = s.mirrors().iter().find(|&&it| it > 2) else { continue };
        s.strike(Fault::Starve(standby, 4 * SECOND));
        s.run(SECOND);
        s.strike(Fault::PowerLoss(0));
        s.strike(Fault::PowerLoss(s.machine_of(other.process)));
        let write = s.start_write(writer, 24);
        s.within(PROMISED, write).unwrap_err();
    }
}

/// From seed 3071600618. The stream is idle, and the starved node was once slow to test its path.
#[test]
fn a_wrong_mtu_towards_a_starved_node_shows_on_an_idle_stream_in_time() {
    for seed in 0..8 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (writer, _reader) = s.pipe(1, 2);
        let loss = s.watch_for_loss(writer);
        s.strike(Fault::Starve(2, 5 * SECOND));
        s.strike(wrong_mtu(1, 3));
        s.within(PROMISED, loss).unwrap();
    }
}

/// From seed 3090004936. The starved node's peer never gave the link up, and TCP would have backed off for seconds.
#[test]
fn a_write_goes_on_soon_after_a_wrong_mtu_and_a_starvation_have_healed() {
    for seed in 0..8 {
        for length in (3..9).map(|seconds| seconds * SECOND) {
            let mut s = Scenario::with(Setup { seed, ..Setup::plain(2) });
            let (old, _) = s.pipe(0, 1);
            s.open(1, fifo(Direction::Read));
            s.run(SECOND);
            let cut = s.strike(wrong_mtu(0, 2));
            s.write(old, 4_000).unwrap_err();
            let (local, _reader) = s.pipe(0, 0);
            s.start_write(local, 4_000);
            s.run(SECOND);
            let starvation = s.strike(Fault::Starve(1, 3 * SECOND));
            s.run(length);
            s.heal(cut);
            s.run(700 * MS);
            s.heal(starvation);
            let healed = s.now();
            // A new pipe needs a second node, and so the link.
            let (writer, _reader) = s.pipe(1, 1);
            let write = s.start_write(writer, 8);
            _ = s.within(PROMISED - (s.now() - healed), write);
        }
    }
}

/// From seed 3071601927. Its wait for the holder must not be put down to slowness.
#[test]
fn an_opening_does_not_wait_anew_for_a_deaf_standby_that_keeps_the_name() {
    for moves_at in (4_000..5_000).step_by(50).map(|millis| millis * MS) {
        let mut s = Scenario::new(4);
        let reader = s.open(0, fifo(Direction::Read));
        s.open(2, fifo(Direction::Write));
        s.run(SECOND);
        let standby = s.mirrors().first().copied().unwrap_or(1);
        let spare = s.other_than(&[0, standby]);
        s.start_move(reader.process, standby);
        s.stop_at(MoveStep::Prepared);
        let from = Vec::from_iter((0..4).filter(|&machine| machine != standby));
        s.strike(Fault::Cut { from, to: vec![standby], one_way: true, traffic: Traffic::All });
        let (process, due) = (s.spawn(0), s.now() + PROMISED + SECOND);
        let opening = s.start(process, fifo(Direction::Write));
        s.run(moves_at);
        s.start_move(process, spare);
        _ = s.within(due - s.now(), opening);
    }
}

/// Large packets from the machine reach no other.
fn wrong_mtu(machine: Machine, machines: usize) -> Fault {
    let to = (0..machines).filter(|&other| other != machine).collect();
    Fault::Cut { from: vec![machine], to, one_way: true, traffic: Traffic::Large }
}

/// The holder reaches no node to make a copy on, and the standby no reader to bid for.
#[test]
fn saved_bytes_outlive_a_holder_that_has_gone_on_alone() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(SECOND);
    let pause = s.strike(Fault::Pause(s.machine_of(pipe.elsewhere.process)));
    let cut = s.strike(isolation(0, 5));
    s.run(LONG);
    s.endure(Fault::Crash(0), SECOND);
    s.heal(cut);
    s.heal(pause);
    s.run(LONG);
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24), "the saved bytes are gone");
}

/// From seed 13000000917. The reader once stayed frozen until its node has lost the target.
#[test]
fn a_reader_that_is_frozen_for_a_starved_target_hears_of_a_loss_in_time() {
    for seed in 0..40 {
        let mut s = Scenario::with(Setup { seed, ..Setup::plain(3) });
        let (_, reader) = s.pipe(2, 1);
        let read = s.start_read(reader, 8);
        s.start_move(reader.process, 2);
        s.stop_after(frames("ticket"));
        let due = s.now() + PROMISED;
        s.strike(Fault::Cut {
            from: vec![2],
            to: vec![0, 1],
            one_way: false,
            traffic: Traffic::Links,
        });
        s.run(2_700 * MS);
        s.strike(Fault::Starve(2, 3_500 * MS));
        s.within(due - s.now(), read).unwrap_err();
    }
}

/// From seed 13000000169. The duplicate has its seat, and the word of its close dies with the node.
#[test]
fn the_count_of_lost_writers_is_an_upper_bound_that_includes_a_duplicate_in_the_making() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    s.start(writer.process, Request::Duplicate(writer.descriptor));
    s.stop_after(frames("register"));
    s.strike(Fault::PowerLoss(1));
    s.run(LONG);
    assert_eq!(s.status(reader).writers_lost, 2);
}

/// The holder has heard just what it has in the test above, so it must count the duplicate in both.
#[test]
fn a_duplicate_that_has_returned_is_a_lost_writer_though_its_holder_never_heard_from_it() {
    let mut s = Scenario::new(3);
    let (writer, reader) = s.pipe(1, 0);
    let duplicate = s.start(writer.process, Request::Duplicate(writer.descriptor));
    s.stop_after(frames("register"));
    crate::stranded::mute(&mut s, 1);
    s.within(PROMPT, duplicate).unwrap();
    s.strike(Fault::PowerLoss(1));
    s.run(LONG);
    assert_eq!(s.status(reader).writers_lost, 2);
}

/// The process holds both of the stream's readers. Its attach sticks behind a large write, so the queue cannot follow it.
fn read_after_a_move_behind_a_wrong_mtu() -> (Scenario, End, Result<usize, CallError>) {
    let mut s = Scenario::new(4);
    let (writer, reader) = s.pipe(0, 0);
    s.write(writer, 8).unwrap();
    s.call(reader.process, Request::Duplicate(reader.descriptor)).unwrap();
    s.run(SECOND);
    let target = s.other_than(&[s.mirrors(), vec![0]].concat());
    let (other, _) = s.pipe(target, 0);
    let cut = s.strike(wrong_mtu(target, 4));
    s.start_move(reader.process, target);
    s.stop_at(MoveStep::Prepared);
    s.start_write(other, 4_000);
    s.run(SECOND);
    let read = s.read(reader, 64);
    s.heal(cut);
    s.run(LONG);
    (s, reader, read)
}

/// From seed 2000701021.
#[test]
#[should_panic(expected = "an error came in place of saved bytes")]
fn the_only_reading_process_takes_its_saved_bytes_behind_a_wrong_mtu() {
    let (mut s, reader, _) = read_after_a_move_behind_a_wrong_mtu();
    s.call(reader.process, Request::Exit).unwrap();
    s.finish();
}

#[test]
fn it_gets_them_after_the_healing_if_it_reads_again() {
    let (mut s, reader, read) = read_after_a_move_behind_a_wrong_mtu();
    assert_eq!(read, Err(CallError::CutOff));
    assert_eq!(s.read(reader, 64), Ok(8));
    s.finish();
}
