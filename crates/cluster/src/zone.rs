//! One machine's share of a cluster that spans several, each of which is a zone.

use std::net::SocketAddr;
use std::path::PathBuf;

use driftline_arbiter::CERTIFICATE_NAME;
use driftline_pki::{CredentialPaths, Credentials};
use rustix::process::Signal;

use crate::child::{Child, Launcher, family};
use crate::cluster::roster_size;
use crate::dir::{ClusterDir, Tenancy};
use crate::error::{ClusterError, Doing};
use crate::plan::{Commands, Layout, members_among};

/// Node i is on machine i mod their number, and the first machines have a member of the arbiter each.
///
/// A machine's address is its supervisor's. The arbiter takes the next port, and the nodes those after.
#[derive(Clone, Debug)]
pub struct Span {
    pub machines: Vec<SocketAddr>,
    pub nodes: usize,
    pub give_up: std::time::Duration,
}

/// Dropping it ends every process that it started, and so does our own death.
pub struct Zone {
    daemons: Vec<(usize, Child)>,
    member: Option<Child>,
    /// How many of the daemons have been seen ready.
    ready: usize,
    _launcher: Launcher,
    tenancy: Tenancy,
}

impl Span {
    pub fn nodes_of(&self, machine: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        (machine..self.nodes).step_by(self.machines.len())
    }

    pub fn machine_of(&self, node: usize) -> usize {
        node % self.machines.len()
    }

    /// Machines with a lower number than this have a member, which sits with the node of that number.
    pub fn members(&self) -> usize {
        members_among(self.machines.len())
    }

    /// The names for which `machine` needs credentials.
    pub fn names(&self, machine: usize) -> impl Iterator<Item = String> + use<> {
        let member = (machine < self.members()).then(|| CERTIFICATE_NAME.to_owned());
        self.nodes_of(machine).map(Layout::name).chain(member)
    }

    fn address(&self, machine: usize, ports_up: usize) -> Result<SocketAddr, ClusterError> {
        let base = self.machines[machine];
        let port = u16::try_from(usize::from(base.port()) + ports_up);
        Ok((base.ip(), port.doing(format!("find {ports_up} ports above {base}"))?).into())
    }
}

impl Zone {
    /// Returns at once. `credentials` are in the order of `Span::names`.
    ///
    /// The nodes run simulated processes and nothing else, so whoever holds the credentials can
    /// start no program on this machine.
    pub fn start(
        (span, machine): (&Span, usize),
        credentials: &[Credentials],
        binary: PathBuf,
        dir: ClusterDir,
    ) -> Result<Self, ClusterError> {
        let tenancy = Tenancy::take(dir)?;
        let dir = &tenancy.dir;
        for (name, credentials) in span.names(machine).zip(credentials) {
            let paths = CredentialPaths::in_directory(&dir.pki(), &name);
            credentials.save(&paths).doing("save a certificate")?;
        }
        let arbiter = (0..span.members()).map(|machine| span.address(machine, 1));
        let commands = Commands {
            binary: &binary,
            dir,
            arbiter: arbiter.collect::<Result<_, _>>()?,
            give_up: span.give_up,
        };
        let launcher = Launcher::new(false, false)?;
        let launch = |name: String, command| launcher.launch(dir.log(&name), name, command);
        let member = (machine < span.members())
            .then(|| launch(Layout::member_name(machine), commands.member(machine)))
            .transpose()?;
        let daemon = |(place, node): (usize, usize)| {
            let listen = span.address(machine, 2 + place)?;
            let mut command = commands.node(node, &format!("z{machine}"), listen);
            command.arg("--simulated-only");
            Ok((node, launch(Layout::name(node), command)?))
        };
        let daemons = span.nodes_of(machine).enumerate().map(daemon);
        let daemons = daemons.collect::<Result<_, ClusterError>>()?;
        Ok(Self { daemons, member, ready: 0, _launcher: launcher, tenancy })
    }

    /// The node's control socket.
    pub fn socket(dir: &ClusterDir, node: usize) -> PathBuf {
        dir.socket(&Layout::name(node))
    }

    /// Whether each node has been seen to know of `nodes` nodes. Waits half a second at most for any.
    pub fn is_ready(&mut self, nodes: usize) -> bool {
        let knows = |(node, _): &&(usize, Child)| {
            roster_size(&self.tenancy.dir, *node).is_some_and(|size| size >= nodes)
        };
        self.ready += self.daemons[self.ready..].iter().take_while(knows).count();
        self.ready == self.daemons.len()
    }

    /// Each node, with its daemon's pid.
    pub fn daemon_pids(&self) -> impl Iterator<Item = (u32, u32)> {
        self.daemons.iter().map(|(node, daemon)| (*node as u32, daemon.pid()))
    }

    pub fn pids(&self) -> Vec<u32> {
        let member = self.member.iter().flat_map(|member| family(member.pid()));
        self.daemons.iter().map(|(_, daemon)| daemon.pid()).chain(member).collect()
    }

    /// The processes that have died by themselves since the last call.
    pub fn crashed(&mut self) -> Vec<ClusterError> {
        let children = self.daemons.iter_mut().map(|(_, daemon)| daemon).chain(&mut self.member);
        children.filter_map(|child| child.check().err()).collect()
    }
}

impl Drop for Zone {
    fn drop(&mut self) {
        for signal in [Signal::STOP, Signal::KILL] {
            let children = self.daemons.iter().map(|(_, daemon)| daemon).chain(&self.member);
            children.for_each(|child| child.signal(signal));
        }
    }
}
