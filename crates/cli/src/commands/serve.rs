//! `driftline serve`.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{env, io};

use anyhow::{Context, Result, bail};
use driftline_client::Framing;
use driftline_cluster::ClusterDir;
use driftline_node::control::{Client, Request, Response};
use driftline_stage::Input;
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
        let Self { listen, workers, options, mut command } = self;
        let title = command.join(" ".as_ref()).to_string_lossy().into_owned();
        let program = locate(&command.remove(0));
        let mut homes = dir.live_here(survey::TIMEOUT)?;
        let open = survey::open_nodes(dir)?;
        homes.sort_by_key(|home| !open.contains(home));
        let mut crew = Crew::join(dir, &homes, "worker", options)?;
        crew.catch(&[SIGHUP, SIGINT, SIGTERM])?;

        let name = format!("serve {}", crew.node().process());
        let listener = crew.node().listen(&name, Framing::Bytes, BACKLOG)?;
        let open = |(&address, home): (_, &String)| open_door(dir, home, address, &name);
        let doors =
            listen.iter().zip(homes.iter().cycle()).map(open).collect::<Result<Vec<_>>>()?;
        let (complaints, errors) = crew.pipe_from_members()?;
        crew.task(|| stdio::drain(complaints, io::stderr()));
        let plan = crew.plan(program.into(), command, Input::Listener)?;
        let hire = |crew: &mut Crew, count| {
            crew.places(count)?.into_iter().try_for_each(|place| {
                let streams = vec![errors.duplicate()?.into(), listener.duplicate()?.into()];
                crew.launch(&title, &plan, streams, place)
            })
        };
        hire(&mut crew, workers.get())?;

        let mut started = 0;
        loop {
            match crew.next() {
                News::Started => {
                    started += 1;
                    if started == workers.get() {
                        doors.iter().try_for_each(|(_, address)| output::line(address))?;
                    }
                }
                News::Ended(..) => hire(&mut crew, 1).context("cannot replace the worker")?,
                News::Signal(_) => return Ok(crew.node().exit()?),
                News::Wants { .. } | News::Loss | News::TaskDone => {}
            }
        }
    }
}

/// The door stays open as long as the client does.
fn open_door(
    dir: &ClusterDir,
    home: &str,
    listen: SocketAddr,
    name: &str,
) -> Result<(Client, SocketAddr)> {
    let mut client = dir.client(home)?;
    match client.call(Request::OpenInboundDoor { listen, name: name.into() }, survey::TIMEOUT)? {
        Response::Door { process, address } => {
            client.call(Request::Tie(process), survey::TIMEOUT)?;
            Ok((client, address))
        }
        other => bail!("{home} sent {other:?} for a door; do versions match?"),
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
