//! A library that is preloaded into a stage's programs, and changes a few of the kernel's answers.
//!
//! The kernel calls a FUSE file regular, and programs choose their ways by that: `tail -f` does not
//! look whether its reader has gone, `cp` seeks over holes, and event loops refuse the descriptor. So
//! the library calls those files pipes. A program that it does not
//! reach, such as a static one, relies on `hosted/fuse.rs` to fail what a pipe cannot do, and on
//! `supervisor/disguise.rs` for the `stat` of a stream.
//!
//! It also keeps device numbers as they were before a move (`files/devices.rs`), and so the times of
//! files, the inode numbers of pipes and the use of resources (`moving/past.rs`).
//!
//! It lets a `splice` from a file reach an output, and keeps programs from an io_uring that they
//! can do without. It writes the log of `files/file_log.rs`, keeps a JVM from mapping a file in `/tmp`, and lets the
//! semaphores of Python's `multiprocessing` move. It joins the pieces in which glibc flushes a wide stream.
//! Its source is `crates/preload`.

#[path = "../../../preload/src/layout.rs"]
pub(crate) mod layout;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, Permissions};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use memchr::memmem::find;

use layout::{
    EXCHANGES_MAX, MACHINE_MARK, Mark, NOTES_MARK, NOTES_MAX, Notes, TMPDIR_BYTES, TMPDIR_MARK,
};
pub(crate) use layout::{MARK_NANOSECONDS, OWNER_QUESTION};

/// `build.rs` has cut the room for the notes out of this.
pub(crate) const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
/// The size that a FUSE input claims. At size zero the kernel would tell `splice` and `sendfile` that
/// the input has ended, and programs that trust `fstat` would take it for empty. At this size they fail.
/// It is a whole number of pages, as `wc -c` believes any other size without reading.
pub(crate) const INPUT_BYTES: u64 = 1 << 62;
pub const FILE_NAME: &str = "driftline-preload.so";
const VARIABLE: &str = "LD_PRELOAD";
const SANITIZER_VARIABLE: &str = "ASAN_OPTIONS";
/// Without it, the address sanitizer refuses to run behind any preloaded library.
const SANITIZER_OPTION: &str = "verify_asan_link_order=0";
/// The kind and the owner of the note that Go's linker puts at the start of a program.
const GO_NOTE: &[u8] = b"\x04\0\0\0Go\0\0";

/// A node's copy of the library.
pub(crate) struct Installed {
    file: fs::File,
    notes_at: u64,
}

/// Makes `environment` load the library at `path`. It may come from a stage, and name one already.
pub(crate) fn set(environment: &mut Vec<(OsString, OsString)>, path: Option<&Path>) {
    let given = environment.extract_if(.., |(name, _)| name == VARIABLE).last();
    let given = given.map(|(_, value)| value).unwrap_or_default();
    let others = given.as_bytes().split(|byte| b": ".contains(byte)).map(OsStr::from_bytes);
    let others = others.filter(|it| !it.is_empty() && !Path::new(it).ends_with(FILE_NAME));
    // A sanitizer that the user preloads must stay first.
    let all: Vec<_> = others.chain(path.map(Path::as_os_str)).collect();
    if !all.is_empty() {
        environment.push((VARIABLE.into(), all.join(OsStr::new(":"))));
    }
    if path.is_some() {
        // A program's own `__asan_default_options` would replace the library's. Later options win.
        let given = environment.iter().rfind(|(name, _)| name == SANITIZER_VARIABLE);
        let all = [OsStr::new(SANITIZER_OPTION)].into_iter().chain(given.map(|it| &*it.1));
        environment.push((SANITIZER_VARIABLE.into(), Vec::from_iter(all).join(OsStr::new(":"))));
    }
}

/// Writes this node's copy, which shows the second device number of each pair for the first. A program
/// that has moved also has `scratch`, the device of its `TMPDIR`.
pub(crate) fn install(
    library: &[u8],
    path: &Path,
    tmpdir: &Path,
    exchanges: &[(u64, u64)],
    scratch: Option<u64>,
) -> io::Result<Installed> {
    if exchanges.len() > EXCHANGES_MAX {
        return Err(io::Error::other("too many of the --shared-paths have other device numbers"));
    }
    let head = [fastrand::u64(..), scratch.unwrap_or(0), exchanges.len() as u64];
    let pairs = exchanges.iter().flat_map(|&(real, shown)| [real, shown]);
    let table: Vec<_> = head.into_iter().chain(pairs).flat_map(u64::to_ne_bytes).collect();
    let (before, after) = library.split_at(after_mark(library, &NOTES_MARK)?);
    let room = size_of::<Notes>();
    let behind = |mark| {
        let at = after_mark(library, mark)?;
        io::Result::Ok(if at < before.len() { at } else { at + room })
    };
    let tmpdir = tmpdir.as_os_str().as_bytes();
    assert!(tmpdir.len() < TMPDIR_BYTES);
    let blanks = [(&table[..], behind(&MACHINE_MARK)?), (tmpdir, behind(&TMPDIR_MARK)?)];
    let write = || {
        let file = fs::File::create(path)?;
        for (bytes, at) in [(before, 0), (after, before.len() + room)].into_iter().chain(blanks) {
            file.write_all_at(bytes, at as u64)?;
        }
        file.set_permissions(Permissions::from_mode(0o555))?;
        io::Result::Ok(Installed { file, notes_at: before.len() as u64 })
    };
    write().map_err(|error| io::Error::other(format!("cannot make {}: {error}", path.display())))
}

