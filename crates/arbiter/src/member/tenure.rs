//! The life of one incarnation: it gets its vote and a ledger, and then follows the log.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::disk::Disk;
use super::etcd::{Home, Origin};
use super::grpc::{Compacted, Grpc};
use super::log;
use super::peers::Peers;
use crate::ledger::{Command, Ledger, TICK};
use crate::service::Service;
use crate::wire::member::{Applicant, Health, Incarnation, Request};

/// A healthy ledger ticks, so this much quiet is more than one election would explain.
const STALLED_AFTER: Duration = TICK.saturating_mul(2);
/// Long, because a learner that is merely slow would only have to start again from nothing.
pub const JOIN_PATIENCE: Duration = Duration::from_secs(45);
const PROMOTION_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_EVERY: Duration = Duration::from_millis(20);

pub struct Tenure {
    pub generation: u64,
    pub incarnation: Incarnation,
    pub home: Arc<Home>,
    pub grpc: Grpc,
    origin: Origin,
    started: Instant,
    service: watch::Sender<Option<Arc<Service>>>,
    applied_at: watch::Sender<Option<Instant>>,
}

impl Tenure {
    pub fn new(generation: u64, incarnation: Incarnation, home: Arc<Home>, origin: Origin) -> Self {
        let (grpc, started) = (Grpc::new(&home.client_socket()), Instant::now());
        let (service, applied_at) = Default::default();
        Self { generation, incarnation, home, grpc, origin, started, service, applied_at }
    }

    pub fn service(&self) -> Option<Arc<Service>> {
        self.service.borrow().clone()
    }

    pub fn votes(&self) -> bool {
        self.origin == Origin::Founder || self.service.borrow().is_some()
    }

    pub fn health(&self) -> Health {
        match *self.applied_at.borrow() {
            Some(applied_at) if applied_at.elapsed() < STALLED_AFTER => Health::Serving,
            None if self.started.elapsed() < STALLED_AFTER => Health::Starting,
            Some(_) | None => Health::Stalled,
        }
    }

    /// Returns why this incarnation cannot go on.
    pub async fn run(self: Arc<Self>, peers: Arc<Peers>, disk: Disk, first: Command) -> io::Error {
        let Err(error) = self.serve(&peers, &disk, first).await;
        error
    }

    async fn serve(
        &self,
        peers: &Peers,
        disk: &Disk,
        mut first: Command,
    ) -> io::Result<Infallible> {
        let mut ledger = match self.origin {
            Origin::Founder => {
                self.catch_up().await;
                Ledger::new(self.generation, peers.addresses())
            }
            Origin::Learner { sponsor } => {
                let joined = timeout(JOIN_PATIENCE, self.graduate(peers, sponsor)).await;
                joined.map_err(|_| io::Error::other("it could not catch up and be promoted"))?
            }
        };
        loop {
            let Err(error) = self.follow(ledger, disk, first).await;
            if !error.get_ref().is_some_and(|cause| cause.is::<Compacted>()) {
                return Err(error);
            }
            // Its etcd is sound, and may have one of the last votes. To promote a voter changes nothing.
            tracing::warn!(reason = %error, "this member fetches the ledger");
            (ledger, first) = (self.ask_promotion(peers, 0).await, Command::Barrier);
        }
    }

    async fn follow(&self, ledger: Ledger, disk: &Disk, first: Command) -> io::Result<Infallible> {
        let (service, queue) = Service::start(ledger);
        let on_applied = || {
            self.applied_at.send_replace(Some(Instant::now()));
        };
        let log = log::follow(&self.grpc, self.incarnation, &service, queue, on_applied);
        // This shows that the member serves without waiting for a tick. It is queued before any node's
        // command, so that no node is put off without need.
        let first = service.commit(first);
        let publish = async { Ok(self.service.send_replace(Some(Arc::clone(&service)))) };
        let save = async { Ok(disk.serve(&service, self.incarnation.seat).await) };
        tokio::try_join!(biased; async { Ok(first.await) }, publish, save, log).map(|(.., end)| end)
    }

    /// etcd answers no client until it has put its own name through the log and applied that.
    async fn catch_up(&self) {
        while self.grpc.is_learner().await.is_err() {
            sleep(RETRY_EVERY).await;
        }
    }

    async fn graduate(&self, peers: &Peers, sponsor: usize) -> Ledger {
        self.catch_up().await;
        let ledger = self.ask_promotion(peers, sponsor).await;
        // Until this etcd has applied its own promotion, it would refuse the watch.
        while self.grpc.is_learner().await.unwrap_or(true) {
            sleep(RETRY_EVERY).await;
        }
        ledger
    }

    async fn ask_promotion(&self, peers: &Peers, sponsor: usize) -> Ledger {
        let applicant = Applicant { generation: self.generation, incarnation: self.incarnation };
        let mut seat = sponsor;
        loop {
            if peers.statuses()[seat].is_some() {
                let promotion = peers.request(seat, Request::Promote(applicant));
                match timeout(PROMOTION_PATIENCE, promotion).await {
                    Ok(Ok((ledger, _))) if Ledger::is_sound(&ledger) => return ledger,
                    Ok(Ok(_)) => tracing::warn!(seat, "the sponsor's ledger contradicts itself"),
                    Ok(Err(error)) => tracing::debug!(%error, "not promoted yet"),
                    Err(_) => tracing::debug!(seat, "the sponsor is silent"),
                }
            }
            seat = (seat + 1) % peers.addresses().len();
            sleep(RETRY_EVERY).await;
        }
    }
}
