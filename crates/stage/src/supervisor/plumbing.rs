//! A program's descriptors that lead to streams: each a kernel pipe, or a FUSE file system of one file.
//!
//! Such a file system is attached nowhere, but for a jobserver's, a FIFO's, or a served file's. So nothing can be left mounted, and it
//! ends when its last descriptor is closed, which is how the node learns of that.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

use driftline_node::users::Owner;
pub(crate) use driftline_twin::procfs::mount_detached;
use rustix::event::PollFlags;
use rustix::fs::{CWD, Mode, OFlags, Uid, fchown, fcntl_setfl, fstat, open, openat};
use rustix::mount::{MoveMountFlags, move_mount};
use rustix::pipe::{
    PIPE_BUF, PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, splice,
    tee,
};
use rustix::process::{getegid, geteuid};

use crate::Plan;
use crate::files::fifos::Cover;
use crate::files::scratch::Scratch;
use crate::pipe_buffers::whole_buffers;
use crate::protocol::leash::Piped;
use crate::sockets::socket_calls::readiness;

/// Enough to keep a program busy while the next bytes cross the network.
const PIPE_BYTES: usize = 256 << 10;
/// Where the file is in a file system that is attached nowhere. `/proc` shows that as its path, which like a pipe's
/// must lead to nothing that exists or could be made.
const STREAM_PATH: &str = "proc/driftline-stream";

#[derive(Default)]
pub(crate) struct Plumbing {
    /// What CRIU calls each.
    names: Vec<String>,
    /// Paths to the pipes, which count as neither reader nor writer. Each has the size that it got, unless
    /// that was the program's choice.
    pipes: Vec<Option<(OwnedFd, Option<usize>)>>,
    /// A second writer of the input, so that the node's death does not look like its end.
    input_writer: Option<OwnedFd>,
    /// Takes the place of that once the input has ended, since a pipe that nobody has open forgets its bytes.
    input_reader: Option<OwnedFd>,
    pub covers: Vec<Cover>,
    /// Of the file systems that are attached nowhere. Each keeps its stream from ending, but to close one waits for
    /// every processor, so that is put off until the program has begun.
    pub roots: Vec<OwnedFd>,
}

