//! Lookups in `/proc` of a process that the stage does not have. `stage/src/supervisor/proc_lookups.rs` answers them.
//!
//! Nothing is asked until the kernel has found no such file, so a call that succeeds costs nothing more.

use core::ffi::c_char;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::{PROC_DENIED, PROC_DESCRIPTOR, PROC_LIST};
use crate::stat::Stat;
use crate::system::{self, AT_FDCWD, ask_warden, errno, set_errno};
use crate::text::Text;

const CLOSE: usize = system::number(3, 57);
const EPERM: i32 = 1;
const ENOENT: i32 = 2;
const EACCES: i32 = 13;
const PROC_ROOT_INODE: u64 = 1;

type Path = *const c_char;

/// Makes the call, which returns -1 if it fails. If that lacks a process which lives outside the stage, it is made
/// again in that process's own directory. The path must be null or a C string.
pub unsafe fn reaching(directory: i32, path: Path, call: &dyn Fn(Path) -> isize) -> isize {
    let result = call(path);
    if result != -1 || errno() != ENOENT {
        return result;
    }
    // SAFETY: the caller's promise.
    let parts = split(directory, unsafe { system::text(path) }.unwrap_or_default());
    parts.and_then(|(pid, rest)| call_outside(pid, rest, call)).unwrap_or(result)
}

/// The same, for a call that returns a pointer.
pub unsafe fn reaching_pointer(path: Path, call: &dyn Fn(Path) -> usize) -> usize {
    // SAFETY: the caller's promise.
    (unsafe { reaching(AT_FDCWD, path, &|path| call(path) as isize - 1) } + 1) as usize
}

/// The first name in a path, and what follows that.
fn first_name(mut path: &[u8]) -> (&[u8], &[u8]) {
    while let [b'/', rest @ ..] | [b'.', b'/', rest @ ..] = path {
        path = rest;
    }
    let end = path.iter().position(|&it| it == b'/').unwrap_or(path.len());
    path.split_at_checked(end).unwrap_or_default()
}

/// The pid whose directory the path leads through, and the rest of the path.
fn split(directory: i32, path: &[u8]) -> Option<(usize, &[u8])> {
    let is_absolute = path.starts_with(b"/");
    let (digits, rest) = match first_name(path) {
        (b"proc", rest) if is_absolute => first_name(rest),
        relative => (!is_absolute).then_some(relative)?,
    };
    let add = |sum: usize, &digit: &u8| {
        sum.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)? as usize)
    };
    let pid = digits.iter().try_fold(0, add).filter(|&it| it > 0)?;
    let is_in_proc = || {
        let here = Stat::of(directory, c".".as_ptr()).identity();
        here.1 == PROC_ROOT_INODE && here == Stat::of(AT_FDCWD, c"/proc".as_ptr()).identity()
    };
    (is_absolute || is_in_proc()).then_some((pid, rest))
}

/// `None` if the kernel's answer stands. The warden gives no answer at all where it knows no true one.
#[inline(never)]
fn call_outside(pid: usize, rest: &[u8], call: &dyn Fn(Path) -> isize) -> Option<isize> {
    let mut question = 0;
    let mut result = None;
    // The process may have moved away between the answer and the call, so a failure is asked about too.
    for _ in 0..2 {
        let Ok(found) = usize::try_from(ask_warden(PROC_DESCRIPTOR, [question, pid, 0])) else {
            set_errno(ENOENT);
            return None;
        };
        let mut path = Text::<320>::EMPTY;
        let path = path.push(b"/proc/self/fd/").and_then(|it| it.push_number(found as u64));
        result = path.and_then(|it| it.push(b"/.")?.push(rest)).map(|it| call(it.as_ptr()));
        // SAFETY: the call takes a number.
        unsafe { system::call(CLOSE, [found]) };
        if result != Some(-1) {
            break;
        }
        question = if matches!(errno(), EACCES | EPERM) { PROC_DENIED } else { 0 };
    }
    result
}

/// Every argument but the path fits in a general register, and is passed on as it came.
macro_rules! lookups {
    ($($name:ident($($at:ident)?; $($argument:ident),*) -> $result:ty;)*) => {
        interpose! {$(
            fn $name($($at: i32,)? path: Path, $($argument: usize),*) -> $result {
                let call = |path| next!($name($($at,)? path $(, $argument)*) -> $result) as isize;
                reaching([$($at,)? AT_FDCWD][0], path, &call) as $result
            }
        )*}
    };
}

lookups! {
    access(; mode) -> i32;
    eaccess(; mode) -> i32;
    euidaccess(; mode) -> i32;
    faccessat(at; mode, flags) -> i32;
    chdir(;) -> i32;
    readlink(; room, size) -> isize;
    readlinkat(at; room, size) -> isize;
    __readlink_chk(; room, size, real_size) -> isize;
    __open_2(; flags) -> i32;
    __open64_2(; flags) -> i32;
    __openat_2(at; flags) -> i32;
    __openat64_2(at; flags) -> i32;
}

/// The latest stream that was opened on `/proc`, and how many entries have been added to its end.
static LISTING: AtomicUsize = AtomicUsize::new(0);
static ADDED: AtomicUsize = AtomicUsize::new(0);

/// As much of a `struct dirent` as a pid needs.
#[repr(C)]
struct Entry {
    inode_and_offset: [u64; 2],
    size: u16,
    kind: u8,
    name: [u8; 13],
}

/// `ps -p` lists all processes, and so would never look its pid up.
fn or_named_process(stream: usize, found: usize) -> Option<usize> {
    const DT_DIR: u8 = 4;
    static mut ENTRY: Entry =
        Entry { inode_and_offset: [1; 2], size: 32, kind: DT_DIR, name: [0; 13] };
    if found != 0 || stream != LISTING.load(Relaxed) {
        return Some(found);
    }
    let pid = ask_warden(PROC_DESCRIPTOR, [PROC_LIST, ADDED.fetch_add(1, Relaxed), 0]);
    let mut name = Text::<13>::EMPTY;
    name.push_number(pid.try_into().ok()?)?;
    // SAFETY: both have that size, and the only programs that get an entry list `/proc` on one thread.
    unsafe { (&raw mut ENTRY.name).write(name.as_ptr().cast::<[u8; 13]>().read()) };
    Some(&raw const ENTRY as usize)
}

interpose! {
    fn opendir(path: Path) -> usize {
        let stream = reaching_pointer(path, &|path| next!(opendir(path) -> usize));
        if system::text(path) == Some(b"/proc") {
            LISTING.store(stream, Relaxed);
            ADDED.store(0, Relaxed);
        } else {
            LISTING.compare_exchange(stream, 0, Relaxed, Relaxed).ok();
        }
        stream
    }

    fn readdir(stream: usize) -> usize {
        or_named_process(stream, next!(readdir(stream) -> usize)).unwrap_or(0)
    }

    fn readdir64(stream: usize) -> usize {
        or_named_process(stream, next!(readdir64(stream) -> usize)).unwrap_or(0)
    }

    /// It follows links by their text, which would lead back into the stage's own `/proc`.
    fn realpath(path: Path, room: usize) -> usize {
        reaching_pointer(path, &|tried| {
            if tried == path {
                return next!(realpath(path, room) -> usize);
            }
            set_errno(EACCES);
            0
        })
    }
}
