//! How a keeper without a peer gets one: it wins the next term, and starts a copy of itself.
//!
//! Its peer may only be cut off, and be trying the same. The arbiter's register gives the term to one
//! of them (`term`). The other exits once it meets a later term. Until then neither begins a read, nor answers a command.
//! A keeper bids only when it has duplicated its streams, which one that is cut off from them cannot do.
//! It also tries each, since one that was given up learns of its loss only by reading. Whichever wins gets
//! what it lacks from the other: see `handover`, and `merging`.

use std::time::Duration;

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use driftline_node::Identity;
use driftline_node::program::{Context, Launch};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Keeper, Reception, Refused, Role, Source, Standing, write};
use crate::placement::Separation;
use crate::protocol::Greeting;
use crate::{KIND, Query, Whereabouts, name_of};

const ANSWER_WITHIN: Option<Duration> = Some(Duration::from_secs(2));
const BACKLOG: u32 = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Succession {
    pending: Option<(CallId, Purpose)>,
    has_won: bool,
    /// For the new keeper, each after its original.
    duplicates: Vec<(Descriptor, Descriptor)>,
    /// How many of the sources it has tried.
    probed: usize,
    /// This keeper's end, and the new one's.
    sockets: Option<(Descriptor, Descriptor)>,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    Listener,
    Duplicate(Descriptor),
    Probe,
    /// The listener with which it will bid, by its name.
    Claim(String),
    Sockets,
    /// It is meant for this node.
    Child(Box<Identity>),
    Rival,
    RivalsTerm(Descriptor),
    Handover {
        socket: Descriptor,
        is_last: bool,
    },
}

impl Succession {
    pub fn new(has_won: bool) -> Self {
        let (pending, duplicates, sockets) = Default::default();
        Self { pending, has_won, duplicates, probed: 0, sockets }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.pending.as_ref().is_some_and(|it| it.0 == call)
    }
}

impl Keeper {
    pub(super) fn seek_peer(&mut self, cx: &mut Context) {
        let roster = self.site.roster.get().unwrap_or_default();
        let node = self.choose(roster.iter(), cx.node(), Separation::None);
        let node = node.unwrap_or(cx.node()).clone();
        let Role::Alone(succession @ Succession { pending: None, .. }) = &mut self.role else {
            return;
        };
        let Succession { pending, has_won, duplicates, probed, sockets } = succession;
        let id = self.record.description.id;
        let open = self.sources.iter().filter_map(|it| it.descriptor);
        let listeners = self.reception.iter().map(|it| it.listener).chain(self.term.listener());
        let originals = Vec::from_iter(open.chain(listeners));
        for (_, ended) in duplicates.extract_if(.., |it| !originals.contains(&it.0)) {
            cx.call(Request::Close(ended));
        }
        let duplicate_of = |original| duplicates.iter().find(|it| it.0 == original).map(|it| it.1);
        let unduplicated = originals.iter().find(|it| duplicate_of(**it).is_none());
        let untried = self.sources.iter().skip(*probed);
        *probed += untried.take_while(|it| it.descriptor.is_none()).count();
        let untried = self.sources.get(*probed).and_then(|it| it.descriptor).filter(|_| !*has_won);
        let listen = |name| Request::Listen { name, framing: Framing::Messages, backlog: BACKLOG };
        let name = full_name(cx, id);
        *pending = Some(match (unduplicated, *sockets) {
            _ if self.reception.is_none() => (cx.call(listen(name)), Purpose::Listener),
            (Some(&next), _) => (cx.call(Request::Duplicate(next)), Purpose::Duplicate(next)),
            // At offset 0 it frees nothing.
            _ if let Some(from) = untried => {
                let probe = Request::ReadAt { from, offset: 0, max: 1, is_patient: true };
                (cx.call_within(probe, Some(Duration::ZERO)), Purpose::Probe)
            }
            _ if !*has_won && let Some(claim) = self.term.name_to_bid(cx, &name) => {
                (cx.call(listen(claim.clone())), Purpose::Claim(claim))
            }
            _ if !*has_won => match self.term.bid(cx, &name) {
                Standing::Asking => return,
                Standing::Holds => {
                    *has_won = true;
                    return self.seek_peer(cx);
                }
                Standing::Superseded | Standing::Unknown => look_for_rival(cx, name),
            },
            (None, None) => (cx.call(Request::SocketPair(Framing::Messages)), Purpose::Sockets),
            (None, Some((_, theirs))) => {
                let mut numbers = 0..;
                let mut next = || Descriptor(numbers.next().unwrap_or_default());
                let renumber =
                    |it: &Source| Source::new(it.descriptor.map(|_| next()), it.position);
                let sources = self.sources.iter().map(renumber).collect();
                let copy = Self {
                    reception: Some(Reception::new(next())),
                    term: self.term.renumbered(&mut next),
                    role: Role::paired(Whereabouts::own(cx), next()),
                    replaced: self.replaced.clone(),
                    is_removed: self.is_removed,
                    ..Self::new(self.record.clone(), sources)
                };
                let give = originals.iter().filter_map(|it| duplicate_of(*it));
                let give = give.chain([theirs]).collect();
                let launch = Launch {
                    kind: KIND.to_owned(),
                    command: format!("job {id}"),
                    arguments: copy.encode(),
                };
                (cx.spawn(give, launch, Some(node.id)), Purpose::Child(node.into()))
            }
        });
    }

