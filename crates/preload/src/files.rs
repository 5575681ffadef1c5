//! Calls that name files.
//!
//! They begin again if a signal's handler has interrupted them. Programs do not expect that of a regular file,
//! but a call that `stage/src/supervisor/filter.rs` reports can be interrupted while it waits to be heard.

use core::ffi::c_char;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use crate::file_log::log_opening;
use crate::lookups;
use crate::processes::{reaching, reaching_pointer};
use crate::stat::{S_IFCHR, S_IFIFO, Stat};
use crate::system::{self, AT_FDCWD, EINTR, errno};

const EACCES: i32 = 13;
pub const O_CLOEXEC: i32 = 0o2_000_000;
pub const O_NOFOLLOW: i32 = if cfg!(target_arch = "x86_64") { 0o400_000 } else { 0o100_000 };
const O_APPEND: i32 = 0o2000;
/// `O_WRONLY`, `O_CREAT` and `O_TRUNC`.
const CREAT_FLAGS: i32 = 0o1101;
const MEMORY_DEVICES: u64 = 1;

type Path = *const c_char;

/// The path must be null or a C string, here and below.
unsafe fn starts_with(path: Path, starts: &[&str]) -> bool {
    // SAFETY: the caller's promise.
    let path = unsafe { system::text(path) }.unwrap_or_default();
    starts.iter().any(|it| path.starts_with(it.as_bytes()))
}

/// For an opening that has failed. Only a FIFO or a device is meant to wait until it is interrupted.
unsafe fn must_open_again(directory: i32, path: Path) -> bool {
    if errno() != EINTR {
        return false;
    }
    let found = Stat::of(directory, path);
    // SAFETY: the caller's promise.
    let is_descriptor = unsafe { starts_with(path, &["/dev/std", "/dev/fd/", "/proc/"]) };
    // Such a path opens at once, as does a device such as /dev/null.
    is_descriptor
        || found.special_device >> 8 == MEMORY_DEVICES
        || !matches!(found.kind(), S_IFIFO | S_IFCHR)
}

/// A JVM maps a file of counters in `/tmp`, whatever `$TMPDIR` says, and could then never move. It does without
/// if it can neither open nor make that file's directory. Tools that walk or remove directories use other flags.
unsafe fn is_denied_to_jvm(path: Path, is_jvms_opening: bool) -> bool {
    static IS_JVM: AtomicBool = AtomicBool::new(false);
    // SAFETY: the caller's promise.
    let is_denied = unsafe { starts_with(path, &["/tmp/hsperfdata_"]) }
        && IS_JVM.fetch_or(is_jvms_opening, Relaxed) | is_jvms_opening;
    if is_denied {
        system::set_errno(EACCES);
    }
    is_denied
}

unsafe fn prepare_opening(directory: i32, path: Path) {
    // SAFETY: the caller's promise.
    unsafe {
        log_opening(directory, path);
        if system::text(path) == Some(b"/etc/hosts") {
            lookups::renew_hosts();
        }
    }
}

unsafe fn open_with(
    directory: i32,
    path: Path,
    mut flags: i32,
    next: &dyn Fn(Path, i32) -> i32,
) -> i32 {
    // SAFETY: the caller's promise.
    unsafe {
        if is_denied_to_jvm(path, flags & !O_CLOEXEC == O_NOFOLLOW) {
            return -1;
        }
        prepare_opening(directory, path);
        if flags & O_APPEND != 0 && is_not_to_append(directory, path) {
            flags &= !O_APPEND;
        }
        loop {
            let file = reaching(directory, path, &|path| next(path, flags) as isize) as i32;
            if file >= 0 || !must_open_again(directory, path) {
                return file;
            }
        }
    }
}

/// On a pipe `O_APPEND` means nothing, but it gives the FUSE file that stands for one a growing
/// offset, which `ulimit -f` would limit.
unsafe fn is_not_to_append(directory: i32, path: Path) -> bool {
    // SAFETY: the caller's promise.
    unsafe {
        starts_with(path, &["/dev/", "/proc/"]) && {
            let mut found = Stat::of(directory, path);
            found.amend();
            found.kind() == S_IFIFO
        }
    }
}

unsafe fn open_stream(
    path: Path,
    mode: *const c_char,
    next: &dyn Fn(Path, *const c_char) -> usize,
) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        prepare_opening(AT_FDCWD, path);
        let plain = match system::text(mode) {
            Some(b"a" | b"ab" | b"at") => Some(c"w"),
            Some(b"ae" | b"abe") => Some(c"we"),
            _ => None,
        };
        let mode =
            plain.filter(|_| is_not_to_append(AT_FDCWD, path)).map_or(mode, |it| it.as_ptr());
        loop {
            let stream = reaching_pointer(path, &|path| next(path, mode));
            if stream != 0 || !must_open_again(AT_FDCWD, path) {
                return stream;
            }
        }
    }
}

