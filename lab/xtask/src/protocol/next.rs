//! Makes up the next release, so that an upgrade can be tested before there is one.
//!
//! It is a copy of this workspace in which every struct and every variant that travels has gained a
//! field, ahead of its others. A reader that mistook the version would so misread all that follows. The
//! product has no switch for the test.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::{SOURCES, files, set_versions, shape, versions};
use crate::planted::{mirror, workspace};

/// On a field, this puts the new one before it. So no code that builds or matches the type has to change.
const MARK: &str = "#[serde(with = \"driftline_codec::made_up\")] ";

#[derive(clap::Args)]
pub struct NextRelease {
    /// Where to put its source. Its binary is `driftline-next`.
    directory: PathBuf,
}

impl NextRelease {
    pub fn run(&self) -> Result<()> {
        // Only what has changed is written to the directory, so that Cargo builds only that.
        let draft = tempfile::tempdir()?;
        println!("{} structs and variants have gained a field", make_up(draft.path())?);
        copy(draft.path(), &self.directory)
    }
}

pub(super) fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    let parts = ["Cargo.toml", "Cargo.lock", "crates", "lab"];
    Ok(parts.iter().try_for_each(|it| mirror(&from.join(it), &to.join(it)))?)
}

fn make_up(root: &Path) -> Result<usize> {
    copy(&workspace(), root)?;
    let [_, newest] = versions(root)?;
    set_versions(root, [newest, newest + 1])?;
    let edit = |file: &str, change: &dyn Fn(String) -> String| {
        fs::write(root.join(file), change(fs::read_to_string(root.join(file))?))
    };
    // With a version and a binary's name of its own, it can share a target directory with this release.
    edit("Cargo.toml", &|it| it.replacen("\nversion = \"", "\nversion = \"9", 1))?;
    edit("crates/cli/Cargo.toml", &|it| {
        it + "\n[[bin]]\nname = \"driftline-next\"\npath = \"src/main.rs\"\n"
    })?;
    edit("crates/codec/src/lib.rs", &|it| it + "pub mod made_up;\n")?;
    let module = include_str!("made_up.rs.in").replace("NEXT", &(newest + 1).to_string());
    fs::write(root.join("crates/codec/src/made_up.rs"), module)?;

    let mut changed = 0;
    for source in SOURCES {
        let manifest = PathBuf::from_iter(source.split('/').take(2)).join("Cargo.toml");
        if !fs::read_to_string(root.join(manifest))?.contains("\ndriftline-codec") {
            continue;
        }
        for file in files(&root.join(source))? {
            let mut text = fs::read_to_string(&file)?;
            for at in shape::first_fields(&text)?.into_iter().rev() {
                text.insert_str(at, MARK);
                changed += 1;
            }
            fs::write(file, text)?;
        }
    }
    Ok(changed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_changes_the_formats_of_every_layer() {
        let root = tempfile::tempdir().unwrap();
        make_up(root.path()).unwrap();
        for file in [
            "core/src/wire/stream.rs",
            "mesh/src/datagram.rs",
            "arbiter/src/ledger.rs",
            "node/src/control/mod.rs",
            "service/src/door/parking.rs",
            "jobs/src/record.rs",
            "stage/src/protocol/plan.rs",
        ] {
            let text = fs::read_to_string(root.path().join("crates").join(file)).unwrap();
            assert!(text.contains(MARK), "{file}");
        }
    }
}
