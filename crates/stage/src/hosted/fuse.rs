//! The server of a FUSE file system whose root is one file that cannot seek.
//!
//! It answers at once whatever does not concern the stream. Layouts are those of `linux/fuse.h`.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;

use bytes::{Buf, BufMut, Bytes};
use rustix::io::Errno;

/// The kernel splits a longer write, and sends each part once the one before is answered.
const WRITE_BYTES_MAX: usize = 1 << 20;
const PAGE_BYTES: usize = 4096;
const REQUEST_HEAD_BYTES: usize = 40;
const WRITE_HEAD_BYTES: usize = 40;
/// Libraries size their buffers by this, and each write is a round trip.
const BLOCK_BYTES: u32 = 64 << 10;

const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const SETATTR: u32 = 4;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const STATFS: u32 = 17;
const RELEASE: u32 = 18;
const INIT: u32 = 26;
const INTERRUPT: u32 = 36;
const BATCH_FORGET: u32 = 42;

/// `ATOMIC_O_TRUNC`, `BIG_WRITES` and `MAX_PAGES`.
const INIT_FLAGS: u32 = 1 << 3 | 1 << 5 | 1 << 22;
/// `DIRECT_IO`, `NONSEEKABLE`, `STREAM` and `NOFLUSH`.
const OPEN_FLAGS: u32 = 1 | 1 << 2 | 1 << 4 | 1 << 5;

thread_local! {
    /// The kernel wants room for the longest request in every read.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; WRITE_BYTES_MAX + PAGE_BYTES]);
}

pub(super) struct Fuse(pub OwnedFd);

/// A thread that waits in a system call.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub request: u64,
    pub thread: i32,
    pub is_read: bool,
}

pub(super) enum Event {
    Read(Caller, u32),
    Write(Caller, Bytes),
    /// The thread that made this request has a signal, and waits even if that is `SIGKILL`.
    Interrupt(u64),
    Answered,
    /// The last descriptor was closed.
    Closed,
}

impl Fuse {
    pub fn next(&self) -> io::Result<Option<Event>> {
        BUFFER.with_borrow_mut(|buffer| match rustix::io::read(&self.0, &mut buffer[..]) {
            Ok(size) => Ok(Some(self.on_request(&buffer[..size]))),
            Err(Errno::AGAIN) => Ok(None),
            Err(Errno::NODEV | Errno::CONNABORTED) => Ok(Some(Event::Closed)),
            Err(error) => Err(error.into()),
        })
    }

    pub fn reply(&self, request: u64, body: &[u8]) {
        self.send(request, 0, body);
    }

    pub fn written(&self, request: u64, count: usize) {
        self.reply(request, &structure(8, &[(0, count as u32)]));
    }

    pub fn fail(&self, request: u64, error: Errno) {
        self.send(request, -error.raw_os_error(), &[]);
    }

    fn on_request(&self, bytes: &[u8]) -> Event {
        let (head, mut body) = bytes.split_at(REQUEST_HEAD_BYTES);
        let (opcode, request) = ((&head[4..]).get_u32_ne(), (&head[8..]).get_u64_ne());
        let caller =
            Caller { request, thread: (&head[32..]).get_i32_ne(), is_read: opcode == READ };
        match opcode {
            READ => return Event::Read(caller, (&body[16..]).get_u32_ne()),
            WRITE => {
                return Event::Write(caller, Bytes::copy_from_slice(&body[WRITE_HEAD_BYTES..]));
            }
            INTERRUPT => return Event::Interrupt(body.get_u64_ne()),
            INIT => {
                let mut init = structure(
                    28,
                    &[(0, 7), (4, 31), (12, INIT_FLAGS), (20, WRITE_BYTES_MAX as u32)],
                );
                init.put_u16_ne((WRITE_BYTES_MAX / PAGE_BYTES) as u16);
                init.resize(64, 0);
                self.reply(request, &init);
            }
            GETATTR | SETATTR => {
                let (inode, mode, links) = ((16, 1), (76, libc::S_IFREG | 0o666), (80, 1));
                self.reply(request, &structure(104, &[inode, mode, links, (96, BLOCK_BYTES)]));
            }
            OPEN => self.reply(request, &structure(16, &[(8, OPEN_FLAGS)])),
            STATFS => self.reply(request, &structure(80, &[(40, BLOCK_BYTES)])),
            RELEASE => self.reply(request, &[]),
            FORGET | BATCH_FORGET => {}
            _ => self.fail(request, Errno::NOSYS),
        }
        Event::Answered
    }

    /// A reply fails only if its request has gone.
    fn send(&self, request: u64, error: i32, body: &[u8]) {
        let mut head = structure(8, &[(0, 16 + body.len() as u32), (4, error.cast_unsigned())]);
        head.put_u64_ne(request);
        rustix::io::writev(&self.0, &[IoSlice::new(&head), IoSlice::new(body)]).ok();
    }
}

/// Zeroes, but for these fields, by their offsets.
fn structure(size: usize, fields: &[(usize, u32)]) -> Vec<u8> {
    let mut bytes = vec![0; size];
    for &(offset, value) in fields {
        (&mut bytes[offset..]).put_u32_ne(value);
    }
    bytes
}
