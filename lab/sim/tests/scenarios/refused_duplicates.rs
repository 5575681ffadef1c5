//! A duplicate that is refused while its stream waits for a verdict leaves nothing behind.

use crate::support::*;

/// Runs `refused` on a pipe's only writer while its holder is cut off, and heals at each of many instants.
fn ends_cleanly_after(refused: impl Fn(&mut Scenario, End) -> CallId) {
    for seed in 0..40 {
        let (wait, mut setup) =
            (SECOND + seed * 37 * MS, Setup { seed, random_ids: true, ..Setup::plain(4) });
        setup.conditions.latency = 20..=500;
        let mut s = Scenario::with(setup);
        let (writer, first) = s.pipe(0, 0);
        let reader = s.share(first, 0);
        let standby = s.mirrors()[0];
        assert_eq!(s.move_to(reader.process, standby), MoveOutcome::Completed);
        let writer = s.hand_over(writer, standby);
        s.write(writer, 5).unwrap();
        s.run(SECOND);
        s.strike(Fault::ArbiterDown);
        s.run(SECOND);
        let cut = s.strike(isolation(0, 4));
        s.run(4_300 * MS);
        let call = refused(&mut s, writer);
        assert_eq!(s.within(PROMISED, call), Err(CallError::ArbiterUnavailable));
        s.run(wait);
        s.heal(cut);
        s.run(3 * SECOND);
        s.close(writer).unwrap();
        assert_eq!(s.drain(reader), "5 bytes, end", "healed after {wait} µs");
    }
}

#[test]
fn a_refused_duplicate_of_a_writer_is_never_reported_lost() {
    ends_cleanly_after(|s, writer| s.start(writer.process, Request::Duplicate(writer.descriptor)));
}

#[test]
fn nor_is_one_in_a_refused_message() {
    ends_cleanly_after(|s, writer| {
        let (carrier, _) = crate::quotas::pipe_in(s, writer.process).unwrap();
        s.start_pass(carrier, 1, vec![writer.descriptor])
    });
}
