//! The stages' own sockets and FIFOs: which of them are carried, and what they lead to.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use driftline_api::control::{Client, Request, Response};
use driftline_client::{Endpoint, Framing, Node};
use driftline_core::Direction;
use driftline_stage::{Declared, Role, Sockets};

use super::unix_door::{BACKLOG, UnixDoor};
use crate::job::Job;

/// Taking the door's name needs the arbiter, which may be recovering.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[group(id = "carried")]
pub struct Options {
    /// Let TCP connections move with their programs. They are made from this machine, as you
    #[arg(long)]
    carry_sockets: bool,
    /// As --carry-sockets, but through a door that `driftline door` has opened
    #[arg(long, value_name = "NAME")]
    door: Option<String>,
    /// The program connects to this Unix socket: of a server on this machine or, if there is none, of a
    /// program under --listen-unix. Implies --carry-sockets
    #[arg(long, value_name = "PATH")]
    connect_unix: Vec<PathBuf>,
    /// The program listens on this Unix socket for the whole cluster, and sees its directory empty.
    /// Implies --carry-sockets
    #[arg(long, value_name = "PATH")]
    listen_unix: Vec<PathBuf>,
    /// The program reads this FIFO, which is the same for the whole cluster
    #[arg(long, value_name = "PATH")]
    read_fifo: Vec<PathBuf>,
    /// The program writes this FIFO, which is the same for the whole cluster
    #[arg(long, value_name = "PATH")]
    write_fifo: Vec<PathBuf>,
}

/// What the stages are to be told and given, and what must outlive them.
#[derive(Default)]
pub struct Carried {
    pub sockets: Sockets,
    /// For the only stage, after its other streams.
    pub endpoints: Vec<Endpoint>,
    /// The door that was opened for this command closes with this client.
    door: Option<Client>,
    unix_doors: Vec<UnixDoor>,
}

impl Options {
    /// A FIFO or a listener is one stage's, since any other that had it would take from it too.
    pub fn needs_one_stage(&self) -> bool {
        [&self.listen_unix, &self.read_fifo, &self.write_fifo].iter().any(|it| !it.is_empty())
    }

    pub fn open(self, job: &Job) -> Result<Carried> {
        let Self { carry_sockets, door, connect_unix, listen_unix, read_fifo, write_fifo } = self;
        let (mut carried, node) = (Carried::default(), job.node());
        carried.sockets.door = door;
        let has_unix = !connect_unix.is_empty() || !listen_unix.is_empty();
        if (carry_sockets || has_unix) && carried.sockets.door.is_none() {
            let name = carried.sockets.door.insert(format!("run {}", node.process()));
            carried.door =
                Some(open_door(job, name).context("cannot open a door for the sockets")?);
        }
        let fifos = [(read_fifo, Direction::Read), (write_fifo, Direction::Write)];
        let roles = fifos.map(|(paths, end)| (paths, Role::Fifo(end))).into_iter().chain([
            (listen_unix, Role::Listen),
            (connect_unix, Role::Connect { name: String::new() }),
        ]);
        for (paths, role) in roles {
            for path in paths {
                let declared = carried.declare(node, &path, role.clone());
                declared.with_context(|| format!("cannot declare {}", path.display()))?;
            }
        }
        Ok(carried)
    }
}

impl Carried {
    /// Whether this command itself carries connections, and so cannot leave its node.
    pub fn is_anchored(&self) -> bool {
        !self.unix_doors.is_empty()
    }

    /// Waits until servers on this machine have been given what the stages wrote to them.
    pub fn finish(self) {
        self.unix_doors.into_iter().for_each(UnixDoor::finish);
    }

    /// In the cluster, a path's name is the path itself.
    fn declare(&mut self, node: &Node, path: &Path, mut role: Role) -> Result<()> {
        let path = std::path::absolute(path)?;
        ensure!(self.sockets.paths.iter().all(|it| it.path != path), "it is declared twice");
        let name = path.to_str().context("it is not UTF-8")?;
        match &mut role {
            Role::Fifo(end) => {
                let end = match end {
                    Direction::Read => driftline_client::Direction::Read,
                    Direction::Write => driftline_client::Direction::Write,
                };
                self.endpoints.push(node.open_fifo(name, end)?.into());
            }
            Role::Listen => {
                let (directory, here) = (path.parent().unwrap_or(&path), std::env::current_dir()?);
                ensure!(
                    !here.starts_with(directory.canonicalize().unwrap_or(directory.into())),
                    "the program would see that directory empty, and works in it; give the socket a \
                     directory of its own"
                );
                let listener = node.listen(name, Framing::Bytes, BACKLOG);
                self.endpoints
                    .push(listener.or_else(|it| node.join_listener(name).or(Err(it)))?.into());
            }
            Role::Connect { name: target } => {
                let door = UnixDoor::open_if_served(node, &path)?;
                *target = door.as_ref().map_or(name, UnixDoor::name).to_owned();
                self.unix_doors.extend(door);
            }
        }
        self.sockets.paths.push(Declared { path, role });
        Ok(())
    }
}

/// The stages die with this command's node in any case, so a door there adds no way to lose them.
fn open_door(job: &Job, name: &str) -> Result<Client> {
    let mut client = job.control()?;
    match client.call(Request::OpenOwnDoor { name: name.into() }, TIMEOUT)? {
        Response::Launched(door) => client.call(Request::Tie(door), TIMEOUT)?,
        other => bail!("its node answered with {other:?}; do versions match?"),
    };
    Ok(client)
}
