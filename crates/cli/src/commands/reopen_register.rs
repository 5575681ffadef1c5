//! `driftline reopen-register`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use driftline_cluster::ClusterDir;
use driftline_node::control::{Request, Response};

use crate::output;

/// Longer than a node waits for the register.
const PATIENCE: Duration = Duration::from_secs(10);

/// Let the arbiter's register go on without a member's disk
///
/// After most members of the arbiter have restarted, the register stays closed until it has read every
/// member's file, and `driftline status` says which it lacks. Start that member if you can. If its disk
/// is gone for good, this opens the register with the latest of the other files. That loses nothing,
/// unless one of those is empty or an old copy: the last changes to services, jobs and cordons may then
/// be undone. It is closed too if a node has seen changes that no file has, as after a restore from a backup.
/// This then lets the nodes put their services and cordons back.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline reopen-register")]
pub struct Args {}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let node = dir.names().iter().find_map(|name| dir.client(name).ok());
        let mut node = node.context("no node of this machine answers")?;
        match node.call(Request::ReopenRegister, PATIENCE)? {
            Response::Reopened(true) => output::line("the register is open"),
            Response::Reopened(false) => {
                output::line("the register lacks no member's file; nothing was changed")
            }
            other => bail!("the node answered with {other:?}; do versions match?"),
        }
    }
}
