//! Each channel's goodbye, sealed in advance so that it can be sent when the keys are gone, or the daemon is.
//!
//! When a daemon is killed, the kernel closes its TCP connections, and its peers know at once. Nothing does
//! that for datagrams, so a crash would take as long to notice as a loss of power. A second process
//! therefore waits for the daemon's end and sends a goodbye of its own kind, the *will*.
//!
//! A node that merely has no more use for a channel says so by a third kind, the *release*. The peer answers
//! with its goodbye, and then both know the pair's next epoch.

use std::io;
use std::net::{IpAddr, SocketAddr};

use driftline_core::NodeId;
use driftline_mesh::Epoch;
use rustc_hash::FxHashMap;
use subtle::ConstantTimeEq;

use super::header::ChannelId;
use crate::sys::LastDatagrams;

/// Of closed channels, the goodbyes of between this many and twice as many are kept.
const CLOSED_MAX: usize = 512;

/// What a will holds, and a release. No packet of the transport is as short.
pub(super) const WILL: &[u8] = &[0];
pub(super) const RELEASE: &[u8] = &[1];

/// Its receiver, and the datagram.
pub(super) type Goodbye = (SocketAddr, Box<[u8]>);

/// A release that has yet to be answered.
pub(super) struct Release {
    pub peer: NodeId,
    pub epoch: Epoch,
    pub answer: Box<[u8]>,
}

type Closed = (Goodbye, Option<Box<Release>>);

pub(super) struct Goodbyes {
    wills: LastDatagrams,
    /// The newer and the older.
    closed: [FxHashMap<u64, Closed>; 2],
}

impl Goodbyes {
    /// The wills of the open channels are sent from `ip` when this is dropped, or the daemon dies.
    pub fn start(ip: IpAddr) -> io::Result<Self> {
        Ok(Self { wills: LastDatagrams::start(ip)?, closed: Default::default() })
    }

    pub fn on_opened(&mut self, channel: ChannelId, will: Goodbye) {
        self.wills.table().insert(channel.0, will);
    }

    pub fn on_closed(&mut self, channel: ChannelId, goodbye: Goodbye, release: Option<Release>) {
        if self.closed[0].len() >= CLOSED_MAX {
            self.closed[1] = std::mem::take(&mut self.closed[0]);
        }
        self.wills.table().remove(&channel.0);
        self.closed[0].insert(channel.0, (goodbye, release.map(Box::new)));
    }

    pub fn of_closed(&self, channel: ChannelId) -> Option<&Goodbye> {
        self.closed.iter().find_map(|table| Some(&table.get(&channel.0)?.0))
    }

    /// The release that this datagram of a closed channel answers, once.
    pub fn take_answered(&mut self, channel: ChannelId, datagram: &[u8]) -> Option<Box<Release>> {
        let (_, release) = self.closed.iter_mut().find_map(|table| table.get_mut(&channel.0))?;
        release.take_if(|it| it.answer.ct_eq(datagram).into())
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};
    use std::os::unix::process::{CommandExt, ExitStatusExt};
    use std::process::Command;
    use std::time::Duration;

    use rustix::process::{Signal, kill_current_process_group};

    use super::*;

    /// Opens channels 1 and 2 to the peer, and closes the first.
    fn two_channels(to: SocketAddr) -> Goodbyes {
        let mut goodbyes = Goodbyes::start(to.ip()).unwrap();
        for id in [1, 2] {
            goodbyes.on_opened(ChannelId(id.into()), (to, [id].into()));
        }
        goodbyes.on_closed(ChannelId(1), (to, [0].into()), None);
        goodbyes
    }

    fn hears_only_the_open_one(end: impl FnOnce(SocketAddr)) {
        let (peer, mut heard) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap(), [0]);
        peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        end(peer.local_addr().unwrap());
        peer.recv(&mut heard).unwrap();
        assert_eq!(heard, [2]);
        peer.set_nonblocking(true).unwrap();
        assert!(peer.recv(&mut heard).is_err());
    }

    #[test]
    fn a_node_that_stops_says_goodbye_and_remembers_those_of_closed_channels() {
        hears_only_the_open_one(|peer| {
            let goodbyes = two_channels(peer);
            assert_eq!([1, 2].map(|id| goodbyes.of_closed(ChannelId(id)).is_some()), [true, false]);
        });
    }

    /// The test runs itself once more, as the node.
    #[test]
    fn a_node_that_is_killed_with_its_whole_group_says_goodbye() {
        if let Ok(peer) = std::env::var("GOODBYES_PEER") {
            let _goodbyes = two_channels(peer.parse().unwrap());
            kill_current_process_group(Signal::KILL).unwrap();
        }
        hears_only_the_open_one(|peer| {
            let mut node = Command::new(std::env::current_exe().unwrap());
            node.arg("a_node_that_is_killed_with_its_whole_group").process_group(0);
            let ended = node.env("GOODBYES_PEER", peer.to_string()).output().unwrap();
            assert_eq!(ended.status.signal(), Some(libc::SIGKILL));
        });
    }
}
