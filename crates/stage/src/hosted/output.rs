//! A program's standard output or error. A write to a FUSE file is answered once it is saved; a
//! kernel pipe is emptied as fast as its contents are.
//!
//! A thread cannot be dumped inside a FUSE request, and a write that meets a move cannot be called
//! back, as nothing completes then. So the write travels without its caller, the thread is set to
//! make its system call again, and that request adopts the write instead of making another.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Direction, Request};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use super::fuse::{Caller, Event};
use super::pipe::{Errand, Outcome};
use super::turn::{CHUNK_BYTES, End, Turn};
use crate::leash::{Cause, Remedy};

#[derive(Serialize, Deserialize)]
pub(super) struct Output {
    pub to: Descriptor,
    /// Its place among the plan's ports.
    pub stream: usize,
    /// The stream has been told that nothing more will come.
    is_shut: bool,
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
        Self {
            to,
            stream,
            is_shut: false,
            writes,
            repeats,
            unpiped,
            broken: false,
            end: None,
            closed: false,
        }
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
        match (remedy, &mut self.end) {
            (Remedy::Skip(saved), _) => _ = self.repeats.insert(thread, saved),
            (Remedy::Append(rest), Some(End::Pipe(pipe))) => {
                pipe.call_off();
                take_in(&mut self.unpiped, pipe.await_outcome())?;
                pipe.begin(Errand::ReadNow);
                take_in(&mut self.unpiped, pipe.await_outcome())?;
                take_in(&mut self.unpiped, Some(Ok(rest)))?;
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
        self.empty_pipe(turn)?;
        // A connection's standard error is that of the worker's later jobs too.
        if self.stream != 2 && !turn.frozen && self.is_done() && !self.is_shut {
            self.is_shut = true;
            turn.cx.call(Request::Shutdown(self.to, Direction::Write));
        }
        Ok(())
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
        let Some(End::Pipe(pipe)) = &mut self.end else { return Ok(()) };
        let has_ended = take_in(&mut self.unpiped, pipe.outcome())?;
        if !turn.may_call || !self.writes.is_empty() {
            return Ok(());
        }
        if self.broken {
            self.unpiped.clear();
        } else if self.unpiped.is_empty() && !has_ended {
            pipe.begin(Errand::Read);
            return Ok(());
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
    // A signal's handler may write something else first. A `splice` may have found more to write.
    let is_repeated = |it: &&mut Write| {
        it.waiter.is_none() && it.thread == caller.thread && data.starts_with(&it.data)
    };
    match writes.iter_mut().find(is_repeated) {
        Some(write) => write.waiter = waiter,
        None => {
            writes.push(Write { data, thread: caller.thread, progress: Progress::Unsent, waiter })
        }
    }
}

/// Returns whether the pipe has ended, which a later read would say again.
fn take_in(unpiped: &mut Bytes, read: Option<Outcome>) -> io::Result<bool> {
    match read {
        None | Some(Err(Errno::AGAIN)) => {}
        Some(Err(error)) => return Err(error.into()),
        Some(Ok(data)) if data.is_empty() => return Ok(true),
        Some(Ok(data)) if unpiped.is_empty() => *unpiped = data,
        Some(Ok(data)) => *unpiped = [&unpiped[..], &data].concat().into(),
    }
    Ok(false)
}
