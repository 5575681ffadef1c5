//! The standard error of an attached service's workers, on its way to the caller.
//!
//! It is an ordinary stream, so a worker's write returns once two nodes have it. Each leader makes one for
//! the workers that it starts. The caller cannot be its reader, since the caller outlives restarts and
//! drains of its own nodes. So two *collectors* on different nodes share the reading end. They hold no bytes of
//! their own: they read by offset, which frees only what the caller has shown. They outlive the leader and
//! the service, until the stream has ended or the caller has.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{
    CallError, CallId, Descriptor, Framing, Interest, NodeId, ProcessId, Reply, Request,
};
use driftline_node::control::service::{Key, Piece};
use driftline_node::program::{Context, Launch, Program};
use serde::{Deserialize, Serialize};

use super::channel::{Channel, Heard};
use super::facts::{ServiceRef, Watch};
use super::placement::Placement;
use super::{Services, encode};

pub(super) const COLLECTOR_KIND: &str = "collector";
const STREAM: Descriptor = Descriptor(0);
/// Only one that its partner has started has this.
const FIRST_SOCKET: Descriptor = Descriptor(1);
const PIECE_BYTES: u32 = 256 << 10;
const TICK: Duration = Duration::from_millis(500);

/// What the collectors on this node have for their callers.
#[derive(Default)]
pub(super) struct Collectors {
    all: Vec<Weak<RefCell<Offer>>>,
    pub to_wake: Vec<ProcessId>,
}

struct Offer {
    collector: ProcessId,
    key: Key,
    service: u64,
    stream: u64,
    /// The caller has shown all before this offset, and has asked for more.
    wanted: Option<u64>,
    /// With its offset.
    piece: Option<(u64, Bytes)>,
    has_ended: bool,
    is_end_told: bool,
}

pub(super) struct Collector {
    services: Rc<Services>,
    state: State,
    offer: Option<Rc<RefCell<Offer>>>,
    watch: Watch,
    placement: Placement,
    /// It makes no call again before the next tick.
    is_resting: bool,
}

#[derive(Serialize, Deserialize)]
struct State {
    service: ServiceRef,
    stream: u64,
    /// With its offset.
    reading: Option<(CallId, u64)>,
    partner: Partner,
    is_exiting: bool,
}

#[derive(Serialize, Deserialize)]
enum Partner {
    None,
    Duplicating(CallId, NodeId),
    Connecting(CallId, NodeId, Descriptor),
    /// `spawn` has what was to be given to it.
    Started {
        channel: Channel,
        node: NodeId,
        spawn: Option<(CallId, [Descriptor; 2])>,
    },
    /// The one that has started this collector.
    Starter(Channel),
}

#[derive(Serialize, Deserialize)]
enum ToPartner {
    At(NodeId),
    /// The caller has been told of the stream's end.
    Done,
}

/// The leader's writing end.
#[derive(Default)]
pub(super) struct Sink {
    /// With the stream's number.
    pub open: Option<(Descriptor, u64)>,
    making: Option<CallId>,
    spawning: Option<(CallId, Descriptor)>,
    watching: Option<CallId>,
    resting_until: Option<Instant>,
}

impl Collectors {
    /// The streams of that service which can be read here.
    pub fn streams(&self, key: &Key, service: u64) -> Vec<u64> {
        self.of(key, service).map(|it| it.borrow().stream).collect()
    }

    /// The bytes from `offset` on, if they are here yet.
    pub fn read(&mut self, key: &Key, service: u64, stream: u64, offset: u64) -> Piece {
        let Some(offer) = self.of(key, service).find(|it| it.borrow().stream == stream) else {
            return Piece::Absent;
        };
        let offer = &mut *offer.borrow_mut();
        if let Some((_, bytes)) = offer.piece.take().filter(|it| it.0 == offset) {
            return Piece::Bytes(bytes);
        }
        (offer.wanted, offer.is_end_told) = (Some(offset), offer.has_ended);
        self.to_wake.push(offer.collector);
        if offer.has_ended { Piece::End } else { Piece::Bytes(Bytes::new()) }
    }

    fn of(&self, key: &Key, service: u64) -> impl Iterator<Item = Rc<RefCell<Offer>>> {
        let is_its = move |it: &Offer| it.key == *key && it.service == service;
        self.all.iter().filter_map(Weak::upgrade).filter(move |it| is_its(&it.borrow()))
    }
}

