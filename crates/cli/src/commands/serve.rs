//! `driftline serve`.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use anyhow::{Context, Result, bail};
use driftline_client::{Framing, Listener};
use driftline_cluster::ClusterDir;
use driftline_core::{NodeId, ProcessId};
use driftline_local::socket_beside;
use driftline_node::control::{Client, Request, Response};
use driftline_stage::{Input, Plan};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::crew::{self, Crew, News, stdio};
use crate::{output, survey};

/// The connections that may wait for a worker at each door.
const BACKLOG: u32 = 4096;

/// Put unmodified workers on many nodes behind real TCP ports
///
/// Each worker takes one connection at a time, and runs COMMAND with it as stdin and stdout. It can
/// be moved in the middle of that. Once all is ready, the addresses are printed, one a line.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline serve --listen 127.0.0.1:7000 --workers 4 -- tr a-z A-Z
  driftline serve --listen 127.0.0.1:8080 --workers 16 --churn 10 -- python3 examples/http_worker.py")]
pub struct Args {
    /// An address of this machine; each is opened by another of its nodes. Port 0 takes a free one
    #[arg(long, required = true, value_name = "IP:PORT")]
    listen: Vec<SocketAddr>,
    /// How many connections are served at once; the others wait
    #[arg(long, default_value = "4", value_name = "N")]
    workers: NonZeroUsize,
    #[command(flatten)]
    options: crew::Options,
    /// The program and its arguments
    #[arg(required = true, last = true)]
    command: Vec<OsString>,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let Self { mut listen, workers, options, mut command } = self;
        let title = command.join(" ".as_ref()).to_string_lossy().into_owned();
        let program = locate(&command.remove(0));
        let mut homes = dir.live_here(survey::TIMEOUT)?;
        let open = survey::open_nodes(dir)?;
        homes.sort_by_key(|home| !open.contains(home));
        let mut crew = Crew::join(dir, &homes, "worker", options)?;
        crew.catch(&[SIGHUP, SIGINT, SIGTERM])?;
        let plan = crew.plan(program.into(), command, Input::Listener)?;
        let mut service = Service::new(&crew, dir, None)?;
        for (address, home) in listen.iter_mut().zip(homes.iter().cycle()) {
            *address = service.open_door(dir, home, *address)?;
        }
        service.hire(&mut crew, &title, &plan, workers.get())?;
        crew.brief_a_deputy(service.other_sockets(&crew, dir)).join().expect("it does not panic");
        crew.keep_a_deputy(service.other_sockets(&crew, dir));

        let mut started = 0;
        loop {
            match crew.next() {
                News::Started => {
                    started += 1;
                    if started == workers.get() {
                        listen.iter().try_for_each(output::line)?;
                    }
                }
                News::Ended(..) | News::TaskDone => {
                    while let Err(error) = service.hire(&mut crew, &title, &plan, workers.get()) {
                        if crew.node().nodes().is_ok() {
                            return Err(error.context("cannot replace the worker"));
                        }
                        let lost = format!("cannot go on without node {}", crew.node().name());
                        service = service.reopen(&mut crew, dir, &listen).context(lost)?;
                        crew.keep_a_deputy(service.other_sockets(&crew, dir));
                    }
                    crew.brief_a_deputy(service.other_sockets(&crew, dir));
                }
                News::Signal(_) => {
                    // The line to a worker that has just been lost cannot close in good order.
                    crew.exit().ok();
                    return Ok(());
                }
                _ => {}
            }
        }
    }
}

/// What this command has on its own node, and its doors.
struct Service {
    home: NodeId,
    name: String,
    listener: Listener,
    doors: Vec<Door>,
}

struct Door {
    node: String,
    address: SocketAddr,
    process: ProcessId,
    /// The door stays open as long as this does.
    client: Client,
}

