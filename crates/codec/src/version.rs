//! The versions that this release reads, and the one that this process writes.

use std::cell::Cell;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

// `cargo xtask protocol` keeps these two. They are equal only in the first release that has them.
const OLDEST: u8 = 40;
const NEWEST: u8 = 40;

/// The number of the version, or zero, and perhaps `CHOSEN`.
static SPOKEN: AtomicU16 = AtomicU16::new(0);
const CHOSEN: u16 = 1 << u8::BITS;

thread_local! {
    /// That of the value being encoded or decoded. Serde has no other way to tell its fields.
    static IN_SCOPE: Cell<u8> = const { Cell::new(NEWEST) };
}

/// A version of the protocol that this release can read and write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Version(pub(crate) u8);

/// The other end writes a version that this release cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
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

    /// The newest that this release has in common with one whose own newest is `theirs`.
    pub fn shared_with(theirs: u32) -> Result<Self, Mismatch> {
        if theirs == u32::from(NEWEST) + 1 { Ok(Self::NEWEST) } else { Self::new(theirs) }
    }

    /// What this process writes. It can change at any time.
    ///
    /// Until [`speak`](Self::speak) is called, it is the version that the process last read. That is
    /// how commands and a node's helper processes follow their cluster.
    #[inline]
    pub fn spoken() -> Self {
        Self::known().unwrap_or(Self::OLDEST)
    }

    /// `None` in a process that has neither chosen a version nor read one.
    #[inline]
    pub(crate) fn known() -> Option<Self> {
        Some(Self(SPOKEN.load(Relaxed) as u8)).filter(|it| it.0 != 0)
    }

    /// Makes this what the process writes, whatever it reads. Says whether that is a change.
    pub fn speak(self) -> bool {
        let chosen = CHOSEN | u16::from(self.0);
        SPOKEN.swap(chosen, Relaxed) != chosen
    }

    pub(crate) fn follow(self) {
        let differs = |spoken| spoken & CHOSEN == 0 && spoken != u16::from(self.0);
        SPOKEN.fetch_update(Relaxed, Relaxed, |it| differs(it).then_some(self.0.into())).ok();
    }

    #[inline]
    pub const fn number(self) -> u8 {
        self.0
    }

    /// Has `work` encode and decode in this version. Outside any scope, it is the newest.
    #[inline]
    pub fn scope<T>(self, work: impl FnOnce() -> T) -> T {
        let _outer = Outer(IN_SCOPE.replace(self.0));
        work()
    }

    #[inline]
    pub(crate) fn in_scope() -> u8 {
        IN_SCOPE.get()
    }
}

/// Puts the enclosing scope's version back.
struct Outer(u8);

impl Drop for Outer {
    #[inline]
    fn drop(&mut self) {
        IN_SCOPE.set(self.0);
    }
}

impl TryFrom<u8> for Version {
    type Error = Mismatch;

    fn try_from(number: u8) -> Result<Self, Mismatch> {
        Self::new(number.into())
    }
}

impl From<Version> for u8 {
    fn from(version: Version) -> Self {
        version.0
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "it speaks protocol {} and this program {NEWEST}", self.theirs)?;
        if OLDEST < NEWEST {
            write!(f, " or {OLDEST}")?;
        }
        let behind = if self.theirs < OLDEST.into() { "it" } else { "this program" };
        write!(f, ", so {behind} is too old; upgrade it as \"An upgrade\" in the runbook says")
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::new(io::ErrorKind::InvalidData, mismatch)
    }
}
