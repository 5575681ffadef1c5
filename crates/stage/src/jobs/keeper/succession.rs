//! How a keeper without a peer gets one: it takes the job's name, and then starts a copy of itself.
//!
//! Its peer may only be cut off, and be trying the same. The name goes to one of them, and the other
//! exits once it finds a later term there. Until then neither begins a read, nor answers a command.

use std::time::{Duration, SystemTime};

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use driftline_node::program::{Context, Launch};
use driftline_node::service::{Channel, Election, Heard, Outcome};
use serde::{Deserialize, Serialize};

use super::{Keeper, Reception, Refused, Role, Source, further_from, wake_later};
use crate::jobs::{KIND, name_of};

/// A keeper that has lost a stream leaves the name for this long to a peer that may still have it.
const HEAD_START: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
pub(super) struct Succession {
    since: SystemTime,
    step: Step,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Electing(Election),
    /// Waits for the term of the keeper that has the name.
    Comparing(Channel),
    Copying(Option<(CallId, Wanted)>, Gifts),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Wanted {
    Duplicate(Descriptor),
    Sockets,
    Child,
}

/// What the new keeper is to be given.
#[derive(Default, Serialize, Deserialize)]
struct Gifts {
    /// Each after its original.
    duplicates: Vec<(Descriptor, Descriptor)>,
    /// This keeper's end, and the new one's.
    sockets: Option<(Descriptor, Descriptor)>,
}

impl Succession {
    pub fn new() -> Self {
        Self { since: SystemTime::now(), step: Step::Electing(Election::default()) }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        match &self.step {
            Step::Electing(election) => election.awaits(call),
            Step::Comparing(channel) => channel.awaits(call),
            Step::Copying(pending, _) => pending.is_some_and(|it| it.0 == call),
        }
    }
}

impl Keeper {
    pub(super) fn seek_peer(&mut self, cx: &mut Context) {
        let Role::Alone(Succession { since, step }) = &mut self.role else { return };
        let (id, roster) = (self.record.description.id, self.site.roster.get());
        wake_later(cx);
        let (pending, gifts) = match step {
            Step::Electing(election) => {
                let has_lost = self.sources.iter().any(|it| it.position.is_lost);
                if has_lost && since.elapsed().is_ok_and(|it| it < HEAD_START) {
                    election.abstain();
                }
                return election.pump(cx, &cx.resolve(&name_of(id)).unwrap_or_default());
            }
            Step::Comparing(channel) => return channel.pump(cx),
            Step::Copying(Some(_), _) => return,
            Step::Copying(pending, gifts) => (pending, gifts),
        };
        let open = self.sources.iter().filter_map(|it| it.descriptor);
        let originals = Vec::from_iter(open.chain(self.reception.as_ref().map(|it| it.listener)));
        for (_, ended) in gifts.duplicates.extract_if(.., |it| !originals.contains(&it.0)) {
            cx.call(Request::Close(ended));
        }
        *pending = Some(match (originals.get(gifts.duplicates.len()), gifts.sockets) {
            (Some(&next), _) => (cx.call(Request::Duplicate(next)), Wanted::Duplicate(next)),
            (None, None) => (cx.call(Request::SocketPair(Framing::Messages)), Wanted::Sockets),
            (None, Some((_, theirs))) => {
                let mut numbers = 0..;
                let mut next = || Descriptor(numbers.next().unwrap_or_default());
                let renumber =
                    |it: &Source| Source::new(it.descriptor.map(|_| next()), it.position);
                let sources = self.sources.iter().map(renumber).collect();
                let copy = Self {
                    term: self.term,
                    reception: Some(Reception::new(next())),
                    role: Role::paired(next()),
                    ..Self::new(self.record.clone(), sources)
                };
                let give = gifts.duplicates.iter().map(|it| it.1).chain([theirs]).collect();
                let place = roster.and_then(|it| further_from(&it, cx.node(), cx.node()));
                let launch = Launch::offered(KIND, format!("job {id}"), copy.encode());
                (cx.spawn(give, launch, place), Wanted::Child)
            }
        });
    }

    pub(super) fn on_succession(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<(), Refused> {
        let Role::Alone(Succession { step, .. }) = &mut self.role else { return Ok(()) };
        match step {
            Step::Electing(election) => match election.completed(result) {
                Some(Outcome::Won { listener }) => {
                    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
                    self.term = self.term.saturating_add(1).max(now as u64);
                    self.reception = Some(Reception::new(listener));
                    *step = Step::Copying(None, Gifts::default());
                }
                Some(Outcome::Lost { socket }) => *step = Step::Comparing(Channel::new(socket)),
                None => {}
            },
            Step::Comparing(channel) => {
                if matches!(channel.completed::<u64>(call, result), Heard::Message(it) if it > self.term)
                {
                    self.exit(cx);
                } else if let Step::Comparing(channel) =
                    std::mem::replace(step, Succession::new().step)
                {
                    channel.close(cx);
                    return Err(Refused);
                }
            }
            Step::Copying(pending, gifts) => match (pending.take().map(|it| it.1), result) {
                (Some(Wanted::Duplicate(original)), Ok(Reply::Opened(it))) => {
                    gifts.duplicates.push((original, it.descriptor));
                }
                (Some(Wanted::Duplicate(original)), Err(error)) => {
                    let source = self.sources.iter_mut().find(|it| it.descriptor == Some(original));
                    source.ok_or(Refused)?.on_error(cx, &error)?;
                }
                (_, Ok(Reply::Pair(ours, theirs))) => {
                    gifts.sockets = Some((ours.descriptor, theirs.descriptor));
                }
                (_, Ok(Reply::Spawned(_))) => {
                    self.role = Role::paired(gifts.sockets.ok_or(Refused)?.0)
                }
                _ => return Err(Refused),
            },
        }
        Ok(())
    }
}
