//! The names of nodes, and of the links between them.

use serde::{Deserialize, Serialize};

/// One run of one daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// How often two nodes have started afresh. Each side adopts the highest that it hears of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch {
    /// Rises when either node gives the other up.
    pub session: u32,
    /// Rises when a link of this session ends. An epoch has one link at most.
    pub link: u32,
}

impl Epoch {
    pub(crate) fn next_link(self) -> Self {
        Self { link: self.link.saturating_add(1), ..self }
    }

    pub(crate) fn next_session(self) -> Self {
        Self { session: self.session.saturating_add(1), link: 0 }
    }
}
