//! `driftline run`.

mod carried;
mod jobserver;
mod list;
mod pipeline;
mod pipes;
pub mod sh;
mod shell;
mod unix_door;

use std::ffi::OsString;

use anyhow::{Context, Result};
use driftline_cluster::ClusterDir;

use self::list::Parsed;
use self::pipeline::{Launcher, Pipeline, Stdin};
use self::shell::Shell;
use crate::{job, output};

const SYNTAX_ERROR: u8 = 2;

/// Run a shell pipeline of unmodified programs, a stage a node
///
/// The stages have this command's stdin, stdout, stderr, other pipes, directory, environment and user. Each
/// write returns once it is saved on two nodes. That needs nodes that run as root, and so do moves.
///
/// A list such as `cd d && a | b; c` is run step by step. If a command in it may need what another left
/// in their shell, such as a variable, the whole list is one stage.
///
/// The exit status is that of the last stage that failed, as with `set -o pipefail`. It is 125 if
/// a stage was lost, or Driftline itself failed.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline run 'grep -v DEBUG | sort | uniq -c' < log
  driftline run --churn 5 --verbose 'seq 50000000 | gzip | gunzip | sha256sum'
  driftline run --carry-sockets --churn 5 'curl -s http://example.org/big.iso | sha256sum'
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
    carried: carried::Options,
    #[command(flatten)]
    options: job::Options,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> ! {
        pipeline::exit(self.run_pipeline(dir))
    }

    fn run_pipeline(self, dir: &ClusterDir) -> Result<u8> {
        let Self { pipeline, stdin_fifo, stdout_fifo, carried, options } = self;
        let shell = Shell::find();
        // The steps of a list share their input, which takes FUSE.
        let may_take_steps =
            !options.buffered_writes && stdin_fifo.is_none() && stdout_fifo.is_none();
        let parsed = list::split(&shell, &pipeline, may_take_steps);
        let stages = match parsed.with_context(|| format!("cannot run {}", shell.program))? {
            Parsed::Stages(_) | Parsed::List(_) if carried.needs_one_stage() => {
                vec![shell.stage(&pipeline)]
            }
            Parsed::Stages(stages) => stages,
            Parsed::List(list) => {
                return list.run(&shell, Launcher::join(dir, Vec::new(), carried, options)?);
            }
            Parsed::Refused(message) => {
                output::note(message);
                return Ok(SYNTAX_ERROR);
            }
        };
        let stdin = stdin_fifo.map_or(Stdin::ReadAhead, Stdin::Fifo);
        Pipeline { stages, environment: Vec::new(), stdin, stdout_fifo, carried, options }.run(dir)
    }
}
