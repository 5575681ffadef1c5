//! A keeper's answers to commands.

use std::array::from_fn;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::Context;
use driftline_service::{Channel, Heard};
use serde::{Deserialize, Serialize};

use super::{Keeper, Loan, OUTPUTS, Position, REFUSED_WITHIN, Refused, Role, ToPeer};
use crate::protocol::Greeting;
use crate::{Answer, Chunk, Query, Reading, StageSummary};
use driftline_stage::group_signals::signal_for_line;
use driftline_stage::numbered::{Message, Sequence};

const STREAM_LOST: &str = "the job's keepers lost their stream from it, through a fault of the \
                           nodes that kept that, or of the arbiter; run the job again";

/// Each has its place here for a number, so a stage heeds it once, whichever keepers send it.
const SIGNALS: [i32; 2] = [libc::SIGTERM, libc::SIGKILL];

/// The listener that has the job's name, and the connections that it has brought.
#[derive(Serialize, Deserialize)]
pub(super) struct Reception {
    pub listener: Descriptor,
    accepting: Option<CallId>,
    clients: Vec<Client>,
}

#[derive(Serialize, Deserialize)]
struct Client {
    channel: Channel,
    /// It is sent once the peer has acknowledged that number. See `Peer::checks`.
    withheld: Option<(u64, Withheld)>,
}

#[derive(Serialize, Deserialize)]
enum Withheld {
    Greeting,
    Answer { reader: u64, answer: Box<Answer> },
}

impl Reception {
    pub fn new(listener: Descriptor) -> Self {
        Self { listener, accepting: None, clients: Vec::new() }
    }

    pub fn turn_all_away(&mut self, cx: &mut Context) {
        self.accepting.take().into_iter().for_each(|it| cx.cancel(it));
        self.clients.drain(..).for_each(|it| it.channel.close(cx));
    }
}

impl Keeper {
    /// A keeper that wakes from a pause may have been replaced, and the job removed. So it greets no
    /// command before its peer has spoken again. Nor does it give out bytes, or confirm that they were
    /// printed, before its peer knows of that, since the next command may be left with the peer.
    pub(super) fn serve(&mut self, cx: &mut Context) {
        let acknowledged = self.heard().map_or(0, |it| it.acknowledged);
        let Some(mut reception) = self.reception.take() else { return };
        let Reception { listener, accepting, clients } = &mut reception;
        accepting.get_or_insert_with(|| cx.call(Request::Accept(*listener)));
        for Client { channel, withheld } in clients {
            match withheld.take_if(|it| it.0 <= acknowledged).map(|it| it.1) {
                Some(Withheld::Greeting) => channel.send(&self.greeting(cx)),
                Some(Withheld::Answer { reader, mut answer }) => {
                    let outputs = answer.outputs.iter_mut().zip(&self.record.spools);
                    outputs.for_each(|(it, spool)| it.lent_until = spool.lent_to_others(reader));
                    channel.answer(&answer);
                }
                None => {}
            }
            let has_room = withheld.is_none() && channel.is_flushed();
            if has_room { channel.pump(cx) } else { channel.flush(cx) }
        }
        self.reception = Some(reception);
    }

