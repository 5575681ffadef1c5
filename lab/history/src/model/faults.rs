//! Which faults were in force when, and what they did to each node.
//!
//! A real fault takes time to strike and to heal. So it excuses for as long as it *may* have been in
//! force, and obliges only for as long as it *surely* was.
//!
//! Every question here is about a named node. None lists the faults of a stretch of time, since a
//! fault elsewhere excuses nothing, and a large run has too many to go through for each call.

use std::sync::OnceLock;

use rustc_hash::FxHashMap;

use super::strike::Strike;
use crate::event::{Fault, Nodes};
use crate::id::{Nanos, Node};
use crate::span::{MILLISECOND, NEVER, Span, Spans, span};

/// A pause or a cut that is shorter than this excuses no loss. Under a longer `give-up` it still excuses
/// refusals and reports, and a loss takes as much more.
pub const SHORT_FAULT: Nanos = 1_500 * MILLISECOND;
/// The `give-up` of a history that names none.
const GIVE_UP_DEFAULT: Nanos = 4_400 * MILLISECOND;

/// How long the arbiter's members take to do without one of them, and its clients to follow.
const ELECTION: Nanos = 3_000 * MILLISECOND;
/// A silence of the arbiter or of a member that is shorter than this starts no election.
const BLINK: Nanos = 100 * MILLISECOND;

/// The least size that a path has been seen to need in order to pass a bid, with all that wraps it.
const BID_ROOM: u32 = 1_000;

/// How long a change of the roster takes to get round.
const ROSTER_NEWS: Nanos = 1_000 * MILLISECOND;

#[derive(Default)]
pub struct Faults {
    all: Vec<Strike>,
    unhealed: FxHashMap<u32, usize>,
    /// Every node that the history mentions. The cluster may have more.
    nodes: FxHashMap<Node, OfNode>,
    /// The strikes that list no victims, such as an outage of the whole arbiter.
    unlisted: Vec<usize>,
    arbiter: Vec<Node>,
    data_cuts: Vec<usize>,
    grace: Nanos,
}

#[derive(Default)]
struct OfNode {
    /// The strikes that list it.
    strikes: Vec<usize>,
    crashes: Vec<usize>,
    zone: Option<u32>,
    overloads: Vec<Span>,
    /// These cover the whole history, and are worked out when first asked for.
    strained: OnceLock<Spans>,
    alone: OnceLock<Spans>,
    arbiter_out: OnceLock<Spans>,
    arbiter_shaken: OnceLock<Spans>,
    not_in_roster: OnceLock<Spans>,
}

static NO_SPANS: Spans = Spans::NONE;

/// Building.
impl Faults {
    pub fn note_node(&mut self, node: Node) {
        if node != Node::OUTSIDE {
            self.nodes.entry(node).or_default();
        }
    }

    pub fn strike(&mut self, id: u32, fault: Fault, began: Nanos, at: Nanos) {
        let (row, strike) = (self.all.len(), Strike::new(fault, began, at));
        strike.mentioned().for_each(|node| self.note_node(node));
        let listed = strike.listed();
        for node in &listed {
            self.nodes.get_mut(node).into_iter().for_each(|it| it.strikes.push(row));
        }
        if let Fault::Crash(node) = strike.fault {
            self.nodes.get_mut(&node).into_iter().for_each(|it| it.crashes.push(row));
        }
        if listed.is_empty() {
            self.unlisted.push(row);
        }
        self.data_cuts.extend(matches!(strike.fault, Fault::DataCut { .. }).then_some(row));
        self.unhealed.insert(id, row);
        self.all.push(strike);
    }

    /// False if no such fault is in force.
    pub fn heal(&mut self, id: u32, began: Nanos, at: Nanos) -> bool {
        let Some(row) = self.unhealed.remove(&id) else { return false };
        self.all[row].maybe.to = at;
        self.all[row].surely.to = began.min(at);
        true
    }

    pub fn add_overload(&mut self, node: Node, during: Span) {
        self.note_node(node);
        let Some(OfNode { overloads, .. }) = self.nodes.get_mut(&node) else { return };
        match overloads.last_mut() {
            Some(last) if last.meets(during) => *last = span(last.from.min(during.from), during.to),
            _ => overloads.push(during),
        }
    }

