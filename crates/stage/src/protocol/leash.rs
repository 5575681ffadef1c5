//! The socket between a stage's two halves, and what goes over it.

mod sockets;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Seek, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use driftline_codec::{New, Since};
use driftline_node::users::Warrant;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::sockets::*;
use super::group_signals::GroupSignal;
use crate::files::devices::Devices;
use crate::files::linkable::Linkable;
use crate::files::stdin_file::StdinPlace;
use crate::moving::fork_wiped::ForkWiped;
use crate::moving::guard::Guards;
use crate::moving::inventory::Inventory;
use crate::moving::job_control::JobControl;
use crate::moving::past::{PipeNumbers, ProcessorTime};
use crate::moving::settings::Settings;
use crate::moving::sigio::Sigio;
use crate::moving::splits::Splits;
use crate::moving::start_times::StartTimes;
use crate::moving::threads::Lot;
use crate::sockets::SavedSockets;
use crate::supervisor::host_name::HostName;
use crate::supervisor::maker::OWNER_VARIABLE;
use crate::supervisor::pids::GivenPids;
use crate::{Activity, Paths, Plan, WARDEN_ARGUMENT};

/// How long a program runs without `ToWarden::Renew`. Peers wait for longer before they give a node up.
pub(crate) const LEASE: Duration = Duration::from_millis(3500);
pub(crate) const RENEW_EVERY: Duration = Duration::from_millis(500);

/// Has `Plan::stays`, which a warden needs before it reads its first message.
pub(crate) const STAYS_VARIABLE: &str = "DRIFTLINE_STAYS";

/// A longer message goes in a file, so that sending never has to wait.
const PACKET_BYTES_MAX: usize = 1 << 10;
/// The packet that stands for such a file. No encoding is this one byte.
const IN_FILE: [u8; 1] = [u8::MAX];
pub(crate) const FILES_MAX: usize = 128;
// One for each port, and one for a long message.
const _: () = assert!(3 + Plan::INHERITED_MAX < FILES_MAX);

/// The first message to a warden. If the program is arriving, it brings a file with its [`Image`] and
/// a tunnel to the source's warden, and the program is left held. For a twin it brings only the tunnel.
#[derive(Serialize, Deserialize)]
pub(crate) struct Begin {
    pub plan: Plan,
    pub host_name: HostName,
    pub warrant: Warrant,
    pub paths: Paths,
    /// The last `FromWarden::Findings` of this user's on this node, or empty.
    pub findings: Bytes,
    /// The cluster has had a node on another machine.
    pub has_other_machines: bool,
}

