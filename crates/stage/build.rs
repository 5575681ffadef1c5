//! Compiles `crates/preload` into the shared object that `src/supervisor/preload.rs` embeds.
//!
//! Stable Cargo cannot hand one crate's shared object to another, nor give one crate its own way to panic.
//!
//! A function must reach those who ask for the C library's, and nobody who has a `times` or a `link` of their own.
//! Under glibc the first name a version and the second do not, so each is exported under glibc's versions.
//! musl asks for none, and ignores all but default versions. So each has two defaults as well: musl takes the
//! first, and glibc takes neither.

#[allow(dead_code, reason = "it is shared with the library and its installer")]
#[path = "../preload/src/layout.rs"]
mod layout;

use std::collections::BTreeSet;
use std::env::var_os;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

use layout::{NOTES_MARK, Notes};
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSection};

/// glibc gives a library's first version to those who name none, so that one is empty.
const OWN_VERSIONS: &str = "DRIFTLINE_NONE {}; DRIFTLINE_TWIN {};";
const TWIN_INDEX: u16 = 3;
const HIDDEN: u16 = 0x8000;

fn run(command: &mut Command) {
    assert!(command.status().is_ok_and(|it| it.success()), "{command:?} has failed");
}

/// Returns the arguments by which the linker exports what `exports.txt` lists.
fn write_exports(directory: &Path) -> [OsString; 2] {
    let is_x86 = var_os("CARGO_CFG_TARGET_ARCH").unwrap() == "x86_64";
    let (mut versions, mut aliases, mut names) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let lines = include_str!("../preload/exports.txt").lines().filter(|it| !it.starts_with('#'));
    for mut words in lines.map(str::split_whitespace) {
        let Some(mut version) = words.next() else { continue };
        // glibc came to the other processors with this version.
        if !is_x86 && version.split('.').nth(1).unwrap().parse::<u32>().unwrap() < 17 {
            version = "2.17";
        }
        versions.insert(format!("GLIBC_{version} {{}};"));
        for word in words {
            let name = word.trim_end_matches('*');
            let twin = (name == word).then(|| "DRIFTLINE_TWIN".to_owned());
            for version in twin.into_iter().chain([format!("GLIBC_{version}")]) {
                aliases.insert(format!("\"{name}@{version}\" = {name};"));
            }
            names.insert(format!("{name};"));
        }
    }
    let [versions, aliases, names] = [versions, aliases, names].map(String::from_iter);
    let map = format!(
        "{OWN_VERSIONS}{versions} DRIFTLINE {{ global: {names} local: driftline_adopt; }};"
    );
    let [map_path, script] = ["versions.map", "aliases.ld"].map(|it| directory.join(it));
    std::fs::write(&map_path, map).and_then(|()| std::fs::write(&script, aliases)).unwrap();
    [format!("-Wl,--version-script={}", map_path.display()).into(), script.into()]
}

/// No linker gives a name two defaults.
fn make_twins_default(library: &mut [u8]) {
    let file = ElfFile64::<Endianness>::parse(&*library).unwrap();
    let (start, size) = file.section_by_name(".gnu.version").unwrap().file_range().unwrap();
    for version in library[start as usize..][..size as usize].as_chunks_mut().0 {
        if u16::from_le_bytes(*version) == TWIN_INDEX | HIDDEN {
            *version = TWIN_INDEX.to_le_bytes();
        }
    }
}

fn main() {
    println!("cargo::rerun-if-changed=../preload");
    let directory = PathBuf::from(var_os("OUT_DIR").unwrap());
    let [object, library] = ["preload.o", "preload.so"].map(|it| directory.join(it));
    let exports = write_exports(&directory);
    // Only if rustc also makes the archive does the object get what it needs of `core`.
    run(Command::new(var_os("RUSTC").unwrap())
        .args(["../preload/src/lib.rs", "--crate-name=preload", "--crate-type=staticlib"])
        .args(["--edition=2024", "--emit=obj,link", "-Clto", "-Ccodegen-units=1", "-Copt-level=s"])
        // The cancelling of a thread unwinds through the library's frames.
        .args(["-Cpanic=abort", "-Cforce-unwind-tables", "--target"])
        .args([var_os("TARGET").unwrap(), "--out-dir".into(), directory.into()]));
    // rustc would link it against this machine's C library. The first round only proves that it needs no more.
    for round in ["-Wl,--no-undefined", "-nostdlib"] {
        run(cc::Build::new()
            .get_compiler()
            .to_command()
            .args(["-shared", round, "-s", "-Wl,--gc-sections,-Bsymbolic,--entry=driftline_adopt"])
            .args(&exports)
            .arg("-o")
            .args([&library, &object]));
    }

    // The library is part of a stage's state, so the room for notes is left out until it is installed.
    let mut bytes = std::fs::read(&library).unwrap();
    make_twins_default(&mut bytes);
    let mark = bytes.windows(NOTES_MARK.len()).position(|it| it == NOTES_MARK).unwrap();
    let room = mark + NOTES_MARK.len();
    assert!(bytes.drain(room..room + size_of::<Notes>()).all(|byte| byte == 0));
    std::fs::write(library, bytes).unwrap();
}