    pub fn set_give_up(&mut self, give_up: Nanos) {
        self.grace = give_up.min(NEVER / 16).saturating_sub(GIVE_UP_DEFAULT);
    }

    pub fn add_arbiter_member(&mut self, node: Node) {
        self.note_node(node);
        self.arbiter.push(node);
    }

    pub fn set_zone(&mut self, node: Node, zone: u32) {
        self.note_node(node);
        self.nodes.get_mut(&node).into_iter().for_each(|it| it.zone = Some(zone));
    }
}

/// What struck one node, or two.
impl Faults {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// How much later than by default the cluster gives a silent node up.
    pub fn grace(&self) -> Nanos {
        self.grace
    }

    pub fn has_data_cuts(&self) -> bool {
        !self.data_cuts.is_empty()
    }

    /// When the first of those began that may be in force `at` that time.
    pub fn oldest_data_cut(&self, at: Nanos) -> Option<Nanos> {
        let mut cuts = self.data_cuts.iter().map(|&row| self.all[row].maybe);
        cuts.find(|cut| cut.meets(Span::at(at))).map(|cut| cut.from.min(at))
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + Clone + '_ {
        self.nodes.keys().copied()
    }

    /// The strikes of `window` that list `node`, or list nobody. A cut between the node and a listed
    /// victim is among the victim's. A crashed node counts until it restarts.
    pub fn of(&self, node: Node, window: Span) -> impl Iterator<Item = &Strike> + Clone {
        let listed = self.nodes.get(&node).into_iter().flat_map(|it| &it.strikes);
        let strikes = listed.chain(&self.unlisted).map(|&row| &self.all[row]);
        strikes.filter(move |strike| strike.maybe.meets(window))
    }

    /// The first crash of `node` that can have hit what was there at `since`.
    pub fn crash(&self, node: Node, since: Nanos) -> Option<&Strike> {
        let crashes = &self.nodes.get(&node)?.crashes;
        let earlier = crashes.partition_point(|&row| self.all[row].surely.from <= since);
        crashes.get(earlier).map(|&row| &self.all[row])
    }

    pub fn pauses(&self, node: Node, window: Span) -> impl Iterator<Item = &Strike> {
        self.of(node, window).filter(|strike| matches!(strike.fault, Fault::Pause(_)))
    }

    /// The cuts of the direct path between the two, in either direction. One may come twice.
    pub fn cuts(&self, a: Node, b: Node, window: Span) -> impl Iterator<Item = &Strike> {
        self.of(a, window).chain(self.of(b, window)).filter(move |cut| cut.cuts(a, b))
    }

    /// Whether this cordon or this drained state of `node` may have held during `window`.
    pub fn has_maintenance(&self, node: Node, kind: fn(Node) -> Fault, window: Span) -> bool {
        self.of(node, window).any(|strike| strike.fault == kind(node))
    }

    /// When `node` was overloaded, or its links were slow or lossy.
    pub fn strained(&self, node: Node) -> &Spans {
        self.cached(
            node,
            |it| &it.strained,
            |it| {
                let imposed = self.of(node, Span::ALWAYS).filter(|strike| strike.strains(node));
                imposed.map(|strike| strike.maybe).chain(it.overloads.iter().copied()).collect()
            },
        )
    }

    /// Whether the two are crashes that the loss of one zone brought together, in a cluster that
    /// had another zone to keep a copy in, and nothing else to contend with since `calm_from`.
    pub fn are_one_zones_loss(&self, first: &Strike, second: &Strike, calm_from: Nanos) -> bool {
        let zone = |strike: &Strike| match strike.fault {
            Fault::Crash(node) => self.nodes.get(&node)?.zone,
            _ => None,
        };
        let Some(lost) = zone(first).filter(|&it| Some(it) == zone(second)) else { return false };
        let began = first.maybe.from.min(second.maybe.from);
        let is_other = |strike: &Strike| {
            strike.maybe.meets(span(calm_from, began))
                && (zone(strike) != Some(lost) || strike.maybe.from + SHORT_FAULT < began)
        };
        self.nodes.values().any(|it| it.zone.is_some_and(|zone| zone != lost))
            && !self.all.iter().any(is_other)
    }

