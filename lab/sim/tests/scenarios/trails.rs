//! However many streams pass through a node, it forgets where one went only when nobody can ask.

use crate::stragglers::drains;
use crate::stranded::{handed_on_in, moved_in};
use crate::support::*;

/// Every trail is one too many in this world.
fn forgetful(machines: usize) -> Scenario {
    limited(machines, Limits { trails: 0, ..Limits::default() })
}

fn trails(s: &Scenario) -> usize {
    (0..s.machines()).filter(|&it| s.is_alive(it)).map(|it| s.node(it).trails()).sum()
}

#[test]
fn a_streams_trail_stays_until_its_straggler_has_followed_it() {
    let (mut s, reader, cut, _) = handed_on_in(forgetful(7));
    s.run(60 * SECOND);
    let pauses = [s.holder().0, s.mirrors()[0]].map(|it| s.strike(Fault::Pause(it)));
    s.heal(cut);
    s.run(LONG);
    assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    pauses.into_iter().for_each(|pause| s.heal(pause));
    s.run(2 * LONG);
    assert_eq!(trails(&s), 0);
    drains(s, reader, "24 bytes, Lost").unwrap();
}

#[test]
fn a_readers_trail_stays_until_its_holder_has_followed_it() {
    let mut s = forgetful(5);
    let pipe = s.shared_pipe();
    s.write(pipe.writer, 24).unwrap();
    s.close(pipe.at_standby).unwrap();
    s.run(SECOND);
    let cut = moved_in(&mut s, &pipe, false);
    s.heal(cut);
    s.run(PROMISED);
    assert_eq!(trails(&s), 0);
    drains(s, pipe.elsewhere, "24 bytes, Lost").unwrap();
}

#[test]
fn a_trail_to_a_dead_node_stays_until_that_is_declared_dead() {
    let (mut s, reader, cut, _) = handed_on_in(forgetful(7));
    [s.holder().0, s.mirrors()[0]].into_iter().for_each(|it| _ = s.strike(Fault::PowerLoss(it)));
    s.heal(cut);
    s.run(60 * SECOND);
    assert_eq!(s.read(reader, 64), Err(CallError::CutOff));
    assert!(trails(&s) > 0);
    s.declare_the_dead();
    s.run(PROMISED);
    assert_eq!(trails(&s), 0);
    drains(s, reader, "0 bytes, Lost").unwrap();
}
