//! What this process has inherited from its caller, and must pass on to the programs that it runs.

use std::os::fd::{AsRawFd, IntoRawFd};
use std::sync::LazyLock;

use driftline_stage::Attributes;
use rustix::fs::{Mode, OFlags, open};

pub static ATTRIBUTES: LazyLock<Attributes> = LazyLock::new(Attributes::of_this_process);

/// Which of the standard descriptors the caller has closed.
pub static CLOSED: LazyLock<Vec<i32>> = LazyLock::new(fill_closed_descriptors);

/// They are read before `main`, since Rust's runtime ignores `SIGPIPE`, opens `/dev/null` in place of a closed
/// descriptor, and keeps no record of either.
#[used]
// SAFETY: the function makes only system calls and allocations, which need no runtime.
#[unsafe(link_section = ".init_array")]
static READ_FIRST: extern "C" fn() = read_attributes;

extern "C" fn read_attributes() {
    LazyLock::force(&ATTRIBUTES);
    LazyLock::force(&CLOSED);
}

/// What takes such a number is open the wrong way, so its use still fails, and is closed again by an `exec`.
fn fill_closed_descriptors() -> Vec<i32> {
    let fill = |&number: &i32| {
        let access = if number == 0 { OFlags::WRONLY } else { OFlags::RDONLY };
        let file = open("/dev/null", access | OFlags::CLOEXEC, Mode::empty());
        file.ok().filter(|it| it.as_raw_fd() == number).map(IntoRawFd::into_raw_fd).is_some()
    };
    (0..3).filter(fill).collect()
}
