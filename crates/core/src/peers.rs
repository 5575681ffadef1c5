//! Signs of life, and the sessions that they vouch for.
//!
//! A sign vouches for every attachment between two nodes at once, so the cost follows the number of
//! peers and not of streams. That is sound only while both nodes agree on what is attached. So a node
//! that may have missed or dropped a frame starts a new *session*, every sign names the sender's
//! session, and seeing it change is as good as seeing the link break.

use std::time::Duration;

use crate::condition::{BEHIND_FOR, Condition};
use crate::driver::Effect;
use crate::id::{NodeId, Table};
use crate::limits::*;
use crate::time::{Skew, Time};
use crate::wire::{Frame, Message, Pace, Seeking, Sign};

const WATCH: Duration = ms(1_600);
/// A peer that asked for signs gets them for this long after it was last heard.
const COURTESY: Duration = ms(3_000);
/// A sign this late has probably been lost. Asking for another keeps one lost datagram from
/// growing into a suspicion, and so into a new mirror.
const OVERDUE: Duration = ms(1_150);
/// When many signs are late at once, the nodes are more likely short of CPU than the datagrams lost.
/// A frame costs far more than a datagram, so chasing them all would deepen the shortage.
const CHASES_PER_TICK_MAX: usize = 4;
/// More might overflow a receiver's buffer, and cost it the signs of others.
const SEEKINGS_PER_TICK_MAX: usize = 256;
const PROBE_PERIOD: Duration = ms(100);
/// A node that is slow gets suspected by all its peers. At the full rate, their probes would cost it
/// ten times as much as the signs that it could barely afford.
const STRAINED_PROBE_PERIOD: Duration = SIGN_PERIOD;
/// A live node answers sooner than this after its link broke.
const SUSPECT_BROKEN: Duration = ms(250);
const ECHO_AGE_MAX: Duration = ms(1_200);
const LINK_IDLE_MAX: Duration = ms(60_000);
/// Lets the estimate of a peer's clock follow one that runs slow.
const DRIFT_PER_SIGN: Duration = ms(1);

#[derive(Default)]
pub(crate) struct Peers {
    peers: Table<NodeId, Peer>,
    sessions: u64,
    own: Condition,
    /// Sent since the last tick.
    seekings: usize,
}

struct Peer {
    session: u64,
    /// When this session's first frame was sent.
    greeted: Option<Time>,
    their_session: Option<u64>,
    /// The link has delivered the first frame of `their_session`.
    link_current: bool,
    their_stamp: Option<Time>,
    stamp_came: Time,
    their_pace: Pace,
    /// When it last said that it was behind.
    they_were_behind: Time,
    /// What its latest sign said.
    is_strained: bool,
    skew: Option<Skew>,
    /// The first sample of `skew` may have sat out a pause this long, and no round trip says better.
    clock_doubt: Duration,
    heard: Time,
    in_touch: Time,
    signalled: Time,
    /// When it was last asked, over the link, for a sign that was overdue.
    chased: Time,
    used: Time,
    /// When the link last delivered a frame.
    delivered: Time,
    watched_since: Time,
    watched_until: Time,
    keen_until: Time,
    broke: Option<Time>,
    /// When a proof last came after a long time without one.
    recovered: Time,
    suspected: bool,
}

/// What a tick found.
#[derive(Default)]
pub(crate) struct Findings {
    pub newly_suspected: usize,
    pub revived: usize,
    pub any_suspected: bool,
    pub dropped: Vec<NodeId>,
}

impl Peers {
    pub fn len(&self) -> usize {
        self.peers.len()
    }

    pub fn in_touch(&self, node: NodeId) -> Time {
        self.peers.get(&node).map_or(Time::LONG_AGO, |peer| peer.in_touch)
    }

    pub fn is_in_touch_with_any(&self, since: Time) -> bool {
        self.peers.values().any(|peer| peer.in_touch >= since)
    }

    /// When the countdown starts for a seat whose link has been reset. Just after a long cut its
    /// reference may have left or given up, and the fresh proof must not grant it a whole new deadline.
    pub fn countdown_after_reset(&self, now: Time, node: NodeId) -> Time {
        let recovered = self.peers.get(&node).map_or(Time::LONG_AGO, |peer| peer.recovered);
        if now.since(recovered) < SUSPECT_UNHEARD {
            now - (DEADLINE - SUSPECT_UNHEARD)
        } else {
            now
        }
    }

    pub fn note_behind(&mut self, now: Time) {
        self.own.behind = Some(now);
    }

