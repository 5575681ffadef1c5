//! Everything that the harness and the agents say to each other. None of it names a program or a path.

use std::net::SocketAddr;

use driftline_cluster::Span;
use driftline_history::Nanos;
use driftline_node::control::Request;
use driftline_pki::Credentials;
use serde::{Deserialize, Serialize};

use crate::overload::Overload;
use crate::process;

/// The first message on each connection, from the harness.
#[derive(Serialize, Deserialize)]
pub enum Hello {
    /// Starts the machine's nodes. The agent sends `Tidings` until the harness says `Finish`.
    Run(Setup),
    /// Joins this connection to a node: `Request`s go there, and `Incoming`s come back.
    Node { key: Key, node: u32 },
}

/// Random for each run. Whoever shows it has had it over TLS.
pub type Key = u128;

#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    pub key: Key,
    pub machines: Vec<SocketAddr>,
    pub machine: usize,
    pub nodes: usize,
    pub give_up: std::time::Duration,
    /// Where the harness answers probes, at the address from which this came.
    pub probe_port: u16,
    /// The authority's certificate, a certificate and its key, made for this run alone.
    pub credentials: Vec<[String; 3]>,
    /// If the machine was in this run before: how much the harness has of each of its files.
    pub resumed: Option<Vec<(String, u64)>>,
}

#[derive(Serialize, Deserialize)]
pub struct Finish;

#[derive(Debug, Serialize, Deserialize)]
pub enum Tidings {
    /// Comes first. `intact` if the records from before a restart are all still there.
    Welcome {
        intact: bool,
        mtu: u32,
    },
    /// More of one file of the history.
    Records {
        name: String,
        bytes: Vec<u8>,
    },
    /// Everything that was recorded before this time has been sent.
    Sent(Nanos),
    Ready,
    Probed(Notes),
    Used(Used),
    Overloaded(Vec<Overload>),
    Crashed(String),
    /// Comes last, if the agent gave up.
    Failed(String),
    /// Comes last otherwise.
    Finished,
}

/// What the probes have shown since the last notes. Times are on the harness's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    /// For each few seconds: by how much this machine's corrected clock may have been off.
    pub errors: Vec<Nanos>,
    /// The shortest time that any probe seemed to take, either way.
    pub least_transit: Option<i64>,
    /// To other machines: when each ended, and how long it took.
    pub round_trips: Vec<(Nanos, Nanos)>,
    pub silences: Vec<Silence>,
    pub offset: i64,
    pub drift: f64,
}

/// Nothing that `peer` sent after `from` arrived before `to`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Silence {
    pub peer: usize,
    pub from: Nanos,
    pub to: Nanos,
}

/// The CPU counts from the agent's start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Used {
    pub at: Nanos,
    pub cpu: Nanos,
    pub memory_bytes: u64,
    pub agent_cpu: Nanos,
}

/// A datagram, which its receiver sends back with `answered` filled in, if that is `wanted`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Probe {
    pub key: Key,
    pub from: usize,
    /// A machine's number, or `None` for the harness.
    pub to: Option<usize>,
    /// On the sender's own clock.
    pub sent_raw: Nanos,
    pub sent: Nanos,
    pub wanted: bool,
    pub answered: Option<Nanos>,
}

impl Setup {
    pub fn span(&self) -> Span {
        Span { machines: self.machines.clone(), nodes: self.nodes, give_up: self.give_up }
    }

    pub fn credentials(&self) -> Vec<Credentials> {
        let each = self.credentials.iter().cloned();
        each.map(|[ca_pem, certificate_pem, key_pem]| Credentials {
            ca_pem,
            certificate_pem,
            key_pem,
        })
        .collect()
    }
}

/// Whether the harness has any use for `request`. An agent passes on no other.
pub fn is_the_benchs_own(request: &Request) -> bool {
    match request {
        Request::Launch(launch) => process::KINDS.contains(&launch.kind.as_str()),
        other => matches!(
            other,
            Request::Subscribe
                | Request::Info
                | Request::Usage
                | Request::Message { .. }
                | Request::Move { .. }
                | Request::OpenInboundDoor { .. }
        ),
    }
}

#[cfg(test)]
mod tests {
    use driftline_node::program::Launch;

    use super::*;

    #[test]
    fn only_simulated_processes_may_be_launched() {
        let launch = |kind: &str| {
            let (kind, command) = (kind.to_owned(), "sh".to_owned());
            Request::Launch(Launch { kind, command, arguments: Default::default() })
        };
        assert!(is_the_benchs_own(&launch("simulated")));
        assert!(!is_the_benchs_own(&launch("stage")));
        assert!(!is_the_benchs_own(&Request::OpenOutboundDoor {
            name: "out".to_owned(),
            allow: Vec::new()
        }));
    }
}
