//! Compiles `crates/preload` into the shared object that `src/preload.rs` embeds.
//!
//! Stable Cargo cannot hand one crate's shared object to another, nor give one crate its own way to panic.

#[allow(dead_code, reason = "it is shared with the library and its installer")]
#[path = "../preload/src/layout.rs"]
mod layout;

use std::env::var_os;
use std::path::PathBuf;
use std::process::Command;

use layout::{NOTES_MARK, Notes};

fn run(command: &mut Command) {
    assert!(command.status().is_ok_and(|it| it.success()), "{command:?} has failed");
}

fn main() {
    println!("cargo::rerun-if-changed=../preload");
    let directory = PathBuf::from(var_os("OUT_DIR").unwrap());
    let [object, library] = ["preload.o", "preload.so"].map(|it| directory.join(it));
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
            .args(["-shared", round, "-s", "-Wl,--gc-sections,-Bsymbolic"])
            .args(["-Wl,--version-script=../preload/versions.map", "-o"])
            .args([&library, &object]));
    }

    // The library is part of a stage's state, so the room for notes is left out until it is installed.
    let mut bytes = std::fs::read(&library).unwrap();
    let mark = bytes.windows(NOTES_MARK.len()).position(|it| it == NOTES_MARK).unwrap();
    let room = mark + NOTES_MARK.len();
    assert!(bytes.drain(room..room + size_of::<Notes>()).all(|byte| byte == 0));
    std::fs::write(library, bytes).unwrap();
}
