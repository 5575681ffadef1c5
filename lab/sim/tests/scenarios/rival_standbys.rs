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
        // A bid that was sent before the cut could be noticed may sit in a queue for 2 s, and would win.
        s.run(3 * SECOND + seed * 13 * MS);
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
