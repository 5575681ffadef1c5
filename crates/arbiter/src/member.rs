//! One member of the arbiter on etcd: a supervisor, its etcd child, and a copy of the ledger.
//!
//! etcd lets a member with an old or empty disk vote before it has caught up, so none of its files
//! is ever read again. Every start of etcd is a new *incarnation*, with a new name and an empty directory, and
//! gets its vote in one of two ways:
//!
//! - It *joins* the generation that is serving, as a learner, and is promoted once it has caught up.
//! - If none can serve, most of the members kill their etcd and *found* a new generation. The old one
//!   has then lost its quorum for good, so two generations never serve at once.
//!
//! Nodes and other members talk only to the supervisor, on its one port.

mod disk;
mod etcd;
mod grpc;
mod log;
mod peers;
mod policy;
mod sponsor;
mod supervisor;
mod tenure;
mod tunnel;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use driftline_pki::{CredentialPaths, Credentials};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::background::{raise_priority, server_runtime};
use crate::channel::Channel;
use crate::keys::Keys;
use crate::service::Service;
use crate::tls::{Dialer, Listener, require_name};
use crate::wire::Hello;
use crate::wire::member::{Founding, Request, Status};
use crate::{CERTIFICATE_NAME, Error, session};
use disk::Disk;
pub use etcd::check_is_suitable as check_etcd;
use etcd::{Installation, ROOM_TO_LAST_MIB};
use peers::Peers;
use supervisor::Supervisor;
use tenure::Tenure;

/// How long a caller is held by a member that is not serving yet.
const SERVICE_PATIENCE: Duration = Duration::from_secs(2);

pub type Reread = Box<dyn Fn() -> Result<CredentialPaths, String> + Send>;

pub struct MemberConfig {
    /// This member's address, as `members` lists it. Its connections come from this IP address too.
    pub listen: SocketAddr,
    /// Every member's address, in any order. All members must be given the same ones.
    pub members: Vec<SocketAddr>,
    /// It has this member's copy of the register, and scratch space for its etcd.
    pub data_dir: PathBuf,
    /// The etcd program: a path, or a name to look for on `PATH`.
    pub etcd: PathBuf,
    /// Issued for [`CERTIFICATE_NAME`].
    pub credentials: CredentialPaths,
    /// The caller has only just made the cluster, so no node of an earlier generation is waited for.
    pub is_new_cluster: bool,
}

impl MemberConfig {
    /// Finds what is wrong with the credentials or the list of members.
    pub fn check(&self) -> Result<(), Error> {
        load(&self.credentials)?;
        self.seating().map(drop)
    }

    /// The members in the order that all of them agree on, and this one's place among them.
    fn seating(&self) -> Result<(Vec<SocketAddr>, usize), Error> {
        let mut members = self.members.clone();
        members.sort();
        members.dedup();
        if ![1, 3, 5].contains(&members.len()) {
            return Err(Error::MemberCount(members.len()));
        }
        let seat =
            members.binary_search(&self.listen).map_err(|_| Error::NotAMember(self.listen))?;
        Ok((members, seat))
    }
}

/// Runs one member until SIGTERM or SIGINT. Its etcd dies with it, however it ends.
///
/// At each SIGHUP it loads the credentials that `reread` names then.
pub fn run_member(config: MemberConfig, reread: Reread) -> Result<(), Error> {
    // On a full machine, a supervisor of ordinary priority would take many seconds to start its etcd.
    let raised = move || {
        raise_priority();
        supervise(config, reread)
    };
    let thread = thread::Builder::new().name("supervisor".into()).spawn(raised);
    thread.map_err(Error::Thread)?.join().unwrap_or_else(|panic| resume_unwind(panic))
}

