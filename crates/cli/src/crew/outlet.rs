//! Copying the members' writes to one of this command's own descriptors, which others may write too.
//!
//! Each goes in a call of its own, so that a pipe keeps it whole. See [`driftline_stage::copying`].

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result};
use driftline_client::Cause;
use driftline_stage::copying::Label;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fstat, open};
use rustix::io::{Errno, retry_on_intr};
use rustix::pipe::PIPE_BUF;

use super::Portable;
use super::stdio::{CHUNK_BYTES, write_all};

pub struct Outlet {
    file: OwnedFd,
    is_pipe: bool,
    /// It is this command's own opening of a pipe. Any other file is asked for room before each write.
    is_nonblocking: bool,
    recalls: Mutex<Recalls>,
    /// Readable once a write has been dropped.
    bell: OwnedFd,
}

#[derive(Default)]
struct Recalls {
    /// By member and descriptor, the last write that can no longer be dropped.
    begun: BTreeMap<(u32, i32), u64>,
    dropped: BTreeSet<Label>,
}

impl Outlet {
    pub fn new(file: OwnedFd) -> io::Result<Self> {
        let (flags, kind) = (fcntl_getfl(&file)?, FileType::from_raw_mode(fstat(&file)?.st_mode));
        let is_pipe = kind == FileType::Fifo;
        // `poll` calls a pipe full while its last page still takes short writes.
        let (path, flags) = (
            format!("/proc/self/fd/{}", file.as_raw_fd()),
            flags | OFlags::NONBLOCK | OFlags::CLOEXEC,
        );
        let own = is_pipe.then(|| open(path, flags, Mode::empty()).ok()).flatten();
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        Ok(Self {
            is_pipe,
            is_nonblocking: own.is_some(),
            file: own.unwrap_or(file),
            recalls: Mutex::default(),
            bell,
        })
    }

    /// Until `from` ends, or nobody reads the file; then its writers get the broken pipe. The loss of a
    /// writer is not reported here, as that is a member, and is missed anyway.
    pub fn drain(
        &self,
        from: Portable,
        has_labels: bool,
        on_copied: impl Fn(usize, Option<Label>),
    ) -> Result<()> {
        let (from, mut pending) = (Arc::new(from), Vec::new());
        let _watching = self.close_when_unread(from.clone())?;
        loop {
            let data = match from.receive_output(CHUNK_BYTES) {
                Ok(Some(message)) => message.data,
                Ok(None) => return Ok(()),
                Err(error) if error.cause() == Cause::WriterLost => continue,
                Err(error) => return Err(error).context("the output is cut short"),
            };
            let copied = if has_labels {
                pending.extend_from_slice(&data);
                self.copy_writes(&mut pending, &on_copied)
            } else {
                self.copy_lines(&data).map(|()| on_copied(data.len(), None))
            };
            match copied {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                copied => copied.context("cannot write the output")?,
            }
        }
    }

    /// Says whether that write will never be copied.
    pub fn drop_if_full(&self, label: Label) -> bool {
        let mut recalls = self.recalls();
        let has_begun = recalls.begun.get(&(label.member, label.number)) >= Some(&label.ordinal);
        if has_begun || self.has_room(Some(&Timespec::default())) {
            return false;
        }
        recalls.dropped.insert(label);
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
        true
    }

    /// Also if a write would fail.
    pub fn has_room(&self, within: Option<&Timespec>) -> bool {
        retry_on_intr(|| poll(&mut [PollFd::new(&self.file, PollFlags::OUT)], within)) != Ok(0)
    }

    /// Leaves the start of a write that has yet to come whole.
    fn copy_writes(
        &self,
        pending: &mut Vec<u8>,
        on_copied: impl Fn(usize, Option<Label>),
    ) -> io::Result<()> {
        let mut left = &pending[..];
        while let Some((label, data, rest)) = Label::split(left) {
            if let Some(count) = self.begin(label, data)? {
                write_all(&self.file, &data[count..])?;
                on_copied(data.len(), Some(label));
            }
            left = rest;
        }
        pending.drain(..pending.len() - left.len());
        Ok(())
    }

    /// Waits until the write cannot be dropped any more, and says how much of it is in the file. None if it was dropped.
    fn begin(&self, label: Label, data: &[u8]) -> io::Result<Option<usize>> {
        loop {
            let mut recalls = self.recalls();
            if recalls.dropped.remove(&label) {
                return Ok(None);
            }
            let count = match self.is_nonblocking.then(|| rustix::io::write(&self.file, data)) {
                Some(Err(Errno::AGAIN | Errno::INTR)) => None,
                Some(written) => Some(written?),
                None => self.has_room(Some(&Timespec::default())).then_some(0),
            };
            if count.is_some() {
                recalls.begun.insert((label.member, label.number), label.ordinal);
                return Ok(count);
            }
            drop(recalls);
            let mut both =
                [PollFd::new(&self.file, PollFlags::OUT), PollFd::new(&self.bell, PollFlags::IN)];
            retry_on_intr(|| poll(&mut both, None))?;
            if !both[1].revents().is_empty() {
                rustix::io::read(&self.bell, &mut [0; 8])?;
            }
        }
    }

    /// A kernel pipe has joined these writes, and nothing shows where one ended. But most end with a line.
    fn copy_lines(&self, mut data: &[u8]) -> io::Result<()> {
        while self.is_pipe && data.len() > PIPE_BUF {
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
