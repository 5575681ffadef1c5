//! The process for which the caller waits, and its child, which does the work.
//!
//! A shell returns when its commands have exited, though what they left in the background may use its
//! pipes for much longer. Those bytes need a carrier, so the child outlives its parent when it must.
//! Until then the two act as one: the child gets each signal from its parent, once, and dies with it.

use std::collections::BTreeSet;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, SystemTime};
use std::{process, thread};

use anyhow::{Context, Result};
use driftline_core::NodeId;
use driftline_stage::Exit;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use signal_hook::consts::*;

use super::pipes;
use crate::crew::{self, ENDING};
use crate::{output, stderr};

pub const OUR_FAILURE: u8 = 125;
const FORWARDED: [i32; 9] =
    [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGTSTP, SIGCONT];
/// The kernel does not say when a signal was sent. So the parent notes this often that none has been.
const NOTE_QUIET_EVERY: Duration = Duration::from_millis(50);

/// How a line has ended. Its caller acts differently on a death and on an exit with the same number.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Exited(u8),
    Killed(i32),
}

impl Status {
    /// As a shell shows it.
    pub fn code(self) -> u8 {
        match self {
            Self::Exited(code) => code,
            Self::Killed(signal) => 128 + signal as u8,
        }
    }

    pub fn fatal_signal(self) -> Option<i32> {
        driftline_stage::fatal_signal(self.code()).filter(|&it| self == Self::Killed(it))
    }
}

impl From<&Exit> for Status {
    fn from(exit: &Exit) -> Self {
        let signal = exit.status.checked_sub(128).filter(|_| exit.is_killed);
        signal.map_or(Self::Exited(exit.status), |it| Self::Killed(it.into()))
    }
}

/// The child's link to its parent.
#[derive(Clone)]
pub struct Foreground(Arc<Link>);

struct Link {
    socket: UnixStream,
    on_signal: OnceLock<Box<dyn Fn(i32) + Send + Sync>>,
    interrupted_at: OnceLock<SystemTime>,
    /// Each waits for an answer to `Flush`. None once no answer can come.
    flushes: Mutex<Option<VecDeque<Sender<()>>>>,
    is_released: OnceLock<()>,
    /// See [`Foreground::outlive_a_kill`].
    grace: OnceLock<Duration>,
    has_retries: bool,
    lost_nodes: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
enum FromChild {
    /// Until then a signal has its usual effect, on both.
    TakesSignals,
    /// The parent is to forward the signals that it has got so far.
    Flush,
    /// Once this child has ended, another is to do its work. These nodes have lost it.
    RunAgain(Vec<NodeId>),
    Status {
        status: Option<Status>,
        lives_on: bool,
    },
}

#[derive(Serialize, Deserialize)]
enum FromParent {
    Signal {
        signal: i32,
        not_before: SystemTime,
    },
    /// Answers `Flush`.
    Flushed,
}

/// Does `work` in a child, and returns only in the parent. The process must have one thread. Up to `retries` children
/// may each ask for another.
///
/// There is no status if a stage or some bytes were lost, of which the user has been told. If the line has died
/// of a signal which this command was sent, it dies of that, since only then does a shell stop its script.
pub fn split(
    retries: u8,
    mut lost_nodes: Vec<NodeId>,
    work: impl FnOnce(&Foreground) -> Option<Status>,
) -> Result<Option<Status>> {
    let (ours, theirs) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let heeded = FORWARDED.into_iter().filter(|&it| !crew::ATTRIBUTES.ignores(it));
    let signals = SigSet::from_iter(heeded.chain([SIGCHLD]).flat_map(Signal::try_from));
    // The child keeps them blocked, since a terminal sends its signals to both.
    signals.thread_block()?;
    heed_children()?;
    stderr::remember_caller();
    let quiet_at = SystemTime::now();
    // SAFETY: the process has one thread.
    match unsafe { fork() }.context("cannot start a process")? {
        ForkResult::Parent { child } => {
            drop(theirs);
            if retries == 0 {
                pipes::let_go()?;
            }
            let signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK)?;
            let socket = UnixStream::from(ours);
            socket.set_nonblocking(true)?;
            let (takes_signals, forwarded, status, runs_again) = Default::default();
            let mut parent = Parent {
                child,
                socket,
                signals,
                quiet_at,
                takes_signals,
                forwarded,
                status,
                runs_again,
                lost_nodes: Vec::new(),
            };
            let status = parent.wait()?;
            let runs_again =
                parent.runs_again && !ENDING.iter().any(|it| parent.forwarded.contains(it));
            lost_nodes.append(&mut parent.lost_nodes);
            drop(parent);
            if runs_again { split(retries - 1, lost_nodes, work) } else { Ok(status) }
        }
        ForkResult::Child => {
            drop(ours);
            let foreground = Foreground::listen(theirs.into(), retries > 0, lost_nodes);
            let status = work(&foreground);
            output::await_notes(crew::was_told_to_end);
            foreground.tell(&FromChild::Status { status, lives_on: false });
            process::exit(0)
        }
    }
}

