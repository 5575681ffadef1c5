//! Compiles the library that `src/preload.rs` embeds.

use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=src/preload.c");
    println!("cargo::rerun-if-changed=src/preload.map");
    let library = PathBuf::from_iter([std::env::var_os("OUT_DIR").unwrap(), "preload.so".into()]);
    let mut compiler = cc::Build::new().warnings(false).debug(false).get_compiler().to_command();
    compiler.args(["-shared", "-nostdlib", "-fno-stack-protector", "-Os", "-s", "src/preload.c"]);
    if std::env::var("CARGO_CFG_TARGET_ARCH").is_ok_and(|it| it == "x86_64") {
        compiler.arg("-Wl,--version-script=src/preload.map");
    }
    let status = compiler.arg("-o").arg(library).status().expect("a C compiler is installed");
    assert!(status.success(), "src/preload.c does not compile");
}
