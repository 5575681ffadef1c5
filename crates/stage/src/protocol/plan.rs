//! What a stage and the client that launched it tell each other, encoded with postcard.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use driftline_codec::{New, Since, Version};
use driftline_core::{Direction, NodeId};
use driftline_node::allocation::Allocation;
use driftline_node::control::JobId;
use rustix::fs::{Access, AtFlags, CWD, Stat, accessat, stat};
use serde::{Deserialize, Serialize};

use super::copying::{Copied, Fate, Label, OutputCall};
use super::group_signals::{GroupSignal, Relay};
use crate::supervisor::preload;
use crate::{Activity, Attributes, DiskDescription, Observe, Paths, Tmpdir, Usage, View};

/// What to run. The stage is given, in this order: a socket of messages for [`Order`]s and
/// [`Report`]s, its standard error, its input and, unless that is a listener, its output and a
/// stream for each of `inherited`. It kills the program if the socket ends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Plan {
    pub program: OsString,
    pub arguments: Vec<OsString>,
    /// Both of those, in their place. See [`Plan::pack_command`]. Without it there is then no program to start.
    #[serde(with = "Since::<51>")]
    pub packed_command: Bytes,
    pub environment: Vec<(OsString, OsString)>,
    pub directory: OsString,
    pub attributes: Attributes,
    pub tmpdir: Tmpdir,
    /// Paths that must mean the caller's files. Unless all are shared, it runs on the caller's node.
    pub callers_files: Vec<OsString>,
    /// Paths that it will probably use. It runs only where its node masks none of them.
    pub named_files: Vec<OsString>,
    /// FIFOs that it will probably open, or directories in which its line makes some.
    pub named_fifos: Vec<OsString>,
    /// See [`Sight`](crate::files::sight::Sight).
    pub callers_view: Option<View>,
    /// What a mask shows as the caller has it. See [`Describer`](crate::Describer).
    pub callers_directories: Vec<(OsString, Directory)>,
    /// The names and links in those. Without it, every name is denied.
    #[serde(with = "Since::<51>")]
    pub callers_description: DiskDescription,
    /// A worker starts only where the operator has declared its directory. Services of older formats never asked that.
    pub needs_declared_directory: bool,
    pub observe: Observe,
    pub input: Input,
    /// The program opens this itself if it can, and otherwise reads it through [`Report::WantsRange`].
    pub stdin_file: Option<StdinFile>,
    /// Plain kernel pipes everywhere, so that a write returns before it is saved.
    pub buffered: bool,
    /// Its output leads to a FIFO, perhaps through later stages. The readers of that see no exit status, so
    /// the output is lost, and not closed, if an input was cut short or the program was killed.
    pub feeds_a_fifo: bool,
    /// The program never sees the end of an input that was cut short. It is killed once it has read all that was
    /// saved, and the stage's outputs are then lost, so that the same befalls the next stage.
    pub is_killed_on_loss: bool,
    /// Its output and its standard error lead to one file. The program then has the first under both
    /// numbers, since two kernel pipes would not keep the order of its writes.
    pub has_one_output: bool,
    pub copied: Copied,
    pub ring: RingUse,
    /// The standard descriptors that the program begins without.
    pub closed: Vec<i32>,
    pub inherited: Vec<Inherited>,
    pub jobserver: Option<NamedJobserver>,
    pub unix_paths: Vec<UnixPath>,
    /// The absolute path at which the program opens each of these among `inherited`. See [`Plan::add_fifo`].
    pub fifos: BTreeMap<i32, String>,
    pub job: Option<JobId>,
    /// Stages with different keys from one machine get different pids. Without one, the pid is random.
    pub pid_key: Option<u64>,
    pub unknown_pids: UnknownPids,
    /// Its UDP sockets only send, so they can be made again elsewhere. See `sockets/datagrams.rs`.
    pub one_way_udp: bool,
    /// Its place among the stages of a pipeline, unless it is the only one.
    pub place_in_pipeline: Option<u32>,
    /// It is never to move, and so needs no namespaces.
    pub stays: bool,
    pub allocation: Allocation,
    /// Its [`Exit`] is to have its usage.
    pub is_metered: bool,
    /// What its program leaves running keeps the stage from ending, and so dies with the client.
    pub is_tied: bool,
    /// The stage fills this in. It moves along, as a program needs the very bytes that it has mapped.
    pub preload: Bytes,
}

