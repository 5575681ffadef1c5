//! One of the two equal processes that keep a job. Each moves like any other process.

mod handover;
mod serving;
mod succession;

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, MoveRefusal, ProcessId, Reply, Request};
use driftline_node::control::JobId;
use driftline_node::program::{Context, Pace, Program};
use driftline_node::service::{Channel, Heard};
use driftline_node::{Identity, RosterCache};
use serde::{Deserialize, Serialize};

use self::serving::Reception;
use self::succession::Succession;
use super::Description;
use super::placement::{Separation, further_from};
use super::protocol::{Handover, Whereabouts};
use super::record::{OUTPUTS, Record};
use super::source::{Position, Refused, Source};
use super::usage::{Charge, Usage};

const RETRY: Duration = Duration::from_millis(200);
/// While a stream is stalled, its reads are refused more often than this.
const REFUSED_WITHIN: Duration = Duration::from_secs(2);
const CHUNK_BYTES: u32 = 256 << 10;
/// An output of which nothing is kept may take this much past the quota, so that it can always be read.
const RESERVE_BYTES: u32 = 32 << 10;

/// What the keepers of one node share.
#[derive(Default)]
pub(super) struct Site {
    pub roster: Rc<RosterCache>,
    pub usage: Rc<Usage>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Keeper {
    record: Record,
    sources: Vec<Source>,
    /// How often a keeper of the job has been replaced.
    term: u64,
    /// The listeners that hold the names of the latest terms.
    terms: Vec<Descriptor>,
    role: Role,
    /// The keepers of earlier terms that may still exist.
    replaced: Vec<Whereabouts>,
    is_removed: bool,
    reception: Option<Reception>,
    #[serde(skip)]
    site: Rc<Site>,
    #[serde(skip)]
    charge: Option<Charge>,
    /// A call was refused, so none is made until the timer fires.
    #[serde(skip)]
    is_resting: bool,
    #[serde(skip)]
    has_asked_to_move: bool,
    /// When a read was last refused for want of a verdict, or of a copy in reach.
    #[serde(skip)]
    stalled_at: Option<Instant>,
}

#[derive(Serialize, Deserialize)]
enum Role {
    Alone(Succession),
    Paired(Box<Peer>),
    Exiting,
}

#[derive(Serialize, Deserialize)]
struct Peer {
    whereabouts: Whereabouts,
    socket: Descriptor,
    channel: Channel,
    /// How many commands this keeper has accepted since the two met.
    accepted: u64,
    told: Option<Progress>,
    heard: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
enum ToPeer {
    Progress(Box<Progress>),
    Handover(Handover),
}

/// What each keeper tells the other, whenever it changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    node: Identity,
    positions: Vec<Position>,
    read: [u64; OUTPUTS],
    is_full: bool,
    replaced: Vec<ProcessId>,
    is_removed: bool,
    /// See `Peer::accepted`.
    accepted: u64,
    /// The last such count that it has heard.
    acknowledged: u64,
}

impl Role {
    fn paired(whereabouts: Whereabouts, socket: Descriptor) -> Self {
        let channel = Channel::new(socket);
        let peer = Peer { whereabouts, socket, channel, accepted: 0, told: None, heard: None };
        Self::Paired(peer.into())
    }
}

impl Keeper {
    pub fn first(description: Description) -> Self {
        let numbers = 0..(OUTPUTS + description.stages.len()) as u64;
        let sources = numbers.map(|it| Source::new(Some(Descriptor(it)), Position::default()));
        Self::new(Record::new(description), sources.collect())
    }

    pub fn encode(&self) -> Bytes {
        driftline_codec::encode(self).expect("plain data can be encoded").into()
    }

    pub fn decode(state: &[u8], site: Rc<Site>) -> Result<Box<dyn Program>, String> {
        let is_sound = |it: &Self| {
            it.sources.len() == OUTPUTS + it.record.stages.len()
                && it.record.spools.iter().all(|it| it.is_sound())
        };
        let keeper = driftline_codec::decode(state).ok().filter(is_sound);
        Ok(Box::new(Self { site, ..keeper.ok_or("its state is malformed")? }))
    }

