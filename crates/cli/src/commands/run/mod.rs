//! `driftline run`.

mod shell;

use std::ffi::OsString;
use std::{io, process, thread};

use anyhow::{Context, Result};
use driftline_client::{Direction, Stream};
use driftline_cluster::ClusterDir;
use driftline_stage::Input;
use rand::seq::SliceRandom;
use signal_hook::consts::*;

use self::shell::{Parsed, Shell};
use crate::crew::{self, Crew, News, stdio};
use crate::output;

const SYNTAX_ERROR: u8 = 2;
const OUR_FAILURE: u8 = 125;
const FORWARDED: [i32; 9] =
    [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGTSTP, SIGCONT];

/// Run a shell pipeline of unmodified programs, a stage a node
///
/// The stages have this command's stdin, stdout, stderr, directory, environment and user. Each
/// write returns once it is saved on two nodes. That needs nodes that run as root, and so do moves.
///
/// The exit status is that of the last stage that failed, as with `set -o pipefail`. It is 125 if
/// a stage was lost, or Driftline itself failed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline run 'grep -v DEBUG | sort | uniq -c' < log
  driftline run --churn 5 --verbose 'seq 50000000 | gzip | gunzip | sha256sum'
  driftline run --stdin-fifo jobs 'wc -c' & driftline run --stdout-fifo jobs 'seq 1000'")]
pub struct Args {
    /// One argument, quoted so that your shell leaves it alone
    pipeline: OsString,
    /// The first stage reads this named FIFO, which it may share with other readers
    #[arg(long, value_name = "NAME")]
    stdin_fifo: Option<String>,
    /// The last stage writes this named FIFO, which it may share with other writers
    #[arg(long, value_name = "NAME")]
    stdout_fifo: Option<String>,
    #[command(flatten)]
    options: crew::Options,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> ! {
        let status = self.run_pipeline(dir).unwrap_or_else(|error| {
            output::error(&error);
            OUR_FAILURE
        });
        process::exit(status.into())
    }

    fn run_pipeline(self, dir: &ClusterDir) -> Result<u8> {
        let Self { pipeline, stdin_fifo, stdout_fifo, options } = self;
        let shell = Shell::find();
        let stages = match shell
            .split(&pipeline)
            .with_context(|| format!("cannot run {}", shell.program))?
        {
            Parsed::Stages(stages) => stages,
            Parsed::Refused(message) => {
                output::note(message);
                return Ok(SYNTAX_ERROR);
            }
        };
        let mut names = dir.names();
        names.shuffle(&mut rand::rng());
        let mut crew = Crew::join(dir, &names, "stage", options)?;
        crew.catch(&FORWARDED)?;

        let node = crew.node.clone();
        let fifo = |name: &String, end| {
            node.open_fifo(name, end).with_context(|| format!("cannot open the FIFO `{name}`"))
        };
        let (errors, mut tasks) = (outlet(&crew, io::stderr())?, 1);
        let mut input = match &stdin_fifo {
            Some(name) => Some(fifo(name, Direction::Read)?),
            None => Some(inlet(&crew)?),
        };
        for (index, (stage, place)) in stages.iter().zip(crew.places(stages.len())?).enumerate() {
            let (next, output) = match &stdout_fifo {
                _ if index + 1 < stages.len() => {
                    node.pipe().map(|(next, output)| (Some(next), output))?
                }
                Some(name) => (None, fifo(name, Direction::Write)?),
                None => {
                    tasks += 1;
                    (None, outlet(&crew, io::stdout())?)
                }
            };
            let kind = if index == 0 && stdin_fifo.is_some() { Input::Shared } else { Input::Own };
            let plan = crew.plan(shell.program.into(), shell.arguments(stage), kind)?;
            let streams =
                [Some(errors.duplicate()?), std::mem::replace(&mut input, next), Some(output)];
            let streams = streams.into_iter().flatten().map(Into::into).collect();
            crew.launch(stage.to_string_lossy().trim(), &plan, streams, place)?;
        }
        drop(errors);
        let status = supervise(&mut crew, stages.len(), tasks);
        node.exit().ok();
        Ok(status)
    }
}

/// A stream of this command's standard input. Nothing waits for that to end.
fn inlet(crew: &Crew) -> Result<Stream> {
    let (reader, writer) = crew.node.pipe()?;
    thread::spawn(|| {
        stdio::feed(writer).map_err(|error| output::note(format_args!("driftline: stdin: {error}")))
    });
    Ok(reader)
}

/// A stream to one of this command's own outputs, served by a task.
fn outlet(crew: &Crew, to: impl std::os::fd::AsFd + Send + 'static) -> Result<Stream> {
    let (reader, writer) = crew.node.pipe()?;
    crew.task(|| stdio::drain(reader, to));
    Ok(writer)
}

/// Waits for every stage and task, and returns the exit status.
fn supervise(crew: &mut Crew, stages: usize, mut tasks: usize) -> u8 {
    let (mut statuses, mut running, mut whole) = (vec![0; stages], stages, true);
    let mut ending = None;
    while running > 0 || (tasks > 0 && ending.is_none()) {
        match crew.next() {
            News::Started => {}
            News::Ended(index, status) => {
                (statuses[index], running) = (status.unwrap_or(0), running - 1);
                whole &= status.is_some();
            }
            News::Loss => whole = false,
            News::TaskDone => tasks -= 1,
            // A stage has no terminal, and the kernel drops SIGTSTP for such a process group.
            News::Signal(SIGTSTP) => {
                crew.signal(SIGSTOP);
                signal_hook::low_level::raise(SIGSTOP).ok();
            }
            // Only the output is left, and nobody is taking it.
            News::Signal(signal @ (SIGHUP | SIGINT | SIGQUIT | SIGTERM)) if running == 0 => {
                ending = Some(128 + signal as u8);
            }
            News::Signal(signal) => crew.signal(signal),
        }
    }
    let failed = statuses.into_iter().rfind(|&status| status != 0);
    if whole { ending.or(failed).unwrap_or(0) } else { OUR_FAILURE }
}
