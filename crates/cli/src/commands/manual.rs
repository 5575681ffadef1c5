//! `driftline completions` and `driftline manual`, both made from the commands' own help.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Cli, output};

/// Print a shell's completions
#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(driftline completions bash)
  driftline completions fish > ~/.config/fish/completions/driftline.fish")]
pub struct Completions {
    shell: Shell,
}

/// Write a man page for each command
#[derive(clap::Args)]
#[command(after_help = "Example:
  driftline manual --out /usr/local/share/man/man1")]
pub struct Pages {
    /// Where the pages go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Completions {
    pub fn run(self) -> Result<()> {
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut Cli::command(), "driftline", &mut script);
        output::line(String::from_utf8(script)?)
    }
}

impl Pages {
    pub fn run(self) -> Result<()> {
        let written = fs::create_dir_all(&self.out)
            .and_then(|()| clap_mangen::generate_to(Cli::command(), &self.out));
        written.with_context(|| format!("cannot write the pages into {}", self.out.display()))
    }
}
