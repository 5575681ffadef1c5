//! Printing a job's output, so that the count of what was printed is exact whenever the command stops.

use std::io::{self, PipeReader};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::{Context, Result, ensure};
use driftline_jobs::{Chunk, Reading};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use signal_hook::consts::{SIGALRM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ};
use signal_hook::iterator::Signals;

use crate::commands::run::die_of;
use crate::crew::{ATTRIBUTES, ENDING};
use crate::output;
use crate::survey::TIMEOUT;

const NAMES: [&str; 2] = ["stdout", "stderr"];

pub struct Printer {
    pub reading: Reading,
    signal: Arc<OnceLock<i32>>,
    /// It ends when that comes.
    stop: PipeReader,
}

impl Printer {
    /// From now on a signal that would end the command leaves it some time to tell the job's keepers.
    pub fn new(offsets: [u64; 2]) -> io::Result<Self> {
        let fatal = ENDING.into_iter().chain([SIGALRM, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ]);
        let mut signals = Signals::new(fatal.filter(|&it| !ATTRIBUTES.ignores(it)))?;
        let (signal, (stop, running)) = (Arc::new(OnceLock::new()), io::pipe()?);
        let caught = signal.clone();
        thread::spawn(move || {
            let Some(signal) = signals.forever().next() else { return };
            caught.get_or_init(|| signal);
            drop(running);
            thread::sleep(TIMEOUT);
            die_of(signal);
        });
        Ok(Self { reading: Reading { reader: rand::random(), offsets }, signal, stop })
    }

    pub fn signal(&self) -> Option<i32> {
        self.signal.get().copied()
    }

    /// Fails once a signal has come.
    pub fn print(&mut self, outputs: &[Chunk; 2]) -> Result<()> {
        let (stdout, stderr) = (io::stdout(), io::stderr());
        for (index, file) in [stdout.as_fd(), stderr.as_fd()].into_iter().enumerate() {
            let Chunk { offset, ref bytes, lent_until, .. } = outputs[index];
            ensure!(
                offset == self.reading.offsets[index],
                "another `attach` has taken the output that follows"
            );
            let doubted_until = lent_until.min(offset + bytes.len() as u64);
            if doubted_until > offset {
                output::warning(format_args!(
                    "bytes {} to {doubted_until} of the job's {} may have been printed already, by \
                     an `attach` that was killed or still runs",
                    offset + 1,
                    NAMES[index]
                ));
            }
            let mut rest = &bytes[..];
            while !rest.is_empty() && self.signal().is_none() {
                let count = self.write(file, rest).context("cannot write the output")?;
                self.reading.offsets[index] += count as u64;
                rest = &rest[count..];
            }
        }
        ensure!(self.signal().is_none(), "it was interrupted");
        Ok(())
    }

    /// It writes no more than a pipe is sure to take, so that it waits only where a signal ends the wait.
    fn write(&self, file: BorrowedFd, bytes: &[u8]) -> io::Result<usize> {
        let mut both = [PollFd::new(&file, PollFlags::OUT), PollFd::new(&self.stop, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut both, None))?;
        if both[0].revents().is_empty() {
            return Ok(0);
        }
        match rustix::io::write(file, &bytes[..bytes.len().min(rustix::pipe::PIPE_BUF)]) {
            Err(Errno::INTR | Errno::AGAIN) => Ok(0),
            result => Ok(result?),
        }
    }
}
