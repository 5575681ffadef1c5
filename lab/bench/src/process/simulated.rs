//! A source, relay, sink or worker, and all the state that moves with it.

use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_history::{Nanos, Piece, Record, RecordId};
use driftline_node::program::{Context, Pace, Program, Ticket};
use driftline_node::transfer::{INLINE_BYTES_MAX, Inflow, Offer, Outflow};
use serde::{Deserialize, Serialize};

use super::acceptor::{Acceptor, Outcome};
use super::ballast::InTransit;
use super::caller::Calls;
use super::contained::Contained;
use super::lane::{Lane, Step};
use super::pace::Leave;
use super::purpose::{Caller, Purpose};
use super::scribe::Scribe;
use super::{Brief, Due, Mail, News, Part, ballast, decode};
use crate::clock::{instant, now};

/// More than a process may hold.
const SOCKETS_MAX: u32 = 1 << 17;
const TIMER: u64 = 0;

pub(super) struct Simulated {
    scribe: Rc<Scribe>,
    calls: Calls<Purpose>,
    state: State,
    in_transit: Option<Box<InTransit>>,
}

#[derive(Serialize, Deserialize)]
struct State {
    brief: Brief,
    /// In the order of their keys.
    lanes: Vec<Lane>,
    /// Lanes that are over, but whose last read may yet bring bytes that must be verified.
    parting: Vec<Lane>,
    acceptor: Option<Box<Acceptor>>,
    records_made: u64,
    exiting: bool,
    /// When the timer is set for. Timers do not move.
    #[serde(skip)]
    timer: Option<Nanos>,
}

impl Simulated {
    pub const KIND: &str = "simulated";

    pub fn launch(arguments: Bytes, scribe: Rc<Scribe>) -> Result<Box<dyn Program>, String> {
        let state = State::new(decode(&arguments)?)?;
        Ok(Box::new(Contained(Self { scribe, calls: Calls::default(), state, in_transit: None })))
    }

    pub fn restore(saved: Bytes, scribe: Rc<Scribe>) -> Result<Box<dyn Program>, String> {
        let ((calls, mut state, offer), rest): ((Calls<Purpose>, State, Option<Offer>), _) =
            postcard::take_from_bytes(&saved).map_err(|error| error.to_string())?;
        let len = state.brief.state_bytes as usize;
        if offer.is_none_or(|offer| offer.bytes != len) {
            ballast::verify(state.brief.state_seed, len, rest)?;
        }
        // No two moves carry the same bytes, so nothing on the way can gain by remembering them.
        state.brief.state_seed = state.brief.state_seed.wrapping_add(1);
        let in_transit = offer.map(|offer| Box::new(InTransit::Offered(offer)));
        Ok(Box::new(Contained(Self { scribe, calls, state, in_transit })))
    }

    /// While its ballast is in transit the process is frozen, and this is all that it does.
    fn pump(&mut self, cx: &mut Context) {
        let Some(in_transit) = &mut self.in_transit else { return };
        let has_next_seed = matches!(**in_transit, InTransit::Coming(_));
        let pumped =
            in_transit.pump(self.state.brief.state_seed.wrapping_sub(has_next_seed.into()));
        let is_whole = matches!(&**in_transit, InTransit::Coming(inflow) if inflow.is_complete());
        match pumped {
            Ok(true) if !is_whole => cx.set_timer(TIMER, Instant::now()),
            Ok(false) if !is_whole => {}
            ended => {
                self.in_transit = None;
                cx.clear_timer(TIMER);
                cx.restored(ended.map(drop));
            }
        }
    }

    fn split<'a, 'b>(&'a mut self, cx: &'a mut Context<'b>) -> (&'a mut State, Caller<'a, 'b>) {
        (&mut self.state, Caller { cx, scribe: &self.scribe, calls: &mut self.calls })
    }
}

