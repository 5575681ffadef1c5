//! The loopback addresses of one cluster.
//!
//! A cluster has all of `127.B.0.0/16` to itself. Every node then has an address of its own, as on
//! real machines, so a packet filter can tell nodes apart and clusters never compete for a port.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use crate::error::{ClusterError, Doing};

const NODES_PER_ROW: usize = 250;
pub(crate) const NODES_MAX: usize = 250 * NODES_PER_ROW;

/// Leaves alone the low blocks, where other software has its well-known addresses.
const BLOCKS: std::ops::Range<u8> = 16..255;

pub struct Block {
    number: u8,
    /// While this is bound no other cluster takes the block. The kernel frees it however we end.
    _claim: UdpSocket,
}

impl Block {
    pub fn claim(port: u16) -> Result<Self, ClusterError> {
        // Starting at different places keeps a new cluster off a block whose nodes are still dying.
        let first = std::process::id() as usize % BLOCKS.len();
        for number in BLOCKS.cycle().skip(first).take(BLOCKS.len()) {
            let address = |port| SocketAddr::from(([127, number, 0, 1], port));
            // A child that was being started may still have a copy of the last arbiter's socket.
            let is_clear = |claim| TcpListener::bind(address(port + 1)).map(|_| claim);
            match UdpSocket::bind(address(port)).and_then(is_clear) {
                Ok(_claim) => return Ok(Self { number, _claim }),
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                Err(error) => return Err(error).doing(format!("bind loopback port {port}")),
            }
        }
        Err(ClusterError::PortInUse(port))
    }

    pub fn node(&self, index: usize) -> Ipv4Addr {
        let [row, column] = [index / NODES_PER_ROW, index % NODES_PER_ROW].map(|n| n as u8 + 1);
        Ipv4Addr::new(127, self.number, row, column)
    }

    /// For the embedded arbiter, which sits with no node.
    pub fn supervisor(&self) -> Ipv4Addr {
        Ipv4Addr::new(127, self.number, 0, 1)
    }

    pub fn cidr(&self) -> String {
        format!("127.{}.0.0/16", self.number)
    }
}