impl Plumbing {
    /// Gives `hand_over` the node's ends, and returns the program's. If the plan
    /// has a `jobserver`, that is also put in the `scratch`, as is a file that is served on stdin.
    pub fn lay(
        &mut self,
        plan: &Plan,
        owner: &Owner,
        scratch: Option<&Scratch>,
        hand_over: impl FnOnce(&[BorrowedFd]) -> io::Result<()>,
    ) -> io::Result<Vec<OwnedFd>> {
        let (mut nodes, mut programs) = (Vec::new(), Vec::new());
        let ports = plan.ports();
        let jobserver = scratch.map(Scratch::jobserver);
        // A program may follow the link `/dev/stdin` by itself, as PHP does.
        let stdin = plan.served_file().and(scratch).map(Scratch::stdin);
        let is_attached = |number| {
            plan.is_jobserver(number)
                || plan.fifos.contains_key(&number)
                || (number == 0 && stdin.is_some())
        };
        self.names.resize_with(ports.len(), String::new);
        self.pipes.resize_with(ports.len(), || None);
        for (stream, port) in ports.iter().enumerate() {
            let (node, program) = if port.is_fused {
                let root = if is_attached(port.number) { libc::S_IFREG } else { libc::S_IFDIR };
                mount_fuse(root).map_err(|error| {
                    io::Error::other(format!(
                        "writes that return only once saved need FUSE, and a node that runs as \
                         root ({error}); --buffered-writes needs neither"
                    ))
                })?
            } else {
                self.make_pipe(stream, owner)?
            };
            nodes.push(node);
            programs.push(program);
        }
        hand_over(&nodes.iter().map(AsFd::as_fd).collect::<Vec<_>>())?;
        // Opening waits for the node, and must fail if that dies.
        drop(nodes);
        for (stream, program) in
            programs.iter_mut().enumerate().filter(|(it, _)| ports[*it].is_fused)
        {
            let access = if ports[stream].is_input { OFlags::RDONLY } else { OFlags::WRONLY };
            if !is_attached(ports[stream].number) {
                let file =
                    openat(&program, STREAM_PATH, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
                self.roots.push(std::mem::replace(program, file));
            }
            if ports[stream].is_input {
                probe_splice(program)?;
            }
            if let Some(path) =
                jobserver.as_ref().filter(|_| plan.is_jobserver(ports[stream].number))
            {
                File::create(path)?;
                move_mount(&*program, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
            }
            if let Some(path) = stdin.as_ref().filter(|_| stream == 0) {
                self.covers.push(Cover::of_new_file(path, program)?);
            }
            if let Some(path) = plan.fifos.get(&ports[stream].number) {
                self.covers.push(Cover::new(path, program, owner)?);
            }
            *program = reopen(program, access)?;
            self.names[stream] =
                format!("file[{:x}:{:x}]", mount_id(program)?, fstat(&program)?.st_ino);
        }
        Ok(programs)
    }

    pub fn names(&self) -> Vec<String> {
        self.names.clone()
    }

    /// It shows an error to `poll` once nobody reads the pipe of standard input.
    pub fn input_writer(&self) -> io::Result<Option<OwnedFd>> {
        self.input_writer.as_ref().map(OwnedFd::try_clone).transpose()
    }

    /// Its bytes are kept even if the program has closed it, so that they go along with a move.
    pub fn end_input(&mut self) {
        let Some(writer) = self.input_writer.take().filter(has_bytes) else { return };
        self.input_reader = reopen(&writer, OFlags::RDONLY | OFlags::NONBLOCK).ok();
    }

    /// For when the program has exited, and nobody reads the pipe of standard input.
    pub fn drop_input(&mut self) {
        self.input_writer = None;
    }

    pub fn has_unread_input(&self) -> bool {
        self.input_reader.iter().chain(&self.input_writer).any(has_bytes)
    }

    /// For when the program has exited. Returns what `/proc` calls the pipe of standard input, if that has bytes.
    pub fn let_go_of_unread_input(&mut self) -> Option<String> {
        let name = self.has_unread_input().then(|| self.names[0].clone());
        self.input_reader = None;
        name
    }

    /// A copy of what is in each pipe, which stays there in case the move is called off.
    pub fn contents(&self) -> io::Result<Vec<Piped>> {
        let mut contents = vec![Piped::default(); self.pipes.len()];
        for (stream, (pipe, piped)) in self.pipes.iter().zip(&mut contents).enumerate() {
            let Some((path, usual)) = pipe else { continue };
            let pipe = reopen(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
            let size = fcntl_getpipe_size(&pipe)?;
            piped.size = Some(size).filter(|&it| Some(it) != *usual);
            let mut left = rustix::io::ioctl_fionread(&pipe)? as usize;
            if left == 0 {
                continue;
            }
            let (mut copy, writer) = io::pipe()?;
            fcntl_setpipe_size(&writer, size)?;
            tee(&pipe, writer, left, SpliceFlags::NONBLOCK)?;
            while left > 0 {
                let count = if stream > 0 { whole_buffers(&copy, PIPE_BUF)? } else { left };
                let mut part = vec![0; count.clamp(1, left)];
                copy.read_exact(&mut part)?;
                left -= part.len();
                piped.contents.push(part.into());
            }
        }
        Ok(contents)
    }

    /// Puts into the empty pipes what `contents` has found on another node.
    pub fn fill(&mut self, owner: &Owner, piped: &[Piped]) -> io::Result<()> {
        for (pipe, Piped { contents, size }) in self.pipes.iter_mut().zip(piped) {
            let Some((path, usual)) =
                pipe.as_mut().filter(|_| size.is_some() || !contents.is_empty())
            else {
                continue;
            };
            let mut filler = File::from(reopen(path, OFlags::RDWR | OFlags::NONBLOCK)?);
            let filled = contents.iter().map(|it| it.len().next_multiple_of(PIPE_BUF)).sum();
            let wanted = size.unwrap_or(PIPE_BYTES).max(filled);
            // The size is another node's word, and root is not bound by the kernel's limit.
            let may = owner.uid == 0 || wanted <= PIPE_BYTES || wanted <= users_pipe_bytes_max();
            if !may || fcntl_setpipe_size(&filler, wanted).is_err() {
                return Err(io::Error::other(format!(
                    "the target cannot give it a pipe of {wanted} bytes; see fs.pipe-max-size and \
                     fs.pipe-user-pages-soft there"
                )));
            }
            *usual = Some(fcntl_getpipe_size(&filler)?).filter(|_| size.is_none());
            contents.iter().try_for_each(|part| filler.write_all(part))?;
        }
        Ok(())
    }

    /// What `contents` needs.
    pub fn pipes(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.pipes.iter().flatten().map(|it| it.0.as_fd())
    }

    /// Returns the node's end and the program's.
    fn make_pipe(&mut self, stream: usize, owner: &Owner) -> io::Result<(OwnedFd, OwnedFd)> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        // A user who is over the kernel's allowance keeps the small pipe.
        fcntl_setpipe_size(&writer, PIPE_BYTES).ok();
        let usual = Some(fcntl_getpipe_size(&writer)?);
        // So that the program may open /dev/stdin. Who cannot do this cannot run it either.
        fchown(&reader, Some(Uid::from_raw(owner.uid)), None).ok();
        self.names[stream] = format!("pipe:[{}]", fstat(&reader)?.st_ino);
        self.pipes[stream] = Some((reopen(&reader, OFlags::PATH)?, usual));
        if stream == 0 {
            self.input_writer = Some(writer.try_clone()?);
        }
        let (node, program) = if stream == 0 { (writer, reader) } else { (reader, writer) };
        fcntl_setfl(&node, OFlags::NONBLOCK)?;
        Ok((node, program))
    }
}

pub(crate) fn open_fuse() -> io::Result<OwnedFd> {
    Ok(open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?)
}

/// Returns the device and the root, which is a file of this `kind`.
pub(crate) fn mount_fuse(kind: u32) -> io::Result<(OwnedFd, OwnedFd)> {
    let device = open_fuse()?;
    let number = device.as_raw_fd().to_string();
    let mode = format!("{kind:o}");
    let [user, group] = [geteuid().as_raw(), getegid().as_raw()].map(|it| it.to_string());
    let options = [
        ("fd", &*number),
        ("rootmode", &mode),
        ("user_id", &user),
        ("group_id", &group),
        ("allow_other", ""),
    ];
    Ok((device, mount_detached("fuse", &options)?))
}

/// Shows the node what request this kernel makes for a `splice` from a FUSE input. The node refuses it.
fn probe_splice(root: &OwnedFd) -> io::Result<()> {
    let (_reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
    splice(reopen(root, OFlags::RDONLY)?, None, writer, None, 1, SpliceFlags::empty()).ok();
    Ok(())
}

fn users_pipe_bytes_max() -> usize {
    let limit = fs::read_to_string("/proc/sys/fs/pipe-max-size").unwrap_or_default();
    limit.trim().parse().unwrap_or(0)
}

fn reopen(file: &OwnedFd, flags: OFlags) -> io::Result<OwnedFd> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    Ok(open(path, flags | OFlags::CLOEXEC, Mode::empty())?)
}

fn mount_id(file: &OwnedFd) -> io::Result<u32> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd()))?;
    let id = info.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok());
    id.ok_or_else(|| io::Error::other("the kernel gives no mount id"))
}

fn has_bytes(pipe: &OwnedFd) -> bool {
    rustix::io::ioctl_fionread(pipe).is_ok_and(|it| it > 0)
}

/// Whether the pipe of this writing end has no reader.
pub(super) fn is_broken(writer: &OwnedFd) -> bool {
    readiness(writer).contains(PollFlags::ERR)
}
