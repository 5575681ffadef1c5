//! The `driftline` command. Each subcommand is a file under `commands/`.
//!
//! Data goes to stdout and everything else to stderr. The exit code is 0 for success, 1 for failure
//! and 2 for wrong usage; `run` exits as a shell does.

mod allocation;
mod commands;
mod crew;
mod forecast;
mod jobs;
mod lab;
mod logging;
mod maintenance;
mod monitor;
pub mod options;
pub mod output;
mod picture;
mod placement;
pub mod sample;
mod services;
mod settings;
mod shown_id;
mod stderr;
mod survey;
mod switchboard;
mod usage;
mod users;
mod web;

use std::ffi::OsString;
use std::process::ExitCode;
use std::sync::OnceLock;

use clap::{CommandFactory, Parser};
use driftline_codec::Release;

pub use self::lab::Lab;

/// Moves processes between machines while their pipes, sockets and connections keep working.
#[derive(Parser)]
#[command(name = "driftline", version = VERSION.get().map(String::as_str), max_term_width = 100)]
#[command(after_help = "Examples:
  driftline demo                     Watch pipelines keep flowing while their stages move
  driftline up --nodes 8 --detach    Start a cluster on this machine
  driftline run 'ls | sort | wc'     Run a pipeline on it, a stage a node
  driftline ps                       See what runs where
  driftline down                     Stop it")]
struct CliOf<Commands: clap::Subcommand> {
    #[command(flatten)]
    cluster: options::WhichCluster,
    /// The process that started this one as part of a local cluster, and that it must not outlive.
    #[arg(long, global = true, hide = true)]
    supervisor: Option<u32>,
    #[command(subcommand)]
    command: Option<Commands>,
}

type Cli = CliOf<commands::Command>;

/// Exits with the help, or with what is wrong.
fn parse(arguments: &[OsString]) -> Cli {
    match CliOf::try_parse_from(arguments) {
        Ok(CliOf { cluster, supervisor, command }) => {
            Cli { cluster, supervisor, command: command.map(commands::Command::Frequent) }
        }
        Err(_) => Cli::parse_from(arguments),
    }
}

/// Only a binary's own crate knows the commit.
static VERSION: OnceLock<String> = OnceLock::new();

pub fn main(commit: Option<&'static str>, lab: Lab) -> ExitCode {
    let (Release { name, protocol }, commit) = (Release::ours(), commit.unwrap_or("unknown"));
    VERSION.get_or_init(|| format!("{name} (commit {commit}, protocol {protocol})"));
    let Cli { cluster, supervisor, command } = match settings::arguments() {
        Ok(arguments) => parse(&arguments),
        Err(error) => {
            output::error(&error);
            return ExitCode::from(2);
        }
    };
    // Not left to clap, which takes a set DRIFTLINE_DIR for an argument and then shows no help.
    let Some(command) = command else {
        output::note(Cli::command().render_help());
        return ExitCode::from(2);
    };
    driftline_cluster::allow_many_files();
    let tied = supervisor.map_or(Ok(()), driftline_cluster::die_with_supervisor);
    exit_code(tied.map_err(Into::into).and_then(|()| command.run(&cluster, lab)))
}

/// Reports the error, if there is one.
pub fn exit_code(result: anyhow::Result<()>) -> ExitCode {
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::error(&error);
            ExitCode::FAILURE
        }
    }
}
