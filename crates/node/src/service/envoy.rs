//! How a leader catches up on what was changed while its copies were down or cut off.
//!
//! A change is put on every node that answers, but a node without a copy runs nothing that could tell a
//! leader. So a leader that may have missed one sends a small process to each node in turn, to ask.
//! That also leaves the name there, so that it is taken on nodes which no command has told.

use std::collections::HashSet;
use std::rc::Rc;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Framing, MoveRefusal, NodeId, Reply, Request};
use serde::{Deserialize, Serialize};

use super::placement::Placement;
use super::{Desired, Key, Services, encode};
use crate::Identity;
use crate::program::{Context, Launch, Program, Programs};

const KIND: &str = "envoy";
const LEADER: Descriptor = Descriptor(0);
/// So many are out at once until the leader has caught up, so that a few silent nodes do not hold it up.
const URGENT_TRIPS: usize = 4;

#[derive(Serialize, Deserialize)]
struct Errand {
    service: String,
    to: NodeId,
    desired: Desired,
}

/// What the node knows of the name. An envoy that could not get there ends without a word.
type Answer = Option<Desired>;

struct Envoy {
    services: Rc<Services>,
    errand: Errand,
    answering: Option<CallId>,
}

/// The leader's side.
pub(super) struct Envoys {
    heard: HashSet<NodeId>,
    /// Apart from the leader's own, so that a node which fails an envoy still gets workers.
    placement: Placement,
    trips: Vec<Trip>,
}

struct Trip {
    to: NodeId,
    call: CallId,
    /// Both ends of its socket, until the envoy has been given one.
    held: Vec<Descriptor>,
}

pub(super) fn register(services: &Rc<Services>, programs: &mut Programs) {
    let services = services.clone();
    let make = move |bytes: Bytes| {
        let errand = postcard::from_bytes(&bytes).map_err(|error| error.to_string())?;
        Ok(Box::new(Envoy { services: services.clone(), errand, answering: None })
            as Box<dyn Program>)
    };
    programs.offer(KIND, make.clone(), make);
}

impl Envoy {
    fn answer(&mut self, cx: &mut Context, answer: Answer) {
        let write =
            Request::Write { to: LEADER, data: encode(&answer), pass: Vec::new(), chained: false };
        self.answering = Some(cx.call(write));
    }
}

impl Program for Envoy {
    fn start(&mut self, cx: &mut Context) {
        cx.move_to(self.errand.to);
    }

    fn arrived(&mut self, cx: &mut Context) {
        if cx.node().id != self.errand.to {
            cx.call(Request::Exit);
            return;
        }
        let key = Key { owner: cx.owner.uid, name: self.errand.service.clone() };
        let room = self.services.check_room(&key, false);
        if room.is_err() || self.services.change(&key, self.errand.desired).is_err() {
            cx.call(Request::Exit);
            return;
        }
        let known = self.services.replicas.borrow_mut().get(&key).map(|entry| entry.desired());
        self.answer(cx, known);
    }

    fn stayed(&mut self, cx: &mut Context, why: MoveRefusal) {
        match why {
            // The node does not admit the user, so no command can have told it anything.
            MoveRefusal::RestoreFailed(_) => self.answer(cx, None),
            _ => _ = cx.call(Request::Exit),
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, _: Result<Reply, CallError>) {
        if self.answering.take_if(|it| *it == call).is_some() {
            cx.call(Request::Exit);
        }
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        into.extend(encode(&self.errand));
        Ok(())
    }
}

impl Envoys {
    /// Those that are `heard` need no envoy.
    pub fn new(heard: impl IntoIterator<Item = NodeId>, seed: u64) -> Self {
        Self {
            heard: HashSet::from_iter(heard),
            placement: Placement::new(seed),
            trips: Vec::new(),
        }
    }

    /// Every other node is to be asked again.
    pub fn start_over(&mut self, here: NodeId) {
        self.heard = HashSet::from([here]);
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.trips.iter().any(|trip| trip.call == call)
    }

    /// `may_know_more` says that a node has none of the leader's copies. Returns whether the leader has caught up: one
    /// such node has answered, or none is left to ask.
    pub fn pump(
        &mut self,
        cx: &mut Context,
        roster: &[Identity],
        may_know_more: impl Fn(&Identity) -> bool,
    ) -> bool {
        let others = || roster.iter().filter(|it| may_know_more(it));
        let has_caught_up = others().any(|it| self.heard.contains(&it.id))
            || !others().any(|it| self.placement.is_fit(it));
        if self.trips.len() >= if has_caught_up { 1 } else { URGENT_TRIPS } {
            return has_caught_up;
        }
        let is_asked =
            |node| self.heard.contains(&node) || self.trips.iter().any(|it| it.to == node);
        let unasked = roster.iter().filter(|it| !is_asked(it.id));
        if let Some(to) = self.placement.choose(unasked, |it| !may_know_more(it)) {
            let call = cx.call(Request::SocketPair(Framing::Messages));
            self.trips.push(Trip { to, call, held: Vec::new() });
        } else if self.heard.len() > roster.len() {
            self.heard =
                roster.iter().map(|it| it.id).filter(|it| self.heard.contains(it)).collect();
        }
        has_caught_up
    }

    /// Returns what a node has said of the name.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        (service, desired): (&str, Desired),
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Answer {
        let index = self.trips.iter().position(|it| it.call == call)?;
        let trip = &mut self.trips[index];
        let answer = match result {
            Ok(Reply::Pair(ours, theirs)) => {
                let errand = encode(&Errand { service: service.to_owned(), to: trip.to, desired });
                let launch = Launch::offered(KIND, format!("envoy of {service}"), errand);
                trip.held = vec![ours.descriptor, theirs.descriptor];
                trip.call = cx.spawn(vec![theirs.descriptor], launch, None);
                return None;
            }
            Ok(Reply::Spawned(_)) => {
                trip.held.truncate(1);
                trip.call = cx.call(Request::Read { from: trip.held[0], max: 1 });
                return None;
            }
            Ok(Reply::Data { chunks, .. }) => postcard::from_bytes::<Answer>(&chunks.concat()).ok(),
            _ => None,
        };
        match answer {
            Some(_) => _ = self.heard.insert(trip.to),
            None => self.placement.avoid(trip.to),
        }
        self.trips.swap_remove(index).end(cx);
        answer?
    }

    pub fn recall(&mut self, cx: &mut Context) {
        self.trips.drain(..).for_each(|trip| trip.end(cx));
    }
}

impl Trip {
    fn end(self, cx: &mut Context) {
        self.held.into_iter().for_each(|it| _ = cx.call(Request::Close(it)));
    }
}
