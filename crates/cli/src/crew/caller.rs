//! What this process has inherited from its caller, and must pass on to the programs that it runs.

use std::sync::LazyLock;

use driftline_stage::Attributes;

pub static ATTRIBUTES: LazyLock<Attributes> = LazyLock::new(Attributes::of_this_process);

/// They are read before `main`, since Rust's runtime ignores `SIGPIPE` and keeps no record of how it was.
#[used]
// SAFETY: the function makes only system calls and allocations, which need no runtime.
#[unsafe(link_section = ".init_array")]
static READ_FIRST: extern "C" fn() = read_attributes;

extern "C" fn read_attributes() {
    LazyLock::force(&ATTRIBUTES);
}
