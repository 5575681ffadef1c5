//! Makes up the next release, so that an upgrade can be tested before there is one.
//!
//! It is a copy of this workspace in which messages of every layer have changed, as CONTRIBUTING.md
//! says to change them. So the product has no switch for the test.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use super::{Protocol, versions};
use crate::planted::{mirror, workspace};

/// A file, a text in it, and what replaces that. `FIELD` declares the new field, and `VALUE` fills it in.
/// Each comes first in its type, so a reader that mistook the version would misread all the rest.
const EDITS: &[(&str, &str, &str)] = &[
    // Every write.
    ("core/src/wire/stream.rs", "    Write {", "    Write { FIELD"),
    ("core/src/reference/outbox.rs", "ToInbox::Write { number", "ToInbox::Write { VALUE number"),
    ("core/src/inbox/holder.rs", "ToInbox::Write { number", "ToInbox::Write { added: _, number"),
    // What a move carries: the core's part, the node's, and an unmodified program's between supervisors.
    ("core/src/wire/moving.rs", "struct Seal {", "struct Seal { pub_FIELD"),
    ("core/src/moving/departure.rs", "new(Seal {", "new(Seal { VALUE"),
    ("node/src/host/process.rs", "struct HostState {", "struct HostState { FIELD"),
    ("node/src/host/process.rs", "came_through: owner.", "VALUE came_through: owner."),
    ("stage/src/supervisor/tree.rs", "struct Image {", "struct Image { pub_FIELD"),
    ("stage/src/supervisor/departure.rs", "&Image {", "&Image { VALUE"),
    ("stage/src/supervisor/mod.rs", "let Image {", "let Image { added: _,"),
    // Heartbeats, and the probes that third nodes pass on.
    ("mesh/src/datagram.rs", "Heartbeat { stamp: Time", "Heartbeat { FIELD stamp: Time"),
    ("mesh/src/heartbeats.rs", "Body::Heartbeat {", "Body::Heartbeat { VALUE"),
    ("mesh/src/mesh.rs", "Body::Heartbeat {", "Body::Heartbeat { added: _,"),
    ("mesh/src/datagram.rs", "struct Path {", "struct Path { pub_FIELD"),
    ("mesh/src/probes.rs", "Path { origin", "Path { VALUE origin"),
    // The roster, the arbiter's log and its snapshots, and the greetings of links, detours and tunnels.
    ("arbiter/src/wire.rs", "struct Entry {", "struct Entry { pub_FIELD"),
    ("node/src/daemon/start.rs", " Entry {", " Entry { VALUE"),
    ("node/src/liveness/keys.rs", "new(Entry {", "new(Entry { VALUE"),
];

#[derive(clap::Args)]
pub struct NextRelease {
    /// Where to put its source.
    directory: PathBuf,
}

impl NextRelease {
    pub fn run(&self) -> Result<()> {
        let root = &self.directory;
        copy_as_released(root)?;
        let next = versions(root)?[1] + 1;
        let field = format!("#[serde(with = \"Since::<{next}>\")] pub added: u64,");
        for (file, old, new) in EDITS {
            let path = root.join("crates").join(file);
            let text = fs::read_to_string(&path).unwrap_or_default();
            ensure!(text.contains(old), "{file} has no `{old}`; bring {} up to date", file!());
            let new = new.replace("pub_FIELD", &field).replace("FIELD", &field.replace("pub ", ""));
            let mut text = text.replace(old, &new.replace("VALUE", "added: u64::MAX,"));
            if new.contains("Since") && !text.contains("use driftline_codec::Since;") {
                text += "use driftline_codec::Since;\n";
            }
            fs::write(path, text)?;
        }
        for krate in ["core", "mesh"] {
            let path = root.join(format!("crates/{krate}/Cargo.toml"));
            let (text, codec) = (fs::read_to_string(&path)?, "driftline-codec.workspace = true");
            if !text.contains(codec) {
                fs::write(
                    path,
                    text.replace("\n[dependencies]", &format!("\n[dependencies]\n{codec}")),
                )?;
            }
        }
        Protocol::default().update(root)
    }
}

pub(super) fn copy_as_released(root: &Path) -> Result<()> {
    fs::create_dir_all(root)?;
    for name in ["Cargo.toml", "Cargo.lock", "crates", "lab"] {
        mirror(&workspace().join(name), &root.join(name))?;
    }
    Protocol { release: true, renamed: false }.update(root)
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_edits_still_fit_and_are_properly_marked() {
        let copy = tempfile::tempdir().unwrap();
        super::NextRelease { directory: copy.path().into() }.run().unwrap();
    }
}
