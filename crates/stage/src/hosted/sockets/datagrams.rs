//! A program's UDP, which goes out from whichever node runs it, and does not move.
//!
//! A stage that has a UDP socket stays where it is, so nothing here has to be carried. That is what
//! lets it resolve names: the resolver's socket is open only for a moment.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};

use driftline_node::program::Context;
use socket2::Type;

use super::device::Device;
use crate::network::Ends;

/// Past this, the one that has sent nothing for longest is closed.
const SOCKETS_MAX: usize = 16;
const DATAGRAM_BYTES_MAX: usize = 64 << 10;
const RECEIVES_MAX: usize = 64;

/// A socket of the node's for each address from which the program has sent.
#[derive(Default)]
pub(super) struct Datagrams(VecDeque<(SocketAddr, UdpSocket)>);

impl Datagrams {
    pub fn send(&mut self, cx: &mut Context, ends: Ends, data: &[u8]) -> io::Result<()> {
        let known = self.0.iter().position(|(from, _)| *from == ends.program);
        let entry = match known.and_then(|index| self.0.remove(index)) {
            Some(entry) => entry,
            None => {
                let socket = cx.socket_for(ends.peer, Type::DGRAM)?;
                cx.watch(&socket)?;
                cx.watch_for(&socket, false)?;
                (ends.program, socket.into())
            }
        };
        let sent = entry.1.send_to(data, ends.peer);
        self.0.truncate(SOCKETS_MAX - 1);
        self.0.push_front(entry);
        sent.map(drop)
    }

    /// Says whether more may be waiting.
    pub fn receive(&self, device: &Device) -> bool {
        let mut buffer = vec![0; if self.0.is_empty() { 0 } else { DATAGRAM_BYTES_MAX }];
        let mut count = 0;
        for &(program, ref socket) in &self.0 {
            while count < RECEIVES_MAX
                && let Ok((size, peer)) = socket.recv_from(&mut buffer)
            {
                device.send_datagram(Ends { program, peer }, &buffer[..size]);
                count += 1;
            }
        }
        count == RECEIVES_MAX
    }
}
