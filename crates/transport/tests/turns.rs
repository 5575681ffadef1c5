//! The order in which peers are served while the budget is short.

use std::time::Duration;

use driftline_mesh::{NodeId, Time};
use driftline_transport::Priority::{Bulk, Control, Copy, Small};
use driftline_transport::*;

const WRITE_BYTES: usize = 100;

/// Each peer has one write.
struct Writes;

impl Source for Writes {
    fn pull(&mut self, _: NodeId, _: usize, into: &mut Vec<u8>) -> Option<Backlog> {
        into.extend([0; WRITE_BYTES]);
        None
    }
}

fn open(peers: u64) -> Transport {
    // So many members leave each a budget of less than one packet.
    let mut transport = Transport::new(Limits { members: 2_000, receive_bytes: 1 << 20 });
    let opening = Opening {
        packet_bytes: 1_400,
        hello_sent: None,
        hello_held: Duration::ZERO,
        is_stalled: false,
    };
    (0..peers).for_each(|peer| transport.open(Time(0), NodeId(peer), opening));
    transport
}

/// The peers offer one after another, and are numbered so. Returns them in the order of their first packets.
fn served(priorities: &[Priority]) -> Vec<u64> {
    let (mut transport, mut order) = (open(priorities.len() as u64), Vec::new());
    for (peer, &priority) in priorities.iter().enumerate() {
        let backlog = Backlog { bytes: WRITE_BYTES, priority };
        transport.offer(Time(peer as i64), NodeId(peer as u64), backlog);
    }
    for now in (1..10_000).map(|millis| Time(0) + Duration::from_millis(millis)) {
        while let Some(Transmit::Packet(NodeId(peer))) =
            transport.poll_transmit(now, &mut Writes, &mut Vec::new())
        {
            order.extend((!order.contains(&peer)).then_some(peer));
        }
    }
    order
}

#[test]
fn the_more_urgent_go_first_though_they_came_later() {
    assert_eq!(served(&[Bulk, Copy, Small, Control]), [3, 2, 1, 0]);
}

#[test]
fn every_fourth_turn_goes_to_whoever_has_waited_longest() {
    let offers = [Bulk, Bulk, Small, Control, Control, Control, Control, Control, Control];
    assert_eq!(served(&offers), [3, 4, 5, 0, 6, 7, 8, 1, 2]);
}
