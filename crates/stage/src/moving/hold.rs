//! Holding a whole program still, and letting it go on. `threads` does each thread's part.

use std::io;
use std::time::{Duration, Instant};

use rustix::process::Pid;

use super::holdings::field;
use super::{clock_readers, signals};
use crate::supervisor::Warden;
use driftline_twin::trace::Thread;

const LOOK_EVERY: Duration = Duration::from_micros(200);
/// A thread that has ended never stops.
const LIST_EVERY: Duration = Duration::from_millis(1);
/// One that a signal has stopped never gets there.
const REENTRY_PATIENCE: Duration = Duration::from_millis(5);
/// The parent of a `vfork` cannot stop while its child is held, so after this long everything is
/// released, and the next try has twice the time.
const STOP_PATIENCE: Duration = Duration::from_millis(25);
const STOP_TRIES: u32 = 8;
/// A parked thread needs only its turn on a processor.
const PARKED_PATIENCE: Duration = Duration::from_secs(60);
/// So does a thread that has a signal to take, unless more keep coming.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(1);
/// A thread that does nothing but read a clock is still outside it for a part of its time.
const CLOCK_PATIENCE: Duration = Duration::from_secs(4);
const CLOCK_TURN: Duration = Duration::from_micros(20);

impl Warden {
    pub(crate) fn hold(&mut self) -> io::Result<()> {
        for patience in (0..STOP_TRIES).map(|tries| STOP_PATIENCE * (1 << tries)) {
            if self.await_held(patience)? && !self.threads.has_unknown_wait() {
                return self.reap();
            }
            self.release()?;
            self.wait_until(patience / 8, |_| Ok(false))?;
        }
        Err(io::Error::other("it would not stop; it may be waiting for a disk"))
    }

    /// The hold after which the program may go on elsewhere. A thread that is reading a clock may have this machine's
    /// time in a register, and be about to add the target's offset to it. So it runs on until it is caught outside.
    pub(crate) fn hold_to_leave(&mut self) -> io::Result<()> {
        let (was_held, began) = (self.threads.is_holding(), Instant::now());
        self.hold()?;
        let mut readers = if was_held { Vec::new() } else { self.threads.all_held() };
        loop {
            let mut has_handler = false;
            readers.retain(|&it| {
                let is_handling = clock_readers::was_interrupted_reading(it, &mut self.threads);
                has_handler |= is_handling;
                is_handling || clock_readers::is_reading(it)
            });
            if readers.is_empty() {
                return Ok(());
            } else if began.elapsed() > CLOCK_PATIENCE
                || readers.iter().any(|&it| self.threads.is_paused(it))
            {
                self.release()?;
                return Err(io::Error::other(
                    "one of its threads is in the middle of reading a clock; try again",
                ));
            }
            if has_handler {
                // It may wait for the others.
                self.release()?;
            } else {
                self.threads.release(readers.into_iter());
            }
            // On a busy machine it must first get a processor.
            self.watch(&[], Some(CLOCK_TURN.max(began.elapsed() / 64)))?;
            self.hold()?;
            readers = self.threads.all_held();
        }
    }

    /// Holds the threads that are parked, once CRIU has ended. Says whether none has died. After a
    /// failure the program cannot go on.
    pub(crate) fn hold_parked(&mut self) -> io::Result<bool> {
        if self.threads.has_parked() && !self.await_held(PARKED_PATIENCE)? {
            return Err(io::Error::other("it could not be held again after CRIU had run"));
        }
        self.threads.check_none_strayed()?;
        Ok(self.threads.close_lot())
    }

    /// CRIU stops a stopped process again by the signal that it finds it stopped with. If a `SIGCONT`
    /// has come just then, that is the `SIGTRAP` of its own tracing, which would kill the process.
    pub(crate) fn discard_traps_from(&mut self, criu: Pid) -> io::Result<()> {
        for process in self.cell.processes()?.map(Thread) {
            if signals::has_trap_from(process, criu) {
                process.discard(libc::SIGTRAP);
            }
        }
        Ok(())
    }

    /// The kernel offers a process's signal to its first thread, and programs count on that: Python
    /// acts on signals only there. So such a thread takes what has come meanwhile before the others go on.
    pub(crate) fn release(&mut self) -> io::Result<()> {
        self.guards.remove(&mut self.threads)?;
        self.writes.iter_mut().try_for_each(|writes| writes.fence(false))?;
        let all = Vec::from_iter(self.cell.threads()?);
        let with_others = all.chunk_by(|one, next| one.0 == next.0).filter(|it| it.len() > 1);
        let firsts = with_others.map(|it| Thread(it[0].0));
        let takers: Vec<_> =
            firsts.map(|it| (it, self.threads.takes(it))).filter(|(_, it)| *it != 0).collect();
        self.threads.release(takers.iter().map(|&(thread, _)| thread));
        let mut left = takers;
        self.wait_until(SIGNAL_PATIENCE, |_| {
            left.retain(|(thread, signals)| {
                let is_alone = field(&thread.text("status"), "Threads:") == Some("1");
                !is_alone && thread.signals("ShdPnd:") & signals != 0
            });
            Ok(left.is_empty())
        })?;
        // A parent comes before its children, whose end would otherwise find it still stopped.
        self.threads.release(all.into_iter().map(|(_, thread)| Thread(thread)));
        Ok(())
    }

    /// A thread may have started another since the list was made, so it is made once more at the end.
    fn await_held(&mut self, patience: Duration) -> io::Result<bool> {
        let (mut all, mut listed_at) = (self.cell.living_threads()?, Instant::now());
        self.wait_until(patience, |warden| {
            let are_stopped = warden.threads.hold(&all);
            warden.put_off_announced_calls();
            warden.release_group_calls(usize::MAX);
            if !are_stopped && listed_at.elapsed() < LIST_EVERY {
                return Ok(false);
            }
            let earlier = std::mem::replace(&mut all, warden.cell.living_threads()?);
            listed_at = Instant::now();
            Ok(are_stopped && all == earlier)
        })
    }

    /// For a warden that is about to be busy.
    pub(crate) fn await_reentry(&mut self) -> io::Result<()> {
        self.wait_until(REENTRY_PATIENCE, |it| Ok(!it.threads.is_any_reentering())).map(drop)
    }

    pub(crate) fn wait_until(
        &mut self,
        patience: Duration,
        mut is_done: impl FnMut(&mut Self) -> io::Result<bool>,
    ) -> io::Result<bool> {
        let began = Instant::now();
        loop {
            let is_last = began.elapsed() >= patience;
            if is_done(self)? {
                return Ok(true);
            } else if is_last {
                return Ok(false);
            }
            self.watch(&[], Some(LOOK_EVERY))?;
        }
    }
}
