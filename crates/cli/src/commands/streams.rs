//! `driftline streams`.

use std::collections::HashMap;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_core::{Direction, InboxView, NodeId, ReferenceId, ReferenceView};
use driftline_node::control::{Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::output::Row;
use crate::shown_id::ShownId;
use crate::survey;

/// List the streams, with their ends and the bytes that wait in them
///
/// A pipe is one stream, and a socket two. RECV-Q is saved and not yet read. SEND-Q is what writers
/// still keep: writes in flight, and the second copy of unread ones.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline streams
  driftline streams --json | jq 'max_by(.queued_bytes)'")]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Stream {
    id: ShownId,
    name: Option<String>,
    state: &'static str,
    queued_bytes: u64,
    outbox_bytes: u64,
    holder: String,
    mirrors: Vec<String>,
    writers: Vec<End>,
    readers: Vec<End>,
}

#[derive(Serialize)]
struct End {
    /// `None` if it is inside a message, or its node did not answer.
    process: Option<ShownId>,
    node: String,
    attached: bool,
}

/// What the holder of a stream does not know about it.
struct Elsewhere {
    names: HashMap<NodeId, String>,
    references: HashMap<ReferenceId, ReferenceView>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let answers = survey::ask(dir, &Request::Streams)?;
        let roster = answers.first().map(|(node, _)| survey::roster(dir, node)).transpose()?;
        let mut elsewhere = Elsewhere {
            names: roster.into_iter().flatten().map(|node| (node.id, node.name)).collect(),
            references: HashMap::new(),
        };
        let mut held = Vec::new();
        for (node, response) in answers {
            if let Response::Streams { inboxes, references } = response {
                elsewhere.references.extend(references.into_iter().map(|view| (view.id, view)));
                held.extend(inboxes.into_iter().map(|inbox| (node.clone(), inbox)));
            }
        }
        held.sort_by_key(|(_, inbox)| inbox.id);
        let streams = held.into_iter().map(|(holder, inbox)| elsewhere.complete(holder, inbox));
        self.format.list(&streams.collect::<Vec<_>>())
    }
}

impl Elsewhere {
    fn complete(&self, holder: String, inbox: InboxView) -> Stream {
        let ends = |direction| -> Vec<_> {
            let ends = inbox.ends.iter().filter(|end| end.direction == direction);
            ends.map(|end| End {
                process: self
                    .references
                    .get(&end.reference)
                    .and_then(|view| Some(ShownId(view.process?.0))),
                node: self.name(end.node),
                attached: end.attached,
            })
            .collect()
        };
        let (writers, readers) = (ends(Direction::Write), ends(Direction::Read));
        let references = inbox.ends.iter().filter_map(|end| self.references.get(&end.reference));
        Stream {
            id: ShownId(inbox.id.0),
            state: match (inbox.ends.iter().all(|end| end.attached), writers.is_empty()) {
                (false, _) => "attaching",
                (true, true) => "draining",
                (true, false) => "open",
            },
            queued_bytes: inbox.queued_bytes,
            outbox_bytes: references.map(|view| view.outbox_bytes).sum(),
            holder,
            mirrors: inbox.mirrors.iter().map(|&node| self.name(node)).collect(),
            name: inbox.name,
            writers,
            readers,
        }
    }

    fn name(&self, node: NodeId) -> String {
        self.names.get(&node).cloned().unwrap_or_else(|| node.to_string())
    }
}

impl Row for Stream {
    const COLUMNS: &[&str] =
        &["ID", "STATE", "RECV-Q", "SEND-Q", "WRITER", "READER", "HOLDER", "MIRRORS"];

    fn cells(&self) -> Vec<String> {
        vec![
            self.name.clone().unwrap_or_else(|| self.id.to_string()),
            self.state.into(),
            self.queued_bytes.to_string(),
            self.outbox_bytes.to_string(),
            describe(&self.writers),
            describe(&self.readers),
            self.holder.clone(),
            if self.mirrors.is_empty() { "-".into() } else { self.mirrors.join(",") },
        ]
    }
}

fn describe(ends: &[End]) -> String {
    match ends {
        [] => "-".into(),
        [End { process: Some(process), node, .. }] => format!("{process}@{node}"),
        [End { node, .. }] => format!("?@{node}"),
        many => format!("{} sharers", many.len()),
    }
}
