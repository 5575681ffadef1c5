//! `kill` and its kin, of which the filter reports some calls. `stage/src/supervisor/pids.rs` answers those with no signal.

use crate::files::repeat;
use crate::system::{errno, set_errno};

const EPERM: i32 = 1;
const ESRCH: i32 = 3;

/// A process outside the stage gets no signal, but must not be taken for dead.
fn send(signal: i32, call: &dyn Fn(i32) -> i32) -> i32 {
    let send = |signal: i32| repeat(&|| call(signal));
    let result = send(signal);
    if result != 0 && signal != 0 && errno() == ESRCH && send(0) == 0 {
        set_errno(EPERM);
    }
    result
}

interpose! {
    fn kill(pid: i32, signal: i32) -> i32 {
        send(signal, &|signal| next!(kill(pid, signal) -> i32))
    }

    fn killpg(group: i32, signal: i32) -> i32 {
        send(signal, &|signal| next!(killpg(group, signal) -> i32))
    }

    fn pidfd_open(pid: i32, flags: u32) -> i32 {
        repeat(&|| next!(pidfd_open(pid, flags) -> i32))
    }
}
