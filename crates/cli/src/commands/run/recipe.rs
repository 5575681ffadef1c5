//! What `sh` and `exec` share: one step of a build, run as one stage.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::{env, io, process};

use anyhow::Result;
use signal_hook::consts::SIGKILL;

use super::die_of;
use super::foreground::Status;
use super::pipeline::{self, Pipeline, Stage, Stdin};
use super::targets::INSIDE_VARIABLE;
use crate::crew;
use crate::options::WhichCluster;

#[derive(clap::Args)]
#[group(id = "recipe")]
pub struct Options {
    #[command(flatten)]
    options: crew::Options,
    #[command(flatten)]
    report: crate::usage::Flag,
    /// The file that the recipe makes, as in `make DRIFTLINE_TARGET='$@'`. After an interrupt
    /// only that file is marked as out of date [default: ask a dry run of make]
    #[arg(long, env = "DRIFTLINE_TARGET", value_name = "FILE", require_equals = true)]
    target: Option<OsString>,
    /// Run the recipe again, up to this many times, if it is lost with its node
    // It gains no speed. Off, since only its author knows that a recipe may be repeated: one that appends to a file
    // would do so twice. Turn it on for compilers. See `journal/launchers-and-reruns.md`.
    #[arg(long, env = "DRIFTLINE_RETRIES", value_name = "N", default_value_t = 0)]
    retries: u8,
}

/// A connection to a node would keep the stage that holds it from moving, so a recipe's own steps run in it.
pub fn must_run_here() -> bool {
    env::var_os(INSIDE_VARIABLE).is_some() || pipeline::is_under_fakeroot()
}

/// Returns only if this process cannot turn into the command.
pub fn run_here(command: &mut process::Command) -> io::Error {
    // SAFETY: no fork comes between, so the closure may do anything.
    unsafe { command.pre_exec(|| crew::ATTRIBUTES.apply()) }.exec()
}

impl Options {
    /// Make deletes a half-made target only if the recipe's shell has died of a signal, so this may not return.
    pub fn run(self, stage: Stage, cluster: &WhichCluster) -> Result<u8> {
        let pipeline = Pipeline {
            is_detached: false,
            stages: vec![stage],
            environment: vec![(INSIDE_VARIABLE.into(), "1".into())],
            is_recipe: true,
            // Outside a recipe, as in `$(shell)`, make's `$@` is empty.
            target: self.target.filter(|it| !it.is_empty()).map(Into::into),
            retries: self.retries,
            stdin: Stdin::OnDemand,
            stdout_fifo: None,
            fifos: Default::default(),
            kills_on_loss: false,
            options: self.options,
            report: self.report,
        };
        let status = pipeline.run(&cluster.running()?)?.unwrap_or(Status::Killed(SIGKILL));
        status.fatal_signal().into_iter().for_each(die_of);
        Ok(status.code())
    }
}
