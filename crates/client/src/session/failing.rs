//! Under tokio: whether an endpoint is being dropped because the program is failing or being cut short.
//!
//! Tasks are dropped on the runtime's own threads, where `thread::panicking` says nothing of `main`.

use std::future::pending;
use std::panic;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::thread::{self, ThreadId};

use tokio::runtime::Handle;
use tokio::task;

thread_local! {
    /// Set by a panic on this thread that is outside any task.
    static HAS_PANICKED: Arc<AtomicBool> = Arc::default();
}

/// The thread that joined the node, which as a rule runs `main`.
pub(super) struct Main {
    thread: ThreadId,
    has_panicked: Arc<AtomicBool>,
}

impl Main {
    /// It has to be a hook, since the unwinding may abort tasks before it drops anything of ours.
    pub fn watch() -> Self {
        static HOOK: Once = Once::new();
        if !thread::panicking() {
            HOOK.call_once(|| {
                let earlier = panic::take_hook();
                panic::set_hook(Box::new(move |panic| {
                    if task::try_id().is_none() {
                        HAS_PANICKED.try_with(|it| it.store(true, Ordering::SeqCst)).ok();
                    }
                    earlier(panic);
                }));
            });
        }
        Self { thread: thread::current().id(), has_panicked: HAS_PANICKED.with(Arc::clone) }
    }

    /// A panic that was caught counts only until that thread uses the library again.
    pub fn is_failing(&self) -> bool {
        if !self.has_panicked.load(Ordering::SeqCst) {
            return false;
        }
        let has_recovered = !thread::panicking() && thread::current().id() == self.thread;
        self.has_panicked.fetch_and(!has_recovered, Ordering::SeqCst);
        !has_recovered
    }
}

/// A runtime that is dropping its unfinished tasks cancels a new one at once.
pub(super) fn is_shutting_down(runtime: &Handle) -> bool {
    let probe = runtime.spawn(pending::<()>());
    let is_cancelled = probe.is_finished();
    probe.abort();
    is_cancelled
}