/// If the caller ignores `SIGCHLD`, the kernel would not say how a child has ended.
pub fn heed_children() -> io::Result<()> {
    signal_hook::flag::register(SIGCHLD, Arc::default()).map(drop)
}

/// Returns if the signal is one that kills nobody.
pub fn die_of(signal: i32) {
    if ![SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU].contains(&signal) {
        // A core of this command's would be taken for the recipe's.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).ok();
        signal_hook::low_level::emulate_default_handler(signal).ok();
    }
}

impl Link {
    fn flushes(&self) -> MutexGuard<'_, Option<VecDeque<Sender<()>>>> {
        self.flushes.lock().expect("no holder panics")
    }
}

impl Foreground {
    pub fn take_signals(&self, on_signal: impl Fn(i32) + Send + Sync + 'static) {
        self.0.on_signal.get_or_init(|| Box::new(on_signal));
        self.tell(&FromChild::TakesSignals);
    }

    /// The death of the parent then counts as an interrupt by `SIGKILL`, and kills this process only so much later.
    pub fn outlive_a_kill(&self, grace: Duration) {
        self.0.grace.get_or_init(|| grace);
    }

    /// The earliest time at which the first of the signals that end a command can have been sent.
    pub fn interrupted_at(&self) -> Option<SystemTime> {
        self.0.interrupted_at.get().copied()
    }

    /// Waits until any signal that was sent before this call has been passed on, and `interrupted_at` knows of it.
    pub fn flush_signals(&self) {
        let (waiter, answer) = mpsc::channel();
        self.0.flushes().iter_mut().zip([waiter]).for_each(|(all, it)| all.push_back(it));
        self.tell(&FromChild::Flush);
        answer.recv().ok();
    }

    /// Whether the user has asked for that, and the caller still waits.
    pub fn may_run_again(&self) -> bool {
        self.0.has_retries && self.0.is_released.get().is_none() && {
            self.flush_signals();
            self.interrupted_at().is_none()
        }
    }

    pub fn run_again(&self, lost_nodes: Vec<NodeId>) {
        self.tell(&FromChild::RunAgain(lost_nodes));
    }

    /// Those on which earlier children's work was lost. The roster lists such a node until its lease has run out.
    pub fn lost_nodes(&self) -> Vec<NodeId> {
        self.0.lost_nodes.clone()
    }

    /// Lets the caller go on with this status, while this process stays behind.
    pub fn release(&self, status: Option<Status>) {
        if self.0.is_released.set(()).is_ok() {
            output::await_notes(crew::was_told_to_end);
            self.tell(&FromChild::Status { status, lives_on: true });
        }
    }

    fn listen(socket: UnixStream, has_retries: bool, lost_nodes: Vec<NodeId>) -> Self {
        let (on_signal, interrupted_at, is_released, grace) = Default::default();
        let link = Arc::new(Link {
            socket,
            on_signal,
            interrupted_at,
            flushes: Mutex::new(Some(VecDeque::new())),
            is_released,
            grace,
            has_retries,
            lost_nodes,
        });
        let foreground = Self(link.clone());
        thread::spawn(move || {
            while let Some(message) = receive(&link.socket) {
                let FromParent::Signal { signal, not_before } = message else {
                    link.flushes().as_mut().and_then(VecDeque::pop_front);
                    continue;
                };
                if ENDING.contains(&signal) {
                    link.interrupted_at.get_or_init(|| not_before);
                }
                link.on_signal.get().into_iter().for_each(|on_signal| on_signal(signal));
            }
            // The parent has been killed, and the stages are to die with it.
            if link.is_released.get().is_none() {
                if let Some((&grace, on_signal)) = link.grace.get().zip(link.on_signal.get()) {
                    link.interrupted_at.get_or_init(|| SystemTime::now() - NOTE_QUIET_EVERY);
                    on_signal(SIGKILL);
                    link.flushes().take();
                    thread::sleep(grace);
                }
                die_of(SIGKILL);
            }
            link.flushes().take();
        });
        foreground
    }

