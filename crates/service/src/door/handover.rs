//! The TCP sockets that one run of the daemon leaves to the next on the same machine.
//!
//! They are all sent into one Unix socket, the *bundle*, and stay in flight there, so that only one
//! descriptor has to outlive the daemon. A small process holds it, and gives it to the next daemon.
//! Systemd kills that process with the rest of the unit, so it gets a copy in its own store.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use driftline_node::passing::{PASSED_MAX, receive, send};
use driftline_node::program::Ticket;
use driftline_node::systemd::Systemd;
use rustix::net::RecvFlags;
use rustix::net::sockopt::socket_peercred;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use tracing::{info, warn};

/// Run with this argument, the node's own binary must call [`hold`].
pub const HOLDER_ARGUMENT: &str = "socket-holder";
/// How long sockets wait for the next daemon, and then for their processes. After that they are reset.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);

const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Who may take a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Label {
    /// The process that has this ticket.
    Parked(Ticket),
    /// A service of this user's, for its door at this address.
    Port(u32, SocketAddr),
}

#[derive(Default)]
pub(crate) struct Kept {
    /// Sockets that were inherited have a time by which they must be taken.
    sockets: HashMap<Label, (OwnedFd, Option<Instant>)>,
}

impl Kept {
    /// What the last daemon with this control socket has left, if anything.
    pub fn inherit(control: &Path, stored: Option<OwnedFd>) -> Self {
        let mut kept = Self::default();
        for bundle in fetch(&beside(control)).into_iter().chain(stored) {
            while let Ok((bytes, sockets)) = receive(bundle.as_fd(), RecvFlags::DONTWAIT)
                && let Ok(labels) = driftline_codec::decode::<Vec<Label>>(&bytes)
            {
                let until = Some(Instant::now() + PATIENCE);
                kept.sockets
                    .extend(labels.into_iter().zip(sockets).map(|(l, it)| (l, (it, until))));
            }
        }
        if !kept.sockets.is_empty() {
            info!("took over {} TCP sockets from the last daemon", kept.sockets.len());
        }
        kept
    }

    pub fn put(&mut self, label: Label, socket: OwnedFd) {
        self.sockets.insert(label, (socket, None));
    }

    pub fn has(&self, label: Label) -> bool {
        self.sockets.contains_key(&label)
    }

    /// Whether a connection of the last daemon's has yet to come back. Only an open node can take it.
    pub fn awaits_connections(&self) -> bool {
        self.sockets.iter().any(|it| matches!(it, (Label::Parked(_), (_, Some(_)))))
    }

    pub fn take(&mut self, label: Label) -> Option<OwnedFd> {
        self.sockets.remove(&label).map(|(socket, _)| socket)
    }

    pub fn drop_unclaimed(&mut self, now: Instant) {
        let before = self.sockets.len();
        self.sockets.retain(|_, (_, until)| until.is_none_or(|until| now < until));
        if self.sockets.len() < before {
            warn!("reset {} TCP sockets that nothing came back for", before - self.sockets.len());
        }
    }

    /// For the daemon's last moment.
    pub fn bequeath(self, control: &Path, systemd: Option<&Systemd>) -> io::Result<()> {
        if self.sockets.is_empty() {
            return Ok(());
        }
        let (ours, bundle) = Socket::pair(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)?;
        // The kernel lowers it to `net.core.wmem_max`.
        ours.set_send_buffer_size(i32::MAX as usize)?;
        let all: Vec<_> = self.sockets.iter().map(|(label, it)| (label, it.0.as_fd())).collect();
        for some in all.chunks(PASSED_MAX) {
            let (labels, sockets): (Vec<&Label>, Vec<_>) = some.iter().copied().unzip();
            send(
                ours.as_fd(),
                &driftline_codec::encode(&labels).map_err(io::Error::other)?,
                &sockets,
            )?;
        }
        systemd.inspect(|systemd| systemd.store(bundle.as_fd()));
        let path = beside(control);
        fs::remove_file(&path).ok();
        let listener = UnixListener::bind(&path)?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
        Command::new("/proc/self/exe")
            .arg0("driftline")
            .arg(HOLDER_ARGUMENT)
            .process_group(0)
            .stdin(OwnedFd::from(bundle))
            .stdout(OwnedFd::from(listener))
            .stderr(Stdio::null())
            .spawn()?;
        info!("{} TCP sockets wait {PATIENCE:?} for the next daemon", all.len());
        Ok(())
    }
}

/// The holder's whole life. Its input is the bundle, and its output the socket where a daemon asks.
pub fn hold() -> io::Result<()> {
    let listener = UnixListener::from(io::stdout().as_fd().try_clone_to_owned()?);
    listener.set_nonblocking(true)?;
    let (address, began) = (listener.local_addr()?, Instant::now());
    let path = address.as_pathname().ok_or(io::ErrorKind::InvalidInput)?;
    // The path goes when a local cluster is taken down.
    while began.elapsed() < PATIENCE && path.exists() {
        match listener.accept() {
            Ok((heir, _)) if is_ours(&heir) => {
                fs::remove_file(path)?;
                return send(heir.as_fd(), &[0], &[io::stdin().as_fd()]);
            }
            _ => thread::sleep(LOOK_EVERY),
        }
    }
    fs::remove_file(path)
}

fn beside(control: &Path) -> PathBuf {
    let mut path = control.as_os_str().to_owned();
    path.push(driftline_node::control::DOORS_SOCKET_SUFFIX);
    path.into()
}

fn is_ours(socket: &UnixStream) -> bool {
    socket_peercred(socket).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}

fn fetch(path: &Path) -> Option<OwnedFd> {
    let holder = UnixStream::connect(path).ok().filter(is_ours)?;
    holder.set_read_timeout(Some(Duration::from_secs(5))).ok()?;
    receive(holder.as_fd(), RecvFlags::empty()).ok()?.1.pop()
}