    fn greeting(&self, cx: &Context) -> Greeting {
        let theirs = self.heard().into_iter().flat_map(|it| it.replaced.iter().copied());
        let both = self.sources.iter().zip(self.heard().into_iter().flat_map(|it| &it.positions));
        Greeting {
            after: self.term.after(),
            offsets: both.map(|(own, theirs)| own.position.offset.min(theirs.offset)).collect(),
            // A rival must not exit for a term that has only one copy.
            term: self
                .heard()
                .filter(|it| it.node.id != cx.node().id)
                .map_or(0, |_| self.term.number),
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
            it.accepting == Some(call) || it.clients.iter().any(|it| it.channel.awaits(call))
        };
        let Some(reception) = self.reception.as_mut().filter(awaits) else {
            if let Ok(Reply::Opened(late)) = result {
                cx.call(Request::Close(late.descriptor));
            }
            return Ok(());
        };
        let Some(index) = reception.clients.iter().position(|it| it.channel.awaits(call)) else {
            reception.accepting = None;
            match result {
                Ok(Reply::Opened(socket)) if let Role::Paired(peer) = &mut self.role => {
                    peer.checks = peer.checks.saturating_add(1);
                    let withheld = Some((peer.checks, Withheld::Greeting));
                    let channel = Channel::new(socket.descriptor);
                    reception.clients.push(Client { channel, withheld });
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
        match reception.clients[index].channel.completed(call, result) {
            Heard::Message(query) => {
                let withheld = self.respond(cx, query, passed);
                if let Some(reception) = &mut self.reception {
                    reception.clients[index].withheld = Some(withheld);
                }
            }
            Heard::Sent => {}
            Heard::Later => return Err(Refused),
            Heard::Ended => reception.clients.swap_remove(index).channel.close(cx),
        }
        Ok(())
    }

    fn respond(
        &mut self,
        cx: &mut Context,
        query: Query,
        passed: &mut [Option<Descriptor>],
    ) -> (u64, Withheld) {
        let (mut bytes, mut reader, mut check) = (<[Bytes; OUTPUTS]>::default(), 0, 0);
        let has_room = self.record.unread() == 0 || self.charge(cx) <= cx.memory_quota();
        match query {
            Query::Status => {}
            Query::Read(reading) | Query::Stop(reading) => {
                let Reading { offsets, .. } = reading;
                if matches!(query, Query::Read(_)) {
                    bytes = from_fn(|it| self.record.spools[it].first_from(offsets[it]));
                }
                let ends = from_fn(|it| offsets[it].saturating_add(bytes[it].len() as u64));
                (reader, check) = (reading.reader, self.lend(Loan { reading, ends }));
            }
            Query::Remove => self.become_tombstone(cx),
            // Any command of the user's can send these. A keeper repeats them until they are taken.
            Query::HandOver(handover)
                if !has_room && handover.sources.iter().any(Option::is_some) => {}
            Query::CatchUp(lead) => {
                if let (Role::Paired(peer), true) = (&mut self.role, has_room && !self.is_removed) {
                    peer.channel.send(&ToPeer::Lead(lead.clone()));
                    peer.checks = peer.checks.saturating_add(1);
                    check = peer.checks;
                    self.catch_up(lead);
                }
            }
            Query::HandOver(handover) => {
                self.share(cx, &handover, &Vec::from_iter(passed.iter().flatten().copied()));
                self.take_over(cx, handover, passed);
            }
            Query::StoppedLingering(stage) => {
                self.record.on_stopped_lingering(stage);
                if let Role::Paired(peer) = &mut self.role {
                    peer.channel.send(&ToPeer::StoppedLingering(stage));
                    peer.checks = peer.checks.saturating_add(1);
                    check = peer.checks;
                }
            }
            Query::Terminate => self.signal(cx, libc::SIGTERM),
            Query::Kill => self.signal(cx, libc::SIGKILL),
        }
        (check, Withheld::Answer { reader, answer: self.answer(cx, bytes).into() })
    }

    /// Returns the check after which the peer knows of it.
    fn lend(&mut self, loan: Loan) -> u64 {
        let Role::Paired(peer) = &mut self.role else { return 0 };
        if self.record.lend(&loan) {
            peer.channel.send(&ToPeer::Loan(loan));
            peer.checks = peer.checks.saturating_add(1);
        }
        peer.checks
    }

    /// A write that is refused is not made again, since the command asks until the stages have ended.
    fn signal(&self, cx: &mut Context, signal: i32) {
        let order =
            driftline_codec::encode(&signal_for_line(signal, 0)).expect("orders can be encoded");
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

    fn answer(&mut self, cx: &Context, mut bytes: [Bytes; OUTPUTS]) -> Answer {
        let is_full = self.is_at_quota(cx) || self.heard().is_some_and(|it| it.is_full);
        let nodes = self.heard().map(|it| &it.node).into_iter().chain([cx.node()]);
        let mut copies = Vec::from_iter(nodes.map(|it| it.name.clone()));
        copies.sort();
        copies.dedup();
        let has_told_exit = |index: usize| {
            index.checked_sub(OUTPUTS).is_some_and(|it| self.record.stages[it].exit.is_some())
        };
        let is_in_doubt = |index| {
            self.agreed_position(index).is_lost
                && !self.replaced.is_empty()
                && !has_told_exit(index)
        };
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
        let output = |index: usize| Chunk {
            bytes: std::mem::take(&mut bytes[index]),
            ..self.record.spools[index].summary(position(index))
        };
        Answer {
            description: self.record.description.clone(),
            stages: stages.collect(),
            outputs: from_fn(output),
            copies,
            is_full,
            is_stalled: self.reachability.is_unreachable()
                || self.stalled_at.is_some_and(|it| it.elapsed() < REFUSED_WITHIN),
            replaced: self.replaced.clone(),
            is_in_doubt: (0..self.sources.len()).any(is_in_doubt),
            tombstones: u8::from(self.is_removed)
                + u8::from(self.heard().is_some_and(|it| it.is_removed)),
        }
    }

    /// An end counts once both keepers have met it at one offset. One alone may just have been cut off.
    pub(super) fn agreed_position(&self, index: usize) -> Position {
        let own = self.sources[index].position;
        let theirs = self.heard().and_then(|it| it.positions.get(index));
        match theirs.filter(|it| own.has_ended && it.has_ended && it.offset == own.offset) {
            Some(theirs) => Position { is_lost: own.is_lost && theirs.is_lost, ..own },
            None => Position { offset: own.offset, ..Position::default() },
        }
    }
}
