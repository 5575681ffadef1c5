//! `driftline share`.

use anyhow::Result;
use driftline_api::control::Request;
use driftline_api::control::Who;
use driftline_cluster::ClusterDir;

use crate::survey::{self, Located};
use crate::users;

/// Let other users see, move and kill a process of yours
///
/// The list replaces the last one, and goes with the process when it moves. It lets nobody read or
/// write the process's streams: to share a name, start it with `for/WHO/` or `with/WHO/`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline share 9f3a60c1-12 alice @oncall
  driftline share 9f3a60c1-12")]
pub struct Args {
    /// The process, as `driftline ps` shows it
    id: String,
    /// `everyone`, users and @groups, by name or number [default: nobody]
    #[arg(value_name = "WHO", value_parser = users::who)]
    with: Vec<Who>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let Located { node, process } = survey::find(dir, &self.id)?;
        let request = Request::Share { process: process.id, with: self.with };
        dir.client(&node)?.call(request, survey::TIMEOUT)?;
        Ok(())
    }
}
