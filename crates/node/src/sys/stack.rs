//! Another thread's stack, for the log of a process that is about to abort.

use std::backtrace::Backtrace;
use std::sync::OnceLock;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Pid;

const LOOK_GAP: Duration = Duration::from_millis(10);
const LOOKS: usize = 100;
/// If the process has not aborted by then, `SIGALRM` ends it.
const LIFE_LEFT_SECONDS: u32 = 10;

/// The process must end after this. There is no stack if the thread takes no signal, as in a wait for a disk.
pub(crate) fn last_stack_of(thread: Pid) -> Option<&'static Backtrace> {
    static STACK: OnceLock<Backtrace> = OnceLock::new();
    let capture = || {
        STACK.get_or_init(Backtrace::force_capture);
        loop {
            sleep(LOOK_GAP);
        }
    };
    // SAFETY: the handler never returns to what it has interrupted. It allocates, so it may deadlock, or crash
    // in a heap that was being changed. The alarm covers the first, and the second ends the process as well.
    unsafe {
        libc::alarm(LIFE_LEFT_SECONDS);
        signal_hook::low_level::register(libc::SIGTRAP, capture).ok()?;
    }
    super::signal_thread(thread, libc::SIGTRAP);
    (0..LOOKS).find_map(|_| {
        sleep(LOOK_GAP);
        STACK.get()
    })
}
