//! A second process that waits for the daemon's end, however that comes, and then sends some datagrams.
//!
//! It shares the daemon's memory, so it costs none of its own, and needs to be told of no change.

use std::ffi::{c_int, c_void};
use std::io::{self, PipeReader, PipeWriter};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard};

use memmap2::MmapMut;
use rustc_hash::FxHashMap;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions};

const STACK_BYTES: usize = 64 << 10;

/// Each datagram and its receiver, by any number.
type Table = FxHashMap<u64, (SocketAddr, Box<[u8]>)>;

pub(crate) struct LastDatagrams {
    shared: Arc<Shared>,
    /// The sender wakes when this closes.
    alive: PipeWriter,
    sender: Pid,
    /// In the heap it could be in a huge page, and so take memory though never touched.
    _stack: MmapMut,
}

/// All that the sender uses.
struct Shared {
    table: Mutex<Table>,
    ended: PipeReader,
    /// It takes a port of its own, so that the daemon's is free for its next run at once.
    ip: IpAddr,
}

impl LastDatagrams {
    /// Starts the process that sends them from `ip`, when this is dropped or the
    /// daemon dies.
    pub fn start(ip: IpAddr) -> io::Result<Self> {
        let (ended, alive) = io::pipe()?;
        let shared = Arc::new(Shared { table: Mutex::default(), ended, ip });
        let mut stack = MmapMut::map_anon(STACK_BYTES)?;
        let top = stack.as_mut_ptr_range().end.cast();
        let argument = Arc::as_ptr(&shared).cast_mut().cast();
        // SAFETY: `drop` waits for the sender before it frees the stack and `shared`. The sender starts
        // with every signal blocked, so none of the daemon's handlers ever runs in it.
        let (pid, error) = unsafe {
            let (mut all, mut before) = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
            let pid = libc::clone(send_at_the_end, top, libc::CLONE_VM | libc::SIGCHLD, argument);
            let error = io::Error::last_os_error();
            libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut());
            (pid, error)
        };
        let sender = Pid::from_raw(pid.max(0)).ok_or(error)?;
        let started = Self { shared, alive, sender, _stack: stack };
        // Whoever kills the daemon's whole group would otherwise silence it too.
        rustix::process::setpgid(Some(sender), None)?;
        Ok(started)
    }

    pub fn table(&self) -> MutexGuard<'_, Table> {
        self.shared.table.lock().expect("nothing panics with the lock")
    }
}

impl Drop for LastDatagrams {
    fn drop(&mut self) {
        // A child that has been forked and has yet to run its program holds the pipe open too.
        rustix::io::write(&self.alive, &[0]).ok();
        retry_on_intr(|| rustix::process::waitpid(Some(self.sender), WaitOptions::empty())).ok();
    }
}

/// The whole life of the sender. It has no thread-local storage of its own, so it must neither allocate
/// nor panic.
extern "C" fn send_at_the_end(shared: *mut c_void) -> c_int {
    // SAFETY: `start` passes a `Shared` that outlives this process.
    let Shared { table, ended, ip } = unsafe { &*shared.cast::<Shared>() };
    let kept = ended.as_raw_fd();
    for (first, last) in [(0, kept - 1), (kept + 1, c_int::MAX)] {
        if first <= last {
            // SAFETY: these are this process's own copies of the descriptors, and it uses none of them.
            unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) };
        }
    }
    rustix::thread::set_name(c"driftline-bye").ok();
    retry_on_intr(|| rustix::io::read(ended, &mut [0])).ok();
    // A daemon that died while it held the lock has left the table half changed.
    if let Ok(table) = table.try_lock()
        && let Ok(socket) = UdpSocket::bind((*ip, 0))
    {
        for (to, datagram) in table.values() {
            socket.send_to(datagram, to).ok();
        }
    }
    0
}
