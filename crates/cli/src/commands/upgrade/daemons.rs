//! The daemons of a cluster that is whole enough to spare one.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use driftline_codec::Release;
use driftline_core::Duty;
use driftline_node::control::MemberHealth;

use super::Upgrade;
use crate::picture::nodes::{self, Node, State};
use crate::picture::status;

pub struct Daemons {
    pub members: Vec<Daemon>,
    /// In the order of their zones, without those that are skipped.
    pub nodes: Vec<Daemon>,
    /// The lowest that any of them speaks.
    pub protocol: u8,
}

pub struct Daemon {
    /// A member's is its address.
    pub name: String,
    /// For the line that restarts it.
    pub arguments: [String; 2],
    /// A node's, by this machine's clock. It may have been a little later, and was no earlier.
    pub started: Option<SystemTime>,
    /// Differs from one start to the next.
    pub run: String,
    pub release: Release,
    pub duty: Duty,
}

impl Upgrade<'_> {
    /// Fails unless every member serves, and every node is up and in touch with its peers.
    pub(super) fn look(&self) -> Result<Daemons> {
        let asked = SystemTime::now();
        let mut nodes = nodes::take(self.dir, &[])?;
        let members = status::roll(self.dir, &nodes);
        nodes.retain(|it| !self.args.skip.contains(&it.name));
        nodes.sort_by(|a, b| a.zone.cmp(&b.zone));
        let daemons = Daemons {
            nodes: Result::from_iter(nodes.iter().map(|it| Daemon::of_node(it, asked)))?,
            members: Result::from_iter(members.into_iter().map(Daemon::of_member))?,
            protocol: nodes.iter().filter_map(|it| it.protocol).min().context("no node is left")?,
        };
        ensure!(!daemons.members.is_empty(), "no node of this machine can ask the arbiter");
        let mut suspected = nodes.iter().flat_map(|it| it.suspects.iter().flatten());
        match suspected.find(|it| !self.args.skip.contains(it)) {
            Some(name) => bail!("{name} does not answer its peers"),
            None => Ok(daemons),
        }
    }
}

impl Daemon {
    fn of_node(node: &Node, asked: SystemTime) -> Result<Self> {
        let name = &node.name;
        ensure!(node.namesake.is_none(), "two daemons run under the name {name}; stop one");
        let answered = || {
            Some(Self {
                name: name.clone(),
                arguments: [name.clone(), node.address?.ip().to_string()],
                started: asked.checked_sub(Duration::from_secs(node.uptime_s?.checked_add(1)?)),
                run: node.id.clone()?,
                release: node.release.clone()?,
                duty: node.duty?,
            })
        };
        answered().filter(|_| node.state == State::Up).with_context(|| {
            format!(
                "{name} is {}{}; see its log, or leave it out with `--skip {name}`",
                node.state.name(),
                String::from_iter(node.trouble.iter().map(|it| format!(" ({it})")))
            )
        })
    }

    fn of_member(
        MemberHealth { address, trouble, run, register_closed, .. }: MemberHealth,
    ) -> Result<Self> {
        if let Some(why) = register_closed {
            bail!("the arbiter's register is closed: {why}");
        }
        let serving = || {
            let run = run?;
            Some(Self {
                name: address.to_string(),
                arguments: [address.ip().to_string(), address.port().to_string()],
                started: None,
                run: run.id.to_string(),
                release: run.release,
                duty: Duty::Open,
            })
        };
        serving().with_context(|| {
            format!(
                "the arbiter's member at {address} does not serve: {}",
                trouble.unwrap_or_default()
            )
        })
    }
}
