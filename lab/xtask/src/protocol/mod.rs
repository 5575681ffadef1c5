//! Keeps a release able to speak the protocol of the one before.
//!
//! The encoding is positional, so two releases that differ in one field would misread each other and
//! not know. `protocol.lock` has a digest of each type that travels. Once its version has been
//! released, a change begins the next version and the lock becomes `protocol-before.lock`, which the
//! types must still match when read by their marks (see `driftline_codec`).
//!
//! Framing that is written by hand is not seen here, nor is a change of meaning. `scripts/test-upgrade`
//! finds those, if it is given the binaries of two releases.

mod next;
mod shape;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

pub use self::next::NextRelease;
use crate::planted::workspace;

const LOCK: &str = "lab/xtask/protocol.lock";
const LOCK_BEFORE: &str = "lab/xtask/protocol-before.lock";
const VERSION_FILE: &str = "crates/codec/src/version.rs";
/// All that is serialisable there travels: on a link, to the arbiter, in a tunnel, or in a move.
const SOURCES: &[&str] = &[
    "crates/arbiter/src",
    "crates/cli/src/sample",
    "crates/core/src",
    "crates/codec/src/version.rs",
    "crates/jobs/src",
    "crates/local/src",
    "crates/mesh/src",
    "crates/node/src",
    "crates/pki/src",
    "crates/service/src",
    "crates/stage/src",
    "crates/twin/src",
    "lab/bench/src/process",
];

#[derive(clap::Args, Default)]
pub struct Protocol {
    /// The newest version is being released, so the next change must begin another.
    #[arg(long)]
    release: bool,
    /// You vouch that only names have changed, and no byte of either version.
    #[arg(long)]
    renamed: bool,
}

struct Lock {
    version: u8,
    is_released: bool,
    /// By the crate and the name of the type.
    digests: BTreeMap<String, u32>,
}

impl Protocol {
    pub fn run(&self) -> Result<()> {
        self.update(&workspace())
    }

    fn update(&self, root: &Path) -> Result<()> {
        let locked = Lock::read(&root.join(LOCK)).context("protocol.lock is missing")?;
        let [mut oldest, mut newest] = versions(root)?;
        let mut is_released = locked.is_released;
        // What is marked for the next version shows only there.
        let has_changed = Lock::of(root, newest + 1)?.digests != locked.digests;
        if self.renamed && oldest < newest {
            Lock { is_released: true, ..Lock::of(root, oldest)? }.write(&root.join(LOCK_BEFORE))?;
        } else if !self.renamed && is_released && has_changed {
            locked.write(&root.join(LOCK_BEFORE))?;
            (oldest, newest, is_released) = (newest, newest + 1, false);
            set_versions(root, [oldest, newest])?;
        } else if !self.renamed && has_changed && oldest == newest && newest <= locked.version {
            // No release has had these types, so there is none to stay compatible with.
            newest = locked.version + 1;
            set_versions(root, [newest, newest])?;
        }
        let now = Lock { is_released: is_released || self.release, ..Lock::of(root, newest)? };
        now.write(&root.join(LOCK))?;
        println!("protocol {newest}; changed: {:?}", now.differences(&locked));
        check(root)
    }
}

fn check(root: &Path) -> Result<()> {
    let [oldest, newest] = versions(root)?;
    let locked = Lock::read(&root.join(LOCK)).context("protocol.lock is missing")?;
    let changed = Lock::of(root, newest + 1)?.differences(&locked);
    ensure!(
        changed.is_empty() && locked.version == newest,
        "the version or {changed:?} changed; run `cargo xtask protocol`"
    );
    if oldest < newest {
        let before = Lock::read(&root.join(LOCK_BEFORE)).filter(|it| it.version == oldest);
        let before = before.with_context(|| format!("{LOCK_BEFORE} is not that of {oldest}"))?;
        let mut broken = Lock::of(root, oldest)?.differences(&before);
        broken.retain(|name| before.digests.contains_key(name));
        ensure!(
            broken.is_empty(),
            "{broken:?} can no longer be written as protocol {oldest} had them; mark the change \
             with `Since::<{newest}>`, `Until::<{newest}>` or `New<{newest}>` (docs/upgrades.md)"
        );
    }
    Ok(())
}

impl Lock {
    fn of(root: &Path, version: u8) -> Result<Self> {
        let mut digests = BTreeMap::<_, u32>::new();
        for source in SOURCES {
            let krate = source.split('/').nth(1).unwrap_or_default();
            for file in files(&root.join(source))? {
                let shapes = shape::shapes(&fs::read_to_string(&file)?, version);
                for (name, shape) in shapes.with_context(|| file.display().to_string())? {
                    // Two modules may each have a type of one name.
                    let sum = digests.entry(format!("{krate}::{name}")).or_default();
                    *sum = sum.wrapping_add(xxh3_64(shape.as_bytes()) as u32);
                }
            }
        }
        Ok(Self { version, is_released: false, digests })
    }

