//! One TLS connection to another node, as a carrier of frames.

use std::io;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;

use super::fault::Fault;
use super::pieces::{Deliver, Reassembly};
use super::session::{Received, Scratch, Session, TURN_BYTES, Tls};

/// Signs of life do not prove that the link works, so what it sends has a deadline of its own.
const UNACKNOWLEDGED_FOR_MAX: Duration = Duration::from_secs(4);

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
        Ok(Self { session: Session::new(socket, tls), reassembly: Reassembly::default() })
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