impl Installed {
    /// Each note goes by its kind and an id. The programs that have the library must be held.
    pub fn write_notes(&self, notes: &BTreeMap<(u8, u64), [i64; 3]>) -> io::Result<()> {
        if notes.len() > NOTES_MAX {
            return Err(io::Error::other(
                "it has too many files in its $TMPDIR for them to keep their times; it can move once \
                 it has removed some, or with a TMPDIR under the node's --shared-paths",
            ));
        }
        let key = |&(kind, id): &(u8, u64)| (u64::from(kind) << 56 | id).cast_signed();
        let mut notes = Vec::from_iter(notes);
        notes.sort_by_key(|it| key(it.0).cast_unsigned());
        let words =
            notes.iter().copied().flat_map(|(it, &[one, two, three])| [key(it), one, two, three]);
        let bytes = [notes.len() as i64].into_iter().chain(words).flat_map(i64::to_ne_bytes);
        self.file.write_all_at(&bytes.collect::<Vec<_>>(), self.notes_at)
    }
}

/// Whether the `stat` of the process at this place in `/proc` goes through the library. That of a
/// static program does not, nor of one whose environment was cleared, nor of one written in Go. A sanitizer
/// has a `stat` of its own, which goes straight to the C library.
pub(crate) fn reaches(process: &Path) -> io::Result<bool> {
    let maps = fs::read(process.join("maps"))?;
    let names_it = |text: &[u8]| find(text, FILE_NAME.as_bytes()).is_some();
    // A process that has only just begun has yet to load it.
    let has_loader = || {
        let vector = fs::read(process.join("auxv"))?;
        let base = vector.chunks_exact(16).find(|it| it[..8] == libc::AT_BASE.to_ne_bytes());
        io::Result::Ok(base.is_none_or(|it| it[8..] != [0; 8]))
    };
    let is_loaded =
        names_it(&maps) || names_it(&fs::read(process.join("environ"))?) && has_loader()?;
    if !is_loaded
        || ["/libasan.so", "/libtsan.so"].iter().any(|it| find(&maps, it.as_bytes()).is_some())
    {
        return Ok(false);
    }
    let mut start = Vec::new();
    fs::File::open(process.join("exe"))?.take(4096).read_to_end(&mut start)?;
    Ok(find(&start, GO_NOTE).is_none())
}

/// The library may have come from another node.
fn after_mark(library: &[u8], mark: &Mark) -> io::Result<usize> {
    let end = find(library, mark).map(|at| at + mark.len());
    end.ok_or_else(|| io::Error::other("its preloaded library is damaged"))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn a_program_sees_the_raw_clock_of_the_machine_that_it_came_from() {
        let script = "import time; print(int(time.clock_gettime(time.CLOCK_MONOTONIC_RAW)))";
        expect_earlier_raw_clock(&format!("/usr/bin/python3 -c '{script}'"));
    }

    /// Expected to fail: a time namespace has one offset for this clock and the monotonic one.
    #[test]
    #[should_panic(expected = "is not about")]
    fn so_does_a_static_one() {
        let main =
            r#"int main() { long it[2]; clock_gettime(4, (void *)it); printf("%ld", *it); }"#;
        expect_earlier_raw_clock(&format!(
            "echo '{main}' | env -u {VARIABLE} cc -static -include time.h -include stdio.h -xc - && ./a.out"
        ));
    }

    fn expect_earlier_raw_clock(line: &str) {
        const AHEAD: i64 = 3_600;
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        let notes = BTreeMap::from([((b'w', 0), [AHEAD * 1_000_000_000, 0, 0])]);
        let library = install(LIBRARY, &path, directory.path(), &[], None).unwrap();
        library.write_notes(&notes).unwrap();

        let expected = || clock_gettime(ClockId::MonotonicRaw).tv_sec + AHEAD;
        let (before, mut shell) = (expected(), Command::new("sh"));
        let output =
            shell.args(["-c", line]).current_dir(&directory).env(VARIABLE, &path).output().unwrap();
        let shown: i64 = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
        assert!((before..=expected()).contains(&shown), "{shown} is not about {before}");
    }
}
