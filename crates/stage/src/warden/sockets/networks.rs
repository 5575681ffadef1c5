//! The empty networks in which the `factory` makes its sockets.

use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::{fs, io};

use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::netlink::Routing;

/// With larger packets, a program that has chosen a small buffer would wait for timers.
const PACKET_BYTES: u32 = 4096;
const SETTINGS: [(&str, &str); 5] = [
    // No packet is ever late, so no port need rest.
    ("ipv4/tcp_max_tw_buckets", "0"),
    ("ipv4/tcp_slow_start_after_idle", "0"),
    ("ipv4/tcp_no_metrics_save", "1"),
    // What is in these buffers is copied at each move.
    ("ipv4/tcp_rmem", "4096 262144 262144"),
    ("ipv4/tcp_wmem", "4096 131072 131072"),
];

/// Those that have been made ahead, and are still unused. Making one in a freeze would add milliseconds to that.
#[derive(Default)]
pub(super) struct Networks(Vec<OwnedFd>);

impl Networks {
    pub fn make_ahead(&mut self, count: usize) -> io::Result<()> {
        for _ in 0..count {
            enter_new_network()?;
            self.0.push(current_network()?);
        }
        Ok(())
    }

    pub fn enter_new(&mut self) -> io::Result<()> {
        let Some(network) = self.0.pop() else { return enter_new_network() };
        Ok(move_into_link_name_space(network.as_fd(), None)?)
    }
}

fn current_network() -> io::Result<OwnedFd> {
    let socket = UnixDatagram::unbound()?;
    // SAFETY: the request takes no argument.
    match unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCGSKNS) } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: the descriptor is new.
        number => Ok(unsafe { OwnedFd::from_raw_fd(number) }),
    }
}

fn enter_new_network() -> io::Result<()> {
    let set = |name, value| fs::write(format!("/proc/sys/net/{name}"), value);
    let enter = || {
        // SAFETY: this flag leaves the table of descriptors alone.
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        SETTINGS.into_iter().try_for_each(|(name, value)| set(name, value))?;
        let routing = Routing::open()?;
        routing.bring_up_loopback(PACKET_BYTES)?;
        if set("ipv6/ip_nonlocal_bind", "1").is_ok() {
            routing.own_all(libc::AF_INET6).ok();
        }
        routing.own_all(libc::AF_INET)
    };
    enter().map_err(|it| io::Error::other(format!("cannot make a network namespace: {it}")))
}
