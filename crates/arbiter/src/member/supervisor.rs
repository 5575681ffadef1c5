//! The loop that owns this member's etcd: it watches it, tells the others of it, and replaces it.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::etcd::{Etcd, Installation, Origin, ROOM_TO_START_MIB, lack_of_room};
use super::policy::{Policy, ROUND, Step, is_majority};
use super::tenure::Tenure;
use super::tunnel::Tunnels;
use super::{Member, peers};
use crate::ledger::Command;
use crate::wire::member::{Applicant, Founding, Health, Incarnation, Request, Seated, Status};
use crate::{Error, nonce};

pub struct Supervisor {
    member: Arc<Member>,
    installation: Installation,
    offered: mpsc::Receiver<Founding>,
    next: Incarnation,
    running: Option<Running>,
    has_served: bool,
    is_new_cluster: bool,
}

/// Dropping it kills the etcd and ends all that depends on it.
struct Running {
    etcd: Etcd,
    task: JoinSet<io::Error>,
    tunnels: Tunnels,
    tenure: Arc<Tenure>,
}

impl Supervisor {
    pub fn new(
        member: Arc<Member>,
        installation: Installation,
        offered: mpsc::Receiver<Founding>,
        is_new_cluster: bool,
    ) -> Self {
        let next = member.status.borrow().next;
        Self {
            member,
            installation,
            offered,
            next,
            running: None,
            has_served: false,
            is_new_cluster,
        }
    }

    /// Returns only if etcd cannot be started at all, and a full disk is not the reason.
    pub async fn run(mut self) -> Result<(), Error> {
        let mut policy = Policy::default();
        loop {
            let reason = match self.round(&mut policy).await {
                Ok(None) => continue,
                Ok(Some(failure)) => failure,
                Err(Error::DataDir { source, .. }) if source.kind() == ErrorKind::StorageFull => {
                    source
                }
                Err(error) => return Err(error),
            };
            tracing::warn!(%reason, "this member starts afresh");
            self.vacate();
            self.await_room().await;
        }
    }

    /// Says why the etcd has failed, if it has.
    async fn round(&mut self, policy: &mut Policy) -> Result<Option<io::Error>, Error> {
        tokio::select! {
            () = sleep(ROUND) => {}
            Some(founding) = self.offered.recv() => self.consider(founding)?,
        }
        if let Some(failure) = self.running.as_mut().and_then(Running::failure) {
            return Ok(Some(failure));
        }
        let statuses = self.review();
        match policy.decide(self.next.seat, &statuses) {
            Some(Step::Join { generation, sponsor }) => self.join(generation, sponsor).await?,
            Some(Step::Found) => self.found(&statuses).await?,
            None => {}
        }
        Ok(None)
    }

    /// On a full disk each new etcd would end at once, and cost the others a change of members.
    async fn await_room(&mut self) {
        self.review();
        // The task that has just been aborted keeps its directory, and that takes room.
        sleep(ROUND).await;
        let Some(reason) = lack_of_room(&self.member.data_dir, ROOM_TO_START_MIB) else { return };
        tracing::error!("this member waits for room: {reason}");
        while lack_of_room(&self.member.data_dir, ROOM_TO_START_MIB).is_some() {
            sleep(ROUND).await;
            // A founding that it misses is old news by the time that there is room.
            while self.offered.try_recv().is_ok() {}
        }
    }

    /// Publishes this member's status, and returns it among the others'.
    fn review(&mut self) -> Vec<Option<Status>> {
        let mut statuses = self.member.peers.statuses();
        let seated =
            self.running.as_mut().map(|running| running.review(&self.member.peers, &statuses));
        self.has_served |= seated.is_some_and(|seated| seated.health == Health::Serving);
        let status = Status { next: self.next, seated };
        let before = self.member.status.send_replace(status).seated.map(|seated| seated.health);
        if let Some(Seated { generation, health, .. }) = seated.filter(|s| Some(s.health) != before)
        {
            tracing::info!(generation = %format_args!("{generation:016x}"), "{health:?}");
        }
        statuses[self.next.seat] = Some(status);
        statuses
    }

