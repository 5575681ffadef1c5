//! An inbox that keeps moving under fifty senders, none of which is ever told.

use crate::support::*;

const SENDERS: usize = 50;
const MACHINES: usize = 12;
/// The senders are on the machines before this one, and the reader goes round the rest.
const FIRST_STOP: Machine = 7;
const MOVES: usize = 20;

/// The history's checker holds every byte that is read to its sender's order.
#[test]
fn order_and_delivery_hold_with_every_push_lost() {
    let mut s = lossless(MACHINES);
    let (first, reader) = s.pipe(0, FIRST_STOP);
    let mut senders = vec![first];
    senders.extend((1..SENDERS).map(|sender| s.share(first, sender % FIRST_STOP)));
    s.lose(frames("moved"));
    let mut writes = Vec::new();
    for target in (FIRST_STOP..MACHINES).cycle().skip(1).take(MOVES) {
        writes.extend(senders.iter().map(|&sender| s.start_write(sender, 16)));
        let tag = s.start_move(reader.process, target);
        s.stop_after(frames("commit"));
        assert_eq!(stale(&s, target), SENDERS);
        for len in [24, 32] {
            writes.extend(senders.iter().map(|&sender| s.start_write(sender, len)));
        }
        assert_eq!(s.outcome(tag), MoveOutcome::Completed);
        s.read(reader, 2000).unwrap();
    }
    for write in writes {
        let saved = s.result(write);
        assert!(matches!(saved, Ok(Reply::Saved { redirects: 0..=2 })), "{saved:?}");
    }
    assert_eq!(s.marks().count(Mark::Pushed), 0);
    senders.into_iter().for_each(|sender| s.close(sender).unwrap());
    assert_eq!(s.drain(reader), format!("{} bytes, end", MOVES * (SENDERS * 72 - 2000)));
    s.finish();
}

/// How many senders believe the inbox to be elsewhere than on `holder`.
fn stale(s: &Scenario, holder: Machine) -> usize {
    let references = (0..FIRST_STOP).flat_map(|machine| s.node(machine).references());
    references.filter(|reference| reference.holder != s.node(holder).id()).count()
}
