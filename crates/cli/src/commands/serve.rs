//! `driftline serve`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result, bail};
use driftline_cluster::ClusterDir;
use driftline_core::Duty;
use driftline_node::control::service::{
    DOORS_MAX, Definition, Desired, DoorSpec, DoorState, Edition, Key, Spec, Status, WORKERS_MAX,
    check_name,
};
use driftline_service::START_PATIENCE;
use driftline_stage::Input;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::run::die_of;
use crate::services::{COPIES_MIN, Log, POLL, Stderr, creation};
use crate::{crew, output, survey};

/// A service that is starting is given up when so many workers have failed, and none is ready.
const FAILURES_MAX: u32 = 3;
/// A service starts on so many nodes of this machine, if there are, so that one can take over
/// another's port, and see this command end.
const HOMES_MIN: usize = 3;
const TITLE_CHARS_MAX: usize = 200;
/// How long this command goes on without any node on its machine, as when the only one restarts.
const ABSENCE_PATIENCE: Duration = Duration::from_secs(30);

/// Put unmodified workers on many nodes behind real TCP ports
///
/// Each worker takes one connection at a time, and runs COMMAND with it as stdin and stdout. With
/// --port, COMMAND is instead a server that listens for itself. Either can be moved in the middle of its
/// connections. Once all is ready, the addresses are printed, one a line.
///
/// The cluster replaces lost workers and reopens doors. The service ends with this command, unless it
/// is detached. `driftline service` lists, scales, updates and removes it.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline serve --listen 127.0.0.1:7000 --workers 4 -- tr a-z A-Z
  driftline serve --listen 127.0.0.1:8080 --workers 16 --churn 10 -- python3 examples/http_worker.py
  driftline serve --listen 0.0.0.0:8080 --port 8000 -- gunicorn --bind :8000 app:app
  driftline serve --name web --detach --listen beta=0.0.0.0:8080 --listen gamma=0.0.0.0:8080 \\
      -- python3 examples/http_worker.py")]
pub struct Args {
    /// A door. Without NODE it is an address of this machine, whose nodes take
    /// turns. Port 0 takes a free one, and keeps it
    #[arg(long, required = true, value_name = "[NODE=]IP:PORT")]
    listen: Vec<Listen>,
    /// How many workers there are
    #[arg(long, default_value = "4", value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(WORKERS_MAX)))]
    workers: u32,
    /// What `driftline service` calls it [default: the program's name and a number]
    #[arg(long)]
    name: Option<String>,
    /// Exit once it is ready, and leave it running: it then outlives any one machine
    #[arg(short, long)]
    detach: bool,
    #[command(flatten)]
    workload: Workload,
}

/// What the workers run.
#[derive(clap::Args)]
#[group(skip)]
pub struct Workload {
    /// Each worker is a server that listens on this TCP port by itself, and takes many connections at once
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    pub port: Option<u16>,
    #[command(flatten)]
    options: crew::Options,
    /// The program and its arguments
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

#[derive(Clone)]
struct Listen(Option<String>, SocketAddr);

/// A service that this command has started.
struct Started<'a> {
    key: Key,
    log: Log<'a>,
    /// Unless it is detached.
    stderr: Option<Stderr<'a>>,
    /// That of the last leader to be heard.
    term: u64,
    /// The one that has come, or 0.
    signal: Arc<AtomicUsize>,
    is_announced: bool,
    /// When the first of the latest polls failed. The command may have been stopped before that.
    blind_since: Option<Instant>,
}

impl Workload {
    pub fn program(&self) -> Result<PathBuf> {
        if super::run::is_under_fakeroot() {
            bail!("a worker cannot reach the daemon of `fakeroot`; put `fakeroot` after the `--`");
        }
        Ok(locate(&self.command[0]))
    }

    /// With the number 0.
    pub fn edition(
        &self,
        dir: &ClusterDir,
        program: PathBuf,
        is_detached: bool,
    ) -> Result<Edition> {
        let grant = self.options.allocation.resolve(dir, is_detached)?;
        let input = self.port.map_or(Input::Listener, |port| Input::Server { port });
        let mut plan = self.options.plan(program.into(), self.command[1..].to_vec(), input)?;
        plan.needs_declared_directory = true;
        grant.apply(&mut plan);
        let command = self.command.join(" ".as_ref());
        super::run::temporary::arrange_for_worker(&mut plan, self.options.tmp, &command)?;
        Ok(Edition {
            number: 0,
            title: command.to_string_lossy().chars().take(TITLE_CHARS_MAX).collect(),
            plan: plan.to_stored(),
            churn: self.options.churn.map_or(0, u32::from),
            nodes: grant.allocation.nodes,
            grace: None,
        })
    }

