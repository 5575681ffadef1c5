//! Readers and copies that are back after a long cut, and find that the stream has gone on.

use crate::support::*;

/// The standby on its own node has no verdict, and keeps its read waiting until the holder is back.
#[test]
fn a_straggler_that_has_waited_at_its_own_standby_goes_back_to_the_holder() {
    for length in (0..8).map(|step| LONG + step * 130 * MS) {
        let mut s = Scenario::new(2);
        let (writer, reader) = s.pipe(0, 0);
        let straggler = s.share(reader, 1);
        s.write(writer, 24).unwrap();
        s.endure(Fault::Pause(1), LONG);
        s.run(PROMISED);
        assert_eq!(s.mirrors(), [1]);
        let cut = s.strike(Fault::Partition(vec![1]));
        let read = s.start_read(straggler, 64);
        s.run(length);
        s.heal(cut);
        assert_eq!(bytes(s.within(PROMISED, read)), 24, "after a cut of {length} us");
        s.finish();
    }
}
