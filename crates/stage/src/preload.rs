//! A library that is preloaded into a stage's programs, and changes a few of the kernel's answers.
//!
//! The kernel calls a FUSE file regular, and programs choose their ways by that: `tail -f` does not
//! look whether its reader has gone, `cp` seeks over holes, and event loops refuse the descriptor. So
//! the library calls those files pipes, but no byte passes through it. A program that it does not
//! reach, such as a static one, relies on `hosted/fuse.rs` to fail what a pipe cannot do.
//!
//! It also keeps device numbers as they were before a move (`warden/devices.rs`), and so the times of
//! files and of the processor (`warden/past.rs`).

use std::ffi::{OsStr, OsString};
use std::fs::{self, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

pub(crate) const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
/// Our FUSE files are known by this time of modification. `preload.c` has the same number.
pub(crate) const MARK_NANOSECONDS: u32 = 271_828_183;
pub(crate) const FILE_NAME: &str = "driftline-preload.so";
const VARIABLE: &str = "LD_PRELOAD";
/// These three describe the table `exchanges` in `preload.c`.
const TABLE_MARK: &[u8; 24] = b"driftline devices\0\0\0\0\0\0\0";
const EXCHANGES_MAX: usize = 32;
const NOTES_PATH_BYTES: usize = 64;
/// The kind and the owner of the note that Go's linker puts at the start of a program.
const GO_NOTE: &[u8] = b"\x04\0\0\0Go\0\0";

/// Makes `environment` load the library at `path`. It may come from a stage, and name one already.
pub(crate) fn set(environment: &mut Vec<(OsString, OsString)>, path: Option<&Path>) {
    let given = environment.extract_if(.., |(name, _)| name == VARIABLE).last();
    let given = given.map(|(_, value)| value).unwrap_or_default();
    let others = given.as_bytes().split(|byte| b": ".contains(byte)).map(OsStr::from_bytes);
    let others = others.filter(|it| !it.is_empty() && !Path::new(it).ends_with(FILE_NAME));
    // Our library comes last, since it calls the kernel and not the next library.
    let all: Vec<_> = others.chain(path.map(Path::as_os_str)).collect();
    if !all.is_empty() {
        environment.push((VARIABLE.into(), all.join(OsStr::new(":"))));
    }
}

/// Writes this node's copy, which shows the second device number of each pair for the first. A program
/// that has moved also has `past`: the device of its `TMPDIR`, and the directory of the notes.
pub(crate) fn install(
    library: &[u8],
    path: &Path,
    exchanges: &[(u64, u64)],
    past: Option<(u64, PathBuf)>,
) -> io::Result<()> {
    if exchanges.len() > EXCHANGES_MAX {
        return Err(io::Error::other("too many of the --shared-paths have other device numbers"));
    }
    let (scratch, notes) = past.unwrap_or_default();
    let mut notes = notes.as_os_str().as_bytes().to_vec();
    notes.resize(NOTES_PATH_BYTES, 0);
    let head = [fastrand::u64(..), scratch].map(u64::to_ne_bytes).concat();
    let pairs = exchanges.iter().flat_map(|&(real, shown)| [real, shown]);
    let devices = [exchanges.len() as u64].into_iter().chain(pairs).flat_map(u64::to_ne_bytes);
    let (table, mut copy) = ([head, notes, devices.collect()].concat(), library.to_vec());
    let place = find(library, TABLE_MARK)
        .and_then(|at| copy[at + TABLE_MARK.len()..].get_mut(..table.len()));
    place
        .ok_or_else(|| io::Error::other("its preloaded library is damaged"))?
        .copy_from_slice(&table);
    fs::write(path, copy)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(0o555)))
        .map_err(|error| io::Error::other(format!("cannot make {}: {error}", path.display())))
}

/// Keeps the copy at `path`, which may be in use, from making the system calls that read the notes.
pub(crate) fn hide_notes(path: &Path) -> io::Result<()> {
    let table = find(&fs::read(path)?, TABLE_MARK).ok_or(io::ErrorKind::InvalidData)?;
    let notes = table + TABLE_MARK.len() + 2 * size_of::<u64>();
    fs::File::options().write(true).open(path)?.write_all_at(&[0], notes as u64)
}

/// Whether the `stat` of the process at this place in `/proc` goes through the library. That of a
/// static program does not, nor of one whose environment was cleared, nor of one written in Go.
pub(crate) fn reaches(process: &Path) -> io::Result<bool> {
    let names_it =
        |file| io::Result::Ok(find(&fs::read(process.join(file))?, FILE_NAME.as_bytes()).is_some());
    // A process that has only just begun has yet to load it.
    let has_loader = || {
        let vector = fs::read(process.join("auxv"))?;
        let base = vector.chunks_exact(16).find(|it| it[..8] == libc::AT_BASE.to_ne_bytes());
        io::Result::Ok(base.is_none_or(|it| it[8..] != [0; 8]))
    };
    if !(names_it("maps")? || names_it("environ")? && has_loader()?) {
        return Ok(false);
    }
    let mut start = Vec::new();
    fs::File::open(process.join("exe"))?.take(4096).read_to_end(&mut start)?;
    Ok(find(&start, GO_NOTE).is_none())
}

fn find(bytes: &[u8], wanted: &[u8]) -> Option<usize> {
    bytes.windows(wanted.len()).position(|it| it == wanted)
}
