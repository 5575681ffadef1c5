//! Which directory for temporary files a stage has. Nothing is ever copied between that and its caller's.

use std::ffi::OsString;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// Every machine has its own, unless they are shared.
pub const TEMPORARY_PLACES: [&str; 3] = ["/var/tmp", "/tmp", "/dev/shm"];
/// Starts the name of a stage's own `TMPDIR`. The rest differs for each, so that a path from one stage
/// never means another file in the next.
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
        path.is_absolute()
            && path.iter().any(|it| it.as_encoded_bytes().starts_with(OWN_PREFIX.as_bytes()))
    }
}
