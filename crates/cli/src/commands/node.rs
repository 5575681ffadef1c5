//! `driftline node`.

use std::net::SocketAddr;

use anyhow::Result;
use bytesize::ByteSize;
use driftline_cluster::ClusterDir;
use driftline_node::Config;
use driftline_node::program::Programs;

use crate::options::Certificates;
use crate::output;

/// Run one node in the foreground, for a cluster of real machines
///
/// Commands on this machine find it through --dir. It logs to stderr, filtered by RUST_LOG.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline node --name alpha --zone rack1 --listen 10.0.0.1:7400 \\
      --arbiter 10.0.0.1:7401,10.0.0.2:7401,10.0.0.3:7401 \\
      --cacert ca.pem --cert alpha.pem --key alpha.key")]
pub struct Args {
    /// The name for which its certificate was issued
    #[arg(long, env = "DRIFTLINE_NAME")]
    name: String,
    /// A label for the nodes that fail together with this one, such as its rack [default: its name]
    #[arg(long, env = "DRIFTLINE_ZONE")]
    zone: Option<String>,
    /// Where the other nodes reach it, by TCP and by UDP
    #[arg(long, env = "DRIFTLINE_LISTEN", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address of every member of the arbiter
    #[arg(
        long,
        env = "DRIFTLINE_ARBITER",
        required = true,
        value_delimiter = ',',
        value_name = "IP:PORT,..."
    )]
    arbiter: Vec<SocketAddr>,
    /// The most memory that it spends on bytes in streams
    #[arg(long, env = "DRIFTLINE_BUDGET", default_value_t = ByteSize(Config::BUDGET_BYTES_DEFAULT), value_name = "SIZE")]
    budget: ByteSize,
    #[command(flatten)]
    certificates: Certificates,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let Self { name, zone, listen, arbiter, budget, certificates } = self;
        output::start_logging();
        dir.create()?;
        let config = Config {
            zone: zone.unwrap_or_else(|| name.clone()),
            control: dir.socket(&name),
            name,
            listen,
            arbiter,
            credentials: certificates.load()?,
            budget_bytes: budget.as_u64(),
        };
        let mut programs = Programs::default();
        driftline_lab::register(&mut programs);
        driftline_stage::register(&mut programs);
        Ok(driftline_node::run(config, programs)?)
    }
}