impl Collector {
    /// From its launch's arguments, or from what `save` wrote.
    pub fn decode(services: Rc<Services>, state: &[u8]) -> Result<Box<dyn Program>, String> {
        let state: State =
            driftline_codec::decode(state).map_err(|it| format!("its state is malformed: {it}"))?;
        super::check_name(&state.service.name)?;
        let (placement, watch) = (Placement::new(state.stream), Watch::default());
        Ok(Box::new(Self { services, state, offer: None, watch, placement, is_resting: false }))
    }

    fn launch(service: &ServiceRef, stream: u64, partner: Partner) -> Launch {
        let state =
            State { service: service.clone(), stream, reading: None, partner, is_exiting: false };
        Launch::offered(COLLECTOR_KIND, format!("stderr of {}", service.name), encode(&state))
    }

    fn step(&mut self, cx: &mut Context) {
        let (Some(offer), state) = (self.offer.clone(), &mut self.state) else { return };
        let offer = &mut *offer.borrow_mut();
        let id = state.service.id;
        if offer.has_ended && offer.is_end_told {
            state.partner.channel().into_iter().for_each(|it| it.send(&ToPartner::Done));
            return self.exit(cx);
        } else if self.watch.denies(cx, &state.service, |it| it.callers.contains(&id)) {
            return self.exit(cx);
        } else if self.is_resting {
            return;
        }
        if let (None, Some(offset), false) = (state.reading, offer.wanted, offer.has_ended) {
            let read = Request::ReadAt { from: STREAM, offset, max: PIECE_BYTES, is_patient: true };
            state.reading = Some((cx.call(read), offset));
        }
        if let Some(channel) = state.partner.channel() {
            channel.pump(cx);
        } else if let (Partner::None, false) = (&state.partner, offer.is_end_told)
            && let Some(roster) = self.services.roster()
        {
            let others = roster.iter().filter(|it| it.id != cx.node().id);
            if let Some(node) = self.placement.choose(others, |it| it.zone == cx.node().zone) {
                state.partner = Partner::Duplicating(cx.call(Request::Duplicate(STREAM)), node);
            }
        }
    }

    fn on_read(&mut self, cx: &mut Context, offset: u64, result: Result<Reply, CallError>) {
        let Some(offer) = self.offer.clone() else { return };
        let offer = &mut *offer.borrow_mut();
        match result {
            Ok(Reply::Data { chunks, .. }) => {
                offer.wanted.take_if(|it| *it == offset);
                offer.piece = Some((offset, chunks.concat().into()));
            }
            Ok(_) => offer.has_ended = true,
            // A worker or the other collector was lost, and a read by offset skips nothing for that.
            Err(CallError::WriterLost | CallError::Skipped | CallError::Forfeited) => {}
            Err(CallError::Lost | CallError::BadDescriptor(_)) => self.exit(cx),
            Err(_) => self.is_resting = true,
        }
    }

    fn on_partner(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let close = |cx: &mut Context, it| _ = cx.call(Request::Close(it));
        let State { service, stream, partner, .. } = &mut self.state;
        match (&mut *partner, result) {
            (&mut Partner::Duplicating(ours, node), Ok(Reply::Opened(copy))) if ours == call => {
                let call = cx.call(Request::SocketPair(Framing::Messages));
                *partner = Partner::Connecting(call, node, copy.descriptor);
            }
            (&mut Partner::Connecting(ours, node, copy), Ok(Reply::Pair(near, far)))
                if ours == call =>
            {
                let launch =
                    Self::launch(service, *stream, Partner::Starter(Channel::new(FIRST_SOCKET)));
                let give = [copy, far.descriptor];
                let spawn = Some((cx.spawn(give.into(), launch, Some(node)), give));
                let mut channel = Channel::new(near.descriptor);
                channel.send(&ToPartner::At(cx.node().id));
                *partner = Partner::Started { channel, node, spawn };
            }
            (&mut Partner::Duplicating(ours, _), _) if ours == call => {
                (*partner, self.is_resting) = (Partner::None, true);
            }
            (&mut Partner::Connecting(ours, _, copy), _) if ours == call => {
                close(cx, copy);
                (*partner, self.is_resting) = (Partner::None, true);
            }
            (Partner::Started { spawn: Some((ours, give)), .. }, Err(_)) if *ours == call => {
                give.iter().for_each(|it| close(cx, *it));
            }
            (_, result) => {
                let Some(channel) = partner.channel().filter(|it| it.awaits(call)) else { return };
                let heard = channel.completed(call, result);
                self.on_heard(cx, heard);
            }
        }
    }

