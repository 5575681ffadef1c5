//! Compiles the library that `src/preload.rs` embeds.

use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=src/preload.c");
    let library = PathBuf::from_iter([std::env::var_os("OUT_DIR").unwrap(), "preload.so".into()]);
    let mut compiler = cc::Build::new().warnings(false).debug(false).get_compiler().to_command();
    compiler.args(["-shared", "-nostdlib", "-fno-stack-protector", "-Os", "-s", "src/preload.c"]);
    let status = compiler.arg("-o").arg(library).status().expect("a C compiler is installed");
    assert!(status.success(), "src/preload.c does not compile");
}
