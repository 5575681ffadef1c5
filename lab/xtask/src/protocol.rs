//! Keeps the protocol's version honest: no type that nodes send each other changes without it.
//!
//! The encoding is positional, so two releases that differ in one field would misread each other and
//! not know. `protocol.lock` has the version and a digest of each such type's text. Framing that is
//! written by hand is not seen here.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use xxhash_rust::xxh3::xxh3_64;

const LOCK: &str = "lab/xtask/protocol.lock";
const VERSION_FILE: &str = "crates/core/src/wire/mod.rs";
const VERSION_IS: &str = "pub const PROTOCOL_VERSION: u32 = ";
/// All that is serialisable there travels: on a link, to the arbiter, in a tunnel, or in a move.
const SOURCES: &[&str] = &[
    "crates/arbiter/src",
    "crates/cli/src/sample",
    "crates/core/src",
    "lab/bench/src/process",
    "crates/jobs/src",
    "crates/local/src",
    "crates/mesh/src",
    "crates/node/src",
    "crates/service/src",
    "crates/stage/src",
    "crates/twin/src",
];

#[derive(PartialEq, Eq)]
struct Formats {
    version: u32,
    /// By the crate and the name of the type.
    digests: BTreeMap<String, u32>,
}

/// Records the formats as they are, and raises the version if they have changed and it has not.
pub fn update() -> Result<()> {
    let mut now = Formats::in_source()?;
    let locked = Formats::locked();
    if now.digests != locked.digests && now.version <= locked.version {
        let (path, raised) = (workspace().join(VERSION_FILE), locked.version + 1);
        let [old, new] = [now.version, raised].map(|version| format!("{VERSION_IS}{version};"));
        fs::write(&path, fs::read_to_string(&path)?.replace(&old, &new))?;
        now.version = raised;
    }
    let lines = now.digests.iter().map(|(name, digest)| format!("{name} {digest}\n"));
    let head = format!("# Written by `cargo xtask protocol`.\nversion {}\n", now.version);
    fs::write(workspace().join(LOCK), head + &lines.collect::<String>())?;
    println!("protocol {}; changed: {:?}", now.version, now.changed_since(&locked));
    Ok(())
}

impl Formats {
    fn in_source() -> Result<Self> {
        let text = fs::read_to_string(workspace().join(VERSION_FILE))?;
        let version = text.split_once(VERSION_IS).and_then(|(_, rest)| rest.split_once(';'));
        let version = version.context("the protocol's version has moved")?.0.parse()?;
        let mut digests = BTreeMap::<_, u32>::new();
        for source in SOURCES {
            let krate = source.split('/').nth(1).unwrap_or_default();
            for file in files(&workspace().join(source))? {
                for (name, digest) in serialisable(&fs::read_to_string(file)?) {
                    // Two modules may each have a type of one name.
                    let sum = digests.entry(format!("{krate}::{name}")).or_default();
                    *sum = sum.wrapping_add(digest);
                }
            }
        }
        Ok(Self { version, digests })
    }

    /// What is not a name and a number is passed over, such as the marks of a merge's conflict.
    fn locked() -> Self {
        let text = fs::read_to_string(workspace().join(LOCK)).unwrap_or_default();
        let pairs = text.lines().filter_map(|line| line.split_once(' '));
        let mut digests: BTreeMap<_, _> = pairs
            .filter_map(|(name, number)| Some((name.to_owned(), number.parse().ok()?)))
            .collect();
        Self { version: digests.remove("version").unwrap_or(0), digests }
    }

    fn changed_since<'a>(&'a self, old: &'a Self) -> Vec<&'a String> {
        let gone = old.digests.keys().filter(|name| !self.digests.contains_key(*name));
        let differs = |name: &&String| self.digests.get(*name) != old.digests.get(*name);
        self.digests.keys().filter(differs).chain(gone).collect()
    }
}

/// Each type that derives `Serialize`, with a digest of all of it but comments, layout and visibility.
fn serialisable(source: &str) -> Vec<(String, u32)> {
    let code: String =
        source.lines().flat_map(|line| [line.split("//").next().unwrap_or(""), " "]).collect();
    let item = |rest: &str| {
        let rest = rest.split_once(")]").filter(|(derives, _)| derives.contains("Serialize"))?.1;
        let mut depth = 0;
        let end = rest.find(|c| {
            depth += i32::from("{[(".contains(c)) - i32::from("}])".contains(c));
            depth == 0 && "};".contains(c)
        })?;
        let text = rest[..=end].replace("pub(crate)", "").replace("pub(super)", "");
        let words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
        let words: Vec<_> = words.filter(|word| !["", "pub"].contains(word)).collect();
        let name = words.iter().skip_while(|word| !["struct", "enum"].contains(word)).nth(1)?;
        Some((name.to_string(), xxh3_64(words.join(" ").as_bytes()) as u32))
    };
    code.split("#[derive(").skip(1).filter_map(item).collect()
}

fn files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        match entry?.path() {
            path if path.is_dir() => found.extend(files(&path)?),
            path if path.extension().is_some_and(|it| it == "rs") => found.push(path),
            _ => {}
        }
    }
    Ok(found)
}

fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_format_has_changed_without_the_version() {
        let (now, locked) = (Formats::in_source().unwrap(), Formats::locked());
        assert!(now.digests.contains_key("core::Message"), "no type was found");
        let changed = now.changed_since(&locked);
        assert!(now == locked, "the version or {changed:?} changed; run `cargo xtask protocol`");
    }

    #[test]
    fn a_digest_follows_the_fields_and_not_their_layout() {
        let of =
            |item: &str| serialisable(&format!("#[derive(Clone, Serialize)] {item} fn f() {{}}"));
        let plain = of("enum A { B { c: [u8; 4] }, D }");
        assert_eq!(plain[0].0, "A");
        assert_eq!(plain, of("pub(crate) enum A {\n  /// Doc; }\n  B { c: [u8; 4], },\n  D,\n}"));
        for changed in ["enum A { D, B { c: [u8; 4] } }", "enum A { B { c: [u8; 4] }, D, E }"] {
            assert_ne!(plain, of(changed));
        }
    }
}
