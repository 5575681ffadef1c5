//! Whether this is the first program that its process has run, or another, such as a shell, has turned into it.
//!
//! The kernel counts a process's reads from its birth on, with those that load each program. So this is the first
//! if it has begun with just as many as a new child of the same file does.

use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::{env, fs};

/// Has that child print its count, and end.
const VARIABLE: &str = "DRIFTLINE_COUNT_READS";

static READS: LazyLock<Option<String>> = LazyLock::new(|| {
    let counts = fs::read_to_string("/proc/self/io").ok()?;
    counts.lines().find(|it| it.starts_with("syscr:")).map(String::from)
});

/// Before `main`, since Rust's runtime reads a file whose length varies.
#[used]
// SAFETY: the function makes only system calls and allocations, which need no runtime.
#[unsafe(link_section = ".init_array")]
static COUNT_FIRST: extern "C" fn() = count;

extern "C" fn count() {
    let reads = READS.as_deref().unwrap_or_default();
    if env::var_os(VARIABLE).is_some() {
        rustix::io::write(rustix::stdio::stdout(), reads.as_bytes()).ok();
        signal_hook::low_level::exit(0);
    }
}

/// `None` if the kernel keeps no such count.
pub fn is_this_one() -> Option<bool> {
    let ours = READS.as_ref().filter(|it| *it != "syscr: 0")?;
    let child = Command::new("/proc/self/exe").env(VARIABLE, "1").stdin(Stdio::null()).output();
    Some(child.ok()?.stdout == ours.as_bytes())
}