/// Whether stdio may leave the full blocks of standard output in a ring. See `hosted/ring.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RingUse {
    /// Another writer could overtake them, or they could have to wait for a reader outside the cluster.
    #[default]
    Never,
    /// They lead to a file, at which the program may look once their writer has been killed. Only a recent kernel
    /// lets the node make that wait.
    IfClosesWait,
    Always,
}

/// What a program is told of a pid that its machine does not have, if another machine might.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnknownPids {
    /// That it lives, which keeps a lock safe. The guess is reported as a loss.
    #[default]
    Fail,
    Alive,
    Dead,
}

/// A standard input that is a regular file, or `/dev/null`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StdinFile {
    /// On the caller's machine.
    pub path: OsString,
    pub inode: u64,
    pub offset: u64,
    pub state: FileState,
}

impl StdinFile {
    pub const NOTHING: &str = "/dev/null";
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileState {
    pub size: u64,
    /// In seconds and nanoseconds.
    pub modified: (i64, u32),
    pub permissions: u32,
    /// A user and a group.
    pub owners: [u32; 2],
}

impl From<&Metadata> for FileState {
    fn from(file: &Metadata) -> Self {
        Self {
            size: file.len(),
            modified: (file.mtime(), file.mtime_nsec() as u32),
            permissions: file.mode(),
            owners: [file.uid(), file.gid()],
        }
    }
}

/// All that `stat` shows of a file but for its device and its number.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FileAttributes {
    pub size: u64,
    pub blocks: u64,
    pub block_size: u32,
    /// Of its last use, modification and change, in seconds and nanoseconds.
    pub times: [(i64, u32); 3],
    pub mode: u32,
    pub links: u32,
    /// A user and a group.
    pub owners: [u32; 2],
}

impl From<Stat> for FileAttributes {
    fn from(it: Stat) -> Self {
        let times = [
            (it.st_atime, it.st_atime_nsec as u32),
            (it.st_mtime, it.st_mtime_nsec as u32),
            (it.st_ctime, it.st_ctime_nsec as u32),
        ];
        Self {
            size: it.st_size as u64,
            blocks: it.st_blocks as u64,
            block_size: it.st_blksize as u32,
            times,
            mode: it.st_mode,
            links: it.st_nlink as _,
            owners: [it.st_uid, it.st_gid],
        }
    }
}

/// What a user can find out about one without looking into it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub attributes: FileAttributes,
    /// The bits that `access` grants.
    pub access: u32,
}

impl Directory {
    pub(crate) fn grants(&self, wanted: i32) -> bool {
        wanted.cast_unsigned() & !self.access == 0
    }

    pub fn at(path: &Path) -> Option<Self> {
        let attributes = FileAttributes::from(stat(path).ok()?);
        let each = [Access::READ_OK, Access::WRITE_OK, Access::EXEC_OK].into_iter();
        let granted = each.filter(|&it| accessat(CWD, path, it, AtFlags::EACCESS).is_ok());
        let access = Access::from_iter(granted).bits();
        (attributes.mode & libc::S_IFMT == libc::S_IFDIR).then_some(Self { attributes, access })
    }
}

/// Answers [`Report::WantsRange`]. It is short only if the file ends there.
#[derive(Serialize, Deserialize)]
pub struct FileRange {
    pub state: FileState,
    pub bytes: Bytes,
}

/// A jobserver that is a FIFO, as since make 4.4. The program finds one at a path of the stage's own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamedJobserver {
    /// The inherited input that brings its tokens. The program is given no descriptor for that.
    pub number: i32,
    /// What the program's `MAKEFLAGS` are to have before that path, and after it.
    pub flags: (String, String),
}

/// An absolute path that means, for this stage alone, the listener of the cluster which has it for a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnixPath {
    pub path: String,
    /// Otherwise the program connects to it.
    pub listens: bool,
}

/// A pipe that the program has besides its standard three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inherited {
    pub number: i32,
    pub direction: Direction,
}

