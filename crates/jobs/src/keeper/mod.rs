//! One of the two equal processes that keep a job. Each moves like any other process.

mod handover;
mod merging;
mod parting;
mod relaying;
mod serving;
mod succession;
mod term;

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{
    CallError, CallId, Descriptor, MoveRefusal, NodeId, ProcessId, Reply, Request,
};
use driftline_node::control::JobId;
use driftline_node::program::{Context, Pace, Program};
use driftline_node::{Identity, Reachability, RosterCache};
use driftline_service::{Channel, Heard};
use serde::{Deserialize, Serialize};

use self::relaying::Relayed;
use self::serving::Reception;
use self::succession::{Succession, full_name};
use self::term::{Standing, Term};
use super::Description;
use super::placement::Search;
use super::protocol::{Handover, Lead, Whereabouts};
use super::record::{Loan, OUTPUTS, Record};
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
    term: Term,
    role: Role,
    /// The keepers of earlier terms that may still exist.
    replaced: Vec<Whereabouts>,
    is_removed: bool,
    reception: Option<Reception>,
    /// It has to move, and every open node has refused it. See `Program::is_displaced`.
    is_displaced: bool,
    #[serde(skip)]
    site: Rc<Site>,
    #[serde(skip)]
    charge: Option<Charge>,
    /// A call was refused, so none is made until the timer fires.
    #[serde(skip)]
    is_resting: bool,
    #[serde(skip)]
    search: Search,
    #[serde(skip)]
    relayed: Relayed,
    /// A move was refused while its node is being drained, so it looks for a node itself.
    #[serde(skip)]
    was_held_back: bool,
    /// When a read was last refused for want of a verdict, or of a copy in reach.
    #[serde(skip)]
    stalled_at: Option<Instant>,
    /// Of the stages, and of the other copies of their streams.
    reachability: Reachability,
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
    /// How often since the two met this keeper has made a command wait until the other had heard from it.
    checks: u64,
    told: Option<Progress>,
    heard: Option<Progress>,
    /// This keeper's node is stopping, which it has told the other with that check.
    #[serde(skip)]
    farewell: Option<(NodeId, u64)>,
}

#[derive(Serialize, Deserialize)]
enum ToPeer {
    Progress(Box<Progress>),
    Handover(Handover),
    Lead(Lead),
    Loan(Loan),
    StoppedLingering(usize),
}

/// What each keeper tells the other, whenever it changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    node: Identity,
    positions: Vec<Position>,
    is_full: bool,
    replaced: Vec<ProcessId>,
    is_removed: bool,
    /// See `Peer::checks`.
    checks: u64,
    /// The last such count that it has heard.
    acknowledged: u64,
}

impl Peer {
    /// Two nodes that stop together must not each count on the other's copy. So the other keeper has to have heard of
    /// this stop. If its own node is stopping too, only the lower may go, which is the same one for all their jobs.
    fn outlasts_this_node(&self) -> bool {
        self.farewell.zip(self.heard.as_ref()).is_some_and(|((here, check), theirs)| {
            theirs.acknowledged >= check
                && (!theirs.node.duty.is_leaving() || here < theirs.node.id)
        })
    }
}

impl Role {
    fn paired(whereabouts: Whereabouts, socket: Descriptor) -> Self {
        let channel = Channel::new(socket);
        let peer = Peer {
            whereabouts,
            socket,
            channel,
            checks: 0,
            told: None,
            heard: None,
            farewell: None,
        };
        Self::Paired(peer.into())
    }
}

impl Keeper {
    /// A user sends this, so it is only a description, and none of a keeper's state.
    pub fn first(description: &[u8], site: Rc<Site>) -> Result<Box<dyn Program>, String> {
        let description: Description =
            driftline_codec::decode(description).or(Err("its description is malformed"))?;
        let numbers = 0..(OUTPUTS + description.stages.len()) as u64;
        let sources = numbers.map(|it| Source::new(Some(Descriptor(it)), Position::default()));
        Ok(Box::new(Self { site, ..Self::new(Record::new(description), sources.collect()) }))
    }

