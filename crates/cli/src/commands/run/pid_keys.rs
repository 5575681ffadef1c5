//! Numbers from which nodes derive the `$$` of stages, so that no two that run at once share a file named after it.
//!
//! Each is the id of a thread of this process, which the kernel gives to no other while the stage runs.

use std::os::unix::ffi::OsStringExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, mpsc};
use std::{fs, process, thread};

use xxhash_rust::xxh3::xxh3_64;

/// Machines and containers that were started alike have the same ids in use.
static OFFSET: LazyLock<u64> = LazyLock::new(|| {
    let machine = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    let namespace = fs::read_link("/proc/self/ns/pid").unwrap_or_default();
    xxh3_64(&[machine, namespace.into_os_string().into_vec()].concat()) >> 32
});

pub fn take() -> Option<u64> {
    static IS_OWN_TAKEN: AtomicBool = AtomicBool::new(false);
    let id =
        if IS_OWN_TAKEN.swap(true, Ordering::Relaxed) { idle_thread()? } else { process::id() };
    Some(*OFFSET + u64::from(id))
}

fn idle_thread() -> Option<u32> {
    let (sender, ids) = mpsc::channel();
    let idle = move || {
        sender.send(rustix::thread::gettid().as_raw_pid().cast_unsigned()).ok();
        loop {
            thread::park();
        }
    };
    thread::Builder::new().spawn(idle).ok().and_then(|_| ids.recv().ok())
}
