//! Copying a tree of processes to another node while it runs, so that a move stops it only for an instant.
//!
//! The copy is its *twin*. The target builds that under `ptrace`, and it runs none of the program's code
//! until the caller releases it. The source sends pages in *rounds*, and the rest in one *last stop*.
//!
//! Only what is known to be carried is admitted. Every error leaves the original unharmed, and its text
//! says why the program must go another way.

pub mod injection;
mod memory;
mod own_files;
pub mod procfs;
pub mod puppets;
pub mod script;
mod source;
pub mod state;
mod target;
pub mod trace;
mod wire;
mod witness;

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::path::Path;

pub use self::injection::Injector;
pub use self::memory::pages_of_file;
pub use self::own_files::OwnFiles;
pub use self::script::{Outcome, Script};
pub use self::source::{Figures, Source, Stop};
pub use self::state::{Overruns, Portrait, ReaderlessPipes};
pub use self::target::Twin;
pub use self::trace::Thread;

/// What `getrusage` can be asked about.
const USERS: [i32; 3] = [libc::RUSAGE_THREAD, libc::RUSAGE_SELF, libc::RUSAGE_CHILDREN];
/// A thread's `struct rusage` for itself, its process and its children.
pub type Usages = [[u64; 18]; 3];

/// Those of the thread that runs the script.
pub fn ask_usages(script: &mut Script) -> impl Fn(&Outcome) -> Usages + use<> {
    let places = USERS.map(|whose| {
        let usage = script.room(size_of::<libc::rusage>());
        script.call(libc::SYS_getrusage, args![whose, usage]);
        usage
    });
    move |done| places.map(|it| done.words(it))
}

/// The call fails with `EBUSY` if the process has its new memory locked, as after `mlockall`.
pub fn ask_locked_future(script: &mut Script) -> script::Call {
    let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    let page = script.call(libc::SYS_mmap, args![0, 1, 0, kind, -1, 0]);
    let synced = script.try_call(libc::SYS_msync, args![page, 1, libc::MS_INVALIDATE]);
    script.call(libc::SYS_munmap, args![page, 1]);
    synced
}

/// The program that is to be copied, as its tracer has it. Reads and writes go through the tunnel to the target.
pub trait Original: Read + Write {
    /// Stops every thread.
    fn hold(&mut self) -> io::Result<()>;

    fn release(&mut self) -> io::Result<()>;

    /// The process and the id of every held thread and zombie, each after the first of its process. It
    /// must fail if one has rights that its user lacks, as the memory of all of them will be read. While the program
    /// runs the list is only a guess.
    fn threads(&mut self) -> io::Result<Vec<(i32, i32)>>;

    /// Whether a signal has stopped the process of this held thread.
    fn is_paused(&self, thread: Thread) -> bool;

    /// Whether another process may wait for the end of this held one, and then write what it runs or run what it
    /// has mapped. Whoever reads a process's memory as it ends keeps those files busy, so a small one is read only in stops.
    fn keeps_file_busy(&self, _process: Thread) -> bool {
        false
    }

    fn own_files(&self) -> Option<&OwnFiles> {
        None
    }

    /// The inode of the peer of the Unix socket with this inode, unless that has been closed.
    fn peer_of(&self, _socket: u64) -> io::Result<Option<u64>> {
        Err(io::Error::other("it has a pair of sockets"))
    }

    /// Has these held threads make the calls of `work`.
    fn inject_all<T>(
        &mut self,
        threads: &[Thread],
        work: impl FnOnce(&[Injector]) -> io::Result<T>,
    ) -> io::Result<T>;

    fn inject<T>(
        &mut self,
        thread: Thread,
        work: impl FnOnce(&Injector) -> io::Result<T>,
    ) -> io::Result<T> {
        self.inject_all(&[thread], |all| work(&all[0]))
    }

    /// Makes the caller's own checks ahead of the last stop. After each change to the program this is
    /// called once while it is held, and once more when it runs again.
    fn look(&mut self, is_held: bool) -> io::Result<()>;
}

/// Where a twin is built. Reads and writes go through the tunnel to the source.
pub trait Site: Read + Write {
    /// Answers any call of the twin's that a seccomp filter has reported. It must not wait, nor reap.
    fn answer_calls(&mut self);

    /// For work that need not wait for the last stop. The twin has all that a round has brought.
    fn end_round(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Opens a regular file of the twin's user, although its mode forbids that. The path is another node's word.
    fn open_as_owner(&mut self, _path: &Path, _flags: i32) -> io::Result<OwnedFd> {
        Err(io::ErrorKind::PermissionDenied.into())
    }
}

/// Fails if pages cannot be copied while their program runs.
pub fn check_page_tracking() -> io::Result<()> {
    let lack = || io::Error::other("userfaultfd cannot note which pages a program writes");
    memory::Tracker::is_available().then_some(()).ok_or_else(lack)
}

/// Fails if a program's other state must be read anew in its last stop.
pub fn check_call_tracing() -> io::Result<()> {
    witness::Witness::new().map(drop)
}