/// One of the program's descriptors that leads to a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Port {
    pub number: i32,
    pub is_input: bool,
    /// A FUSE file, and not a kernel pipe.
    pub is_fused: bool,
}

/// The signal that has ended a program with this status, as a shell would report it. A broken pipe only
/// means that its reader has left.
pub fn fatal_signal(status: u8) -> Option<i32> {
    let signal = i32::from(status) - 128;
    ((1..=libc::SIGRTMAX()).contains(&signal) && signal != libc::SIGPIPE).then_some(signal)
}

impl Plan {
    pub const INHERITED_MAX: usize = 16;
    pub const UNIX_PATHS_MAX: usize = 16;
    /// No descriptor has so high a number.
    pub(crate) const FIRST_FIFO: i32 = i32::MAX - 63;

    /// A node keeps a plan as it is, and counts each word for more than its bytes. So a command of thousands, as from
    /// `xargs`, fits only in one piece.
    pub fn pack_command(&mut self) {
        const LOOSE_WORDS_MAX: usize = 256;
        if self.arguments.len() > LOOSE_WORDS_MAX
            && New::<51>::if_known_to(Version::spoken()).is_some()
        {
            let words = [std::mem::take(&mut self.program)]
                .into_iter()
                .chain(std::mem::take(&mut self.arguments));
            let words = Vec::from_iter(words.map(|it| Bytes::from(it.into_vec())));
            self.packed_command = rmp_serde::to_vec(&words).expect("bytes can be encoded").into();
        }
    }

    pub(crate) fn command(&self) -> io::Result<Command> {
        let words: Vec<_> = match &self.packed_command[..] {
            [] => [&self.program].into_iter().chain(&self.arguments).cloned().collect(),
            packed => {
                let words: Vec<Bytes> = rmp_serde::from_slice(packed).map_err(io::Error::other)?;
                words.into_iter().map(|it| OsString::from_vec(it.into())).collect()
            }
        };
        let (program, arguments) = words.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let mut command = Command::new(program);
        command.args(arguments);
        Ok(command)
    }

    /// As a service keeps it on disk: with the names of its fields, so that a later release can read it.
    pub fn to_stored(&self) -> Bytes {
        rmp_serde::to_vec_named(self).expect("plain data can be encoded").into()
    }

    pub(crate) fn from_stored(bytes: &[u8]) -> Result<Self, String> {
        rmp_serde::from_slice(bytes).map_err(|it| format!("its plan is malformed: {it}"))
    }

    /// The standard three, and then the inherited ones. An input is a FUSE file only where reading
    /// ahead would rob another reader.
    pub(crate) fn ports(&self) -> Vec<Port> {
        let output = |number| Port { number, is_input: false, is_fused: !self.buffered };
        let input = |number, is_fused| Port { number, is_input: true, is_fused };
        // A kernel pipe could neither leave bytes to other sharers, nor fail as a connection does.
        let wants_fuse =
            matches!(self.input, Input::Shared | Input::Listener) || self.served_file().is_some();
        let stdin = input(0, self.input == Input::OnDemand || (wants_fuse && !self.buffered));
        let inherited = self.inherited.iter().map(|it| match it.direction {
            Direction::Read => input(it.number, true),
            Direction::Write if self.fifos.contains_key(&it.number) => {
                Port { is_fused: true, ..output(it.number) }
            }
            Direction::Write => output(it.number),
        });
        [stdin, output(1), output(2)].into_iter().chain(inherited).collect()
    }

    /// The stage is to be given an end of a FIFO next, which the program finds at this path.
    pub fn add_fifo(&mut self, path: &str, direction: Direction) {
        let number = Self::FIRST_FIFO.saturating_add(self.fifos.len() as i32);
        self.fifos.insert(number, path.to_owned());
        self.inherited.push(Inherited { number, direction });
    }

    /// Those at which the program finds streams of the cluster, on any node.
    pub fn stream_paths(&self) -> impl Iterator<Item = &Path> {
        self.fifos.values().chain(self.unix_paths.iter().map(|it| &it.path)).map(Path::new)
    }

    /// On which it listens, if it is a server.
    pub fn port(&self) -> Option<u16> {
        if let Input::Server { port } = self.input { Some(port) } else { None }
    }

