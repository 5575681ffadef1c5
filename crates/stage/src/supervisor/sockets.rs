//! Which of a program's sockets can move.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{socket_acceptconn, socket_domain, socket_protocol, socket_type};
use rustix::net::{
    AddressFamily, SocketAddrAny, SocketAddrUnix, SocketType, getpeername, getsockname, ipproto,
};

use super::holdings::Rules;

impl Rules<'_> {
    /// Completes "it ..." with what about this socket keeps the stage here, if anything does.
    pub(super) fn judge_socket(
        &self,
        process: &Path,
        socket: &OwnedFd,
    ) -> io::Result<Option<String>> {
        let domain = socket_domain(socket)?;
        if domain == AddressFamily::UNIX {
            return self.judge_unix(process, socket);
        } else if ![AddressFamily::INET, AddressFamily::INET6].contains(&domain) {
            return Ok(Some("has a socket to this machine's kernel, which cannot move".to_owned()));
        }
        let (kind, remedy) = match (socket_type(socket)?, socket_protocol(socket)?) {
            (SocketType::STREAM, Some(ipproto::TCP)) if self.user.has_network() => {
                // CRIU would restore it as if its peer had closed it.
                let why = "has a connection that has failed, and can move once it has seen that";
                return Ok(is_ready(socket, PollFlags::ERR)?.then(|| why.to_owned()));
            }
            (SocketType::STREAM, Some(ipproto::TCP)) => {
                ("TCP", "moves only under `run --carry-sockets` or `serve --port`")
            }
            (SocketType::DGRAM, Some(ipproto::UDP)) => ("UDP", "cannot move"),
            (SocketType::RAW, _) => ("raw IP", "cannot move"),
            _ => ("another protocol", "cannot move"),
        };
        Ok(Some(match names(socket) {
            (_, Some(peer)) => {
                format!("has a network connection to {peer} over {kind}, which {remedy}")
            }
            (ours, None) => {
                format!(
                    "has a network socket at {} for {kind}, which {remedy}",
                    ours.unwrap_or_default()
                )
            }
        }))
    }

    fn judge_unix(&self, process: &Path, socket: &OwnedFd) -> io::Result<Option<String>> {
        let is_stream = socket_type(socket)? == SocketType::STREAM;
        let is_served =
            |name: &String| self.declared.is_served(&process.join("cwd"), name.as_ref());
        // Nobody outside the stage can call such a name.
        let is_inside = |name: &String| {
            let path = Path::new(name).canonicalize().ok().filter(|_| name.starts_with('/'));
            path.zip(self.scratch).is_some_and(|(path, scratch)| path.starts_with(scratch))
        };
        let (tie, name, flag) = match names(socket) {
            (Some(name), None) if is_stream && is_served(&name) => return Ok(None),
            (None, Some(name)) if self.declared.is_called(name.as_ref()) => return Ok(None),
            (None, None) => return Ok(None),
            // CRIU checks that both ends of each connection are in the stage. It would drop a caller who
            // has written and left.
            (ours, theirs) if ours.iter().chain(&theirs).all(is_inside) => {
                let is_called = socket_acceptconn(socket)? && is_ready(socket, PollFlags::IN)?;
                return Ok(is_called
                    .then(|| "has yet to accept a caller, and can move once it has".into()));
            }
            (_, Some(name)) if is_served(&name) => {
                return Ok(Some(format!(
                    "is connected to its own stage's Unix socket {name}, which cannot move"
                )));
            }
            (Some(name), _) => ("listens on", name, "--listen-unix"),
            (_, Some(name)) => ("is connected to", name, "--connect-unix"),
        };
        Ok(Some(if is_stream && !name.starts_with('@') {
            format!(
                "{tie} the Unix socket {name}, a path that was not declared with `run {flag}`, and is not in $TMPDIR"
            )
        } else {
            format!(
                "{tie} the Unix socket {name}, and only a stream at a declared path, or a socket in $TMPDIR, can move"
            )
        }))
    }
}

/// The socket's own name, and its peer's.
fn names(socket: &OwnedFd) -> (Option<String>, Option<String>) {
    let theirs = getpeername(socket).ok().flatten().and_then(describe);
    (getsockname(socket).ok().and_then(describe), theirs)
}

/// Asking the socket itself would take the error, or the caller, from the program.
fn is_ready(socket: &OwnedFd, flag: PollFlags) -> io::Result<bool> {
    let mut watched = [PollFd::new(socket, flag)];
    poll(&mut watched, Some(&Timespec::default()))?;
    Ok(watched[0].revents().contains(flag))
}

/// `None` for an address that names nothing.
fn describe(address: SocketAddrAny) -> Option<String> {
    if let Ok(address) = std::net::SocketAddr::try_from(address.clone()) {
        return Some(address.to_string());
    }
    let address = SocketAddrUnix::try_from(address).ok()?;
    let hidden =
        address.abstract_name().filter(|it| !it.is_empty()).map(|name| [b"@", name].concat());
    let name = hidden.or(address.path_bytes().map(<[u8]>::to_vec)).filter(|it| !it.is_empty())?;
    Some(String::from_utf8_lossy(&name).into_owned())
}
