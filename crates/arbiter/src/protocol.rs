//! Which version of the protocol the cluster speaks.
//!
//! A member speaks the newest that its operator allows and that every node in the roster reads. Each
//! node speaks what its member does. They need not change at one instant, since all read both versions.

use std::sync::OnceLock;

use driftline_codec::Version;

use crate::state_machine::StateMachine;

/// Unset in a process with an embedded arbiter, whose nodes are all of its own release.
static ALLOWED: OnceLock<Version> = OnceLock::new();

/// For a member that is starting. Members that cannot read `allowed` will not let it join.
pub fn allow(allowed: Version) {
    speak(*ALLOWED.get_or_init(|| allowed));
}

/// For whenever a member has a new roster.
pub fn suit(state_machine: &StateMachine) {
    let readable = state_machine.protocols().filter_map(|newest| Version::new(newest.into()).ok());
    speak(readable.fold(ALLOWED.get().copied().unwrap_or(Version::NEWEST), Version::min));
}

pub fn speak(version: Version) {
    if version.speak() {
        tracing::info!("speaks protocol {version}");
    }
}
