//! `kill`, of which the filter reports some calls. `stage/src/supervisor/pids.rs` answers those with no signal.

use crate::files::repeat;
use crate::system::{errno, set_errno};

const EPERM: i32 = 1;
const ESRCH: i32 = 3;

interpose! {
    /// A process outside the stage gets no signal, but must not be taken for dead.
    fn kill(pid: i32, signal: i32) -> i32 {
        let send = |signal: i32| repeat(&|| next!(kill(pid, signal) -> i32));
        let result = send(signal);
        if result != 0 && signal != 0 && errno() == ESRCH && send(0) == 0 {
            set_errno(EPERM);
        }
        result
    }
}
