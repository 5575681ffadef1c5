//! The main loop's priority, which rises with its lag.
//!
//! The kernel gives a node that serves a thousand streams the same share of a full machine as any other
//! thread, so the busiest node falls ever further behind, and all its streams with it. A weight in
//! proportion to the lag evens the delays out. The rise needs `CAP_SYS_NICE` or a suitable `RLIMIT_NICE`.
//! What the loop starts does not inherit it: see `sys::prefer_short_slices`.

use std::time::Duration;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// A loop that is no further behind than this has the priority that its operator gave it.
const LAG_MIN: Duration = Duration::from_millis(250);
/// The scheduler doubles a thread's weight for so many steps of niceness.
const STEPS_PER_DOUBLING: f32 = 3.0;
/// Heartbeat threads still weigh six times as much.
const NICENESS_MIN: i32 = -12;

pub(super) struct Priority {
    thread: Pid,
    /// While it is raised, the thread's usual niceness and the present one.
    raised: Option<(i32, i32)>,
    steps: i32,
}

impl Priority {
    pub fn of(thread: Pid) -> Self {
        Self { thread, raised: None, steps: 0 }
    }

    pub fn follow(&mut self, lag: Duration) {
        let steps = (STEPS_PER_DOUBLING * lag.max(LAG_MIN).div_duration_f32(LAG_MIN).log2()) as i32;
        if std::mem::replace(&mut self.steps, steps) != steps {
            self.settle();
        }
    }

    /// Until `settle`. Says whether that has raised it.
    pub fn lend(&mut self, niceness: i32) -> bool {
        self.raise(|_| niceness)
    }

    /// Gives it what its lag calls for.
    pub fn settle(&mut self) {
        let steps = self.steps;
        self.raise(|usual| NICENESS_MIN.max(usual - steps));
    }

    fn raise(&mut self, wanted: impl FnOnce(i32) -> i32) -> bool {
        let Ok(present) = getpriority_process(Some(self.thread)) else { return false };
        // Any other than the one that was set here is the operator's choice.
        let usual = self.raised.filter(|it| it.1 == present).map_or(present, |it| it.0);
        let wanted = wanted(usual).min(usual);
        let is_set = setpriority_process(Some(self.thread), wanted).is_ok();
        if is_set {
            self.raised = (wanted < usual).then_some((usual, wanted));
        }
        is_set && wanted < present
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn priority_follows_the_lag_and_returns_to_what_the_operator_chose() {
        let renice = |it| setpriority_process(None, it).expect("this test needs CAP_SYS_NICE");
        let mut priority = Priority::of(rustix::thread::gettid());
        let mut after = |lag_ms| {
            priority.follow(Duration::from_millis(lag_ms));
            getpriority_process(None).unwrap()
        };
        renice(0);
        assert_eq!([200, 500, 1_000, 60_000, 0, 500].map(&mut after), [0, -3, -6, -12, 0, -3]);
        renice(5);
        assert_eq!([1_000, 0].map(&mut after), [-1, 5]);
        renice(-15);
        assert_eq!([1_000, 0].map(&mut after), [-15, -15]);
    }
}
