//! `driftline up`: supervises a local cluster, in the foreground or detached.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::value_parser;
use driftline_cluster::{Cluster, ClusterDir, PORT_DEFAULT, Plan, Reception};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::options::{Arbiter, GiveUp, this_binary};
use crate::{output, users};

const WATCH_PERIOD: Duration = Duration::from_millis(100);

/// Start a cluster on this machine, one process a node
///
/// Prints a line that starts with "ready" once every node sees all the others. The cluster ends with
/// this command, or with `driftline down`. If it is detached, SIGHUP reloads its certificates.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline up
  driftline up --nodes 200 --detach
  driftline up --arbiter etcd --dir /tmp/second")]
pub struct Args {
    /// How many nodes; they are named n0, n1 and so on
    #[arg(long, short, default_value_t = 4, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    nodes: u16,
    /// Return once the cluster is ready, and leave it running
    #[arg(long, short)]
    detach: bool,
    /// What settles moves in doubt, and keeps the roster and the names
    #[arg(long, value_enum, default_value_t = Arbiter::Embedded)]
    arbiter: Arbiter,
    /// The port on each node's own loopback address; the arbiter takes the next
    #[arg(long, default_value_t = PORT_DEFAULT, value_parser = value_parser!(u16).range(1..65535))]
    port: u16,
    #[command(flatten)]
    give_up: GiveUp,
    #[command(flatten)]
    users: users::Options,
    /// Set by `--detach` on the copy of this command that stays.
    #[arg(long, hide = true)]
    detached: bool,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        driftline_stage::check_kernel()?;
        driftline_stage::check_reserved_ids()?;
        if self.detach && !self.detached { detach(dir) } else { self.supervise(dir) }
    }

    fn supervise(self, dir: &ClusterDir) -> Result<()> {
        let began = Instant::now();
        let plan = Plan::new(self.nodes.into(), this_binary()?);
        let mut cluster = Cluster::start(Plan {
            dir: Some(dir.path().into()),
            arbiter: self.arbiter.into(),
            port: self.port,
            give_up: self.give_up.give_up,
            own_sessions: true,
            // On one machine, every node sees the same files.
            node_flags: [self.users.flags(), vec!["--shared-paths=/".to_owned()]].concat(),
            ..plan
        })?;
        let reception = Reception::open(&cluster)?;
        // Until here a signal simply kills us, and the nodes die with us.
        let mut signals = Signals::new([SIGINT, SIGTERM])?;
        // In the foreground it means that the terminal has gone.
        let mut hangups = Signals::new(self.detached.then_some(SIGHUP))?;

        let (nodes, path, took) = (self.nodes, dir.path().display(), began.elapsed().as_secs_f64());
        if !output::line_if_read(format_args!("ready: {nodes} nodes in {path}, after {took:.1} s"))?
        {
            return Ok(());
        }
        if !self.detached {
            advise(dir, "Ctrl-C");
        }
        while signals.pending().next().is_none() {
            hangups.pending().filter_map(|_| cluster.reload().err()).for_each(output::warning);
            cluster.crashed().into_iter().for_each(output::warning);
            reception.attend(&mut cluster);
            thread::sleep(WATCH_PERIOD);
        }
        Ok(())
    }
}

/// Runs this command again in a session of its own, and passes on its first line or its error.
fn detach(dir: &ClusterDir) -> Result<()> {
    let mut command = Command::new(this_binary()?);
    command.args(std::env::args_os().skip(1)).arg("--detached");
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // SAFETY: the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    let mut supervisor = command.spawn().context("cannot start the supervisor")?;

    let mut ready = String::new();
    BufReader::new(supervisor.stdout.take().expect("it is piped")).read_line(&mut ready)?;
    if ready.is_empty() {
        let failure = supervisor.wait_with_output()?;
        output::note(String::from_utf8_lossy(&failure.stderr).trim_end());
        process::exit(failure.status.code().unwrap_or(1));
    }
    output::line(ready)?;
    advise(dir, "driftline down");
    Ok(())
}

fn advise(dir: &ClusterDir, to_stop: &str) {
    output::note("\nTry:");
    if dir.path() != ClusterDir::of_this_user().path() {
        output::note(format_args!("  export DRIFTLINE_DIR={}", dir.path().display()));
    }
    output::note(format_args!(
        "  driftline spawn      to start a pipeline
  driftline ps         to see where its stages run
  driftline move ID    to move one
  {to_stop:<20} to stop the cluster"
    ));
}
