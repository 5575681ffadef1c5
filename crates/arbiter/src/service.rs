//! One generation's ledger as one server sees it, and the queue of commands on their way into it.
//!
//! Whoever holds the `Queue` puts the commands in order and applies them. Nothing is answered in any
//! other way, reads included, so every answer is linearizable however far this copy lags.
//!
//! Renewals and the questions of moves and failovers have a lane of their own, since a user on a dozen nodes can
//! fill the other with names. They carry no serial number that must rise, so they may overtake.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::ledger::{Command, Ledger, TICK};
use crate::protocol;
use crate::register::Revision;
use crate::wire::ToNode;

/// Past this in one lane, commands are dropped, and their senders give up on them in time.
const QUEUED_MAX: usize = 2 * driftline_core::NAMES_RECLAIMED_AT_ONCE;
pub const BATCH_MAX: usize = 512;
/// Renewals are in no hurry, and etcd's cost is in the number of batches.
const RENEWAL_DELAY: Duration = Duration::from_millis(100);

pub type ReplyTo = mpsc::UnboundedSender<ToNode>;

pub struct Service {
    ledger: Mutex<Ledger>,
    queue: mpsc::Sender<(Command, ReplyTo)>,
    urgent: mpsc::Sender<(Command, ReplyTo)>,
    news: watch::Sender<()>,
    revisions: watch::Sender<Revisions>,
}

/// How far the register has got.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Revisions {
    pub latest: Option<Revision>,
    pub durable: Revision,
}

/// Dropping it ends the service, and with it every session.
pub struct Queue {
    receiver: mpsc::Receiver<(Command, ReplyTo)>,
    urgent: mpsc::Receiver<(Command, ReplyTo)>,
    gathered: Vec<(Command, ReplyTo)>,
    due: Instant,
}

/// Where the replies to one batch go.
pub struct Askers(Vec<ReplyTo>);

impl Service {
    /// Must be called within a runtime.
    pub fn start(ledger: Ledger) -> (Arc<Self>, Queue) {
        protocol::follow(ledger.protocol());
        let [(queue, receiver), (urgent, urgent_receiver)] = [QUEUED_MAX; 2].map(mpsc::channel);
        let (news, revisions) =
            (watch::Sender::new(()), watch::Sender::new(Revisions::of(&ledger)));
        let service = Arc::new(Self { ledger: ledger.into(), queue, urgent, news, revisions });
        tokio::spawn(Arc::clone(&service).keep_time());
        (
            service,
            Queue { receiver, urgent: urgent_receiver, gathered: Vec::new(), due: Instant::now() },
        )
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("the ledger was left half changed")
    }

    pub fn submit(&self, command: Command, reply_to: &ReplyTo) {
        let lane = match &command {
            Command::Renew(_) => &self.urgent,
            Command::Query { query, .. } if query.question().is_some() => &self.urgent,
            _ => &self.queue,
        };
        let _ = lane.try_send((command, reply_to.clone()));
    }

    /// Waits until the command has been applied. Says false if it was dropped.
    pub async fn commit(&self, command: Command) -> bool {
        let (reply_to, mut replies) = mpsc::unbounded_channel();
        self.queue.send((command, reply_to)).await.is_ok() && replies.recv().await.is_some()
    }

    /// Fires when the era, the roster, the protocol or a table of the register has changed.
    pub fn news(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }

    pub fn revisions(&self) -> watch::Receiver<Revisions> {
        self.revisions.subscribe()
    }

    pub async fn ended(&self) {
        self.queue.closed().await;
    }

    pub fn apply(&self, commands: Vec<Command>) -> Vec<ToNode> {
        let mut ledger = self.ledger();
        let news = |it: &Ledger| {
            (
                it.era(),
                it.version(),
                it.missing_count(),
                it.store().last_changes(),
                it.protocol(),
                it.mark(),
            )
        };
        let before = news(&ledger);
        let replies = ledger.apply(commands);
        if before != news(&ledger) {
            protocol::follow(ledger.protocol());
            self.news.send_replace(());
        }
        let now = Revisions::of(&ledger);
        self.revisions.send_if_modified(|it| std::mem::replace(it, now) != now);
        replies
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            // Read before the sleep, so that a tick lasts its time however many members end it.
            let tick = self.ledger().tick();
            sleep(TICK).await;
            if !self.commit(Command::Tick(tick)).await {
                return;
            }
        }
    }
}

impl Revisions {
    fn of(ledger: &Ledger) -> Self {
        let store = ledger.store();
        Self { latest: store.contents().map(|it| it.revision), durable: store.durable() }
    }
}

impl Queue {
    /// Waits for commands, and leaves out those whose senders have hung up. May be cancelled.
    pub async fn next_batch(&mut self) -> (Vec<Command>, Askers) {
        let can_wait = |(command, _): &(Command, ReplyTo)| matches!(command, Command::Renew(_));
        while self.gathered.len() < BATCH_MAX && self.gathered.iter().all(can_wait) {
            let held = self.gathered.len();
            tokio::select! {
                next = self.urgent.recv() => self.gathered.extend(next),
                next = self.receiver.recv() => self.gathered.extend(next),
                () = sleep_until(self.due), if held > 0 => break,
            }
            if held == 0 {
                self.due = Instant::now() + RENEWAL_DELAY;
            }
            self.gather(true, BATCH_MAX / 2);
            self.gather(false, BATCH_MAX);
            self.gather(true, BATCH_MAX);
        }
        let wanted = self.gathered.drain(..).filter(|(_, asker)| !asker.is_closed());
        let (commands, askers) = wanted.unzip();
        (commands, Askers(askers))
    }

    /// Takes what waits in one lane, until the batch has so many.
    fn gather(&mut self, is_urgent: bool, most: usize) {
        let lane = if is_urgent { &mut self.urgent } else { &mut self.receiver };
        let room = most.saturating_sub(self.gathered.len());
        self.gathered.extend(std::iter::from_fn(|| lane.try_recv().ok()).take(room));
    }
}

impl Askers {
    pub fn tell(self, replies: Vec<ToNode>) {
        for (asker, reply) in self.0.into_iter().zip(replies) {
            let _ = asker.send(reply);
        }
    }
}

#[cfg(test)]
mod tests {
    use driftline_core::{Id, NodeId, Query, Question};

    use super::*;
    use crate::wire::Serial;

    #[tokio::test]
    async fn a_flood_of_names_keeps_out_no_renewal_and_no_question() {
        let (service, mut queue) = Service::start(Ledger::new(1, &[([127, 0, 0, 1], 1).into()]));
        let ((reply_to, _replies), node) = (mpsc::unbounded_channel(), NodeId(1));
        let ask =
            |query| service.submit(Command::Query { node, serial: Serial(1), query }, &reply_to);
        (0..2 * QUEUED_MAX).for_each(|it| ask(Query::Resolve { name: it.to_string() }));
        let era = service.ledger().era();
        ask(Query::Propose(Question { era, subject: Id { birth: node, serial: 1 } }));
        service.submit(Command::Renew(node), &reply_to);
        let (batch, _) = queue.next_batch().await;
        let is_name =
            |it: &&Command| matches!(it, Command::Query { query: Query::Resolve { .. }, .. });
        assert_eq!((batch.len(), batch.iter().filter(is_name).count()), (BATCH_MAX, BATCH_MAX - 2));
    }
}
