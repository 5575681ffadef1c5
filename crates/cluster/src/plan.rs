//! What cluster to start, and the command line of each of its processes.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use driftline_arbiter::CERTIFICATE_NAME;
use driftline_pki::{Authority, CredentialPaths, Credentials};

use crate::block::Block;
use crate::dir::ClusterDir;
use crate::error::{ClusterError, Doing};

/// Where a node listens. The arbiter takes the next port.
pub const PORT_DEFAULT: u16 = 7400;
/// Node i is in zone i mod this.
pub const ZONES: usize = 4;
const MEMBERS: usize = 3;
/// Nobody renews them, and they are of no use once the cluster's supervisor has ended.
const CERTIFICATE_LIFETIME: std::time::Duration = Authority::LIFETIME_DEFAULT.saturating_mul(10);

#[derive(Debug)]
pub struct Plan {
    pub nodes: usize,
    /// The `driftline` binary.
    pub binary: PathBuf,
    /// `None` means a temporary one.
    pub dir: Option<PathBuf>,
    pub arbiter: ArbiterKind,
    /// Below `u16::MAX`.
    pub port: u16,
    pub give_up: Duration,
    /// More flags for every node.
    pub node_flags: Vec<String>,
    /// Puts the code of all nodes at the same addresses, so that the processor's branch predictors
    /// serve them all. It gives up a defence against exploits, so it is only for throwaway clusters.
    // At a fourteenth of the peak the nodes used 2.24 cores instead of 2.57, and 2.16 instead of
    // 2.61. Turn it on only to measure many nodes on one machine, as `bench` does: a node that has
    // its own machine gains nothing. See `journal/peak.md`.
    pub same_addresses: bool,
    /// Each node leads a session, as each stage does. Linux shares the cores out by session, so all nodes would
    /// otherwise weigh as much as one busy stage. Each start then takes a fork, which is slow in a large supervisor.
    pub own_sessions: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArbiterKind {
    /// Threads of the caller, which no fault touches.
    Embedded,
    /// A member on each of the first three nodes, with that node's address and its faults.
    Etcd,
}

impl Plan {
    pub fn new(nodes: usize, binary: PathBuf) -> Self {
        Self {
            nodes,
            binary,
            dir: None,
            arbiter: ArbiterKind::Embedded,
            port: PORT_DEFAULT,
            give_up: driftline_node::Config::GIVE_UP_DEFAULT,
            node_flags: Vec::new(),
            same_addresses: false,
            own_sessions: false,
        }
    }
}

/// A plan with its directory and addresses settled.
pub(crate) struct Layout {
    pub plan: Plan,
    pub dir: ClusterDir,
    pub block: Block,
}

impl Layout {
    pub fn name(node: usize) -> String {
        format!("n{node}")
    }

    pub fn zone(node: usize) -> String {
        format!("z{}", node % ZONES)
    }

    pub fn member_name(node: usize) -> String {
        format!("arbiter{node}")
    }

    /// Nodes with a lower number than this have a member.
    pub fn members(&self) -> usize {
        match self.plan.arbiter {
            ArbiterKind::Embedded => 0,
            ArbiterKind::Etcd => members_among(self.plan.nodes),
        }
    }

    pub fn arbiter_addresses(&self) -> Vec<SocketAddr> {
        let ips = match self.plan.arbiter {
            ArbiterKind::Embedded => vec![self.block.supervisor()],
            ArbiterKind::Etcd => (0..self.members()).map(|node| self.block.node(node)).collect(),
        };
        ips.into_iter().map(|ip| (ip, self.plan.port + 1).into()).collect()
    }

