//! The descriptors that send their owner a signal when they are ready (`O_ASYNC`).
//!
//! CRIU opens a pipe again with its old flags. The kernel then shows this flag, sends no signal, and lets
//! nobody clear it. So `file_table` takes it out of the image, and the program sets it again here. That
//! also puts the right number into each signal, which is that of the descriptor through which it was set.

use std::io;

use serde::{Deserialize, Serialize};

use super::threads::Threads;
use driftline_twin::trace::Thread;

const ASYNC: u64 = libc::O_ASYNC as u64;

/// Each with its process.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sigio(Vec<(Thread, i32)>);

impl Sigio {
    pub(crate) fn note(&mut self, process: i32, number: i32, flags: u32) {
        self.0.extend((u64::from(flags) & ASYNC != 0).then_some((Thread(process), number)));
    }

    /// The threads must be held. Of several descriptors that share one opening, the first sets the flag.
    pub(crate) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for wanted in [0, ASYNC] {
            for &(process, number) in &self.0 {
                threads.inject(process, |it| {
                    let fcntl = |what: i32, value| {
                        it.call(libc::SYS_fcntl, &[number as u64, what as u64, value])
                    };
                    Ok(fcntl(libc::F_SETFL, fcntl(libc::F_GETFL, 0)? & !ASYNC | wanted)?)
                })?;
            }
        }
        Ok(())
    }
}
