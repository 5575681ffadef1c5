//! `driftline service`.

use std::net::SocketAddr;
use std::time::Duration;
use std::{fmt, io, thread};

use anyhow::{Result, bail};
use driftline_cluster::ClusterDir;
use driftline_node::control::service::{
    DoorState, Edition, Editions, Key, WORKERS_MAX, WorkerStatus,
};
use serde::Serialize;

use super::serve::Workload;
use crate::options::{Format, Listing};
use crate::output::{self, Row};
use crate::services::{self, Log, POLL, Service, Survey, key_of, update};

/// A worker's deadlines are no further off.
const GRACE_MAX: Duration = Duration::from_secs(3600);

/// List, scale, update and remove the services that `serve` has started
///
/// Each user sees their own. An administrator sees all, and writes another's name as ~UID/NAME.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline service list
  driftline service scale web 12
  driftline service update web -- python3 v2/http_worker.py
  driftline service logs web --follow
  driftline service remove web")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the services, with their workers and doors
    #[command(visible_alias = "ls")]
    List(Listing),
    /// Show one service: each door, each worker, and the nodes that have it on disk
    Show {
        #[arg(value_parser = key_of)]
        name: Key,
        #[command(flatten)]
        format: Format,
    },
    /// Change the number of workers. One that is too many has 30 s to finish with its connections
    Scale {
        #[arg(value_parser = key_of)]
        name: Key,
        #[arg(value_parser = clap::value_parser!(u32).range(..=i64::from(WORKERS_MAX)))]
        workers: u32,
    },
    /// Replace a service's workers with those of a new command, behind its open doors
    ///
    /// The workers' directory, environment and options become those of this command, so repeat all that `serve` had
    /// for them. The command is tried first, by one worker. If it fails to start, the old workers go on.
    /// An old worker takes no more connections once a new one is ready in its place, and ends with its last.
    Update {
        #[arg(value_parser = key_of)]
        name: Key,
        /// End an old worker after this time, even if it still has connections [default: never]
        // Off, since a client that keeps its connection can then lose a request. See `journal/updating-services.md`.
        #[arg(long, value_name = "TIME", value_parser = parse_grace)]
        grace: Option<Duration>,
        #[command(flatten)]
        workload: Box<Workload>,
    },
    /// Close a service's doors, end its workers and forget it
    #[command(visible_alias = "rm")]
    Remove {
        #[arg(value_parser = key_of)]
        name: Key,
    },
    /// Print a service's log, with what a detached one's workers have lately written to stderr
    Logs {
        #[arg(value_parser = key_of)]
        name: Key,
        /// Go on until the service is removed
        #[arg(short, long)]
        follow: bool,
        /// Also say where each worker starts, and each move
        #[arg(short, long)]
        verbose: bool,
    },
}

#[derive(Serialize)]
struct Shown {
    name: String,
    owner: u32,
    command: String,
    desired: u32,
    ready: usize,
    /// None during an election, when nothing is known of doors and workers.
    leader: Option<String>,
    /// The nodes that have it on disk.
    copies: Vec<String>,
    doors: Vec<Door>,
    workers: Vec<Worker>,
    problems: Vec<String>,
}

#[derive(Serialize)]
struct Door {
    node: String,
    address: SocketAddr,
    state: &'static str,
}

#[derive(Serialize)]
struct Worker {
    number: u64,
    node: String,
    state: &'static str,
    /// Whether it runs the service's command, that of before an update, or one that an update tries.
    edition: &'static str,
    moves: u64,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        match self.action {
            Action::List(listing) => {
                let Survey { services, unheard, doubt } = services::survey_all(dir, None)?;
                if let Some(doubt) = doubt {
                    output::warning(format_args!("the list may be out of date: {doubt:#}"));
                }
                if !unheard.is_empty() {
                    let nodes =
                        output::some_of(&Vec::from_iter(unheard.iter().map(String::as_str)));
                    output::warning(format_args!("leaving out {nodes}, from which no list came"));
                }
                listing.print(&Vec::from_iter(services.iter().map(Shown::from)))
            }
            Action::Show { name, format } => {
                format.print(&Shown::from(&services::find(dir, &name)?))
            }
            Action::Scale { name, workers } => services::scale(dir, &name, workers),
            Action::Update { name, grace, workload } => {
                let edition =
                    Edition { grace, ..workload.edition(dir, workload.program()?, true)? };
                update::run(dir, &name, edition, workload.port.is_some(), workload.is_verbose())
            }
            Action::Remove { name } => services::remove(dir, &name),
            Action::Logs { name, follow, verbose } => {
                logs(dir, &services::find(dir, &name)?, follow, verbose)
            }
        }
    }
}

fn parse_grace(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(time <= GRACE_MAX, "it is an hour at most; leave it out for no limit");
    Ok(time)
}