    fn cached(
        &self,
        node: Node,
        cell: fn(&OfNode) -> &OnceLock<Spans>,
        make: impl FnOnce(&OfNode) -> Spans,
    ) -> &Spans {
        self.nodes.get(&node).map_or(&NO_SPANS, |it| cell(it).get_or_init(|| make(it)))
    }
}

/// The arbiter, and the roster that it keeps.
impl Faults {
    /// When `node` may have had no other node at all to turn to.
    pub fn alone(&self, node: Node) -> &Spans {
        self.cached(
            node,
            |it| &it.alone,
            |_| {
                let others = self.nodes().filter(|&other| other != node);
                let mut alone =
                    if self.nodes.len() > 1 { Spans::of(Span::ALWAYS) } else { Spans::NONE };
                for other in others {
                    let cuts = self.cuts(node, other, Span::ALWAYS).map(|cut| cut.maybe).collect();
                    alone = alone.and(&self.of_no_use(other, node).or(&cuts));
                    if alone.is_empty() {
                        break;
                    }
                }
                let isolating = self.of(node, Span::ALWAYS).filter(|cut| cut.isolates(node));
                alone.or(&isolating.map(|cut| cut.maybe).collect())
            },
        )
    }

    /// When `other` may have been down, paused or drained, or unknown to `node`.
    pub fn of_no_use(&self, other: Node, node: Node) -> Spans {
        let stops = self.of(other, Span::ALWAYS).filter(|strike| {
            matches!(strike.fault, Fault::Crash(_) | Fault::Pause(_) | Fault::Drained(_))
        });
        // A node that starts knows only those that the arbiter has heard from.
        let deaf = self.not_in_roster(node);
        let unlisted = self.after_restarts(node, &deaf.or(self.not_in_roster(other)));
        let stopped: Spans = stops.map(|strike| strike.maybe).collect();
        stopped.or(&self.after_restarts(other, deaf)).or(&unlisted)
    }

    /// When the arbiter may have been slow to answer `node`: one member's trouble means an election.
    pub fn arbiter_shaken(&self, node: Node) -> &Spans {
        self.cached(
            node,
            |it| &it.arbiter_shaken,
            |_| {
                let mut shaken = self.arbiter_out(node).clone();
                for &member in &self.arbiter {
                    let own = self.of(member, Span::ALWAYS).filter(|strike| strike.strikes(member));
                    let strikes = own.chain(self.cuts(member, node, Span::ALWAYS));
                    let troubled = |it: &Strike| match it.is_crash() || it.maybe.length() >= BLINK {
                        true => Span::at(it.maybe.from).widened(0, ELECTION),
                        false => it.maybe,
                    };
                    shaken = shaken.or(&strikes.map(troubled).collect());
                }
                shaken
            },
        )
    }

    /// When `node` may have been without a majority of the arbiter.
    pub fn arbiter_out(&self, node: Node) -> &Spans {
        self.cached(node, |it| &it.arbiter_out, |_| self.without_majority(node, |_| true))
    }

    /// The same, but for the wrong MTUs that leave room for a bid for a verdict.
    pub fn arbiter_out_for_bids(&self, node: Node) -> Spans {
        self.without_majority(node, |cut| !matches!(cut, Fault::DataCut { passes: BID_ROOM.., .. }))
    }

    /// A member that has restarted gets its vote only from a majority, so it waits for the silent ones.
    fn without_vote(&self, strike: &Strike) -> Span {
        let restart = Span::at(strike.maybe.to).widened(0, ELECTION);
        let back = |&member: &Node| {
            let own = self.of(member, restart).filter(|it| !it.is_crash());
            own.filter(|it| it.stops() || it.sides().is_some()).map(|it| it.maybe.to).max()
        };
        let mut ends =
            Vec::from_iter(self.arbiter.iter().filter(|_| strike.is_crash()).filter_map(back));
        ends.sort_unstable();
        let voted = ends.into_iter().nth_back((self.arbiter.len() / 2).saturating_sub(1));
        span(strike.maybe.from, voted.unwrap_or(strike.maybe.to))
    }

