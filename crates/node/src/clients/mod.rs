//! The node's side of the local API: programs that run outside the daemon.
//!
//! Each connection is a process, for which a [`guest::Guest`] stands in the host. The kernel says
//! whose it is, and wherever it is started again it runs as that user.

mod account;
mod child;
mod guest;
mod intake;
mod message;
mod naming;
mod pace;
mod replies;
mod reply;
mod usher;
mod wire;

use std::cell::RefCell;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Instant;

use mio::Registry;

use self::account::Accounts;
use self::guest::Guest;
pub use self::guest::launch;
pub use self::message::Message;
pub use self::usher::{USHER_ARGUMENT, usher};
use crate::control::{ClientUsage, Refusal};
use crate::host::Newborn;
use crate::peers::Names;
use crate::program::{CLIENT, Programs};
use crate::token::Source;
use crate::unix::{Caller, Listener};
use crate::users::{Owner, Quota, Tenants, Work};
use crate::{Config, Error};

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
    pace: RefCell<pace::Pace>,
}

impl Clients {
    pub fn bind(
        config: &Config,
        registry: &Registry,
        names: Names,
        descriptors: usize,
    ) -> Result<Self, Error> {
        let path = driftline_local::socket_beside(&config.control);
        let failed = |source| Error::Control { path: path.clone(), source };
        let listener =
            Listener::bind(&path, 0o666, registry, Source::ClientListener).map_err(failed)?;
        let (bytes_max, clients_max) = (config.bounds().client_bytes, descriptors.min(CLIENTS_MAX));
        let commons = Rc::new(Commons {
            socket: std::path::absolute(&path).map_err(failed)?,
            names,
            accounts: RefCell::new(Accounts::new(bytes_max, clients_max, config.users.quota)),
            pace: RefCell::default(),
        });
        Ok(Self { listener, commons, knocked: false })
    }

    pub fn set_quota(&self, quota: Quota) {
        self.commons.accounts.borrow_mut().set_quota(quota);
    }

    pub fn usage(&self) -> ClientUsage {
        self.commons.accounts.borrow().usage()
    }

    /// See `replies`.
    pub fn charge_replies(&self, core: &mut driftline_core::Node) {
        let record = |payer, before, after| core.record_untaken(payer, before, after);
        self.commons.accounts.borrow_mut().replies.tell(record);
    }

    pub fn prefetch(&self) {
        driftline_locality::prefetch(&self.commons.accounts);
    }

    pub fn register(&self, programs: &mut Programs) {
        let [launch, restore] = [Guest::launch, Guest::restore].map(|make| {
            let commons = self.commons.clone();
            move |bytes| Ok(Box::new(make(commons.clone(), bytes)?) as _)
        });
        programs.register(CLIENT, launch, restore);
    }

    /// The next client, if one is waiting. One that may not come in is told why.
    pub fn accept(&mut self, tenants: &Tenants, draining: bool) -> Option<Newborn> {
        let began = std::mem::take(&mut self.knocked).then(Instant::now)?;
        let caller = self.listener.accept(|socket, why| wire::turn_away(&socket.into(), why))?;
        self.knocked = true;
        let Caller::Accepted(socket) = caller else { return None };
        let socket = socket.into();
        let owner = Owner::of_peer(&socket).ok()?;
        let uid = owner.uid;
        let guest = self.welcome(socket, owner, tenants, draining);
        tenants.busy.note(uid, Work::Calls, began);
        guest
    }

    /// One that may not come in is told why.
    pub fn welcome(
        &self,
        socket: UnixStream,
        owner: Owner,
        tenants: &Tenants,
        draining: bool,
    ) -> Option<Newborn> {
        let payer = tenants.users.account_of(&owner);
        let welcome = (tenants.users.check_runs(&owner))
            .and_then(|()| if draining { Err(Refusal::Draining.to_string()) } else { Ok(()) })
            .and_then(|()| tenants.check_place(&owner, 0))
            .and_then(|()| self.commons.accounts.borrow().check_place(owner.uid, payer));
        if let Err(reason) = welcome {
            wire::turn_away(&socket, &reason);
            return None;
        }
        let guest = Guest::connected(self.commons.clone(), owner.uid, payer, socket);
        Some(Newborn::running(owner.into(), CLIENT, "a new client".to_owned(), Box::new(guest)))
    }
}
