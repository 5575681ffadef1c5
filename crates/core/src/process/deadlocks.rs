//! Writes that a quota keeps out, while those who would have to free it wait for those very writes.
//!
//! A process is *blocked* if all that it does is to repeat such a write, or to wait without a limit for a stream
//! that only such writes, or blocked processes, can feed. What it has not read is *stuck*. Only if stuck bytes
//! alone keep a write out is its writer told. A reader that is busy with anything else may yet read on, so it
//! causes no error, however long it takes. So may another thread of a blocked process, so only the streams that the
//! waiting thread itself reads are stuck. So is what dead sharers have left set aside, which no read will take.

use driftline_locality::Table;
use std::collections::{BTreeMap, BTreeSet};

use crate::budget::{Account, Held};
use crate::call::Direction;
use crate::context::{Context, KeptOut};
use crate::endpoints::Endpoints;
use crate::id::{InboxId, NodeId, ProcessId, ReferenceId};
use crate::ledger::Ledger;
use crate::limits::WRITE_OVERHEAD_BYTES;
use crate::process_record::{Process, Task};
use crate::reference::Reference;
use crate::time::Time;
use crate::timing::SWEEP;
use crate::view::Place;
use crate::wire::ToReference;

/// A search stops after so many steps along the waits, and after so many narrowings of the writes.
const STEPS_MAX: usize = 8;

type Processes = Table<ProcessId, Box<Process>>;
/// With the thread of each that waits.
type Blocked = BTreeMap<ProcessId, u32>;

#[derive(Default)]
pub(super) struct Deadlocks {
    /// With the times at which their writers last asked.
    writes: BTreeMap<ReferenceId, (KeptOut, Time)>,
    /// A search looks at all processes, so one serves for all who ask at about that time.
    found: Option<(Stuck, Time)>,
}

#[derive(Default)]
struct Stuck {
    /// Of the streams that only blocked processes read. For a writer's node it leaves out what has been read of a
    /// write, which is still held there.
    quotas: BTreeMap<(NodeId, Account), Held>,
}

impl Deadlocks {
    pub fn on_kept_out(
        &mut self,
        cx: &mut Context,
        processes: &Processes,
        endpoints: &Endpoints,
        write: KeptOut,
    ) {
        self.writes.insert(write.writer.reference, (write, cx.now));
        self.found.take_if(|(_, at)| cx.now.since(*at) >= SWEEP / 2);
        let writes = self.writes.values().map(|it| &it.0);
        let (stuck, _) =
            self.found.get_or_insert_with(|| (search(cx, processes, endpoints, writes), cx.now));
        if let Some(answer) = stuck.answer(cx, &write) {
            cx.tell(write.node, write.inbox, write.writer, answer);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        self.writes.retain(|_, (_, asked)| now.since(*asked) < SWEEP + SWEEP / 2);
        self.found.take_if(|(_, at)| now.since(*at) >= SWEEP);
    }
}

/// A write that the stuck bytes do not keep out will be taken in the end, so nobody is blocked by it.
fn search<'a>(
    cx: &Context,
    processes: &Processes,
    endpoints: &Endpoints,
    writes: impl Iterator<Item = &'a KeptOut>,
) -> Stuck {
    let mut writes = Vec::from_iter(writes);
    for _ in 0..STEPS_MAX {
        let writers = BTreeSet::from_iter(writes.iter().map(|it| it.writer.reference));
        let stuck = Stuck::of(cx, processes, endpoints, &blocked(processes, endpoints, &writers));
        writes.retain(|it| stuck.answer(cx, it).is_some());
        if writes.len() == writers.len() {
            return stuck;
        }
    }
    Stuck::default()
}

fn blocked(
    processes: &Processes,
    endpoints: &Endpoints,
    writers: &BTreeSet<ReferenceId>,
) -> Blocked {
    let owner = |id| endpoints.references.get(id).and_then(|it| it.owner);
    let mut blocked = Blocked::from_iter(writers.iter().filter_map(|&writer| {
        let id = owner(writer)
            .filter(|it| processes.get(it).is_some_and(|it| only_writes(it, writer)))?;
        Some((id, endpoints.references.get(writer)?.thread))
    }));
    let mut waiting = Vec::from_iter(
        processes.iter().filter_map(|(&id, it)| Some((id, only_awaited(it, endpoints)?))),
    );
    for _ in 0..STEPS_MAX {
        waiting.retain(|&(id, (thread, ledger))| {
            let open = ledger.seats.iter().filter(|it| it.1.writing().is_some_and(|it| !it.closed));
            let mut open = open.map(|it| it.0).peekable();
            let is_blocked = open.peek().is_some()
                && open.all(|it| {
                    writers.contains(&it) || is_blocked(processes, endpoints, &blocked, it)
                });
            blocked.extend(is_blocked.then_some((id, thread)));
            !is_blocked
        });
    }
    blocked
}

