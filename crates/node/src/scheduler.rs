//! What the kernel's scheduler says of one thread. Other threads may ask too.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// Every answer is `None` if the kernel keeps no such statistics.
pub(crate) struct Schedstat {
    times: Option<File>,
    state: Option<File>,
}

impl Schedstat {
    pub fn of_this_thread() -> Self {
        let open = |name| File::open(format!("/proc/thread-self/{name}")).ok();
        Self { times: open("schedstat"), state: open("stat") }
    }

    /// For how long it has run in all, if it is now running or waiting for a core.
    pub fn ran_if_runnable(&self) -> Option<Duration> {
        let mut buffer = [0; 80];
        let length = self.state.as_ref()?.read_at(&mut buffer, 0).ok()?;
        // The state follows the thread's name, which is in brackets and may hold anything.
        let after_name = buffer[..length].rsplit(|&byte| byte == b')').next()?;
        self.ran().filter(|_| after_name.starts_with(b" R"))
    }

    fn ran(&self) -> Option<Duration> {
        let mut buffer = [0; 80];
        let length = self.times.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let nanos = str::from_utf8(&buffer[..length]).ok()?.split(' ').next()?;
        nanos.parse().ok().map(Duration::from_nanos)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_runnable_until_it_sleeps() {
        let ours = Schedstat::of_this_thread();
        assert!(ours.ran_if_runnable().is_some());
        let sees_sleep = || {
            let nap = |_: &u32| std::thread::sleep(Duration::from_millis(10));
            (0..3_000).inspect(nap).any(|_| ours.ran_if_runnable().is_none())
        };
        assert!(std::thread::scope(|scope| scope.spawn(sees_sleep).join().unwrap()));
    }
}
