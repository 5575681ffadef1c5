//! The servers that an outbound door may reach.
//!
//! A door's connections come from the node, so services that trust their own machine would trust the
//! door's callers. A wide network in the list therefore does not include that machine.

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// An address or a network, with a port, a range of ports, or any: `10.0.0.5:5432`,
/// `10.1.0.0/16:8000-8099`, `fd00::/8`, `[fd00::/8]:443`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    network: IpNet,
    ports: RangeInclusive<u16>,
}

pub fn allows(list: &[Destination], server: SocketAddr) -> bool {
    let ip = server.ip().to_canonical();
    let mut matching =
        list.iter().filter(|it| it.network.contains(&ip) && it.ports.contains(&server.port()));
    // Only this machine's own addresses can be bound. A user can make binding fail in other ways.
    let is_foreign = |error: io::Error| error.kind() == ErrorKind::AddrNotAvailable;
    let is_own = || is_local(ip) || !UdpSocket::bind((ip, 0)).is_err_and(is_foreign);
    !ip.is_unspecified() && matching.any(|it| it.is_specific() || !is_own())
}

/// Clouds serve a machine's credentials at a link-local address.
fn is_local(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_loopback() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_loopback() || ip.is_unicast_link_local(),
    }
}

impl Destination {
    /// Whether whoever wrote it must have meant any of the machine's own addresses that are in it.
    fn is_specific(&self) -> bool {
        let (first, last) = (self.network.network(), self.network.broadcast());
        first == last || (is_local(first) && is_local(last))
    }
}

impl FromStr for Destination {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let network =
            |text: &str| text.parse().ok().or_else(|| Some(text.parse::<IpAddr>().ok()?.into()));
        let with_ports = || {
            let (place, ports) = text.rsplit_once(':')?;
            let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
            let ports =
                Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty())?;
            Some(Self { network: network(place.trim_matches(['[', ']']))?, ports })
        };
        let whole = network(text).map(|network| Self { network, ports: 0..=u16::MAX });
        whole.or_else(with_ports).ok_or_else(|| {
            "write an address or a network, and perhaps ports, as in 10.1.0.0/16:80-89".to_owned()
        })
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.network, *self.ports.start(), *self.ports.end()) {
            (network, 0, u16::MAX) => write!(f, "{network}"),
            (IpNet::V4(network), first, last) => write!(f, "{network}:{first}-{last}"),
            (IpNet::V6(network), first, last) => write!(f, "[{network}]:{first}-{last}"),
        }
    }
}

impl TryFrom<String> for Destination {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_network_reaches_other_machines_and_no_link_local_address() {
        for (rule, server, is_allowed) in [
            ("0.0.0.0/0", "192.0.2.1:80", true),
            ("0.0.0.0/0", "169.254.169.254:80", false),
            ("169.254.169.254", "169.254.169.254:80", true),
            ("192.0.2.0/24:80-89", "192.0.2.1:89", true),
            ("192.0.2.0/24:80-89", "192.0.2.1:90", false),
            ("[2001:db8::/32]:443", "[2001:db8::1]:443", true),
            ("::/0", "[::ffff:192.0.2.1]:443", false),
            ("::1", "[::1]:22", true),
        ] {
            let rule: Destination = rule.parse().unwrap();
            assert_eq!(rule.to_string().parse(), Ok(rule.clone()));
            assert_eq!(allows(&[rule], server.parse().unwrap()), is_allowed, "{server}");
        }
        assert!("10.0.0.1:90-80".parse::<Destination>().is_err());
    }

    /// It runs itself again in a network namespace that has one port to spare.
    #[test]
    fn the_machines_own_address_is_refused_when_its_ports_have_run_out() {
        const INSIDE: &str = "DRIFTLINE_TEST_HAS_ONE_PORT";
        if std::env::var_os(INSIDE).is_none() {
            let script = "ip link set lo up && ip address add 10.1.0.1/32 dev lo && \
                          echo 40000 40000 >/proc/sys/net/ipv4/ip_local_port_range && exec $0 $1";
            let mut again = std::process::Command::new("unshare");
            again.args(["-rn", "sh", "-c", script]).arg(std::env::current_exe().unwrap());
            let output = again.arg("its_ports_have_run_out").env(INSIDE, "1").output().unwrap();
            assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
            return;
        }
        let _last_port = UdpSocket::bind("0.0.0.0:0").unwrap();
        let list = ["10.1.0.0/16".parse().unwrap()];
        assert!(!allows(&list, "10.1.0.1:80".parse().unwrap()));
        assert!(allows(&list, "10.1.0.2:80".parse().unwrap()));
    }
}