    async fn found(&mut self, statuses: &[Option<Status>]) -> Result<(), Error> {
        tracing::warn!("no generation of the arbiter can serve; founding a new one");
        let incarnations = statuses.iter().enumerate().map(|(seat, status)| {
            status.map_or_else(|| Incarnation::new(seat), |status| status.next)
        });
        let founding = Founding {
            generation: nonce(),
            founder: self.next.seat,
            incarnations: incarnations.collect(),
        };
        let others = statuses.iter().flatten().filter(|status| status.next != self.next);
        let offers = others.map(|status| {
            let offer = Request::Found(founding.clone());
            timeout(peers::PATIENCE, self.member.peers.request::<bool>(status.next.seat, offer))
        });
        // If too few take it up, the generation stalls and is replaced like any other.
        join_all(offers).await;
        // On a slow network offers cross. If each founder kept to its own, none would ever get a quorum.
        let rivals = std::iter::from_fn(|| self.offered.try_recv().ok());
        let rivals = rivals.filter(|it| it.incarnations.contains(&self.next));
        let founding =
            rivals.fold(founding, |best, it| std::cmp::min_by_key(best, it, |it| it.founder));
        self.consider(founding)
    }

    fn consider(&mut self, founding: Founding) -> Result<(), Error> {
        let free = self.review()[self.next.seat].is_some_and(|status| status.is_free());
        if !free || founding.incarnations.get(self.next.seat) != Some(&self.next) {
            return Ok(());
        }
        self.start(founding.generation, &founding.incarnations, Origin::Founder)
    }

    async fn join(&mut self, generation: u64, sponsor: usize) -> Result<(), Error> {
        self.vacate();
        self.review();
        let admit = Request::Admit(Applicant { generation, incarnation: self.next });
        let admission = self.member.peers.request::<Vec<Incarnation>>(sponsor, admit);
        match timeout(peers::PATIENCE, admission).await.unwrap_or_else(|late| Err(late.into())) {
            Ok((incarnations, _)) => {
                self.start(generation, &incarnations, Origin::Learner { sponsor })
            }
            Err(error) => {
                tracing::debug!(%error, "not admitted yet");
                Ok(())
            }
        }
    }

    fn start(&mut self, generation: u64, all: &[Incarnation], origin: Origin) -> Result<(), Error> {
        self.vacate();
        let incarnation = self.next;
        self.next = Incarnation::new(incarnation.seat);
        let home = self.installation.make_home(incarnation)?;
        let peers = Arc::clone(&self.member.peers);
        // A learner looks for its peers just once, as soon as it starts.
        let mut tunnels = Tunnels::new(Arc::clone(&home), Arc::clone(&peers), generation);
        tunnels.review(&peers.statuses());
        let etcd = self.installation.launch(&home, incarnation, generation, all, origin)?;
        let tenure = Arc::new(Tenure::new(generation, incarnation, home, origin));
        let first = match origin {
            Origin::Founder if self.installation.was_used || self.has_served => Command::Restarted,
            Origin::Founder if self.is_new_cluster => Command::NewCluster,
            Origin::Founder | Origin::Learner { .. } => Command::Barrier,
        };
        let mut task = JoinSet::new();
        task.spawn(Arc::clone(&tenure).run(peers, self.member.disk.clone(), first));
        self.member.tenure.send_replace(Some(Arc::clone(&tenure)));
        self.running = Some(Running { task, tunnels, tenure, etcd });
        Ok(())
    }

    fn vacate(&mut self) {
        self.member.tenure.send_replace(None);
        self.running = None;
    }
}

impl Running {
    fn failure(&mut self) -> Option<io::Error> {
        let ended = || self.task.try_join_next().map(|end| end.unwrap_or_else(io::Error::other));
        self.etcd.exit().or_else(ended)
    }

    fn review(&mut self, others: &peers::Peers, peers: &[Option<Status>]) -> Seated {
        self.tunnels.review(peers);
        let Tenure { generation, incarnation, .. } = *self.tenure;
        let fellows = peers.iter().flatten().filter_map(|peer| peer.seated_in(generation));
        let votes = self.tenure.votes();
        let voters = 1 + fellows.filter(|fellow| fellow.votes).count();
        let electable = votes && is_majority(voters, peers.len());
        let (health, misses_a_fellow) =
            (self.tenure.health(), others.has_silent_member_of(generation));
        Seated { generation, incarnation, health, votes, electable, misses_a_fellow }
    }
}
