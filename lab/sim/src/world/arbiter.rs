//! A model of the arbiter: verdicts by era, names, and a roster kept by leases.
//!
//! It is one linearizable object. What a real one adds is only ways of not answering, and those are
//! here too: queries that are lost, answered too late, or carried out after their asker gave up.

use std::collections::{BTreeMap, BTreeSet};

use driftline_core::{
    Answer, Binding, Duty, Era, Id, Input, NodeId, Query, QueryId, Question, Roster, Zone,
};

use super::env::{Env, Event, HostId, Life, Machine};
use crate::time::{MS, Micros, SECOND, spread};

const ERA: Micros = 60 * SECOND;
const ERAS_KEPT: u64 = 3;
const ROUND: Micros = 500 * MS;
/// How long a driver waits before it answers `Unavailable`.
const PATIENCE: Micros = SECOND;

pub(super) struct Arbiter {
    era: Era,
    era_ends: Micros,
    verdicts: BTreeMap<Question, Answer>,
    /// Each name's keepers, the latest last.
    names: BTreeMap<String, (Binding, Vec<NodeId>)>,
    /// The endpoints that have lost a keeper to its lease or to a new generation.
    lapsed: BTreeSet<Id>,
    /// Every name that has been bound, with its first owner, and whether any has had a second.
    first_owners: BTreeMap<String, Id>,
    rebound: bool,
    /// Each host's latest query about each binding. A real arbiter refuses one that comes after it.
    latest: BTreeMap<(HostId, Binding), QueryId>,
    /// In a new generation, free names are held back until then for the endpoints that had them.
    reclaiming_until: Micros,
    /// When each member of the roster was last heard.
    leases: BTreeMap<HostId, Micros>,
    /// The hosts whose leases have run out undrained, until their machines are back.
    missing: BTreeMap<Machine, NodeId>,
    roster_version: u64,
    /// What each host has announced, and what of that the roster shows.
    duties: BTreeMap<HostId, (Duty, Duty)>,
    zones: Vec<u32>,
    /// What each host has been told, and when the last of it arrives.
    told: Vec<(Era, u64, Micros)>,
    /// How many faults keep the whole arbiter down, keep each machine from it, or lose its answers.
    pub outages: i32,
    pub cuts: Vec<i32>,
    pub muted: i32,
    /// What a queue adds to each query and each answer.
    pub delay: Micros,
}

impl Arbiter {
    pub fn new(env: &mut Env, zones: Vec<u32>) -> Self {
        env.after(ROUND, Event::ArbiterRound);
        Self {
            era: Era { generation: 1, number: ERAS_KEPT },
            era_ends: env.conditions.first_era,
            verdicts: BTreeMap::new(),
            names: BTreeMap::new(),
            lapsed: BTreeSet::new(),
            first_owners: BTreeMap::new(),
            rebound: false,
            latest: BTreeMap::new(),
            reclaiming_until: 0,
            leases: BTreeMap::new(),
            missing: BTreeMap::new(),
            roster_version: 0,
            duties: BTreeMap::new(),
            told: Vec::new(),
            outages: 0,
            cuts: vec![0; zones.len()],
            muted: 0,
            delay: 0,
            zones,
        }
    }

    pub fn serves(&self, machine: Machine) -> bool {
        self.outages == 0 && self.cuts[machine] == 0
    }

    pub fn has_ruled_for(&self, node: NodeId) -> bool {
        self.verdicts.values().any(|verdict| match *verdict {
            Answer::Elected(winner, _) => winner.node == node,
            _ => *verdict == Answer::Verdict(node),
        })
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.names.keys()
    }

    pub fn owner_of(&self, name: &str) -> Option<Id> {
        self.names.get(name).map(|&(binding, _)| owner(binding))
    }

    pub fn has_rebound(&self) -> bool {
        self.rebound
    }

    pub fn may_have_lapsed(&self, owner: Id) -> bool {
        self.lapsed.contains(&owner)
    }

    /// A keeper that has lost the node to which it hands a name on cannot wait for that any longer.
    pub fn note_loss_by(&mut self, keeper: NodeId) {
        let kept = self.names.values().filter(|(_, keepers)| keepers.contains(&keeper));
        self.lapsed.extend(kept.map(|&(binding, _)| owner(binding)));
    }

    /// Enters a host that is about to start.
    pub fn enrol(&mut self, env: &Env, host: HostId) {
        self.leases.insert(host, env.now);
        self.missing.remove(&env.hosts[host].machine);
        self.roster_version += 1;
        self.told.push((self.era, 0, 0));
    }

    /// It takes effect when the host is next heard.
    pub fn announce(&mut self, host: HostId, duty: Duty) {
        self.duties.entry(host).or_default().0 = duty;
    }

