//! Cuts between nodes, as the kernel's packet filter sees them.
//!
//! The rules never change; a cut only adds elements to their sets, in one atomic batch that grows
//! with its victims and not with the cluster. Packets are dropped as they arrive. Dropping them as
//! they leave would fail the sender's system call, which no broken cable does.

use std::collections::BTreeMap;

use driftline_cluster::{Block, Doing};

use super::netlink::{Change, Element, Netlink};
use super::nft;
use crate::error::FaultError;

const TABLE: &str = "driftline";
/// The smallest IP packet that a wrong MTU loses. Links shrink their packets to about 1,100 bytes
/// when larger ones vanish, so a higher limit would cut nothing.
pub const LARGE_PACKET_BYTES_MIN: usize = 1001;

/// Which packets a cut loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    All,
    /// All that a link could use: TCP, the datagrams of links, and the large ones that test a path for
    /// them. Heartbeats pass.
    Links,
    /// Those of `LARGE_PACKET_BYTES_MIN` or more, as under a wrong MTU that nothing reports.
    Large,
}

/// A silent loss of traffic between nodes. With `one_way`, only what victims send is lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cut {
    /// The victims reach only each other. No node may be a victim of two of these at once.
    Apart {
        victims: Vec<usize>,
        one_way: bool,
    },
    Between {
        victim: usize,
        other: usize,
        one_way: bool,
    },
}

pub(crate) struct Filter {
    netlink: Netlink,
    /// How many cuts need each element: two may sever the same pair.
    needed: BTreeMap<Element, usize>,
}

impl Filter {
    pub(super) fn install(block: &Block) -> Result<Self, FaultError> {
        let kinds = [Traffic::All, Traffic::Links, Traffic::Large];
        let rules = kinds.map(|traffic| rules(traffic, &block.cidr())).concat();
        nft(&format!("table ip {TABLE} {{\n{rules}}}"))?;
        let netlink = Netlink::open(TABLE).doing("reach the packet filter")?;
        Ok(Self { netlink, needed: BTreeMap::new() })
    }

    pub fn cut(&mut self, cut: &Cut, traffic: Traffic, block: &Block) -> Result<(), FaultError> {
        let mut elements = elements(cut, traffic, block);
        for element in &elements {
            *self.needed.entry(element.clone()).or_default() += 1;
        }
        elements.retain(|element| self.needed[element] == 1);
        Ok(self.netlink.apply(Change::Add, &elements).doing("start dropping packets")?)
    }

    pub fn heal(&mut self, cut: &Cut, traffic: Traffic, block: &Block) -> Result<(), FaultError> {
        let mut elements = elements(cut, traffic, block);
        elements.retain(|element| {
            self.needed.get_mut(element).is_some_and(|cuts| {
                *cuts -= 1;
                *cuts == 0
            })
        });
        self.needed.retain(|_, cuts| *cuts > 0);
        Ok(self.netlink.apply(Change::Delete, &elements).doing("stop dropping packets")?)
    }
}

/// A chain, and the sets that it looks in, for the cuts of one kind of traffic.
fn rules(traffic: Traffic, cluster: &str) -> String {
    let spared = match traffic {
        Traffic::All => String::new(),
        // The datagrams of links have the first bit of their payload set.
        Traffic::Links => format!(
            "meta l4proto udp @th,64,8 < 0x80 meta length < {LARGE_PACKET_BYTES_MIN} accept"
        ),
        Traffic::Large => format!("meta length < {LARGE_PACKET_BYTES_MIN} accept"),
    };
    format!(
        "set severed{traffic:?} {{ type ipv4_addr . ipv4_addr; }}
         map side{traffic:?} {{ type ipv4_addr : mark; }}
         set together{traffic:?} {{ type mark . ipv4_addr; }}
         set mute{traffic:?} {{ type ipv4_addr; }}
         set deaf{traffic:?} {{ type ipv4_addr; }}
         chain arriving{traffic:?} {{
             type filter hook prerouting priority 0;
             {spared}
             ip saddr . ip daddr @severed{traffic:?} drop
             meta mark set ip saddr map @side{traffic:?} \
                 meta mark . ip daddr @together{traffic:?} accept
             ip saddr @mute{traffic:?} ip daddr {cluster} drop
             ip daddr @deaf{traffic:?} ip saddr {cluster} drop
         }}\n"
    )
}

