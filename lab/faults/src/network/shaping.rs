//! Decides when each packet between two nodes arrives, if it does: slow links, loss and delay.
//!
//! A packet crosses its sender's link and then its receiver's. Each link has a queue for each
//! direction, which drops what overflows, as a router's does. Nodes may share a link, as those of a
//! machine or a rack do, and what they send each other does not cross it.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// A node's own link drops a packet that would have to queue for longer than this.
pub const QUEUEING_USUAL: Duration = Duration::from_millis(200);

/// How bad one node's link is. The default is a perfect one.
///
/// Between two impaired nodes the greater loss and the greater round trip apply, not their sums. So
/// the same impairment on every node describes every path.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Impairment {
    /// What the link carries in each direction, headers included.
    pub mbit_s: Option<f64>,
    /// Of the packets in each direction, at random.
    pub loss_percent: f64,
    pub round_trip: Duration,
}

/// What the shaper needs to know of a packet.
#[derive(Clone, Copy)]
pub(super) struct Packet {
    pub from: Ipv4Addr,
    pub to: Ipv4Addr,
    pub bytes: usize,
}

pub(super) struct Shaper {
    /// Added to every packet, whatever its links.
    delay: Duration,
    /// Each link is known by the first of its nodes.
    link_of: HashMap<Ipv4Addr, Ipv4Addr>,
    links: HashMap<Ipv4Addr, Link>,
    random: Pcg64Mcg,
}

struct Link {
    impairment: Impairment,
    queueing_max: Duration,
    /// When the last packet that was queued in each direction will have crossed.
    outbound_until: Instant,
    inbound_until: Instant,
}

impl Shaper {
    pub fn new(delay: Duration) -> Self {
        let (link_of, links) = Default::default();
        Self { delay, link_of, links, random: Pcg64Mcg::seed_from_u64(0) }
    }

    /// Puts the nodes behind one new link.
    pub fn impair(&mut self, nodes: &[Ipv4Addr], impairment: Impairment, queueing_max: Duration) {
        let (Some(&first), now) = (nodes.first(), Instant::now()) else { return };
        let link = Link { impairment, queueing_max, outbound_until: now, inbound_until: now };
        self.link_of.extend(nodes.iter().map(|&node| (node, first)));
        self.links.insert(first, link);
    }

    /// When a packet that is sent `now` reaches its receiver's link. `None` if it is lost.
    pub fn send(&mut self, packet: Packet, now: Instant) -> Option<Instant> {
        let Some(ends) = self.links_between(packet) else { return Some(now + self.delay) };
        let [from, to] =
            ends.map(|end| self.links.get(&end).map(|link| link.impairment).unwrap_or_default());
        let left = match self.links.get_mut(&ends[0]) {
            Some(link) => link.cross(|link| &mut link.outbound_until, packet, now)?,
            None => now,
        };
        let lost = self.random.random::<f64>() * 100.0 < from.loss_percent.max(to.loss_percent);
        (!lost).then(|| left + self.delay + from.round_trip.max(to.round_trip) / 2)
    }

    /// When a packet that reaches its receiver's link `now` has crossed it. `None` if it is lost.
    pub fn receive(&mut self, packet: Packet, now: Instant) -> Option<Instant> {
        match self.links_between(packet).and_then(|[_, to]| self.links.get_mut(&to)) {
            Some(link) => link.cross(|link| &mut link.inbound_until, packet, now),
            None => Some(now),
        }
    }

    /// The sender's link and the receiver's, unless they are the same.
    fn links_between(&self, packet: Packet) -> Option<[Ipv4Addr; 2]> {
        let link = |node| self.link_of.get(&node).copied().unwrap_or(node);
        Some([packet.from, packet.to].map(link)).filter(|[from, to]| from != to)
    }
}

impl Link {
    fn cross(
        &mut self,
        direction: fn(&mut Self) -> &mut Instant,
        packet: Packet,
        now: Instant,
    ) -> Option<Instant> {
        let Some(mbit_s) = self.impairment.mbit_s else { return Some(now) };
        let (full_at, busy_until) = (now + self.queueing_max, direction(self));
        if *busy_until > full_at {
            return None;
        }
        let crossing = Duration::from_secs_f64(packet.bytes as f64 * 8.0 / (mbit_s * 1e6));
        *busy_until = now.max(*busy_until) + crossing;
        Some(*busy_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Ipv4Addr = Ipv4Addr::new(127, 16, 1, 1);
    const B: Ipv4Addr = Ipv4Addr::new(127, 16, 1, 2);
    const PACKET: Packet = Packet { from: A, to: B, bytes: 1250 };
    const NARROW: Impairment =
        Impairment { mbit_s: Some(1.0), loss_percent: 0.0, round_trip: Duration::ZERO };

    #[test]
    fn a_slow_link_spaces_packets_and_drops_what_overflows_its_queue() {
        let mut shaper = Shaper::new(Duration::ZERO);
        shaper.impair(&[A], NARROW, QUEUEING_USUAL);
        let now = Instant::now();
        let millis = |at: Instant| (at - now).as_millis();
        let spaced: Vec<u128> = (1..=21).map(|packet| 10 * packet).collect();
        let sent: Vec<_> = (0..30).filter_map(|_| shaper.send(PACKET, now)).map(millis).collect();
        assert_eq!(sent, spaced);
        let back = Packet { from: B, to: A, ..PACKET };
        let got: Vec<_> = (0..30).filter_map(|_| shaper.receive(back, now)).map(millis).collect();
        assert_eq!(got, spaced, "each direction has a queue of its own");
    }

    #[test]
    fn nodes_that_share_a_link_queue_together_and_reach_each_other_at_once() {
        let (mut shaper, far) = (Shaper::new(Duration::ZERO), Ipv4Addr::new(127, 16, 1, 3));
        shaper.impair(&[A, B], NARROW, Duration::from_secs(20));
        let now = Instant::now();
        let outbound = [A, B].map(|from| Packet { from, to: far, ..PACKET });
        let sent = outbound.iter().cycle().map_while(|&packet| shaper.send(packet, now));
        assert_eq!(sent.count(), 2_001, "each takes 10 ms");
        assert_eq!([shaper.send(PACKET, now), shaper.receive(PACKET, now)], [Some(now); 2]);
    }

    #[test]
    fn two_impaired_ends_do_not_add_up() {
        let mut shaper = Shaper::new(Duration::ZERO);
        let round_trip = Duration::from_millis(200);
        for node in [A, B] {
            let lossy = Impairment { mbit_s: None, loss_percent: 5.0, round_trip };
            shaper.impair(&[node], lossy, QUEUEING_USUAL);
        }
        let now = Instant::now();
        let arrivals: Vec<_> = (0..100_000).filter_map(|_| shaper.send(PACKET, now)).collect();
        assert!((94_700..95_300).contains(&arrivals.len()), "{}", arrivals.len());
        assert!(arrivals.iter().all(|&at| at == now + round_trip / 2));
    }
}