    pub fn is_verbose(&self) -> bool {
        self.options.verbose
    }
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let program = self.workload.program()?;
        let name = self.name.clone().unwrap_or_else(|| invent_name(&program));
        check_name(&name).map_err(anyhow::Error::msg)?;
        let key = Key { owner: rustix::process::geteuid().as_raw(), name };
        let spec = self.spec(dir, program)?;
        let id = creation::prepare(dir, &key, &spec.homes)?;
        let desired = Desired::new(id, self.workers);
        let homes = spec.homes.clone();
        let definition = Definition { name: key.name.clone(), desired, spec, since: None };
        definition.check().map_err(anyhow::Error::msg)?;

        let came = Arc::<AtomicUsize>::default();
        for signal in
            [SIGHUP, SIGINT, SIGTERM].into_iter().filter(|&it| !crew::ATTRIBUTES.ignores(it))
        {
            signal_hook::flag::register_usize(signal, came.clone(), signal as usize)?;
        }
        for (index, home) in homes.iter().enumerate() {
            // The leader starts a controller on any further home that fails here.
            if let (Err(error), 0) = (creation::create(dir, home, &definition, index == 0), index) {
                if error.is::<creation::Interrupted>() {
                    warn_if_left(&key, creation::retract(dir, &key, desired));
                }
                return Err(error);
            }
            if !self.detach {
                creation::tie(dir, Some(home), &key, id);
            }
        }
        if !self.detach && dir.names().len() > homes.len() {
            creation::tie(dir, None, &key, id);
        }
        let mut log =
            Log::new(dir, key.clone(), desired, self.workload.is_verbose(), homes.clone());
        log.is_new = true;
        let stderr = (!self.detach).then(|| Stderr::new(dir, key.clone(), id));
        let mut service = Started {
            key,
            log,
            stderr,
            term: 0,
            signal: came,
            is_announced: false,
            blind_since: None,
        };
        let goes_on = service.attend(self.detach);
        if !matches!(goes_on, Ok(true)) {
            // SIGTERM and SIGHUP are how one that serves is asked to end. Ctrl-C must also stop its script.
            let fatal = service.signal().filter(|&it| it == SIGINT || !service.is_announced);
            if !service.log.desired.is_removed {
                service.stderr.iter_mut().for_each(Stderr::flush);
            }
            let nodes = BTreeSet::from_iter(service.log.copies.into_iter().chain(homes));
            creation::untie(dir, nodes.into_iter().collect(), &service.key, id);
            if self.detach {
                warn_if_left(&service.key, creation::retract(dir, &service.key, desired));
            }
            fatal.into_iter().for_each(die_of);
        }
        goes_on.map(drop)
    }

    fn spec(&self, dir: &ClusterDir, program: PathBuf) -> Result<Spec> {
        let Edition { title, plan, churn, nodes, .. } =
            self.workload.edition(dir, program, self.detach)?;
        let mut homes = homes(dir)?;
        let doors = place_doors(dir, &self.listen, &homes)?;
        let has_door = |home: &String| doors.iter().any(|door| door.node == *home);
        homes.sort_by_key(|home| !has_door(home));
        let fewest =
            if !self.detach || doors.iter().any(|door| door.fails_over) { HOMES_MIN } else { 1 };
        homes.truncate(homes.iter().filter(|home| has_door(home)).count().max(fewest));
        // After a reboot, an heir of an attached service would take the port from its caller's successor.
        let has_heirs = self.detach && doors.iter().any(|door| door.fails_over);
        let others = dir.names().into_iter().filter(|it| has_heirs && !homes.contains(it));
        let heirs = others.take(DOORS_MAX).collect();
        let (is_server, is_tied) = (self.workload.port.is_some(), !self.detach);
        Ok(Spec { title, plan, is_server, doors, homes, is_tied, churn, heirs, nodes })
    }
}

