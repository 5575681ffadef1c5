//! Showing a moved process's first start time in `/proc/PID/stat`. `stage/src/moving/start_times.rs` says why.
//!
//! A program that opens such a file gets a corrected copy in memory. That is made anew when it is read again from its start.

use core::ffi::c_char;
use core::sync::atomic::AtomicBool;
use core::sync::atomic::Ordering::Relaxed;

use crate::files::O_CLOEXEC;
use crate::stat::Stat;
use crate::system::{self, AT_FDCWD, number};
use crate::tables::{has_notes, note};
use crate::text::Text;

const CLOSE: usize = number(3, 57);
const DUP3: usize = number(292, 24);
const FCHMOD: usize = number(91, 52);
const FCNTL: usize = number(72, 25);
const FSTATFS: usize = number(138, 44);
const FTRUNCATE: usize = number(77, 46);
const MEMFD_CREATE: usize = number(319, 279);
const OPENAT: usize = number(257, 56);
const PREAD: usize = number(17, 67);
const PWRITE: usize = number(18, 68);
const F_GETFD: usize = 1;
const MFD_CLOEXEC: usize = 1;
const PROC_SUPER_MAGIC: usize = 0x9fa0;
/// A copy is known by this mode: a regular file that all may read, and that is sticky.
const COPY_MODE: u32 = 0o101_444;
/// The start time's place among the fields that follow the process's name.
const FIELD: usize = 19;

/// It has 52 numbers.
type Line = Text<1280>;

static HAS_COPY: AtomicBool = AtomicBool::new(false);

/// For a file that has just been opened by this path, which must be a C string. No move comes while the real one is open.
pub unsafe fn correct(file: i32, path: *const c_char) {
    // SAFETY: the caller's promise.
    let mut parts = unsafe { system::text(path) }.unwrap_or_default().rsplit(|&it| it == b'/');
    // A thread's file has the start time of that thread.
    if parts.next() == Some(b"stat")
        && has_notes()
        && !parts.any(|it| it == b"task" || it == b"thread-self")
    {
        replace_with_copy(file as usize);
    }
}

#[inline(never)]
fn replace_with_copy(file: usize) -> Option<()> {
    let mut file_system = [0_usize; 15];
    // SAFETY: the calls take numbers, a C string, and room for a `struct statfs`.
    unsafe {
        system::call(FSTATFS, [file, &raw mut file_system as usize]);
        (file_system[0] == PROC_SUPER_MAGIC).then_some(())?;
        let line = corrected(&read(file)?)?;
        let copy =
            usize::try_from(system::call(MEMFD_CREATE, [c"stat".as_ptr() as _, MFD_CLOEXEC]))
                .ok()?;
        write(copy, &line);
        system::call(FCHMOD, [copy, COPY_MODE as usize]);
        HAS_COPY.store(true, Relaxed);
        let flags = if system::call(FCNTL, [file, F_GETFD]) > 0 { O_CLOEXEC } else { 0 };
        system::call(DUP3, [copy, file, flags as usize]);
        system::call(CLOSE, [copy]);
    }
    Some(())
}

/// For a file that is about to be read from its start. A copy becomes empty once its process has gone.
#[inline(never)]
fn renew(file: i32) -> Option<()> {
    (HAS_COPY.load(Relaxed) && Stat::of_descriptor(file).mode == COPY_MODE).then_some(())?;
    let (old, mut path) = (read(file as usize)?, Text::<32>::EMPTY);
    path.push(b"/proc/")?.push(pid_in(&old)?)?.push(b"/stat")?;
    // SAFETY: the path ends in zero, and the other call takes a number.
    unsafe {
        let real =
            system::call(OPENAT, [AT_FDCWD as _, path.as_ptr() as _, O_CLOEXEC as _]) as usize;
        write(file as usize, &read(real).as_ref().and_then(corrected).unwrap_or(Line::EMPTY));
        system::call(CLOSE, [real]);
    }
    Some(())
}

/// `None` unless the line is that of a process which has moved.
fn corrected(line: &Line) -> Option<Line> {
    let parse = |digits: &[u8]| {
        let add = |sum: i64, &digit: &u8| {
            sum.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into())
        };
        digits.iter().try_fold(0, add)
    };
    let [arrival, shown, _] = note(b's', parse(pid_in(line)?)? as u64)?;
    let text = line.get();
    let name_end = text.iter().rposition(|&it| it == b')')?;
    let mut blanks = (name_end..text.len()).filter(|&at| text.get(at) == Some(&b' '));
    let (start, end) = (blanks.nth(FIELD)? + 1, blanks.next()?);
    // A later process may have got its pid.
    (parse(text.get(start..end)?)? <= arrival).then_some(())?;
    let mut new = Line::EMPTY;
    new.push(text.get(..start)?)?.push_number(shown as u64)?.push(text.get(end..)?)?;
    Some(new)
}

fn pid_in(line: &Line) -> Option<&[u8]> {
    line.get().split(|&it| it == b' ').next().filter(|it| !it.is_empty())
}

fn read(file: usize) -> Option<Line> {
    let mut line = Line::EMPTY;
    line.push_with(|room| {
        // SAFETY: there is that much room.
        unsafe { system::call(PREAD, [file, room.as_mut_ptr() as _, room.len(), 0]) }
            .try_into()
            .ok()
    })?;
    Some(line)
}

fn write(copy: usize, line: &Line) {
    // SAFETY: the line has that many bytes.
    unsafe {
        system::call(PWRITE, [copy, line.as_ptr() as _, line.get().len(), 0]);
        system::call(FTRUNCATE, [copy, line.get().len()]);
    }
}

fn renew_if(is_at_start: bool, file: i32) {
    if is_at_start {
        renew(file);
    }
}

macro_rules! rereadings {
    ($lseek:ident, $pread:ident) => {
        interpose! {
            fn $lseek(file: i32, offset: i64, whence: i32) -> i64 {
                renew_if(offset == 0 && whence == 0, file);
                next!($lseek(file, offset, whence) -> i64)
            }

            fn $pread(file: i32, room: usize, size: usize, offset: i64) -> isize {
                renew_if(offset == 0, file);
                next!($pread(file, room, size, offset) -> isize)
            }
        }
    };
}

rereadings!(lseek, pread);
rereadings!(lseek64, pread64);

/// The stream must be one that is open.
pub unsafe fn file_of(stream: usize) -> i32 {
    // SAFETY: the caller's promise.
    system::keeping_errno(|| unsafe { next!(fileno(stream) -> i32) })
}

interpose! {
    fn rewind(stream: usize) -> () {
        renew(file_of(stream));
        next!(rewind(stream) -> ())
    }

    fn fseek(stream: usize, offset: i64, whence: i32) -> i32 {
        renew_if(offset == 0 && whence == 0, file_of(stream));
        next!(fseek(stream, offset, whence) -> i32)
    }
}
