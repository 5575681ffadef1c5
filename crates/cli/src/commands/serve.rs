//! `driftline serve`.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail};
use driftline_api::control::service::{
    Command, Definition, Desired, DoorSpec, DoorState, Key, Request, Spec, Status, WORKERS_MAX,
};
use driftline_cluster::ClusterDir;
use driftline_core::Duty;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::services::{self, COPIES_MIN, Log, POLL};
use crate::{job, output, survey};

/// A service that is starting is given up when nothing has got ready for this long...
const START_PATIENCE: Duration = Duration::from_secs(60);
/// ...or when so many workers have failed, and none is ready.
const FAILURES_MAX: u32 = 3;
/// How long this command goes on without any node on its machine, as when the only one restarts.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(30);

/// Start a service: unmodified workers on many nodes, behind real TCP ports
///
/// Each worker takes one connection at a time, and runs COMMAND with it as stdin and stdout. With
/// --port, each is a server that listens by itself. Either kind can be moved in the middle of its
/// connections. Once all is ready, the doors' addresses are printed, one a line.
///
/// The service belongs to the cluster, which replaces lost workers and reopens doors, and it outlives
/// this command and its machine. `driftline service` lists, scales and removes it. Without --name or
/// --detach, Ctrl-C and SIGTERM remove it too.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline serve --listen 127.0.0.1:7000 --workers 4 -- tr a-z A-Z
  driftline serve --listen 127.0.0.1:8080 --workers 16 --churn 10 -- python3 examples/http_worker.py
  driftline serve --name web --detach --listen beta=0.0.0.0:8080 --listen gamma=0.0.0.0:8080 \\
      --port 8000 -- gunicorn --bind :8000 app:app")]
pub struct Args {
    /// A door. Without NODE it is at the node that has that IP address, or else the nodes of this
    /// machine take turns. Port 0 takes a free one, and keeps it
    #[arg(long, required = true, value_name = "[NODE=]IP:PORT")]
    listen: Vec<Listen>,
    /// How many workers there are
    #[arg(long, default_value = "4", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(WORKERS_MAX)))]
    workers: u32,
    /// COMMAND is a server that listens on this TCP port, in a network of its own
    #[arg(long, value_name = "P")]
    port: Option<NonZeroU16>,
    /// The workers' own TCP connections go through this door, which `driftline door` has opened
    /// [default: with --port, they are made as you by the nodes that have the service]
    #[arg(long, value_name = "NAME")]
    door: Option<String>,
    /// What `driftline service` calls it [default: the program's name and a number]
    #[arg(long)]
    name: Option<String>,
    /// Exit once it is ready, and leave it running
    #[arg(short, long)]
    detach: bool,
    /// Make this many random moves a second, or as many as leave each program half its time to run
    #[arg(long, value_name = "N")]
    churn: Option<NonZeroU32>,
    /// Use plain kernel pipes: faster and needing no root, but a write returns before it is saved
    #[arg(long)]
    buffered_writes: bool,
    /// Say on stderr where each worker starts, and each move
    #[arg(short, long)]
    verbose: bool,
    /// The program and its arguments
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

#[derive(Clone)]
struct Listen(Option<String>, SocketAddr);

/// A service that this command has started.
struct Started<'a> {
    dir: &'a ClusterDir,
    key: Key,
    desired: Desired,
    log: Log<'a>,
    is_interrupted: Arc<AtomicBool>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let command = self.command()?;
        let name = self.name.clone().unwrap_or_else(|| invent_name(command.program.as_ref()));
        driftline_api::control::service::check_name(&name).map_err(anyhow::Error::msg)?;
        let key = Key { owner: rustix::process::geteuid().as_raw(), name };
        let homes = homes(dir)?;
        let doors = place_doors(dir, &self.listen, &homes)?;
        let earlier = if self.name.is_some() { services::look_up(dir, &key)? } else { None };
        if earlier.as_ref().is_some_and(|it| !it.desired.is_removed) {
            bail!("there is a service `{}` already; remove it, or choose another name", key.name);
        }
        let id = services::next_stamp(earlier.map_or(0, |it| it.desired.id));
        let desired = Desired { id, is_removed: false, version: id, workers: self.workers };
        let spec = Spec { command, doors, churn: self.churn.map_or(0, NonZeroU32::get) };

