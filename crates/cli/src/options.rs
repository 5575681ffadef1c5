//! Flags that several commands share.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use driftline_cluster::ClusterDir;
use driftline_pki::{CredentialPaths, Credentials};

#[derive(Args)]
pub struct WhichCluster {
    /// The directory of the cluster on this machine [default: $TMPDIR/driftline-UID, or else
    /// /run/driftline if a node is there]
    #[arg(long, env = "DRIFTLINE_DIR", global = true, display_order = 100)]
    dir: Option<PathBuf>,
}

impl WhichCluster {
    pub fn dir(&self) -> ClusterDir {
        self.dir.as_deref().map_or_else(ClusterDir::of_this_user, ClusterDir::new)
    }

    /// For commands that need a cluster to be there: the user's own, or else the machine's.
    pub fn running(&self) -> Result<ClusterDir> {
        let (own, system) = (self.dir(), ClusterDir::new(driftline_local::SYSTEM_DIR.as_ref()));
        let has_nodes = |dir: &ClusterDir| !dir.names().is_empty();
        if self.dir.is_some() {
            return Ok(own);
        }
        // Under a shared `/tmp`, someone else may have made it, to be sent our environment.
        match has_nodes(&own).then(|| own.check_owner()) {
            Some(Ok(())) => Ok(own),
            _ if has_nodes(&system) => Ok(system),
            Some(Err(error)) => Err(error.into()),
            None => Ok(own),
        }
    }
}

#[derive(Args)]
pub struct Format {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct Listing {
    /// Print no more than this many; 0 for all [default: 100 on a terminal, and otherwise all]
    #[arg(long, value_name = "N")]
    pub limit: Option<usize>,
    #[command(flatten)]
    pub format: Format,
}

#[derive(Args, Clone)]
#[command(next_help_heading = "Certificates (`driftline certs` makes them)")]
pub struct Certificates {
    /// The cluster's certificate authorities and their revocation lists, in PEM
    #[arg(long, env = "DRIFTLINE_CACERT", value_name = "FILE")]
    cacert: PathBuf,
    /// Our own certificate, in PEM
    #[arg(long, env = "DRIFTLINE_CERT", value_name = "FILE")]
    cert: PathBuf,
    /// Its private key, in PEM
    #[arg(long, env = "DRIFTLINE_KEY", value_name = "FILE")]
    key: PathBuf,
}

impl Certificates {
    pub fn load(self) -> Result<Credentials> {
        Ok(Credentials::load(&self.paths())?)
    }

    pub fn paths(self) -> CredentialPaths {
        CredentialPaths { cacert: self.cacert, cert: self.cert, key: self.key }
    }
}

/// The binary that runs now, from which a local cluster's nodes start too.
pub fn this_binary() -> Result<PathBuf> {
    std::env::current_exe().context("cannot find the driftline binary")
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Arbiter {
    /// In this process
    Embedded,
    /// Three members on etcd, as on real machines; needs the etcd-server package
    Etcd,
}

impl From<Arbiter> for driftline_cluster::ArbiterKind {
    fn from(arbiter: Arbiter) -> Self {
        match arbiter {
            Arbiter::Embedded => Self::Embedded,
            Arbiter::Etcd => Self::Etcd,
        }
    }
}

#[derive(clap::Args)]
pub struct GiveUp {
    /// How long a node may go unheard before its streams end with an error, from 4.4s to 10m. A longer
    /// time lets jobs outlast a pause or a partition. All nodes of a cluster must have the same
    #[arg(long, env = "DRIFTLINE_GIVE_UP", default_value = "4.4s", value_name = "TIME", value_parser = give_up)]
    pub give_up: std::time::Duration,
}

fn give_up(text: &str) -> Result<std::time::Duration> {
    Ok(driftline_node::Config::check_give_up(humantime::parse_duration(text)?)?)
}
