//! The socket between a stage's two halves, and what goes over it.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::thread;

use bytes::Bytes;
use driftline_node::users::RunAs;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::network::OpenConnections;
use crate::{Paths, Plan, SUPERVISOR_ARGUMENT};

/// A longer message goes in a file, so that sending never has to wait.
const PACKET_BYTES_MAX: usize = 1 << 10;
/// The packet that stands for such a file. No encoding is this one byte.
const IN_FILE: [u8; 1] = [u8::MAX];
pub(crate) const FILES_MAX: usize = 128;
// One for each port, and one for a long message.
const _: () = assert!(3 + Plan::INHERITED_MAX + Plan::DECLARED_MAX < FILES_MAX);

/// The first message to a supervisor.
#[derive(Serialize, Deserialize)]
pub(crate) struct Begin {
    pub plan: Plan,
    pub run_as: RunAs,
    pub paths: Paths,
    /// The last `FromSupervisor::Findings` of this user's on this node, or empty.
    pub findings: Bytes,
    /// The supervisor is only to get ready, answer `Expecting`, and wait for `ToSupervisor::Arrive`.
    pub is_arriving: bool,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "only a few are ever in memory at once")]
pub(crate) enum ToSupervisor {
    /// Brings a file with the program's `Image`, and a tunnel to the source's supervisor. The program is
    /// left stopped.
    Arrive,
    Signal(i32),
    /// The node has closed its end of the pipe with this place among the ports, and means it.
    EndInput(usize),
    /// Answered by `Dialled`, once the supervisor has connected to the declared path with this place.
    Dial {
        path: usize,
        connection: u64,
    },
    /// Answered by `Ready`. Only then may the call be failed.
    Prepare(Failure),
    /// This thread is in `stat` of that FUSE file. Answered by `Disguising`, and only then is the thread.
    Disguise {
        stream: usize,
        thread: i32,
    },
    /// Answers `CutShortWrite`, for this thread.
    Mended(i32),
    /// A move has been asked for, and a `Dump` may follow.
    ExpectDump,
    /// The program stays stopped afterwards, until it is sent `SIGCONT`.
    Dump {
        attempt: u64,
    },
    /// Follows each `Dump`, once the node has finished with the kernel pipes or no longer cares.
    Still {
        attempt: u64,
    },
    /// Answers `OpenConnections`, with the inodes of the node's Unix sockets. The node sends nothing from now
    /// until the program runs again.
    Settled {
        attempt: u64,
        result: Result<Vec<u64>, String>,
    },
    /// The program has exited, and what it left in the background is to let go of its sockets.
    KillAll,
    /// Brings the tunnel through which the target fetches that dump.
    Send {
        attempt: u64,
    },
    /// The dump with this number, and any before it, is no longer wanted.
    CallOff {
        attempt: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FromSupervisor {
    /// Brings the node's ends of the plan's ports, and tells the pid by which those know the supervisor.
    Plumbed {
        supervisor: i32,
    },
    Disguising {
        stream: usize,
    },
    /// Brings a listener for each path to which the program connects, and the device of its network.
    Networked,
    /// Brings the socket, unless it failed.
    Dialled {
        connection: u64,
        errno: Option<i32>,
    },
    /// Brings the node's new ends of the Unix connections whose old ends had these inodes.
    Rejoined(Vec<u64>),
    /// The program has stopped for this dump, and has these connections.
    OpenConnections {
        attempt: u64,
        connections: OpenConnections,
    },
    Expecting,
    Begun(Result<(), String>),
    Ready(Failure),
    CutShortWrite(CutShortWrite),
    /// The program has stopped. Brings a file with the `Image`, which the node only carries.
    Dumped {
        attempt: u64,
        result: Result<(), String>,
    },
    /// What CRIU has found out about the kernel, to be kept for its next run.
    Findings(Bytes),
    /// Comes before `Exited`. See `Report::Bound`.
    Bound(String),
    Exited(u8),
}

/// A read or write on a FUSE descriptor that is to fail as it would on a pipe.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Failure {
    /// Its place among the plan's ports.
    pub stream: usize,
    pub is_read: bool,
    pub request: u64,
    pub thread: i32,
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    BrokenPipe,
    /// The call had no effect. It starts again, unless the signal's handler is meant to end it.
    Signal,
    /// The call is still in progress, and must start again whatever happens.
    Move,
}

/// A write that was cut short by stopping its thread, which must not notice.
#[derive(Serialize, Deserialize)]
pub(crate) struct CutShortWrite {
    pub stream: usize,
    pub thread: i32,
    /// It is made again, though this many bytes of it are saved.
    pub saved: usize,
}

/// In memory, and ready to be read.
pub(crate) fn file_of(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("driftline", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}

pub(crate) struct SupervisorSocket(pub OwnedFd);

impl SupervisorSocket {
    pub fn start_supervisor(pid: Arc<OnceLock<u32>>) -> io::Result<Self> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("driftline").arg(SUPERVISOR_ARGUMENT);
        command.stdin(theirs).stdout(Stdio::null());
        // If it cannot start, its end closes.
        let supervise = move || {
            let child = Pid::from_child(&command.spawn()?);
            drop(command);
            pid.set(child.as_raw_pid().cast_unsigned()).ok();
            // A `SIGSTOP` for the node's process group may catch the supervisor as it leaves that, and the
            // group's `SIGCONT` then misses it.
            let wait = || rustix::io::retry_on_intr(|| waitpid(Some(child), WaitOptions::UNTRACED));
            while wait()?.is_some_and(|(_, status)| status.stopped()) {
                kill_process(child, Signal::CONT)?;
            }
            io::Result::Ok(())
        };
        thread::Builder::new().stack_size(128 << 10).spawn(supervise)?;
        Ok(Self(ours))
    }

    pub fn send(&self, message: &impl Serialize, files: &[BorrowedFd]) -> io::Result<()> {
        let encoded = driftline_codec::encode(message).map_err(io::Error::other)?;
        if encoded.len() <= PACKET_BYTES_MAX {
            return self.send_packet(&encoded, files);
        }
        let file = file_of(&encoded)?;
        self.send_packet(&IN_FILE, &[files, &[file.as_fd()]].concat())
    }

    pub fn await_message<T: DeserializeOwned>(&self) -> io::Result<(T, Vec<OwnedFd>)> {
        loop {
            rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(self, PollFlags::IN)], None))?;
            if let Some(message) = self.receive()? {
                return Ok(message);
            }
        }
    }

    /// Never waits. Fails once the other side has gone.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
        let mut packet = [0; PACKET_BYTES_MAX];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
        let mut extras = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let mut receive = || recvmsg(self, &mut [IoSliceMut::new(&mut packet)], &mut extras, flags);
        // A side that leaves with packets unread causes a reset, which comes before its last words.
        let size = match receive()
            .or_else(|it| if it == Errno::CONNRESET { receive() } else { Err(it) })
        {
            Err(Errno::AGAIN) => return Ok(None),
            received => received?.bytes,
        };
        let mut files = Vec::new();
        for extra in extras.drain() {
            if let RecvAncillaryMessage::ScmRights(rights) = extra {
                files.extend(rights);
            }
        }
        let mut long = Vec::new();
        let encoded = match &packet[..size] {
            [] => return Err(ErrorKind::UnexpectedEof.into()),
            packet if packet == IN_FILE => {
                File::from(files.pop().ok_or(Errno::MFILE)?).read_to_end(&mut long)?;
                &long
            }
            packet => packet,
        };
        Ok(Some((driftline_codec::decode(encoded).map_err(io::Error::other)?, files)))
    }

    fn send_packet(&self, packet: &[u8], files: &[BorrowedFd]) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            extras.push(SendAncillaryMessage::ScmRights(files));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        sendmsg(self, &[IoSlice::new(packet)], &mut extras, flags)?;
        Ok(())
    }
}

impl AsFd for SupervisorSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