    pub fn note_tick(&mut self, now: Time, due: Time) {
        self.own.note_tick(now, due);
    }

    /// This node is short of CPU.
    pub fn is_strained(&self, now: Time) -> bool {
        self.own.is_strained(now)
    }

    /// One of the two nodes is behind on its links, or short of CPU.
    pub fn is_congested(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            let behind = self.own.is_behind(now) || now.since(peer.they_were_behind) < BEHIND_FOR;
            behind || self.own.is_strained(now) || peer.is_strained
        })
    }

    pub fn skew(&self, node: NodeId) -> Skew {
        self.peers.get(&node).and_then(|peer| peer.skew).unwrap_or_default()
    }

    /// By how much `skew` may make the times of `node` too late.
    pub fn clock_doubt(&self, node: NodeId) -> Duration {
        self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.clock_doubt)
    }

    /// Takes a time that `node` has put in a frame, after `asked`, as a bound on its clock.
    pub fn note_stamp(&mut self, now: Time, node: NodeId, stamp: Time, asked: Time) {
        if let Some(peer) = self.peers.get_mut(&node) {
            peer.skew = peer.skew.map(|skew| Skew::between(stamp, now).min(skew));
            peer.clock_doubt = peer.clock_doubt.min(now.since(asked));
        }
    }

    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.suspected)
    }

    /// Its link broke, and it has not answered since, as when its daemon has been killed.
    pub fn has_hung_up(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.suspected && peer.broke.is_some())
    }

    /// The link broke, and nothing has been proven since.
    pub fn is_broken(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.broke.is_some())
    }

    /// The link is up, and both directions worked at `since` or later.
    pub fn is_linked(&self, node: NodeId, since: Time) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.link_current && peer.in_touch >= since)
    }

    pub fn watch(&mut self, now: Time, node: NodeId, keen: bool) {
        let peer = self.entry(now, node);
        if peer.watched_until < now {
            peer.watched_since = now;
        }
        peer.watched_until = now + WATCH;
        if keen {
            peer.keen_until = now + WATCH;
        }
    }

    /// Opens the session, if this is its first frame.
    pub fn before_frame(&mut self, now: Time, to: NodeId, out: &mut Vec<Effect>) {
        let mut post = Post { now, own: self.own, out };
        let peer = self.entry(now, to);
        peer.used = now;
        if peer.greeted.is_none() {
            peer.sign_on_link(to, false, &mut post);
        }
    }

    pub fn probe(&mut self, now: Time, to: NodeId, out: &mut Vec<Effect>) {
        let mut post = Post { now, own: self.own, out };
        self.entry(now, to).sign_on_link(to, true, &mut post);
    }

    pub fn tell_seeking(&mut self, now: Time, to: NodeId, seeking: Seeking, out: &mut Vec<Effect>) {
        if let Some(peer) = self.peers.get(&to).filter(|_| self.seekings < SEEKINGS_PER_TICK_MAX) {
            self.seekings += 1;
            let sign = peer.sign(false, &Post { now, own: self.own, out });
            out.push(Effect::Signal { to, sign: Sign { seeking: Some(seeking), ..sign } });
        }
    }

    pub fn chase(&mut self, now: Time, to: NodeId, out: &mut Vec<Effect>) {
        let mut post = Post { now, own: self.own, out };
        let peer = self.entry(now, to);
        if now.since(peer.chased) >= PROBE_PERIOD {
            peer.chased = now;
            peer.sign_on_link(to, true, &mut post);
        }
    }

    /// False for a frame of a session that its sender has since given up: to act on it could
    /// revive an attachment that only this side believes in.
    pub fn admit_frame(&mut self, now: Time, from: NodeId) -> bool {
        self.peers.get_mut(&from).is_some_and(|peer| {
            (peer.used, peer.delivered) = (now, now);
            peer.link_current
        })
    }

    /// Returns whether the peer has started a new session.
    pub fn on_sign(
        &mut self,
        now: Time,
        from: NodeId,
        sign: Sign,
        on_link: bool,
        delay: Duration,
        out: &mut Vec<Effect>,
    ) -> bool {
        if !on_link && sign.pace == Pace::Never && !self.peers.contains_key(&from) {
            return false;
        }
        let mut post = Post { now, own: self.own, out };
        let peer = self.entry(now, from);
        if peer.their_session > Some(sign.session) {
            return false;
        }
        let previous = peer.their_session.replace(sign.session);
        let changed = previous.is_some_and(|previous| previous != sign.session);
        peer.link_current = on_link || (peer.link_current && !changed);
        // A greeting may have waited for the dial, and then says little about the peer's clock.
        let first = peer.skew.is_none();
        if first {
            peer.clock_doubt = delay;
        }
        peer.hear(now, sign);
        if on_link && (sign.probe || first || peer.greeted.is_none()) {
            peer.sign_on_link(from, first || !peer.clock_doubt.is_zero() && !sign.probe, &mut post);
        } else if sign.probe && peer.signalled < now {
            peer.signal(from, &mut post);
        }
        changed
    }

    /// Returns when to look at the peer again, if it matters.
    pub fn on_link_reset(
        &mut self,
        now: Time,
        node: NodeId,
        out: &mut Vec<Effect>,
    ) -> Option<Time> {
        self.sessions += 1;
        let peer = self.peers.get_mut(&node)?;
        peer.session = self.sessions;
        peer.greeted = None;
        peer.their_session = None;
        peer.link_current = false;
        if peer.watched_until < now {
            return None;
        }
        peer.sign_on_link(node, true, &mut Post { now, own: self.own, out });
        Some(*peer.broke.get_or_insert(now) + SUSPECT_BROKEN)
    }

    /// Ends the session if the peer's signs arrive and its frames do not. Those signs would go on
    /// vouching, at both ends, for references that have given up. Returns whether it did.
    pub fn drop_if_link_dead(&mut self, now: Time, node: NodeId, out: &mut Vec<Effect>) -> bool {
        let dead =
            |peer: &&mut Peer| !peer.suspected && now.since(peer.delivered) >= SUSPECT_UNHEARD;
        let Some(peer) = self.peers.get_mut(&node).filter(dead) else { return false };
        peer.delivered = now;
        out.push(Effect::Disconnect(node));
        self.on_link_reset(now, node, out);
        true
    }

    pub fn tick(
        &mut self,
        now: Time,
        beat: bool,
        may_suspect: bool,
        out: &mut Vec<Effect>,
    ) -> Findings {
        let mut findings = Findings::default();
        let mut chases = 0;
        self.seekings = 0;
        let mut post = Post { now, own: self.own, out };
        let we_are_strained = self.own.is_strained(now);
        // A sign goes on the beat that is nearest to its time. After a late one, the next may be late too.
        let until_next_beat = BEAT + self.own.lateness;
        for (&node, peer) in &mut self.peers {
            let strained = we_are_strained || peer.is_strained;
            let silent = peer.is_silent(now);
            if silent && !peer.suspected && may_suspect {
                peer.suspected = true;
                findings.newly_suspected += 1;
            } else if !silent && peer.suspected && peer.watched_until >= now {
                peer.suspected = false;
                findings.revived += 1;
                post.out.push(Effect::Revived(node));
            }
            findings.any_suspected |= silent;
            if !silent && !strained && chases < CHASES_PER_TICK_MAX && peer.is_overdue(now) {
                chases += 1;
                peer.chased = now;
                peer.sign_on_link(node, true, &mut post);
            }
            let probe_period = if strained { STRAINED_PROBE_PERIOD } else { PROBE_PERIOD };
            let waited = now.since(peer.signalled) + until_next_beat / 2;
            let due = peer.period(now).is_some_and(|period| waited >= period);
            if (beat && due) || (silent && now.since(peer.signalled) >= probe_period) {
                peer.signal(node, &mut post);
            }
            if peer.is_done_with(now) {
                findings.dropped.push(node);
            }
        }
        for &node in &findings.dropped {
            self.peers.swap_remove(&node);
            out.push(Effect::Disconnect(node));
        }
        findings
    }

    fn entry(&mut self, now: Time, node: NodeId) -> &mut Peer {
        self.peers.entry(node).or_insert_with(|| {
            self.sessions += 1;
            Peer::new(now, self.sessions)
        })
    }
}

