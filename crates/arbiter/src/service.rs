//! One generation's ledger as one server sees it, and the queue of commands on their way into it.
//!
//! Whoever holds the `Queue` puts the commands in order and applies them. Nothing is answered in any
//! other way, reads included, so every answer is linearizable however far this copy lags.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::ledger::{Command, Ledger, TICK};
use crate::protocol;
use crate::register::Revision;
use crate::wire::ToNode;

/// Past this, commands are dropped, and their senders give up on them in time.
const QUEUED_MAX: usize = 2 * driftline_core::NAMES_RECLAIMED_AT_ONCE;
pub const BATCH_MAX: usize = 512;
/// Renewals are in no hurry, and etcd's cost is in the number of batches.
const RENEWAL_DELAY: Duration = Duration::from_millis(100);

pub type ReplyTo = mpsc::UnboundedSender<ToNode>;

pub struct Service {
    ledger: Mutex<Ledger>,
    queue: mpsc::Sender<(Command, ReplyTo)>,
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
    gathered: Vec<(Command, ReplyTo)>,
    due: Instant,
}

/// Where the replies to one batch go.
pub struct Askers(Vec<ReplyTo>);

impl Service {
    /// Must be called within a runtime.
    pub fn start(ledger: Ledger) -> (Arc<Self>, Queue) {
        protocol::follow(ledger.protocol());
        let (queue, receiver) = mpsc::channel(QUEUED_MAX);
        let (news, revisions) =
            (watch::Sender::new(()), watch::Sender::new(Revisions::of(&ledger)));
        let service = Arc::new(Self { ledger: ledger.into(), queue, news, revisions });
        tokio::spawn(Arc::clone(&service).keep_time());
        (service, Queue { receiver, gathered: Vec::new(), due: Instant::now() })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock().expect("the ledger was left half changed")
    }

    pub fn submit(&self, command: Command, reply_to: &ReplyTo) {
        let _ = self.queue.try_send((command, reply_to.clone()));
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
            let (held, room) = (self.gathered.len(), BATCH_MAX - self.gathered.len());
            tokio::select! {
                _ = self.receiver.recv_many(&mut self.gathered, room) => if held == 0 {
                    self.due = Instant::now() + RENEWAL_DELAY;
                },
                () = sleep_until(self.due), if held > 0 => break,
            }
        }
        let wanted = self.gathered.drain(..).filter(|(_, asker)| !asker.is_closed());
        let (commands, askers) = wanted.unzip();
        (commands, Askers(askers))
    }
}

impl Askers {
    pub fn tell(self, replies: Vec<ToNode>) {
        for (asker, reply) in self.0.into_iter().zip(replies) {
            let _ = asker.send(reply);
        }
    }
}
