//! One of the two equal processes that keep a job. Each moves like any other process.

mod serving;
mod succession;

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, MoveRefusal, Reply};
use driftline_node::control::JobId;
use driftline_node::program::{Context, Pace, Program};
use driftline_node::service::{Channel, Heard};
use driftline_node::{Identity, RosterCache};
use serde::{Deserialize, Serialize};

use self::serving::Reception;
use self::succession::Succession;
use super::Description;
use super::placement::{Separation, further_from};
use super::protocol::Loss;
use super::record::{OUTPUTS, Record};
use super::source::{Position, Refused, Source};
use super::usage::{Charge, Usage};

const RETRY: Duration = Duration::from_millis(200);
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
    is_condemned: bool,
    /// Its first client is a rival that takes over. It lets no read begin, and exits when that one has closed.
    is_giving_way: bool,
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
}

#[derive(Serialize, Deserialize)]
enum Role {
    Alone(Succession),
    Paired(Box<Peer>),
    Exiting,
}

#[derive(Serialize, Deserialize)]
struct Peer {
    channel: Channel,
    told: Option<Progress>,
    heard: Option<Progress>,
}

/// What each keeper tells the other, whenever it changes.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    node: Identity,
    positions: Vec<Position>,
    read: [u64; OUTPUTS],
    is_full: bool,
    is_condemned: bool,
}

impl Role {
    fn paired(socket: Descriptor) -> Self {
        Self::Paired(Peer { channel: Channel::new(socket), told: None, heard: None }.into())
    }
}

impl Keeper {
    pub fn first(description: Description) -> Self {
        let numbers = 0..(OUTPUTS + description.stages.len()) as u64;
        let sources = numbers.map(|it| Source::new(Some(Descriptor(it)), Position::default()));
        Self::new(Record::new(description), sources.collect())
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("plain data can be encoded").into()
    }

    pub fn decode(state: &[u8], site: Rc<Site>) -> Result<Box<dyn Program>, String> {
        let is_sound = |it: &Self| {
            it.sources.len() == OUTPUTS + it.record.stages.len()
                && it.record.spools.iter().all(|it| it.is_sound())
        };
        let keeper = postcard::from_bytes(state).ok().filter(is_sound);
        Ok(Box::new(Self { site, ..keeper.ok_or("its state is malformed")? }))
    }

    fn new(record: Record, sources: Vec<Source>) -> Self {
        Self {
            record,
            sources,
            term: 0,
            terms: Vec::new(),
            role: Role::Alone(Succession::new(true)),
            is_condemned: false,
            is_giving_way: false,
            reception: None,
            site: Rc::default(),
            charge: None,
            is_resting: false,
            has_asked_to_move: false,
        }
    }

    /// Does whatever is due.
    fn step(&mut self, cx: &mut Context) {
        let is_full = self.is_at_quota(cx);
        match self.role {
            Role::Exiting => {}
            Role::Alone(_) if self.is_condemned || self.is_giving_way => self.exit(cx),
            _ if self.is_resting => {}
            Role::Alone(_) => self.seek_peer(cx),
            Role::Paired(_) => {
                if !self.is_giving_way {
                    self.tell_peer(cx, is_full);
                    self.read_sources(cx, is_full);
                    self.keep_apart(cx);
                }
                self.reception.iter_mut().for_each(|it| it.pump(cx));
            }
        }
    }

    fn heard(&self) -> Option<&Progress> {
        if let Role::Paired(peer) = &self.role { peer.heard.as_ref() } else { None }
    }

    fn loss(&self) -> Option<Loss> {
        let first = self.sources.iter().position(|it| it.position.is_lost)?;
        Some(*[Loss::Stdout, Loss::Stderr].get(first).unwrap_or(&Loss::Reports))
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
            is_condemned: self.is_condemned,
        };
        if peer.channel.is_flushed() && peer.told.as_ref() != Some(&progress) {
            peer.channel.send(peer.told.insert(progress));
        }
        peer.channel.pump(cx);
    }

    fn read_sources(&mut self, cx: &mut Context, is_full: bool) {
        let Some(theirs) = self.heard().map(|it| it.positions.clone()) else { return };
        // A rival may still have every stream. So a read may free only bytes that a command has had.
        let is_salvaging =
            self.loss().is_some() && self.sources[OUTPUTS..].iter().all(|it| it.position.has_ended);
        for (index, (source, peer)) in self.sources.iter_mut().zip(theirs).enumerate() {
            if is_salvaging && self.record.spools.get(index).is_some_and(|it| it.unread() > 0) {
                continue;
            }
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
        match further_from(&roster, peer, cx.node()).filter(|_| is_its_turn) {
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
    ) -> Result<(), Refused> {
        if let Some(index) = self.sources.iter().position(|it| it.reading == Some(call)) {
            self.record.add(index, self.sources[index].completed(cx, result)?);
            return Ok(());
        }
        match &mut self.role {
            Role::Paired(peer) if peer.channel.awaits(call) => {
                match peer.channel.completed::<Progress>(call, result) {
                    Heard::Message(progress) => {
                        let spools = self.record.spools.iter_mut().zip(progress.read);
                        spools.for_each(|(spool, read)| spool.free_before(read));
                        let is_left_behind =
                            self.sources.iter().zip(&progress.positions).any(|(own, theirs)| {
                                own.position.has_ended && own.position.offset < theirs.offset
                            });
                        self.is_condemned |= progress.is_condemned;
                        peer.heard = Some(progress);
                        if is_left_behind {
                            self.exit(cx);
                        }
                    }
                    Heard::Sent => {}
                    Heard::Later => return Err(Refused),
                    Heard::Ended => self.on_peer_lost(cx),
                }
                Ok(())
            }
            Role::Alone(succession) if succession.awaits(call) => self.on_succession(cx, result),
            _ => self.on_reception(cx, call, result),
        }
    }

    fn on_peer_lost(&mut self, cx: &mut Context) {
        self.reception.iter_mut().for_each(|it| it.turn_all_away(cx));
        if let Role::Paired(peer) =
            std::mem::replace(&mut self.role, Role::Alone(Succession::new(false)))
        {
            peer.channel.close(cx);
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
        match self.on_completed(cx, call, result) {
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
            || self.site.roster.get().is_none_or(|it| further_from(&it, here, here).is_some());
        if self.heard().is_some_and(|it| it.node.id == here.id) && has_choice() {
            cx.restored(Err("the job's other copy is on that node".to_owned()));
            return Pace::Later;
        }
        Pace::Now
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        postcard::to_io(self, into).map(drop).map_err(|error| error.to_string())
    }
}
