//! Every stream: what its holder knows, joined with what each of its ends does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::{
    Blockage, Direction, EndView, InboxId, InboxView, NodeId, ProcessId, ReferenceView,
};
use driftline_node::program::Anchor;
use serde::Serialize;

use crate::output::{Row, or_dash};
use crate::shown_id::ShownId;
use crate::survey::{self, TIMEOUT};

#[derive(Serialize)]
pub struct Stream {
    pub id: ShownId,
    pub name: Option<String>,
    state: &'static str,
    queued_bytes: u64,
    outbox_bytes: u64,
    holder: String,
    mirrors: Vec<String>,
    /// The nodes on which its unread bytes are kept, the holder first.
    copies: Vec<String>,
    /// Why its writers have to wait.
    pub blocked: Option<&'static str>,
    /// A node that it depends on, and that does not answer.
    unreachable: Option<String>,
    writers: Vec<End>,
    readers: Vec<End>,
}

#[derive(Serialize)]
pub struct End {
    /// `None` if it is inside a message, or its node did not answer.
    pub process: Option<ShownId>,
    node: String,
    attached: bool,
    /// It is the real socket of a connection that a stage has made. That is reset if this node dies.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    terminates: bool,
}

/// A node's name, and what it has. The processes are those that terminate stages' connections.
type Answer = (String, (Vec<InboxView>, Vec<ReferenceView>, Vec<ProcessId>));

struct Nodes {
    names: HashMap<NodeId, String>,
    /// The names of those that answered.
    heard: HashSet<String>,
    anchors: HashSet<ProcessId>,
}

/// All that was said of one stream, and by whom.
#[derive(Default)]
struct Reports<'a> {
    inbox: Option<(&'a str, &'a InboxView)>,
    references: Vec<(&'a str, &'a ReferenceView)>,
}

/// The fullest first. Given a node, those with an end or their queue on it, and then only the nodes
/// that those lead to are asked.
pub fn take(dir: &ClusterDir, node: Option<&str>) -> Result<Vec<Stream>> {
    let members = survey::members(dir, &[])?;
    let all = survey::names(&members);
    let names = members.into_iter().filter_map(|it| Some((it.identity?.id, it.name))).collect();
    let (answers, wanted) = match node {
        None => (ask(dir, all), None),
        Some(node) if !all.iter().any(|name| name == node) => {
            return Err(survey::no_such_node(node));
        }
        Some(node) => {
            let (answers, wanted) = ask_around(dir, node, &names);
            (answers, Some(wanted))
        }
    };
    let anchors = answers.iter().flat_map(|(_, (.., anchors))| anchors).copied().collect();
    let nodes =
        Nodes { names, anchors, heard: answers.iter().map(|answer| answer.0.clone()).collect() };
    let mut streams = BTreeMap::<_, Reports>::new();
    for (node, (inboxes, references, _)) in &answers {
        for inbox in inboxes {
            // It may have moved between the two answers.
            let known = &mut streams.entry(inbox.id).or_default().inbox;
            if known.is_none_or(|(_, old)| (old.term, old.epoch) < (inbox.term, inbox.epoch)) {
                *known = Some((node, inbox));
            }
        }
        for reference in references {
            streams.entry(reference.inbox).or_default().references.push((node, reference));
        }
    }
    streams.retain(|id, _| wanted.as_ref().is_none_or(|wanted| wanted.contains(id)));
    let mut streams: Vec<_> =
        streams.into_iter().filter_map(|(id, it)| it.join(id, &nodes)).collect();
    streams.sort_by_cached_key(|stream| Reverse(stream.queued_bytes));
    Ok(streams)
}

fn ask(dir: &ClusterDir, names: Vec<String>) -> Vec<Answer> {
    survey::answered(dir.visit(names, |it| {
        let anchors = it.processes(TIMEOUT)?.into_iter();
        let anchors = anchors.filter(|it| it.anchor == Some(Anchor::Sockets)).map(|it| it.id);
        Ok((it.inboxes(TIMEOUT)?, it.references(TIMEOUT)?, anchors.collect()))
    }))
}

/// Also says which streams `node` has a part in.
fn ask_around(
    dir: &ClusterDir,
    node: &str,
    names: &HashMap<NodeId, String>,
) -> (Vec<Answer>, HashSet<InboxId>) {
    let mut answers = ask(dir, vec![node.to_owned()]);
    let mut wanted = HashSet::new();
    for (_, (inboxes, references, _)) in &answers {
        wanted.extend(inboxes.iter().map(|it| it.id).chain(references.iter().map(|it| it.inbox)));
    }
    let mut asked = HashSet::from([node]);
    // Its ends lead to their holders, and those to the other ends.
    for _ in 0..2 {
        let leads = answers.iter().flat_map(|(_, (inboxes, references, _))| {
            let ends = inboxes.iter().filter(|it| wanted.contains(&it.id)).flat_map(|it| &it.ends);
            let references = references.iter().filter(|it| wanted.contains(&it.inbox));
            ends.map(|end| end.node).chain(references.map(|it| it.holder))
        });
        let next = leads.filter_map(|id| names.get(&id)).filter(|name| asked.insert(name));
        let more = ask(dir, next.cloned().collect());
        answers.extend(more);
    }
    (answers, wanted)
}