        let is_interrupted = Arc::<AtomicBool>::default();
        for signal in job::unignored(&[SIGHUP, SIGINT, SIGTERM]) {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        // A node takes its own kernel's word for more than another node's, as for a port below 1024.
        let has_door = |home: &&String| spec.doors.iter().any(|door| door.node == **home);
        let mut first: Vec<_> = homes.iter().filter(has_door).cloned().collect();
        first.extend(homes.into_iter().take(usize::from(first.is_empty())));
        let definition = Box::new(Definition { name: key.name.clone(), desired, spec });
        let create = |node: &String| {
            services::ask(&mut dir.client(node)?, Request::Create(definition.clone()))
        };
        let created = first.iter().try_for_each(|node| create(node).map(drop));

        let log = Log::new(dir, key.clone(), self.verbose, first);
        let mut service = Started { dir, key, desired, log, is_interrupted };
        match created.map_err(Into::into).and_then(|()| service.await_ready()) {
            Ok(Some(status)) => status.doors.iter().try_for_each(|it| output::line(it.address))?,
            Ok(None) => return service.remove(),
            Err(error) => {
                service.remove().ok();
                return Err(error);
            }
        }
        let name = service.key.name.clone();
        if !self.detach && service.follow()? {
            output::note(format_args!("driftline: the service `{name}` has been removed"));
        } else if !self.detach && self.name.is_none() {
            service.remove()?;
        } else {
            output::note(format_args!(
                "driftline: `{name}` goes on; `driftline service remove {name}` ends it"
            ));
        }
        Ok(())
    }

    /// To run in this command's directory and environment.
    fn command(&self) -> Result<Command> {
        Ok(Command {
            title: self.command.join(" ".as_ref()).to_string_lossy().into_owned(),
            program: locate(&self.command[0]).into(),
            arguments: self.command[1..].to_vec(),
            environment: env::vars_os().collect(),
            directory: env::current_dir().context("cannot find the current directory")?.into(),
            umask: job::umask(),
            port: self.port.map(NonZeroU16::get),
            outbound_door: self.door.clone(),
            buffered_writes: self.buffered_writes,
        })
    }
}

impl Started<'_> {
    /// None if a signal came first.
    fn await_ready(&mut self) -> Result<Option<Status>> {
        let (mut most, mut progress_at) = (0, Instant::now());
        let mut status = Status::default();
        while !self.is_interrupted.load(Ordering::Relaxed) {
            match self.log.poll(&mut io::stderr())? {
                Some((desired, _)) if self.is_ended_by(desired) => {
                    bail!("the service `{}` was removed or replaced as it started", self.key.name)
                }
                Some((desired, Some(new))) if desired.id == self.desired.id => {
                    (self.desired, status) = (desired, new)
                }
                _ => {}
            }
            let ready = status.workers.iter().filter(|it| it.is_ready).count();
            let open = status.doors.iter().filter(|it| it.state == DoorState::Open).count();
            if let Some((door, DoorState::Failed(why))) = status
                .doors
                .iter()
                .map(|it| (it, &it.state))
                .find(|it| matches!(it.1, DoorState::Failed(_)))
            {
                bail!("{why} (on {})", door.node);
            } else if ready == 0 && status.failures >= FAILURES_MAX {
                bail!("its workers keep failing");
            } else if status.copies.len() >= COPIES_MIN
                && open == status.doors.len()
                && ready >= self.desired.workers as usize
            {
                return Ok(Some(status));
            } else if ready + open > most {
                (most, progress_at) = (ready + open, Instant::now());
            } else if progress_at.elapsed() > START_PATIENCE {
                bail!("it did not get ready: {}", obstacle(&status, ready));
            }
            thread::sleep(POLL);
        }
        Ok(None)
    }

    /// Says whether it was removed. Otherwise a signal came.
    fn follow(&mut self) -> Result<bool> {
        let mut heard_at = Instant::now();
        while !self.is_interrupted.load(Ordering::Relaxed) {
            match self.log.poll(&mut io::stderr()) {
                Ok(Some((it, _))) if self.is_ended_by(it) => return Ok(true),
                Ok(_) => heard_at = Instant::now(),
                Err(error) if heard_at.elapsed() > ABSENCE_PATIENCE => {
                    return Err(
                        error.context(format!("lost sight of the service `{}`", self.key.name))
                    );
                }
                Err(_) => {}
            }
            thread::sleep(if self.log.has_leader() { POLL } else { 10 * POLL });
        }
        self.log.poll(&mut io::stderr()).ok();
        Ok(false)
    }

    fn is_ended_by(&self, news: Desired) -> bool {
        (news.id, news.is_removed) > (self.desired.id, false)
    }

    fn remove(&self) -> Result<()> {
        services::remove(self.dir, &self.key, self.desired)
    }
}

