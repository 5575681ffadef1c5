//! The names that this node keeps alive at the arbiter.
//!
//! Every node that has a named endpoint is one of the name's keepers, so the name outlives any one
//! of them and is free when the last is gone. The arbiter is told in the background: nothing that
//! moves or fails over waits for it.
//!
//! After the arbiter has forgotten them, all nodes claim all their names at once. So each asks about only its part
//! of `NAMES_RECLAIMED_AT_ONCE` at a time, and the arbiter gives no name away until each has said that it is through.
//!
//! A name can still lapse, with its keepers' leases or the arbiter's memory. If it has been given to
//! another endpoint when they are back, theirs is *displaced*: it loses the name for good, and says so.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::{replace, take};

use crate::arbiter::{Answer, Binding, Name, Query};
use crate::context::{Asker, Context, Event, Parting};
use crate::driver::{Effect, Placement, Role};
use crate::id::{InboxId, NodeId, ProcessId};
use crate::stream::Address;
use crate::time::Time;
use crate::timing::NAME_DOUBT;
use crate::wire::Message;

/// By all nodes together. The arbiter answers so many well within a query's patience.
pub const NAMES_RECLAIMED_AT_ONCE: usize = 8192;

#[derive(Default)]
pub(crate) struct Names {
    names: BTreeMap<Name, Keeping>,
    changed: Vec<Name>,
    /// Where the inboxes went whose names are still kept here, for those who are sent here to join.
    leads: BTreeMap<InboxId, Address>,
    /// What openings have asked to keep, until that is answered or this node asks to release it.
    proposals: BTreeSet<Name>,
    /// Names that are in doubt, and wait for their turn to be asked about.
    doubted: VecDeque<Name>,
    /// How many of those have had their turn, and await the answer.
    turns: usize,
    /// Those of which the arbiter has said nothing since this node entered its roster anew.
    unclaimed: BTreeSet<Name>,
}

#[derive(Default)]
struct Keeping {
    users: u32,
    /// The nodes that users have left for. This node keeps the name until those do, or are lost.
    successors: Vec<NodeId>,
    /// Whether the arbiter counts this node as a keeper, if that is known.
    counted: Option<bool>,
    /// What the query in flight would make of `counted`.
    asking: Option<bool>,
    /// A query that went unanswered may yet take effect, and undo a later one. So the later one is
    /// made again at every sweep until then.
    recheck: Option<Time>,
    /// When last kept, the name stood for something else.
    taken: bool,
    /// See `Query::Release`.
    has_ended: bool,
    /// Processes to stir at the next answer.
    watchers: Vec<ProcessId>,
    /// Nodes that linger until this one is counted.
    predecessors: Vec<NodeId>,
    /// The history has been told that this node is a keeper.
    recorded: bool,
    /// It is in `doubted`.
    awaits_turn: bool,
    /// The query in flight counts among the `turns`.
    has_turn: bool,
}

impl Names {
    pub fn len(&self) -> usize {
        self.names.len()
    }

    /// How many names the arbiter may be giving to this node for openings, which may have been given up.
    pub fn proposals(&self) -> usize {
        self.proposals.len()
    }

    pub fn is_reclaiming(&self) -> bool {
        !self.unclaimed.is_empty()
    }

    pub fn keep(&mut self, name: Name) {
        let keeping = self.entry(name);
        keeping.users += 1;
        keeping.has_ended = false;
        // So that the newcomer is displaced at once, and not by the next sweep's answer.
        if keeping.taken && keeping.asking.is_none() {
            keeping.counted = Some(false);
        }
    }

    /// Whether this node has an endpoint of that name.
    pub fn is_used(&self, name: &Name) -> bool {
        self.names.get(name).is_some_and(|keeping| keeping.users > 0)
    }

    pub fn release(&mut self, cx: &mut Context, name: Name, parting: Parting) {
        let keeping = self.entry(name.clone());
        keeping.users = keeping.users.saturating_sub(1);
        if let Parting::To(successor) = parting {
            keeping.successors.push(successor);
            cx.send(successor, Message::NameHandedOn(name));
        }
    }

