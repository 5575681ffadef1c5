//! A keeper's answers to commands.

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_node::service::{Channel, Heard};
use serde::{Deserialize, Serialize};

use super::{Keeper, OUTPUTS, Position, REFUSED_WITHIN, Refused, Role};
use crate::Order;
use crate::jobs::protocol::Greeting;
use crate::jobs::{Answer, Query, StageSummary};
use crate::numbered::{Message, Sequence};

const STREAM_LOST: &str = "the job's keepers lost their stream from it, through a fault of the \
                           nodes that kept that, or of the arbiter; run the job again";

/// Each has its place here for a number, so a stage heeds it once, whichever keepers send it.
const SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGKILL];

/// The listener that has the job's name, and the connections that it has brought.
#[derive(Serialize, Deserialize)]
pub(super) struct Reception {
    pub listener: Descriptor,
    accepting: Option<CallId>,
    /// Each waits for its greeting until the peer has acknowledged its number.
    newcomers: Vec<(u64, Channel)>,
    clients: Vec<Channel>,
}

impl Reception {
    pub fn new(listener: Descriptor) -> Self {
        Self { listener, accepting: None, newcomers: Vec::new(), clients: Vec::new() }
    }

    pub fn turn_all_away(&mut self, cx: &mut Context) {
        self.accepting.take().into_iter().for_each(|it| cx.cancel(it));
        self.newcomers.drain(..).for_each(|it| it.1.close(cx));
        self.clients.drain(..).for_each(|it| it.close(cx));
    }
}

impl Keeper {
    /// A keeper that wakes from a pause may have been replaced, and the job removed. So it answers no
    /// command before its peer has spoken again.
    pub(super) fn serve(&mut self, cx: &mut Context) {
        let acknowledged = self.heard().map_or(0, |it| it.acknowledged);
        let Some(mut reception) = self.reception.take() else { return };
        let Reception { listener, accepting, newcomers, clients } = &mut reception;
        for (_, mut client) in newcomers.extract_if(.., |it| it.0 <= acknowledged) {
            client.send(&self.greeting(cx));
            clients.push(client);
        }
        accepting.get_or_insert_with(|| cx.call(Request::Accept(*listener)));
        for client in clients {
            if client.is_flushed() { client.pump(cx) } else { client.flush(cx) }
        }
        self.reception = Some(reception);
    }

    fn greeting(&self, cx: &Context) -> Greeting {
        let theirs = self.heard().into_iter().flat_map(|it| it.replaced.iter().copied());
        Greeting {
            // A rival must not exit for a term that has only one copy.
            term: self.heard().filter(|it| it.node.id != cx.node().id).map_or(0, |_| self.term),
            awaited: self.replaced.iter().map(|it| it.process).chain(theirs).collect(),
            wants: if self.is_removed { Vec::new() } else { self.wants() },
            is_removed: self.is_removed,
        }
    }

    /// Also takes the completions that nothing waits for.
    pub(super) fn on_reception(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
        passed: &mut [Option<Descriptor>],
    ) -> Result<(), Refused> {
        let awaits = |it: &&mut Reception| {
            it.accepting == Some(call) || it.clients.iter().any(|it| it.awaits(call))
        };
        let Some(reception) = self.reception.as_mut().filter(awaits) else {
            if let Ok(Reply::Opened(late)) = result {
                cx.call(Request::Close(late.descriptor));
            }
            return Ok(());
        };
        let Some(index) = reception.clients.iter().position(|it| it.awaits(call)) else {
            reception.accepting = None;
            match result {
                Ok(Reply::Opened(socket)) if let Role::Paired(peer) = &mut self.role => {
                    peer.accepted = peer.accepted.saturating_add(1);
                    reception.newcomers.push((peer.accepted, Channel::new(socket.descriptor)));
                }
                // The name has lapsed, and another keeper has taken it.
                Err(CallError::Lost) => {
                    cx.call(Request::Close(reception.listener));
                    self.part_from_peer(cx);
                    self.reception = None;
                }
                _ => return Err(Refused),
            }
            return Ok(());
        };
        match reception.clients[index].completed(call, result) {
            Heard::Message(query) => {
                let has_bytes = matches!(query, Query::Read(_));
                self.obey(cx, query, passed);
                let answer = self.answer(cx, has_bytes);
                self.reception.iter_mut().for_each(|it| it.clients[index].answer(&answer));
            }
            Heard::Sent => {}
            Heard::Later => return Err(Refused),
            Heard::Ended => reception.clients.swap_remove(index).close(cx),
        }
        Ok(())
    }

