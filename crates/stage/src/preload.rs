//! A library that is preloaded into a stage's programs, so that `fstat` calls its FUSE files pipes.
//!
//! The kernel calls a FUSE file regular, and programs choose their ways by that: `tail -f` does not
//! look whether its reader has gone, `cp` seeks over holes, and event loops refuse the descriptor.
//! Nothing but that one answer is changed, and no byte passes through the library. A program that it
//! does not reach, such as a static one, relies on `hosted/fuse.rs` to fail what a pipe cannot do.

use std::ffi::{OsStr, OsString};
use std::fs::{self, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;

pub(crate) const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
/// The library knows our files by this time of modification. `preload.c` has the same number.
pub(crate) const MARK_NANOSECONDS: u32 = 271_828_183;
/// Empty on the machine. Each stage has a file system of its own here.
pub(crate) const DIRECTORY: &str = "/run/driftline-stage";
const PATH: &str = "/run/driftline-stage/preload.so";
const VARIABLE: &str = "LD_PRELOAD";

/// Makes `environment` load the library or not. It may come from a stage, and name it already.
pub(crate) fn set(environment: &mut Vec<(OsString, OsString)>, is_wanted: bool) {
    let given = environment.extract_if(.., |(name, _)| name == VARIABLE).last();
    let given = given.map(|(_, value)| value).unwrap_or_default();
    let others = given.as_bytes().split(|byte| b": ".contains(byte)).map(OsStr::from_bytes);
    // Ours comes last, since it calls the kernel and not the next library.
    let ours = is_wanted.then_some(OsStr::new(PATH));
    let all: Vec<_> = others.filter(|it| !it.is_empty() && *it != PATH).chain(ours).collect();
    if !all.is_empty() {
        environment.push((VARIABLE.into(), all.join(OsStr::new(":"))));
    }
}

/// The caller must have mounted the stage's own file system.
pub(crate) fn install(library: &[u8]) -> io::Result<()> {
    let install = || {
        fs::write(PATH, library)?;
        fs::set_permissions(PATH, Permissions::from_mode(0o555))
    };
    install().map_err(|error| io::Error::other(format!("cannot make {PATH}: {error}")))
}
