//! Memory in which programs of the operating system leave work for their node. No `epoll` can watch that, so a daemon
//! looks at it for as long as it is awake anyway, and spares those programs a system call that would wait for it.

use std::rc::Weak;
use std::time::Instant;

use driftline_core::ProcessId;

use super::Host;

/// See [`crate::program::Context::look_out`].
pub trait Lookout {
    /// Says so only once for the same news.
    fn take_news(&self) -> bool;

    /// The daemon is about to sleep. Whoever leaves work after this must wake it by a watched descriptor.
    fn leave(&self);
}

/// With the key of the timer that its news sets.
pub(super) type Post = (ProcessId, u64, Weak<dyn Lookout>);

impl Host {
    /// Says whether there was news, for which a timer is then due.
    pub fn look_out(&mut self) -> bool {
        let (mut posts, mut has_news) = (std::mem::take(&mut self.lookouts), false);
        posts.retain(|(id, key, lookout)| {
            let Some(lookout) = lookout.upgrade() else { return false };
            if lookout.take_news() {
                self.set_timer(*id, *key, Some(Instant::now()));
                has_news = true;
            }
            true
        });
        self.lookouts = posts;
        has_news
    }

    /// As `look_out`, for the last time before a sleep.
    pub fn leave_lookouts(&mut self) -> bool {
        self.lookouts.iter().filter_map(|it| it.2.upgrade()).for_each(|it| it.leave());
        let has_news = self.look_out();
        self.lookouts.clear();
        has_news
    }
}
