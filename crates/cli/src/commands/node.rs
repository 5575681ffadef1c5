//! `driftline node`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use clap::Parser;
use driftline_cluster::ClusterDir;
use driftline_node::Config;
use driftline_node::program::Programs;
use driftline_stage::Paths;

use super::Command;
use crate::options::Certificates;
use crate::settings::{self, FromFile};
use crate::{Cli, logging, monitor, users};

/// Run one node in the foreground, for a cluster of real machines
///
/// Commands on this machine find it through --dir. It logs to stderr.
/// SIGHUP makes it read its file and its certificates again. SIGTERM drains it, leaves its doors'
/// connections to the next daemon, and stops it; a second SIGTERM, or SIGINT, stops it at once.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline node --name alpha --zone rack1 --listen 10.0.0.1:7400 \\
      --arbiter 10.0.0.1:7401,10.0.0.2:7401,10.0.0.3:7401 \\
      --cacert ca.pem --cert alpha.pem --key alpha.key")]
pub struct Args {
    #[command(flatten)]
    file: FromFile,
    /// The name for which its certificate was issued
    #[arg(long, env = "DRIFTLINE_NAME")]
    name: String,
    /// A label for the nodes that fail together with this one, such as its rack [default: the machine's host name]
    // It keeps a stream's two copies out of one rack; its cost was not measured. Unset, since a node
    // knows only its own machine. Set it wherever machines share power or a switch.
    // See `zone-loss` in `journal/fault-campaigns.md`.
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
    /// Where it keeps its copies of services. Give one that outlives a reboot [default: DIR/state/NAME, or
    /// ~/.local/state/driftline/DIR/NAME if DIR is the default one or in memory]
    #[arg(long, env = "DRIFTLINE_STATE_DIR", value_name = "DIR")]
    state_dir: Option<PathBuf>,
    /// The memory for bytes in streams. Past it each stream carries one write at a time, so leave
    /// room for that
    #[arg(long, env = "DRIFTLINE_BUDGET", default_value_t = ByteSize(Config::BUDGET_BYTES_DEFAULT), value_name = "SIZE")]
    budget: ByteSize,
    /// The same for FIFOs and other shared streams alone. After a crash their bytes must be copied
    /// again within 5 s, so give no more than its link carries in 3 s. The default suits 100 Mbit/s
    #[arg(long, env = "DRIFTLINE_SHARED_BUDGET", default_value_t = ByteSize(Config::SHARED_BYTES_DEFAULT), value_name = "SIZE", value_parser = crate::users::memory_limit)]
    shared_budget: ByteSize,
    /// How many shared streams it keeps whose readers are on several nodes, or that have none yet.
    /// After a crash they must all fail over within 5 s
    #[arg(long, env = "DRIFTLINE_SHARED_STREAMS", default_value_t = Config::SHARED_STREAMS_DEFAULT, value_name = "N", value_parser = clap::value_parser!(u64).range(16..))]
    shared_streams: u64,
    #[command(flatten)]
    give_up: crate::options::GiveUp,
    /// How long SIGTERM may drain it; what is still here then is lost [default: 60s, or until the
    /// programs that cannot leave have read their saved bytes]
    #[arg(long, env = "DRIFTLINE_DRAIN_TIMEOUT", value_name = "TIME", value_parser = humantime::parse_duration)]
    drain_timeout: Option<Duration>,
    /// How long it may stay awake for a busy program's next call, on a core that is otherwise idle.
    /// It shortens each write, and shows as CPU time; 0s turns it off
    #[arg(long, env = "DRIFTLINE_SPIN", default_value = "250us", value_name = "TIME", value_parser = humantime::parse_duration)]
    spin: Duration,
    /// Let programs run as root. Any node of the cluster can then run anything here
    // It lets root's own programs start here and move here; nothing was measured. Off, since one
    // stolen node key then gives root on this machine. Turn it on only where every node is trusted
    // as root on every other. See `journal/trust-between-users.md`.
    #[arg(long, env = "DRIFTLINE_ALLOW_ROOT")]
    allow_root: bool,
    /// Directories that are one file system on all nodes, such as NFS. An unmodified program that has
    /// written anywhere else, but for its own $TMPDIR, does not move [default: none]
    // It lets programs that write there move; how many more do was not measured. Off, since a node
    // cannot tell which directories the others share, and a wrong claim parts a program from its
    // files. Name each file system that all nodes mount at the same path. See
    // `journal/moving-real-jobs.md` and `journal/bug-move-swapped-or-missed-files.md`.
    #[arg(long, env = "DRIFTLINE_SHARED_PATHS", value_delimiter = ',', value_name = "DIR,...", value_parser = absolute)]
    shared_paths: Vec<PathBuf>,
    /// Directories of which all nodes have equal copies. A program may have files open there for
    /// reading, and still move
    #[arg(long, env = "DRIFTLINE_SAME_PATHS", value_delimiter = ',', value_name = "DIR,...", value_parser = absolute_or_none, default_value = "/usr,/etc,/bin,/sbin,/lib,/lib64")]
    same_paths: Vec<Option<PathBuf>>,
    /// Directories of this machine's own that any stage may use, besides /tmp, /var/tmp and /dev/shm. A
    /// stage from another machine sees no other undeclared file [default: none]
    // It lets stages use a local disk, as for spills; nothing was measured. Off, since a result that
    // is written there stays on whichever machine its stage ran on. Name each directory that users
    // know to be scratch. See `journal/bug-a-stage-got-another-machines-files.md`.
    #[arg(long, env = "DRIFTLINE_SCRATCH_PATHS", value_delimiter = ',', value_name = "DIR,...", value_parser = absolute)]
    scratch_paths: Vec<PathBuf>,
    /// Start no real program, as a node of `driftline machine` must not
    // It keeps whoever holds the bench's key from running code on this machine; nothing was
    // measured. Off, since such a node is of no use for real work. `driftline machine` turns it on,
    // and nobody else need. `journal/machines.md` is about that command.
    #[arg(long, hide = true)]
    simulated_only: bool,
    #[command(flatten)]
    pub monitor: monitor::Options,
    #[command(flatten)]
    logging: logging::Options,
    #[command(flatten)]
    users: users::Options,
    #[command(flatten)]
    certificates: Certificates,
}

