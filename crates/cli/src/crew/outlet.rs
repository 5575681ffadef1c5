//! Copying the members' writes to one of this command's own descriptors, which others may write too.
//!
//! Each goes in a call of its own, so that a pipe keeps it whole. See [`driftline_stage::copying`].

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_client::Cause;
use driftline_stage::copying::{Fate, Label, Labelled};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::fs::{FileType, FsWord, fstat, fstatfs};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{SendFlags, send};
use rustix::pipe::{PIPE_BUF, fcntl_getpipe_size, fcntl_setpipe_size};
use rustix::thread::{Pid, gettid};

use super::Portable;
use super::output_calls::Openings;
use super::stdio::{CHUNK_BYTES, nonblocking_pipe, write_all};

const PIPEFS_MAGIC: FsWord = 0x5049_5045;
/// For a terminal while a write is recalled, and for a FIFO while it has no reader.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Outlet {
    file: OwnedFd,
    kind: FileType,
    /// It is this command's own opening of a pipe.
    is_nonblocking: bool,
    /// It is a FIFO that another reader may open after the last has left.
    has_name: bool,
    pub openings: Openings,
    recalls: Mutex<Recalls>,
    /// Readable once a write has been dropped.
    bell: OwnedFd,
    announce: Box<dyn Fn(Label, Fate) + Send + Sync>,
    pub announce_to_all: Box<dyn Fn(Fate) + Send + Sync>,
}

#[derive(Default)]
struct Recalls {
    /// By member and descriptor, the last write that has had its answer, or is being copied.
    reached: BTreeMap<(u32, i32), u64>,
    /// That one, with how much of it is in the file.
    current: Option<(Label, u32)>,
    /// The thread that is in a write to a terminal.
    at_terminal: Option<Pid>,
    dropped: BTreeSet<Label>,
    /// These are judged only if the file is full before they are copied. Each may want to hear of room.
    pending: BTreeMap<Label, bool>,
    is_full: bool,
    /// A thread calls `interrupt_if_stalled`.
    is_watched: bool,
    /// See `on_writers_ended`.
    have_writers_ended: bool,
}

impl Recalls {
    fn is_past(&self, label: Label) -> bool {
        self.reached.get(&(label.member, label.number)) >= Some(&label.ordinal)
            && self.current.is_none_or(|it| it.0 != label)
    }
}

