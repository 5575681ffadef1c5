//! The arbiter of a cluster on one machine: one ledger, in the memory of whoever starts it.
//!
//! Its cluster's nodes are children of the same process, and neither they nor their disks outlast it. So
//! its register needs no file, and a change is as durable as it can be once it has been applied.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;

use driftline_pki::Credentials;
use tokio::sync::oneshot;

use crate::background::{Background, SERVER_THREAD, server_runtime};
use crate::keys::Keys;
use crate::ledger::{Command, Ledger};
use crate::register::contents::Found;
use crate::service::Service;
use crate::tls::{Listener, require_name};
use crate::wire::Hello;
use crate::{CERTIFICATE_NAME, Error, nonce, session};

/// Serves until it is dropped. Each start is a new generation.
pub struct Embedded {
    address: SocketAddr,
    keys: Keys,
    // Dropped in this order: the first ends the thread, and the second waits for it.
    _stop: oneshot::Sender<()>,
    _thread: Background,
}

impl Embedded {
    /// `credentials` must have been issued for [`crate::CERTIFICATE_NAME`]. Port 0 picks a free one.
    pub fn start(listen: SocketAddr, credentials: &Credentials) -> Result<Self, Error> {
        let (stop, stopped) = oneshot::channel();
        let runtime = server_runtime()?;
        let bound = {
            let _context = runtime.enter();
            Listener::bind(listen, credentials)
        };
        let listener = match bound {
            Ok(listener) => listener,
            Err(error) => {
                // A plain drop would panic if the caller is itself within a runtime.
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (address, keys) = (listener.address, listener.keys.clone());
        let thread = Background::spawn(SERVER_THREAD, runtime, serve(listener, stopped))?;
        Ok(Self { address, keys, _stop: stop, _thread: thread })
    }

    /// Hangs up on every node whose certificate is now revoked, and tells the others of those.
    pub fn reload(&self, credentials: &Credentials) -> Result<(), Error> {
        require_name(credentials, CERTIFICATE_NAME)?;
        self.keys.reload(credentials)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

async fn serve(listener: Listener, stopped: oneshot::Receiver<()>) {
    let (service, mut queue) = Service::start(Ledger::new(nonce(), &[listener.address]));
    let revisions = service.revisions();
    let confirm = || {
        let unconfirmed = || {
            Some(*revisions.borrow()).and_then(|it| it.latest.filter(|&latest| latest > it.durable))
        };
        while let Some(revision) = unconfirmed() {
            service.apply(vec![Command::Saved { seat: 0, result: Ok(revision) }]);
        }
    };
    service.apply(vec![Command::NewCluster, Command::Found { seat: 0, found: Found::Nothing }]);
    confirm();
    let (served, run) = (Arc::clone(&service), crate::nonce());
    let accept = listener.serve(move |channel, hello| async move {
        match hello {
            Hello::Node { entry, seen } => session::serve_node(&served, channel, entry, seen).await,
            Hello::Lifeline(_, entry) => session::serve_lifeline(&served, channel, entry).await,
            Hello::Survey => session::serve_survey(&served, channel, run, None).await,
            Hello::Member { .. } => Err(ErrorKind::PermissionDenied.into()),
        }
    });
    let order = async {
        loop {
            let (commands, askers) = queue.next_batch().await;
            let replies = service.apply(commands);
            confirm();
            askers.tell(replies);
        }
    };
    tokio::select! {
        () = accept => {}
        () = order => {}
        _ = stopped => {}
    }
}
