//! What a node tells systemd, if that started it: that it is ready, and that its loop still turns.
//! Systemd also keeps one descriptor from each run of the daemon for the next.
//!
//! The `sd-notify` crate would block the loop on a full socket, and knows no abstract addresses.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{env, io};

use tracing::warn;

use crate::{passing, sys};

/// So that a few may be late or lost.
const BEATS_A_PERIOD: u32 = 4;
const STORED_NAME: &str = "doors";

pub struct Systemd {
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
        match self.tell(word, &[]) {
            Ok(()) => self.is_told = true,
            Err(error) => warn!("cannot reach systemd: {error}"),
        }
    }

    /// The unit needs `FileDescriptorStoreMax`. Systemd drops the descriptor when the unit stops.
    pub fn store(&self, descriptor: BorrowedFd) {
        let words = format!("FDSTORE=1\nFDNAME={STORED_NAME}\nFDPOLL=0");
        if let Err(error) = self.tell(&words, &[descriptor]) {
            warn!("cannot reach systemd: {error}");
        }
    }

    /// Call it once.
    pub fn take_stored(&self) -> Option<OwnedFd> {
        let is_set = |name, value: &str| env::var(name).is_ok_and(|it| it == value);
        let is_ours = is_set("LISTEN_PID", &std::process::id().to_string());
        let stored =
            (is_ours && is_set("LISTEN_FDNAMES", STORED_NAME)).then(sys::first_inherited)?;
        self.tell(&format!("FDSTOREREMOVE=1\nFDNAME={STORED_NAME}"), &[]).ok();
        rustix::io::fcntl_setfd(&stored, rustix::io::FdFlags::CLOEXEC).ok().map(|()| stored)
    }

    fn tell(&self, word: &str, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let address = match self.socket.strip_prefix('@') {
            Some(name) => SocketAddr::from_abstract_name(name)?,
            None => SocketAddr::from_pathname(&self.socket)?,
        };
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        socket.connect_addr(&address)?;
        passing::send(socket.as_fd(), word.as_bytes(), descriptors)
    }
}
