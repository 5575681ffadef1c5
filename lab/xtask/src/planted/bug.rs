//! The table of bugs, and the edit that each stands for.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

/// The head of `planted.toml` describes the fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bug {
    pub name: String,
    pub rule: Option<String>,
    file: PathBuf,
    old: String,
    new: String,
    pub test: Option<String>,
    #[serde(default)]
    pub from: u64,
}

#[derive(Deserialize)]
struct Table {
    bug: Vec<Bug>,
}

pub fn table() -> Result<Vec<Bug>> {
    let table: Table =
        toml::from_str(include_str!("../../planted.toml")).context("planted.toml")?;
    Ok(table.bug)
}

impl Bug {
    pub fn path(&self, workspace: &Path) -> PathBuf {
        workspace.join("crates/core/src").join(&self.file)
    }

    /// The text of its file as it is, and with the bug in it.
    pub fn edit(&self, workspace: &Path) -> Result<(String, String)> {
        let path = self.path(workspace);
        let sound = fs::read_to_string(&path).with_context(|| path.display().to_string())?;
        // Without white space, so that a pattern outlives reformatting.
        let solid: Vec<_> =
            sound.bytes().enumerate().filter(|(_, b)| !b.is_ascii_whitespace()).collect();
        let old: Vec<_> = self.old.bytes().filter(|byte| !byte.is_ascii_whitespace()).collect();
        let is_old = |run: &&[(usize, u8)]| run.iter().map(|(_, byte)| byte).eq(&old);
        let found: Vec<_> = solid.windows(old.len()).filter(is_old).collect();
        let [run] = found[..] else {
            bail!(
                "{}: `{}` occurs {} times in {}; bring lab/xtask/planted.toml up to date",
                self.name,
                self.old,
                found.len(),
                self.file.display()
            );
        };
        let (before, after) = (&sound[..run[0].0], &sound[run[run.len() - 1].0 + 1..]);
        let buggy = [before, &self.new, after].concat();
        Ok((sound, buggy))
    }
}

#[cfg(test)]
mod tests {
    use super::super::workspace;
    use super::*;

    #[test]
    fn every_bug_still_fits_the_core_and_names_a_scenario() {
        let mut stale = Vec::new();
        for bug in table().unwrap() {
            stale.extend(bug.edit(&workspace()).err().map(|error| error.to_string()));
            assert!(bug.rule.is_none() || bug.test.is_some(), "{} needs a scenario", bug.name);
            if let Some((module, test)) = bug.test.as_ref().map(|it| it.rsplit_once("::").unwrap())
            {
                let file = module.replace("::", "/");
                let path = workspace().join(format!("lab/sim/tests/scenarios/{file}.rs"));
                let exists = fs::read_to_string(path).unwrap().contains(&format!("fn {test}()"));
                assert!(exists, "{}: there is no {module}::{test}", bug.name);
            }
        }
        assert!(stale.is_empty(), "{}", stale.join("\n"));
    }
}
