//! Which files a stage has read on the read-only file systems that `writes` cannot watch, such as a `ramfs`.
//!
//! fanotify cannot name the files of those by handles. A second group gets them as descriptors, which works
//! on any mount, and so `activity` uses one too. It hears only of the stage's own mounts, so its queue needs no fence.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::PathBuf;

use bytes::Buf;

const EVENT_BYTES: usize = size_of::<libc::fanotify_event_metadata>();
/// The kernel opens a descriptor for each event that is read.
const EVENTS_AT_ONCE: usize = 64;

pub(crate) struct Reads {
    pub events: OwnedFd,
    /// Why the kernel could not open a file that the stage has read.
    failure: Option<io::Error>,
}

impl Reads {
    pub fn open() -> io::Result<Self> {
        let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_UNLIMITED_QUEUE;
        let opening = libc::O_RDONLY | libc::O_NONBLOCK | libc::O_CLOEXEC;
        // SAFETY: the call takes two numbers, and returns a new descriptor.
        unsafe {
            match libc::fanotify_init(flags, opening.cast_unsigned()) {
                -1 => Err(io::Error::last_os_error()),
                group => Ok(Self { events: OwnedFd::from_raw_fd(group), failure: None }),
            }
        }
    }

    /// Gives `note` the path of each file that the stage has closed since the last call.
    pub fn take(&mut self, mut note: impl FnMut(PathBuf)) -> io::Result<()> {
        let mut left = super::fanotify::count_events(&self.events)?;
        let mut buffer = [0; EVENTS_AT_ONCE * EVENT_BYTES];
        while left > 0 {
            let asked = left.min(EVENTS_AT_ONCE) * EVENT_BYTES;
            left -= asked / EVENT_BYTES;
            // The kernel drops an event whose file it cannot open, and the read then ends early.
            let size = match rustix::io::read(&self.events, &mut buffer[..asked]) {
                Ok(size) if size == asked => size,
                short => {
                    self.failure = Some(short.err().unwrap_or(rustix::io::Errno::IO).into());
                    short.unwrap_or(0)
                }
            };
            for event in buffer[..size].chunks(EVENT_BYTES) {
                let (number, pid) = ((&event[16..]).get_i32_ne(), (&event[20..]).get_i32_ne());
                // SAFETY: the kernel has just opened it for this process.
                let Some(file) = (number >= 0).then(|| unsafe { OwnedFd::from_raw_fd(number) })
                else {
                    continue;
                };
                if pid != 0 && pid.cast_unsigned() != std::process::id() {
                    match fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())) {
                        Ok(path) => note(path),
                        Err(error) => self.failure = Some(error),
                    }
                }
            }
        }
        Ok(())
    }

    pub fn check(&self) -> io::Result<()> {
        self.failure.as_ref().map_or(Ok(()), |error| {
            Err(io::Error::other(format!(
                "this node could not open a file that it has read on a read-only file system \
                 ({error}); keep its inputs under the node's --shared-paths or --same-paths"
            )))
        })
    }
}