impl Outlet {
    pub fn new(
        file: OwnedFd,
        announce: impl Fn(Label, Fate) + Send + Sync + 'static,
        announce_to_all: impl Fn(Fate) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let kind = FileType::from_raw_mode(fstat(&file)?.st_mode);
        // `poll` calls a pipe full while its last page still takes short writes.
        let own = nonblocking_pipe(&file);
        if kind == FileType::CharacterDevice {
            signal_hook::flag::register(libc::SIGURG, Arc::default())?;
        }
        let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
        Ok(Self {
            kind,
            is_nonblocking: own.is_some(),
            has_name: kind == FileType::Fifo && fstatfs(&file)?.f_type != PIPEFS_MAGIC,
            openings: Openings::new(file.try_clone()?),
            file: own.unwrap_or(file),
            recalls: Mutex::default(),
            bell,
            announce: Box::new(announce),
            announce_to_all: Box::new(announce_to_all),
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
        let _watching = self.close_when_unread(from.clone(), has_labels)?;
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
        } else {
            self.watch_terminal(&mut recalls);
        }
    }

    /// What is still to come is the rest of a write whose writer was killed. Its reader may be waiting for this
    /// command's end, so a pipe is enlarged for that. A terminal gets what it has room for, as under a shell.
    /// So does any other file if this command has been told to end too.
    pub fn on_writers_ended(self: &Arc<Self>) {
        let mut recalls = self.recalls();
        recalls.have_writers_ended = true;
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
        self.watch_terminal(&mut recalls);
    }

    fn watch_terminal(self: &Arc<Self>, recalls: &mut Recalls) {
        if self.kind == FileType::CharacterDevice
            && !std::mem::replace(&mut recalls.is_watched, true)
        {
            let this = Arc::downgrade(self);
            thread::spawn(move || {
                while this.upgrade().is_some_and(|it| it.interrupt_if_stalled()) {
                    thread::sleep(LOOK_EVERY)
                }
            });
        }
    }

    /// Only a signal ends a write in the middle of which a terminal has stalled. Says whether to look again.
    fn interrupt_if_stalled(&self) -> bool {
        let mut recalls = self.recalls();
        recalls.is_watched =
            recalls.have_writers_ended || recalls.pending.keys().any(|it| !recalls.is_past(*it));
        if let Some(thread) = recalls.at_terminal.filter(|_| recalls.is_watched)
            && !self.has_room(Some(&Timespec::default()))
        {
            // SAFETY: the call takes three numbers.
            unsafe {
                libc::syscall(
                    libc::SYS_tgkill,
                    std::process::id(),
                    thread.as_raw_pid(),
                    libc::SIGURG,
                )
            };
        }
        recalls.is_watched
    }

    /// For when the file is full.
    fn judge(self: &Arc<Self>, recalls: &mut Recalls) {
        for (label, wants_room) in std::mem::take(&mut recalls.pending) {
            if recalls.is_past(label) {
                continue;
            }
            let copied_bytes = recalls.current.filter(|it| it.0 == label).map_or(0, |it| it.1);
            recalls.dropped.insert(label);
            rustix::io::write(&self.bell, &1_u64.to_ne_bytes()).ok();
            (self.announce)(label, Fate::Dropped { copied_bytes, tells_of_room: wants_room });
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
        while let Some((Labelled { label, data, is_synchronous }, rest)) = Label::split(left) {
            let copied = self.copy(label, data);
            let copied_bytes = self.recalls().current.take().map_or(0, |it| it.1);
            if copied_bytes > 0 {
                on_copied(copied_bytes as usize);
            }
            match copied {
                _ if is_synchronous
                    && copied_bytes > 0
                    && let Err(it) = self.openings.sync() =>
                {
                    (self.announce)(label, Fate::Unsynced { error: it.raw_os_error() as u8 })
                }
                Ok(true) => (self.announce)(label, Fate::Copied),
                Ok(false) => {}
                Err(Errno::PIPE) if !self.has_name => return Err(Errno::PIPE.into()),
                Err(it) => (self.announce)(
                    label,
                    Fate::Failed { copied_bytes, error: it.raw_os_error() as u8 },
                ),
            }
            left = rest;
        }
        pending.drain(..pending.len() - left.len());
        Ok(())
    }

    /// Says no if it was dropped.
    fn copy(self: &Arc<Self>, label: Label, data: &[u8]) -> rustix::io::Result<bool> {
        let mut done = 0;
        loop {
            let mut recalls = self.recalls();
            recalls.reached.insert((label.member, label.number), label.ordinal);
            (recalls.current, recalls.is_full) = (Some((label, done as u32)), false);
            if recalls.dropped.remove(&label) || done == data.len() {
                return Ok(done == data.len());
            }
            recalls.at_terminal = (self.kind == FileType::CharacterDevice).then(gettid);
            // No write is dropped meanwhile, as the file does not count as full.
            drop(recalls);
            let written = self.write_if_room(&data[done..]);
            self.recalls().at_terminal = None;
            match written {
                Err(Errno::AGAIN) => self.await_room()?,
                Err(Errno::INTR) => {}
                written => done += written?,
            }
        }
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
    fn await_room(self: &Arc<Self>) -> rustix::io::Result<()> {
        let mut recalls = self.recalls();
        let enlarge = || fcntl_setpipe_size(&self.file, 2 * fcntl_getpipe_size(&self.file)?);
        match self.kind {
            _ if !recalls.have_writers_ended => {}
            FileType::CharacterDevice => return Err(Errno::AGAIN),
            FileType::Fifo if enlarge().is_ok() => return Ok(()),
            _ if super::was_told_to_end() => return Err(Errno::AGAIN),
            _ => {}
        }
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
    fn close_when_unread(
        self: &Arc<Self>,
        stream: Arc<Portable>,
        has_labels: bool,
    ) -> io::Result<impl Sized + use<>> {
        let ((dropped, watching), this) = (io::pipe()?, self.clone());
        thread::spawn(move || {
            let mut was_unread = false;
            loop {
                let hang_up = PollFlags::empty();
                let mut both = [PollFd::new(&dropped, hang_up), PollFd::new(&this.file, hang_up)];
                // Nothing tells of a new reader.
                let at_once =
                    was_unread.then(|| thread::sleep(LOOK_EVERY)).map(|()| Timespec::default());
                let polled = retry_on_intr(|| poll(&mut both, at_once.as_ref()));
                let is_unread = !both[1].revents().is_empty();
                if polled.is_err() || !both[0].revents().is_empty() {
                    return;
                } else if !has_labels || !this.has_name {
                    return stream.close();
                } else if std::mem::replace(&mut was_unread, is_unread) != is_unread {
                    (this.announce_to_all)(Fate::Unread(is_unread));
                }
            }
        });
        Ok(watching)
    }

    fn recalls(&self) -> MutexGuard<'_, Recalls> {
        self.recalls.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
