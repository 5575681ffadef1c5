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
    pub suite: Suite,
    #[serde(default)]
    pub from: u64,
}

/// A package's directory, and one of its test binaries unless it is the library's own tests.
#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(deny_unknown_fields)]
pub struct Suite {
    package: PathBuf,
    binary: Option<String>,
}

impl Default for Suite {
    fn default() -> Self {
        Self { package: "lab/sim".into(), binary: Some("scenarios".into()) }
    }
}

impl Suite {
    /// Where its assertions are. The simulator has some in its library.
    pub fn sources(&self) -> String {
        let is_apart = self.binary.is_some() && *self != Self::default();
        format!("{}/{}", self.package.display(), if is_apart { "tests/" } else { "" })
    }

    /// The arguments of `cargo test` that choose it.
    pub fn arguments(&self) -> [String; 2] {
        let target = self.binary.as_ref().map_or("--lib".into(), |it| format!("--test={it}"));
        [format!("--manifest-path={}/Cargo.toml", self.package.display()), target]
    }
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
                let Suite { package, binary } = &bug.suite;
                let top = binary.as_ref().map_or("src".into(), |it| format!("tests/{it}"));
                // A module of unit tests may lie in its parent's file.
                let files = [module, module.trim_end_matches("::tests")].map(|it| {
                    workspace().join(package).join(&top).join(it.replace("::", "/") + ".rs")
                });
                let mut texts = files.iter().filter_map(|it| fs::read_to_string(it).ok());
                let exists = texts.any(|it| it.contains(&format!("fn {test}()")));
                assert!(exists, "{}: there is no {module}::{test}", bug.name);
            }
        }
        assert!(stale.is_empty(), "{}", stale.join("\n"));
    }
}
