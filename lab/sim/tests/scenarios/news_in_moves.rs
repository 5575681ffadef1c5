//! A loss is reported in time to a process that is moving, though its source fails as well.

use driftline_core::Interest;

use crate::support::*;

fn watch_for_a_loss(s: &mut Scenario, end: End) -> CallId {
    s.start(end.process, Request::Wait(vec![(end.descriptor, Interest::Loss)]))
}

#[test]
fn a_source_that_dies_just_before_a_peers_deadline_puts_no_loss_off() {
    let mut late = Vec::new();
    for (moment, mover) in (3_000..4_380).step_by(50).flat_map(|it| [(it * MS, 0), (it * MS, 1)]) {
        let mut s = Scenario::new(5);
        let ends: [End; 2] = s.pipe(0, 1).into();
        let watch = watch_for_a_loss(&mut s, ends[mover]);
        s.strike(Fault::PowerLoss(1 - mover));
        let struck = s.now();
        s.run(moment);
        s.start_move(ends[mover].process, 2);
        s.stop_at(MoveStep::Prepared);
        s.strike(Fault::PowerLoss(mover));
        s.result(watch).unwrap();
        late.extend(Some((moment, mover, s.now() - struck)).filter(|it| it.2 > PROMISED));
    }
    assert_eq!(late, []);
}

#[test]
fn a_writer_that_left_with_its_reader_knows_where_that_went() {
    let mut s = Scenario::new(5);
    let (writer, reader) = s.pipe(1, 1);
    let watch = watch_for_a_loss(&mut s, writer);
    s.hold(frames("prepared").from(3));
    s.start_move(writer.process, 3);
    s.stop_at(MoveStep::Prepared);
    s.start_move(reader.process, 2);
    s.stop_at(MoveStep::Committed);
    s.strike(Fault::PowerLoss(2));
    let limit = s.now() + PROMISED;
    s.run(900 * MS);
    s.strike(Fault::PowerLoss(1));
    s.within(limit - s.now(), watch).unwrap();
}

#[test]
fn a_loss_that_is_told_to_a_sealed_writer_is_not_forgotten() {
    // A node's deadline counts from its last heartbeat.
    for (phase, is_refused) in (0..10).flat_map(|it| [(it, false), (it, true)]) {
        let mut s = Scenario::new(5);
        let (writer, reader) = s.pipe(0, 1);
        let watch = watch_for_a_loss(&mut s, writer);
        s.run(phase * 100 * MS);
        s.hold(frames("seal"));
        s.start_move(writer.process, 2);
        s.run(50 * MS);
        s.strike(Fault::Kill(reader.process));
        let limit = s.now() + PROMISED;
        s.run(900 * MS);
        s.strike(Fault::PowerLoss(1));
        match is_refused {
            true => _ = s.strike(Fault::PowerLoss(2)),
            false => s.release_all(),
        }
        s.within(limit - s.now(), watch).unwrap();
        s.release_all();
        s.finish();
    }
}
