//! An agent's thread that probes the harness and every other machine, many times a second.
//!
//! The harness's answers steer this machine's clock. The others' show whether the clocks agree well
//! enough, how long a round trip takes, and when a machine could not be heard.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};

use driftline_history::{Correction, machine_time};
use rustix::event::{PollFd, PollFlags};

use super::fit::{Estimate, Fit};
use super::protocol::{Key, Notes, Probe, Setup, Silence};
use super::wire::wait_for;
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::process::{decode, encode};

/// How often each peer is probed.
pub const PERIOD: Nanos = 20 * MILLISECOND;
/// A shorter silence is taken for lost probes.
const SILENCE_MIN: Nanos = 500 * MILLISECOND;
/// The clock is set freely for this many answers, and slewed from then on. Each bound on its error
/// takes as many.
const ANSWERS: u32 = 150;
/// Far less than a message takes between two processes, so that no step can reorder their events.
const STEP_MAX: i64 = 2_000;
/// Silences need every probe, but round trips between machines need only one round in so many.
const ROUNDS_PER_ANSWER: usize = 8;
/// No two clocks part by more than one part in so many.
const DRIFT_MAX: Nanos = 1_000;
const REFIT: Nanos = SECOND / 4;

/// What the prober shares with its agent.
pub struct Board {
    pub correction: Correction,
    notes: Mutex<Notes>,
    settled: AtomicBool,
    stopped: AtomicBool,
}

pub struct Prober<'a> {
    socket: &'a UdpSocket,
    board: &'a Board,
    key: Key,
    machine: usize,
    /// With the harness in our own place.
    targets: Vec<SocketAddr>,
    fit: Fit,
    estimate: Option<Estimate>,
    fitted: Nanos,
    answers: u32,
    /// Since the last bound: the least transit to the harness, and from it.
    least: [i64; 2],
    bound: Bound,
    /// When each machine sent the last probe that we got.
    heard: Vec<Option<Nanos>>,
}

/// Probes that stand in a queue bound the clock's error only loosely, but it cannot have grown faster than it slews.
#[derive(Default)]
struct Bound {
    /// When the last was given, and the most that the error was then.
    last: Option<(Nanos, Nanos)>,
    slewed: Nanos,
}

impl Bound {
    fn next(&mut self, now: Nanos, measured: Nanos) -> Nanos {
        let (since, before) = self.last.unwrap_or((now, measured));
        let moved = std::mem::take(&mut self.slewed) + (now - since) / DRIFT_MAX;
        self.last = Some((now, before.min(measured) + moved));
        measured.min(before + moved)
    }
}

impl Board {
    pub fn new(correction: Correction) -> Self {
        let (notes, settled, stopped) = Default::default();
        Self { correction, notes, settled, stopped }
    }

    pub fn take_notes(&self) -> Notes {
        let mut notes = Notes::default();
        self.note(|held| notes = std::mem::take(held));
        notes
    }

    /// Whether the corrected clock can be used.
    pub fn is_settled(&self) -> bool {
        self.settled.load(Ordering::Relaxed)
    }

    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    fn note(&self, write: impl FnOnce(&mut Notes)) {
        write(&mut self.notes.lock().unwrap_or_else(PoisonError::into_inner));
    }
}

impl<'a> Prober<'a> {
    pub fn new(
        socket: &'a UdpSocket,
        board: &'a Board,
        setup: &Setup,
        harness: SocketAddr,
    ) -> Self {
        let mut targets = setup.machines.clone();
        targets[setup.machine] = harness;
        Self {
            socket,
            board,
            key: setup.key,
            machine: setup.machine,
            heard: vec![None; targets.len()],
            targets,
            fit: Fit::default(),
            estimate: None,
            fitted: 0,
            answers: 0,
            least: [i64::MAX; 2],
            bound: Bound::default(),
        }
    }

    /// Returns once the board is stopped.
    pub fn run(mut self) -> io::Result<()> {
        hurry();
        let pause = PERIOD / self.targets.len() as Nanos;
        for (turn, target) in (0..self.targets.len()).cycle().enumerate() {
            if self.board.stopped.load(Ordering::Relaxed) {
                break;
            }
            self.steer();
            self.probe(
                target,
                (turn / self.targets.len() + target).is_multiple_of(ROUNDS_PER_ANSWER),
            );
            let until = machine_time() + pause;
            while let Some(left) = until.checked_sub(machine_time()) {
                if let Some((probe, from)) = receive(self.socket, self.key, left)? {
                    self.take(probe, from);
                }
            }
        }
        (0..self.heard.len()).for_each(|peer| self.hear(peer, None));
        Ok(())
    }