    fn obey(&mut self, cx: &mut Context, query: Query, passed: &mut [Option<Descriptor>]) {
        match query {
            Query::Status => {}
            Query::Read(offsets) => {
                self.record.spools.iter_mut().zip(offsets).for_each(|(it, at)| it.free_before(at));
            }
            Query::Remove => self.become_tombstone(cx),
            Query::HandOver(handover) => {
                self.share(cx, &handover, &Vec::from_iter(passed.iter().flatten().copied()));
                self.take_over(handover, passed);
            }
            Query::Terminate => self.signal(cx, libc::SIGTERM),
            Query::Kill => self.signal(cx, libc::SIGKILL),
        }
    }

    /// A write that is refused is not made again, since the command asks until the stages have ended.
    fn signal(&self, cx: &mut Context, signal: i32) {
        let order = driftline_codec::encode(&Order::Signal(signal)).expect("orders can be encoded");
        let number = SIGNALS.iter().take_while(|&&it| it != signal).count();
        let data = Sequence::starting_at(number as u64).encode(Message::Data(&order));
        for to in self.sources[OUTPUTS..].iter().filter_map(|it| it.descriptor) {
            cx.call(Request::Write {
                to,
                data: data.clone().into(),
                pass: Vec::new(),
                chained: false,
            });
        }
    }

    fn answer(&mut self, cx: &Context, has_bytes: bool) -> Answer {
        let is_full = self.is_at_quota(cx) || self.heard().is_some_and(|it| it.is_full);
        let nodes = self.heard().map(|it| &it.node).into_iter().chain([cx.node()]);
        let mut copies = Vec::from_iter(nodes.map(|it| it.name.clone()));
        copies.sort();
        copies.dedup();
        let is_in_doubt = |index| self.agreed_position(index).is_lost && !self.replaced.is_empty();
        let position = |index| {
            if is_in_doubt(index) { Position::default() } else { self.agreed_position(index) }
        };
        let stages = self.record.stages.iter().zip(OUTPUTS..).map(|(stage, index)| {
            let mut stage = StageSummary { has_ended: position(index).has_ended, ..stage.clone() };
            if position(index).is_lost && stage.exit.is_none() {
                stage.failure.get_or_insert(STREAM_LOST.into());
            }
            stage
        });
        let output = |index: usize| self.record.spools[index].first(position(index), has_bytes);
        let mut answer = Answer {
            description: self.record.description.clone(),
            stages: stages.collect(),
            outputs: std::array::from_fn(output),
            copies,
            is_full,
            is_stalled: self.stalled_at.is_some_and(|it| it.elapsed() < REFUSED_WITHIN),
            replaced: self.replaced.clone(),
            is_in_doubt: (0..self.sources.len()).any(is_in_doubt),
            tombstones: u8::from(self.is_removed)
                + u8::from(self.heard().is_some_and(|it| it.is_removed)),
        };
        if !answer.has_exited() || answer.outputs.iter().any(|it| !it.bytes.is_empty()) {
            answer.description.callers_tmpdir = Default::default();
        }
        answer
    }

    /// An end counts once both keepers have met it at one offset. One alone may just have been cut off.
    fn agreed_position(&self, index: usize) -> Position {
        let own = self.sources[index].position;
        let theirs = self.heard().and_then(|it| it.positions.get(index));
        match theirs.filter(|it| own.has_ended && it.has_ended && it.offset == own.offset) {
            Some(theirs) => Position { is_lost: own.is_lost && theirs.is_lost, ..own },
            None => Position { offset: own.offset, ..Position::default() },
        }
    }
}
