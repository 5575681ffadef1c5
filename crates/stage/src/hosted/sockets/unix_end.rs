//! The node's end of one of a program's Unix connections.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use serde::{Deserialize, Serialize};

use super::relay::{Ending, Relay};

/// For how long a connection is offered to a program that does not listen, or not yet.
const REFUSALS_MAX: u32 = 80;
const READ_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct UnixEnd {
    pub relay: Relay,
    /// Its place among the plan's paths.
    pub path: usize,
    state: State,
    refusals: u32,
    /// It has had a peer, whose loss the program could take for a close and its user has yet to hear of.
    owes_report: bool,
    #[serde(skip)]
    socket: Option<OwnedFd>,
    #[serde(skip)]
    is_dialling: bool,
    #[serde(skip)]
    is_readable: bool,
    /// The program will read nothing that it has not been given.
    #[serde(skip)]
    is_deaf: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    /// The supervisor is to connect to the program.
    Wanted,
    /// It could not, and tries again after a tick.
    Refused,
    /// By the socket with this inode.
    Joined(u64),
    Closed,
}

impl UnixEnd {
    pub fn new(relay: Relay, path: usize) -> Self {
        let (owes_report, is_dialling, is_readable, is_deaf) = Default::default();
        let (state, refusals, socket) = (State::Wanted, 0, None);
        Self {
            relay,
            path,
            state,
            refusals,
            owes_report,
            socket,
            is_dialling,
            is_readable,
            is_deaf,
        }
    }

    pub fn inode(&self) -> Option<u64> {
        if let State::Joined(inode) = self.state { Some(inode) } else { None }
    }

    pub fn is_arriving(&self) -> bool {
        matches!(self.state, State::Wanted | State::Refused)
    }

    /// Its socket was on the node that the stage has come from.
    pub fn is_left_behind(&self) -> bool {
        self.inode().is_some() && self.socket.is_none()
    }

    pub fn join(&mut self, socket: OwnedFd) -> io::Result<()> {
        if self.state == State::Closed {
            return Ok(());
        }
        if self.relay.has_program_ended() {
            shutdown(&socket, Shutdown::Read)?;
        }
        self.state = State::Joined(rustix::fs::fstat(&socket)?.st_ino);
        (self.socket, self.is_dialling, self.is_readable) = (Some(socket), false, true);
        Ok(())
    }

    pub fn on_not_dialled(&mut self, errno: i32) {
        // A program whose backlog is full may take as long as it likes.
        self.refusals += u32::from(errno != libc::EAGAIN);
        self.is_dialling = false;
        if self.refusals > REFUSALS_MAX {
            self.close();
        } else if self.state == State::Wanted {
            self.state = State::Refused;
        }
    }

    /// Says once that the supervisor is to be asked.
    pub fn wants_dial(&mut self, is_ending: bool) -> bool {
        // The target makes anew only the sockets that the program had. So this is one that it had
        // closed, or else one that it had yet to accept.
        if self.is_left_behind() && self.relay.can_replay() {
            self.relay.replay();
            self.state = State::Wanted;
        } else if self.is_left_behind() || (is_ending && self.is_arriving()) {
            self.close();
        }
        self.state == State::Wanted && !std::mem::replace(&mut self.is_dialling, true)
    }

    pub fn on_ready(&mut self, has_hung_up: bool) {
        (self.is_readable, self.is_deaf) = (true, self.is_deaf || has_hung_up);
    }

    pub fn needs_ticks(&self) -> bool {
        self.state == State::Refused || self.relay.is_retrying()
    }

    pub fn tick(&mut self) {
        if self.state == State::Refused {
            self.state = State::Wanted;
        }
    }

    /// Moves bytes both ways. The program may have up to `capacity` waiting to be saved.
    pub fn exchange(&mut self, capacity: usize) {
        let has_peer = self.relay.is_open() && self.relay.ending().is_none();
        self.owes_report |= has_peer && self.state != State::Closed;
        let Some(socket) = &self.socket else { return };
        while !self.is_deaf && !self.relay.inward().is_empty() {
            match send(socket, self.relay.inward(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
                Ok(count) => self.relay.take(count),
                Err(Errno::AGAIN) => break,
                Err(_) => self.is_deaf = true,
            }
        }
        if !self.is_deaf && self.relay.inward().is_empty() && self.relay.ending().is_some() {
            shutdown(socket, Shutdown::Write).ok();
            self.is_deaf = true;
        }
        if self.relay.is_refusing() {
            // The program gets a broken pipe, and can still read the rest.
            shutdown(socket, Shutdown::Read).ok();
            self.is_readable = true;
        }
        self.receive(capacity);
        if self.is_deaf && self.relay.has_program_ended() {
            self.close();
        }
    }

    /// Takes all that the program has written, unless that is more than `room`.
    pub fn empty(&mut self, room: usize) {
        self.is_readable = true;
        self.receive(room);
    }

    /// Says once that the peer was lost.
    pub fn take_loss(&mut self) -> bool {
        self.relay.ending() == Some(Ending::Lost) && std::mem::take(&mut self.owes_report)
    }

    fn receive(&mut self, capacity: usize) {
        let Some(socket) = &self.socket else { return };
        let mut buffer = [MaybeUninit::uninit(); READ_BYTES];
        while self.is_readable
            && !self.relay.has_program_ended()
            && self.relay.unsaved_bytes() < capacity
        {
            match recv(socket, &mut buffer, RecvFlags::DONTWAIT) {
                Ok(((data, _), _)) if !data.is_empty() => self.relay.push(data),
                Err(Errno::AGAIN) => self.is_readable = false,
                // To its peer a Unix socket ends in the same way, whatever its program had left unread.
                Ok(_) | Err(_) => self.relay.on_half_closed(),
            }
        }
    }

    fn close(&mut self) {
        self.relay.on_closed();
        self.owes_report &= self.relay.ending() == Some(Ending::Lost);
        (self.state, self.socket) = (State::Closed, None);
    }
}