#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "only a few are ever in memory at once")]
pub(crate) enum ToWarden {
    Sockets(SocketOrder),
    Signal(i32),
    /// Another stage's signal for the pipeline's process group, or one for the whole line. Answered by `GroupSignalled`.
    SignalGroup(GroupSignal),
    /// Answers the earliest `SignalsGroup`, once every stage has had that signal.
    GroupSignalDelivered,
    /// SIGKILL for every process of the program, whatever its group. Only protocol 50 sends it.
    KillAll,
    /// The same with SIGTERM.
    TerminateAll,
    /// Answered by `Activity`.
    Inspect,
    /// The program has ended, or has let go of its streams. Answered by `KeptFiles`.
    KeepFiles,
    /// The client's node has saved each `Announce` up to this one.
    Announced(u64),
    /// The node is running. It is late if it has itself been silent for longer than the lease.
    Renew {
        is_late: bool,
        /// As in `Begin`.
        has_other_machines: bool,
    },
    /// Answers `LeaseExpired`, once the node has reached the client.
    GrantLease,
    /// The program has ended for its client, and what it has left running needs no lease.
    EndLease,
    /// The node has closed its end of the input pipe, and means it.
    EndInput,
    /// The program has closed this output. Answered by `Vouched`, which shows that the warden has
    /// outlived that, and comes after `Exited` if the program closed it by ending.
    /// For the standard input, it is answered only if the program has read all that was put into that pipe.
    Vouch {
        stream: usize,
    },
    /// Answered by `Ready`. Only then may the call be failed.
    Prepare(Failure),
    /// Answered by `Describe`. Only then may the call return.
    Stat(Stat),
    /// Answered by `Identified`.
    Identify(Inquiry),
    /// Answers `Mend`, for this thread.
    Mended(i32),
    /// The program goes on here, after a `Dump` or an arrival.
    Resume,
    /// A twin is to be built while the program runs. Answered by `CopiedAhead`.
    CopyAhead {
        attempt: u64,
    },
    /// To a twin's warden: the node has the stage's state.
    Arrive,
    /// The program is held afterwards, until `Resume`.
    Dump {
        attempt: u64,
    },
    /// Follows each `Dump`, once the node has finished with the kernel pipes or no longer cares.
    Still {
        attempt: u64,
    },
    /// After that dump, for the openings of these outputs that stand for the client's. Answered by `FoundOpenings`.
    FindOpenings {
        attempt: u64,
        streams: Vec<usize>,
    },
    /// Comes before `Resume`, with what that has found.
    MarkOpenings(Vec<Holder>),
    /// Brings the tunnel through which the target fetches that dump or copy.
    Send {
        attempt: u64,
    },
    /// That dump, and any before it, is no longer wanted.
    CallOff {
        attempt: u64,
    },
    /// Answered by `Pipeline`.
    InspectPipeline(New<51>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FromWarden {
    Sockets(SocketNews),
    /// Brings the node's ends of the plan's ports. If the stage has a pid namespace, this also has the
    /// warden's number in that, and the warden is to hear of each `Stat`.
    Plumbed {
        warden: Option<i32>,
    },
    Begun(Result<(), String>),
    /// The program sends this signal to its process group, and is about to get it.
    SignalsGroup(i32),
    GroupSignalled(GroupSignal),
    /// The program has been told that this pid lives, though no process of this machine has it.
    GuessedPid {
        pid: i32,
        /// It has asked about that one before.
        is_repeated: bool,
    },
    /// The program has looked for this pid in `/proc`, and waits for an answer that nobody can give.
    CannotShowPid {
        pid: i32,
        /// A process of this machine has it.
        is_found: bool,
    },
    /// Brings the memory in which this thread's process would leave the blocks of standard output.
    Ring {
        thread: i32,
    },
    Ready(Failure),
    Describe(Stat),
    /// Brings the thread's files `wchan` and `syscall`.
    Identified(Inquiry, Call),
    Mend(Mend),
    /// These threads have died, so none makes its call again, and others may get their ids.
    Died(Vec<i32>),
    /// The program may be stopped now.
    CopiedAhead {
        attempt: u64,
    },
    /// Comes before `CopiedAhead` or `Dumped`, with the reason why this move needs CRIU.
    FellBack(String),
    /// Comes before `Dumped` and `Exited`, if the program is metered.
    Charged(driftline_node::Charges),
    /// Comes before `Dumped`, if the program has gone to its twin.
    Copied(driftline_twin::Figures),
    /// The program has stopped. Unless it goes to its twin, this brings a file with the [`Image`], which the
    /// node only carries.
    Dumped {
        attempt: u64,
        result: Result<(), String>,
    },
    FoundOpenings {
        attempt: u64,
        holders: Vec<Holder>,
    },
    /// What CRIU has found out about the kernel, to be kept for its next run.
    Findings(Bytes),
    Exited {
        status: u8,
        is_killed: bool,
        /// What it has left running has its `stdin_file`, until `StdinFileClosed`.
        holds_stdin_file: bool,
        /// The kernel pipe of its input has bytes that nothing is left to read.
        #[serde(with = "Since::<51>")]
        has_left_input: bool,
    },
    KeptFiles(Left),
    /// Brings a `KeepSwitch`, before `Begun`.
    MayKeepFiles,
    StdinFileClosed,
    /// Nothing that the program has left running holds the pipe of its standard input.
    InputClosed,
    /// The program has exited, and so has all that it started.
    Empty,
    Activity(Activity),
    /// The same with a number, for changes that wait for `Announced`.
    Announce(u64, Activity),
    /// The program is stopped until `GrantLease`.
    LeaseExpired,
    Vouched {
        stream: usize,
    },
    /// Answers `Resume`, once the program need wait for its other copy no longer.
    Resumed,
    Pipeline(New<51>, Pipeline),
}

/// A process's descriptor for an output.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Holder {
    /// Its place among the plan's ports.
    pub stream: usize,
    pub process: i32,
    pub number: i32,
}

/// A thread asks what kind of file a FUSE input is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stat {
    /// Its place among the plan's ports.
    pub stream: usize,
    pub request: u64,
    pub thread: i32,
}

/// The node asks which system call has made a request on a FUSE file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// Its place among the plan's ports.
    pub stream: usize,
    pub request: u64,
    pub thread: i32,
    pub offset: u64,
    /// How many bytes the request has brought.
    pub part_bytes: usize,
    /// A longer write is saved in parts.
    pub whole_bytes_max: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    /// The request can be taken as it is.
    Ordinary,
    /// A `splice`, a `sendfile` or the like.
    Copy,
    /// A write that has more bytes than the request. The digest is of those before the rest, which
    /// must be the request's.
    LongerWrite { digest: u128, rest: Bytes },
    /// A write that reaches the limit on a file's size. The kernel will not bring the bytes beyond that.
    Limited,
    /// It comes from a queue, such as an io_uring, so it could be any of those.
    Hidden,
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
    /// The size of a write that goes on without its caller, who must ask for it again.
    pub kept_bytes: usize,
}

