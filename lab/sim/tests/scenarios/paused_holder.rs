//! A holder that stands still for so long that its mirror gives up, though their link never breaks.

use crate::support::*;

fn pause_for(s: &mut Scenario, millis: u64) {
    let pause = s.strike(Fault::Pause(0));
    s.release_all();
    s.run(millis * MS);
    s.heal(pause);
}

#[test]
fn it_takes_a_new_mirror_when_it_wakes() {
    for millis in (3_000..10_000).step_by(250) {
        let mut s = Scenario::new(3);
        let (writer, reader) = s.pipe(0, 0);
        s.write(writer, 24).unwrap();
        pause_for(&mut s, millis);
        s.write(writer, 24).unwrap();
        s.close(writer).unwrap();
        assert_eq!(s.drain(reader), "48 bytes, end");
        s.finish();
    }
}

#[test]
fn it_does_not_wait_on_a_ticket_that_has_expired() {
    for millis in (3_000..10_000).step_by(250) {
        let mut s = Scenario::new(3);
        let (writer, _) = s.pipe(0, 0);
        let write = s.start_write(writer, 24);
        s.stop_before(frames("mirror-ticket"));
        pause_for(&mut s, millis);
        s.result(write).unwrap();
        s.finish();
    }
}
