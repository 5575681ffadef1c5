//! `driftline config`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{CommandFactory, FromArgMatches, Subcommand};
use driftline_pki::Credentials;

use super::Command;
use crate::settings::{File, Section, gist};
use crate::{Cli, output};

/// Check a configuration file
///
/// A key under [node] or [arbiter] is a long flag of that command, as its --help lists them. Paths
/// start from the file's own directory. Flags override DRIFTLINE_* variables, which override the file.
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline config check /etc/driftline/driftline.toml")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Say whether the daemons would accept the file and its certificates, without starting them
    Check {
        #[arg(env = "DRIFTLINE_CONFIG", default_value = "/etc/driftline/driftline.toml")]
        file: PathBuf,
    },
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Action::Check { file } = self.action;
        let (File { sections }, file) = (File::read(&file)?, file.display());
        ensure!(!sections.is_empty(), "{file} has neither [node] nor [arbiter]");
        for section in sections {
            let place = format!("{file}: [{}]", section.command);
            check(&section).context(place.clone())?;
            output::line(format_args!("{place} is fine"))?;
        }
        Ok(())
    }
}

fn check(section: &Section) -> Result<()> {
    let matches = Cli::command().try_get_matches_from(section.arguments());
    let Cli { cluster, command, .. } = matches
        .and_then(|matches| Cli::from_arg_matches(&matches))
        .map_err(|error| anyhow!(gist(&error)))?;
    let credentials = match command {
        Some(Command::Node(args)) => {
            let config = args.config(&cluster.dir())?;
            config.check()?;
            config.credentials
        }
        Some(Command::Arbiter(args)) => {
            let config = args.config()?;
            config.check()?;
            Credentials::load(&config.credentials)?
        }
        _ => unreachable!("no other command has a section"),
    };
    // A daemon would start with it, and then be turned away by every other.
    Ok(credentials.check_trusted(&Default::default())?)
}