impl Args {
    pub fn run(self, dir: &ClusterDir, lab: crate::Lab) -> Result<()> {
        driftline_stage::check_kernel()?;
        driftline_stage::check_reserved_ids()?;
        let log = self.logging.start()?;
        dir.create()?;
        if self.state_dir.is_none() {
            let place = dir.lasting_state(&self.name);
            tracing::warn!(
                "this node has no `state-dir`, so its copies of services last only as long as {} does",
                place.display()
            );
        }
        if self.users.names_others() {
            dir.open_to_all()?;
        }
        let mut programs = Programs::default();
        crate::sample::register(&mut programs);
        (lab.register)(&mut programs, dir.path());
        driftline_service::register(&mut programs);
        // A command inside a stage must find this machine's nodes.
        driftline_stage::register(&mut programs, self.paths(&[std::path::absolute(dir.path())?]));
        driftline_jobs::register(&mut programs);
        if self.simulated_only {
            programs.forbid_real_programs();
        }
        self.monitor.start(monitor::node::watch(dir.socket(&self.name)))?;
        let fixed = (self.monitor.clone(), self.logging.log_format, self.paths(&[]));
        let mut is_open = self.users.names_others();
        let reread = Box::new(move || {
            reread(&log, &fixed, &mut is_open).map_err(|error| format!("{error:#}"))
        });
        Ok(driftline_node::serve(self.config(dir)?, programs, reread)?)
    }

    fn paths(&self, more_scratch: &[PathBuf]) -> Paths {
        let same = Vec::from_iter(self.same_paths.iter().flatten().cloned());
        Paths::new(&self.shared_paths, &same, &[&self.scratch_paths, more_scratch].concat())
    }

    pub fn config(self, dir: &ClusterDir) -> Result<Config> {
        Ok(Config {
            zone: self.zone.filter(|it| !it.is_empty()).unwrap_or_else(host_name),
            control: dir.socket(&self.name),
            state_dir: self.state_dir.unwrap_or_else(|| dir.lasting_state(&self.name)),
            name: self.name,
            listen: self.listen,
            arbiter: self.arbiter,
            credentials: self.certificates.load()?,
            budget_bytes: self.budget.as_u64(),
            shared_bytes: self.shared_budget.as_u64(),
            shared_streams: self.shared_streams,
            give_up: self.give_up.give_up,
            users: self.users.users(self.allow_root),
            drain_timeout: self.drain_timeout,
            spin: self.spin,
        })
    }
}

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

fn absolute(text: &str) -> Result<PathBuf, &'static str> {
    Some(PathBuf::from(text)).filter(|path| path.is_absolute()).ok_or("it must start with /")
}

fn absolute_or_none(text: &str) -> Result<Option<PathBuf>, &'static str> {
    (!text.is_empty()).then(|| absolute(text)).transpose()
}

/// `is_open` says whether the directory has been opened to other users, which is done only once.
fn reread(
    log: &logging::Log,
    fixed: &(monitor::Options, logging::Format, Paths),
    is_open: &mut bool,
) -> Result<Config> {
    let parsed = Cli::try_parse_from(settings::arguments()?);
    let Cli { cluster, command, .. } = parsed.map_err(|error| anyhow!(settings::gist(&error)))?;
    let Some(Command::Node(args)) = command else { unreachable!("our arguments have not changed") };
    if (args.monitor.clone(), args.logging.log_format, args.paths(&[])) != *fixed {
        tracing::warn!(
            "`metrics`, `log-format` and the paths take effect only when the node restarts"
        );
    }
    let (logging, names_others) = (args.logging.clone(), args.users.names_others());
    let config = args.config(&cluster.dir())?;
    config.check()?;
    if names_others && !*is_open {
        cluster.dir().open_to_all()?;
        *is_open = true;
    }
    log.refilter(&logging);
    Ok(config)
}
