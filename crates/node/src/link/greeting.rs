//! The first frame in each direction, which decides whether a connection becomes the link.
//!
//! It starts with the protocol's version, which is all that different releases need agree on.

use driftline_arbiter::Entry;
use driftline_core::{NodeId, PROTOCOL_VERSION};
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
            into.extend(PROTOCOL_VERSION.to_le_bytes());
            postcard::to_io(self, into).expect("a greeting can be encoded");
        });
        piece
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Fault> {
        let malformed = || Fault::Malformed("a malformed greeting");
        let (version, body) = frame.split_first_chunk().ok_or_else(malformed)?;
        match u32::from_le_bytes(*version) {
            PROTOCOL_VERSION => postcard::from_bytes(body).map_err(|_| malformed()),
            other => Err(Fault::Version(other)),
        }
    }
}
