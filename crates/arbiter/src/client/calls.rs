//! The operations on the register that await their outcomes.
//!
//! A read is sent again on each new connection. A change is sent again only if it was refused: one that
//! was applied twice could undo what another node had done in between.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use tokio::time::Instant;

use crate::register::{Call, Error, Outcome};
use crate::wire::{Serial, ToArbiter};

/// Long enough for a new generation to open, or for a slow disk to sync twice.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Calls {
    /// Each with the time at which it is to be sent.
    unsent: Vec<(Open, Instant)>,
    /// Each with the time at which it was, until the member has answered or said that it is being saved.
    sent: BTreeMap<Serial, (Open, Option<Instant>)>,
}

struct Open {
    call: Box<Call>,
    deadline: Instant,
}

impl Calls {
    pub fn add(&mut self, call: Box<Call>) {
        let now = Instant::now();
        self.unsent.push((Open { call, deadline: now + PATIENCE }, now));
    }

    pub fn send_due(&mut self, mut next_serial: impl FnMut() -> Serial) -> Vec<ToArbiter> {
        let now = Instant::now();
        let send = |(mut open, _): (Open, _)| {
            let (serial, operation) = (next_serial(), open.call.operation.clone());
            if !operation.is_a_read() {
                open.call.outcome = Err(Error::Unknown);
            }
            self.sent.insert(serial, (open, Some(now)));
            ToArbiter::Operate { serial, operation }
        };
        self.unsent.extract_if(.., |it| it.1 <= now).map(send).collect()
    }

    pub fn next_sending(&self) -> Option<Instant> {
        self.unsent.iter().map(|it| it.1).min()
    }

    /// When the oldest was sent of which the member has said nothing.
    pub fn oldest_unheard(&self) -> Option<Instant> {
        self.sent.values().find_map(|it| it.1)
    }

    pub fn on_saving(&mut self, serial: Serial) {
        self.sent.entry(serial).and_modify(|it| it.1 = None);
    }

    pub fn on_outcome(&mut self, serial: Serial, outcome: Outcome) {
        let Some((mut open, _)) = self.sent.remove(&serial) else { return };
        open.call.outcome = outcome;
        if open.call.outcome == Err(Error::Unavailable) {
            self.unsent.push((open, Instant::now() + RETRY_AFTER));
        }
    }

    pub fn on_disconnected(&mut self) {
        let reads = take(&mut self.sent).into_values().filter(|it| it.0.call.operation.is_a_read());
        self.unsent.extend(reads.map(|(open, _)| (open, Instant::now())));
    }

    pub fn deadline(&self) -> Option<Instant> {
        let all = self.unsent.iter().map(|it| &it.0).chain(self.sent.values().map(|it| &it.0));
        all.map(|it| it.deadline).min()
    }

    pub fn give_up_overdue(&mut self) {
        let now = Instant::now();
        self.unsent.retain(|it| it.0.deadline > now);
        self.sent.retain(|_, it| it.0.deadline > now);
    }
}
