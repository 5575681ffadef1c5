//! Finding this machine's node, and the first words with it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, fs, process};

use bytes::Bytes;
use driftline_local::{
    Cause, Command, Decoder, Frame, Kind, SOCKET_SUFFIX, SOCKET_VARIABLE, STARTED_VARIABLE, VERSION,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{set_socket_send_buffer_size, socket_peercred};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use rustix::process::geteuid;

use crate::{Error, ProcessId, Result};

/// The kernel grants what it can. The more, the fewer turns a large write takes.
const SEND_BUFFER_BYTES: usize = 2 << 20;
/// For a node that was dialled to take the program, within the five seconds that an error may take.
const PATIENCE: Duration = Duration::from_millis(4_500);

/// Which node of this machine to join.
pub(crate) enum Which {
    /// As the environment says.
    Default,
    Named(String),
    At(PathBuf),
}

/// A connection that a node has welcomed.
pub(crate) struct Greeting {
    pub socket: UnixStream,
    pub decoder: Decoder,
    pub process: ProcessId,
    pub node: String,
    pub inherited: u64,
    /// What this process saved on the node that it is moving from.
    pub state: Option<Bytes>,
}

impl Greeting {
    pub fn exchange(which: &Which, movable: bool) -> Result<Self> {
        let socket = match which {
            Which::At(path) => dial(path)?,
            Which::Named(name) => dial_in_directory(Some(name))?,
            Which::Default => match handed_over() {
                Some(socket) => return Self::exchange_over(socket, movable),
                None => dial_default()?,
            },
        };
        Self::over(socket, movable, Some(Instant::now() + PATIENCE)).map_err(not_taken)
    }

    pub fn exchange_over(socket: UnixStream, movable: bool) -> Result<Self> {
        Self::over(socket, movable, None).map_err(not_taken)
    }

    fn over(mut socket: UnixStream, movable: bool, until: Option<Instant>) -> io::Result<Self> {
        set_socket_send_buffer_size(&socket, SEND_BUFFER_BYTES)?;
        let mut this = process::Command::new(env::current_exe()?);
        let mut command = describe(this.args(env::args_os().skip(1)));
        if !movable {
            // Only `ps` will use it.
            command.environment.clear();
            command.arguments.truncate(16);
            command.arguments.retain(|argument| argument.len() < 1024);
        }
        let (mut data, mut hello) = (Vec::new(), Vec::new());
        command.encode(&mut data).map_err(io::Error::other)?;
        let numbers = [VERSION, movable.into(), command.arguments.len() as u64];
        driftline_local::head(Kind::Hello, &numbers, data.len(), &mut hello);
        // A node that has hung up has left its reason to be read.
        socket.write_all(&[hello, data].concat()).ok();
        socket.set_write_timeout(None)?;

        let mut decoder = Decoder::default();
        let welcome = expect(&socket, &mut decoder, Kind::Welcome, until)?;
        let [VERSION, birth, serial, inherited, arriving] = welcome.numbers[..] else {
            return Err(io::Error::other(format!("it does not speak version {VERSION}")));
        };
        let state = (arriving != 0).then(|| expect(&socket, &mut decoder, Kind::Restore, None));
        // The move is off and the original goes on, so this copy must not act, not even on the error.
        let state = state.map(|frame| frame.unwrap_or_else(|_| process::exit(0)).data);
        let node = String::from_utf8_lossy(&welcome.data).into();
        Ok(Self { socket, decoder, process: ProcessId(birth, serial), node, inherited, state })
    }
}

/// `command`, with the directory, the environment and the umask that it would get here.
pub(crate) fn describe(command: &process::Command) -> Command {
    let mut environment: BTreeMap<_, _> = env::vars_os().collect();
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => environment.insert(name.to_owned(), value.to_owned()),
            None => environment.remove(name),
        };
    }
    // Each node sets these anew, so a step that starts a child would make another call on a move's target.
    environment.retain(|name, _| name != SOCKET_VARIABLE && name != STARTED_VARIABLE);
    let here = env::current_dir().unwrap_or_else(|_| "/".into());
    let pair = |(name, value)| OsString::from_iter([name, "=".into(), value]);
    Command {
        directory: command.get_current_dir().map_or(here.clone(), |it| here.join(it)).into(),
        program: command.get_program().to_owned(),
        arguments: command.get_args().map(ToOwned::to_owned).collect(),
        environment: environment.into_iter().map(pair).collect(),
        umask: umask(),
    }
}

/// The system call can read it only by changing it, which other threads would feel.
pub(crate) fn umask() -> Option<u16> {
    let status = std::fs::read("/proc/thread-self/status").ok()?;
    let status = String::from_utf8_lossy(&status);
    let octal = status.lines().find_map(|line| line.strip_prefix("Umask:"))?;
    u16::from_str_radix(octal.trim(), 8).ok()
}

