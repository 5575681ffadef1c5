//! A program's standard output or error. A write to a FUSE file is answered once it is saved; a
//! kernel pipe is emptied as fast as its contents are.
//!
//! A thread cannot be dumped inside a FUSE request, and a write that meets a move cannot be called
//! back, as nothing completes then. So the write travels without its caller, the thread is set to
//! make its system call again, and that request adopts the write instead of making another.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Request};
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Caller, Event};
use super::turn::{CHUNK_BYTES, End, Turn};
use crate::leash::{Cause, Remedy};

#[derive(Serialize, Deserialize)]
pub(super) struct Output {
    pub to: Descriptor,
    stream: usize,
    /// From a kernel pipe, one at most.
    writes: Vec<Write>,
    /// For each thread that repeats a long system call, how much of that was saved the first time.
    repeats: BTreeMap<i32, usize>,
    /// What comes before the contents of the kernel pipe.
    unpiped: Bytes,
    broken: bool,
    #[serde(skip)]
    pub end: Option<End>,
    /// The program has closed it, or it is a broken kernel pipe.
    closed: bool,
}

#[derive(Serialize, Deserialize)]
struct Write {
    data: Bytes,
    /// Zero for what came from a kernel pipe.
    thread: i32,
    progress: Progress,
    #[serde(skip)]
    waiter: Option<Waiter>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Progress {
    Unsent,
    Sent(CallId),
    Saved,
}

#[derive(Clone, Copy)]
struct Waiter {
    caller: Caller,
    interrupted: bool,
}

impl Output {
    pub fn new(to: Descriptor, stream: usize) -> Self {
        let (writes, repeats, unpiped) = Default::default();
        Self { to, stream, writes, repeats, unpiped, broken: false, end: None, closed: false }
    }

    /// Nothing more will come, and all that came is saved, or never will be.
    pub fn is_done(&self) -> bool {
        self.closed && !self.writes.iter().any(|write| write.progress != Progress::Saved)
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.writes.iter().any(|write| write.progress == Progress::Sent(call))
    }

    /// Fails if the reader was lost. The program gets a broken pipe, as if that had closed.
    pub fn completed(
        &mut self,
        call: CallId,
        result: Result<(), CallError>,
    ) -> Result<(), CallError> {
        let (progress, result) = match result {
            Ok(()) => (Progress::Saved, Ok(())),
            Err(CallError::Cancelled | CallError::WouldBlock | CallError::Overloaded) => {
                (Progress::Unsent, Ok(()))
            }
            Err(error) => {
                self.broken = true;
                (Progress::Unsent, if error == CallError::BrokenPipe { Ok(()) } else { Err(error) })
            }
        };
        let write = self.writes.iter_mut().find(|write| write.progress == Progress::Sent(call));
        write.into_iter().for_each(|write| write.progress = progress);
        result
    }

    pub fn mend(&mut self, thread: i32, remedy: Remedy) -> io::Result<()> {
        match (remedy, &self.end) {
            (Remedy::Skip(saved), _) => _ = self.repeats.insert(thread, saved),
            (Remedy::Append(rest), Some(End::Pipe(pipe))) => {
                let piped = read_pipe(pipe)?.unwrap_or_default();
                self.unpiped = [&self.unpiped[..], &piped, &rest].concat().into();
            }
            (Remedy::Append(_), _) => {}
        }
        Ok(())
    }

    pub fn pump(&mut self, turn: &mut Turn) -> io::Result<()> {
        self.take_requests(turn)?;

        for mut write in std::mem::take(&mut self.writes) {
            if self.advance(turn, &mut write)? {
                self.writes.push(write);
            }
        }
        self.empty_pipe(turn)
    }

