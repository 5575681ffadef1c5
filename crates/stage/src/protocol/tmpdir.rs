//! Which directory for temporary files a stage has, and what it reports of the names in its own.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bytes::Bytes;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};

use crate::OWN_TMPDIR_PREFIX;

/// Starts the name of a directory that has what a stage has left, and that could not be put in its place.
pub const KEPT_PREFIX: &str = "left-by-a-stage.";
/// A directory that is handed over is in one of this name. Everywhere else that is a link, by way of which its
/// path leads to the caller's.
pub(crate) const WAY_BACK: &str = "of-a-stage";
/// Starts its own name. Both are short, as the path of a socket there must be.
const HANDED_OVER_PREFIX: &str = "stage-";
/// Where callers make each [`Tmpdir::link_of`].
pub(crate) const LINKS: &str = "/dev/shm";
/// The node holds a report outside any quota.
const NAME_BYTES_MAX: usize = 2 << 20;

/// Whether this node can see which names a program uses in its own directory.
pub(crate) static CAN_WATCH: LazyLock<bool> =
    LazyLock::new(|| access("/dev/fuse", Access::READ_OK | Access::WRITE_OK).is_ok());

/// Each path is the caller's directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tmpdir {
    /// The program has asked for one of its own.
    #[default]
    Own,
    OwnIfWatched(OsString),
    CallersIfShared(OsString),
    /// The caller's if that is shared, or if the stage is bound to the caller's node anyway.
    CallersIfHere(OsString),
    /// For a worker that may have meant either. It could ruin the caller's, so it has its own, whose files are kept.
    OwnAndKept,
}

/// The names that a program has used at the top of its own directory since the last report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TemporaryNames {
    /// It differs for each stage.
    pub directory: u32,
    /// See `Tmpdir::Own`.
    pub is_asked_for: bool,
    pub names: BTreeSet<(OsString, NameUse)>,
    /// Goes on with a round of what it has left. A job has none.
    pub leftovers: Vec<Piece>,
    /// It has read the directory itself.
    pub is_listed: bool,
    /// Some names were dropped, as the client did not keep up.
    pub is_partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NameUse {
    /// No file had the name. The program may have gone on to make one, which a later entry shows.
    Sought,
    Made,
    /// The program has left it behind.
    Left,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Piece {
    /// Part of a [`Manifest`], encoded with postcard.
    Manifest(Bytes),
    /// Part of an archive by `tar`, of what that calls changed.
    Archive(Bytes),
    /// Answered by [`crate::Order::Unpacked`].
    End { is_whole: bool },
}

/// What has happened in a stage's own directory since the last round. A directory comes before what is in it.
#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// With the directories that lead to them.
    pub changed: Vec<LeftFile>,
    pub removed: Vec<OsString>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LeftFile {
    /// From the top of the directory.
    pub path: OsString,
    pub inode: u64,
    /// The archive may have another, since the file had to be read.
    pub mode: u32,
    pub changed_at: (i64, i64),
}

impl Tmpdir {
    /// The caller's directory, if this node must use that because it could not watch another.
    pub(crate) fn needed(&self) -> Option<&Path> {
        let (Self::OwnIfWatched(callers) | Self::CallersIfHere(callers)) = self else {
            return None;
        };
        Some(Path::new(callers)).filter(|it| !*CAN_WATCH && !Self::is_a_stages(it))
    }

    /// To which the path of the stage's directory with this number leads outside the stage, if that is handed over.
    pub fn link_of(directory: u32) -> PathBuf {
        Path::new(LINKS).join(Self::name_of(directory))
    }

    pub(crate) fn name_of(directory: u32) -> String {
        format!("{HANDED_OVER_PREFIX}{directory:08x}")
    }

    /// The number of a stage's own directory, if this is the name of one.
    pub fn number_of(name: &OsStr) -> Option<u32> {
        let name = name.to_str()?;
        let digits = name.strip_prefix(HANDED_OVER_PREFIX).or(name.strip_prefix(OWN_TMPDIR_PREFIX));
        u32::from_str_radix(digits?, 16).ok()
    }

    /// Whether the path is in a directory that only one stage can see.
    pub fn is_a_stages(path: &Path) -> bool {
        path.is_absolute()
            && path.iter().any(|it| {
                it == WAY_BACK || it.as_encoded_bytes().starts_with(OWN_TMPDIR_PREFIX.as_bytes())
            })
    }
}

impl TemporaryNames {
    /// The very names under which this user's pytest, Jest and Node.js keep what they can do without.
    pub fn is_a_cache(name: &OsStr, uid: u32) -> bool {
        let name = name.to_string_lossy();
        let names_user = |(start, radix)| {
            name.strip_prefix(start).is_some_and(|it| u32::from_str_radix(it, radix) == Ok(uid))
        };
        name == "node-compile-cache"
            || name.starts_with("pytest-of-")
            || [("jest_", 36), ("v8-compile-cache-", 10)].into_iter().any(names_user)
    }

    pub(crate) fn merge(earlier: &mut Option<Self>, later: Option<Self>) {
        let Some(mut all) = later else { return };
        if let Some(mut earlier) = earlier.take() {
            all.names.append(&mut earlier.names);
            all.leftovers.splice(..0, earlier.leftovers);
            all.is_listed |= earlier.is_listed;
            all.is_partial |= earlier.is_partial;
        }
        let mut bytes = 0;
        all.names.retain(|entry| {
            bytes += entry.0.len() + size_of_val(entry);
            bytes <= NAME_BYTES_MAX
        });
        all.is_partial |= bytes > NAME_BYTES_MAX;
        *earlier = Some(all);
    }
}
