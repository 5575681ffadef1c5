//! Which users keep the node's thread busy, so that the log can say whose a flood is.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tracing::warn;

const PERIOD: Duration = Duration::from_secs(1);
/// Only the time to take input in is counted, and the core spends about as much again on it.
const PERCENT_LOGGED: u128 = 10;
/// A user's honest work can be heavy for hours.
const LOG_GAP: Duration = Duration::from_secs(60);
const USERS_KEPT: usize = 4096;

#[derive(Clone, Copy)]
pub(crate) enum Work {
    ControlConnections,
    ControlRequests,
    /// Of clients, stages and doors. Accepting a client counts too: its greeting is a call, and if the
    /// two were told apart, chance would decide which of them a flood of connections is blamed on.
    Calls,
}

const NAMES: [&str; 3] =
    ["control connections", "control requests", "client connections and calls"];

#[derive(Default)]
pub(crate) struct Busy(RefCell<FxHashMap<u32, Tally>>);

struct Tally {
    since: Instant,
    spent: [Duration; NAMES.len()],
    quiet_until: Instant,
}

impl Busy {
    /// The thread has worked for this user from `began` until now.
    pub fn note(&self, uid: u32, work: Work, began: Instant) {
        let (now, mut all) = (Instant::now(), self.0.borrow_mut());
        if all.len() > USERS_KEPT {
            all.clear();
        }
        let fresh = || Tally { since: began, spent: Default::default(), quiet_until: began };
        let tally = all.entry(uid).or_insert_with(fresh);
        tally.spent[work as usize] += now - began;
        if now - tally.since < PERIOD {
            return;
        }
        let period = now - std::mem::replace(&mut tally.since, now);
        let spent = std::mem::take(&mut tally.spent);
        let percent = spent.iter().sum::<Duration>().as_micros() * 100 / period.as_micros();
        if percent >= PERCENT_LOGGED && now >= tally.quiet_until {
            tally.quiet_until = now + LOG_GAP;
            let most = spent.iter().zip(NAMES).max().map_or("", |(_, name)| name);
            warn!(user = uid, percent, "a user keeps this node busy, mostly with {most}");
        }
    }
}
