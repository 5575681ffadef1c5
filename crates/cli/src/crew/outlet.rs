//! Copying the members' writes to one of this command's own descriptors, which others may write too.
//!
//! Each goes in a call of its own, so that a pipe keeps it whole. See [`driftline_stage::copying`].

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result};
use driftline_client::Cause;
use driftline_stage::copying::{Fate, Label};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendFlags, send};
use rustix::pipe::PIPE_BUF;

use super::Portable;
use super::stdio::{CHUNK_BYTES, nonblocking_pipe, write_all};

pub struct Outlet {
    file: OwnedFd,
    kind: FileType,
    /// It is this command's own opening of a pipe.
    is_nonblocking: bool,
    recalls: Mutex<Recalls>,
    /// Readable once a write has been dropped.
    bell: OwnedFd,
    announce: Box<dyn Fn(Label, Fate) + Send + Sync>,
}

#[derive(Default)]
struct Recalls {
    /// By member and descriptor, the last write that can no longer be dropped.
    begun: BTreeMap<(u32, i32), u64>,
    dropped: BTreeSet<Label>,
    /// These are judged only if the file is full before they are copied. Each may want to hear of room.
    pending: BTreeMap<Label, bool>,
    is_full: bool,
}

impl Outlet {
    pub fn new(
        file: OwnedFd,
        announce: impl Fn(Label, Fate) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let kind = FileType::from_raw_mode(fstat(&file)?.st_mode);
        // `poll` calls a pipe full while its last page still takes short writes.
        let own = nonblocking_pipe(&file);
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        Ok(Self {
            kind,
            is_nonblocking: own.is_some(),
            file: own.unwrap_or(file),
            recalls: Mutex::default(),
            bell,
            announce: Box::new(announce),
        })
    }

    /// Until `from` ends, or nobody reads the file; then its writers get the broken pipe. The loss of a
    /// writer is not reported here, as that is a member, and is missed anyway. Says whether it was read to its end.
    pub fn drain(
        self: &Arc<Self>,
        from: Portable,
        has_labels: bool,
        on_copied: impl Fn(usize),
        on_loss: impl Fn(),
    ) -> Result<bool> {
        let (from, mut pending) = (Arc::new(from), Vec::new());
        let _watching = self.close_when_unread(from.clone())?;
        loop {
            let data = match from.receive_output(CHUNK_BYTES) {
                Ok(Some(message)) => message.data,
                Ok(None) => return Ok(!from.is_closed()),
                Err(error) if error.cause() == Cause::WriterLost => {
                    on_loss();
                    continue;
                }
                Err(error) => return Err(error).context("the output is cut short"),
            };
            let copied = if has_labels {
                pending.extend_from_slice(&data);
                self.copy_writes(&mut pending, &on_copied)
            } else {
                self.copy_lines(&data).map(|()| on_copied(data.len()))
            };
            match copied {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(false),
                copied => copied.context("cannot write the output")?,
            }
        }
    }

    /// See [`driftline_stage::Report::Recall`].
    pub fn recall(self: &Arc<Self>, label: Label, wants_room: bool) {
        let mut recalls = self.recalls();
        // A member has one write at a time, so an earlier recall came too late.
        recalls.pending.retain(|it, _| (it.member, it.number) != (label.member, label.number));
        recalls.pending.insert(label, wants_room);
        if recalls.is_full {
            self.judge(&mut recalls);
        } else if self.kind == FileType::CharacterDevice
            && recalls.begun.get(&(label.member, label.number)) == Some(&label.ordinal)
            && !self.has_room(Some(&Timespec::default()))
        {
            // A terminal has stalled in the middle of it.
            (self.announce)(label, Fate::Copied);
        }
    }

    /// For when the file is full.
    fn judge(self: &Arc<Self>, recalls: &mut Recalls) {
        for (label, wants_room) in std::mem::take(&mut recalls.pending) {
            if recalls.begun.get(&(label.member, label.number)) >= Some(&label.ordinal) {
                (self.announce)(label, Fate::Copied);
                continue;
            }
            recalls.dropped.insert(label);
            rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
            (self.announce)(label, Fate::Dropped { tells_of_room: wants_room });
            if wants_room {
                let this = self.clone();
                thread::spawn(move || {
                    this.has_room(None);
                    (this.announce)(label, Fate::Room);
                });
            }
        }
    }

