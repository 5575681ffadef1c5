//! One TLS connection to another node, as a carrier of frames.

use std::io;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;

use super::fault::Fault;
use super::pieces::{Deliver, Reassembly};
use super::session::{Received, Scratch, Session, TURN_BYTES, Tls};
use crate::sys;

/// Signs of life do not prove that the link works, so what it sends has a deadline of its own.
const UNACKNOWLEDGED_FOR_MAX: Duration = Duration::from_secs(4);
/// TCP retries after 0.2, 0.6, 1.4 and 3 s, so it would stretch a cut that must be harmless to twice
/// its length. After the second retry we dial afresh instead.
pub(super) const RETRIES_MAX: u8 = 2;

pub(super) struct Connection {
    pub session: Session,
    pub reassembly: Reassembly,
}

impl Connection {
    pub fn new(socket: TcpStream, tls: Tls) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let options = SockRef::from(&socket);
        options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_FOR_MAX))?;
        // What the kernel has taken can no longer be overtaken by a small frame.
        options.set_tcp_notsent_lowat(TURN_BYTES as u32)?;
        // Left to itself it grows to megabytes, which is seconds' worth to a starved receiver.
        options.set_recv_buffer_size(2 * TURN_BYTES)?;
        Ok(Self { session: Session::new(socket, tls), reassembly: Reassembly::default() })
    }

    /// Costs a system call only if something was written since everything was last acknowledged.
    pub fn unanswered_retries(&mut self) -> u8 {
        let Session { socket, in_flight, .. } = &mut self.session;
        *in_flight = *in_flight && sys::unacknowledged_bytes(socket).is_ok_and(|bytes| bytes > 0);
        if *in_flight { sys::unanswered_retries(socket) } else { 0 }
    }

    /// Reads once, and delivers each frame that is then whole.
    pub fn receive(
        &mut self,
        scratch: &mut Scratch,
        deliver: &mut Deliver,
    ) -> Result<Received, Fault> {
        self.session.receive(scratch, &mut |plain| self.reassembly.feed(plain, deliver))
    }
}