    fn encode(&self) -> Bytes {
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
            term: Term::default(),
            role: Role::Alone(Succession::new(true)),
            replaced: Vec::new(),
            is_removed: false,
            reception: None,
            site: Rc::default(),
            charge: None,
            is_resting: false,
            is_displaced: false,
            search: Search::default(),
            relayed: Relayed::default(),
            was_held_back: false,
            stalled_at: None,
            reachability: Reachability::default(),
        }
    }

    /// Does whatever is due.
    fn step(&mut self, cx: &mut Context) {
        let is_full = self.is_at_quota(cx);
        if self.is_left_behind() || self.is_superseded(cx) {
            self.part_from_peer(cx);
        }
        self.forget_the_dead(cx);
        match self.role {
            Role::Exiting => {}
            Role::Alone(_) if self.is_removed && self.replaced.is_empty() => self.exit(cx),
            _ if self.is_resting => {}
            Role::Alone(_) => self.seek_peer(cx),
            Role::Paired(_) => {
                self.tell_peer(cx, is_full);
                self.read_sources(cx, is_full);
                self.relay_group_signals(cx);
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

    /// Jobs read up to half of the user's quota of memory, so that the keepers of another node fit in too.
    /// A keeper's state must also stay small enough to move, or it could have no copy on another node.
    fn is_at_quota(&mut self, cx: &Context) -> bool {
        let own = self.charge(cx);
        own >= cx.memory_left_by(self.site.usage.total() - own).min(cx.memory_quota() / 2)
            || self.record.unread() >= driftline_core::STATE_BYTES_MAX as u64 / 2
    }

    /// Returns how much unread output its user's keepers now have on this node.
    fn charge(&mut self, cx: &Context) -> u64 {
        let new = || Charge::new(self.site.usage.clone(), cx.user(), cx.process());
        self.charge.get_or_insert_with(new).set(self.record.unread())
    }

    fn tell_peer(&mut self, cx: &mut Context, is_full: bool) {
        let Role::Paired(peer) = &mut self.role else { return };
        if cx.node().duty.is_leaving() && peer.farewell.is_none() {
            peer.checks = peer.checks.saturating_add(1);
            peer.farewell = Some((cx.node().id, peer.checks));
        }
        let progress = Progress {
            node: cx.node().clone(),
            positions: self.sources.iter().map(|it| it.position).collect(),
            is_full,
            replaced: self.replaced.iter().map(|it| it.process).collect(),
            is_removed: self.is_removed,
            checks: peer.checks,
            acknowledged: peer.heard.as_ref().map_or(0, |it| it.checks),
        };
        if peer.channel.is_flushed() && peer.told.as_ref() != Some(&progress) {
            peer.channel.send(&ToPeer::Progress(peer.told.insert(progress).clone().into()));
        }
        peer.channel.pump(cx);
    }

    fn read_sources(&mut self, cx: &mut Context, is_full: bool) {
        let Some(theirs) = self.heard().map(|it| it.positions.clone()) else { return };
        self.reachability.watch(cx, self.sources.iter().filter_map(|it| it.descriptor));
        for (index, (source, peer)) in self.sources.iter_mut().zip(theirs).enumerate() {
            if source.has_an_offer() && !source.has_looked {
                wake_later(cx);
            }
            source.watch(cx);
            match self.record.spools.get(index).filter(|_| is_full && !source.position.has_ended) {
                None => source.pump(cx, peer, CHUNK_BYTES),
                Some(spool) if spool.unread() == 0 => source.pump(cx, peer, RESERVE_BYTES),
                // Another job of the user's may make room.
                Some(_) => wake_later(cx),
            }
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
        if self.reachability.awaits(call) {
            self.reachability.completed(&result);
            return result.map(drop).or(Err(Refused));
        }
        if let Some(source) = self.sources.iter_mut().find(|it| it.watching == Some(call)) {
            return source.on_watched(cx, result);
        }
        if let Some(outcome) = self.relayed.completed(call, &result) {
            return outcome;
        }
        match &mut self.role {
            Role::Paired(peer) if peer.channel.awaits(call) => {
                match peer.channel.completed(call, result) {
                    Heard::Message(ToPeer::Progress(progress)) => self.on_progress(cx, *progress),
                    Heard::Message(ToPeer::Handover(handover)) => {
                        self.take_over(cx, handover, passed)
                    }
                    Heard::Message(ToPeer::Lead(lead)) => self.catch_up(lead),
                    Heard::Message(ToPeer::Loan(loan)) => _ = self.record.lend(&loan),
                    Heard::Message(ToPeer::StoppedLingering(stage)) => {
                        self.record.on_stopped_lingering(stage)
                    }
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

    fn is_superseded(&mut self, cx: &mut Context) -> bool {
        let (Role::Paired(_), id) = (&self.role, self.record.description.id) else { return false };
        let standing = self.term.check(cx, |cx| full_name(cx, id));
        if let Standing::Unknown = standing {
            wake_later(cx);
        }
        matches!(standing, Standing::Superseded)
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
        if self.is_removed && self.replaced.is_empty() {
            self.term.remove_record(cx, &full_name(cx, self.record.description.id));
        }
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

    fn missed_nodes(&self) -> Vec<(NodeId, String)> {
        let may_have_more = self.wants().iter().any(Option::is_some);
        let may_have_won = matches!(self.role, Role::Alone(_));
        let awaited =
            self.replaced.iter().filter(|_| may_have_more || may_have_won || self.is_removed);
        let lingering = self.record.stages.iter().filter(|it| it.lingers && !self.is_removed);
        let lingering = lingering.filter_map(|it| it.run.zip(it.node.clone()));
        awaited.map(|it| (it.node.id, it.node.name.clone())).chain(lingering).collect()
    }

    fn may_have_unread_input(&self) -> bool {
        let has_a_copy_elsewhere = matches!(&self.role, Role::Paired(peer)
            if peer.outlasts_this_node() && !self.site.usage.has(peer.whereabouts.process));
        self.record.unread() > 0 && !has_a_copy_elsewhere
    }

    fn is_displaced(&self) -> bool {
        self.is_displaced
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.is_displaced = false;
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
        self.sources.iter_mut().for_each(|it| it.has_looked = false);
        self.step(cx);
    }

    /// The roster has changed, or the register has answered.
    fn ready(&mut self, cx: &mut Context) {
        self.search.paused_until = None;
        self.step(cx);
    }

    fn not_moved(&mut self, cx: &mut Context) {
        self.was_held_back = true;
        wake_later(cx);
    }

    fn stayed(&mut self, cx: &mut Context, why: MoveRefusal) {
        self.search.on_refused(&why);
        cx.set_timer(0, Instant::now());
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        let checked = self.check_arrival(cx);
        cx.restored(checked);
        Pace::Later
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        driftline_codec::append(self, into).map_err(|error| error.to_string())
    }
}
