//! Why a connection was given up, or a datagram dropped.

use std::io;

use driftline_core::NodeId;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the other end closed it")]
    Closed,
    #[error("TLS failed ({0}); every node needs a certificate from this cluster's authority")]
    Tls(#[from] rustls::Error),
    #[error("it was not sealed by the node that it claims to be from ({0})")]
    Noise(#[from] snow::Error),
    #[error(transparent)]
    Unendorsed(#[from] driftline_pki::Unendorsed),
    #[error("it is out of date")]
    Stale,
    #[error("it sent {0}")]
    Malformed(&'static str),
    #[error(transparent)]
    Version(driftline_codec::Mismatch),
    #[error("it claims to be `{0}`, but its certificate was issued for another name")]
    Impostor(String),
    #[error("the certificate of `{0}` is no node's")]
    NoNode(String),
    #[error("its certificate has been revoked, or has expired")]
    Revoked,
    #[error("node {0} has ended, and another runs at its address")]
    Restarted(NodeId),
    #[error("it did not finish its handshake in time")]
    Slow,
    #[error("this node relays as many links as it may")]
    RelayFull,
    #[error("it asked to be put through to a node that is not in the roster")]
    NoSuchTarget,
    #[error("it is silent or slow halfway through a huge frame, and others wait for the room")]
    InTheWay,
}

impl Fault {
    /// Whether another try is unlikely to end otherwise.
    pub fn is_lasting(&self) -> bool {
        matches!(self, Self::Restarted(_) | Self::Tls(_) | Self::Revoked | Self::Version(_))
    }

    /// Whether it can happen between healthy nodes of one cluster, as they come and go.
    pub fn is_routine(&self) -> bool {
        matches!(self, Self::Io(_) | Self::Closed | Self::Restarted(_) | Self::Stale)
    }
}