    /// The file behind a FUSE standard input.
    pub(crate) fn served_file(&self) -> Option<&StdinFile> {
        self.stdin_file.as_ref().filter(|file| !self.buffered && file.path != StdinFile::NOTHING)
    }

    pub(crate) fn is_jobserver(&self, number: i32) -> bool {
        self.jobserver.as_ref().is_some_and(|it| it.number == number)
    }

    /// A file for which the stage must stay on its caller's node.
    pub(crate) fn anchor(&self, paths: &Paths) -> Option<&Path> {
        let tmpdir = if let Tmpdir::Callers(it) = &self.tmpdir { Some(it) } else { None };
        // An equal copy of one of these would be another file.
        let is_unique = |path: &Path| {
            self.stdin_file.iter().map(|it| &it.path).chain(tmpdir).any(|it| it == path)
        };
        let mut files = self.callers_files.iter().chain(tmpdir).map(Path::new);
        files.find(|it| !if is_unique(it) { paths.is_shared(it) } else { paths.is_everywhere(it) })
    }

    /// Whether the program is to have `TMPDIR` as its caller has it.
    pub(crate) fn has_callers_tmpdir(&self, paths: &Paths) -> bool {
        match &self.tmpdir {
            Tmpdir::Own | Tmpdir::AllOwn | Tmpdir::NewIfHere(_) => false,
            Tmpdir::Callers(_) => true,
            Tmpdir::CallersIfShared(it) | Tmpdir::CallersOrNone(it) => paths.is_shared(it.as_ref()),
            Tmpdir::CallersIfHere(it) => self.reaches(it.as_ref(), paths),
        }
    }

    /// The caller's directory, if the program is to have a new one in that.
    pub(crate) fn new_tmpdir_in(&self, paths: &Paths) -> Option<&Path> {
        let Tmpdir::NewIfHere(callers) = &self.tmpdir else { return None };
        Some(Path::new(callers)).filter(|it| self.reaches(it, paths))
    }

    /// Whether it has this directory of its caller's wherever it may run.
    fn reaches(&self, directory: &Path, paths: &Paths) -> bool {
        paths.is_shared(directory) || self.anchor(paths).is_some()
    }

    /// The paths at which nothing can stand in for its caller's files.
    pub(crate) fn own_files(&self) -> impl Iterator<Item = &Path> {
        let tmpdir = match &self.tmpdir {
            Tmpdir::Own | Tmpdir::AllOwn => None,
            Tmpdir::Callers(it)
            | Tmpdir::CallersIfShared(it)
            | Tmpdir::CallersIfHere(it)
            | Tmpdir::NewIfHere(it)
            | Tmpdir::CallersOrNone(it) => Some(it),
        };
        self.callers_files.iter().chain(tmpdir).chain([&self.directory]).map(Path::new)
    }