    fn steer(&mut self) {
        let (time, settled) = (machine_time(), self.board.is_settled());
        if !settled || time > self.fitted + REFIT {
            (self.estimate, self.fitted) = (self.fit.estimate(), time);
        }
        let Some(estimate) = self.estimate else { return };
        let (was, wanted) = (self.board.correction.get(), estimate.offset_at(time));
        let step = wanted.saturating_sub(was).clamp(-STEP_MAX, STEP_MAX);
        self.bound.slewed += step.unsigned_abs();
        self.board.correction.set(if settled { was + step } else { wanted });
        self.board.settled.store(self.answers >= ANSWERS, Ordering::Relaxed);
        self.board.note(|notes| (notes.offset, notes.drift) = (wanted, estimate.drift));
    }

    fn probe(&self, target: usize, timed: bool) {
        let to = Some(target).filter(|&target| target != self.machine);
        if to.is_some() && !self.board.is_settled() {
            return;
        }
        let (key, from, sent_raw) = (self.key, self.machine, machine_time());
        let sent = sent_raw.saturating_add_signed(self.board.correction.get());
        let probe =
            Probe { key, from, to, sent_raw, sent, wanted: timed || to.is_none(), answered: None };
        // A probe that cannot be sent is one that was lost.
        let _ = self.socket.send_to(&encode(&probe), self.targets[target]);
    }

    fn take(&mut self, probe: Probe, from: SocketAddr) {
        let (raw, settled) = (machine_time(), self.board.is_settled());
        let time = raw.saturating_add_signed(self.board.correction.get());
        let Some(answered) = probe.answered else {
            if settled {
                answer(self.socket, probe, from, time);
                self.hear(probe.from, Some(probe.sent));
            }
            return;
        };
        let transits = [answered.wrapping_sub(probe.sent), time.wrapping_sub(answered)];
        let transits = transits.map(Nanos::cast_signed);
        if probe.to.is_none() {
            self.fit.add(probe.sent_raw, answered, raw);
            self.answers += 1;
        }
        // An answer to what was sent before the clock settled says nothing of it.
        if self.answers <= ANSWERS + 1 {
            return;
        }
        self.board.note(|notes| {
            notes.least_transit = notes.least_transit.into_iter().chain(transits).min();
            if probe.to.is_some() {
                return notes.round_trips.push((time, raw.saturating_sub(probe.sent_raw)));
            }
            // No transit takes less than nothing, so each bounds the error in one direction.
            self.least = [0, 1].map(|way| self.least[way].min(transits[way]));
            if self.answers.is_multiple_of(ANSWERS) {
                let [there, back] = std::mem::replace(&mut self.least, [i64::MAX; 2]);
                notes.errors.push(self.bound.next(raw, there.max(back).unsigned_abs()));
            }
        });
    }

    fn hear(&mut self, peer: usize, sent: Option<Nanos>) {
        let (Some(heard), to) = (self.heard.get_mut(peer), self.board.correction.now()) else {
            return;
        };
        if let Some(from) = heard.filter(|&from| from.saturating_add(SILENCE_MIN) < to) {
            self.board.note(|notes| notes.silences.push(Silence { peer, from, to }));
        }
        *heard = sent.max(*heard);
    }
}

/// The next probe of this run, if one comes within `most`. The socket does not block.
pub fn receive(
    socket: &UdpSocket,
    key: Key,
    most: Nanos,
) -> io::Result<Option<(Probe, SocketAddr)>> {
    wait_for(&mut [PollFd::new(socket, PollFlags::IN)], most)?;
    let mut datagram = [0; 128];
    let Ok((len, from)) = socket.recv_from(&mut datagram) else { return Ok(None) };
    Ok(decode::<Probe>(&datagram[..len]).ok().filter(|it| it.key == key).map(|it| (it, from)))
}

pub fn answer(socket: &UdpSocket, probe: Probe, to: SocketAddr, time: Nanos) {
    if probe.wanted {
        let _ = socket.send_to(&encode(&Probe { answered: Some(time), ..probe }), to);
    }
}

/// Puts this thread ahead of the nodes, if it may be. A late probe only loosens what it shows.
pub fn hurry() {
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20);
}

/// Any port on any of our addresses of the family that `peer` has.
pub fn any_like(peer: SocketAddr) -> SocketAddr {
    if peer.is_ipv4() {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    } else {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_loosens_the_bound_on_a_clock_only_by_what_that_may_have_moved() {
        let mut bound = Bound::default();
        assert_eq!(bound.next(0, MILLISECOND), MILLISECOND);
        bound.slewed = 2 * MILLISECOND;
        assert_eq!(bound.next(3 * SECOND, 600 * MILLISECOND), 6 * MILLISECOND);
        assert_eq!(bound.next(6 * SECOND, 600 * MILLISECOND), 9 * MILLISECOND);
        assert_eq!(bound.next(9 * SECOND, MILLISECOND), MILLISECOND);
    }
}
