//! Which system call is behind a request on a FUSE file.
//!
//! The request does not say. The kernel cuts a write after 256 pages of memory, with no sign that more
//! follows, and it can make the same request for a `splice` as for a `read`. But the thread sleeps in its
//! call until the node answers, so `/proc` shows that call, and its buffers are still in place.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::size_limit;
use crate::protocol::leash::{Call, FromWarden, Inquiry, Leash};
use crate::system_call::SystemCall;
use driftline_twin::trace::Thread;

const LOOK_EVERY: Duration = Duration::from_micros(20);
/// Where its user time is in a thread's `stat`, counting from the end of its name.
const USER_TICKS_FIELD: usize = 11;
const FLAGS_FIELD: usize = 6;
/// A thread that has run its own code for this long waits for no request, as the node has closed the file.
const USER_TICKS_MAX: u64 = 3;

/// The numbers of calls in a 32-bit x86 program. No 64-bit call that has one of them reads or writes.
const X86_WRITE: i64 = 4;
const X86_WRITEV: i64 = 146;
const X86_COPIES: [i64; 3] = [187, 239, 313];
/// The last three are those of a 32-bit x86 program.
const READS: [i64; 6] = [libc::SYS_read, libc::SYS_readv, libc::SYS_preadv2, 3, 145, 378];

/// The kernel gives no request this number.
const NO_REQUEST: u64 = 0;

/// For a thread that has arrived and has yet to run. The answer brings its files while the move is being committed, so
/// that its first write need not wait for them.
pub(crate) fn ahead(stream: usize, thread: i32) -> Inquiry {
    Inquiry { stream, request: NO_REQUEST, thread, offset: 0, part_bytes: 0, whole_bytes_max: 0 }
}

pub(crate) fn answer(inquiry: Inquiry, leash: &Leash) -> io::Result<()> {
    let open = |name| File::open(format!("/proc/{0}/task/{0}/{name}", inquiry.thread));
    let files = ["wchan", "syscall"].map(open);
    let limit = size_limit::of(Thread(inquiry.thread));
    let (call, files) =
        (identify(&inquiry, limit), Vec::from_iter(files.iter().flatten().map(AsFd::as_fd)));
    // The node would judge the thread's next request by a call that has not made it, or miss the limit.
    let files = if matches!(call, Call::Hidden) || limit.is_some() { &[] } else { &files[..] };
    leash.send_now(&FromWarden::Identified(inquiry, call), files)
}

fn identify(inquiry: &Inquiry, limit: Option<u64>) -> Call {
    let thread = Thread(inquiry.thread);
    // A worker of an io_uring shows the call in which its program was when the worker began.
    if statistic(thread, FLAGS_FIELD).is_none_or(|it| it & libc::PF_IO_WORKER as u64 != 0) {
        return Call::Hidden;
    } else if inquiry.request == NO_REQUEST {
        return Call::Ordinary;
    }
    let Some(SystemCall { number, arguments }) = await_call(thread) else {
        return Call::Hidden;
    };
    if READS.contains(&number) {
        return Call::Ordinary;
    } else if crate::moving::calls::is_copy(number) || X86_COPIES.contains(&number) {
        return Call::Copy;
    }
    let Some(buffers) = buffers(thread, number, arguments) else { return Call::Hidden };
    let size = buffers.iter().fold(0_usize, |sum, it| sum.saturating_add(it.iov_len));
    if limit.is_some_and(|max| inquiry.offset.saturating_add(size as u64) >= max) {
        return Call::Limited;
    }
    if size <= inquiry.part_bytes || size > inquiry.whole_bytes_max {
        return Call::Ordinary;
    }
    let Some(whole) = gather(thread, &buffers, size) else { return Call::Ordinary };
    let (part, rest) = whole.split_at(inquiry.part_bytes);
    Call::LongerWrite { digest: xxh3_128(part), rest: whole.slice_ref(rest) }
}

/// The thread may have yet to fall asleep after its request.
pub(crate) fn await_call(thread: Thread) -> Option<SystemCall> {
    let mut first_ticks = None;
    loop {
        let shown = thread.text("syscall");
        if !shown.starts_with("running") {
            return SystemCall::parse(&shown);
        }
        let ticks = statistic(thread, USER_TICKS_FIELD)?;
        (ticks < *first_ticks.get_or_insert(ticks) + USER_TICKS_MAX).then_some(())?;
        std::thread::sleep(LOOK_EVERY);
    }
}

fn statistic(thread: Thread, field: usize) -> Option<u64> {
    thread.text("stat").rsplit(')').next()?.split_whitespace().nth(field)?.parse().ok()
}

/// `None` unless the call is a write.
fn buffers(thread: Thread, number: i64, [_, address, count]: [u64; 3]) -> Option<Vec<libc::iovec>> {
    let buffer = |at: u64, size: u64| libc::iovec { iov_base: at as _, iov_len: size as usize };
    let word_bytes = match number {
        libc::SYS_write | X86_WRITE => return Some(vec![buffer(address, count)]),
        libc::SYS_writev | libc::SYS_pwritev2 => 8,
        X86_WRITEV => 4,
        _ => return None,
    };
    let list =
        thread.read(address, 2 * word_bytes * count.min(libc::UIO_MAXIOV as u64) as usize)?;
    let word = |bytes: &[u8]| bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    let pairs = list.chunks_exact(2 * word_bytes).map(|it| it.split_at(word_bytes));
    Some(pairs.map(|(at, size)| buffer(word(at), word(size))).collect())
}

/// `None` if a buffer has a bad address, at which the kernel will end the write too.
fn gather(thread: Thread, buffers: &[libc::iovec], size: usize) -> Option<Bytes> {
    let mut bytes = vec![0_u8; size];
    let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: size };
    // SAFETY: the kernel reads both lists, and writes at most `size` bytes to `bytes`.
    let count = unsafe {
        libc::process_vm_readv(
            thread.0,
            &raw const ours,
            1,
            buffers.as_ptr(),
            buffers.len() as _,
            0,
        )
    };
    (count == size.cast_signed()).then(|| bytes.into())
}
