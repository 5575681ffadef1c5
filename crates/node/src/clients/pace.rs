//! How fast a user with a quota may make the calls that are dear to the node's one thread.
//!
//! Each has a price in time, about four times what it costs. While a user has spent more time than has
//! passed, a client that makes such a call is not listened to until that call is paid for. So those clients take
//! turns, the user's others go on, and nothing is refused. Reads and writes are free.
//! Prices are fixed, since a clock would charge users for a busy machine.

use std::time::{Duration, Instant};

use driftline_core::Account;
use driftline_local::{Frame, Kind};
use rustc_hash::FxHashMap;

use super::CLIENTS_MAX;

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
    /// `calls` and `interests` are those that the frame's sender has in progress. Returns when to
    /// listen to it again, unless that is now.
    pub fn charge(
        &mut self,
        payer: Account,
        frame: &Frame,
        calls: usize,
        interests: usize,
    ) -> Option<Instant> {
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
            _ => return None,
        };
        let now = Instant::now();
        let paid_at = self.0.entry(payer).or_insert(now);
        *paid_at = now.max(*paid_at) + price;
        end_of_rest(*paid_at, now, CREDIT).filter(|_| !price.is_zero())
    }

    /// When to listen to any of the user's clients again, unless that is now. A client keeps its place while it
    /// rests, so a user owes more than one call for each of so many `places` only by killing them.
    pub fn rest(&mut self, payer: Account, places: usize) -> Option<Instant> {
        let (&paid_at, now) = (self.0.get(&payer)?, Instant::now());
        if paid_at <= now {
            self.0.remove(&payer);
        }
        end_of_rest(paid_at, now, CREDIT + 2 * START * places.min(CLIENTS_MAX) as u32)
    }
}

/// Well past the instant at which one more call would do, so that each waking does several.
fn end_of_rest(paid_at: Instant, now: Instant, credit: Duration) -> Option<Instant> {
    (paid_at > now + credit).then(|| paid_at - credit + START)
}