/// What has become of the files that a program has left.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Left {
    /// See `Report::LeftFiles`.
    pub notes: Vec<String>,
    pub loss: Option<String>,
    /// Nothing remains to be kept when the warden ends.
    pub is_final: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    BrokenPipe,
    /// The call had no effect. It starts again, unless the signal's handler is meant to end it.
    Signal,
    /// The call is still in progress, or has only met a move, and must start again whatever happens.
    Move,
    /// The request has succeeded, in a `Call::Limited`.
    SizeLimit,
    /// No signal may end the call. It turns into a `Move` if the thread is to be held, and otherwise goes on.
    Unknown,
}

/// A write that was cut short by stopping its thread, which must not notice. It is made again.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mend {
    pub stream: usize,
    pub thread: i32,
    pub saved_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Image {
    /// None if the program has exited.
    pub tree: Option<Tree>,
    /// One for each of the plan's ports.
    pub piped: Vec<Piped>,
}

/// A kernel pipe.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Piped {
    /// No write of up to `PIPE_BUF` to an output lies in two of these.
    pub contents: Vec<Bytes>,
    /// Its size in bytes, if the program has chosen that.
    pub size: Option<usize>,
}

impl Image {
    pub fn to_file(&self) -> io::Result<File> {
        file_of(&driftline_codec::encode(self).map_err(io::Error::other)?)
    }
}

/// What a target must know of a program and its descendants, besides what CRIU or a twin carries.
/// A program's own paths are `OsString`s, since a `PathBuf` can be encoded only if it is UTF-8.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tree {
    pub root: i32,
    pub pids: GivenPids,
    /// What the files call each of the plan's ports.
    pub stream_names: Vec<String>,
    /// What its monotonic clocks showed once it had stopped.
    pub clocks: [Duration; 2],
    /// How many nanoseconds its raw clock is ahead of the first of those.
    pub raw_lead: i64,
    pub settings: Settings,
    pub sigio: Sigio,
    pub overruns: driftline_twin::Overruns,
    /// By which its files were judged.
    pub paths: Paths,
    /// Where the file system with its `TMPDIR` is mounted.
    pub scratch: Option<PathBuf>,
    /// An estimate, with its `TMPDIR`.
    pub memory_bytes: u64,
    /// A digest of each file that it uses and of which the target has only a copy.
    pub copies: BTreeMap<OsString, u64>,
    /// The same for what it has read and closed outside the declared paths, and may read again.
    pub read: BTreeMap<OsString, u64>,
    pub devices: Devices,
    pub readings: Readings,
    pub locks: Option<Locks>,
    /// By what CRIU calls them.
    pub linkable: BTreeMap<String, Linkable>,
    pub sockets: SavedSockets,
    pub has_shared_memory: bool,
    /// It can reach a network file system, of which the target may have stale caches.
    pub has_flushed: bool,
    pub parked: Lot,
    /// These four are only for CRIU.
    pub guards: Guards,
    pub splits: Splits,
    pub fork_wiped: ForkWiped,
    pub readerless_pipes: driftline_twin::ReaderlessPipes,
}

/// What is needed only once the processes have been restored. A twin's are taken while it is being finished.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Readings {
    pub stdin: Option<StdinPlace>,
    pub processor_time: ProcessorTime,
    pub start_times: StartTimes,
    pub pipe_numbers: PipeNumbers,
    pub job_control: JobControl,
    pub inventory: Inventory,
}

/// Where a target on the same machine gets the program's locks on shared files.
#[derive(Serialize, Deserialize)]
pub(crate) struct Locks {
    /// The abstract name of a socket on which the source's warden listens.
    pub address: String,
    /// The path of each file that is passed there, by what CRIU calls it.
    pub files: BTreeMap<String, OsString>,
    /// One of the locked files, for a refusal to name.
    pub example: OsString,
}

impl Tree {
    /// What CRIU calls the files that it is not to open itself: the streams, the locked ones, those
    /// that may yet get a name, and the sockets.
    pub fn external_names(&self) -> Vec<String> {
        let linkable = self.linkable.keys().cloned().collect();
        [self.stream_names.clone(), self.locked_names(), linkable, self.sockets.names()].concat()
    }