fn supervise(config: MemberConfig, reread: Reread) -> Result<(), Error> {
    let (members, seat) = config.seating()?;
    let MemberConfig { listen, data_dir, etcd, credentials: paths, is_new_cluster, .. } = config;
    let credentials = load(&paths)?;
    server_runtime()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate()).map_err(Error::Thread)?;
        let mut interrupt = signal(SignalKind::interrupt()).map_err(Error::Thread)?;
        let listener = Listener::bind(listen, &credentials)?;
        let dialer = Dialer::with(listener.keys.clone(), Some(listen.ip()))?;
        let hangups = signal(SignalKind::hangup()).map_err(Error::Thread)?;
        tokio::spawn(reload_at_each(hangups, reread, listener.keys.clone()));
        let installation = Installation::claim(etcd, data_dir.clone())?;
        if let Some(reason) = etcd::lack_of_room(&data_dir, ROOM_TO_LAST_MIB) {
            tracing::warn!("{reason}");
        }
        let (offers, offered) = mpsc::channel(members.len());
        let member = Arc::new(Member {
            status: watch::Sender::new(Status::vacant(seat)),
            tenure: watch::Sender::new(None),
            peers: Peers::start(members, seat, dialer),
            offers,
            disk: Disk::open(&data_dir)?,
            data_dir,
            run: crate::nonce(),
        });
        let supervisor =
            Supervisor::new(Arc::clone(&member), installation, offered, is_new_cluster);
        tokio::spawn(listener.serve(move |channel, hello| member.answer(channel, hello)));
        tracing::info!(%listen, "a member of the arbiter has started");
        tokio::select! {
            result = supervisor.run() => result,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    })
}

fn load(paths: &CredentialPaths) -> Result<Credentials, Error> {
    let credentials = Credentials::load(paths)?;
    require_name(&credentials, CERTIFICATE_NAME).map(|()| credentials)
}

async fn reload_at_each(mut hangups: Signal, reread: Reread, keys: Keys) {
    while hangups.recv().await.is_some() {
        let reload = |credentials: Credentials| {
            credentials.check_trusted(&keys.revoked())?;
            keys.reload(&credentials)
        };
        match reread().and_then(|paths| load(&paths).and_then(reload).map_err(|it| it.to_string()))
        {
            Ok(()) => tracing::info!("reloaded the certificates"),
            Err(error) => tracing::error!("the certificates stay as they were: {error}"),
        }
    }
}

/// What the supervisor shares with the tasks that answer callers.
struct Member {
    status: watch::Sender<Status>,
    tenure: watch::Sender<Option<Arc<Tenure>>>,
    peers: Arc<Peers>,
    offers: mpsc::Sender<Founding>,
    disk: Disk,
    run: u64,
    data_dir: PathBuf,
}

impl Member {
    async fn answer(self: Arc<Self>, channel: Channel, hello: Hello) -> io::Result<()> {
        match hello {
            Hello::Node { entry, seen } => {
                session::serve_node(&*self.service().await?, channel, entry, seen).await
            }
            Hello::Lifeline(_, entry) => {
                session::serve_lifeline(&*self.service().await?, channel, entry).await
            }
            Hello::Survey => {
                let service = self.service().await?;
                let unsaved = service.ledger().store().trouble_at(self.status.borrow().next.seat);
                session::serve_survey(
                    &service,
                    channel,
                    self.run,
                    unsaved.or_else(|| etcd::lack_of_room(&self.data_dir, ROOM_TO_LAST_MIB)),
                )
                .await
            }
            Hello::Member { .. } if !channel.is_with(CERTIFICATE_NAME) => {
                Err(io::Error::new(ErrorKind::PermissionDenied, "it is not a member"))
            }
            Hello::Member { members, .. } if members != self.peers.addresses() => {
                let reason =
                    format!("its members are {members:?}; give every member the same list");
                Err(io::Error::new(ErrorKind::PermissionDenied, reason))
            }
            Hello::Member { request, .. } => self.answer_member(channel, request).await,
        }
    }

    async fn answer_member(&self, mut channel: Channel, request: Request) -> io::Result<()> {
        let tenure = || self.tenure.borrow().clone().ok_or(ErrorKind::NotConnected);
        match request {
            Request::Status => return self.peers.report(channel, &self.status).await,
            Request::Tunnel(to) => return tunnel::accept(channel, to, tenure()?).await,
            Request::Found(founding) => channel.send(&self.offers.try_send(founding).is_ok()),
            Request::Admit(applicant) => {
                channel.send(&sponsor::admit(&*tenure()?, &self.peers, applicant).await?);
            }
            Request::Promote(applicant) => {
                channel.send(&sponsor::promote(&*tenure()?, &self.peers, applicant).await?);
            }
        }
        timeout(tenure::JOIN_PATIENCE, channel.flush()).await?
    }

    async fn service(&self) -> io::Result<Arc<Service>> {
        let service = || self.tenure.borrow().as_ref().and_then(|tenure| tenure.service());
        let mut status = self.status.subscribe();
        let wait = async {
            loop {
                if let Some(service) = service() {
                    return service;
                }
                let _ = status.changed().await;
            }
        };
        Ok(timeout(SERVICE_PATIENCE, wait).await?)
    }
}
