//! A movable program's standard output, which a move leaves behind.
//!
//! Nothing tells who has written to a descriptor, and other processes may share this one. So it counts as used once
//! the file has been written to within a stretch in which this process, or a child that it has reaped, made a write.

use std::fs::File;
use std::io;
use std::mem::{MaybeUninit, replace};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, OnceLock};

use rustix::fs::{FileType, fstat, inotify};

use super::Mode;

const WRITES: &str = "its steps write to its stdout, a pipe or a file that cannot move; \
                      write to a stream or open the file, and print logs to stderr";
/// What tokio writes to wake a thread.
const WAKE_UP_BYTES: u64 = 8;

/// None if nobody keeps the output.
static WATCH: OnceLock<Option<Mutex<Watch>>> = OnceLock::new();

struct Watch {
    /// None if the user has no instance left. Every write of its own then counts.
    changes: Option<OwnedFd>,
    counters: File,
    has_wake_ups: bool,
    own_writes: Option<u64>,
    is_used: bool,
}

/// Ends a stretch. What the program has printed before the first call is over and done with.
pub(super) fn watch(mode: &Mode) {
    let begin = || Watch::begin(matches!(mode, Mode::Tokio(_))).map(Mutex::new);
    WATCH.get_or_init(|| is_kept().then(begin)?);
    is_used();
}

/// An error is the reason why the program has to stay.
pub(super) fn check() -> Result<(), &'static str> {
    if is_used() && is_kept() { Err(WRITES) } else { Ok(()) }
}

fn is_used() -> bool {
    WATCH
        .get()
        .and_then(Option::as_ref)
        .is_some_and(|it| it.lock().expect("no holder panics").look())
}

/// What goes to the same place as stderr is a log, and goes on in the node's.
fn is_kept() -> bool {
    let (Ok(output), Ok(errors)) = (fstat(io::stdout()), fstat(io::stderr())) else { return false };
    FileType::from_raw_mode(output.st_mode) != FileType::CharacterDevice
        && (output.st_dev, output.st_ino) != (errors.st_dev, errors.st_ino)
}

impl Watch {
    fn begin(has_wake_ups: bool) -> Option<Self> {
        let counters = File::open("/proc/self/io").ok()?;
        let changes =
            inotify::init(inotify::CreateFlags::CLOEXEC | inotify::CreateFlags::NONBLOCK).ok();
        let changes = changes.filter(|it| {
            inotify::add_watch(it, "/proc/self/fd/1", inotify::WatchFlags::MODIFY).is_ok()
        });
        let watch = Self { changes, counters, has_wake_ups, own_writes: None, is_used: false };
        Some(Self { own_writes: watch.count_own_writes(), ..watch })
    }

    fn look(&mut self) -> bool {
        if !self.is_used {
            let mut room = [MaybeUninit::uninit(); 64];
            let is_changed = self
                .changes
                .as_ref()
                .is_none_or(|it| inotify::Reader::new(it, &mut room).next().is_ok());
            let now = self.count_own_writes();
            self.is_used = replace(&mut self.own_writes, now) != now && is_changed;
        }
        self.is_used
    }

    /// A number that any write changes, but a wake-up. The library's own are sends, which the kernel does not count.
    fn count_own_writes(&self) -> Option<u64> {
        let mut text = [0; 256];
        let length = self.counters.read_at(&mut text, 0).ok()?;
        let text = str::from_utf8(&text[..length]).ok()?;
        let count = |name| text.lines().find_map(|it| it.strip_prefix(name)?.parse::<u64>().ok());
        let wake_ups = if self.has_wake_ups { count("syscw: ")? } else { 0 };
        Some(count("wchar: ")?.wrapping_sub(WAKE_UP_BYTES * wake_ups))
    }
}
