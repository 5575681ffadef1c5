//! The node's side of the local API: programs that run outside the daemon.
//!
//! Each connection is a process, for which a `Guest` stands in the host. The kernel says
//! whose it is, and wherever it is started again it runs as that user.

mod account;
mod child;
mod exec_shim;
mod guest;
mod message;
mod naming;
mod reply;
mod throttle;
mod wire;

use std::cell::RefCell;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Instant;

use mio::Registry;

use self::account::Accounts;
pub use self::exec_shim::{EXEC_SHIM_ARGUMENT, exec_shim};
use self::guest::Guest;
pub use self::guest::launch;
pub use self::message::Message;
use crate::control::{ClientUsage, Refusal};
use crate::host::NewProcess;
use crate::peers::Names;
use crate::program::{CLIENT, Programs};
use crate::token::Source;
use crate::unix::Listener;
use crate::users::{Owner, Quota, Tenants, Work};
use crate::{Config, Error};

const CLIENTS_MAX: usize = 1024;

pub(crate) struct Clients {
    listener: Listener,
    shared_state: Rc<SharedState>,
    /// A client may be waiting to be accepted.
    pub knocked: bool,
}

/// What all guests share.
struct SharedState {
    socket: PathBuf,
    names: Names,
    accounts: RefCell<Accounts>,
    throttle: RefCell<throttle::Throttle>,
}

impl Clients {
    pub fn bind(
        config: &Config,
        registry: &Registry,
        names: Names,
        descriptors: usize,
    ) -> Result<Self, Error> {
        let path = driftline_api::local::socket_beside(&config.control);
        let failed = |source| Error::Control { path: path.clone(), source };
        let listener =
            Listener::bind(&path, 0o666, registry, Source::ClientListener).map_err(failed)?;
        let (bytes_max, clients_max) = (config.bounds().client_bytes, descriptors.min(CLIENTS_MAX));
        let shared_state = Rc::new(SharedState {
            socket: std::path::absolute(&path).map_err(failed)?,
            names,
            accounts: RefCell::new(Accounts::new(bytes_max, clients_max, config.users.quota)),
            throttle: RefCell::default(),
        });
        Ok(Self { listener, shared_state, knocked: false })
    }

    pub fn set_quota(&self, quota: Quota) {
        self.shared_state.accounts.borrow_mut().quota = quota;
    }

    pub fn usage(&self) -> ClientUsage {
        self.shared_state.accounts.borrow().usage()
    }

    pub fn register(&self, programs: &mut Programs) {
        let [launch, restore] = [Guest::launch, Guest::restore].map(|make| {
            let shared_state = self.shared_state.clone();
            move |bytes| Ok(Box::new(make(shared_state.clone(), bytes)?) as _)
        });
        programs.register(CLIENT, launch, restore);
    }

    /// The next client, if one is waiting. A user who may not come in is told why.
    pub fn accept(&mut self, tenants: &Tenants, draining: bool) -> Option<NewProcess> {
        let began = std::mem::take(&mut self.knocked).then(Instant::now)?;
        let socket = self.listener.accept()?.into();
        self.knocked = true;
        let owner = Owner::of_peer(&socket).ok()?;
        let uid = owner.uid;
        let guest = self.welcome(socket, owner, tenants, draining);
        tenants.busy.note(uid, Work::Calls, began);
        guest
    }

    fn welcome(
        &self,
        socket: UnixStream,
        owner: Owner,
        tenants: &Tenants,
        draining: bool,
    ) -> Option<NewProcess> {
        let payer = tenants.users.account_of(&owner);
        let welcome = (tenants.users.check_runs(&owner))
            .and_then(|()| if draining { Err(Refusal::Draining.to_string()) } else { Ok(()) })
            .and_then(|()| tenants.check_place(&owner, 0))
            .and_then(|()| self.shared_state.accounts.borrow().check_place(owner.uid, payer));
        if let Err(reason) = welcome {
            wire::turn_away(&socket, &reason);
            return None;
        }
        let guest = Guest::connected(self.shared_state.clone(), owner.uid, payer, socket);
        Some(NewProcess::running(owner.into(), CLIENT, "a new client".to_owned(), Box::new(guest)))
    }
}