/// What it takes to send a sign.
struct Post<'a> {
    now: Time,
    own: Condition,
    out: &'a mut Vec<Effect>,
}

impl Peer {
    fn new(now: Time, session: u64) -> Self {
        Self {
            session,
            greeted: None,
            their_session: None,
            link_current: false,
            their_stamp: None,
            stamp_came: Time::LONG_AGO,
            their_pace: Pace::Never,
            they_were_behind: Time::LONG_AGO,
            is_strained: false,
            skew: None,
            clock_doubt: Duration::ZERO,
            heard: Time::LONG_AGO,
            in_touch: Time::LONG_AGO,
            signalled: Time::LONG_AGO,
            chased: Time::LONG_AGO,
            used: now,
            delivered: now,
            watched_since: now,
            watched_until: Time::LONG_AGO,
            keen_until: Time::LONG_AGO,
            broke: None,
            recovered: Time::LONG_AGO,
            suspected: false,
        }
    }

    fn hear(&mut self, now: Time, sign: Sign) {
        // The least delayed sign gives the best estimate of the peer's clock.
        let sample = Skew::between(sign.stamp, now);
        let skew = self.skew.map_or(sample, |skew| skew.plus(DRIFT_PER_SIGN).min(sample));
        self.skew = Some(skew);
        if self.their_stamp <= Some(sign.stamp) {
            (self.their_stamp, self.stamp_came) = (Some(sign.stamp), now);
            (self.their_pace, self.is_strained) = (sign.pace, sign.strained);
            if sign.behind {
                self.they_were_behind = now;
            }
            self.heard = self.heard.max(skew.apply(sign.stamp));
        }
        if let Some(echo) = sign.echo {
            self.clock_doubt = self.clock_doubt.min(now.since(echo));
            if self.suspected && echo.since(self.in_touch) >= SUSPECT_UNPROVEN {
                self.recovered = now;
            }
            self.in_touch = self.in_touch.max(echo.min(now));
            self.broke = self.broke.filter(|&broke| self.in_touch < broke);
        }
        if self.watched_until < now && now.since(self.in_touch) < SUSPECT_UNHEARD {
            self.suspected = false;
        }
    }