    /// What a host starts with.
    pub fn briefing(&mut self, env: &Env, host: HostId) -> (Era, Roster) {
        self.told[host] = (self.era, self.roster_version, env.now);
        (self.era, self.roster(env))
    }

    pub fn ask(&mut self, env: &mut Env, from: HostId, id: QueryId, query: Query) {
        let (query, limit) = (Box::new(query), env.now + PATIENCE);
        if self.serves(env.hosts[from].machine) {
            let delay = self.delay + env.latency() + env.latency();
            return env.after(delay, Event::Query { from, id, awaited: Some(limit), query });
        }
        let delay = spread(&mut env.rng, MS..=2 * PATIENCE);
        match env.rng.u8(..3) {
            0 => unavailable(env, from, id, limit),
            // It sits in some queue, and may find the arbiter back.
            _ if delay < PATIENCE => {
                env.after(delay, Event::Query { from, id, awaited: Some(limit), query })
            }
            _ => {
                unavailable(env, from, id, limit);
                env.after(delay, Event::Query { from, id, awaited: None, query });
            }
        }
    }

    pub fn receive(
        &mut self,
        env: &mut Env,
        from: HostId,
        (id, awaited): (QueryId, Option<Micros>),
        query: Query,
    ) {
        let serves = self.serves(env.hosts[from].machine);
        let answer =
            (serves && self.is_in_order(from, id, &query)).then(|| self.decide(env, from, query));
        match (awaited, answer) {
            (None, _) => {}
            (Some(_), Some(answer)) if self.muted == 0 => {
                let delay = self.delay + env.latency();
                env.after(delay, Event::Input(from, Box::new(Input::Answer { query: id, answer })));
            }
            (Some(limit), _) => unavailable(env, from, id, limit),
        }
    }

    /// Renews and ends leases, advances the era, and tells every host what it has missed.
    pub fn round(&mut self, env: &mut Env) {
        env.after(ROUND, Event::ArbiterRound);
        if self.outages > 0 {
            // A newly elected leader starts every lease afresh.
            return self.leases.values_mut().for_each(|heard| *heard = env.now);
        }
        if env.now >= self.era_ends {
            self.advance(env.now, 1);
        }
        for host in 0..env.hosts.len() {
            if self.hears(env, host) {
                self.renew(env, host);
            } else if self.leases.get(&host).is_some_and(|at| env.now - at > env.conditions.lease) {
                self.expel(env, host);
            }
        }
        self.tell_all(env);
    }

    pub fn tell_all(&mut self, env: &mut Env) {
        for host in 0..env.hosts.len() {
            if !self.hears(env, host) || !self.leases.contains_key(&host) {
                continue;
            }
            if std::mem::replace(&mut self.told[host].0, self.era) != self.era {
                self.tell(env, host, Input::Era(self.era));
            }
            if std::mem::replace(&mut self.told[host].1, self.roster_version) != self.roster_version
            {
                self.tell(env, host, Input::Roster(self.roster(env)));
                for node in self.superseded(env) {
                    self.tell(env, host, Input::Superseded(node));
                }
            }
        }
    }

    pub fn advance(&mut self, now: Micros, eras: u64) {
        self.era.number += eras;
        self.era_ends = now + ERA;
        self.verdicts.retain(|question, _| question.era.number + ERAS_KEPT > self.era.number);
    }

    /// Starts a new generation, which knows only the nodes that its register has.
    pub fn forget(&mut self, env: &mut Env) {
        self.era = Era { generation: env.rng.u64(2..), number: ERAS_KEPT };
        self.verdicts.clear();
        self.lapsed.extend(self.names.values().map(|&(binding, _)| owner(binding)));
        self.names.clear();
        self.reclaiming_until = env.now + env.conditions.lease;
        for host in Vec::from_iter(self.leases.keys().copied()) {
            self.expel(env, host);
        }
        self.roster_version += 1;
    }

    /// The nodes on whose machines a later one has joined.
    fn superseded(&self, env: &Env) -> Vec<NodeId> {
        let is_superseded = |&old: &HostId| {
            self.leases
                .keys()
                .any(|&new| new > old && env.hosts[new].machine == env.hosts[old].machine)
        };
        (0..env.hosts.len()).filter(is_superseded).map(|old| env.hosts[old].id).collect()
    }

    fn hears(&self, env: &Env, host: HostId) -> bool {
        let runs = matches!(env.hosts[host].life, Life::Up | Life::Busy { .. });
        runs && self.serves(env.hosts[host].machine)
    }

    fn renew(&mut self, env: &mut Env, host: HostId) {
        let stranger = !self.leases.contains_key(&host);
        // Nodes do not all come back at once, so some see a roster with others missing.
        if stranger && env.rng.u8(..4) == 0 {
            return;
        }
        self.leases.insert(host, env.now);
        if let Some((announced, shown)) = self.duties.get_mut(&host) {
            self.roster_version += u64::from(std::mem::replace(shown, *announced) != *announced);
        }
        if stranger {
            self.missing.remove(&env.hosts[host].machine);
            self.roster_version += 1;
            self.tell(env, host, Input::Reregistered);
        }
    }

