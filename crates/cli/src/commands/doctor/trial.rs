//! Two private nodes that run `cat` and move it. Whatever stops them is reported in their own words.

use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{self, Child, Command};
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use driftline_cluster::ClusterDir;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::{NamedTempFile, TempDir};

use crate::commands::r#move;
use crate::options::this_binary;
use crate::survey;

/// For what takes moments, on a machine that may be very busy.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Twin,
    Criu,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Writes {
    Saved,
    Buffered,
}

pub struct Trial {
    // The nodes end before their directory is removed.
    _up: Subcommand,
    dir: TempDir,
    way: Way,
}

/// One of our own commands, with a socket for its stdin and stdout. Dropping it ends it.
struct Subcommand {
    child: Child,
    socket: BufReader<UnixStream>,
    stderr: NamedTempFile,
}

impl Trial {
    pub fn start(way: Way) -> Result<Self> {
        let dir = TempDir::with_prefix("driftline-doctor-")?;
        let mut up = command(dir.path())?;
        up.args(["up", "--nodes", "2"]);
        up.envs((way == Way::Criu).then_some(("DRIFTLINE_NO_TWIN", "1")));
        let mut up = Subcommand::start(up)?;
        if up.read_line()?.is_empty() {
            up.wait().context("cannot start two nodes on loopback")?;
        }
        Ok(Self { _up: up, dir, way })
    }

    pub fn run_stage(&self, writes: Writes) -> Result<()> {
        self.with_stage(writes, || Ok(()))
    }

    pub fn move_stage(&self, writes: Writes) -> Result<()> {
        self.with_stage(writes, || {
            let dir = ClusterDir::new(self.dir.path());
            let all = survey::processes(&dir)?;
            let stage = all.iter().find(|it| it.process.command == "cat");
            let stage = stage.context("no node lists the stage")?;
            match r#move::relocate(&dir, stage.process.id, &stage.node, None)?.fallback {
                Some(why) if self.way == Way::Twin => bail!("it moved by CRIU instead: {why}"),
                _ => Ok(()),
            }
        })
    }

    fn with_stage(&self, writes: Writes, midway: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut run = command(self.dir.path())?;
        run.arg("run").args((writes == Writes::Buffered).then_some("--buffered-writes")).arg("cat");
        let mut run = Subcommand::start(run)?;
        run.echo("before\n")?;
        midway()?;
        run.echo("after\n")?;
        run.socket.get_ref().shutdown(Shutdown::Write)?;
        ensure!(run.read_line()?.is_empty(), "`cat` wrote more than it was given");
        run.wait()
    }
}

/// Other variables of ours could lead to the machine's real node, or to its settings and stored state.
fn command(dir: &Path) -> Result<Command> {
    let mut command = Command::new(this_binary()?);
    command.env_clear().envs(env::vars_os().filter(|(name, _)| {
        name == "DRIFTLINE_CRIU" || !name.as_encoded_bytes().starts_with(b"DRIFTLINE_")
    }));
    command.arg("--dir").arg(dir).args(["--supervisor", &process::id().to_string()]);
    command.current_dir("/").env_remove("TMPDIR");
    Ok(command)
}

impl Subcommand {
    fn start(mut command: Command) -> Result<Self> {
        let ((ours, theirs), stderr) = (UnixStream::pair()?, NamedTempFile::new()?);
        ours.set_read_timeout(Some(PATIENCE))?;
        let theirs = OwnedFd::from(theirs);
        command.stdin(theirs.try_clone()?).stdout(theirs).stderr(stderr.reopen()?);
        Ok(Self { child: command.spawn()?, socket: BufReader::new(ours), stderr })
    }

    /// The line is empty if the command has ended.
    fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        match self.socket.read_line(&mut line).as_ref().map_err(io::Error::kind) {
            Err(ErrorKind::WouldBlock) => bail!("nothing happened for {PATIENCE:?}"),
            _ => Ok(line),
        }
    }

    fn echo(&mut self, line: &str) -> Result<()> {
        // If the command has ended, the read shows that too.
        self.socket.get_mut().write_all(line.as_bytes()).ok();
        let answer = self.read_line()?;
        if answer.is_empty() {
            self.wait()?;
        }
        ensure!(answer == line, "`cat` answered {line:?} with {answer:?}");
        Ok(())
    }

    fn wait(&mut self) -> Result<()> {
        let status = self.child.wait()?;
        let said = fs::read_to_string(&self.stderr)?;
        let why = said.lines().next().map(|it| it.trim_start_matches("error: ").to_owned());
        ensure!(status.success(), why.unwrap_or_else(|| format!("it ended with {status}")));
        Ok(())
    }
}

impl Drop for Subcommand {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            kill_process(Pid::from_child(&self.child), Signal::TERM).ok();
            // One that has not closed its output in time is stuck.
            if self.read_line().is_err() {
                self.child.kill().ok();
            }
            self.child.wait().ok();
        }
    }
}
