//! Compiles the library that `src/preload.rs` embeds.

use std::path::PathBuf;

/// How many notes the library has room for, and the size of each. Every program maps that room, so it
/// must stay well under the usual limit on locked memory.
const NOTES_MAX: usize = 1 << 16;
const NOTE_BYTES: usize = 32;
const NOTES_MARK: &[u8] = b"driftline notes\0";

fn main() {
    println!("cargo::rustc-env=NOTES_MAX={NOTES_MAX}");
    println!("cargo::rerun-if-changed=src/preload.c");
    println!("cargo::rerun-if-changed=src/preload_calls.c");
    println!("cargo::rerun-if-changed=src/preload_files.c");
    println!("cargo::rerun-if-changed=src/preload_next.h");
    println!("cargo::rerun-if-changed=src/preload_semaphores.c");
    println!("cargo::rerun-if-changed=src/preload.map");
    let library = PathBuf::from_iter([std::env::var_os("OUT_DIR").unwrap(), "preload.so".into()]);
    let mut compiler = cc::Build::new().warnings(false).debug(false).get_compiler().to_command();
    compiler.args(["-shared", "-nostdlib", "-fno-stack-protector", "-Os", "-s", "src/preload.c"]);
    compiler
        .args(["src/preload_calls.c", "src/preload_files.c", "src/preload_semaphores.c"])
        .arg(format!("-DNOTES_MAX={NOTES_MAX}"));
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|it| it == "x86_64") {
        compiler.arg("-Wl,--version-script=src/preload.map");
    }
    let status = compiler.arg("-o").arg(&library).status().expect("a C compiler is installed");
    assert!(status.success(), "src/preload.c does not compile");

    // The library is part of a stage's state, so that room is left out until it is installed.
    let mut bytes = std::fs::read(&library).unwrap();
    let mark = bytes.windows(NOTES_MARK.len()).position(|it| it == NOTES_MARK).unwrap();
    let room = mark + NOTES_MARK.len();
    assert!(bytes.drain(room..room + NOTES_MAX * NOTE_BYTES).all(|byte| byte == 0));
    std::fs::write(library, bytes).unwrap();
}