fn logs(dir: &ClusterDir, service: &Service, follow: bool, verbose: bool) -> Result<()> {
    let copies = service.current().map(|(node, _)| node.clone()).collect();
    let mut log = Log::new(dir, service.key.clone(), service.desired, verbose, copies);
    loop {
        match log.poll(&mut io::stdout())? {
            _ if log.desired.is_removed => return Ok(()),
            Some(_) if !follow => return Ok(()),
            _ if !follow && !log.has_leader() => {
                bail!("the service has no leader just now; try again")
            }
            _ => thread::sleep(POLL),
        }
    }
}

impl From<&Service> for Shown {
    fn from(service: &Service) -> Self {
        let status = service.leader().map(|it| it.1.clone()).unwrap_or_default();
        let mut problems: Vec<_> = service
            .current()
            .filter_map(|(node, it)| Some(format!("{node}: {}", it.problem.as_ref()?)))
            .collect();
        if service.current().next().is_none() {
            problems.push("no node with a copy of it answers".into());
        }
        let mut doors = Vec::new();
        for door in status.doors {
            let state = match door.state {
                DoorState::Open => "open",
                DoorState::Absent => "down",
                DoorState::Draining => "draining",
                DoorState::Failed(why) => {
                    problems.push(format!("{}: {why}", door.node));
                    "failed"
                }
            };
            doors.push(Door { node: door.node, address: door.address, state });
        }
        if status.failures > 0 {
            problems.push(format!("{} workers have failed lately; see its logs", status.failures));
        }
        let editions = service.desired.editions;
        let mut workers =
            Vec::from_iter(status.workers.into_iter().map(|it| Worker::new(it, editions)));
        workers.sort_by_key(|it| it.number);
        let command = service.current().map(|it| it.1.command.clone()).max().unwrap_or_default();
        let is_saved = |it: &&(_, driftline_node::control::service::Replica)| {
            it.1.is_saved && it.1.is_confirmed && it.1.command == command
        };
        Self {
            name: service.key.name.clone(),
            owner: service.key.owner,
            command: command.clone(),
            desired: service.desired.workers,
            ready: workers.iter().filter(|it| ["ready", "moving"].contains(&it.state)).count(),
            leader: service.leader().map(|it| it.0.to_owned()),
            copies: service.current().filter(is_saved).map(|it| it.0.clone()).collect(),
            doors,
            workers,
            problems,
        }
    }
}

impl Worker {
    fn new(status: WorkerStatus, editions: Editions) -> Self {
        let edition = match status.edition {
            it if it == editions.current => "current",
            it if it > editions.current => "trial",
            _ => "old",
        };
        let state = match status {
            WorkerStatus { is_retiring: true, .. } => "retiring",
            WorkerStatus { is_ready: false, .. } => "starting",
            WorkerStatus { is_moving: true, .. } => "moving",
            _ => "ready",
        };
        Self { number: status.number, node: status.node, state, edition, moves: status.moves }
    }
}

impl Row for Shown {
    const COLUMNS: &[&str] = &["NAME", "USER", "WORKERS", "DOORS", "COPIES", "COMMAND"];

    fn cells(&self) -> Vec<String> {
        let open = self.doors.iter().filter(|it| it.state == "open").count();
        let if_led = |text: String| output::or_dash(self.leader.as_ref().map(|_| text));
        vec![
            self.name.clone(),
            self.owner.to_string(),
            format!("{}/{}", if_led(self.ready.to_string()), self.desired),
            if_led(format!("{open}/{}", self.doors.len())),
            self.copies.len().to_string(),
            self.command.clone(),
        ]
    }
}

impl Row for Door {
    const COLUMNS: &[&str] = &["DOOR", "NODE", "STATE"];

    fn cells(&self) -> Vec<String> {
        vec![self.address.to_string(), self.node.clone(), self.state.into()]
    }
}

impl Row for Worker {
    const COLUMNS: &[&str] = &["WORKER", "NODE", "STATE", "MOVES"];

    fn cells(&self) -> Vec<String> {
        let state = match self.edition {
            "current" => self.state.into(),
            other => format!("{} ({other})", self.state),
        };
        vec![self.number.to_string(), self.node.clone(), state, self.moves.to_string()]
    }
}

impl fmt::Display for Shown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", output::table(std::slice::from_ref(self)))?;
        writeln!(f, "on the disks of {}", self.copies.join(", "))?;
        match &self.leader {
            Some(node) => writeln!(
                f,
                "led by {node}\n\n{}\n\n{}",
                output::table(&self.doors),
                output::table(&self.workers)
            )?,
            None => {
                writeln!(f, "no node leads it just now; its doors and workers go on meanwhile")?
            }
        }
        self.problems
            .iter()
            .try_for_each(|it| write!(f, "\nproblem: {}", it.replace(char::is_control, " ")))
    }
}