    pub fn locked_names(&self) -> Vec<String> {
        self.locks.iter().flat_map(|locks| locks.files.keys()).cloned().collect()
    }
}

/// In memory, and ready to be read.
pub(crate) fn file_of(bytes: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("driftline", MemfdFlags::CLOEXEC)?);
    file.write_all(bytes)?;
    file.rewind()?;
    Ok(file)
}

pub(crate) struct Leash {
    socket: OwnedFd,
    /// The packets for which the socket had no room. A stage has a few for each of its threads.
    backlog: RefCell<VecDeque<(Vec<u8>, Vec<OwnedFd>)>>,
}

impl Leash {
    pub fn new(socket: OwnedFd) -> Self {
        Self { socket, backlog: RefCell::default() }
    }

    pub fn pair() -> io::Result<(Self, Self)> {
        let (one, other) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self::new(one), Self::new(other)))
    }

    /// The warden makes a session of its own, so that it outlives the node long enough to kill
    /// the program before that can take the node's death for the end of its input.
    pub fn start_warden(owner: u32, stays: bool, pid: Arc<OnceLock<u32>>) -> io::Result<Self> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("driftline").arg(WARDEN_ARGUMENT).env(OWNER_VARIABLE, owner.to_string());
        command.env(STAYS_VARIABLE, stays.to_string());
        command.stdin(theirs).stdout(Stdio::null());
        // If it cannot start, its end closes.
        let attend = move || {
            let child = command.spawn().inspect(|child| _ = pid.set(child.id()));
            drop(command);
            let child = Pid::from_child(&child.ok()?);
            // A stopped warden would hold its program up in silence.
            let news = || retry_on_intr(|| waitpid(Some(child), WaitOptions::UNTRACED)).ok()?;
            while news()?.1.stopped() {
                kill_process(child, Signal::CONT).ok();
            }
            Some(())
        };
        thread::Builder::new().stack_size(128 << 10).spawn(attend)?;
        Ok(Self::new(ours))
    }

    /// Never waits. What does not fit is kept, in order, for `flush`.
    pub fn send(&self, message: &impl Serialize, files: &[BorrowedFd]) -> io::Result<()> {
        let encoded = driftline_codec::encode(message).map_err(io::Error::other)?;
        if encoded.len() <= PACKET_BYTES_MAX {
            return self.send_packet(&encoded, files);
        }
        let file = file_of(&encoded)?;
        self.send_packet(&IN_FILE, &[files, &[file.as_fd()]].concat())
    }

    pub fn has_hung_up(&self) -> bool {
        let mut watch = [PollFd::new(self, PollFlags::empty())];
        poll(&mut watch, Some(&Default::default())).is_ok()
            && watch[0].revents().contains(PollFlags::HUP)
    }

    /// For a warden, which may wait.
    pub fn send_now(&self, message: &impl Serialize, files: &[BorrowedFd]) -> io::Result<()> {
        self.send(message, files)?;
        while !self.flush()? {
            retry_on_intr(|| poll(&mut [PollFd::new(self, PollFlags::OUT)], None))?;
        }
        Ok(())
    }

    /// Sends as much of what was kept as fits now, and says whether that was all.
    pub fn flush(&self) -> io::Result<bool> {
        let mut backlog = self.backlog.borrow_mut();
        while let Some((packet, files)) = backlog.front() {
            if !self.try_send(packet, &files.iter().map(AsFd::as_fd).collect::<Vec<_>>())? {
                return Ok(false);
            }
            backlog.pop_front();
        }
        Ok(true)
    }

    /// For a process that may wait.
    pub fn await_message<T: DeserializeOwned>(&self) -> io::Result<(T, Vec<OwnedFd>)> {
        loop {
            retry_on_intr(|| poll(&mut [PollFd::new(self, PollFlags::IN)], None))?;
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
        if !(self.flush()? && self.try_send(packet, files)?) {
            let files = files.iter().map(BorrowedFd::try_clone_to_owned).collect::<Result<_, _>>();
            self.backlog.borrow_mut().push_back((packet.to_vec(), files?));
        }
        Ok(())
    }

    fn try_send(&self, packet: &[u8], files: &[BorrowedFd]) -> io::Result<bool> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
        let mut extras = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            extras.push(SendAncillaryMessage::ScmRights(files));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match sendmsg(self, &[IoSlice::new(packet)], &mut extras, flags) {
            Err(Errno::AGAIN) => Ok(false),
            sent => Ok(sent.map(|_| true)?),
        }
    }
}

impl AsFd for Leash {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// What the standard outputs of a program's processes show.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Pipeline {
    /// None of them is a pipe.
    None,
    Whole,
    /// One is a pipe without a reader.
    Broken,
}