    fn is_silent(&self, now: Time) -> bool {
        // A peer under suspicion gets no fresh benefit of the doubt from being watched anew.
        let grace = if self.suspected { Time::LONG_AGO } else { self.watched_since };
        self.watched_until >= now
            && (now.since(self.heard.max(grace)) >= SUSPECT_UNHEARD
                || now.since(self.in_touch.max(grace)) >= SUSPECT_UNPROVEN
                || self.broke.is_some_and(|broke| now.since(broke) >= SUSPECT_BROKEN))
    }

    fn is_overdue(&self, now: Time) -> bool {
        let awaited = |last: Time| now.since(last.max(self.watched_since).max(self.chased));
        // Signs may come, and still prove nothing, if this node's own are being lost.
        self.watched_until >= now
            && (awaited(self.heard) >= OVERDUE || awaited(self.in_touch) > PROOF_AGE_MAX)
    }

    fn is_done_with(&self, now: Time) -> bool {
        let unanswered =
            !self.link_current && self.greeted.is_some_and(|sent| now.since(sent) > DEADLINE);
        let idle = self.period(now).is_none() && now.since(self.used) > LINK_IDLE_MAX;
        let given_up = self.suspected && now.since(self.watched_until) > SIGN_PERIOD;
        self.watched_until < now && (unanswered || idle || given_up)
    }

    fn pace(&self, now: Time) -> Pace {
        match (self.keen_until >= now, self.watched_until >= now) {
            (true, _) => Pace::Keen,
            (false, true) => Pace::Calm,
            (false, false) => Pace::Never,
        }
    }

    fn period(&self, now: Time) -> Option<Duration> {
        let theirs = if now.since(self.heard) < COURTESY { self.their_pace } else { Pace::Never };
        match self.pace(now).max(theirs) {
            Pace::Never => None,
            Pace::Calm => Some(SIGN_PERIOD),
            Pace::Keen => Some(BEAT),
        }
    }

    fn sign(&self, probe: bool, &Post { now, own, .. }: &Post) -> Sign {
        Sign {
            session: self.session,
            stamp: now,
            // An old echo would pass two one-way cuts in a row off as a link that had worked.
            echo: self.their_stamp.filter(|_| now.since(self.stamp_came) < ECHO_AGE_MAX),
            pace: self.pace(now),
            probe,
            behind: own.is_behind(now),
            strained: own.is_strained(now),
            seeking: None,
        }
    }

    fn signal(&mut self, to: NodeId, post: &mut Post) {
        self.signalled = post.now;
        let sign = self.sign(self.is_silent(post.now), post);
        post.out.push(Effect::Signal { to, sign });
    }

    fn sign_on_link(&mut self, to: NodeId, probe: bool, post: &mut Post) {
        self.greeted.get_or_insert(post.now);
        self.used = post.now;
        let frame = Frame(Message::Sign(self.sign(probe, post)));
        post.out.push(Effect::Send { to, frame });
    }
}