    pub fn note_ending(&mut self, name: &Name) {
        self.names.get_mut(name).into_iter().for_each(|it| it.has_ended = true);
    }

    pub fn note_lead(&mut self, name: Name, address: Address) {
        if let Binding::Fifo(inbox) | Binding::Datagram(inbox) = name.binding {
            self.leads.insert(inbox, address);
            self.entry(name);
        }
    }

    /// An older address than the one that was asked for could lead round in a circle.
    pub fn lead(&self, inbox: InboxId, rank: u64) -> Option<Address> {
        self.leads.get(&inbox).copied().filter(|address| address.rank() >= rank)
    }

    /// The nodes from which an answer or a loss is awaited.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.names.values().flat_map(|keeping| keeping.successors.iter().copied())
    }

    pub fn on_reset(&self, cx: &mut Context, node: NodeId) {
        for (name, keeping) in &self.names {
            for _ in keeping.successors.iter().filter(|&&successor| successor == node) {
                cx.send(node, Message::NameHandedOn(name.clone()));
            }
        }
    }

    pub fn on_lost(&mut self, node: NodeId) {
        for (name, keeping) in self.names.iter_mut().filter(|(_, it)| it.successors.contains(&node))
        {
            keeping.successors.retain(|&successor| successor != node);
            self.changed.push(name.clone());
        }
    }

    /// Notes a `Query::Keep` that an opening makes.
    pub fn propose(&mut self, name: Name) {
        self.proposals.insert(name);
    }

    /// Notes the answer to it. Unless the name is then kept, it is released.
    pub fn proposed(&mut self, now: Time, name: Name, answer: &Answer) {
        // A process here may have joined the listener and closed it before this answer came.
        let is_current = self.proposals.remove(&name);
        match answer {
            Answer::Bound { binding, .. } if *binding == name.binding => {
                self.unclaimed.remove(&name);
                self.entry(name).counted = is_current.then_some(true);
            }
            Answer::Unavailable => self.entry(name).doubt(now),
            _ => {}
        }
    }

    pub fn is_counted(&self, name: &Name) -> bool {
        self.names.get(name).is_some_and(|keeping| keeping.counted == Some(true))
    }

    /// For a name that this node may have released after it was last counted.
    pub fn keep_anew(&mut self, name: Name) {
        self.entry(name).counted = Some(false);
    }

    /// Makes this node the latest keeper again, to which the arbiter sends those who would join.
    pub fn keep_last(&mut self, name: Name) {
        self.entry(name).counted = None;
    }

    /// Whether the arbiter has confirmed that the name still stands for its binding. If
    /// that is yet to be heard, `process` is stirred when it has been.
    pub fn is_held(&mut self, name: Name, process: ProcessId) -> Option<bool> {
        let keeping = self.entry(name);
        if keeping.asking.is_none() && keeping.counted != Some(false) {
            return Some(keeping.counted.is_some() && !keeping.taken);
        }
        if !keeping.watchers.contains(&process) {
            keeping.watchers.push(process);
        }
        None
    }

    pub fn on_handed_on(&mut self, name: Name, predecessor: NodeId) {
        self.entry(name).predecessors.push(predecessor);
    }

    pub fn on_kept_elsewhere(&mut self, name: Name, from: NodeId) {
        let Some(Keeping { successors, .. }) = self.names.get_mut(&name) else { return };
        if let Some(at) = successors.iter().position(|&node| node == from) {
            successors.swap_remove(at);
            self.changed.push(name);
        }
    }

    pub fn on_answer(&mut self, cx: &mut Context, name: Name, answer: &Answer) {
        let stands = matches!(answer, Answer::Bound { binding, .. } if *binding == name.binding);
        let Some(keeping) = self.names.get_mut(&name) else { return };
        cx.events.extend(keeping.watchers.drain(..).map(Event::Stirred));
        if take(&mut keeping.has_turn) {
            self.turns -= 1;
            self.changed.extend(self.doubted.front().cloned());
        }
        match (keeping.asking.take(), answer) {
            // The next sweep asks again; at once, it could spin.
            (None, _) | (_, Answer::Unavailable) => return keeping.doubt(cx.now),
            (Some(keep), _) => {
                keeping.counted = Some(keep);
                self.unclaimed.remove(&name);
                let was_taken = replace(&mut keeping.taken, keep && !stands);
                if keeping.taken || was_taken {
                    cx.raise(Event::NameTaken(name.clone(), keeping.taken));
                }
                // An end that is sealed or lies in a message can be told only once it has come out.
                if keeping.taken {
                    keeping.recheck = Some(cx.now + NAME_DOUBT);
                }
            }
        }
        self.changed.push(name);
    }

    pub fn on_reregistered(&mut self, now: Time) {
        for (name, keeping) in &mut self.names {
            keeping.doubt(now);
            self.changed.push(name.clone());
            // The arbiter would not answer about a displaced one while it holds the free names.
            self.unclaimed.extend((!keeping.taken).then(|| name.clone()));
        }
    }

    pub fn sweep(&mut self, now: Time) {
        for (name, keeping) in &mut self.names {
            if keeping.recheck.is_some() {
                keeping.counted = None;
                keeping.recheck.take_if(|time| *time <= now);
            }
            if keeping.counted.is_none() && !keeping.awaits_turn {
                self.changed.push(name.clone());
            }
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Brings the arbiter into line with what has changed.
    pub fn flush(&mut self, cx: &mut Context) {
        let turns_max = NAMES_RECLAIMED_AT_ONCE.div_ceil(cx.roster.nodes().len().max(1));
        while self.turns < turns_max
            && let Some(name) = self.doubted.pop_front()
        {
            self.names.entry(name.clone()).and_modify(|it| it.awaits_turn = false);
            self.settle(cx, name, turns_max);
        }
        for name in take(&mut self.changed) {
            self.settle(cx, name, turns_max);
        }
    }

    fn settle(&mut self, cx: &mut Context, name: Name, turns_max: usize) {
        let Some(keeping) = self.names.get_mut(&name).filter(|keeping| keeping.asking.is_none())
        else {
            return;
        };
        let role = || Role::Keeper(name.text.clone());
        if !replace(&mut keeping.recorded, true) {
            cx.effects.push(Effect::Placement(Placement::Took(role())));
        }
        let wanted = keeping.users > 0 || !keeping.successors.is_empty();
        if let (false, Binding::Fifo(inbox) | Binding::Datagram(inbox)) = (wanted, name.binding) {
            self.leads.remove(&inbox);
        }
        if keeping.counted != Some(wanted) {
            // Nobody here waits for the answer.
            if keeping.counted.is_none()
                && keeping.watchers.is_empty()
                && keeping.predecessors.is_empty()
            {
                if self.turns >= turns_max {
                    self.doubted.extend((!replace(&mut keeping.awaits_turn, true)).then_some(name));
                    return;
                }
                (keeping.has_turn, self.turns) = (true, self.turns + 1);
            }
            keeping.asking = Some(wanted);
            if !wanted {
                self.proposals.remove(&name);
            }
            let Name { text, binding } = name.clone();
            // One who is joining a listener cannot vouch for it, as it may have closed since.
            let had_it = keeping.watchers.is_empty() && !keeping.taken;
            let query = match wanted {
                true => Query::Keep { name: text, binding, had_it },
                false => Query::Release { name: text, binding, has_ended: keeping.has_ended },
            };
            cx.ask(Asker::Name(name), query);
            return;
        }
        for predecessor in take(&mut keeping.predecessors) {
            cx.send(predecessor, Message::NameKept(name.clone()));
        }
        if !wanted && keeping.recheck.is_none() {
            cx.effects.push(Effect::Placement(Placement::Left(role())));
            self.names.remove(&name);
            self.unclaimed.remove(&name);
        }
    }

    fn entry(&mut self, name: Name) -> &mut Keeping {
        self.changed.push(name.clone());
        self.names.entry(name).or_insert(Keeping { counted: Some(false), ..Keeping::default() })
    }
}

impl Keeping {
    fn doubt(&mut self, now: Time) {
        self.counted = None;
        self.recheck = Some(now + NAME_DOUBT);
    }
}
