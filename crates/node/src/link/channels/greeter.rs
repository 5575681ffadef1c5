//! The checking of hellos, which a thread takes over while many wait.
//!
//! One check takes as long as dozens of writes. When a shared stream changes its holder, the nodes of all
//! its ends call at once, and on the loop their hellos would leave that stream no time.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use driftline_arbiter::Entry;

use super::header::{Header, Preface};
use super::keys::{Answered, Keyring};
use super::port::Arrival;
use super::{Candidate, Channel, Channels, Greeted, Side, packet_bytes};
use crate::link::fault::Fault;
use crate::link::handshake::Introduction;

/// Fewer hellos than this are not worth a thread.
const CROWD: usize = 3;
/// The thread lacks the priority that a starved loop is given, so it holds only a few at a time.
const BATCH_MAX: usize = 8;
/// The loop checks a hello itself that has waited this long.
const OVERDUE: Duration = Duration::from_millis(150);
/// An idle loop looks for the thread's results this often.
const LOOK_GAP: Duration = Duration::from_millis(1);

type Hello = (Header, Vec<u8>, Arrival);
type Checked = (Hello, Result<Answered, Fault>);

/// The hellos that a thread is checking. If they are dropped, their callers repeat them.
pub(super) struct Batch {
    results: Receiver<Checked>,
    /// When each of those came whose result has yet to be taken.
    arrivals: VecDeque<Instant>,
    look_at: Instant,
}

impl Channels {
    /// Since when a hello has waited for `greet`.
    pub fn greeting_since(&self) -> Option<Instant> {
        let being_checked = self.batch.as_ref().and_then(|it| it.arrivals.front().copied());
        being_checked.or(self.callers.waiting_since())
    }

    pub fn is_greeting_due(&self) -> bool {
        self.next_greeting().is_some_and(|at| at <= Instant::now())
    }

    pub(super) fn next_greeting(&self) -> Option<Instant> {
        let waiting = self.callers.waiting_since();
        let Some(batch) = &self.batch else { return waiting };
        Some(waiting.map_or(batch.look_at, |since| batch.look_at.min(since + OVERDUE)))
    }

    /// Returns the next caller whose hello has proved genuine, after one check at most.
    pub fn greet(&mut self, us: &Introduction) -> Option<Greeted> {
        self.greeting_since()?;
        let ((hello, _, arrival), answered) =
            self.take_result(us).or_else(|| self.check_next(us))?;
        let it = answered.inspect_err(|fault| self.on_dropped(arrival, fault)).ok()?;
        let channel =
            Channel { keys: it.keys, address: it.caller.address, welcome: Some(it.welcome) };
        let side = Side::Answerer { hello, arrived: arrival.at };
        let candidate = Box::new(Candidate { call: it.call, channel, side });
        Some(Greeted { peer: it.caller.id, caller: Some(it.caller), candidate })
    }

    /// The thread may have accepted a certificate that holds no longer.
    pub fn on_trust_changed(&mut self) {
        self.batch = None;
    }

    fn take_result(&mut self, us: &Introduction) -> Option<Checked> {
        let batch = self.batch.as_mut()?;
        let result = batch.results.try_recv();
        if let Err(TryRecvError::Empty) = result {
            batch.look_at = Instant::now() + LOOK_GAP;
            return None;
        }
        batch.arrivals.pop_front();
        batch.look_at = Instant::now();
        self.batch.take_if(|batch| result.is_err() || batch.arrivals.is_empty());
        let (hello, answered) = result.ok()?;
        // A channel that has opened meanwhile voids the hello, and the welcome must void this node's own.
        let is_outdated = answered.as_ref().is_ok_and(|it| {
            self.keyring.is_spent(it.caller.id, it.keys.serial)
                || self.dial_order(it.caller.id).is_some()
        });
        Some(match is_outdated {
            true => check(&self.keyring, us, self.port.ip(), hello),
            false => (hello, answered),
        })
    }

    fn check_next(&mut self, us: &Introduction) -> Option<Checked> {
        let is_overdue = self.callers.waiting_since()?.elapsed() >= OVERDUE;
        if !is_overdue && self.batch.is_none() && self.callers.len() >= CROWD {
            self.batch = Some(Box::new(self.begin_batch(us)));
        }
        if !is_overdue && self.batch.is_some() {
            return None;
        }
        Some(check(&self.keyring, us, self.port.ip(), self.callers.pop()?))
    }

    fn begin_batch(&mut self, us: &Introduction) -> Batch {
        let hellos = Vec::from_iter(std::iter::from_fn(|| self.callers.pop()).take(BATCH_MAX));
        let arrivals = hellos.iter().map(|(.., arrival)| arrival.at).collect();
        let callers = hellos.iter().filter_map(|(_, body, _)| Some(Preface::read(body)?.0.from));
        let (keyring, us, ip) = (self.keyring.for_answering(callers), us.clone(), self.port.ip());
        let (sender, results) = mpsc::channel();
        let work = move || {
            hellos.into_iter().all(|hello| sender.send(check(&keyring, &us, ip, hello)).is_ok())
        };
        thread::Builder::new().name("greeter".into()).spawn(work).ok();
        Batch { results, arrivals, look_at: Instant::now() + LOOK_GAP }
    }
}

fn check(keyring: &Keyring, us: &Introduction, ip: IpAddr, hello: Hello) -> Checked {
    let packet_bytes = |caller: &Entry| packet_bytes(ip, caller);
    let answered = keyring.answer(us, hello.0.channel, &hello.1, packet_bytes);
    (hello, answered)
}
