//! A keeper's answers to commands.

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_node::service::{Channel, Heard};
use serde::{Deserialize, Serialize};

use super::{Keeper, OUTPUTS, Position, Refused};
use crate::Order;
use crate::jobs::protocol::Greeting;
use crate::jobs::{Answer, Query, StageSummary};
use crate::numbered::{Message, Sequence};

/// Each has its place here for a number, so a stage heeds it once, whichever keepers send it.
const SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGKILL];

/// The listener that has the job's name, and the connections that it has brought.
#[derive(Serialize, Deserialize)]
pub(super) struct Reception {
    pub listener: Descriptor,
    accepting: Option<CallId>,
    clients: Vec<Channel>,
}

impl Reception {
    pub fn new(listener: Descriptor) -> Self {
        Self { listener, accepting: None, clients: Vec::new() }
    }

    pub fn pump(&mut self, cx: &mut Context) {
        self.accepting.get_or_insert_with(|| cx.call(Request::Accept(self.listener)));
        for client in &mut self.clients {
            if client.is_flushed() { client.pump(cx) } else { client.flush(cx) }
        }
    }

    pub fn turn_all_away(&mut self, cx: &mut Context) {
        self.accepting.take().into_iter().for_each(|it| cx.cancel(it));
        self.clients.drain(..).for_each(|it| it.close(cx));
    }
}

impl Keeper {
    /// Also takes the completions that nothing waits for.
    pub(super) fn on_reception(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
    ) -> Result<(), Refused> {
        // A rival must not exit for a term that has only one copy.
        let term = self.heard().filter(|it| it.node.id != cx.node().id).map_or(0, |_| self.term);
        let loss = self.loss();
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
                Ok(Reply::Opened(socket)) => {
                    let mut client = Channel::new(socket.descriptor);
                    client.send(&Greeting { term, loss });
                    reception.clients.push(client);
                }
                // The name has lapsed, and another keeper has taken it.
                Err(CallError::Lost) => {
                    cx.call(Request::Close(reception.listener));
                    self.on_peer_lost(cx);
                    self.reception = None;
                }
                _ => return Err(Refused),
            }
            return Ok(());
        };
        match reception.clients[index].completed(call, result) {
            Heard::Message(Query::GiveWay) if loss.is_some() => {
                reception.clients.swap(0, index);
                self.is_giving_way = true;
                let outputs = self.answer(cx, true).outputs;
                self.reception.iter_mut().for_each(|it| it.clients[0].send(&outputs));
            }
            Heard::Ended if self.is_giving_way && index == 0 => self.exit(cx),
            Heard::Message(query) => {
                self.obey(cx, query);
                let answer = self.answer(cx, matches!(query, Query::Read(_)));
                self.reception.iter_mut().for_each(|it| it.clients[index].send(&answer));
            }
            Heard::Sent => {}
            Heard::Later => return Err(Refused),
            Heard::Ended => reception.clients.swap_remove(index).close(cx),
        }
        Ok(())
    }

    fn obey(&mut self, cx: &mut Context, query: Query) {
        match query {
            Query::Status | Query::GiveWay => {}
            Query::Read(offsets) => {
                self.record.spools.iter_mut().zip(offsets).for_each(|(it, at)| it.free_before(at));
            }
            Query::Condemn => self.is_condemned = true,
            Query::Terminate => self.signal(cx, libc::SIGTERM),
            Query::Kill => self.signal(cx, libc::SIGKILL),
        }
    }

    /// A write that is refused is not made again, since the command asks until the stages have ended.
    fn signal(&self, cx: &mut Context, signal: i32) {
        let order = postcard::to_stdvec(&Order::Signal(signal)).expect("orders can be encoded");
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
        let stages = self.record.stages.iter().zip(OUTPUTS..).map(|(stage, index)| StageSummary {
            has_ended: self.agreed_position(index).has_ended,
            ..stage.clone()
        });
        let output =
            |index: usize| self.record.spools[index].first(self.agreed_position(index), has_bytes);
        let mut answer = Answer {
            description: self.record.description.clone(),
            stages: stages.collect(),
            outputs: std::array::from_fn(output),
            copies,
            is_full,
            is_condemned: self.heard().is_some_and(|it| it.is_condemned),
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
