//! The listener of the cluster behind a Unix path at which the program listens.
//!
//! The stage shares it only while the program listens, and takes one connection more than it has room for.

use std::io;
use std::time::{Duration, Instant};

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use serde::{Deserialize, Serialize};

use crate::hosted::turn::{DIAL_PATH, Turn};
use crate::protocol::leash::{SocketOrder, ToWarden};

const BACKLOG: u32 = 1024;
/// The kernel does not announce room in a backlog.
const DIAL_GAP: Duration = Duration::from_millis(5);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ServedPath {
    /// The program does, as far as is known.
    pub is_listening: bool,
    listener: Option<Descriptor>,
    /// The last attempt to make the listener has found that there is one.
    is_joining: bool,
    /// It opens the listener, or accepts from it.
    call: Option<CallId>,
    /// The connection for which the program is being dialled.
    pub accepted: Option<Descriptor>,
    failure: Option<String>,
    #[serde(skip)]
    is_dialling: bool,
    #[serde(skip)]
    dial_at: Option<Instant>,
}

impl ServedPath {
    pub fn is_busy(&self) -> bool {
        self.call.is_some() || self.accepted.is_some()
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.call == Some(call)
    }

    pub fn completed(&mut self, result: Result<Reply, CallError>) {
        self.call = None;
        match result {
            Ok(Reply::Opened(it)) if self.listener.is_none() => self.listener = Some(it.descriptor),
            Ok(Reply::Opened(it)) => self.accepted = Some(it.descriptor),
            Err(CallError::NameInUse(_)) => self.is_joining = true,
            Err(CallError::NoSuchName(_)) => self.is_joining = false,
            Err(error) if !error.may_be_retried() && error != CallError::Cancelled => {
                self.failure = Some(error.to_string());
            }
            Ok(_) | Err(_) => {}
        }
    }

    /// The warden has answered. Returns the connection, unless it is to be dialled again.
    pub fn on_dialled(&mut self, is_full: bool) -> Option<Descriptor> {
        (self.is_dialling, self.dial_at) = (false, is_full.then(|| Instant::now() + DIAL_GAP));
        self.accepted.take_if(|_| !is_full)
    }

    /// `path` is its place among the plan's, and `name` what the cluster calls it.
    pub fn pump(&mut self, turn: &mut Turn, path: usize, name: &str) -> io::Result<()> {
        if let Some(why) = self.failure.take() {
            return Err(io::Error::other(format!("its listener `{name}` failed: {why}")));
        }
        match (self.call, self.listener, name.to_owned()) {
            (Some(call), ..) if !self.is_listening => turn.cx.cancel(call),
            (Some(_), ..) => {}
            _ if self.accepted.is_some() => match self.dial_at.filter(|&at| at > Instant::now()) {
                Some(at) => turn.cx.set_timer(DIAL_PATH, at),
                None if std::mem::replace(&mut self.is_dialling, true) => {}
                None => turn.leash.send(&ToWarden::Sockets(SocketOrder::Dial { path }), &[])?,
            },
            _ if !self.is_listening => {
                _ = self.listener.take().map(|it| turn.cx.call(Request::Close(it)))
            }
            _ if !turn.may_call => {}
            (None, listener, name) => {
                self.call = Some(turn.cx.call(match listener {
                    Some(listener) => Request::Accept(listener),
                    None if self.is_joining => Request::JoinListener { name },
                    None => Request::Listen { name, framing: Framing::Bytes, backlog: BACKLOG },
                }));
            }
        }
        Ok(())
    }
}