impl Program for Simulated {
    fn start(&mut self, cx: &mut Context) {
        let (state, mut caller) = self.split(cx);
        caller.label(state.brief.label);
        state.lanes.iter().for_each(|lane| lane.watch(&mut caller));
        if state.acceptor.is_none() {
            caller.tell(&News::Running { member: state.brief.member });
        }
        self.arrived(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        let (state, mut caller) = self.split(cx);
        state.advance_all(&mut caller);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let (state, mut caller) = self.split(cx);
        let Some(purpose) = caller.purpose(call) else { return };
        let now = now();
        let pieces = match (purpose, &result) {
            (Purpose::Read { lane }, Ok(Reply::Data { chunks, .. })) => {
                state.parse(lane, chunks, now)
            }
            _ => Vec::new(),
        };
        caller.returned(call, &result, pieces);
        state.completed(&mut caller, purpose, result, now);
    }

    fn timer(&mut self, cx: &mut Context, _key: u64) {
        if self.in_transit.is_some() {
            return self.pump(cx);
        }
        let (state, mut caller) = self.split(cx);
        state.timer = None;
        state.advance_all(&mut caller);
    }

    fn message(&mut self, cx: &mut Context, message: Bytes) {
        let (state, mut caller) = self.split(cx);
        if let Ok(mail) = decode(&message) {
            state.take_mail(&mut caller, mail);
            state.advance_all(&mut caller);
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        self.pump(cx);
    }

    fn freeze(&mut self, cx: &mut Context) -> Pace {
        let len = self.state.brief.state_bytes as usize;
        let outflow = (!self.is_restored_at_once()).then(|| Outflow::offer(cx, len).ok()).flatten();
        self.in_transit = outflow.map(|outflow| Box::new(InTransit::Leaving(outflow)));
        Pace::Now
    }

    fn is_restored_at_once(&self) -> bool {
        self.state.brief.state_bytes as usize <= INLINE_BYTES_MAX
    }

    fn is_fetched(&self) -> bool {
        self.in_transit.is_some()
    }

    fn fetched(&mut self, cx: &mut Context, ticket: Ticket, tunnel: OwnedFd) {
        if let Some(InTransit::Leaving(outflow)) = self.in_transit.as_deref_mut() {
            outflow.on_fetched(cx, ticket, tunnel);
        }
    }

    fn thawed(&mut self, cx: &mut Context) {
        // Its timer may have rung meanwhile.
        if self.in_transit.take().is_some() {
            self.timer(cx, TIMER);
        }
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        let Some(&InTransit::Offered(offer)) = self.in_transit.as_deref() else { return Pace::Now };
        match Inflow::fetch(cx, offer) {
            Ok(inflow) => self.in_transit = Some(Box::new(InTransit::Coming(inflow))),
            Err(reason) => cx.restored(Err(reason)),
        }
        Pace::Later
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        let offer = match self.in_transit.as_deref() {
            Some(InTransit::Leaving(outflow)) => Some(outflow.offer),
            _ => None,
        };
        postcard::to_io(&(&self.calls, &self.state, offer), &mut *into)
            .map_err(|e| e.to_string())?;
        let Brief { state_seed, state_bytes, .. } = self.state.brief;
        if offer.is_none() {
            ballast::append(state_seed, state_bytes as usize, into);
        }
        Ok(())
    }
}

impl State {
    fn new(brief: Brief) -> Result<Self, String> {
        let given = |number: u32| Some(Descriptor(number.into()));
        let lanes = match brief.part {
            _ if brief.state_bytes as usize > driftline_core::STATE_BYTES_MAX => {
                return Err("that is more state than a process may have".to_owned());
            }
            Part::Writer => vec![Lane::new(None, given(0), false)],
            Part::Relay => vec![Lane::new(given(0), given(1), true)],
            Part::Reader => vec![Lane::new(given(0), None, false)],
            Part::Asker => vec![Lane::new(given(0), given(0), false)],
            Part::Echo { sockets } => {
                (0..sockets.min(SOCKETS_MAX)).map(|n| Lane::new(given(n), given(n), true)).collect()
            }
            Part::Worker { .. } => Vec::new(),
        };
        let acceptor = match &brief.part {
            Part::Worker { name } => Some(Box::new(Acceptor::new(name.clone()))),
            _ => None,
        };
        Ok(Self {
            brief,
            lanes,
            parting: Vec::new(),
            acceptor,
            records_made: 0,
            exiting: false,
            timer: None,
        })
    }

    fn find(&self, lane: Descriptor) -> Result<usize, usize> {
        self.lanes.binary_search_by_key(&lane, Lane::key)
    }

    fn parse(&mut self, lane: Descriptor, chunks: &[Bytes], now: Nanos) -> Vec<Piece> {
        let lane = match self.find(lane) {
            Ok(index) => Some(&mut self.lanes[index]),
            Err(_) => self.parting.iter_mut().find(|parting| parting.key() == lane),
        };
        let Some(lane) = lane else { return Vec::new() };
        let bytes: usize = chunks.iter().map(Bytes::len).sum();
        if let Some(pace) = &mut self.brief.pace {
            pace.charge(now, bytes);
        }
        lane.parse(self.brief.records, chunks, now)
    }

    fn completed(
        &mut self,
        caller: &mut Caller,
        purpose: Purpose,
        result: Result<Reply, CallError>,
        now: Nanos,
    ) {
        let (Purpose::Read { lane } | Purpose::Write { lane } | Purpose::Watch { lane, .. }) =
            purpose
        else {
            if let Purpose::Listen = purpose {
                self.listened(caller, result, now);
            }
            return;
        };
        if let Purpose::Read { .. } = purpose {
            self.parting.retain(|parting| parting.key() != lane);
        }
        let Ok(index) = self.find(lane) else { return };
        let lane = &mut self.lanes[index];
        match purpose {
            Purpose::Read { .. } => lane.read(&result, now),
            Purpose::Write { .. } => lane.written(&result, now),
            Purpose::Watch { descriptor, .. } => lane.watched(caller, descriptor, &result),
            Purpose::Listen | Purpose::Tidy => {}
        }
        self.advance(caller, index..index + 1);
    }

    fn listened(&mut self, caller: &mut Caller, result: Result<Reply, CallError>, now: Nanos) {
        let Some(acceptor) = &mut self.acceptor else { return };
        let member = self.brief.member;
        match acceptor.completed(result, now) {
            Outcome::Accepted(socket) => {
                let (Ok(index) | Err(index)) = self.find(socket);
                self.lanes.insert(index, Lane::new(Some(socket), Some(socket), true));
                self.lanes[index].watch(caller);
                return self.advance(caller, index..index + 1);
            }
            Outcome::Joined => caller.tell(&News::Running { member }),
            Outcome::CannotJoin(error) => {
                caller.tell(&News::LaunchFailed { member, reason: error.to_string() });
            }
            Outcome::Nothing => {}
        }
        self.advance(caller, 0..0);
    }

    fn take_mail(&mut self, caller: &mut Caller, mail: Mail) {
        match (mail, &mut self.brief.arrivals, &mut self.acceptor) {
            (Mail::Load { from, rate, surge }, Some(arrivals), _) => {
                arrivals.load(from, rate, surge)
            }
            (Mail::Probe(at), Some(arrivals), _) => {
                if self.lanes.first().is_some_and(Lane::can_write) {
                    arrivals.probe(at);
                } else {
                    self.report_abandoned(caller, vec![Due { at, probe: true }]);
                }
            }
            (Mail::Stop(at), Some(arrivals), _) => arrivals.stop(at),
            (Mail::Stop(_), _, Some(acceptor)) => acceptor.stop(caller),
            (Mail::LiftLimits, ..) => self.brief.pace = None,
            (Mail::Load { .. } | Mail::Probe(_) | Mail::Stop(_), ..) => {}
        }
    }

    fn advance_all(&mut self, caller: &mut Caller) {
        self.advance(caller, 0..self.lanes.len());
    }

    /// Makes every call that can be made, for these lanes and for the process as a whole.
    fn advance(&mut self, caller: &mut Caller, lanes: std::ops::Range<usize>) {
        if self.exiting {
            return;
        }
        let now = now();
        let mut wake = self.feed(caller, now);
        let pace = self.brief.pace.as_deref();
        if let Some(acceptor) = &mut self.acceptor {
            let leave = pace.map_or(Leave::Now(None), |pace| pace.to_accept(now));
            wake = sooner(wake, acceptor.advance(caller, now, leave));
        }
        let leave = pace.map_or(Leave::Now(None), |pace| pace.to_read(now));
        let step = Step { now, records: self.brief.records, read_max: self.brief.read_max, leave };
        // Backwards, because a lane that is over is removed.
        for index in lanes.rev() {
            wake = sooner(wake, self.advance_lane(caller, index, step));
        }
        if self.lanes.is_empty() && self.acceptor.as_ref().is_none_or(|it| it.is_over()) {
            self.exiting = true;
            caller.call(Purpose::Tidy, Request::Exit);
        } else if let Some(at) = wake.filter(|&at| self.timer.is_none_or(|set| at < set)) {
            self.timer = Some(at);
            caller.cx.set_timer(TIMER, instant(at));
        }
    }

    /// Hands a source's lane its next record. Returns when one will be due, if none is.
    fn feed(&mut self, caller: &mut Caller, now: Nanos) -> Option<Nanos> {
        let arrivals = self.brief.arrivals.as_mut()?;
        let lane = self.lanes.first_mut().filter(|lane| lane.can_take_record())?;
        if let Some((due, len)) = arrivals.take(now) {
            let id = caller.scribe.record_id(due.probe).unwrap_or(RecordId(self.records_made));
            self.records_made += 1;
            lane.push(Record { id, len }, due.at);
            return None;
        }
        if arrivals.is_finished(now) {
            lane.finish_writing(caller);
        }
        arrivals.next_due(now).map(|due| due.at)
    }

    fn advance_lane(&mut self, caller: &mut Caller, index: usize, step: Step) -> Option<Nanos> {
        let lane = &mut self.lanes[index];
        let (over, key) = (lane.is_over(), lane.key());
        if over || !lane.can_write() {
            let mut writes = lane.abandon();
            writes.extend(self.brief.arrivals.iter_mut().flat_map(|it| it.abandon(step.now)));
            self.report_abandoned(caller, writes);
        }
        if !over {
            return self.lanes[index].advance(caller, step);
        }
        self.parting.extend(Some(self.lanes.remove(index)).filter(Lane::is_reading));
        if matches!(self.brief.part, Part::Echo { .. } | Part::Worker { .. }) {
            caller.call(Purpose::Tidy, Request::Close(key));
        }
        None
    }

    fn report_abandoned(&self, caller: &mut Caller, writes: Vec<Due>) {
        if !writes.is_empty() {
            caller.tell(&News::Abandoned { label: self.brief.label, writes });
        }
    }
}

fn sooner(one: Option<Nanos>, other: Option<Nanos>) -> Option<Nanos> {
    one.into_iter().chain(other).min()
}
