//! Asking about a pid that the stage's own namespace lacks. `stage/src/supervisor/neighbours.rs` answers.

use crate::layout::PID_DESCRIPTOR;
use crate::system::{ask_warden, errno, set_errno};

const EPERM: i32 = 1;
const ESRCH: i32 = 3;

interpose! {
    /// Another stage's process can be found, but gets no signal.
    fn kill(pid: i32, signal: i32) -> i32 {
        let (earlier, result) = (errno(), next!(kill(pid, signal) -> i32));
        if result == 0 || pid <= 0 || errno() != ESRCH {
            return result;
        }
        match -ask_warden(PID_DESCRIPTOR, [pid as usize, 0, 0]) as i32 {
            0 if signal == 0 => {
                set_errno(earlier);
                return 0;
            }
            0 | EPERM => set_errno(EPERM),
            _ => {}
        }
        result
    }
}
