//! `driftline sh`.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;
use std::{env, process};

use anyhow::{Error, Result};

use super::pipeline::{self, Stage};
use super::shell::Shell;
use super::targets::{INSIDE_VARIABLE, is_make};
use super::{one_shell, recipe};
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
    options: recipe::Options,
    /// As for bash
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Args {
    pub fn run(self, cluster: &WhichCluster) -> ! {
        pipeline::exit(self.run_command(cluster).map(Some))
    }

    fn run_command(self, cluster: &WhichCluster) -> Result<u8> {
        let Self { options, mut arguments } = self;
        let mut line = None;
        if let Some(at) = command_among(&arguments) {
            arguments[at] = OsString::from_vec(one_shell::as_for_bash(arguments[at].as_bytes())?);
            line = Some(arguments[at].clone());
        }
        let program = Shell::find().program;
        let Some(line) = line.filter(|it| !recipe::must_run_here() && !names_make(it)) else {
            let mut shell = process::Command::new(program);
            let error = recipe::run_here(shell.envs([one_shell::note_for_shell()]).args(arguments));
            return Err(Error::new(error).context(format!("cannot run {program}")));
        };
        options.run(Stage { line, program: program.into(), arguments }, cluster)
    }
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