/// Each has a twin for large files. On the machines that Driftline runs on, an optional argument is passed
/// like any other.
macro_rules! openings {
    ($open:ident, $openat:ident, $creat:ident, $fopen:ident) => {
        interpose! {
            pub fn $open(path: Path, flags: i32, mode: u32) -> i32 {
                open_with(AT_FDCWD, path, flags, &|path, flags| next!($open(path, flags, mode) -> i32))
            }

            fn $openat(at: i32, path: Path, flags: i32, mode: u32) -> i32 {
                open_with(at, path, flags, &|path, flags| next!($openat(at, path, flags, mode) -> i32))
            }

            fn $creat(path: Path, mode: u32) -> i32 {
                open_with(AT_FDCWD, path, CREAT_FLAGS, &|path, _| next!($creat(path, mode) -> i32))
            }

            fn $fopen(path: Path, mode: *const c_char) -> usize {
                open_stream(path, mode, &|path, mode| next!($fopen(path, mode) -> usize))
            }
        }
    };
}

openings!(open, openat, creat, fopen);
openings!(open64, openat64, creat64, fopen64);

pub fn repeat(call: &dyn Fn() -> i32) -> i32 {
    loop {
        let result = call();
        if result >= 0 || errno() != EINTR {
            return result;
        }
    }
}

/// Every argument of these fits in a general register, and is passed on as it came.
macro_rules! repeat {
    ($($name:ident($($argument:ident),*);)*) => {
        interpose! {$(
            pub fn $name($($argument: usize),*) -> i32 {
                repeat(&|| next!($name($($argument),*) -> i32))
            }
        )*}
    };
}

repeat! {
    chown(path, user, group);
    lchown(path, user, group);
    fchown(file, user, group);
    fchownat(directory, path, user, group, flags);
    truncate(path, size);
    truncate64(path, size);
    mkdirat(at, path, mode);
    unlink(path);
    remove(path);
    unlinkat(at, path, flags);
    link(old, path);
    linkat(old_at, old, at, path, flags);
    symlink(target, path);
    symlinkat(target, at, path);
    rename(path, new);
    renameat(at, path, new_at, new);
    renameat2(at, path, new_at, new, flags);
    utimensat(at, path, times, flags);
    utime(path, times);
    utimes(path, times);
    setxattr(path, name, value, size, flags);
    lsetxattr(path, name, value, size, flags);
    fsetxattr(file, name, value, size, flags);
}

/// These return a size, of 64 KiB at most.
macro_rules! attribute_readings {
    ($($name:ident),*) => {
        interpose! {$(
            fn $name(file: usize, name: usize, value: usize, size: usize) -> isize {
                repeat(&|| next!($name(file, name, value, size) -> isize) as i32) as isize
            }
        )*}
    };
}

attribute_readings!(getxattr, lgetxattr, fgetxattr);

/// A failure leaves the last name that was tried in the template.
unsafe fn repeat_with_template(
    template: *mut c_char,
    suffix_bytes: i32,
    call: &dyn Fn() -> i32,
) -> i32 {
    const BLANK_BYTES: usize = 6;
    repeat(&|| {
        let file = call();
        if file < 0 && errno() == EINTR {
            // SAFETY: the C library has found the blank and the suffix there.
            unsafe {
                let end = system::text(template).unwrap_or_default().len() - suffix_bytes as usize;
                template.add(end - BLANK_BYTES).write_bytes(b'X', BLANK_BYTES);
            }
        }
        file
    })
}

macro_rules! temporaries {
    ($plain:ident, $flagged:ident, $suffixed:ident, $both:ident, $stream:ident) => {
        interpose! {
            fn $plain(it: *mut c_char) -> i32 {
                repeat_with_template(it, 0, &|| next!($plain(it) -> i32))
            }

            fn $flagged(it: *mut c_char, flags: i32) -> i32 {
                repeat_with_template(it, 0, &|| next!($flagged(it, flags) -> i32))
            }

            fn $suffixed(it: *mut c_char, suffix: i32) -> i32 {
                repeat_with_template(it, suffix, &|| next!($suffixed(it, suffix) -> i32))
            }

            fn $both(it: *mut c_char, suffix: i32, flags: i32) -> i32 {
                repeat_with_template(it, suffix, &|| next!($both(it, suffix, flags) -> i32))
            }

            fn $stream() -> usize {
                loop {
                    let stream = next!($stream() -> usize);
                    if stream != 0 || errno() != EINTR {
                        return stream;
                    }
                }
            }
        }
    };
}

temporaries!(mkstemp, mkostemp, mkstemps, mkostemps, tmpfile);
temporaries!(mkstemp64, mkostemp64, mkstemps64, mkostemps64, tmpfile64);

interpose! {
    /// If this fails it has closed its stream, so it cannot be repeated.
    fn freopen(path: Path, mode: *const c_char, stream: usize) -> usize {
        prepare_opening(AT_FDCWD, path);
        next!(freopen(path, mode, stream) -> usize)
    }

    fn mkdir(path: Path, mode: u32) -> i32 {
        if is_denied_to_jvm(path, false) { -1 } else { repeat(&|| next!(mkdir(path, mode) -> i32)) }
    }
}