impl Service {
    /// With the listener that the workers have, and its name, if any have outlived a node of this command's.
    fn new(crew: &Crew, dir: &ClusterDir, old: Option<(Listener, String)>) -> Result<Self> {
        let node = crew.node().clone();
        let (listener, name) = match old {
            Some(old) => old,
            None => {
                let name = format!("serve {}", node.process());
                (node.listen(&name, Framing::Bytes, BACKLOG)?, name)
            }
        };
        let home = dir.client(node.name())?.info(survey::TIMEOUT)?.identity.id;
        // This ends with the node, whose death may take no worker along.
        crew.task(move || {
            node.wait(&[], None).ok();
            Ok(())
        });
        Ok(Self { home, name, listener, doors: Vec::new() })
    }

    /// Returns the address that the door has got.
    fn open_door(
        &mut self,
        dir: &ClusterDir,
        home: &str,
        listen: SocketAddr,
    ) -> Result<SocketAddr> {
        let mut client = dir.client(home)?;
        let request = Request::OpenInboundDoor { listen, name: self.name.clone() };
        match client.call(request, survey::TIMEOUT)? {
            Response::Door { process, address } => {
                client.call(Request::Tie(process), survey::TIMEOUT)?;
                self.doors.push(Door { node: home.to_owned(), address, process, client });
                Ok(address)
            }
            other => bail!("{home} sent {other:?} for a door; do versions match?"),
        }
    }

    /// Starts as many workers as `wanted` lacks.
    fn hire(&self, crew: &mut Crew, title: &str, plan: &Plan, wanted: usize) -> Result<()> {
        let places = crew.places(wanted - crew.living())?;
        if places.is_empty() {
            return Ok(());
        }
        // The standard error of earlier workers is lost with them, if this node has been given up.
        let (complaints, errors) = crew.pipe_from_members()?;
        crew.task(|| stdio::drain(complaints, io::stderr(), |_| ()));
        for place in places {
            let streams = vec![errors.duplicate()?.into(), self.listener.duplicate()?.into()];
            crew.launch(title, plan, streams, place)?;
        }
        Ok(())
    }

    /// Where a deputy may be. Only a connection at another node's door could outlive this node.
    fn other_sockets(&self, crew: &Crew, dir: &ClusterDir) -> Vec<PathBuf> {
        let others = self.doors.iter().filter(|door| door.node != crew.node().name());
        others.map(|door| socket_beside(&dir.socket(&door.node))).collect()
    }

    /// For when this command's own node has died. An address that only that node could open does
    /// not take the others with it.
    fn reopen(self, crew: &mut Crew, dir: &ClusterDir, listen: &[SocketAddr]) -> Result<Self> {
        let (dead, mut doors) = (crew.node().name().to_owned(), self.doors);
        let listener = crew.rejoin(self.home, &self.name)?;
        let how = if listener.is_some() { "going on" } else { "starting again" };
        output::warning(format_args!("{how} through node {}", crew.node().name()));
        // Each port is free once this returns. That of a dead node is so already.
        for mut door in doors.extract_if(.., |door| listener.is_none() || door.node == dead) {
            door.client.call(Request::Kill(door.process), survey::TIMEOUT).ok();
        }
        let mut service = Self { doors, ..Self::new(crew, dir, listener.zip(Some(self.name)))? };
        let homes = dir.live_here(survey::TIMEOUT)?;
        for (index, &address) in listen.iter().enumerate() {
            if service.doors.iter().any(|door| door.address == address) {
                continue;
            }
            let mut homes = homes.iter().cycle().skip(index).take(homes.len());
            let mut problem = None;
            let opens = |home: &String| {
                service.open_door(dir, home, address).map_err(|it| problem = Some(it)).is_ok()
            };
            if let (false, Some(problem)) = (homes.any(opens), problem) {
                output::error(&problem.context(format!("{address} stays closed")));
            }
        }
        if service.doors.is_empty() {
            bail!("no other node can open any of its addresses");
        }
        Ok(service)
    }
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