    fn new(record: Record, sources: Vec<Source>) -> Self {
        Self {
            record,
            sources,
            term: 0,
            terms: Vec::new(),
            role: Role::Alone(Succession::new(true)),
            replaced: Vec::new(),
            is_removed: false,
            reception: None,
            site: Rc::default(),
            charge: None,
            is_resting: false,
            has_asked_to_move: false,
            stalled_at: None,
        }
    }

    /// Does whatever is due.
    fn step(&mut self, cx: &mut Context) {
        let is_full = self.is_at_quota(cx);
        if self.is_left_behind() {
            self.part_from_peer(cx);
        }
        self.forget_the_dead();
        match self.role {
            Role::Exiting => {}
            Role::Alone(_) if self.is_removed && self.replaced.is_empty() => self.exit(cx),
            _ if self.is_resting => {}
            Role::Alone(_) => self.seek_peer(cx),
            Role::Paired(_) => {
                self.tell_peer(cx, is_full);
                self.read_sources(cx, is_full);
                self.keep_apart(cx);
                self.serve(cx);
                if self.is_removed {
                    self.exit_if_tombstone_is_needless(cx);
                }
            }
        }
    }

    fn heard(&self) -> Option<&Progress> {
        if let Role::Paired(peer) = &self.role { peer.heard.as_ref() } else { None }
    }

    /// Jobs get half of the user's quota of memory, since a keeper that moves must fit into the target's.
    fn is_at_quota(&mut self, cx: &Context) -> bool {
        let unread = self.record.spools.iter().map(|it| it.unread()).sum();
        let new = || Charge::new(self.site.usage.clone(), cx.user());
        self.charge.get_or_insert_with(new).set(unread) >= cx.memory_quota() / 2
    }

    fn tell_peer(&mut self, cx: &mut Context, is_full: bool) {
        let Role::Paired(peer) = &mut self.role else { return };
        let progress = Progress {
            node: cx.node().clone(),
            positions: self.sources.iter().map(|it| it.position).collect(),
            read: self.record.spools.each_ref().map(|it| it.read),
            is_full,
            replaced: self.replaced.iter().map(|it| it.process).collect(),
            is_removed: self.is_removed,
            accepted: peer.accepted,
            acknowledged: peer.heard.as_ref().map_or(0, |it| it.accepted),
        };
        if peer.channel.is_flushed() && peer.told.as_ref() != Some(&progress) {
            peer.channel.send(&ToPeer::Progress(peer.told.insert(progress).clone().into()));
        }
        peer.channel.pump(cx);
    }

    fn read_sources(&mut self, cx: &mut Context, is_full: bool) {
        let Some(theirs) = self.heard().map(|it| it.positions.clone()) else { return };
        for (index, (source, peer)) in self.sources.iter_mut().zip(theirs).enumerate() {
            source.watch(cx);
            match self.record.spools.get(index).filter(|_| is_full && !source.position.has_ended) {
                None => source.pump(cx, peer, CHUNK_BYTES),
                Some(spool) if spool.unread() == 0 => source.pump(cx, peer, RESERVE_BYTES),
                // Another job of the user's may make room.
                Some(_) => wake_later(cx),
            }
        }
    }

    fn keep_apart(&mut self, cx: &mut Context) {
        let Some(peer) = self.heard().map(|it| &it.node) else { return };
        let separation = Separation::of(cx.node(), peer);
        if separation == Separation::Zones || self.has_asked_to_move {
            return;
        }
        let Some(roster) = self.site.roster.get() else { return wake_later(cx) };
        // If both left for another zone at once, they could meet there.
        let is_its_turn = peer.id <= cx.node().id;
        let avoided = &self.record.description.callers_nodes;
        match further_from(&roster, peer, cx.node(), avoided).filter(|_| is_its_turn) {
            Some(target) => {
                self.has_asked_to_move = true;
                cx.move_to(target);
            }
            None if separation == Separation::None => wake_later(cx),
            None => {}
        }
    }

