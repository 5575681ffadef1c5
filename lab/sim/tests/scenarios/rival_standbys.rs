//! Of two standbys that bid, the one that can still serve a reader is to win.

use crate::stragglers::MACHINES;
use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

/// Both have bid in vain while the arbiter was down, and the reader is beside one of them.
#[test]
fn a_standby_that_has_lost_touch_with_its_readers_does_not_repeat_its_bid() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, MACHINES);
        let [reader, writer] = [Direction::Read, Direction::Write]
            .map(|end| s.open(0, Request::OpenFifo { name: "f".into(), end }));
        s.write(writer, 24).unwrap();
        let target = s.other_than(&[0, s.mirrors()[0]]);
        s.start_move(reader.process, target);
        s.next("the arrival", |notice| *notice == Notice::Running(reader.process));
        assert_eq!(s.mirrors().len(), 2);
        let outage = s.strike(Fault::ArbiterDown);
        s.strike(Fault::PowerLoss(0));
        s.run(1_800 * MS);
        s.strike(isolation(target, MACHINES));
        s.run(SECOND + seed * 13 * MS);
        s.heal(outage);
        let read = s.start_read(reader, 64);
        match s.persist(PROMISED, reader, read) {
            Ok(reply) => assert_eq!(bytes(Ok(reply)), 24),
            Err(error) => return Err(format!("{error:?}")),
        }
        s.finish();
        Ok(())
    });
}

/// From seed 40000000048. The holder reaches only the arbiter, and the winner is slow to make its copy.
#[test]
fn a_holder_that_is_cut_off_does_not_take_its_stream_back_from_the_winner() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.hold(frames("seed").from(pipe.standby));
    let cut = s.strike(isolation(0, 5));
    let (write, read) = (s.start_write(pipe.writer, 8), s.start_read(pipe.at_holder, 8));
    assert!(s.within(PROMISED + SECOND, read).is_err());
    s.run(SECOND);
    s.release_all();
    s.within(PROMISED, write).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(32));
    assert_eq!(s.holder().1.term, 1);
    s.heal(cut);
    s.finish();
}

/// An open defect, asserted to fail: the standby has a neighbour to make a copy on, and does not ask where the ends are.
#[test]
#[should_panic(expected = "the writer was lost")]
fn a_standby_behind_a_wrong_mtu_does_not_win_a_stream_away_from_all_its_ends() {
    holds_for_every_seed(|seed| {
        let mut s = with_seed(seed, 6);
        let (writer, reader) = s.pipe(1, 0);
        s.share(reader, 1);
        s.write(writer, 24).unwrap();
        let [standby] = s.mirrors()[..] else { panic!("not one standby") };
        if standby == 1 {
            return Ok(());
        }
        let from = vec![standby, s.other_than(&[0, 1, standby])];
        let to = Vec::from_iter((0..6).filter(|it| !from.contains(it)));
        s.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Large });
        s.write(writer, 4_000).map_err(|error| format!("the writer was lost: {error:?}"))
    });
}