fn elements(cut: &Cut, traffic: Traffic, block: &Block) -> Vec<Element> {
    let member = |set: &str, key: &[[u8; 4]]| Element {
        set: format!("{set}{traffic:?}"),
        key: key.concat(),
        value: None,
    };
    let address = |node| block.node(node).octets();
    let mut elements = Vec::new();
    match *cut {
        Cut::Apart { ref victims, one_way } => {
            for &victim in victims {
                // Any victim's address serves as the side's number, for it is on no other side.
                let (side, victim) = (address(victims[0]), address(victim));
                elements.push(Element { value: Some(side), ..member("side", &[victim]) });
                elements.push(member("together", &[side, victim]));
                elements.push(member("mute", &[victim]));
                elements.extend((!one_way).then(|| member("deaf", &[victim])));
            }
        }
        Cut::Between { victim, other, one_way } => {
            let (victim, other) = (address(victim), address(other));
            elements.push(member("severed", &[victim, other]));
            elements.extend((!one_way).then(|| member("severed", &[other, victim])));
        }
    }
    elements.sort();
    elements
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, UdpSocket};
    use std::time::Duration;

    use rustix::net::sockopt::Timeout;
    use rustix::net::{self, AddressFamily, SocketType};

    use super::*;
    use crate::network::Network;

    const NODES: usize = 4;

    /// Who cannot be heard by whom, as `from>to`. The last party is a client outside the cluster.
    fn losses(block: &Block) -> String {
        let addresses = (0..NODES).map(|i| block.node(i)).chain([Ipv4Addr::LOCALHOST]);
        let sockets: Vec<_> = addresses.map(|ip| UdpSocket::bind((ip, 0)).unwrap()).collect();
        let mut lost = Vec::new();
        for (to, receiver) in sockets.iter().enumerate() {
            for (from, sender) in sockets.iter().enumerate() {
                let sent = sender.send_to(&[from as u8], receiver.local_addr().unwrap());
                sent.expect("a drop is silent");
            }
            receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
            let (mut heard, mut from) = (Vec::new(), [0]);
            while heard.len() < sockets.len() && receiver.recv(&mut from).is_ok() {
                heard.push(usize::from(from[0]));
            }
            lost.extend((0..=NODES).filter(|i| !heard.contains(i)).map(|i| format!("{i}>{to}")));
        }
        lost.sort();
        lost.join(" ")
    }

    #[test]
    fn each_cut_loses_exactly_its_packets_until_healed() {
        let network = Network::enter(Duration::ZERO).unwrap();
        let block = Block::claim(7400).unwrap();
        let mut filter = network.furnish(&block).unwrap().filter.into_inner().unwrap();
        let apart = |victims: &[usize], one_way| Cut::Apart { victims: victims.into(), one_way };
        let between = |victim, other, one_way| Cut::Between { victim, other, one_way };
        for (cut, expected) in [
            (apart(&[1], false), "0>1 1>0 1>2 1>3 2>1 3>1"),
            (apart(&[1], true), "1>0 1>2 1>3"),
            (apart(&[0, 3], false), "0>1 0>2 1>0 1>3 2>0 2>3 3>1 3>2"),
            (apart(&[0, 3], true), "0>1 0>2 3>1 3>2"),
            (between(2, 0, false), "0>2 2>0"),
            (between(2, 0, true), "2>0"),
        ] {
            filter.cut(&cut, Traffic::All, &block).unwrap();
            assert_eq!(losses(&block), expected, "{cut:?}");
            filter.heal(&cut, Traffic::All, &block).unwrap();
            assert_eq!(losses(&block), "", "{cut:?} healed");
        }

        filter.cut(&between(0, 1, false), Traffic::All, &block).unwrap();
        filter.cut(&between(1, 0, true), Traffic::All, &block).unwrap();
        filter.heal(&between(0, 1, false), Traffic::All, &block).unwrap();
        assert_eq!(losses(&block), "1>0", "healing one cut leaves another of the same pair");
    }

    #[test]
    fn a_cut_of_some_traffic_spares_the_rest() {
        let network = Network::enter(Duration::ZERO).unwrap();
        let block = Block::claim(7400).unwrap();
        let mut filter = network.furnish(&block).unwrap().filter.into_inner().unwrap();
        let [a, b] = [0, 1].map(|node| UdpSocket::bind((block.node(node), 0)).unwrap());
        let listener = TcpListener::bind((block.node(1), 0)).unwrap();
        let patience = Duration::from_millis(200);
        b.set_read_timeout(Some(patience)).unwrap();
        let passes = |packet_bytes: usize, byte| {
            let payload = vec![byte; packet_bytes - 28];
            a.send_to(&payload, b.local_addr().unwrap()).unwrap();
            b.recv(&mut [0]).is_ok()
        };
        let connects = || {
            let socket = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            net::bind(&socket, &SocketAddrV4::new(block.node(0), 0)).unwrap();
            net::sockopt::set_socket_timeout(&socket, Timeout::Send, Some(patience)).unwrap();
            net::connect(&socket, &listener.local_addr().unwrap()).is_ok()
        };
        let large = LARGE_PACKET_BYTES_MIN;
        let between = Cut::Between { victim: 0, other: 1, one_way: false };
        for cut in [between, Cut::Apart { victims: vec![1], one_way: false }] {
            for (traffic, expected) in [
                (Traffic::Links, [true, false, false, false]),
                (Traffic::Large, [true, true, false, true]),
            ] {
                filter.cut(&cut, traffic, &block).unwrap();
                let passed =
                    [passes(large - 1, 0), passes(large - 1, 0xd0), passes(large, 0), connects()];
                assert_eq!(passed, expected, "{traffic:?} {cut:?}");
                filter.heal(&cut, traffic, &block).unwrap();
                assert!(passes(large, 0xd0) && connects(), "{traffic:?} {cut:?} healed");
            }
        }
    }
}
