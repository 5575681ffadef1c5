//! `driftline cordon` and `driftline uncordon`.

use std::thread;
use std::time::Instant;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use driftline_node::control::Request;
use serde::Serialize;

use crate::maintenance::{POLL, Subject};
use crate::options::Format;
use crate::output::{self, Row};
use crate::survey::TIMEOUT;

/// Let no more processes move to a node, and leave it those that it has
///
/// The cordon lasts until `driftline uncordon`, also through restarts of the node and the arbiter.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline cordon n3
  driftline cordon n3 n7 --json")]
pub struct Cordon {
    #[command(flatten)]
    which: Which,
}

/// End a node's cordon or its drain, so that it takes work again
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline uncordon n3")]
pub struct Uncordon {
    #[command(flatten)]
    which: Which,
}

#[derive(clap::Args)]
struct Which {
    /// As `driftline nodes` names them
    #[arg(required = true, value_name = "NODE")]
    nodes: Vec<String>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Changed {
    node: String,
    duty: &'static str,
}

impl Cordon {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        self.which.tell(dir, &Request::Cordon)
    }
}

impl Uncordon {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        self.which.tell(dir, &Request::Uncordon)
    }
}

impl Which {
    fn tell(self, dir: &ClusterDir, request: &Request) -> Result<()> {
        let mut subjects = Subject::reach_all(dir, self.nodes)?;
        subjects.iter_mut().try_for_each(|subject| subject.ask(request.clone()))?;
        let deadline = Instant::now() + TIMEOUT;
        for subject in &mut subjects {
            while !(subject.report.announced && subject.report.is_cordon_saved)
                && Instant::now() < deadline
            {
                thread::sleep(POLL / 10);
                subject.ask(Request::DrainReport)?;
            }
            let name = &subject.name;
            if !subject.report.announced {
                output::warning(format_args!(
                    "it holds on {name}, but the others cannot hear of it until the arbiter is back"
                ));
            } else if !subject.report.is_cordon_saved {
                output::warning(format_args!(
                    "it holds on {name}, but a restart would undo it until the arbiter's register has it; see `driftline status`"
                ));
            }
        }
        let changed = |it: Subject| Changed { node: it.name, duty: it.report.duty.name() };
        self.format.list(&subjects.into_iter().map(changed).collect::<Vec<_>>())
    }
}

impl Row for Changed {
    const COLUMNS: &[&str] = &["NODE", "DUTY"];

    fn cells(&self) -> Vec<String> {
        vec![self.node.clone(), self.duty.into()]
    }
}
