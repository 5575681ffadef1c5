//! The node's side of the local API: programs that run outside the daemon.
//!
//! Each connection is a process, for which a [`guest::Guest`] stands in the host. The kernel says
//! whose it is, and wherever it is started again it runs as that user.

mod account;
mod child;
mod guest;
mod message;
mod reply;
mod wire;

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use mio::Registry;
use rustix::net::sockopt::socket_peercred;

use self::account::Accounts;
use self::guest::Guest;
pub use self::message::Message;
use crate::host::Newborn;
use crate::peers::Names;
use crate::program::{Owner, Programs};
use crate::sys;
use crate::token::Source;
use crate::unix::Listener;

/// As the host knows these programs.
const KIND: &str = "client";
const CLIENTS_MAX: usize = 1024;

pub(crate) struct Clients {
    listener: Listener,
    commons: Rc<Commons>,
    /// A client may be waiting to be accepted.
    pub knocked: bool,
}

/// What all guests share.
struct Commons {
    socket: PathBuf,
    names: Names,
    accounts: RefCell<Accounts>,
}

impl Clients {
    /// Any user who can reach the socket may connect, so its directory decides who can.
    pub fn bind(
        path: &Path,
        registry: &Registry,
        names: Names,
        bytes_max: usize,
        descriptors: usize,
    ) -> io::Result<Self> {
        let listener = Listener::bind(path, 0o666, registry, Source::ClientListener)?;
        let accounts = RefCell::new(Accounts::new(bytes_max, descriptors.min(CLIENTS_MAX)));
        let commons = Rc::new(Commons { socket: std::path::absolute(path)?, names, accounts });
        Ok(Self { listener, commons, knocked: false })
    }

    pub fn register(&self, programs: &mut Programs) {
        let [launch, restore] = [Guest::launch, Guest::restore].map(|make| {
            let commons = self.commons.clone();
            move |bytes| Ok(Box::new(make(commons.clone(), bytes)?) as _)
        });
        programs.register(KIND, launch, restore);
    }

    /// The next client, if one is waiting. One too many is told so.
    pub fn accept(&mut self) -> Option<Newborn> {
        let socket = std::mem::take(&mut self.knocked).then(|| self.listener.accept())??.into();
        self.knocked = true;
        let peer = socket_peercred(&socket).ok()?;
        if let Err(reason) = self.commons.accounts.borrow().check_place(peer.uid.as_raw()) {
            wire::turn_away(&socket, &reason);
            return None;
        }
        let owner = Owner {
            uid: peer.uid.as_raw(),
            gid: peer.gid.as_raw(),
            groups: sys::peer_groups(&socket).ok()?,
        };
        let guest = Guest::connected(self.commons.clone(), owner, socket);
        Some(Newborn::running(KIND, "a new client".to_owned(), Box::new(guest)))
    }
}
