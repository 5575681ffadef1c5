//! A program's descriptors that lead to streams: each a kernel pipe or FIFO, or a FUSE file system
//! of one file.
//!
//! Such a file system is never attached anywhere. So nothing can be left mounted, and it ends when
//! its last descriptor is closed, which is how the node learns of that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use driftline_node::users::Owner;
use rustix::fs::{Mode, OFlags, Uid, fchown, fcntl_setfl, fstat, open};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};
use rustix::pipe::{
    PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, tee,
};

use crate::Plan;

/// Enough to keep a program busy while the next bytes cross the network.
const PIPE_BYTES: usize = 256 << 10;
const ENDS_SHOWN_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Plumbing {
    /// What CRIU calls each, which for a FIFO is its path.
    names: Vec<String>,
    /// Paths to the pipes, which count as neither reader nor writer.
    pipes: Vec<Option<OwnedFd>>,
    /// A second writer of each input pipe, so that the node's death does not look like its end. An output
    /// FIFO has one too, so that it outlasts the program's closing it.
    writers: BTreeMap<usize, OwnedFd>,
    /// A second reader of each input FIFO, which keeps its bytes while the program does not have it open.
    readers: BTreeMap<usize, OwnedFd>,
}

impl Plumbing {
    /// Fills the pipes with `piped`, gives `hand_over` the node's ends, and returns the program's,
    /// but for those of `fifos`.
    pub fn lay(
        &mut self,
        plan: &Plan,
        owner: &Owner,
        fifos: &[(&Path, PathBuf)],
        piped: &[Bytes],
        hand_over: impl FnOnce(&[BorrowedFd]) -> io::Result<()>,
    ) -> io::Result<Vec<OwnedFd>> {
        let (mut nodes, mut programs) = (Vec::new(), Vec::new());
        let ports = plan.ports();
        self.names.resize_with(ports.len(), String::new);
        self.pipes.resize_with(ports.len(), || None);
        let given = ports.len() - fifos.len();
        for (stream, port) in ports.iter().enumerate() {
            let contents = piped.get(stream).map_or(&[][..], |it| it);
            if let Some((name, path)) = stream.checked_sub(given).map(|index| &fifos[index]) {
                nodes.push(self.open_fifo(stream, path, port.is_input, contents)?);
                self.names[stream] = name.to_string_lossy().into_owned();
                continue;
            }
            let (node, program) = if port.is_fused {
                mount_fuse().map_err(|error| {
                    io::Error::other(format!(
                        "writes that return only once saved need FUSE, and a node that runs as \
                         root ({error}); --buffered-writes needs neither"
                    ))
                })?
            } else {
                self.make_pipe(stream, owner, contents)?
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
            *program = reopen(program, access)?;
            self.names[stream] =
                format!("file[{:x}:{:x}]", mount_id(program)?, fstat(&program)?.st_ino);
        }
        Ok(programs)
    }

    pub fn names(&self) -> Vec<String> {
        self.names.clone()
    }

    pub fn end_input(&mut self, stream: usize) {
        self.writers.remove(&stream);
    }

    /// Opening a FIFO waits for a writer, so one comes and goes for each input that has ended. Returns
    /// when to do that again.
    pub fn show_ends(&self) -> Option<Duration> {
        let ended = self.readers.iter().filter(|(stream, _)| !self.writers.contains_key(stream));
        let shown =
            ended.filter_map(|(_, fifo)| reopen(fifo, OFlags::WRONLY | OFlags::NONBLOCK).ok());
        (shown.count() > 0).then_some(ENDS_SHOWN_EVERY)
    }

    /// A copy of what is in each pipe, which stays there in case the move is called off. CRIU itself
    /// carries what is in a FIFO that the program has open for reading, as it has `being_read`.
    pub fn contents(&self, being_read: &BTreeSet<String>) -> io::Result<Vec<Bytes>> {
        let mut contents = vec![Bytes::new(); self.pipes.len()];
        for ((path, name), bytes) in self.pipes.iter().zip(&self.names).zip(&mut contents) {
            let Some(path) = path.as_ref().filter(|_| !being_read.contains(name)) else { continue };
            let pipe = reopen(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
            let mut copy = vec![0; rustix::io::ioctl_fionread(&pipe)? as usize];
            if !copy.is_empty() {
                let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
                fcntl_setpipe_size(&writer, fcntl_getpipe_size(&pipe)?)?;
                tee(&pipe, writer, copy.len(), SpliceFlags::NONBLOCK)?;
                File::from(reader).read_exact(&mut copy)?;
            }
            *bytes = copy.into();
        }
        Ok(contents)
    }

    /// Returns the node's end and the program's.
    fn make_pipe(
        &mut self,
        stream: usize,
        owner: &Owner,
        contents: &[u8],
    ) -> io::Result<(OwnedFd, OwnedFd)> {
        let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
        fill(&writer, contents)?;
        // The program must own the pipe to open /dev/stdin. A supervisor that may not give it away
        // could not run the program as that user either.
        fchown(&reader, Some(Uid::from_raw(owner.uid)), None).ok();
        self.names[stream] = format!("pipe:[{}]", fstat(&reader)?.st_ino);
        self.pipes[stream] = Some(reopen(&reader, OFlags::PATH)?);
        if stream == 0 {
            self.writers.insert(stream, writer.try_clone()?);
        }
        let (node, program) = if stream == 0 { (writer, reader) } else { (reader, writer) };
        fcntl_setfl(&node, OFlags::NONBLOCK)?;
        Ok((node, program))
    }

    /// Returns the node's end.
    fn open_fifo(
        &mut self,
        stream: usize,
        path: &Path,
        is_input: bool,
        contents: &[u8],
    ) -> io::Result<OwnedFd> {
        let reader =
            open(path, OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        let writer = reopen(&reader, OFlags::WRONLY | OFlags::NONBLOCK)?;
        fill(&writer, contents)?;
        self.pipes[stream] = Some(reopen(&reader, OFlags::PATH)?);
        self.writers.insert(stream, writer.try_clone()?);
        if !is_input {
            return Ok(reader);
        }
        self.readers.insert(stream, reader);
        Ok(writer)
    }
}

fn fill(writer: &OwnedFd, contents: &[u8]) -> io::Result<()> {
    // A user who is over the kernel's allowance keeps the small pipe.
    if let Err(error) = fcntl_setpipe_size(writer, PIPE_BYTES.max(contents.len()))
        && !contents.is_empty()
    {
        return Err(error.into());
    }
    File::from(writer.try_clone()?).write_all(contents)
}

/// A file system that is mounted nowhere, and lasts as long as the descriptor.
pub(super) fn mount_detached(kind: &str, options: &[(&str, &str)]) -> io::Result<OwnedFd> {
    let system = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for &(key, value) in options {
        match value {
            "" => fsconfig_set_flag(&system, key)?,
            value => fsconfig_set_string(&system, key, value)?,
        }
    }
    fsconfig_create(&system)?;
    Ok(fsmount(&system, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_NOSUID)?)
}

/// Returns the device and the root.
fn mount_fuse() -> io::Result<(OwnedFd, OwnedFd)> {
    let device =
        open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
    let number = device.as_raw_fd().to_string();
    let options = [
        ("fd", &*number),
        ("rootmode", "100000"),
        ("user_id", "0"),
        ("group_id", "0"),
        ("allow_other", ""),
    ];
    Ok((device, mount_detached("fuse", &options)?))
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