/// The connection of a process that a node has started. No child of ours must inherit it, or the
/// node would not notice our death.
fn handed_over() -> Option<UnixStream> {
    let node: i32 = env::var(STARTED_VARIABLE).ok()?.parse().ok()?;
    let input = io::stdin();
    // A socket without a peer has the pid 0, which is no `Pid`.
    rustix::net::getpeername(&input).ok()?;
    socket_peercred(&input).ok().filter(|peer| peer.pid.as_raw_pid() == node)?;
    let socket = input.as_fd().try_clone_to_owned().ok()?;
    rustix::stdio::dup2_stdin(File::open("/dev/null").ok()?).ok()?;
    Some(socket.into())
}

fn dial_default() -> Result<UnixStream> {
    match env::var_os(SOCKET_VARIABLE) {
        Some(path) => dial(path.as_ref()),
        None => dial_in_directory(env::var("DRIFTLINE_NODE").ok().as_deref()),
    }
}

/// Without a `name`, the cluster's first node.
fn dial_in_directory(name: Option<&str>) -> Result<UnixStream> {
    let us = geteuid();
    let given = env::var_os("DRIFTLINE_DIR").map(PathBuf::from);
    let ours = || env::temp_dir().join(format!("driftline-{}", us.as_raw()));
    let first_in = |dir: &Path| {
        let names = fs::read_dir(dir.join("sockets"))
            .ok()?
            .flatten()
            .flat_map(|it| it.file_name().into_string());
        names.filter_map(|name| Some(name.strip_suffix(SOCKET_SUFFIX)?.to_owned())).min()
    };
    let in_use = || {
        [ours(), driftline_local::SYSTEM_DIR.into()].into_iter().find(|dir| first_in(dir).is_some())
    };
    let dir = given.clone().or_else(in_use).unwrap_or_else(ours);
    let name =
        name.map(str::to_owned).or_else(|| first_in(&dir)).unwrap_or_else(|| "n0".to_owned());
    let sockets = dir.join("sockets");
    let socket = dial(&driftline_local::socket_beside(&sockets.join(name)))?;
    // Under a shared `/tmp`, someone else may have made the directory first.
    if given.is_none() && !socket_peercred(&socket).is_ok_and(|it| it.uid == us || it.uid.is_root())
    {
        let problem = format!("the node in {} is another user's", sockets.display());
        return Err(Error::new(Cause::Disconnected, problem));
    }
    Ok(socket)
}

fn dial(path: &Path) -> Result<UnixStream> {
    let call = || {
        let socket =
            socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        let (socket, address) = (UnixStream::from(socket), SocketAddrUnix::new(path)?);
        // This also bounds the wait for room in the node's backlog.
        socket.set_write_timeout(Some(PATIENCE))?;
        rustix::io::retry_on_intr(|| connect(&socket, &address))?;
        io::Result::Ok(socket)
    };
    call().map_err(|error| {
        if error.kind() == io::ErrorKind::WouldBlock {
            return not_taken(io::ErrorKind::TimedOut.into());
        }
        let advice = format!("start one with `driftline up`, or set {SOCKET_VARIABLE}");
        let problem = format!("cannot reach a node at {} ({error}); {advice}", path.display());
        Error::new(Cause::Disconnected, problem)
    })
}

fn not_taken(error: io::Error) -> Error {
    if error.kind() == io::ErrorKind::TimedOut {
        let problem = format!(
            "the node did not answer within {PATIENCE:?}; it is paused or overloaded, so try again"
        );
        return Error::new(Cause::TimedOut, problem);
    }
    Error::new(Cause::Disconnected, format!("the node did not take this program: {error}"))
}

fn expect(
    socket: &UnixStream,
    decoder: &mut Decoder,
    kind: Kind,
    until: Option<Instant>,
) -> io::Result<Frame> {
    loop {
        match decoder.take(usize::MAX).map_err(io::Error::other)? {
            Some(frame) if frame.kind == kind => return Ok(frame),
            Some(frame) => return Err(io::Error::other(String::from_utf8_lossy(&frame.data))),
            None => {
                let ready = rustix::io::retry_on_intr(|| {
                    let left = until.map(|it| it.saturating_duration_since(Instant::now()));
                    let left = left.and_then(|it| Timespec::try_from(it).ok());
                    poll(&mut [PollFd::new(socket, PollFlags::IN)], left.as_ref())
                })?;
                (ready > 0).then_some(()).ok_or(io::ErrorKind::TimedOut)?;
                decoder.fill(socket)?;
            }
        }
    }
}
