//! Writing the log of `stage/src/files/file_log.rs`, if the environment asks for it.

use core::ffi::c_char;

use crate::system::{self, AT_FDCWD};
use crate::text::Text;

const PATH_MAX: usize = 4096;
const NAME_MAX: usize = 255;
const DIRECTORY_BYTES: usize = 96;
const HASH_DIGITS: usize = 16;
const GETCWD: usize = system::number(79, 17);
const READLINKAT: usize = system::number(267, 78);
const SYMLINKAT: usize = system::number(266, 36);

/// These are copies, since a program may overwrite its environment.
struct Settings {
    directory: Text<DIRECTORY_BYTES>,
    /// Slashes part them.
    names: Text<{ 2 * (NAME_MAX + 1) }>,
}

static mut SETTINGS: Settings = Settings { directory: Text::EMPTY, names: Text::EMPTY };

/// Returns the length of the path.
fn read_path_of(directory: i32, room: &mut [u8]) -> Option<usize> {
    let (to, room) = (room.as_mut_ptr() as usize, room.len());
    if directory == AT_FDCWD {
        // SAFETY: there is that much room.
        return usize::try_from(unsafe { system::call(GETCWD, [to, room]) } - 1).ok();
    }
    let mut link = Text::<32>::EMPTY;
    link.push(b"/proc/self/fd/")?.push_number(directory.try_into().ok()?)?;
    // SAFETY: as above, and the link's name ends in zero.
    let size = unsafe { system::call(READLINKAT, [AT_FDCWD as _, link.as_ptr() as _, to, room]) };
    size.try_into().ok()
}

pub fn read_settings() {
    let Some(directory) = system::variable(c"DRIFTLINE_FILE_LOG") else { return };
    let mut settings = Settings { directory: Text::EMPTY, names: Text::EMPTY };
    settings.directory.push(directory);
    settings.names.push(system::variable(c"DRIFTLINE_FILE_LOG_NAMES").unwrap_or_default());
    // SAFETY: only the constructor writes this, before the program's own code runs.
    unsafe { SETTINGS = settings };
}

/// The path must be null or a C string.
pub unsafe fn log_opening(directory: i32, path: *const c_char) {
    let settings = &raw const SETTINGS;
    // SAFETY: see `read_settings`.
    let settings = unsafe { &*settings };
    if settings.names.get().is_empty() {
        return;
    }
    // SAFETY: the caller's promise.
    let Some(path) = (unsafe { system::text(path) }) else { return };
    let last = path.rsplit(|&it| it == b'/').next();
    if settings.names.get().split(|&it| it == b'/').any(|name| Some(name) == last) {
        add_entry(settings.directory.get(), directory, path);
    }
}

/// An entry is a symbolic link, which takes one system call and no descriptor. It is named by a hash of its
/// path, so that each file has only one.
#[inline(never)]
fn add_entry(log: &[u8], directory: i32, path: &[u8]) -> Option<()> {
    let mut entry = Text::<PATH_MAX>::EMPTY;
    if !path.starts_with(b"/") {
        entry.push_with(|room| read_path_of(directory, room))?.push(b"/")?;
    }
    let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let hash = entry.push(path)?.get().iter().fold(0, mix);
    let digits: [u8; HASH_DIGITS] = core::array::from_fn(|at| b'a' + (hash >> (4 * at) & 15) as u8);
    let mut name = Text::<{ DIRECTORY_BYTES + HASH_DIGITS + 1 }>::EMPTY;
    name.push(log)?.push(b"/")?.push(&digits)?;
    // SAFETY: both end in zero.
    unsafe { system::call(SYMLINKAT, [entry.as_ptr() as _, AT_FDCWD as _, name.as_ptr() as _]) };
    Some(())
}
