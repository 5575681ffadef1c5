//! Cuts short a thread's wait for a socket that lingers, on kernels before Linux 6.16.
//!
//! Those cannot refuse passed descriptors. A user can pass a socket whose close waits as long as they
//! like, and the loop closes it in any read or close of that user's connection. A signal ends that wait.
//! So once the loop has been seen asleep in a turn, it gets a stream of signals for a while. Nothing
//! watches the thread for tunnels, which therefore gets them whenever it serves a user.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread;
use std::time::Duration;

use rustix::process::Pid;

use crate::sys;

const SIGNAL_GAP: Duration = Duration::from_millis(1);
/// About a minute's worth, so that a user gains little by beginning again.
const SIGNALS: u32 = 60_000;

/// Its thread ends with it.
pub(crate) struct Interrupter(SyncSender<()>);

impl Interrupter {
    /// Call it on the thread that is to be interrupted. `None` if this kernel needs none.
    pub fn start() -> io::Result<Option<Self>> {
        if sys::refuse_passed_descriptors(&UnixStream::pair()?.0).is_ok() {
            return Ok(None);
        }
        // A signal without a handler would interrupt nothing.
        signal_hook::flag::register(libc::SIGURG, Default::default())?;
        let (sleeper, (alarms, raised)): (Pid, _) =
            (rustix::thread::gettid(), mpsc::sync_channel(1));
        thread::Builder::new().name("interrupter".into()).spawn(move || {
            while raised.recv().is_ok() {
                for _ in 0..SIGNALS {
                    sys::signal_thread(sleeper, libc::SIGURG);
                    if raised.recv_timeout(SIGNAL_GAP) == Err(RecvTimeoutError::Disconnected) {
                        return;
                    }
                }
            }
        })?;
        Ok(Some(Self(alarms)))
    }

    pub fn raise(&self) {
        self.0.try_send(()).ok();
    }
}
