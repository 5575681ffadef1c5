//! Pipelines that have filled their quota with bytes that they will read only after they have written.
//!
//! A process that repeats a refused write is taken to read nothing meanwhile, so its unread input is *stuck*.
//! If the stuck bytes alone keep a write out, no slow reader is to blame, and waiting would not help. The write
//! may then use the room that is kept for smaller ones. If even that is gone for good, it fails.

use std::collections::{BTreeMap, BTreeSet};

use crate::budget::Account;
use crate::call::{CallError, Direction};
use crate::context::Context;
use crate::endpoints::Endpoints;
use crate::id::ProcessId;
use crate::ledger::Ledger;
use crate::time::Time;
use crate::timing::{FAST_TICK, STALL_NOTICE, SWEEP};

#[derive(Default)]
pub(super) struct Standstills(BTreeMap<Account, BTreeMap<ProcessId, Stuck>>);

struct Stuck {
    bytes: u64,
    /// Those that the writing thread itself would have to read. Only they can fail a write.
    own_bytes: u64,
    /// How many reads its streams have served, and since when that has not changed.
    grants: u64,
    since: Time,
    counted: Time,
}

impl Standstills {
    /// The process repeats a write of `size` bytes. Returns whether that is to end a standstill.
    pub fn on_retry(
        &mut self,
        cx: &Context,
        endpoints: &Endpoints,
        (process, account): (ProcessId, Account),
        thread: Option<u32>,
        size: u64,
    ) -> Result<bool, CallError> {
        let processes = self.0.entry(account).or_default();
        let unseen =
            Stuck { bytes: 0, own_bytes: 0, grants: 0, since: cx.now, counted: Time::LONG_AGO };
        let stuck = processes.entry(process).or_insert(unseen);
        // A count looks at all the process's streams, and a user can repeat a write at any rate.
        if cx.now.since(stuck.counted) >= FAST_TICK {
            let own = inputs(endpoints, process, thread, account);
            let own_bytes = own.iter().map(|it| unread_bytes(endpoints, it)).sum();
            let inputs = inputs(endpoints, process, None, account);
            let bytes = inputs.iter().map(|it| unread_bytes(endpoints, it)).sum();
            let grants = inputs.iter().map(|it| it.grants()).fold(0, u64::wrapping_add);
            let since = if grants == stuck.grants { stuck.since } else { cx.now };
            *stuck = Stuck { bytes, own_bytes, grants, since, counted: cx.now };
        }
        // Its write would free nothing.
        if stuck.bytes == 0 {
            return Ok(false);
        }
        let is_lasting = |it: &&Stuck| it.counted.since(it.since) >= STALL_NOTICE;
        let lasting = processes.values().filter(is_lasting).map(|it| it.own_bytes).sum();
        if cx.budget.is_deadlocked(account, lasting, size) {
            // Its end may free the others.
            processes.values_mut().for_each(|it| it.since = cx.now);
            return Err(CallError::QuotaDeadlock(cx.budget.quota.bytes));
        }
        Ok(cx.budget.is_kept_out_by(account, processes.values().map(|it| it.bytes).sum(), size))
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, processes| {
            processes.retain(|_, stuck| now.since(stuck.counted) < SWEEP);
            !processes.is_empty()
        });
    }
}

/// The account's inboxes on this node that the process reads, or that one `thread` of it does.
fn inputs(
    endpoints: &Endpoints,
    process: ProcessId,
    thread: Option<u32>,
    account: Account,
) -> Vec<&Ledger> {
    let Endpoints { references, inboxes, .. } = endpoints;
    let readers = references.owned_by(process).filter(|it| it.direction() == Direction::Read);
    let readers = readers.filter(|it| thread.is_none_or(|thread| it.thread == thread));
    let streams = BTreeSet::from_iter(readers.map(|it| it.tether.inbox));
    streams
        .into_iter()
        .filter_map(|it| inboxes.held_ledger(it))
        .filter(|it| it.account == account)
        .collect()
}

/// One reader's part of the queue, and of its copies in the outboxes on this node.
fn unread_bytes(endpoints: &Endpoints, ledger: &Ledger) -> u64 {
    let outboxes = ledger.seats.iter().filter_map(|(id, _)| endpoints.references.get(id)?.outbox());
    let bytes = ledger.queued_bytes() + outboxes.map(|it| it.bytes()).sum::<u64>();
    bytes / ledger.readers().count().max(1) as u64
}
