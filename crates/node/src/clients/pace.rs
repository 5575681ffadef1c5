//! How fast a user with a quota may make the calls that are dear to the node's one thread.
//!
//! Each has a price in time, about four times what it costs. A user who has spent more time than has
//! passed is not listened to for a while, so a flood is slowed and nothing is refused. Reads and
//! writes are free. Prices are fixed, since a clock would charge users for a busy machine.

use std::time::{Duration, Instant};

use driftline_core::Account;
use driftline_local::{Frame, Kind};
use rustc_hash::FxHashMap;

/// What may be spent at once, after a rest.
const CREDIT: Duration = Duration::from_millis(250);
/// A fork stalls the whole daemon.
const START: Duration = Duration::from_millis(10);
/// These ask the arbiter, which serves the whole cluster.
const NAME: Duration = Duration::from_micros(500);
const CONNECTION: Duration = Duration::from_micros(100);
/// For each that the process has, when a call makes the core look them all over.
const CALL: Duration = Duration::from_nanos(10);
const INTEREST: Duration = Duration::from_nanos(300);

/// When each user will have paid for all that they have done.
#[derive(Default)]
pub(super) struct Pace(FxHashMap<Account, Instant>);

impl Pace {
    /// `calls` and `interests` are those that the frame's sender has in progress.
    pub fn charge(&mut self, payer: Account, frame: &Frame, calls: usize, interests: usize) {
        let look = |more: usize| CALL * calls as u32 + INTEREST * (interests + more) as u32;
        let price = match frame.kind {
            Kind::Spawn | Kind::Launch => START + look(0),
            Kind::OpenFifo | Kind::BindDatagram | Kind::Listen | Kind::JoinListener => {
                NAME + look(0)
            }
            Kind::Connect => CONNECTION,
            Kind::Wait => look(frame.numbers.len() / 2),
            Kind::Close | Kind::Shutdown | Kind::Forfeit | Kind::Abandon | Kind::Duplicate => {
                look(0)
            }
            _ => return,
        };
        let now = Instant::now();
        let paid_at = self.0.entry(payer).or_insert(now);
        *paid_at = now.max(*paid_at) + price;
    }

    /// When to listen to the user again, unless that is now.
    pub fn rest(&mut self, payer: Account) -> Option<Instant> {
        let (&paid_at, now) = (self.0.get(&payer)?, Instant::now());
        if paid_at <= now {
            self.0.remove(&payer);
        }
        // Well past the instant at which one more call would do, so that each waking does several.
        (paid_at > now + CREDIT).then(|| paid_at - CREDIT + START)
    }
}
