//! `driftline run`.

mod aside;
mod calling_shell;
mod demand;
mod detached;
pub mod exec;
mod fifo_ends;
mod first_program;
mod foreground;
mod fragments;
mod jobserver;
mod lost_run;
pub mod named_files;
mod one_shell;
mod output_files;
mod pid_keys;
mod pipeline;
mod pipes;
mod recipe;
mod scripts;
pub mod sh;
mod shell;
mod stdin_file;
mod supervision;
mod targets;
pub mod temporary;
mod words;

use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::path::Path;

use anyhow::{Context, Result};
use driftline_client::Direction;
use driftline_cluster::ClusterDir;

pub use self::foreground::{OUR_FAILURE, die_of};
use self::pipeline::{Pipeline, Stage, Stdin};
pub use self::pipeline::{exit, is_under_fakeroot};
use self::shell::{Parsed, Shell};
pub use self::supervision::{EVICTED, eviction_error, pipefail};
use crate::{crew, output, usage};

const SYNTAX_ERROR: u8 = 2;

/// Run a shell pipeline of unmodified programs, a stage a node
///
/// The stages have this command's stdin, stdout, stderr, other pipes, directory, environment and user. Each
/// write returns once it is saved on two nodes. That needs nodes that run as root; on others, give --buffered-writes.
///
/// A list of commands, as in `a | b; c`, is one stage, since each may need what the last left.
///
/// The exit status is that of the last stage that failed, as with `set -o pipefail`. It is 125 if
/// a stage was lost, or Driftline itself failed, and 122 if a drain's deadline has ended a stage.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline run 'grep -v DEBUG | sort | uniq -c' < log
  driftline run --churn 5 --verbose 'seq 50000000 | gzip | gunzip | sha256sum'
  driftline run --detach 'zcat logs/*.gz | sort | uniq -c'
  driftline run --stdin-fifo jobs 'wc -c' & driftline run --stdout-fifo jobs 'seq 1000'")]
pub struct Args {
    /// One argument, quoted so that your shell leaves it alone
    pipeline: OsString,
    /// Start it as a job, which outlives this command and this machine, and print the job's id
    #[arg(short, long, conflicts_with_all = ["churn", "verbose", "report"])]
    detach: bool,
    /// The first stage reads this named FIFO, which it may share with other readers
    #[arg(long, value_name = "NAME")]
    stdin_fifo: Option<String>,
    /// The last stage writes this named FIFO, which it may share with other writers
    #[arg(long, value_name = "NAME")]
    stdout_fifo: Option<String>,
    /// The stages may open this path to read the cluster's FIFO of that name
    #[arg(long, value_name = "PATH", value_parser = crew::name_of_path, conflicts_with = "buffered_writes")]
    read_fifo: Vec<String>,
    /// The stages may open this path to write the cluster's FIFO of that name
    #[arg(long, value_name = "PATH", value_parser = crew::name_of_path, conflicts_with = "buffered_writes")]
    write_fifo: Vec<String>,
    /// If a stage is lost, kill each later one once it has read what was saved, before it sees the end of its input
    // It gains no speed. Off, since a later stage then writes nothing of what it holds, and runs no trap. Turn it on
    // where a stage publishes its result, as in `sort >tmp && mv tmp final`. See `journal/kill-on-loss.md`.
    #[arg(long)]
    kill_on_loss: bool,
    #[command(flatten)]
    options: crew::Options,
    #[command(flatten)]
    report: usage::Flag,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> ! {
        pipeline::exit(self.run_pipeline(dir))
    }

    fn run_pipeline(self, dir: &ClusterDir) -> Result<Option<u8>> {
        let Self {
            pipeline,
            detach,
            stdin_fifo,
            stdout_fifo,
            read_fifo,
            write_fifo,
            kill_on_loss,
            options,
            report,
        } = self;
        if let Some(path) = read_fifo.iter().find(|&path| write_fifo.contains(path)) {
            anyhow::bail!("one command cannot both read and write the FIFO {path}");
        }
        let fifos = read_fifo.into_iter().map(|path| (path, Direction::Read));
        let fifos =
            fifos.chain(write_fifo.into_iter().map(|path| (path, Direction::Write))).collect();
        foreground::heed_children()?;
        let shell = Shell::find();
        let stages = match shell
            .split(&pipeline)
            .with_context(|| format!("cannot run {}", shell.program))?
        {
            Parsed::Stages(stages) => stages,
            Parsed::Refused(message) => {
                output::note(message);
                return Ok(Some(SYNTAX_ERROR));
            }
        };
        let stage = |script: OsString| Stage {
            program: shell.program.into(),
            arguments: shell.arguments(&script),
            line: script,
        };
        let stages = stages.into_iter().map(stage).collect();
        let stdin = match stdin_fifo {
            Some(name) => Stdin::Fifo(name),
            // A read that the line has not asked for would take the shell's input, stop this command, or fail.
            None if io::stdin().is_terminal() || Path::new("/proc/self/fd/0").is_dir() => {
                Stdin::OnDemand
            }
            None => Stdin::ReadAhead,
        };
        let (environment, is_recipe) = (Vec::new(), false);
        Pipeline {
            stages,
            environment,
            is_recipe,
            target: None,
            retries: 0,
            is_detached: detach,
            stdin,
            stdout_fifo,
            fifos,
            kills_on_loss: kill_on_loss,
            options,
            report,
        }
        .run(dir)
        .map(|status| status.map(foreground::Status::code))
    }
}
