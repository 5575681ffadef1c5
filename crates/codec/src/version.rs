//! The versions that this release reads, and the one that this process writes.

use std::cell::Cell;
use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};

// `cargo xtask protocol` keeps these two. They are equal only in the first release.
const OLDEST: u8 = 46;
const NEWEST: u8 = 46;

static SPOKEN: AtomicU8 = AtomicU8::new(OLDEST);
static IS_CHOSEN: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// That of the value being encoded or decoded. Serde has no other way to tell its fields.
    static IN_SCOPE: Cell<u8> = const { Cell::new(NEWEST) };
}

/// A version of the protocol that this release can read and write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub(crate) u8);

/// The other end writes a version that this release cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it speaks protocol {theirs}, and this program only {}; see \"An upgrade\" in the runbook",
    known()
)]
pub struct Mismatch {
    pub theirs: u32,
}

impl Version {
    /// That of the release before.
    pub const OLDEST: Self = Self(OLDEST);
    pub const NEWEST: Self = Self(NEWEST);

    #[inline]
    pub fn new(number: u32) -> Result<Self, Mismatch> {
        let known = u8::try_from(number).ok().filter(|it| (OLDEST..=NEWEST).contains(it));
        known.map(Self).ok_or(Mismatch { theirs: number })
    }

    /// What this process writes. It can change at any time.
    ///
    /// Until [`speak`](Self::speak) is called, it is the version that the process last read, and at
    /// first the oldest. That is how commands and a node's helper processes follow their cluster.
    #[inline]
    pub fn spoken() -> Self {
        Self(SPOKEN.load(Relaxed))
    }

    /// Makes this what the process writes, whatever it reads. Says whether that is a change.
    pub fn speak(self) -> bool {
        let was_chosen = IS_CHOSEN.swap(true, Relaxed);
        SPOKEN.swap(self.0, Relaxed) != self.0 || !was_chosen
    }

    /// As [`new`](Self::new), for a number that another process has sent. See [`spoken`](Self::spoken).
    #[inline]
    pub fn hear(number: u32) -> Result<Self, Mismatch> {
        let version = Self::new(number)?;
        if !IS_CHOSEN.load(Relaxed) {
            SPOKEN.store(version.0, Relaxed);
        }
        Ok(version)
    }

    #[inline]
    pub const fn number(self) -> u8 {
        self.0
    }

    /// Has `work` encode and decode in this version. Outside any scope, it is the newest.
    #[inline]
    pub fn scope<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = IN_SCOPE.replace(self.0);
        let result = work();
        IN_SCOPE.set(outer);
        result
    }

    #[inline]
    pub(crate) fn in_scope() -> u8 {
        IN_SCOPE.get()
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

fn known() -> String {
    if OLDEST == NEWEST { NEWEST.to_string() } else { format!("{OLDEST} and {NEWEST}") }
}
