//! A network namespace of our own, in which packets may be dropped and delayed.
//!
//! Only `Network::enter` makes a `Network`, and everything that touches a filter, a route or a
//! device needs one. So nothing here can reach the machine's real network.

mod filter;
mod netlink;
mod shaping;
mod tap;

use std::fs;
use std::io::{self, Write};
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use driftline_cluster::Block;
use rustix::thread::UnshareFlags;

use self::filter::Filter;
pub use self::filter::{Cut, LARGE_PACKET_BYTES_MIN, Traffic};
pub use self::shaping::Impairment;
pub(crate) use self::shaping::QUEUEING_USUAL;
use self::shaping::Shaper;
use crate::error::FaultError;
use crate::lock;

const ETHERNET_MTU: usize = 1500;

/// Proof that the calling thread, and all that it starts later, are in a private network.
#[derive(Debug)]
pub struct Network {
    delay: Duration,
    impairable: bool,
}

/// The means to harm one cluster's traffic.
pub(crate) struct Wiring {
    pub filter: Mutex<Filter>,
    /// `None` unless the network is impairable.
    shaper: Option<Arc<Mutex<Shaper>>>,
}

impl Network {
    /// Leaves the machine's network for good. Packets between nodes will take `delay` each way.
    ///
    /// Threads that already run stay outside, and without root there must be none.
    pub fn enter(delay: Duration) -> Result<Self, FaultError> {
        unshare(UnshareFlags::NEWNET)
            .or_else(|_| unshare_as_pretend_root())
            .map_err(FaultError::NoPrivilege)?;
        ip("link set lo up")?;
        Ok(Self { delay, impairable: false })
    }

    /// Lets `Cluster::impair` work. Packets then have Ethernet's size, so that a rate and a loss
    /// mean what they do on real networks, and all pass through threads of ours, which costs CPU.
    pub fn impairable(self) -> Self {
        Self { impairable: true, ..self }
    }

    pub(crate) fn furnish(&self, block: &Block) -> Result<Wiring, FaultError> {
        let shaper = Arc::new(Mutex::new(Shaper::new(self.delay)));
        if self.impairable {
            tap::start(block, ETHERNET_MTU, &shaper)?;
        } else if !self.delay.is_zero() {
            tap::start(block, tap::MTU_MAX, &shaper)?;
        }
        let filter = Mutex::new(Filter::install(block)?);
        Ok(Wiring { filter, shaper: self.impairable.then_some(shaper) })
    }
}

impl Wiring {
    pub fn impair(
        &self,
        nodes: &[Ipv4Addr],
        impairment: Impairment,
        queueing_max: Duration,
    ) -> Result<(), FaultError> {
        lock(self.shaper.as_ref().ok_or(FaultError::NoNetwork)?).impair(
            nodes,
            impairment,
            queueing_max,
        );
        Ok(())
    }
}

fn unshare(flags: UnshareFlags) -> io::Result<()> {
    // SAFETY: only `UnshareFlags::FILES` can invalidate descriptors, and no caller passes it.
    Ok(unsafe { rustix::thread::unshare_unsafe(flags) }?)
}

/// In a user namespace we may rule a network without having any power outside it.
fn unshare_as_pretend_root() -> io::Result<()> {
    let (user, group) = (rustix::process::geteuid(), rustix::process::getegid());
    unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNET)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
    fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))
}

fn ip(script: &str) -> Result<(), FaultError> {
    feed("ip", "iproute2", &["-batch", "-"], script)
}

fn nft(script: &str) -> Result<(), FaultError> {
    feed("nft", "nftables", &["--file", "-"], script)
}

fn feed(
    tool: &'static str,
    package: &'static str,
    args: &[&str],
    script: &str,
) -> Result<(), FaultError> {
    let run = || {
        // An ordinary user's PATH lacks the administrator's directories.
        let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
        let mut command = Command::new(tool);
        command.args(args).env("PATH", path).stdin(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        writeln!(child.stdin.take().expect("it is piped"), "{script}")?;
        child.wait_with_output()
    };
    let why = match run() {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => String::from_utf8_lossy(&output.stderr).trim().to_owned(),
        Err(error) => error.to_string(),
    };
    Err(FaultError::Tool { tool, package, why })
}