    fn expel(&mut self, env: &Env, host: HostId) {
        self.leases.remove(&host);
        let machine = env.hosts[host].machine;
        if self.duties.get(&host).is_none_or(|&(_, shown)| shown != Duty::Drained)
            && self.leases.keys().all(|&other| env.hosts[other].machine != machine)
        {
            self.missing.insert(machine, env.hosts[host].id);
        }
        self.roster_version += 1;
        self.names.retain(|_, (binding, keepers)| {
            if keepers.contains(&env.hosts[host].id) {
                self.lapsed.insert(owner(*binding));
            }
            keepers.retain(|&keeper| keeper != env.hosts[host].id);
            !keepers.is_empty()
        });
    }

    /// News reaches a host in order.
    fn tell(&mut self, env: &mut Env, host: HostId, input: Input) {
        let arrives = &mut self.told[host].2;
        *arrives = (*arrives).max(env.now + env.latency());
        env.agenda.plan(*arrives, Event::Input(host, Box::new(input)));
    }

    fn roster(&self, env: &Env) -> Roster {
        let members = self.leases.keys().map(|&host| &env.hosts[host]);
        let roster: Roster = members.map(|it| (it.id, Zone(self.zones[it.machine]))).collect();
        let roster = roster.with_missing(self.missing.values().copied());
        let listed = self.duties.iter().filter(|(host, _)| self.leases.contains_key(host));
        roster.with_duties(listed.map(|(&host, &(_, shown))| (env.hosts[host].id, shown)))
    }

    fn is_in_order(&mut self, from: HostId, id: QueryId, query: &Query) -> bool {
        let (Query::Keep { binding, .. } | Query::Release { binding, .. }) = *query else {
            return true;
        };
        let latest = self.latest.entry((from, binding)).or_insert(id);
        *latest = id.max(*latest);
        *latest == id
    }

    fn decide(&mut self, env: &Env, from: HostId, query: Query) -> Answer {
        let node = env.hosts[from].id;
        let held_back = |name| env.now < self.reclaiming_until && !self.names.contains_key(name);
        match query {
            Query::Resolve { ref name } if held_back(name) => Answer::Unavailable,
            Query::Keep { ref name, had_it: false, .. } if held_back(name) => Answer::Unavailable,
            Query::Propose(question) | Query::Bid { question, .. } | Query::Inspect(question) => {
                match query.proposal(node) {
                    _ if !self.answers_for(question.era) => Answer::Refused,
                    Some(proposal) => self.verdicts.entry(question).or_insert(proposal).clone(),
                    None => self.verdicts.get(&question).cloned().unwrap_or(Answer::Unbound),
                }
            }
            Query::Keep { .. } if !self.leases.contains_key(&from) => Answer::Unavailable,
            Query::Keep { name, binding, .. } => {
                self.leases.insert(from, env.now);
                let (bound, keepers) = self.names.entry(name.clone()).or_insert((binding, vec![]));
                if *bound == binding {
                    keepers.retain(|&keeper| keeper != node);
                    keepers.push(node);
                    let first = self.first_owners.entry(name.clone()).or_insert(owner(binding));
                    self.rebound |= *first != owner(binding);
                }
                self.resolve(&name)
            }
            Query::Release { name, binding, .. } => {
                self.names.retain(|known, (bound, keepers)| {
                    keepers.retain(|&keeper| (known, *bound, keeper) != (&name, binding, node));
                    !keepers.is_empty()
                });
                Answer::Released
            }
            Query::Resolve { name } => self.resolve(&name),
        }
    }

    fn resolve(&self, name: &str) -> Answer {
        let bound =
            self.names.get(name).and_then(|(binding, keepers)| Some((*binding, *keepers.last()?)));
        bound.map_or(Answer::Unbound, |(binding, keeper)| Answer::Bound { binding, keeper })
    }

    fn answers_for(&self, era: Era) -> bool {
        era.generation == self.era.generation && era.number + ERAS_KEPT > self.era.number
    }
}

fn owner(binding: Binding) -> Id {
    match binding {
        Binding::Fifo(inbox) | Binding::Datagram(inbox) => inbox.0,
        Binding::Listener { id, .. } => id.0,
    }
}

fn unavailable(env: &mut Env, host: HostId, query: QueryId, limit: Micros) {
    let input = Input::Answer { query, answer: Answer::Unavailable };
    let delay = spread(&mut env.rng, 100 * MS..=PATIENCE).min(limit.saturating_sub(env.now));
    env.after(delay, Event::Input(host, Box::new(input)));
}
