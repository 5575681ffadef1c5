//! The commit from which a binary is built.
//!
//! With a build script, each commit would rebuild that package's library and all that depends on it. A macro
//! has only the crate that calls it built again.

use std::path::Path;
use std::process::Command;

use proc_macro::TokenStream;

/// An `Option<&str>`, which is `None` unless the workspace is a checkout of git's.
#[proc_macro]
pub fn commit(_: TokenStream) -> TokenStream {
    let package = std::env::var_os("CARGO_MANIFEST_DIR").unwrap_or_default();
    let root = Path::new(&package).join("../..");
    // Naming the directory keeps git from finding some repository further up.
    let ask = |question: &[&str]| {
        let mut git = Command::new("git");
        let said = git.current_dir(&root).args(["--git-dir=.git", "rev-parse"]).args(question);
        let said = said.output().ok().filter(|it| it.status.success())?;
        Some(String::from_utf8(said.stdout).ok()?.trim_end().to_owned())
    };
    // Cargo watches what is included, and this file grows whenever the checkout's commit changes.
    let log = ask(&["--git-path", "logs/HEAD"]).map(|it| root.join(it)).filter(|it| it.exists());
    let watch =
        String::from_iter(log.map(|it| format!("const _: &[u8] = include_bytes!({it:?});")));
    format!("{{ {watch} {:?} }}", ask(&["--short=10", "HEAD"])).parse().expect("that is Rust")
}
