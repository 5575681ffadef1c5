//! `driftline machine`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use driftline::options::this_binary;
use driftline::output;
use driftline_bench::{AgentOptions, serve_benches};
use driftline_cluster::ClusterDir;

use crate::bench_credentials;

/// Lend this machine to `driftline bench --machines`, as one zone of its nodes
///
/// It serves one run after another until it is ended. The nodes run only simulated processes, so a
/// bench can start no program here. They take the ports above this one, a port each, and the first
/// three machines need etcd. docs/machines.md has the whole recipe.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline certs --out pki bench
  driftline machine --listen 10.0.0.1:7500 --pki pki")]
pub struct Args {
    /// Where the bench and the other machines reach it, by TCP and by UDP
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Holds ca.pem, bench.pem and bench.key, as on the bench's machine
    #[arg(long, value_name = "DIR")]
    pki: PathBuf,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let (listen, credentials) = (self.listen, bench_credentials(&self.pki)?);
        let (binary, dir, log) = (this_binary()?, dir.clone(), |line: &str| output::note(line));
        serve_benches(AgentOptions { listen, credentials, binary, dir, log })
            .with_context(|| format!("cannot serve on {listen}"))
    }
}
