//! Cuts between nodes, as the kernel's packet filter sees them.
//!
//! The rules never change; a cut only adds elements to their sets, in one atomic batch that grows
//! with its victims and not with the cluster. Packets are dropped as they arrive. Dropping them as
//! they leave would fail the sender's system call, which no broken cable does.

use std::collections::BTreeMap;

use super::netlink::{Change, Element, Netlink};
use super::nft;
use crate::block::Block;
use crate::error::{ClusterError, Doing};

const TABLE: &str = "driftline";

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
    pub(super) fn install(block: &Block) -> Result<Self, ClusterError> {
        let cluster = block.cidr();
        nft(&format!(
            "table ip {TABLE} {{
                 set severed {{ type ipv4_addr . ipv4_addr; }}
                 map side {{ type ipv4_addr : mark; }}
                 set together {{ type mark . ipv4_addr; }}
                 set mute {{ type ipv4_addr; }}
                 set deaf {{ type ipv4_addr; }}
                 chain arriving {{
                     type filter hook prerouting priority 0;
                     ip saddr . ip daddr @severed drop
                     meta mark set ip saddr map @side meta mark . ip daddr @together accept
                     ip saddr @mute ip daddr {cluster} drop
                     ip daddr @deaf ip saddr {cluster} drop
                 }}
             }}"
        ))?;
        let netlink = Netlink::open(TABLE).doing("reach the packet filter")?;
        Ok(Self { netlink, needed: BTreeMap::new() })
    }

    pub fn cut(&mut self, cut: &Cut, block: &Block) -> Result<(), ClusterError> {
        let mut elements = elements(cut, block);
        for element in &elements {
            *self.needed.entry(element.clone()).or_default() += 1;
        }
        elements.retain(|element| self.needed[element] == 1);
        self.netlink.apply(Change::Add, &elements).doing("start dropping packets")
    }

    pub fn heal(&mut self, cut: &Cut, block: &Block) -> Result<(), ClusterError> {
        let mut elements = elements(cut, block);
        elements.retain(|element| {
            self.needed.get_mut(element).is_some_and(|cuts| {
                *cuts -= 1;
                *cuts == 0
            })
        });
        self.needed.retain(|_, cuts| *cuts > 0);
        self.netlink.apply(Change::Delete, &elements).doing("stop dropping packets")
    }
}

fn elements(cut: &Cut, block: &Block) -> Vec<Element> {
    let member = |set, key: &[[u8; 4]]| Element { set, key: key.concat(), value: None };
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
    use std::net::{Ipv4Addr, UdpSocket};
    use std::time::Duration;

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
        let mut filter = network.furnish(&block).unwrap();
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
            filter.cut(&cut, &block).unwrap();
            assert_eq!(losses(&block), expected, "{cut:?}");
            filter.heal(&cut, &block).unwrap();
            assert_eq!(losses(&block), "", "{cut:?} healed");
        }

        filter.cut(&between(0, 1, false), &block).unwrap();
        filter.cut(&between(1, 0, true), &block).unwrap();
        filter.heal(&between(0, 1, false), &block).unwrap();
        assert_eq!(losses(&block), "1>0", "healing one cut leaves another of the same pair");
    }
}