/// Whether the thread that uses the reference is one that waits.
fn is_blocked(
    processes: &Processes,
    endpoints: &Endpoints,
    blocked: &Blocked,
    id: ReferenceId,
) -> bool {
    let Some(&Reference { owner: Some(owner), thread, .. }) = endpoints.references.get(id) else {
        return false;
    };
    blocked.get(&owner).is_some_and(|&it| it == thread || !processes[&owner].has_threads)
}

/// Between two tries of a refused write a library makes no call, or waits for that one descriptor.
fn only_writes(process: &Process, writer: ReferenceId) -> bool {
    let is_its = |it| {
        process.descriptors.get(it).is_some_and(|it| it.half(Direction::Write) == Some(writer))
    };
    process.calls.values().all(|call| match &call.task {
        Task::Transfer(id) => *id == writer,
        Task::Wait(interests) => interests.iter().all(|it| is_its(it.0)),
        _ => false,
    })
}

/// The thread that waits for an empty inbox on this node, and that inbox, if its process does nothing else.
fn only_awaited<'a>(process: &Process, endpoints: &'a Endpoints) -> Option<(u32, &'a Ledger)> {
    let mut calls = process.calls.values();
    let call = calls.next().filter(|it| it.deadline.is_none() && calls.next().is_none())?;
    let Task::Transfer(id) = call.task else { return None };
    let reader = endpoints.references.get(id).filter(|it| it.direction() == Direction::Read)?;
    let ledger = endpoints.inboxes.held_ledger(reader.tether.inbox)?;
    (ledger.queued() == 0).then_some((reader.thread, ledger))
}

impl Stuck {
    fn of(cx: &Context, processes: &Processes, endpoints: &Endpoints, blocked: &Blocked) -> Self {
        let Endpoints { references, inboxes, .. } = endpoints;
        let ends = blocked.keys().flat_map(|&it| references.owned_by(it));
        let inputs: BTreeSet<InboxId> =
            ends.filter(|it| it.direction() == Direction::Read).map(|it| it.tether.inbox).collect();
        let is_blocked = |id| is_blocked(processes, endpoints, blocked, id);
        let mut stuck = Self::default();
        for (_, ledger, _) in
            inboxes.ledgers().filter(|it| it.2 == Place::Inbox && it.1.has_set_aside())
        {
            let (here, bytes) = (
                stuck.quotas.entry((cx.id, ledger.account)).or_default(),
                ledger.abandoned_bytes(),
            );
            (here.bytes, here.queued_bytes) = (here.bytes + bytes, here.queued_bytes + bytes);
        }
        for ledger in inputs.into_iter().filter_map(|it| inboxes.unread(cx.now, it)) {
            if ledger.seats.iter().all(|(id, seat)| seat.reading().is_none() || is_blocked(id)) {
                stuck.count(cx, endpoints, ledger);
            }
        }
        stuck
    }

    fn count(&mut self, cx: &Context, endpoints: &Endpoints, ledger: &Ledger) {
        let here = self.quotas.entry((cx.id, ledger.account)).or_default();
        let outboxes =
            ledger.seats.iter().filter_map(|it| endpoints.references.get(it.0)?.outbox());
        here.queued_bytes += ledger.queued_bytes();
        here.bytes += ledger.queued_bytes() + outboxes.map(|it| it.bytes()).sum::<u64>();
        let mut writers = ledger.seats.values().filter(|it| it.writing().is_some());
        if let Some(only) = writers.next().filter(|it| it.node != cx.id && writers.next().is_none())
        {
            self.quotas.entry((only.node, ledger.account)).or_default().bytes +=
                ledger.queued_bytes();
        }
    }

    fn answer(&self, cx: &Context, write: &KeptOut) -> Option<ToReference> {
        let (account, cost) = (write.account, write.bytes + WRITE_OVERHEAD_BYTES);
        let on = |node| self.quotas.get(&(node, account)).copied().unwrap_or_default();
        let bound = if !on(cx.id).has_room_to_append(cx.budget.allowance(account), cost) {
            Some(cx.budget.quota.bytes)
        } else {
            write.allowance.filter(|&it| !on(write.node).has_room_to_queue(it, write.bytes))?;
            None
        };
        Some(ToReference::Deadlocked(bound))
    }
}