    fn without_majority(&self, node: Node, counts: impl Fn(&Fault) -> bool) -> Spans {
        // `at_least[n]` is when at least `n` of the members so far were silent.
        let mut at_least = vec![Spans::NONE; self.arbiter.len() / 2 + 2];
        at_least[0] = Spans::of(Span::ALWAYS);
        for &member in &self.arbiter {
            let stops = self.of(member, Span::ALWAYS).filter(|strike| strike.stops());
            let strikes =
                stops.chain(self.cuts(member, node, Span::ALWAYS).filter(|cut| counts(&cut.fault)));
            let silent: Spans = strikes.map(|strike| self.without_vote(strike)).collect();
            for count in (1..at_least.len()).rev() {
                at_least[count] = at_least[count].or(&at_least[count - 1].and(&silent));
            }
        }
        let outages = self.of(node, Span::ALWAYS).filter(|it| it.bars_arbiter(node));
        at_least[at_least.len() - 1].or(&outages.map(|outage| outage.maybe).collect())
    }

    /// When a member of the arbiter was overloaded, or its links were slow.
    pub fn is_arbiter_strained(&self, window: Span) -> bool {
        self.arbiter.iter().any(|&member| self.strained(member).meets(window))
    }

    /// Whether the arbiter lost its memory during `window`, as it does when most of its members are dead.
    pub fn arbiter_forgot(&self, window: Span) -> bool {
        let deaths = self.arbiter.iter().flat_map(|&member| self.of(member, window));
        let deaths: Vec<Span> = deaths.filter(|it| it.is_crash()).map(|it| it.maybe).collect();
        let most_dead = |death: &Span| {
            let at = Span::at(death.from.max(window.from));
            2 * deaths.iter().filter(|other| other.meets(at)).count() > self.arbiter.len()
        };
        self.of(Node::OUTSIDE, window).any(|strike| strike.fault == Fault::ArbiterForgets)
            || deaths.iter().any(most_dead)
    }

    /// Whether the arbiter may have lost its memory, or moved on, while `node` was without it.
    pub fn arbiter_may_have_forgotten(&self, node: Node, window: Span) -> bool {
        self.arbiter_forgot(window)
            || self.arbiter_out(node).meeting(window).any(|outage| outage.length() >= BLINK)
    }

    /// The outages of the whole arbiter, after each of which every lease starts afresh.
    pub fn whole_outages(&self, window: Span) -> impl Iterator<Item = &Strike> {
        self.of(Node::OUTSIDE, window)
            .filter(|it| matches!(it.fault, Fault::ArbiterOut(Nodes::All) | Fault::ArbiterForgets))
    }

    /// A run that names the arbiter's members strikes all of them only by killing them.
    pub fn were_all_members_killed(&self, window: Span) -> bool {
        !self.arbiter.is_empty() && self.whole_outages(window).next().is_some()
    }

    /// When a change of the roster may have failed to reach `node`, or to come from it.
    fn not_in_roster(&self, node: Node) -> &Spans {
        self.cached(
            node,
            |it| &it.not_in_roster,
            |_| {
                let pauses = self.pauses(node, Span::ALWAYS).map(|pause| pause.maybe);
                let spans = self.arbiter_out(node).iter().chain(pauses);
                spans.map(|span| span.widened(ROSTER_NEWS, 0)).collect()
            },
        )
    }

    /// From each restart of `node` to the end of the span of `deaf` in which it falls.
    fn after_restarts(&self, node: Node, deaf: &Spans) -> Spans {
        let ends = self.of(node, Span::ALWAYS);
        let ends = ends.filter(|it| matches!(it.fault, Fault::Crash(_) | Fault::Drained(_)));
        let unknown = |at| Some(span(at, deaf.meeting(Span::at(at)).next()?.to));
        ends.filter_map(|crash| unknown(crash.maybe.to)).collect()
    }
}