    pub(super) fn on_succession(
        &mut self,
        cx: &mut Context,
        result: Result<Reply, CallError>,
    ) -> Result<(), Refused> {
        let Role::Alone(succession) = &mut self.role else { return Ok(()) };
        let Succession { pending, duplicates, probed, sockets, .. } = succession;
        let name = full_name(cx, self.record.description.id);
        match (pending.take().ok_or(Refused)?.1, result) {
            (Purpose::Listener, Ok(Reply::Opened(it))) => {
                self.reception = Some(Reception::new(it.descriptor))
            }
            (Purpose::Listener, Err(CallError::NameInUse(_))) => {
                *pending = Some((cx.call(Request::JoinListener { name }), Purpose::Listener));
            }
            (Purpose::Duplicate(original), Ok(Reply::Opened(it))) => {
                duplicates.push((original, it.descriptor))
            }
            (Purpose::Duplicate(original), Err(error)) => {
                let source = self.sources.iter_mut().find(|it| it.descriptor == Some(original));
                if source.is_none_or(|it| it.on_error(cx, &error).is_err()) {
                    *pending = Some(look_for_rival(cx, name));
                }
            }
            (Purpose::Probe, Ok(_) | Err(CallError::WouldBlock | CallError::TimedOut)) => {
                *probed += 1
            }
            (Purpose::Probe, Err(error)) => {
                if self.sources.get_mut(*probed).is_none_or(|it| it.on_error(cx, &error).is_err()) {
                    *pending = Some(look_for_rival(cx, name));
                }
            }
            (Purpose::Claim(claim), Ok(Reply::Opened(it))) => {
                self.term.on_listening(claim, it.descriptor)
            }
            (Purpose::Claim(_), Err(_)) => *pending = Some(look_for_rival(cx, name)),
            (Purpose::Sockets, Ok(Reply::Pair(ours, theirs))) => {
                *sockets = Some((ours.descriptor, theirs.descriptor))
            }
            (Purpose::Child(node), Ok(Reply::Spawned(process))) => {
                self.role =
                    Role::paired(Whereabouts { process, node: *node }, sockets.ok_or(Refused)?.0);
            }
            (Purpose::Rival, Ok(Reply::Opened(it))) => {
                *pending = Some((listen_to(cx, it.descriptor), Purpose::RivalsTerm(it.descriptor)));
            }
            (Purpose::RivalsTerm(socket), result) => {
                *probed = 0;
                let rival = message::<Greeting>(result);
                let Some(rival) = rival.filter(|it| it.term > self.term.number || it.is_removed)
                else {
                    cx.call(Request::Close(socket));
                    return Err(Refused);
                };
                self.give_way(cx, socket, &rival);
            }
            (Purpose::Handover { is_last: true, .. }, _) => self.exit(cx),
            // The next greeting shows whether both have heard.
            (Purpose::Handover { socket, .. }, _) => {
                cx.call(Request::Close(socket));
                return Err(Refused);
            }
            _ => {
                *probed = 0;
                return Err(Refused);
            }
        }
        Ok(())
    }

    fn give_way(&mut self, cx: &mut Context, socket: Descriptor, rival: &Greeting) {
        let (mut handover, pass) = self.handover(cx, &rival.wants);
        let is_awaited = rival.awaited.contains(&cx.process());
        let must_merge = rival.after != self.term.number && !rival.is_removed;
        if must_merge {
            (handover.loan, handover.is_removed) =
                (Some(self.record.as_one_loan()), self.is_removed);
        }
        let (query, pass, is_last) = match self.lead_over(&rival.offsets).filter(|_| must_merge) {
            Some(lead) => (Query::CatchUp(lead), Vec::new(), false),
            // A tombstone goes as soon as it has heard, and could not be asked again.
            None if is_awaited => (Query::HandOver(handover), pass, rival.is_removed),
            None if must_merge => (Query::HandOver(handover), pass, true),
            None => return self.exit(cx),
        };
        if let Role::Alone(succession) = &mut self.role {
            let call = cx.call_within(write(socket, &query, pass), ANSWER_WITHIN);
            succession.pending = Some((call, Purpose::Handover { socket, is_last }));
        }
    }
}

pub(super) fn full_name(cx: &Context, job: super::JobId) -> String {
    cx.resolve(&name_of(job)).unwrap_or_default()
}

fn listen_to(cx: &mut Context, rival: Descriptor) -> CallId {
    cx.call_within(Request::Read { from: rival, max: 1 }, ANSWER_WITHIN)
}

fn message<T: DeserializeOwned>(result: Result<Reply, CallError>) -> Option<T> {
    let Ok(Reply::Data { chunks, .. }) = result else { return None };
    driftline_codec::decode(&chunks.concat()).ok()
}

fn look_for_rival(cx: &mut Context, name: String) -> (CallId, Purpose) {
    (cx.call_within(Request::Connect { name }, ANSWER_WITHIN), Purpose::Rival)
}