impl Started<'_> {
    /// Says whether the service is to go on without this command.
    fn attend(&mut self, detaches: bool) -> Result<bool> {
        let Some(status) = self.await_ready()? else { return Ok(false) };
        status.doors.iter().try_for_each(|door| output::line(door.address))?;
        self.is_announced = true;
        let name = self.key.name.clone();
        if detaches {
            output::note(format_args!(
                "driftline: `{name}` goes on; `driftline service remove {name}` ends it"
            ));
        } else if self.follow()? {
            self.stderr.iter_mut().for_each(Stderr::finish);
            output::note(format_args!("driftline: the service `{name}` has been removed"));
        }
        Ok(detaches)
    }

    /// None if a signal came first.
    fn await_ready(&mut self) -> Result<Option<Status>> {
        let (mut most, mut progress_at) = (0, Instant::now());
        let mut status = Status::default();
        while self.signal().is_none() {
            status = self.poll()?.unwrap_or(status);
            if self.log.desired.is_removed {
                self.stderr.iter_mut().for_each(Stderr::finish);
                bail!("the service `{}` was removed as it started", self.key.name)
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
                && ready >= self.log.desired.workers as usize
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
        while self.signal().is_none() {
            self.poll()?;
            if self.log.desired.is_removed {
                return Ok(true);
            }
            let pause = if self.log.has_leader() { POLL } else { 5 * POLL };
            thread::sleep(
                if self.log.is_busy || self.stderr.as_ref().is_some_and(Stderr::is_busy) {
                    POLL / 10
                } else {
                    pause
                },
            );
        }
        let news = self.log.poll(&mut io::stderr());
        news.map(|_| false).with_context(|| {
            format!(
                "lost sight of the service `{}`, so some of its stderr may not be shown",
                self.key.name
            )
        })
    }

    /// As `Log::poll`, but it outlasts a restart of this machine's node.
    fn poll(&mut self) -> Result<Option<Status>> {
        self.stderr.iter_mut().for_each(Stderr::poll);
        let news = self.log.poll(&mut io::stderr());
        if let (Some(stderr), Ok(Some(status))) = (&mut self.stderr, &news) {
            stderr.expect(
                status.stream,
                std::mem::replace(&mut self.term, status.term) != status.term,
            );
        }
        match news {
            Err(_)
                if self.blind_since.get_or_insert_with(Instant::now).elapsed()
                    <= ABSENCE_PATIENCE =>
            {
                Ok(None)
            }
            news => {
                self.blind_since = None;
                news.with_context(|| format!("lost sight of the service `{}`", self.key.name))
            }
        }
    }

    fn signal(&self) -> Option<i32> {
        Some(self.signal.load(Ordering::Relaxed) as i32).filter(|&it| it != 0)
    }
}

impl FromStr for Listen {
    type Err = std::net::AddrParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (node, address) = text.split_once('=').map_or((None, text), |it| (Some(it.0), it.1));
        Ok(Self(node.map(String::from), address.parse()?))
    }
}

fn warn_if_left(Key { name, .. }: &Key, removal: Result<()>) {
    if removal.is_err() {
        output::warning(format_args!(
            "`{name}` may go on; `driftline service remove {name}` ends it"
        ));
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

/// The nodes of this machine that take a new service. A cordoned one does only if none is open.
fn homes(dir: &ClusterDir) -> Result<Vec<String>> {
    let asked = dir.visit(dir.live_here(survey::TIMEOUT)?, |client| client.info(survey::TIMEOUT));
    let mut homes: Vec<_> =
        asked.into_iter().filter_map(|it| Some(it.answer.ok()?.identity)).collect();
    homes.retain(|home| !home.duty.is_leaving());
    if homes.iter().any(|home| home.duty == Duty::Open) {
        homes.retain(|home| home.duty == Duty::Open);
    }
    if homes.is_empty() {
        bail!(
            "this machine's node is being drained; use another machine, or `driftline uncordon` it"
        );
    }
    Ok(homes.into_iter().map(|home| home.name).collect())
}

fn place_doors(dir: &ClusterDir, listens: &[Listen], homes: &[String]) -> Result<Vec<DoorSpec>> {
    let (roster, mut turns) = (survey::roster(dir, &homes[0])?, homes.iter().cycle());
    if roster.len() < COPIES_MIN {
        bail!("a service needs two nodes, and the cluster has only one");
    }
    let place = |Listen(node, listen): &Listen| {
        if let Some(name) = node {
            let found =
                roster.iter().filter(|it| it.name == *name).min_by_key(|it| it.duty != Duty::Open);
            let duty = found.ok_or_else(|| survey::no_such_node(name))?.duty;
            if duty != Duty::Open && !homes.contains(name) {
                bail!("{name} is {}; choose another node, or `driftline uncordon` it", duty.name());
            }
        }
        let chosen = node.as_ref().or_else(|| turns.next()).cloned().unwrap_or_default();
        Ok(DoorSpec { node: chosen, listen: *listen, fails_over: node.is_none() })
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