    /// If the parent has gone, the listening thread finds out.
    fn tell(&self, message: &FromChild) {
        send(&self.0.socket, message).ok();
    }
}

struct Parent {
    child: Pid,
    socket: UnixStream,
    signals: SignalFd,
    /// No signal that has yet to be read was sent before this.
    quiet_at: SystemTime,
    takes_signals: bool,
    forwarded: BTreeSet<i32>,
    status: Option<Status>,
    runs_again: bool,
    lost_nodes: Vec<NodeId>,
}

impl Parent {
    fn wait(&mut self) -> Result<Option<Status>> {
        let mut is_over = false;
        while !is_over {
            self.sleep()?;
            is_over = self.has_child_exited()?;
            while let Some(message) = receive(&self.socket) {
                match message {
                    FromChild::TakesSignals => self.takes_signals = true,
                    FromChild::RunAgain(nodes) => {
                        (self.runs_again, self.lost_nodes) = (true, nodes)
                    }
                    FromChild::Flush => {
                        self.forward_signals()?;
                        send(&self.socket, &FromParent::Flushed).ok();
                    }
                    FromChild::Status { status, lives_on } => {
                        (self.status, is_over) = (status, is_over || lives_on);
                    }
                }
            }
            self.forward_signals()?;
        }
        // An interrupt is not to be forgotten over a loss.
        let fatal = self.status.map_or(Some(SIGINT), Status::fatal_signal);
        fatal.filter(|it| self.forwarded.contains(it)).into_iter().for_each(die_of);
        Ok(self.status)
    }

    fn sleep(&self) -> Result<()> {
        let timeout = Timespec::try_from(NOTE_QUIET_EVERY)?;
        let files = [self.signals.as_fd(), self.socket.as_fd()];
        let mut watched = files.each_ref().map(|it| PollFd::new(it, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut watched, Some(&timeout)))?;
        // The child's files close a moment before its parent can learn how it has ended.
        if watched[1].revents().contains(PollFlags::HUP) {
            rustix::io::retry_on_intr(|| poll(&mut watched[..1], Some(&timeout)))?;
        }
        Ok(())
    }

    /// Stops or dies if the child has.
    fn has_child_exited(&self) -> Result<bool> {
        match waitpid(self.child, Some(WaitPidFlag::WNOHANG | WaitPidFlag::WUNTRACED))? {
            WaitStatus::Exited(..) => return Ok(true),
            WaitStatus::Signaled(_, signal, _) => die_of(signal as i32),
            WaitStatus::Stopped(..) => signal_hook::low_level::raise(SIGSTOP)?,
            _ => {}
        }
        Ok(false)
    }

    fn forward_signals(&mut self) -> Result<()> {
        let now = SystemTime::now();
        while let Some(info) = self.signals.read_signal()? {
            let signal = info.ssi_signo.cast_signed();
            let message = FromParent::Signal { signal, not_before: self.quiet_at };
            if signal == SIGCONT {
                kill(self.child, Signal::SIGCONT).ok();
            }
            match signal {
                SIGCHLD => {}
                _ if self.takes_signals => {
                    self.forwarded.insert(signal);
                    send(&self.socket, &message).ok();
                }
                SIGTSTP => kill(self.child, Signal::SIGSTOP)?,
                _ => die_of(signal),
            }
        }
        self.quiet_at = now;
        Ok(())
    }
}

fn send(mut socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(&driftline_codec::encode(message).expect("these messages can be encoded"))
}

/// None if the socket has ended, or does not block and is empty.
fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> Option<T> {
    let mut packet = [0; 64];
    let size = socket.read(&mut packet).ok()?;
    driftline_codec::decode(&packet[..size]).ok()
}