    /// Checks a plan that has come from a client, and adds the preloaded library.
    pub(crate) fn complete(&mut self) -> Result<(), &'static str> {
        self.preload = Bytes::from_static(preload::LIBRARY);
        self.check()
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        if self.inherited.len() > Self::INHERITED_MAX {
            Err("it inherits too many pipes")
        } else if self.allocation.pools.len() > Allocation::POOLS_MAX {
            Err("it is within too many other lines that have limits")
        } else if self.unix_paths.len() > Self::UNIX_PATHS_MAX {
            Err("it declares too many Unix sockets")
        } else if self.inherited.iter().any(|it| it.number < 3) {
            Err("an inherited pipe has the number of a standard descriptor")
        } else if (self.input == Input::Listener || self.port().is_some())
            && !self.inherited.is_empty()
        {
            Err("a worker cannot inherit pipes")
        } else if self.closed.iter().any(|it| !(0..3).contains(it)) {
            Err("only a standard descriptor can be closed")
        } else if self.buffered && !self.copied.numbers.is_empty() {
            Err("a buffered write cannot wait to be copied")
        } else if self.observe.output_files.len() > 2 {
            Err("it has too many output files")
        } else if self.stdin_file.is_some() && self.input != Input::Own {
            Err("its input is both a file and a stream")
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Input {
    /// Nobody else reads it, so the stage may read ahead.
    #[default]
    Own,
    Shared,
    /// The client writes to it only in answer to [`Report::Wants`], as to an inherited input.
    OnDemand,
    /// The program runs once for each connection, which is its input and its output.
    Listener,
    /// The program runs once, and listens on this TCP port. Each connection to the listener must begin with
    /// a door's header. Its standard input is empty, and its output goes with its standard error.
    Server {
        port: u16,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    Signal(i32),
    /// Answered by `Here` or `Stayed`, unless the program ends first.
    Move(NodeId),
    /// For a program that has been sent `SIGSTOP`, or has exited. Answered by `Activity`, unless the stage ends first.
    Inspect,
    /// For a worker: take no more connections, and end with the last, or else after this time.
    Retire(Option<Duration>),
    Fate(Label, Fate),
    /// Answers [`Report::OutputCall`], with an `errno` or zero.
    Returned {
        number: i32,
        error: u8,
    },
    /// Answered by [`Report::GroupSignal`], unless that has been sent already.
    GroupSignal(Relay),
}

/// How the program's first process has ended. All that it wrote is saved.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exit {
    /// A signal counts as 128 more than its number.
    pub status: u8,
    /// It has died of that signal, and not exited with such a number.
    pub is_killed: bool,
    /// By the number of each output.
    pub saved_bytes: BTreeMap<i32, u64>,
    /// By the number of each input that is read on demand.
    pub read_bytes: BTreeMap<i32, u64>,
    /// Something that it has left running may yet read standard input.
    pub is_stdin_held: bool,
    pub usage: Option<Box<Usage>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    /// It has started on this node or, if it was frozen, arrived. The time spans two nodes' clocks.
    Here {
        node: NodeId,
        name: String,
        frozen: Option<Duration>,
        way: Option<driftline_node::program::Way>,
        figures: Option<driftline_twin::Figures>,
    },
    /// A worker takes connections from now on.
    Listening,
    Leaving,
    /// The move is off; with the reason, if the client had ordered it.
    Stayed(Option<String>),
    /// What the program now waits for, of the input with this number. That is met by one write, or by the
    /// stream's end. It is void if the client has made more than `answers` of those, since one is on its way.
    Wants {
        number: i32,
        answers: u64,
        want: Want,
    },
    /// The program has closed the descriptor with this number, and has lived on.
    Closed(i32),
    /// The program waits for part of its `stdin_file`. The answer is a [`FileRange`], on its input.
    WantsRange {
        offset: u64,
        bytes: u32,
    },
    /// The program has written these to its [`NamedJobserver`].
    Tokens(Bytes),
    /// The program spends much of its time waiting for writes like these to be saved.
    SlowWrites {
        bytes_each: u64,
        wait_each: Duration,
    },
    /// Bytes may be missing, in the way that this says.
    Loss(String),
    /// Where it has left files that its caller would not find, as a sentence. It comes before `Exited`.
    LeftFiles(String),
    /// The program could not be run. Like `Exited`, it is the last.
    Failed(String),
    Activity(Activity),
    /// It means nothing to the client. That it is saved shows the stage that it has not been given up.
    Alive,
    /// What the program has left running holds some of its streams. `Exited` follows once it lets go.
    Outlived(Exit),
    Exited(Exit),
    /// This write is not to wait for room. The answer is its [`Fate`].
    Recall {
        label: Label,
        wants_room: bool,
    },
    /// A job's program runs, and has its directory and its stdin.
    Begun,
    /// A job's stage has left something running, and will stay on its node for that. It comes before `Exited`.
    Lingers,
    /// All of that has ended.
    StoppedLingering,
    /// The program has made this call on the output with this number. Answered by [`Order::Returned`].
    OutputCall {
        number: i32,
        call: OutputCall,
    },
    /// The program has had this signal, which may be its own.
    GroupSignal(GroupSignal),
    /// A drain has sent the program `SIGTERM`, since it cannot move for this reason. However it ends, it may not
    /// have done all its work.
    Evicted(String),
}

/// See [`Report::Wants`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    Nothing,
    /// To hear that there is something to read, by an empty write.
    Readiness,
    /// At most so many.
    Bytes(u32),
    /// As `Bytes`, or for zero as `Readiness`, but with word if there is nothing to read now.
    AtOnce(u32),
}
