//! What `/proc` and the stack say about whether this program's output may be held.

use core::ffi::c_char;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::Relaxed;

use crate::files::O_CLOEXEC;
use crate::guard::{self, SIGNALS, SIGPROF, SIGSYS};
use crate::system::{self, AT_FDCWD, PAGE_BYTES, number};
use crate::text::Text;
use crate::{python, tables};

const OPENAT: usize = number(257, 56);
const READ: usize = number(0, 63);
const CLOSE: usize = number(3, 57);
const SIGINT: i32 = 2;
const O_ACCMODE: u64 = 3;
/// The kernel leaves at least twice as much free for the first stack to grow into.
const FIRST_STACK_REACH: usize = 64 << 20;

/// An address in the stack on which the program began.
static FIRST_STACK: AtomicUsize = AtomicUsize::new(0);

/// Room to read into. It is never on the stack, which may be a coroutine's small one.
pub type Page = [u8; PAGE_BYTES];

/// The start of a file that has a field on each line.
pub struct Status<'a>(&'a mut Page);

/// Reads into `page` for as long as `wants_more`, and says whether it came to the end. A sandbox could kill the
/// program for our calls, so this makes only those that the loader has made.
fn read(path: *const c_char, page: &mut [u8], wants_more: fn(&[u8]) -> bool) -> bool {
    // SAFETY: the kernel checks the path, there is that much room, and the descriptor is ours.
    unsafe {
        let file = system::call(OPENAT, [AT_FDCWD as _, path as _, O_CLOEXEC as _]) as usize;
        loop {
            let count = system::call(READ, [file, page.as_mut_ptr() as _, page.len()]);
            if count == 0 || !page.get(..count as usize).is_some_and(wants_more) {
                system::call(CLOSE, [file]);
                return count == 0;
            }
        }
    }
}

impl<'a> Status<'a> {
    pub fn read(page: &'a mut Page) -> Self {
        Self::at(c"/proc/self/status".as_ptr(), page)
    }

    fn at(path: *const c_char, page: &'a mut Page) -> Self {
        page.fill(0);
        read(path, page, |_| false);
        Self(page)
    }

    fn line(&self, name: &str) -> Option<&[u8]> {
        self.0.split(|&it| it == b'\n').find_map(|it| it.strip_prefix(name.as_bytes()))
    }

    fn number(&self, name: &str, radix: u32) -> Option<u64> {
        self.line(name)?.iter().try_fold(0, |sum, &digit| {
            Some(sum * u64::from(radix) + u64::from(char::from(digit).to_digit(radix)?))
        })
    }

    /// A handler of the program's could end it in the middle of a large write, when nobody can tell how much of
    /// that is out. Another thread could act while this one holds bytes, and so could a store to shared memory.
    pub fn allows_guard(self) -> bool {
        let bit = |signal: i32| 1_u64 << (signal - 1);
        let ours: u64 = SIGNALS.into_iter().map(bit).sum();
        let lacks = |name, signals: u64| self.number(name, 16).is_some_and(|it| it & signals == 0);
        let harmless =
            if python::is_interpreters(guard::handler_of(SIGINT)) { bit(SIGINT) } else { 0 };
        let is_private = |lines: &[u8]| {
            lines.split(|&it| it == b' ').all(|it| !matches!(it, [_, b'w', _, b's']))
        };
        self.number("Threads:\t", 10) == Some(1)
            && lacks("SigCgt:\t", !(ours | harmless) | bit(SIGPROF) | bit(SIGSYS))
            && lacks("SigBlk:\t", ours)
            && lacks("SigIgn:\t", ours)
            && read(c"/proc/self/maps".as_ptr(), self.0, is_private)
    }

    pub fn is_sandboxed(&self) -> bool {
        self.number("Seccomp_filters:\t", 10).is_none_or(|it| it > tables::seccomp_filters())
    }

    pub fn is_traced(&self) -> bool {
        self.number("TracerPid:\t", 10) != Some(0)
    }
}

fn stack_address() -> usize {
    let local = 0_u8;
    &raw const local as usize
}

/// For the constructor.
pub fn note_first_stack() {
    FIRST_STACK.store(stack_address(), Relaxed);
}

/// Any other stack may have no room for the signal of a call that is caught.
pub fn is_on_first_stack() -> bool {
    stack_address().abs_diff(FIRST_STACK.load(Relaxed)) < FIRST_STACK_REACH
}

/// It has threads and handlers, but needs no guard. While it prints, all its input, output and messages go through
/// stdio, one thread prints at a time, and a handler only removes its temporary files before it dies.
pub fn is_gnu_sort() -> bool {
    let name = crate::symbols::objects().find_map(|it| it.find(b"program_invocation_short_name"));
    // SAFETY: both are C strings of the C library's, and null only asks for the domain.
    unsafe {
        name.and_then(|it| system::text(*(it as *const *const c_char))) == Some(b"sort")
            && system::text(next!(textdomain(0_usize) -> *const c_char)) == Some(b"coreutils")
    }
}

/// Whether the file is open only for reading, and has no lock that its closing would give up.
pub fn closes_unnoticed(file: i32, page: &mut Page) -> bool {
    let mut path = Text::<32>::EMPTY;
    path.push(b"/proc/self/fdinfo/").and_then(|it| it.push_number(file));
    let info = Status::at(path.as_ptr().cast(), page);
    info.number("flags:\t", 8).is_some_and(|it| it & O_ACCMODE == 0) && info.line("lock:").is_none()
}