    fn on_completed(
        &mut self,
        cx: &mut Context,
        call: CallId,
        result: Result<Reply, CallError>,
        passed: &mut [Option<Descriptor>],
    ) -> Result<(), Refused> {
        if let Some(index) = self.sources.iter().position(|it| it.reading == Some(call)) {
            if let Err(CallError::ArbiterUnavailable | CallError::CutOff) = result {
                self.stalled_at = Some(Instant::now());
            }
            self.record.add(index, self.sources[index].completed(cx, result)?);
            return Ok(());
        }
        if let Some(source) = self.sources.iter_mut().find(|it| it.watching == Some(call)) {
            return source.on_watched(result);
        }
        match &mut self.role {
            Role::Paired(peer) if peer.channel.awaits(call) => {
                match peer.channel.completed(call, result) {
                    Heard::Message(ToPeer::Progress(progress)) => self.on_progress(cx, *progress),
                    Heard::Message(ToPeer::Handover(handover)) => self.take_over(handover, passed),
                    Heard::Sent => {}
                    Heard::Later => return Err(Refused),
                    Heard::Ended => self.part_from_peer(cx),
                }
                Ok(())
            }
            Role::Alone(succession) if succession.awaits(call) => self.on_succession(cx, result),
            _ => self.on_reception(cx, call, result, passed),
        }
    }

    fn on_progress(&mut self, cx: &mut Context, progress: Progress) {
        let spools = self.record.spools.iter_mut().zip(progress.read);
        spools.for_each(|(spool, read)| spool.free_before(read));
        if progress.is_removed {
            self.become_tombstone(cx);
        }
        if let Role::Paired(peer) = &mut self.role {
            peer.whereabouts.node.clone_from(&progress.node);
            peer.heard = Some(progress);
        }
    }

    /// Its peer would wait for it for ever. In a new term the winner gets the streams of both.
    fn is_left_behind(&self) -> bool {
        let theirs =
            self.heard().filter(|_| !self.is_removed).into_iter().flat_map(|it| &it.positions);
        let mut both = self.sources.iter().map(|it| it.position).zip(theirs);
        both.any(|(own, theirs)| own.has_ended && own.offset < theirs.offset)
    }

    fn part_from_peer(&mut self, cx: &mut Context) {
        self.reception.iter_mut().for_each(|it| it.turn_all_away(cx));
        if let Role::Paired(peer) =
            std::mem::replace(&mut self.role, Role::Alone(Succession::new(false)))
        {
            peer.channel.close(cx);
            if !peer.heard.is_some_and(|it| it.is_removed) {
                self.replaced.push(peer.whereabouts);
            }
        }
    }

    /// An orderly exit would wait for every command to take its answer.
    fn exit(&mut self, cx: &mut Context) {
        self.role = Role::Exiting;
        cx.abort();
    }

    fn rest(&mut self, cx: &mut Context) {
        self.is_resting = true;
        wake_later(cx);
    }
}

fn write(to: Descriptor, message: &impl Serialize, pass: Vec<Descriptor>) -> Request {
    let data = driftline_codec::encode(message).expect("plain data can be encoded").into();
    Request::Write { to, data, pass, chained: false }
}

fn wake_later(cx: &mut Context) {
    cx.set_timer(0, Instant::now() + RETRY);
}

impl Program for Keeper {
    fn job_id(&self) -> Option<JobId> {
        Some(self.record.description.id)
    }

    fn start(&mut self, cx: &mut Context) {
        self.step(cx);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.step(cx);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let mut passed = match &result {
            Ok(Reply::Data { passed, .. }) => passed.iter().map(|it| Some(it.descriptor)).collect(),
            _ => Vec::new(),
        };
        let outcome = self.on_completed(cx, call, result, &mut passed);
        passed.into_iter().flatten().for_each(|unused| _ = cx.call(Request::Close(unused)));
        match outcome {
            Ok(()) => self.step(cx),
            Err(Refused) => self.rest(cx),
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.is_resting = false;
        self.step(cx);
    }

    fn stayed(&mut self, cx: &mut Context, _: MoveRefusal) {
        self.has_asked_to_move = false;
        self.rest(cx);
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        let here = cx.node();
        let has_choice =
            || self.site.roster.get().is_none_or(|it| further_from(&it, here, here, &[]).is_some());
        if self.heard().is_some_and(|it| it.node.id == here.id) && has_choice() {
            cx.restored(Err("the job's other copy is on that node".to_owned()));
            return Pace::Later;
        }
        Pace::Now
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        driftline_codec::append(self, into).map_err(|error| error.to_string())
    }
}
