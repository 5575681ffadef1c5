//! `driftline sh`.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::{env, process};

use anyhow::{Error, Result};
use signal_hook::consts::SIGKILL;

use super::foreground::Status;
use super::pipeline::{self, Pipeline, Stage, Stdin};
use super::shell::Shell;
use super::targets::{INSIDE_VARIABLE, is_make};
use super::{die_of, one_shell};
use crate::crew;
use crate::options::WhichCluster;

/// Be make's SHELL: run each recipe on some node, where it can move
///
/// It takes a shell's arguments, and runs the command after -c as one stage, under bash. A command
/// that names `make` is run here, so that its own recipes are spread in turn. So is a script in a
/// file. `driftline -c COMMAND` is short for `driftline sh -c COMMAND`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  make -j32 SHELL=driftline
  make -j32 SHELL='driftline sh --churn 1 --verbose'")]
pub struct Args {
    #[command(flatten)]
    options: crew::Options,
    /// The file that the recipe makes, as in `make DRIFTLINE_TARGET='$@'`. After an interrupt
    /// only that file is marked as out of date [default: ask a dry run of make]
    #[arg(long, env = "DRIFTLINE_TARGET", value_name = "FILE", require_equals = true)]
    target: Option<OsString>,
    /// As for bash
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Args {
    pub fn run(self, cluster: &WhichCluster) -> ! {
        pipeline::exit(self.run_command(cluster).map(Some))
    }

    fn run_command(self, cluster: &WhichCluster) -> Result<u8> {
        let Self { options, target, mut arguments } = self;
        let mut line = None;
        if let Some(at) = command_among(&arguments) {
            arguments[at] = OsString::from_vec(one_shell::as_for_bash(arguments[at].as_bytes())?);
            line = Some(arguments[at].clone());
        }
        let program = Shell::find().program;
        // A connection to a node would keep the stage that holds it from moving.
        let is_inside = env::var_os(INSIDE_VARIABLE).is_some();
        let stays = is_inside || pipeline::is_under_fakeroot();
        let Some(line) = line.filter(|it| !stays && !names_make(it)) else {
            let mut shell = process::Command::new(program);
            shell.envs([one_shell::note_for_shell()]);
            // SAFETY: no fork comes between, so the closure may do anything.
            let error =
                unsafe { shell.args(arguments).pre_exec(|| crew::ATTRIBUTES.apply()) }.exec();
            return Err(Error::new(error).context(format!("cannot run {program}")));
        };
        let pipeline = Pipeline {
            is_detached: false,
            stages: vec![Stage { line, program: program.into(), arguments }],
            environment: vec![(INSIDE_VARIABLE.into(), "1".into())],
            is_recipe: true,
            // Outside a recipe, as in `$(shell)`, make's `$@` is empty.
            target: target.filter(|it| !it.is_empty()).map(Into::into),
            stdin: Stdin::OnDemand,
            stdout_fifo: None,
            fifos: Default::default(),
            options,
        };
        Ok(conclude(pipeline.run(&cluster.running()?)?))
    }
}

/// Make deletes a half-made target only if the recipe's shell has died of a signal, so this may not return.
fn conclude(status: Option<Status>) -> u8 {
    let status = status.unwrap_or(Status::Killed(SIGKILL));
    status.fatal_signal().into_iter().for_each(die_of);
    status.code()
}

/// Whether these arguments are a shell's, and not a command of ours: options, or a script's path.
pub fn is_for_a_shell(arguments: &[OsString]) -> bool {
    let Some(first) = arguments.first() else { return false };
    match first.as_bytes() {
        _ if command_among(arguments).is_some() => true,
        [b'-', letters @ ..] => {
            !letters.is_empty() && letters.iter().all(|it| b"ceoux".contains(it))
        }
        // Outside a build it is more likely a mistake, such as a workload with no `bench` before it.
        word => {
            let is_in_a_build =
                ["MAKELEVEL", INSIDE_VARIABLE].iter().any(|it| env::var_os(it).is_some());
            is_in_a_build && word.iter().any(|it| b"/.".contains(it)) && Path::new(first).is_file()
        }
    }
}

/// The place of the first word after bash's options, if `-c` is among those.
fn command_among(arguments: &[OsString]) -> Option<usize> {
    let (mut words, mut has_c) = (arguments.iter().enumerate(), false);
    loop {
        let (at, word) = words.next()?;
        match word.as_bytes() {
            b"--rcfile" | b"--init-file" => _ = words.next(),
            [b'-', b'-', ..] => {}
            [b'-' | b'+', letters @ ..] => {
                has_c |= letters.contains(&b'c');
                letters.iter().filter(|it| b"oO".contains(it)).for_each(|_| _ = words.next());
            }
            _ => return has_c.then_some(at),
        }
    }
}

fn names_make(command: &OsStr) -> bool {
    command.as_bytes().split(|it| b" \t\n;&|()`'\"=".contains(it)).any(is_make)
}
