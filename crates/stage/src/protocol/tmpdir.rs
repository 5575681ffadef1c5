//! Which directory for temporary files a stage has. Nothing is ever copied between that and its caller's.

use std::ffi::{OsStr, OsString};
use std::path::Path;

use serde::{Deserialize, Serialize};

/// Every machine has its own, unless they are shared.
pub const TEMPORARY_PLACES: [&str; 3] = ["/var/tmp", "/tmp", "/dev/shm"];
/// A stage's own `TMPDIR` is in this, under a name that differs for each, so that a path from one stage never means
/// another file in the next. It is short, since the whole name of a socket there may have only 107 bytes.
pub(crate) const MOUNT_POINT: &str = "/run/dl";
/// The same on a node that is not root, whose user's id follows.
pub(crate) const USERS_MOUNT_POINT: &str = "/tmp/.dl-";
/// Starts the name of that directory in a stage that has begun under protocol 50.
pub(crate) const OWN_PREFIX: &str = "private-to-stage-";

/// Each path is the caller's directory. Services store this, so no variant may lose its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tmpdir {
    /// One in memory, which moves with the stage.
    #[default]
    #[serde(alias = "OwnAndKept")]
    Own,
    /// As `Own`, and the [`TEMPORARY_PLACES`] are its own too.
    AllOwn,
    /// The caller's, with `TMPDIR` as the caller has it. The stage fails where it cannot have that.
    Callers(OsString),
    /// The same if that is shared, and otherwise `Own`.
    CallersIfShared(OsString),
    /// The same, but also if the stage is bound to the caller's node anyway.
    CallersIfHere(OsString),
    /// Where `CallersIfHere` would be the caller's, a new directory in that. It is for a caller without a
    /// `TMPDIR`, since a program may empty whatever that variable names.
    NewIfHere(OsString),
    /// The caller's if that is shared, and otherwise the stage fails. It is for a line that may count on a
    /// directory of its own, but names a file that its caller has there.
    CallersOrNone(OsString),
}

impl Tmpdir {
    /// Whether the path is in a directory that only one stage can see.
    pub fn is_a_stages(path: &Path) -> bool {
        let begins =
            |text: &OsStr, start: &str| text.as_encoded_bytes().starts_with(start.as_bytes());
        path.starts_with(MOUNT_POINT)
            || begins(path.as_os_str(), USERS_MOUNT_POINT)
            || path.is_absolute() && path.iter().any(|it| begins(it, OWN_PREFIX))
    }
}