impl FromStr for Listen {
    type Err = std::net::AddrParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (node, address) = text.split_once('=').map_or((None, text), |it| (Some(it.0), it.1));
        Ok(Self(node.map(String::from), address.parse()?))
    }
}

fn obstacle(status: &Status, ready: usize) -> String {
    if status.copies.len() < COPIES_MIN {
        "it must be on the disks of two nodes that admit you; their logs say why it is not".into()
    } else if let Some(door) = status.doors.iter().find(|it| it.state != DoorState::Open) {
        format!("{} has not opened its door; is it up and open, and does it admit you?", door.node)
    } else {
        format!("only {ready} workers take connections; does the program listen on that port?")
    }
}

/// The nodes of this machine that take a new service, the open ones first.
fn homes(dir: &ClusterDir) -> Result<Vec<String>> {
    let asked = dir.visit(dir.live_here(survey::TIMEOUT)?, |client| client.info(survey::TIMEOUT));
    let mut homes: Vec<_> =
        asked.into_iter().filter_map(|it| Some(it.answer.ok()?.identity)).collect();
    homes.retain(|home| !home.duty.is_leaving());
    homes.sort_by_key(|home| home.duty != Duty::Open);
    if homes.is_empty() {
        bail!(
            "this machine's node is being drained; use another machine, or `driftline uncordon` it"
        );
    }
    Ok(homes.into_iter().map(|home| home.name).collect())
}

fn place_doors(dir: &ClusterDir, listens: &[Listen], homes: &[String]) -> Result<Vec<DoorSpec>> {
    let (roster, mut turns) = (survey::roster(dir, &homes[0])?, homes.iter().cycle());
    let place = |Listen(node, listen): &Listen| {
        let node = match node {
            Some(name) if roster.iter().any(|it| it.name == *name) => Some(name),
            Some(name) => return Err(survey::no_such_node(name)),
            None => {
                let mut owners = roster.iter().filter(|it| it.address.ip() == listen.ip());
                let sole_owner = owners.next().filter(|_| owners.next().is_none());
                sole_owner.map(|it| &it.name).or_else(|| turns.next())
            }
        };
        Ok(DoorSpec { node: node.cloned().unwrap_or_default(), listen: *listen })
    };
    listens.iter().map(place).collect()
}

fn invent_name(program: &Path) -> String {
    let name = program.file_name().unwrap_or_default().to_string_lossy();
    let name: String = name.chars().filter(char::is_ascii_alphanumeric).take(32).collect();
    format!("{name}-{:06x}", rand::random::<u32>() >> 8)
}

/// Exits as a shell would if there is no such program, which is better than failing each connection.
fn locate(program: &OsString) -> PathBuf {
    let places: Vec<_> = if program.as_encoded_bytes().contains(&b'/') {
        vec![program.into()]
    } else {
        env::split_paths(&env::var_os("PATH").unwrap_or_default())
            .map(|it| it.join(program))
            .collect()
    };
    let runs = |path: &Path| {
        path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
    };
    if let Some(found) = places.iter().find(|path| runs(path)) {
        return found.clone();
    }
    let exists = places.iter().any(|path| path.exists());
    let (problem, status) =
        if exists { ("Permission denied", 126) } else { ("command not found", 127) };
    output::note(format_args!("driftline: {}: {problem}", program.display()));
    std::process::exit(status)
}
