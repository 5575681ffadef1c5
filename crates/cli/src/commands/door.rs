//! `driftline door`.

use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail};
use driftline_cluster::ClusterDir;
use driftline_node::control::Destination;
use driftline_node::control::{Request, Response};
use serde::Serialize;

use crate::options::Format;
use crate::shown_id::ShownId;
use crate::survey;

/// Taking the name needs the arbiter, which may be recovering.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Open a door through which programs reach TCP servers, and keep their connections as they move
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline door out --allow 0.0.0.0/0:443
  driftline door database --allow 10.0.0.5:5432,10.0.1.0/24:6379 --on n3")]
pub struct Args {
    /// The name that programs give to `dial`
    name: String,
    /// The servers that it may reach: addresses or networks, each with a port, a range of ports, or
    /// any. The node's own addresses, loopback and link-local are not part of a wider network
    #[arg(long, required = true, value_delimiter = ',', value_name = "NETWORK[:PORTS],...")]
    allow: Vec<Destination>,
    /// The node that makes the TCP connections [default: the first on this machine]
    #[arg(long, value_name = "NODE")]
    on: Option<String>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Door {
    id: ShownId,
    name: String,
    node: String,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let Self { name, allow, on, format } = self;
        let node = match on {
            Some(on) => survey::members(dir, &[on])?.swap_remove(0).name,
            None => dir.live_here(survey::TIMEOUT)?.swap_remove(0),
        };
        let request = Request::OpenOutboundDoor { name: name.clone(), allow };
        match dir.client(&node)?.call(request, TIMEOUT)? {
            Response::Launched(id) => format.print(&Door { id: ShownId(id.0), name, node }),
            other => bail!("{node} answered with {other:?}; do versions match?"),
        }
    }
}

impl fmt::Display for Door {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "opened the door `{}` on {}, as {}", self.name, self.node, self.id)
    }
}
