//! `driftline upgrade`: a rolling restart, and then the step to the new protocol.
//!
//! The arbiter's register has its `journal`, so running it again goes on where it stopped.

mod batch;
mod daemons;
mod journal;
mod restart;

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::value_parser;
use driftline_cluster::ClusterDir;
use driftline_codec::{Release, Version};
use driftline_node::control::Request;

use self::daemons::Daemons;
use self::journal::Journal;
use crate::output::{self, some_of};
use crate::picture::nodes;
use crate::survey::{self, TIMEOUT};

/// Each look at the cluster asks every node.
const RETRY: Duration = Duration::from_millis(500);

/// Restart the whole cluster on this command's release, a few nodes at a time, while its work goes on
///
/// Install the release on every machine first. The arbiter's members are restarted one by one. Each
/// batch of nodes is then drained, restarted and waited for, and last the cluster takes up the release's
/// protocol. If a node cannot be drained or does not come back, this stops. Run it again to go on.
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  driftline upgrade --restart-member 'ssh "$1" systemctl restart driftline-arbiter' \
                    --restart-node 'ssh "$1" systemctl restart driftline-node'
  driftline upgrade --at-once 2    # a cluster that `driftline up` started
  driftline upgrade --finish"#)]
pub struct Args {
    /// A line for sh that restarts a node's daemon with SIGTERM. $1 is its name, and $2 its IP address
    #[arg(long, value_name = "LINE", value_parser = parse_line)]
    restart_node: Option<String>,
    /// The same for a member of the arbiter. $1 is its IP address, and $2 its port
    #[arg(long, value_name = "LINE", value_parser = parse_line)]
    restart_member: Option<String>,
    /// How many nodes to take at a time, at most [default: a tenth of them]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    at_once: Option<u16>,
    /// How long to wait for each drain, and for each daemon to come back
    #[arg(long, default_value = "5m", value_name = "TIME", value_parser = parse_timeout)]
    timeout: Duration,
    /// Leave this node as it is, and do not wait for it if it is down
    #[arg(long, value_name = "NODE")]
    skip: Vec<String>,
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
    #[arg(long, conflicts_with_all = ["keep_protocol", "close_doors", "at_once", "restart_node", "restart_member"])]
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
        let upgrade = Upgrade { dir, args: self };
        if !upgrade.args.finish {
            upgrade.restart_all()?;
        }
        upgrade.raise_protocol()
    }
}

impl Upgrade<'_> {
    fn restart_all(&self) -> Result<()> {
        let Daemons { mut members, mut nodes, protocol } = self.await_whole()?;
        // Or the restarted daemons could not talk to the others.
        Version::try_from(protocol).context("this release cannot join the cluster")?;
        let at_once = self.args.at_once.map_or(nodes.len().div_ceil(10), usize::from);
        let mut journal = self.open_journal(&members)?;
        members.retain(|it| journal.members.contains(&it.run) || it.release != journal.release);
        nodes.retain(|it| it.started < Some(journal.began) || it.release != journal.release);
        // The arbiter of `up` is its supervisor's.
        members.retain(|_| self.args.restart_member.is_some());
        let mut waiting = self.queue(nodes, &journal)?;
        self.save(Some(&journal))?;

        let (member_count, node_count) = (members.len(), waiting.len());
        let all = format!("{member_count} of the arbiter's members and {node_count} of the nodes");
        output::note(format_args!("restarting {all}"));
        let mut roll = |journal: &mut Journal| {
            for member in &members {
                self.await_whole()?;
                self.check_is_ours(journal)?;
                self.restart(&[member], self.args.restart_member.as_deref())?;
                output::note(format_args!("the member at {} is back", member.name));
            }
            while !waiting.is_empty() {
                let Some(names) = self.roll_batch(&mut waiting, at_once, journal)? else {
                    continue;
                };
                let done = node_count - waiting.len();
                output::note(format_args!("back: {names} ({done} of {node_count})"));
            }
            self.check_is_ours(journal)?;
            self.save(None)
        };
        roll(&mut journal).map_err(|error| {
            anyhow!("{error:#}\nThe upgrade has stopped. Mend that, and run it again to go on")
        })?;
        output::line(format_args!("restarted {all} on {}", journal.release))
    }

    fn raise_protocol(&self) -> Result<()> {
        let ours = Release::ours().protocol;
        let Daemons { members, nodes, protocol } = self.await_whole()?;
        if protocol < ours && self.args.keep_protocol {
            return output::line(format_args!(
                "the cluster speaks protocol {protocol}, until `driftline upgrade --finish`"
            ));
        }
        let stays = format!("the cluster goes on with protocol {protocol}");
        ensure!(
            !self.dir.is_supervised() || members.iter().all(|it| it.release.protocol == ours),
            "{stays}, as its arbiter is that of `driftline up`, which only `down` and `up` renew"
        );
        let others = members.iter().chain(&nodes).filter(|it| it.release.protocol != ours);
        let others = Vec::from_iter(others.map(|it| it.name.as_str()));
        ensure!(
            others.is_empty(),
            "{stays}, as these run another release than this command: {}",
            some_of(&others)
        );
        let skipped = nodes::take(self.dir, &self.args.skip)?.into_iter();
        let mut skipped = skipped.filter(|it| protocol < ours && self.args.skip.contains(&it.name));
        if let Some(old) =
            skipped.find(|it| it.release.as_ref().is_some_and(|it| it.protocol < ours))
        {
            bail!("{stays}, as {} runs the release before; upgrade it too", old.name);
        }
        self.retry(|| {
            if self.look()?.protocol < ours {
                self.dir.client(&nodes[0].name)?.call(Request::RaiseProtocol, TIMEOUT)?;
                bail!(
                    "{stays}, as a node that is down may run the release before; bring it back or \
                     `driftline declare-dead` it, and then run `driftline upgrade --finish`"
                );
            }
            Ok(())
        })?;
        output::line(format_args!("the cluster speaks protocol {ours}"))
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

fn parse_line(line: &str) -> Result<String> {
    ensure!(!line.trim().is_empty(), "it restarts nothing");
    let checked = std::process::Command::new("sh").args(["-nc", line]).output()?;
    ensure!(checked.status.success(), "{}", String::from_utf8_lossy(&checked.stderr).trim());
    Ok(line.to_owned())
}

fn parse_timeout(text: &str) -> Result<Duration> {
    Some(humantime::parse_duration(text)?)
        .filter(|it| !it.is_zero())
        .context("nothing is that quick")
}
