//! `driftline config`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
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
        let mut ports = Ports::default();
        for section in sections {
            let place = format!("{file}: [{}]", section.command);
            check(&section, &mut ports).context(place.clone())?;
            output::line(format_args!("{place} is fine"))?;
        }
        Ok(())
    }
}

fn check(section: &Section, ports: &mut Ports) -> Result<()> {
    let matches = Cli::command().try_get_matches_from(section.arguments());
    let Cli { cluster, command, .. } = matches
        .and_then(|matches| Cli::from_arg_matches(&matches))
        .map_err(|error| anyhow!(gist(&error)))?;
    let credentials = match command {
        Some(Command::Node(args)) => {
            ports.take("metrics", args.monitor.metrics)?;
            let config = args.config(&cluster.dir())?;
            ports.take("listen", Some(config.listen))?;
            check_directory("dir", cluster.dir().path())?;
            check_directory("state-dir", &config.state_dir)?;
            config.check()?;
            config.credentials
        }
        Some(Command::Arbiter(args)) => {
            ports.take("metrics", args.monitor.metrics)?;
            let config = args.config()?;
            ports.take("listen", Some(config.listen))?;
            check_directory("data-dir", &config.data_dir)?;
            config.check()?;
            Credentials::load(&config.credentials)?
        }
        _ => unreachable!("no other command has a section"),
    };
    // A daemon would start with it, and then be turned away by every other.
    Ok(credentials.check_trusted(&Default::default())?)
}

/// A daemon makes the directory if it is missing, which a file on the way prevents.
fn check_directory(key: &str, path: &Path) -> Result<()> {
    match path.ancestors().find(|it| it.exists()) {
        Some(found) if !found.is_dir() => bail!("{key}: {} is no directory", found.display()),
        _ => Ok(()),
    }
}

/// The TCP addresses at which the file's daemons would listen, each with its key.
#[derive(Default)]
struct Ports(Vec<(&'static str, SocketAddr)>);

impl Ports {
    fn take(&mut self, key: &'static str, address: Option<SocketAddr>) -> Result<()> {
        let Some(new) = address.filter(|it| it.port() != 0) else { return Ok(()) };
        let clashes = |old: SocketAddr| {
            let is_any = old.ip().is_unspecified() || new.ip().is_unspecified();
            old.port() == new.port() && (is_any || old.ip() == new.ip())
        };
        if let Some((other, old)) = self.0.iter().find(|it| clashes(it.1)) {
            bail!("{key} = {new} needs the same port as {other} = {old}");
        }
        self.0.push((key, new));
        Ok(())
    }
}