    fn take_requests(&mut self, turn: &mut Turn) -> io::Result<()> {
        let Some(End::Fuse(fuse)) = &self.end else { return Ok(()) };
        for event in turn.events(fuse)? {
            match event {
                Event::Write(caller, data) => match self.repeats.remove(&caller.thread) {
                    Some(saved) => {
                        fuse.written(caller.request, saved.min(data.len()));
                        if saved > data.len() {
                            self.repeats.insert(caller.thread, saved - data.len());
                        }
                    }
                    None => adopt_or_add(&mut self.writes, caller, data),
                },
                Event::Read(caller, _) => fuse.fail(caller.request, Errno::BADF),
                Event::Interrupt(request) => {
                    for write in &mut self.writes {
                        let waiter =
                            write.waiter.as_mut().filter(|it| it.caller.request == request);
                        let Some(waiter) = waiter else { continue };
                        waiter.interrupted = true;
                        if let (Progress::Sent(call), false) = (write.progress, turn.frozen) {
                            turn.cx.cancel(call);
                        }
                    }
                }
                Event::Closed => self.closed = true,
                Event::Answered => {}
            }
        }
        if self.closed {
            self.end = None;
        }
        Ok(())
    }

    /// Says whether the write is still to be kept.
    fn advance(&self, turn: &mut Turn, write: &mut Write) -> io::Result<bool> {
        let cause = match (write.progress, write.waiter) {
            (Progress::Saved, Some(waiter)) => {
                if let Some(End::Fuse(fuse)) = &self.end {
                    fuse.written(waiter.caller.request, write.data.len());
                }
                return Ok(false);
            }
            (Progress::Saved, None) => return Ok(write.thread != 0),
            (Progress::Sent(_), Some(waiter)) if waiter.interrupted && turn.frozen => Cause::Move,
            (Progress::Sent(_), _) => return Ok(true),
            // Its thread will ask again.
            (Progress::Unsent, None) if self.broken || write.thread != 0 => return Ok(false),
            (Progress::Unsent, Some(_)) if self.broken => Cause::BrokenPipe,
            (Progress::Unsent, Some(waiter)) if waiter.interrupted => Cause::Signal,
            (Progress::Unsent, _) => {
                self.send(turn, write);
                return Ok(true);
            }
        };
        if let Some(waiter) = write.waiter.take() {
            turn.fail(self.stream, waiter.caller, cause)?;
        }
        Ok(cause == Cause::Move)
    }

    fn empty_pipe(&mut self, turn: &mut Turn) -> io::Result<()> {
        let Some(End::Pipe(pipe)) = &self.end else { return Ok(()) };
        if !turn.may_call || !self.writes.is_empty() {
            return Ok(());
        }
        if self.broken {
            self.unpiped.clear();
        } else if self.unpiped.is_empty() {
            let Some(data) = read_pipe(pipe)? else { return Ok(()) };
            self.unpiped = data;
        }
        let data = self.unpiped.split_to(self.unpiped.len().min(CHUNK_BYTES));
        if data.is_empty() {
            (self.closed, self.end) = (true, None);
        } else {
            let mut write = Write { data, thread: 0, progress: Progress::Unsent, waiter: None };
            self.send(turn, &mut write);
            self.writes.push(write);
        }
        Ok(())
    }

    fn send(&self, turn: &mut Turn, write: &mut Write) {
        if turn.may_call {
            let (to, data) = (self.to, write.data.clone());
            let request = Request::Write { to, data, pass: Vec::new(), chained: false };
            write.progress = Progress::Sent(turn.cx.call(request));
        }
    }
}

fn adopt_or_add(writes: &mut Vec<Write>, caller: Caller, data: Bytes) {
    let waiter = Some(Waiter { caller, interrupted: false });
    // A signal's handler may write something else first.
    let is_repeated =
        |it: &&mut Write| it.waiter.is_none() && it.thread == caller.thread && it.data == data;
    match writes.iter_mut().find(is_repeated) {
        Some(write) => write.waiter = waiter,
        None => {
            writes.push(Write { data, thread: caller.thread, progress: Progress::Unsent, waiter })
        }
    }
}

/// All that is in it, if anything; no bytes at its end.
fn read_pipe(pipe: &OwnedFd) -> io::Result<Option<Bytes>> {
    let waiting = rustix::io::ioctl_fionread(pipe)? as usize;
    let mut data = Vec::with_capacity(waiting.max(1));
    match rustix::io::read(pipe, spare_capacity(&mut data)) {
        Ok(_) => Ok(Some(data.into())),
        Err(Errno::AGAIN) => Ok(None),
        Err(error) => Err(error.into()),
    }
}