    /// Saves everyone's credentials, and returns the arbiter's.
    pub fn issue_certificates(&self) -> Result<Credentials, ClusterError> {
        let issue_all = || {
            let mut authority = Authority::generate()?;
            authority.lifetime = CERTIFICATE_LIFETIME;
            let issue = |name: &str| {
                let credentials = authority.issue(name, &[])?;
                credentials.save(&CredentialPaths::in_directory(&self.dir.pki(), name))?;
                Ok::<_, driftline_pki::Error>(credentials)
            };
            (0..self.plan.nodes).try_for_each(|node| issue(&Self::name(node)).map(drop))?;
            let arbiter = issue(CERTIFICATE_NAME)?;
            authority.save(&self.dir.pki()).map(|()| arbiter)
        };
        issue_all().doing("make certificates")
    }

    /// For a node that joins later.
    pub fn issue_certificate(&self, name: &str) -> Result<(), ClusterError> {
        let issue = || {
            let mut authority = Authority::load(&self.dir.pki())?;
            authority.lifetime = CERTIFICATE_LIFETIME;
            let credentials = authority.issue(name, &[])?;
            authority.save(&self.dir.pki())?;
            credentials.save(&CredentialPaths::in_directory(&self.dir.pki(), name))
        };
        issue().doing(format!("make a certificate for {name}"))
    }

    pub fn node_command(&self, node: usize) -> Command {
        let listen = (self.block.node(node), self.plan.port).into();
        let mut command = self.commands().node(node, &Self::zone(node), listen);
        command.args(&self.plan.node_flags);
        command
    }

    pub fn commands(&self) -> Commands<'_> {
        Commands {
            binary: &self.plan.binary,
            dir: &self.dir,
            arbiter: self.arbiter_addresses(),
            give_up: self.plan.give_up,
        }
    }
}

/// How many of so many places have a member of the arbiter.
pub(crate) fn members_among(places: usize) -> usize {
    if places < MEMBERS { 1 } else { MEMBERS }
}

/// What the command lines of a machine's daemons have in common.
pub(crate) struct Commands<'a> {
    pub binary: &'a Path,
    pub dir: &'a ClusterDir,
    pub arbiter: Vec<SocketAddr>,
    pub give_up: Duration,
}

impl Commands<'_> {
    pub fn node(&self, node: usize, zone: &str, listen: SocketAddr) -> Command {
        let name = Layout::name(node);
        let mut command = self.daemon();
        command.args(["node", "--name", &name, "--zone", zone, "--listen", &listen.to_string()]);
        command.args(["--arbiter", &self.arbiter_list(), "--dir"]).arg(self.dir.path());
        // Its services end with the cluster.
        command.env("DRIFTLINE_STATE_DIR", self.dir.state(&name));
        // Left out by default, so that a flag in `node_flags` can set it.
        if self.give_up != driftline_node::Config::GIVE_UP_DEFAULT {
            command.arg(format!("--give-up={}ms", self.give_up.as_millis()));
        }
        // Whoever starts the nodes is their administrator. Without this flag, root's processes would come
        // under a user's quotas on the nodes that they move to.
        command.args(rustix::process::geteuid().is_root().then_some("--allow-root"));
        self.with_credentials(command, &name)
    }

    pub fn member(&self, node: usize) -> Command {
        let name = Layout::member_name(node);
        let mut command = self.daemon();
        command.args(["arbiter", "--listen", &self.arbiter[node].to_string()]);
        command.args(["--members", &self.arbiter_list(), "--data-dir"]);
        let data = self.dir.member_data(&name);
        // The directory is ours, and stays from the member's first start to the cluster's end.
        command.arg(&data).args((!data.exists()).then_some("--new-cluster"));
        self.with_credentials(command, CERTIFICATE_NAME)
    }

    /// The caller's shell may have this set for a real node of this machine.
    fn daemon(&self) -> Command {
        let mut command = Command::new(self.binary);
        command.env_remove("DRIFTLINE_CONFIG");
        command
    }

    fn arbiter_list(&self) -> String {
        self.arbiter.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",")
    }

    fn with_credentials(&self, mut command: Command, name: &str) -> Command {
        let paths = CredentialPaths::in_directory(&self.dir.pki(), name);
        command.arg("--cacert").arg(paths.cacert).arg("--cert").arg(paths.cert);
        command.arg("--key").arg(paths.key);
        command
    }
}