    fn on_heard(&mut self, cx: &mut Context, heard: Heard<ToPartner>) {
        match heard {
            // Two on one node are no better than one, so its starter tries another.
            Heard::Message(ToPartner::At(node)) => {
                if node == cx.node().id && matches!(self.state.partner, Partner::Starter(_)) {
                    self.exit(cx);
                }
            }
            // It goes only when it has seen the end itself, since one that was given up sees a false one.
            Heard::Message(ToPartner::Done) => {
                for mut offer in self.offer.iter().map(|it| it.borrow_mut()) {
                    offer.wanted.get_or_insert(0);
                    offer.is_end_told = true;
                }
            }
            Heard::Sent => {}
            Heard::Later => self.is_resting = true,
            Heard::Ended => match std::mem::replace(&mut self.state.partner, Partner::None) {
                Partner::Started { channel, node, .. } => {
                    self.placement.avoid(node);
                    channel.close(cx);
                }
                Partner::Starter(channel) => channel.close(cx),
                _ => {}
            },
        }
    }

    fn exit(&mut self, cx: &mut Context) {
        if let Partner::Started { channel, .. } | Partner::Starter(channel) =
            std::mem::replace(&mut self.state.partner, Partner::None)
        {
            channel.close(cx);
        }
        (self.offer, self.state.is_exiting) = (None, true);
        cx.call(Request::Exit);
    }
}

impl Program for Collector {
    fn start(&mut self, cx: &mut Context) {
        let State { service, stream, partner, is_exiting: false, .. } = &mut self.state else {
            return;
        };
        let offer = Rc::new(RefCell::new(Offer {
            collector: cx.process(),
            key: Key { owner: cx.user(), name: service.name.clone() },
            service: service.id,
            stream: *stream,
            // That frees nothing, and makes the stream patient.
            wanted: Some(0),
            piece: None,
            has_ended: false,
            is_end_told: false,
        }));
        let all = &mut self.services.collectors.borrow_mut().all;
        all.retain(|it| it.strong_count() > 0);
        all.push(Rc::downgrade(&offer));
        self.offer = Some(offer);
        partner.channel().into_iter().for_each(|it| it.supersede(&ToPartner::At(cx.node().id)));
        cx.set_timer(0, Instant::now());
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.start(cx);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match self.state.reading.take_if(|it| it.0 == call) {
            Some((_, offset)) => self.on_read(cx, offset, result),
            None => self.on_partner(cx, call, result),
        }
        self.step(cx);
    }

    fn ready(&mut self, cx: &mut Context) {
        self.step(cx);
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        cx.set_timer(0, Instant::now() + TICK);
        self.is_resting = false;
        self.step(cx);
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        into.extend(encode(&self.state));
        Ok(())
    }
}

impl Partner {
    fn channel(&mut self) -> Option<&mut Channel> {
        match self {
            Self::Started { channel, .. } | Self::Starter(channel) => Some(channel),
            Self::None | Self::Duplicating(..) | Self::Connecting(..) => None,
        }
    }
}

impl Sink {
    /// Makes a stream, unless it has one that is read.
    pub fn pump(&mut self, cx: &mut Context) {
        let is_rested = self.resting_until.is_none_or(|it| it <= Instant::now());
        if self.open.is_none() && self.making.is_none() && is_rested {
            self.making = Some(cx.call(Request::Pipe));
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        [self.making, self.spawning.map(|it| it.0), self.watching].contains(&Some(call))
    }

    /// `number` is for the stream, if this makes one.
    pub fn completed(
        &mut self,
        cx: &mut Context,
        (service, number): (&ServiceRef, u64),
        call: CallId,
        result: Result<Reply, CallError>,
    ) {
        if let Some((_, reader)) = self.spawning.take_if(|it| it.0 == call) {
            result.is_err().then(|| cx.call(Request::Close(reader)));
        } else if let Ok(Reply::Pair(reader, writer)) = result {
            let (reader, writer) = (reader.descriptor, writer.descriptor);
            let launch = Collector::launch(service, number, Partner::None);
            self.spawning = Some((cx.spawn(vec![reader], launch, None), reader));
            self.watching = Some(cx.call(Request::Wait(vec![(writer, Interest::Broken)])));
            (self.making, self.open) = (None, Some((writer, number)));
        } else {
            self.close(cx);
            (self.making, self.watching) = (None, None);
            self.resting_until = Some(Instant::now() + TICK);
        }
    }

    pub fn close(&mut self, cx: &mut Context) {
        self.open.take().into_iter().for_each(|it| _ = cx.call(Request::Close(it.0)));
    }
}
