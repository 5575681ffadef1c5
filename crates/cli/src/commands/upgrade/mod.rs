//! `driftline upgrade`: a rolling restart, and then the step to the new protocol.
//!
//! It keeps no state. What is left to do follows from how long each daemon has been up.

mod batch;
mod daemons;
mod restart;

use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use clap::value_parser;
use driftline_cluster::ClusterDir;
use driftline_codec::Version;
use driftline_node::control::Request;

use self::daemons::Daemons;
use crate::output::{self, some_of};
use crate::survey::{self, TIMEOUT};

/// Each look at the cluster asks every node.
const RETRY: Duration = Duration::from_millis(500);
const OURS: u8 = Version::NEWEST.number();

/// Restart the whole cluster on this command's release, a few nodes at a time, while its work goes on
///
/// Install the release on every machine first. The arbiter's members are restarted one by one. Each
/// batch of nodes is then drained, restarted and waited for, and last the cluster takes up the release's
/// protocol. If a node cannot be drained or does not come back, this stops, and says how to go on.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  driftline upgrade --restart-member 'ssh "$1" systemctl restart driftline-arbiter' \
                    --restart-node 'ssh "$1" systemctl restart driftline-node'
  driftline upgrade --at-once 2    # a cluster that `driftline up` started
  driftline upgrade --finish"#)]
pub struct Args {
    /// A line for sh that restarts a node's daemon with SIGTERM. $1 is its name, and $2 its IP address
    #[arg(long, value_name = "LINE")]
    restart_node: Option<String>,
    /// The same for a member of the arbiter. $1 is its IP address, and $2 its port
    #[arg(long, value_name = "LINE")]
    restart_member: Option<String>,
    /// How many nodes to take at a time, at most [default: a tenth of them]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    at_once: Option<u16>,
    /// How long to wait for each drain, and for each daemon to come back
    #[arg(long, default_value = "5m", value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Leave this node as it is, and do not wait for it if it is down
    #[arg(long, value_name = "NODE")]
    skip: Vec<String>,
    /// Go on with the upgrade that began at this time, which it printed
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    resume: Option<SystemTime>,
    /// Restart nodes even if they have doors of `driftline door`, which must then be opened again
    // It lets the upgrade pass such a node; nothing was measured. Off, since the door's port closes. Turn
    // it on once outside clients have another address to go to. See `journal/upgrades.md`.
    #[arg(long)]
    close_doors: bool,
    /// Go on speaking the old protocol, so that the old release can be put back, until `--finish`
    // It keeps a way back; nothing was measured. Off, since what is new in the protocol waits meanwhile.
    // Turn it on to try a release out. See `journal/upgrades.md`.
    #[arg(long)]
    keep_protocol: bool,
    /// Restart nothing, and only take up the new protocol
    #[arg(long, conflicts_with_all = ["keep_protocol", "resume", "restart_node", "restart_member"])]
    finish: bool,
}

struct Upgrade<'a> {
    dir: &'a ClusterDir,
    args: Args,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        survey::members(dir, &self.skip)?;
        let has_lines = self.restart_node.is_some() && self.restart_member.is_some();
        ensure!(
            has_lines || self.finish || dir.is_supervised(),
            "say how to restart the daemons, with --restart-member and --restart-node; `--help` has an example"
        );
        let began = self.resume.unwrap_or_else(SystemTime::now);
        ensure!(began <= SystemTime::now(), "the time of --resume is in the future");
        let upgrade = Upgrade { dir, args: self };
        if !upgrade.args.finish {
            upgrade.restart_all(began)?;
        }
        upgrade.raise_protocol()
    }
}

impl Upgrade<'_> {
    fn restart_all(&self, began: SystemTime) -> Result<()> {
        let Daemons { mut members, mut nodes, .. } = self.await_whole()?;
        let at_once = self.args.at_once.map_or(nodes.len().div_ceil(10), usize::from);
        if self.args.resume.is_some() {
            for daemons in [&mut members, &mut nodes] {
                daemons.retain(|it| it.started < began || it.newest_protocol != OURS);
            }
        }
        // The arbiter of `up` is its supervisor's.
        members.retain(|_| self.args.restart_member.is_some());
        let mut waiting = self.queue(nodes)?;

        let resume = format!("--resume {}", humantime::format_rfc3339_millis(began));
        let (member_count, node_count) = (members.len(), waiting.len());
        let all = format!("{member_count} of the arbiter's members and {node_count} of the nodes");
        output::note(format_args!(
            "restarting {all}; if this is interrupted, go on with `{resume}`"
        ));
        let mut roll = || {
            for member in &members {
                self.restart(&[member], self.args.restart_member.as_deref())?;
                output::note(format_args!("the member at {} is back", member.name));
            }
            while !waiting.is_empty() {
                let names = self.roll_batch(&mut waiting, at_once)?;
                let done = node_count - waiting.len();
                output::note(format_args!("back: {names} ({done} of {node_count})"));
            }
            anyhow::Ok(())
        };
        roll().map_err(|error| {
            anyhow!(
                "{error:#}\nThe upgrade has stopped. Mend that, and run it again with `{resume}`"
            )
        })?;
        output::line(format_args!("restarted {all}"))
    }

    fn raise_protocol(&self) -> Result<()> {
        let Daemons { members, nodes, protocol } = self.await_whole()?;
        if protocol < OURS && self.args.keep_protocol {
            return output::line(format_args!(
                "the cluster speaks protocol {protocol}, until `driftline upgrade --finish`"
            ));
        }
        let behind = members.iter().chain(&nodes).filter(|it| it.newest_protocol < OURS);
        let behind = Vec::from_iter(behind.map(|it| it.name.as_str()));
        let stays = format!("the cluster goes on with protocol {protocol}");
        ensure!(
            behind.is_empty(),
            "{stays}, as these still run the release before: {}; upgrade them too",
            some_of(&behind)
        );
        self.retry(|| {
            if self.look()?.protocol < OURS {
                self.dir.client(&nodes[0].name)?.call(Request::RaiseProtocol, TIMEOUT)?;
                anyhow::bail!("{stays}; upgrade any node that was skipped, and then `--finish`");
            }
            Ok(())
        })?;
        output::line(format_args!("the cluster speaks protocol {}", protocol.max(OURS)))
    }

    /// Says at once why it waits.
    fn await_whole(&self) -> Result<Daemons> {
        self.look().or_else(|why| {
            output::note(format_args!("waiting for the cluster to be whole: {why:#}"));
            self.retry(|| self.look()).context("the cluster is not whole")
        })
    }

    /// Until it works, or the timeout is over.
    fn retry<T>(&self, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Err(_) if began.elapsed() < self.args.timeout => thread::sleep(RETRY),
                outcome => return outcome,
            }
        }
    }
}
