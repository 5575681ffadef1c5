//! `driftline plot`.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use driftline_bench::report::{Curves, plot};
use serde::Deserialize;

/// Draw the reports of `bench --json` as SVG, on stdout
///
/// One report gives the distribution of each kind of wait. Several give a line each, named after
/// its file: the writes that meet a move, or all writes if none did.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline plot peak.json > waits.svg
  driftline plot baseline.json today.json control.json > compared.svg
  driftline plot --timeline kills.json > kills.svg")]
pub struct Args {
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// Draw the waits through one run, with its moves and faults
    #[arg(long)]
    timeline: bool,
}

#[derive(Deserialize)]
struct Kept {
    violations: u64,
    curves: Curves,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let runs = self.reports.iter().map(|path| load(path)).collect::<Result<Vec<_>>>()?;
        let svg = match (&runs[..], self.timeline) {
            ([(_, curves)], true) => plot::timeline(curves),
            (_, true) => bail!("a timeline shows one run; give one report"),
            ([(_, curves)], false) => plot::distribution(&curves.tails()),
            (_, false) => {
                let tails = runs.iter().map(|(name, curves)| (name.as_str(), curves.headline()));
                plot::distribution(&tails.collect::<Vec<_>>())
            }
        };
        Ok(io::stdout().write_all(svg.as_bytes())?)
    }
}

fn load(path: &Path) -> Result<(String, Curves)> {
    let shown = path.display();
    let text = fs::read(path).with_context(|| format!("cannot read {shown}"))?;
    let Kept { violations, curves } = serde_json::from_slice(&text)
        .with_context(|| format!("{shown} is not what `driftline bench --json` prints"))?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    let warning = if violations > 0 { " (broke a promise)" } else { "" };
    Ok((format!("{name}{warning}"), curves))
}
