//! Which version of the protocol the cluster speaks.
//!
//! The ledger has it, and members and nodes follow. They need not change at one instant, since each reads
//! both versions. It rises only when an administrator asks, so that until then there is a way back.

use driftline_codec::Version;
use serde::{Deserialize, Serialize};

/// What a node that registers can speak.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// It reads the version before this one too.
    pub newest: u8,
    /// What it has been speaking, if it has been in a roster. That is all that a new generation has to go by.
    pub preferred: u8,
}

impl Offer {
    pub fn ours(returning: bool) -> Self {
        let preferred = if returning { Version::spoken() } else { Version::NEWEST };
        Self { newest: Version::NEWEST.number(), preferred: preferred.number() }
    }

    /// A node may be a release ahead of the member that it calls.
    pub fn within_our_release(self) -> Self {
        let preferred = self.preferred.clamp(Version::OLDEST.number(), Version::NEWEST.number());
        Self { preferred, ..self }
    }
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
