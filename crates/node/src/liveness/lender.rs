//! Lends the main loop the heartbeat thread's priority, whenever that thread is blocked for long.
//!
//! The two share more locks than the mesh's: the allocator's above all, and some in the kernel. A
//! starved loop that loses its core while it holds one would silence its node for seconds. The blocked
//! thread can do nothing about that, so a third waits for an alarm that the second keeps putting off.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::priority::Priority;

/// The alarm rings at least this long after the thread should have woken, and at most twice this long
/// after the latest waking that it has planned.
const PATIENCE: Duration = Duration::from_millis(60);
/// How often the lender looks whether it can take the priority back.
const LOOK_GAP: Duration = Duration::from_millis(5);

pub(super) struct Lender {
    shared: Arc<Shared>,
    rings_at: Instant,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    alarm: OwnedFd,
    /// The lender holds it for as long as a loan lasts.
    borrower: Mutex<Priority>,
    /// Rises whenever the guarded thread shows that it is not blocked.
    steps: AtomicU64,
    is_stopping: AtomicBool,
}

impl Lender {
    /// Call it on the thread that is to be guarded, once that has its priority.
    pub fn start(borrower: Pid) -> io::Result<Self> {
        let alarm = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let borrower = Mutex::new(Priority::of(borrower));
        let shared =
            Arc::new(Shared { alarm, borrower, steps: 0.into(), is_stopping: false.into() });
        let (guarded, niceness) =
            (File::open("/proc/thread-self/stat")?, getpriority_process(None)?);
        let theirs = shared.clone();
        let thread = thread::Builder::new().name("lender".into());
        let thread = thread.spawn(move || theirs.run(&guarded, niceness))?;
        Ok(Self { shared, rings_at: Instant::now(), thread: Some(thread) })
    }

    /// How far behind the main loop is.
    pub fn follow(&self, lag: Duration) {
        if let Ok(mut borrower) = self.shared.borrower.try_lock() {
            borrower.follow(lag);
        }
    }

    /// The guarded thread will call this again soon after `sleep`.
    pub fn expect_within(&mut self, sleep: Duration) {
        self.shared.steps.fetch_add(1, Relaxed);
        let now = Instant::now();
        if self.rings_at < now + sleep + PATIENCE {
            self.rings_at = now + sleep + 2 * PATIENCE;
            self.shared.set_alarm(sleep + 2 * PATIENCE);
        }
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Relaxed);
        self.shared.set_alarm(Duration::from_nanos(1));
        self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    /// It must not allocate, or it would wait for the very lock that it is to free.
    fn run(&self, guarded: &File, niceness: i32) {
        setpriority_process(None, niceness).ok();
        while !self.is_stopping.load(Relaxed) {
            let has_rung = rustix::io::read(&self.alarm, &mut [0; 8]).is_ok();
            let steps = self.steps.load(Relaxed);
            // A thread that only waits for a core would gain nothing but a rival.
            if has_rung
                && !is_runnable(guarded)
                && let Ok(mut borrower) = self.borrower.lock()
                && borrower.lend(niceness)
            {
                while self.steps.load(Relaxed) == steps && !self.is_stopping.load(Relaxed) {
                    thread::sleep(LOOK_GAP);
                }
                borrower.settle();
            }
        }
    }

    fn set_alarm(&self, after: Duration) {
        let [it_value, it_interval] =
            [after, PATIENCE].map(|span| Timespec::try_from(span).expect("the span is short"));
        let setting = Itimerspec { it_interval, it_value };
        time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &setting).ok();
    }
}

/// Whether the thread with this `stat` is running or waiting for a core.
fn is_runnable(stat: &File) -> bool {
    let mut buffer = [0; 80];
    let length = stat.read_at(&mut buffer, 0).unwrap_or(0);
    // The state follows the thread's name, which is in brackets and may hold anything.
    buffer[..length].rsplit(|&byte| byte == b')').next().is_some_and(|it| it.starts_with(b" R"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_holder_of_any_lock_has_the_priority_of_the_thread_that_it_blocks() {
        let (holder, niceness) = (rustix::thread::gettid(), || getpriority_process(None).unwrap());
        let (usual, lock) = (0, Mutex::new(()));
        setpriority_process(None, usual).expect("this test needs CAP_SYS_NICE");
        crate::sys::prefer_short_slices(Duration::from_millis(1)).unwrap();
        thread::scope(|scope| {
            let _held = lock.lock().unwrap();
            scope.spawn(|| {
                setpriority_process(None, usual - 1).expect("this test needs CAP_SYS_NICE");
                let mut lender = Lender::start(holder).unwrap();
                lender.expect_within(Duration::ZERO);
                drop(lock.lock());
            });
            let nap = |_: &u32| thread::sleep(Duration::from_millis(10));
            assert!((0..3_000).inspect(nap).any(|_| niceness() == usual - 1));
            assert_eq!(thread::spawn(niceness).join().unwrap(), 0);
        });
        assert_eq!(niceness(), usual);
    }
}
