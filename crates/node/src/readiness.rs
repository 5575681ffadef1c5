//! The loop's wait for its descriptors.
//!
//! mio registers them, but would wait through the C library. A daemon that wakes finds that library's pages in no
//! cache, and so would begin each turn with a walk of the page tables. rustix makes the system call in place.

use std::io;
use std::time::Duration;

use mio::{Poll, Token};
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventFlags};

pub(crate) struct Events(Vec<epoll::Event>);

#[derive(Clone, Copy)]
pub(crate) struct Event(epoll::Event);

impl Events {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(Vec::with_capacity(capacity))
    }

    /// The timeout is rounded up to a millisecond.
    pub fn wait(&mut self, poll: &Poll, timeout: Option<Duration>) -> io::Result<()> {
        let timeout = timeout.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
        self.0.clear();
        epoll::wait(poll.registry(), spare_capacity(&mut self.0), timeout.as_ref())?;
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Event> {
        self.0.iter().copied().map(Event)
    }
}

impl Event {
    pub fn token(self) -> Token {
        Token(self.0.data.u64() as usize)
    }

    pub fn is_readable(self) -> bool {
        self.has(EventFlags::IN | EventFlags::PRI)
    }

    pub fn is_writable(self) -> bool {
        self.has(EventFlags::OUT)
    }

    pub fn is_read_closed(self) -> bool {
        self.has(EventFlags::HUP | EventFlags::RDHUP)
    }

    pub fn is_error(self) -> bool {
        self.has(EventFlags::ERR)
    }

    fn has(self, any: EventFlags) -> bool {
        { self.0.flags }.intersects(any)
    }
}