impl Reports<'_> {
    fn join(mut self, id: InboxId, nodes: &Nodes) -> Option<Stream> {
        self.references.sort_by_key(|(_, reference)| reference.id);
        let Some((holder, inbox)) = self.inbox else { return self.without_holder(id, nodes) };
        let end = |end: &EndView| {
            let found = self.references.binary_search_by_key(&end.reference, |it| it.1.id).ok();
            let process = found.and_then(|index| self.references[index].1.process);
            nodes.end(process, nodes.name(end.node), end.attached)
        };
        let [writers, readers] = [Direction::Write, Direction::Read].map(|direction| {
            inbox.ends.iter().filter(|it| it.direction == direction).map(end).collect::<Vec<_>>()
        });
        let mirrors: Vec<_> = inbox.mirrors.iter().map(|&node| nodes.name(node)).collect();
        let mut copies = vec![holder.to_owned()];
        // A writer elsewhere keeps its own bytes until they are read.
        let keepers = writers.iter().map(|end| &end.node).filter(|_| mirrors.is_empty());
        for node in mirrors.iter().chain(keepers) {
            if !copies.contains(node) {
                copies.push(node.clone());
            }
        }
        let blockage = inbox.blocked.or_else(|| self.references.iter().find_map(|it| it.1.blocked));
        let unreachable = inbox.unreachable.or_else(|| self.unreachable());
        Some(Stream {
            id: ShownId(id.0),
            name: inbox.name.clone(),
            state: match (inbox.ends.iter().all(|end| end.attached), writers.is_empty()) {
                (false, _) => "attaching",
                (true, true) => "draining",
                (true, false) => "open",
            },
            queued_bytes: inbox.queued_bytes,
            outbox_bytes: self.outbox_bytes(),
            holder: holder.into(),
            blocked: unreachable.map(|_| "unreachable").or(blockage.map(reason)),
            unreachable: unreachable.map(|it| nodes.name(it)),
            mirrors,
            copies,
            writers,
            readers,
        })
    }

    /// Its inbox is on a silent node or on its way. If every end has been told that it is over, so is it.
    fn without_holder(&self, id: InboxId, nodes: &Nodes) -> Option<Stream> {
        let (_, waiting) = self.references.iter().find(|(_, reference)| !reference.failed)?;
        let holder = nodes.name(waiting.holder);
        let is_silent = !nodes.heard.contains(&holder);
        let end = |&(node, reference): &(&str, &ReferenceView)| {
            nodes.end(reference.process, node.into(), reference.attached)
        };
        let [writers, readers] = [Direction::Write, Direction::Read].map(|direction| {
            self.references.iter().filter(|it| it.1.direction == direction).map(end).collect()
        });
        Some(Stream {
            id: ShownId(id.0),
            name: None,
            state: if is_silent { "unknown" } else { "moving" },
            queued_bytes: 0,
            outbox_bytes: self.outbox_bytes(),
            holder,
            mirrors: Vec::new(),
            copies: Vec::new(),
            blocked: if is_silent { Some("holder-silent") } else { waiting.blocked.map(reason) },
            unreachable: self.unreachable().map(|it| nodes.name(it)),
            writers,
            readers,
        })
    }

    fn unreachable(&self) -> Option<NodeId> {
        self.references.iter().find_map(|(_, reference)| reference.unreachable)
    }

    fn outbox_bytes(&self) -> u64 {
        self.references.iter().map(|(_, reference)| reference.outbox_bytes).sum()
    }
}

impl Nodes {
    fn end(&self, process: Option<ProcessId>, node: String, attached: bool) -> End {
        let terminates = process.is_some_and(|it| self.anchors.contains(&it));
        End { process: process.map(|it| ShownId(it.0)), node, attached, terminates }
    }

    fn name(&self, node: NodeId) -> String {
        self.names.get(&node).cloned().unwrap_or_else(|| node.to_string())
    }
}

impl Stream {
    pub fn ends(&self) -> impl Iterator<Item = &End> {
        self.writers.iter().chain(&self.readers)
    }
}

impl Row for Stream {
    const COLUMNS: &[&str] =
        &["ID", "STATE", "RECV-Q", "SEND-Q", "WRITER", "READER", "COPIES", "BLOCKED"];

    fn cells(&self) -> Vec<String> {
        vec![
            self.name.clone().unwrap_or_else(|| self.id.to_string()),
            self.state.into(),
            self.queued_bytes.to_string(),
            self.outbox_bytes.to_string(),
            describe(&self.writers),
            describe(&self.readers),
            match &self.copies[..] {
                [] => format!("{}?", self.holder),
                [holder, others @ ..] if others.len() > 2 => format!("{holder},+{}", others.len()),
                few => few.join(","),
            },
            match &self.unreachable {
                Some(node) => format!("unreachable:{node}"),
                None => or_dash(self.blocked),
            },
        ]
    }
}

fn reason(blockage: Blockage) -> &'static str {
    match blockage {
        Blockage::Attaching => "attaching",
        Blockage::NoReader => "no-reader",
        Blockage::SlowReader => "slow-reader",
        Blockage::OverBudget => "over-budget",
        Blockage::NoSecondCopy => "no-second-copy",
        Blockage::NoVerdict => "no-verdict",
    }
}

fn describe(ends: &[End]) -> String {
    match ends {
        [] => "-".into(),
        [End { process: Some(process), node, terminates: true, .. }] => {
            format!("socket:{process}@{node}")
        }
        [End { process: Some(process), node, .. }] => format!("{process}@{node}"),
        [End { node, .. }] => format!("?@{node}"),
        many => format!("{} sharers", many.len()),
    }
}