    /// Also if a write would fail.
    fn has_room(&self, within: Option<&Timespec>) -> bool {
        retry_on_intr(|| poll(&mut [PollFd::new(&self.file, PollFlags::OUT)], within)) != Ok(0)
    }

    /// Leaves the start of a write that has yet to come whole.
    fn copy_writes(
        self: &Arc<Self>,
        pending: &mut Vec<u8>,
        on_copied: impl Fn(usize),
    ) -> io::Result<()> {
        let mut left = &pending[..];
        while let Some((label, data, rest)) = Label::split(left) {
            if self.copy(label, data)? {
                on_copied(data.len());
                (self.announce)(label, Fate::Copied);
            }
            left = rest;
        }
        pending.drain(..pending.len() - left.len());
        Ok(())
    }

    /// Says no if it was dropped.
    fn copy(self: &Arc<Self>, label: Label, mut data: &[u8]) -> io::Result<bool> {
        while !data.is_empty() {
            let mut recalls = self.recalls();
            recalls.is_full = false;
            if recalls.dropped.remove(&label) {
                return Ok(false);
            }
            if self.kind == FileType::CharacterDevice && self.has_room(Some(&Timespec::default())) {
                recalls.begun.insert((label.member, label.number), label.ordinal);
            }
            // No write is dropped meanwhile, as the file does not count as full.
            drop(recalls);
            match self.write_if_room(data) {
                Err(Errno::AGAIN) => self.await_room()?,
                Err(Errno::INTR) => {}
                written => {
                    data = &data[written?..];
                    self.recalls().begun.insert((label.member, label.number), label.ordinal);
                }
            }
        }
        Ok(true)
    }

    /// A terminal keeps a write whole only if that waits there for the rest.
    fn write_if_room(&self, data: &[u8]) -> rustix::io::Result<usize> {
        let write = |data| rustix::io::write(&self.file, data);
        match self.kind {
            FileType::Socket => send(&self.file, data, SendFlags::DONTWAIT | SendFlags::NOSIGNAL),
            FileType::RegularFile => write(data),
            _ if self.is_nonblocking => write(data),
            _ if !self.has_room(Some(&Timespec::default())) => Err(Errno::AGAIN),
            FileType::Fifo => write(&data[..data.len().min(PIPE_BUF)]),
            _ => write(data),
        }
    }

    /// Or until a write has been dropped.
    fn await_room(self: &Arc<Self>) -> io::Result<()> {
        let mut recalls = self.recalls();
        recalls.is_full = true;
        self.judge(&mut recalls);
        drop(recalls);
        let mut both =
            [PollFd::new(&self.file, PollFlags::OUT), PollFd::new(&self.bell, PollFlags::IN)];
        retry_on_intr(|| poll(&mut both, None))?;
        if !both[1].revents().is_empty() {
            rustix::io::read(&self.bell, &mut [0; 8])?;
        }
        Ok(())
    }

    /// A kernel pipe has joined these writes, and nothing shows where one ended. But most end with a line.
    fn copy_lines(&self, mut data: &[u8]) -> io::Result<()> {
        while self.kind == FileType::Fifo && data.len() > PIPE_BUF {
            let end = memchr::memrchr(b'\n', &data[..PIPE_BUF]).map_or(PIPE_BUF, |it| it + 1);
            write_all(&self.file, &data[..end])?;
            data = &data[end..];
        }
        write_all(&self.file, data)
    }

    /// So that a member which writes nothing still learns from `poll` that nobody reads the file. It is
    /// watched until the result is dropped.
    fn close_when_unread(&self, stream: Arc<Portable>) -> io::Result<impl Sized + use<>> {
        let ((dropped, watching), file) = (io::pipe()?, self.file.as_fd().try_clone_to_owned()?);
        thread::spawn(move || {
            let hang_up = PollFlags::empty();
            let mut both = [PollFd::new(&file, hang_up), PollFd::new(&dropped, hang_up)];
            let polled = retry_on_intr(|| poll(&mut both, None));
            if polled.is_ok() && !both[0].revents().is_empty() {
                stream.close();
            }
        });
        Ok(watching)
    }

    fn recalls(&self) -> MutexGuard<'_, Recalls> {
        self.recalls.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
