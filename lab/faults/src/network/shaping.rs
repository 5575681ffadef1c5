//! Decides when each packet between two nodes arrives, if it does: slow links, loss and delay.
//!
//! A packet crosses its sender's link and then its receiver's. Each link has a queue for each
//! direction, which drops what overflows, as a router's does.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// A link drops a packet that would have to queue for longer than this.
const QUEUEING_MAX: Duration = Duration::from_millis(200);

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
    links: HashMap<Ipv4Addr, Link>,
    random: Pcg64Mcg,
}

struct Link {
    impairment: Impairment,
    /// When the last packet that was queued in each direction will have crossed.
    outbound_until: Instant,
    inbound_until: Instant,
}

impl Shaper {
    pub fn new(delay: Duration) -> Self {
        Self { delay, links: HashMap::new(), random: Pcg64Mcg::seed_from_u64(0) }
    }

    pub fn impair(&mut self, node: Ipv4Addr, impairment: Impairment) {
        let now = Instant::now();
        self.links.insert(node, Link { impairment, outbound_until: now, inbound_until: now });
    }

    /// When a packet that is sent `now` reaches its receiver's link. `None` if it is lost.
    pub fn send(&mut self, packet: Packet, now: Instant) -> Option<Instant> {
        if packet.from == packet.to {
            return Some(now + self.delay);
        }
        let [from, to] = [packet.from, packet.to]
            .map(|node| self.links.get(&node).map(|link| link.impairment).unwrap_or_default());
        let left = match self.links.get_mut(&packet.from) {
            Some(link) => cross(&mut link.outbound_until, from, packet, now)?,
            None => now,
        };
        let lost = self.random.random::<f64>() * 100.0 < from.loss_percent.max(to.loss_percent);
        (!lost).then(|| left + self.delay + from.round_trip.max(to.round_trip) / 2)
    }

    /// When a packet that reaches its receiver's link `now` has crossed it. `None` if it is lost.
    pub fn receive(&mut self, packet: Packet, now: Instant) -> Option<Instant> {
        match self.links.get_mut(&packet.to).filter(|_| packet.from != packet.to) {
            Some(link) => cross(&mut link.inbound_until, link.impairment, packet, now),
            None => Some(now),
        }
    }
}

fn cross(
    busy_until: &mut Instant,
    impairment: Impairment,
    packet: Packet,
    now: Instant,
) -> Option<Instant> {
    let Some(mbit_s) = impairment.mbit_s else { return Some(now) };
    if *busy_until > now + QUEUEING_MAX {
        return None;
    }
    let crossing = Duration::from_secs_f64(packet.bytes as f64 * 8.0 / (mbit_s * 1e6));
    *busy_until = now.max(*busy_until) + crossing;
    Some(*busy_until)
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Ipv4Addr = Ipv4Addr::new(127, 16, 1, 1);
    const B: Ipv4Addr = Ipv4Addr::new(127, 16, 1, 2);
    const PACKET: Packet = Packet { from: A, to: B, bytes: 1250 };

    #[test]
    fn a_slow_link_spaces_packets_and_drops_what_overflows_its_queue() {
        let mut shaper = Shaper::new(Duration::ZERO);
        shaper.impair(A, Impairment { mbit_s: Some(1.0), ..Impairment::default() });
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
    fn two_impaired_ends_do_not_add_up() {
        let mut shaper = Shaper::new(Duration::ZERO);
        let round_trip = Duration::from_millis(200);
        for node in [A, B] {
            shaper.impair(node, Impairment { mbit_s: None, loss_percent: 5.0, round_trip });
        }
        let now = Instant::now();
        let arrivals: Vec<_> = (0..100_000).filter_map(|_| shaper.send(PACKET, now)).collect();
        assert!((94_700..95_300).contains(&arrivals.len()), "{}", arrivals.len());
        assert!(arrivals.iter().all(|&at| at == now + round_trip / 2));
    }
}
