//! `driftline status`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use driftline_cluster::ClusterDir;

use crate::options::Format;
use crate::picture::status;

const RETRY: Duration = Duration::from_millis(500);

/// Sum up the whole cluster, and say what needs attention
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline status
  driftline status --wait 2m && echo safe to go on")]
pub struct Args {
    /// Wait this long for the cluster to be healthy, and exit with 1 if it is not
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let began = Instant::now();
        let (status, _) = loop {
            let taken = status::take(dir);
            let is_healthy = taken.as_ref().is_ok_and(|(status, _)| status.healthy);
            if is_healthy || began.elapsed() >= self.wait.unwrap_or_default() {
                break taken?;
            }
            std::thread::sleep(RETRY);
        };
        self.format.print(&status)?;
        ensure!(status.healthy || self.wait.is_none(), "the cluster needs attention");
        Ok(())
    }
}
