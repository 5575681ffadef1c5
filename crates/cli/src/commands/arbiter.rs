//! `driftline arbiter`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use clap::Parser;
use driftline_arbiter::{MemberConfig, run_member};

use super::Command;
use crate::options::Certificates;
use crate::settings::{self, FromFile};
use crate::{Cli, logging, monitor};

/// Run one member of the arbiter in the foreground, for a cluster of real machines
///
/// Run three or five, in different zones and in any order. Each runs an etcd of its own, which needs
/// no further port. Restart a member with the same command, whatever became of its disk. SIGHUP makes
/// it read the certificates that its settings name now, and tell every node of those that are revoked.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline arbiter --listen 10.0.0.1:7401 --members 10.0.0.1:7401,10.0.0.2:7401,10.0.0.3:7401 \\
      --data-dir /var/lib/driftline --cacert ca.pem --cert arbiter.pem --key arbiter.key")]
pub struct Args {
    #[command(flatten)]
    file: FromFile,
    /// This member's address, as it stands in --members
    #[arg(long, env = "DRIFTLINE_ARBITER_LISTEN", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Every member's address, the same list on each
    #[arg(
        long,
        env = "DRIFTLINE_ARBITER",
        required = true,
        value_delimiter = ',',
        value_name = "IP:PORT,..."
    )]
    members: Vec<SocketAddr>,
    /// Where this member keeps its copy of the register, and its etcd's scratch files
    #[arg(long, env = "DRIFTLINE_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// The etcd program, from the etcd-server package
    #[arg(long, env = "DRIFTLINE_ETCD", default_value = "etcd", value_name = "PROGRAM")]
    etcd: PathBuf,
    // It saves the 10 s for which a first start waits for the nodes of an earlier generation. It is off
    // and hidden because, left in a service's command, it would give away the names that those keep.
    // Only a supervisor that has just made the cluster gives it. See `journal/names-outlast-a-lease.md`.
    #[arg(long, hide = true)]
    new_cluster: bool,
    #[command(flatten)]
    pub monitor: monitor::Options,
    #[command(flatten)]
    logging: logging::Options,
    #[command(flatten)]
    certificates: Certificates,
}

impl Args {
    pub fn run(self) -> Result<()> {
        self.logging.start()?;
        // The monitor calls this member with the credentials that the member itself has been told to use.
        let certificates = Arc::new(Mutex::new(self.certificates.clone()));
        self.monitor.start(monitor::arbiter::watch(self.listen, certificates.clone()))?;
        let fixed = self.fixed();
        let reread = move || {
            let parsed =
                Cli::try_parse_from(settings::arguments().map_err(|it| format!("{it:#}"))?);
            let Some(Command::Arbiter(args)) = parsed.map_err(|it| settings::gist(&it))?.command
            else {
                unreachable!("our arguments have not changed")
            };
            if args.fixed() != fixed {
                tracing::warn!("a member's other settings take effect only when it restarts");
            }
            certificates.lock().expect("no holder panics").clone_from(&args.certificates);
            Ok(args.certificates.paths())
        };
        Ok(run_member(self.config()?, Box::new(reread))?)
    }

    fn fixed(&self) -> (SocketAddr, Vec<SocketAddr>, [PathBuf; 2], monitor::Options) {
        let paths = [self.data_dir.clone(), self.etcd.clone()];
        (self.listen, self.members.clone(), paths, self.monitor.clone())
    }

    pub fn config(self) -> Result<MemberConfig> {
        let Self { listen, members, data_dir, etcd, certificates, new_cluster, .. } = self;
        Ok(MemberConfig {
            listen,
            members,
            data_dir,
            etcd,
            credentials: certificates.paths(),
            is_new_cluster: new_cluster,
        })
    }
}
