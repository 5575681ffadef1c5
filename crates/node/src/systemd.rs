//! What a node tells systemd, if that started it: that it is ready, and that its loop still turns.
//!
//! The `sd-notify` crate would block the loop on a full socket, and knows no abstract addresses.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{env, io};

use tracing::warn;

/// So that a few may be late or lost.
const BEATS_A_PERIOD: u32 = 4;

pub(crate) struct Systemd {
    socket: String,
    /// Whether it has been told that we are ready.
    is_told: bool,
    watchdog: Option<Duration>,
    due: Instant,
}

impl Systemd {
    pub fn find() -> Option<Self> {
        let period = env::var("WATCHDOG_USEC").ok().and_then(|us| us.parse().ok());
        let watchdog = period.map(|us| Duration::from_micros(us) / BEATS_A_PERIOD);
        let socket = env::var("NOTIFY_SOCKET").ok()?;
        Some(Self { socket, is_told: false, watchdog, due: Instant::now() })
    }

    /// For each turn of the loop, which starts once the node has joined its cluster.
    pub fn on_turn(&mut self) {
        let now = Instant::now();
        let word = match self.watchdog {
            _ if now < self.due => return,
            _ if !self.is_told => "READY=1",
            Some(_) => "WATCHDOG=1",
            None => return,
        };
        self.due = now + self.watchdog.unwrap_or(Duration::from_secs(1));
        match self.tell(word) {
            Ok(()) => self.is_told = true,
            Err(error) => warn!("cannot reach systemd: {error}"),
        }
    }

    fn tell(&self, word: &str) -> io::Result<()> {
        let address = match self.socket.strip_prefix('@') {
            Some(name) => SocketAddr::from_abstract_name(name)?,
            None => SocketAddr::from_pathname(&self.socket)?,
        };
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        socket.send_to_addr(word.as_bytes(), &address).map(drop)
    }
}
