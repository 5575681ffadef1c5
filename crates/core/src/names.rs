//! The names that this node keeps alive at the arbiter.
//!
//! Every node that has a named endpoint is one of the name's keepers, so the name outlives any one
//! of them and is free when the last is gone. The arbiter is told in the background: nothing that
//! moves or fails over waits for it.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use crate::arbiter::{Answer, Name, Query};
use crate::context::{Asker, Context, Event, Parting};
use crate::driver::{Effect, Placement, Role};
use crate::id::{NodeId, ProcessId};
use crate::time::Time;
use crate::timing::NAME_DOUBT;
use crate::wire::Message;

#[derive(Default)]
pub(crate) struct Names {
    names: BTreeMap<Name, Keeping>,
    changed: Vec<Name>,
}

#[derive(Default)]
struct Keeping {
    users: u32,
    /// The nodes that users have left for. This node keeps the name until those do, or are lost.
    successors: Vec<NodeId>,
    standing: Standing,
    /// A query that went unanswered may yet take effect, and undo a later one. So the later one is
    /// made again at every sweep until then.
    recheck: Option<Time>,
    /// When last kept, the name stood for something else.
    taken: bool,
    /// Processes to notify at the next answer.
    watchers: Vec<ProcessId>,
    /// Nodes that linger until this one is counted.
    predecessors: Vec<NodeId>,
    /// The history has been told that this node is a keeper.
    recorded: bool,
}

/// Whether the arbiter counts this node as a keeper.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Standing {
    #[default]
    Out,
    In,
    Unknown,
    /// A `Keep` is in flight, or a `Release`. Only its answer ends either.
    Entering,
    Leaving,
}

impl Names {
    pub fn len(&self) -> usize {
        self.names.len()
    }

    pub fn keep(&mut self, name: Name) {
        self.entry(name).users += 1;
    }

    pub fn release(&mut self, cx: &mut Context, name: Name, parting: Parting) {
        let keeping = self.entry(name.clone());
        keeping.users = keeping.users.saturating_sub(1);
        if let Parting::To(successor) = parting {
            keeping.successors.push(successor);
            cx.send(successor, Message::NameHandedOn(name));
        }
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

    /// Notes a `Query::Keep` that an opening made. Unless the name is then kept, it is released.
    pub fn proposed(&mut self, now: Time, name: Name, answer: &Answer) {
        match answer {
            Answer::Bound { binding, .. } if *binding == name.binding => {
                self.entry(name).note(Standing::In)
            }
            Answer::Unavailable => self.entry(name).doubt(now),
            _ => {}
        }
    }

    /// For a name that this node may have released after it was last counted.
    pub fn keep_anew(&mut self, name: Name) {
        self.entry(name).note(Standing::Out);
    }

    /// Whether the name still stands for its binding, as far as the arbiter can be had to say. If
    /// that is yet to be heard, `process` is notified when it has been.
    pub fn is_held(&mut self, name: Name, process: ProcessId) -> Option<bool> {
        let keeping = self.entry(name);
        if matches!(keeping.standing, Standing::In | Standing::Unknown) {
            return Some(!keeping.taken);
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
        cx.events.extend(keeping.watchers.drain(..).map(Event::Notified));
        let entered = replace(&mut keeping.standing, Standing::Out) == Standing::Entering;
        if let Answer::Unavailable = answer {
            return keeping.doubt(cx.now); // The next sweep asks again; at once, it could spin.
        }
        if entered {
            keeping.standing = Standing::In;
        }
        // Another took the name while this node was out of the roster; it may yet let go.
        keeping.taken = entered && !stands;
        if keeping.taken {
            keeping.recheck = Some(cx.now + NAME_DOUBT);
        }
        self.changed.push(name);
    }

    pub fn on_reregistered(&mut self, now: Time) {
        for (name, keeping) in &mut self.names {
            keeping.doubt(now);
            self.changed.push(name.clone());
        }
    }

    pub fn sweep(&mut self, now: Time) {
        for (name, keeping) in self.names.iter_mut().filter(|(_, it)| it.recheck.is_some()) {
            keeping.note(Standing::Unknown);
            keeping.recheck.take_if(|time| *time <= now);
            self.changed.push(name.clone());
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Brings the arbiter into line with what has changed.
    pub fn flush(&mut self, cx: &mut Context) {
        for name in take(&mut self.changed) {
            let Some(keeping) = self.names.get_mut(&name).filter(|it| !it.is_asking()) else {
                continue;
            };
            let role = || Role::Keeper(name.text.clone());
            if !replace(&mut keeping.recorded, true) {
                cx.effects.push(Effect::Placement(Placement::Took(role())));
            }
            let wanted = keeping.users > 0 || !keeping.successors.is_empty();
            if keeping.standing != if wanted { Standing::In } else { Standing::Out } {
                keeping.standing = if wanted { Standing::Entering } else { Standing::Leaving };
                let Name { text, binding } = name.clone();
                let query = match wanted {
                    true => Query::Keep { name: text, binding, lost: Vec::new() },
                    false => Query::Release { name: text, binding },
                };
                cx.ask(Asker::Name(name), query);
                continue;
            }
            for predecessor in take(&mut keeping.predecessors) {
                cx.send(predecessor, Message::NameKept(name.clone()));
            }
            if !wanted && keeping.recheck.is_none() {
                cx.effects.push(Effect::Placement(Placement::Left(role())));
                self.names.remove(&name);
            }
        }
    }

    fn entry(&mut self, name: Name) -> &mut Keeping {
        self.changed.push(name.clone());
        self.names.entry(name).or_default()
    }
}

impl Keeping {
    fn is_asking(&self) -> bool {
        matches!(self.standing, Standing::Entering | Standing::Leaving)
    }

    fn note(&mut self, standing: Standing) {
        if !self.is_asking() {
            self.standing = standing;
        }
    }

    fn doubt(&mut self, now: Time) {
        self.note(Standing::Unknown);
        self.recheck = Some(now + NAME_DOUBT);
    }
}
