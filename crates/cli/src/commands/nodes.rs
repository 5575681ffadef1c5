//! `driftline nodes`.

use std::net::SocketAddr;

use anyhow::Result;
use bytesize::ByteSize;
use driftline_cluster::{Asked, ClusterDir};
use driftline_node::control::{ClientError, Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::output::Row;
use crate::survey::TIMEOUT;

/// List the nodes on this machine
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline nodes
  driftline nodes --json | jq '.[] | select(.name == \"n2\") | .pid'")]
pub struct Args {
    #[command(flatten)]
    format: Format,
}

/// All but the name and the state are `None` unless the node is up.
#[derive(Default, Serialize)]
struct Node {
    name: String,
    state: &'static str,
    id: Option<String>,
    zone: Option<String>,
    address: Option<SocketAddr>,
    pid: Option<u32>,
    processes: Option<u64>,
    links: Option<u64>,
    buffered_bytes: Option<u64>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let (infos, usages) = std::thread::scope(|scope| {
            let usages = scope.spawn(|| dir.ask_all(&Request::Usage, TIMEOUT));
            (dir.ask_all(&Request::Info, TIMEOUT), usages.join().expect("it does not panic"))
        });
        let mut nodes: Vec<_> = infos?.into_iter().map(Node::from).collect();
        for Asked { name, answer } in usages? {
            if let Ok(Response::Usage(usage)) = answer
                && let Some(node) = nodes.iter_mut().find(|node| node.name == name)
            {
                node.processes = Some(usage.core.processes);
                node.links = Some(usage.links.open);
                node.buffered_bytes = Some(usage.core.buffered_bytes);
            }
        }
        self.format.list(&nodes)
    }
}

impl From<Asked> for Node {
    fn from(Asked { name, answer }: Asked) -> Self {
        match answer {
            Ok(Response::Info(info)) => Self {
                name,
                state: "up",
                id: Some(info.identity.id.to_string()),
                zone: Some(info.identity.zone),
                address: Some(info.identity.address),
                pid: Some(info.pid),
                ..Self::default()
            },
            Err(ClientError::Unreachable { .. }) => Self { name, state: "down", ..Self::default() },
            _ => Self { name, state: "silent", ..Self::default() },
        }
    }
}

impl Row for Node {
    const COLUMNS: &[&str] =
        &["NAME", "STATE", "ZONE", "ADDRESS", "PID", "PROCESSES", "LINKS", "BUFFERED"];

    fn cells(&self) -> Vec<String> {
        fn cell(value: Option<impl ToString>) -> String {
            value.map_or("-".into(), |value| value.to_string())
        }
        vec![
            self.name.clone(),
            self.state.into(),
            cell(self.zone.as_ref()),
            cell(self.address),
            cell(self.pid),
            cell(self.processes),
            cell(self.links),
            cell(self.buffered_bytes.map(ByteSize)),
        ]
    }
}
