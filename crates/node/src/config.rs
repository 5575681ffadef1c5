//! What an operator tells a node.

use std::net::SocketAddr;
use std::path::PathBuf;

use driftline_core::NodeId;
use driftline_pki::Credentials;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Config {
    /// The name in the node's certificate.
    pub name: String,
    /// Nodes with the same label fail together.
    pub zone: String,
    /// Where other nodes reach this one, by TCP and by UDP. All its packets leave from this IP
    /// address. Port 0 picks a free port.
    pub listen: SocketAddr,
    /// Where to make the control socket.
    pub control: PathBuf,
    /// The embedded arbiter, or every member.
    pub arbiter: Vec<SocketAddr>,
    pub credentials: Credentials,
    /// Bounds the bytes held for streams. The bounds on links and control clients follow from it.
    pub budget_bytes: u64,
}

impl Config {
    pub const BUDGET_BYTES_DEFAULT: u64 = 256 << 20;
}

/// One run of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    pub address: SocketAddr,
}
