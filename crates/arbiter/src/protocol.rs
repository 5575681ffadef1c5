//! How nodes and members learn which version of the protocol the cluster speaks.
//!
//! The ledger chooses it. They need not change at one instant, since each reads both versions.

use driftline_codec::Version;
use serde::{Deserialize, Serialize};

use crate::wire::ToArbiter;

/// What a node that registers can speak.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// It reads the version before this one too.
    pub newest: u8,
    /// What it has been speaking, if it has been in a roster.
    pub preferred: u8,
    /// The newest of the member that it has called, which fills this in.
    pub members_newest: u8,
}

impl Offer {
    pub fn ours(returning: bool) -> Self {
        let preferred = if returning { Version::spoken() } else { Version::newest() }.number();
        Self { newest: Version::newest().number(), preferred, members_newest: 0 }
    }

    /// A node may be a release ahead of the member, or behind it.
    pub fn at_this_member(self) -> Self {
        let members_newest = Version::newest().number();
        let preferred = self.preferred.clamp(Version::oldest().number(), members_newest);
        Self { preferred, members_newest, ..self }
    }
}

pub fn raising() -> ToArbiter {
    ToArbiter::RaiseProtocol(Version::newest().number())
}

/// Whether the release whose newest version is `newest` reads `version`.
pub fn reads(newest: u8, version: u8) -> bool {
    matches!(newest.checked_sub(version), Some(0 | 1))
}

/// Has this process write what the ledger says. If it cannot, the next message that it gets fails and says why.
pub fn follow(version: Option<u8>) {
    if let Some(Ok(version)) = version.map(Version::try_from)
        && version.speak()
    {
        tracing::info!("speaks protocol {version}");
    }
}
