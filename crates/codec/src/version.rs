//! The versions that this release reads, and the one that this process writes.

use std::cell::Cell;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// This release's own. `cargo xtask protocol` raises it when a type that travels has changed. A change to
/// framing that is written by hand, or to what a value means, needs a new one too.
pub const PROTOCOL_VERSION: u32 = 51;
/// The first version whose values name it. No release reads an earlier one.
pub(crate) const FIRST: u32 = 50;

/// The program reads its version from here, so that `scripts/test-upgrade` can make a copy of the binary
/// pass for the next release without a second build.
static STAMP: Stamp = Stamp(*b"driftline's protocol is ", PROTOCOL_VERSION as u8);

#[repr(C)]
struct Stamp([u8; 24], u8);

/// The number of the version, or zero, and perhaps `CHOSEN`.
static SPOKEN: AtomicU16 = AtomicU16::new(0);
const CHOSEN: u16 = 1 << u8::BITS;

thread_local! {
    /// That of the value being encoded or decoded. Serde has no other way to tell its fields.
    static IN_SCOPE: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// A version of the protocol that this release can read and write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Version(pub(crate) u8);

/// What a daemon runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    /// The newest version that it reads.
    pub protocol: u8,
}

/// The other end writes a version that this release cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Mismatch {
    pub theirs: u32,
}

impl Version {
    /// That of the release before.
    #[inline]
    pub fn oldest() -> Self {
        Self((Self::newest().0 - 1).max(FIRST as u8))
    }

    #[inline]
    pub fn newest() -> Self {
        // SAFETY: the pointer comes from a reference.
        Self(unsafe { std::ptr::read_volatile(&STAMP.1) })
    }

    #[inline]
    pub fn new(number: u32) -> Result<Self, Mismatch> {
        let known = u8::try_from(number).ok().map(Self);
        known
            .filter(|it| (Self::oldest()..=Self::newest()).contains(it))
            .ok_or(Mismatch { theirs: number })
    }

    /// The newest that this release has in common with one whose own newest is `theirs`.
    pub fn shared_with(theirs: u32) -> Result<Self, Mismatch> {
        if theirs == u32::from(Self::newest()) + 1 { Ok(Self::newest()) } else { Self::new(theirs) }
    }

    /// What this process writes. It can change at any time.
    ///
    /// Until [`speak`](Self::speak) is called, it is the version that the process last read. That is
    /// how commands and a node's helper processes follow their cluster.
    #[inline]
    pub fn spoken() -> Self {
        Self::known().unwrap_or(Self::oldest())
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

impl From<Version> for u32 {
    fn from(version: Version) -> Self {
        version.0.into()
    }
}

impl Release {
    pub fn ours() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").to_owned(), protocol: Version::newest().0 }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (protocol {})", self.name, self.protocol)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (oldest, newest) = (Version::oldest(), Version::newest());
        write!(f, "it speaks protocol {} and this program {newest}", self.theirs)?;
        if oldest < newest {
            write!(f, " or {oldest}")?;
        }
        let behind = if self.theirs < oldest.into() { "it" } else { "this program" };
        write!(f, ", so {behind} is too old; docs/upgrades.md says how to upgrade")
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::new(io::ErrorKind::InvalidData, mismatch)
    }
}
