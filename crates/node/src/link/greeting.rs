//! The first frame in each direction, which decides whether a connection becomes the link.
//!
//! It starts with the protocol's version, which is all that different releases need agree on.

use driftline_arbiter::Entry;
use driftline_core::NodeId;
use driftline_mesh::Epoch;
use serde::{Deserialize, Serialize};

use super::fault::Fault;
use super::pieces;
use crate::users::Owner;

#[derive(Serialize, Deserialize)]
pub(super) enum Greeting {
    /// From the dialler, which sends nothing more until it is welcomed.
    Hello {
        from: Entry,
        to: NodeId,
        epoch: Epoch,
        relay: Option<NodeId>,
    },
    Welcome,
    /// The hello was meant for an earlier run of this node, or was of another version.
    Stranger,
    /// In place of a hello, from a dialler that wants no link but a tunnel for this user.
    Visit {
        from: Entry,
        to: NodeId,
        user: Owner,
    },
    /// In place of a hello, from a dialler that wants to be put through to `target`.
    Relay {
        from: Entry,
        to: NodeId,
        target: NodeId,
    },
    /// May come before a hello, and is answered in kind. It follows enough padding to fill a packet:
    /// a path that drops only large packets would otherwise pass every handshake and then stall.
    Test,
}

impl Greeting {
    pub fn to_piece(&self) -> Vec<u8> {
        let mut piece = Vec::new();
        pieces::put_whole(&mut piece, |into| {
            driftline_codec::append(self, into).expect("a greeting can be encoded");
        });
        piece
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Fault> {
        driftline_codec::decode(frame).map_err(|error| match error {
            driftline_codec::Error::Mismatch(mismatch) => Fault::Version(mismatch),
            driftline_codec::Error::Malformed(_) => Fault::Malformed("a malformed greeting"),
        })
    }
}