    /// What is not a name and a number is passed over, such as the marks of a merge's conflict.
    fn read(path: &Path) -> Option<Self> {
        let text = fs::read_to_string(path).ok()?;
        let pairs = text.lines().filter_map(|line| line.split_once(' '));
        let mut digests: BTreeMap<_, u32> = pairs
            .filter_map(|(name, number)| Some((name.to_owned(), number.parse().ok()?)))
            .collect();
        let version = digests.remove("version")?.try_into().ok()?;
        Some(Self { version, is_released: text.lines().any(|it| it == "released"), digests })
    }

    fn write(&self, path: &Path) -> Result<()> {
        let state = if self.is_released { "released" } else { "unreleased" };
        let head =
            format!("# Written by `cargo xtask protocol`.\nversion {}\n{state}\n", self.version);
        let lines = self.digests.iter().map(|(name, digest)| format!("{name} {digest}\n"));
        Ok(fs::write(path, head + &lines.collect::<String>())?)
    }

    fn differences(&self, old: &Self) -> Vec<String> {
        let gone = old.digests.keys().filter(|name| !self.digests.contains_key(*name));
        let differs = |name: &&String| self.digests.get(*name) != old.digests.get(*name);
        self.digests.keys().filter(differs).chain(gone).cloned().collect()
    }
}

const NEWEST_IS: &str = "pub const PROTOCOL_VERSION: u32 = ";
const FIRST_IS: &str = "const FIRST: u32 = ";

fn constant<'a>(text: &'a str, name: &str) -> Result<&'a str> {
    let value = text.split_once(name).and_then(|it| it.1.split_once(';'));
    Ok(value.context("the protocol's versions have moved")?.0)
}

/// The oldest that the release reads, and its own.
fn versions(root: &Path) -> Result<[u8; 2]> {
    let text = fs::read_to_string(root.join(VERSION_FILE))?;
    let newest: u8 = constant(&text, NEWEST_IS)?.parse()?;
    let first = constant(&text, FIRST_IS)?.parse().unwrap_or(newest);
    Ok([first.max(newest - 1), newest])
}

/// The first version is pinned by the first release that reads two.
fn set_versions(root: &Path, [oldest, newest]: [u8; 2]) -> Result<()> {
    let mut text = fs::read_to_string(root.join(VERSION_FILE))?;
    let old = format!("{NEWEST_IS}{};", constant(&text, NEWEST_IS)?);
    text = text.replace(&old, &format!("{NEWEST_IS}{newest};"));
    if oldest < newest {
        text =
            text.replace(&format!("{FIRST_IS}PROTOCOL_VERSION;"), &format!("{FIRST_IS}{oldest};"));
    }
    Ok(fs::write(root.join(VERSION_FILE), text)?)
}

fn files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(Vec::from_iter(path.extension().filter(|it| *it == "rs").map(|_| path.into())));
    }
    let mut found = Vec::new();
    for entry in fs::read_dir(path)? {
        found.extend(files(&entry?.path())?);
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_format_has_changed_without_a_way_to_speak_the_version_before() {
        assert!(Lock::of(&workspace(), 0).unwrap().digests.contains_key("core::Message"));
        check(&workspace()).unwrap();
    }

    #[test]
    fn after_a_release_only_a_marked_change_passes() {
        let copy = tempfile::tempdir().unwrap();
        let (root, file) = (copy.path(), copy.path().join("crates/core/src/wire/mod.rs"));
        next::copy(&workspace(), root).unwrap();
        Protocol { release: true, renamed: false }.update(root).unwrap();
        let (text, next) = (fs::read_to_string(&file).unwrap(), versions(root).unwrap()[1] + 1);
        let add = |field: &str| {
            fs::write(&file, text.replacen("Ping(", &format!("Ping({field}, "), 1)).unwrap();
        };
        add("u8");
        assert!(check(root).is_err(), "the change was not noticed");
        let refusal = Protocol::default().update(root).unwrap_err().to_string();
        assert!(refusal.contains("core::Message") && check(root).is_err(), "{refusal}");
        add(&format!(r#"#[serde(with = "Since::<{next}>")] u8"#));
        Protocol::default().update(root).unwrap();
        assert_eq!(versions(root).unwrap(), [next - 1, next]);
    }
}
