//! Tracing a program's threads, to hold them for a move and to end their calls as it expects.
//!
//! A move *holds* each thread by `ptrace`, which no signal undoes and which neither the thread nor its
//! parent can see. While CRIU traces them they are parked instead (`parking`). When they go on, here
//! or on another node, each first does the rest of the call that it was in (`calls`). The others of its
//! process must not notice that either (`escort`).
//!
//! A pipe raises `SIGPIPE` before it says `EPIPE`, and when it is interrupted it lets the kernel
//! decide whether the call starts again. FUSE can only say `EINTR`, on which most programs give up,
//! so that answer is exchanged for the pipe's. A long write to a FUSE file that a move has cut short
//! is made again from its start, and the node skips what it has saved already.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use driftline_twin::{Outcome, Script, Usages};
use rustix::process::{Pid, WaitStatus};
use serde::{Deserialize, Serialize};

use super::alarms::Alarms;
use super::calls::{
    self, EINTR, ERESTART_RESTARTBLOCK, ERESTARTNOHAND, ERESTARTNOINTR, ERESTARTSYS, Rest,
};
use super::clocks::Clocks;
use super::escort::{self, Addressees, HandedOver, Tracing};
use super::parking::{self, Context, Parked};
use super::reaper::Reaper;
use super::sleep::Sleep;
use crate::protocol::leash::{Cause, Failure, Mend};
use crate::supervisor::{disguise, size_limit};
use driftline_twin::injection::Injector;
use driftline_twin::trace::{CALL_STOP, Registers, Thread};

const ROOM_BYTES: usize = size_of::<libc::siginfo_t>();
/// A copy that keeps a handler waiting is then interrupted, as by that signal. If that is too soon, it begins again.
const COPY_HEAD_START: Duration = Duration::from_millis(10);
const WRITES: [i64; 3] = [libc::SYS_write, libc::SYS_writev, libc::SYS_pwritev2];

#[derive(Default)]
pub(crate) struct Threads {
    pub clocks: Clocks,
    /// The user and the group of the stage's owner, unless that is root.
    owner: Option<[u32; 2]>,
    /// A thread that stops is to stay stopped.
    is_holding: bool,
    traced: BTreeMap<Thread, Traced>,
    addressees: Addressees,
    handed_over: HandedOver,
    alarms: Alarms,
    parked: Lot,
    /// A parked thread was found somewhere else, so the program may have run when it must not.
    has_strayed: bool,
    expects_strays: bool,
    /// Those that have died while they may have had a call to make again. The node has yet to hear of them.
    pub dead: Vec<i32>,
}

/// The parked threads. It moves with the program.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lot(BTreeMap<Thread, Parked>);

impl Lot {
    /// The addresses of the instructions at which the threads wait.
    pub(crate) fn places(&self) -> Vec<u64> {
        self.0.values().map(|it| it.place).collect()
    }
}

enum Traced {
    /// It has been interrupted. Its call on a FUSE file may be failing.
    Stopping(Sleep, Option<Failure>),
    Held(Held),
    Finishing(Finishing),
    /// It runs, as a thread of this process, and has been in a call since then.
    Escorted(Thread, Option<Instant>),
}

/// A thread that does the rest of its call.
struct Finishing {
    context: Context,
    is_in_call: bool,
    /// When that call is to be interrupted, unless it has been.
    alarm: Option<Duration>,
    failure: Option<Failure>,
}

impl Finishing {
    fn new(context: Context) -> Self {
        Self { context, is_in_call: false, alarm: None, failure: None }
    }
}

struct Held {
    /// `None` for a thread whose registers are not those of x86-64.
    context: Option<Context>,
    /// A signal has stopped its process, which is no doing of the warden's.
    is_paused: bool,
    awaits_mend: bool,
    known: Known,
}

/// What has been found out about a held thread, and cannot change until some thread runs.
#[derive(Default)]
struct Known {
    may_steer: OnceCell<bool>,
    /// See `Context::aim`.
    aim: Option<(u64, bool)>,
    usages: Option<Box<Usages>>,
}

impl Held {
    fn new(context: Option<Context>, is_paused: bool) -> Self {
        Self { context, is_paused, awaits_mend: false, known: Known::default() }
    }
}

impl Threads {
    pub fn new(owner: Option<[u32; 2]>) -> Self {
        Self { owner, ..Self::default() }
    }

    /// A thread that cannot be traced is dying, or has a debugger, and gets the plain `EINTR`. The result has the true cause.
    pub fn prepare(&mut self, mut failure: Failure) -> Failure {
        let thread = Thread(failure.thread);
        if failure.cause == Cause::BrokenPipe {
            thread.send(libc::SIGPIPE);
            return failure;
        }
        if failure.cause == Cause::Unknown {
            if !self.is_holding || !self.traced.contains_key(&thread) {
                return failure;
            }
            failure.cause = Cause::Move;
        }
        // Even a signal that it ignores interrupts a thread that is traced, and that must not show. Nor
        // must a hold, which may be given up before the thread has stopped.
        let has_handler = || match self.traced.get(&thread) {
            Some(Traced::Finishing(it)) => thread.has_caught(!it.context.mask),
            _ => thread.has_caught_signal(),
        };
        // Only a handler cuts a write short that has begun.
        let is_doubtful = self.traced.contains_key(&thread) || failure.kept_bytes > 0;
        match failure.cause {
            Cause::Signal if is_doubtful && !has_handler() => failure.cause = Cause::Move,
            Cause::Signal => failure.kept_bytes = 0,
            _ => {}
        }
        self.stop_after_call(thread);
        if let Some(
            Traced::Stopping(_, failing) | Traced::Finishing(Finishing { failure: failing, .. }),
        ) = self.traced.get_mut(&thread)
        {
            *failing = Some(failure);
        }
        failure
    }

    /// The thread must be waiting for the node, which no signal interrupts.
    pub fn stop_after_call(&mut self, thread: Thread) {
        self.interrupt(&[thread], |_| Sleep::default());
    }

    /// Sets about holding these threads, and says whether all of them are held by now.
    pub fn hold(&mut self, all: &[Thread]) -> bool {
        self.is_holding = true;
        // The id of one that was held may be a running thread's by now, which has begun another program.
        for (thread, traced) in &mut self.traced {
            if matches!(traced, Traced::Held(_)) && thread.mask().is_none() {
                *traced = Traced::Stopping(Sleep::default(), None);
            }
        }
        let is_free = |it: &Thread| !matches!(self.traced.get(it), Some(Traced::Held(_)));
        self.interrupt(&all.iter().copied().filter(is_free).collect::<Vec<_>>(), Sleep::of);
        let is_held = |it| matches!(it, Some(&Traced::Held(Held { awaits_mend: false, .. })));
        all.iter().all(|thread| is_held(self.traced.get(thread)))
    }

    /// What the held threads will be once they are parked. Nothing is changed yet.
    pub fn plan_parking(&self) -> io::Result<Lot> {
        self.plan(Parked::plan)
    }

    /// The same for threads that are never parked, since their twins are traced from their birth.
    pub fn plan_twins(&self) -> io::Result<Lot> {
        self.plan(Parked::nowhere)
    }

    /// Fails unless each held thread may be given registers.
    pub fn check_steerable(&self) -> io::Result<()> {
        self.held().try_for_each(|it| self.steerable(it).map(drop))
    }

    fn plan(&self, park: fn(Thread, &Context) -> io::Result<Parked>) -> io::Result<Lot> {
        let plan = |it: (Thread, &Held)| Ok((it.0, park(it.0, self.steerable(it)?)?));
        self.held().map(plan).collect::<io::Result<_>>().map(Lot)
    }

    fn steerable<'a>(&self, (thread, held): (Thread, &'a Held)) -> io::Result<&'a Context> {
        match &held.context {
            None => Err(io::Error::other("it has a 32-bit program, which cannot move")),
            Some(_) if !self.may_steer_held(thread) => Err(io::Error::other(
                "it has a set-user-ID or set-group-ID program, or one that has capabilities, a user \
                 namespace of its own or a ban on debuggers, with which only root's stages move",
            )),
            Some(context) => Ok(context),
        }
    }

    /// Holds the threads of a twin, which are traced and stopped.
    pub fn take_twins(&mut self, twins: &BTreeMap<Thread, Usages>, mut lot: Lot) -> io::Result<()> {
        let differ = || io::Error::other("its twin does not have the same threads and rights");
        self.is_holding = true;
        for (&thread, &usages) in twins {
            let parked = lot.0.remove(&thread).filter(|_| self.may_steer(thread));
            let context = Some(parked.ok_or_else(differ)?.context);
            let mut held = Held::new(context, false);
            held.known.usages = Some(usages.into());
            self.traced.insert(thread, Traced::Held(held));
        }
        lot.0.is_empty().then_some(()).ok_or_else(differ)
    }

    /// What building this thread has used, if it is a twin's that has yet to run.
    pub fn usages_of_twin(&self, thread: Thread) -> Option<Usages> {
        let Traced::Held(held) = self.traced.get(&thread)? else { return None };
        held.known.usages.as_deref().copied()
    }

    pub fn is_holding(&self) -> bool {
        self.is_holding
    }

    pub fn all_held(&self) -> Vec<Thread> {
        self.held().map(|(thread, _)| thread).collect()
    }

    /// Whether a signal has stopped the process of this held thread.
    pub fn is_paused(&self, thread: Thread) -> bool {
        matches!(self.traced.get(&thread), Some(Traced::Held(Held { is_paused: true, .. })))
    }

    /// Has a held thread make the calls of `work`.
    pub fn inject<T>(
        &mut self,
        thread: Thread,
        work: impl FnOnce(&Injector) -> io::Result<T>,
    ) -> io::Result<T> {
        self.inject_all(&[thread], |all| work(&all[0]))
    }

    /// The same for several, each of which may be named only once.
    pub fn inject_all<T>(
        &mut self,
        threads: &[Thread],
        work: impl FnOnce(&[Injector]) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut all = Vec::new();
        let begun = threads.iter().try_for_each(|&it| self.injector(it).map(|it| all.push(it)));
        let result = begun.and_then(|()| work(&all));
        for (thread, is_paused) in threads.iter().zip(Injector::finish_all(all)) {
            if let Some(Traced::Held(held)) = self.traced.get_mut(thread) {
                held.is_paused = is_paused;
            }
        }
        result
    }

    fn injector(&mut self, thread: Thread) -> io::Result<Injector> {
        let may_steer = self.may_steer_held(thread);
        let Some(Traced::Held(Held { context: Some(context), known, .. })) =
            self.traced.get_mut(&thread).filter(|_| may_steer)
        else {
            return Err(io::Error::other("one of its threads ended while it was held"));
        };
        let aim @ (place, is_sandboxed) = known.aim.map_or_else(|| context.aim(thread), Ok)?;
        known.aim = Some(aim);
        Injector::begin(thread, context.registers, place, is_sandboxed)
    }

    /// As `inject`, with the address of `ROOM_BYTES` for those calls to use. They are borrowed from the thread's
    /// stack, so its whole process must be held.
    pub fn inject_with_room<T>(
        &mut self,
        thread: Thread,
        work: impl FnOnce(&Injector, u64) -> io::Result<T>,
    ) -> io::Result<T> {
        const PAGE_BYTES: u64 = 4096;
        let stack = match self.traced.get(&thread) {
            Some(Traced::Held(Held { context: Some(it), .. })) => it.registers.stack(),
            _ => 0,
        };
        let read = |address| thread.words::<{ ROOM_BYTES / 8 }>(address);
        self.inject(thread, |injector| {
            // A new thread's pointer may be just past the top of its stack.
            let mut pages =
                [stack.wrapping_sub(1), stack].into_iter().map(|it| it & !(PAGE_BYTES - 1));
            let (room, before) = (pages.find_map(|it| Some((it, read(it)?)))).ok_or_else(|| {
                io::Error::other("one of its threads has no stack just now; try again")
            })?;
            let result = work(injector, room);
            let words =
                before.into_iter().zip(read(room).unwrap_or(before)).zip((room..).step_by(8));
            for ((word, _), address) in words.filter(|((before, now), _)| before != now) {
                thread.write(address, &[word]);
            }
            result
        })
    }

    /// Has a held thread make the calls of a script.
    pub fn ask(&mut self, thread: Thread, script: &Script) -> io::Result<Outcome> {
        self.ask_all(&[thread], script).map(|mut outcomes| outcomes.remove(0))
    }

    /// Has each of these held threads make them.
    pub fn ask_all(&mut self, threads: &[Thread], script: &Script) -> io::Result<Vec<Outcome>> {
        self.inject_all(threads, |all| Injector::ask_all(all, &vec![script; all.len()]))
    }

    pub fn park(&mut self, lot: Lot) {
        lot.0.iter().for_each(|(&thread, parked)| parked.leave(thread));
        self.traced.clear();
        self.parked = lot;
    }

    /// CRIU has restored these threads, which are yet to be held.
    pub fn adopt(&mut self, lot: Lot) {
        self.parked = lot;
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.0.is_empty()
    }

    /// The dump has failed, so CRIU may have left the parked threads anywhere in its own code.
    pub fn expect_strays(&mut self) {
        self.expects_strays = true;
    }

    /// All that are left of the parked threads have been held again. Says whether that was all of them.
    pub fn close_lot(&mut self) -> bool {
        self.expects_strays = false;
        self.dead.extend(self.parked.0.keys().map(|it| it.0));
        std::mem::take(&mut self.parked).0.is_empty()
    }

    pub fn check_none_strayed(&self) -> io::Result<()> {
        if self.has_strayed {
            return Err(io::Error::other("something made it run in the middle of a move"));
        }
        Ok(())
    }

    /// The signals that a held thread would take, of those that wait for its whole process.
    pub fn takes(&self, thread: Thread) -> u64 {
        match self.traced.get(&thread) {
            Some(Traced::Held(Held { context: Some(context), is_paused: false, .. })) => {
                thread.signals("ShdPnd:") & !context.mask
            }
            _ => 0,
        }
    }

    /// Whether a thread was caught just as it resumed a wait, so that nothing tells which kind it is.
    pub fn has_unknown_wait(&self) -> bool {
        self.held().any(|(_, held)| {
            !held.is_paused && matches!(held.context, Some(Context { rest: Rest::Unknown, .. }))
        })
    }

    /// Lets these threads go on, in this order. One that has yet to stop goes on as soon as it has.
    pub fn release(&mut self, threads: impl Iterator<Item = Thread>) {
        if std::mem::take(&mut self.is_holding) {
            self.alarms.reset();
            for traced in self.traced.values_mut() {
                if let Traced::Held(held) = traced {
                    held.known = Known::default();
                }
            }
        }
        let threads: Vec<_> = threads.collect();
        for &thread in threads.iter().filter(|it| self.traced.contains_key(it)) {
            self.addressees.consider(thread);
        }
        threads.into_iter().for_each(|thread| self.let_go(thread));
        self.dismiss_escorts();
    }

    /// Whether a thread that was released needs the warden once more, before it is back in its call.
    pub fn is_any_reentering(&self) -> bool {
        self.traced.values().any(|it| matches!(it, Traced::Finishing(it) if !it.is_in_call))
    }

    /// The threads that run under tracing, and so may keep the warden busy for ever.
    pub fn running(&self) -> Vec<Thread> {
        self.traced.keys().copied().filter(|_| !self.is_holding).collect()
    }

    /// Sets about letting go of the threads that no longer need their escort.
    pub fn dismiss_escorts(&mut self) {
        self.addressees.retain(|it| self.traced.contains_key(&it));
        let is_safe = |(&thread, traced): (&Thread, &Traced)| match *traced {
            Traced::Escorted(process, _) if !self.is_endangered(thread, process) => Some(thread),
            _ => None,
        };
        let safe: Vec<_> = self.traced.iter().filter_map(is_safe).collect();
        self.interrupt(&safe, Sleep::of);
    }

    /// How soon `ring_alarms` must be called.
    pub fn until_alarm(&self) -> Option<Duration> {
        let of_calls = self.traced.values().filter_map(|traced| match traced {
            Traced::Finishing(it) => it.alarm,
            Traced::Stopping(..) | Traced::Held(_) | Traced::Escorted(..) => None,
        });
        let deadline =
            of_calls.chain(self.alarms.next_deadline()).min().filter(|_| !self.is_holding)?;
        Some(deadline.saturating_sub(self.clocks.read()[0]))
    }

    /// Sets about ending the waits whose time is up. The other threads need their escort for that.
    pub fn ring_alarms(&mut self) {
        if self.until_alarm() != Some(Duration::ZERO) {
            return;
        }
        let now = self.clocks.read()[0];
        for (thread, traced) in &mut self.traced {
            if let Traced::Finishing(it) = traced
                && it.alarm.take_if(|it| *it <= now).is_some()
            {
                thread.interrupt();
            }
        }
        for thread in self.alarms.ring(now) {
            let mut all = thread.siblings();
            all.retain(|it| *it == thread || !self.traced.contains_key(it));
            self.interrupt(&all, Sleep::of);
            self.addressees.consider(thread);
        }
    }

    pub fn on_mended(&mut self, thread: i32) {
        if let Some(Traced::Held(held)) = self.traced.get_mut(&Thread(thread)) {
            held.awaits_mend = false;
            self.let_go(Thread(thread));
            self.dismiss_escorts();
        }
    }

    /// What this returns must reach the node, and the thread waits until `on_mended`.
    pub fn on_change(&mut self, thread: Pid, status: WaitStatus) -> Option<Mend> {
        let thread = Thread(thread.as_raw_pid());
        let (traced, event) = (self.traced.remove(&thread), status.as_raw() >> 16);
        let has_died = !status.stopped() || event == libc::PTRACE_EVENT_EXEC;
        if has_died && !matches!(traced, None | Some(Traced::Escorted(..))) {
            self.dead.push(thread.0);
        }
        let signal = status.stopping_signal()?;
        let is_paused = signal != libc::SIGTRAP;
        match (traced, event) {
            (Some(Traced::Stopping(sleep, failure)), libc::PTRACE_EVENT_STOP) => {
                let (context, mend) = self.on_stop(thread, &sleep, failure).unzip();
                let mend = mend.flatten();
                self.keep(
                    thread,
                    Held { awaits_mend: mend.is_some(), ..Held::new(context, is_paused) },
                );
                return mend;
            }
            (Some(Traced::Stopping(mut sleep, failure)), 0) => {
                if signal == CALL_STOP && thread.entered_call().is_some() {
                    sleep = Sleep::default();
                }
                thread.interrupt();
                thread.go_on(if signal == CALL_STOP { 0 } else { signal });
                self.traced.insert(thread, Traced::Stopping(sleep, failure));
            }
            (Some(Traced::Finishing(Finishing { context, .. })), libc::PTRACE_EVENT_STOP) => {
                self.keep(thread, Held::new(Some(context), is_paused));
            }
            (Some(Traced::Finishing(finishing)), 0) => self.on_step(thread, finishing, signal),
            (Some(Traced::Escorted(process, entered)), 0) if signal == CALL_STOP => {
                self.on_escorted_call(thread, process, entered);
            }
            (Some(escorted @ Traced::Escorted(..)), _) if event != libc::PTRACE_EVENT_EXEC => {
                match event {
                    0 => thread.step(signal),
                    libc::PTRACE_EVENT_STOP if is_paused => thread.listen(),
                    _ => thread.step(0),
                }
                self.traced.insert(thread, escorted);
            }
            // An escorted thread has started this one.
            (None, libc::PTRACE_EVENT_STOP) => {
                self.traced.insert(thread, Traced::Stopping(Sleep::default(), None));
                return self.on_change(Pid::from_raw(thread.0)?, status);
            }
            // It has started a thread, or begun another program, perhaps under the id of its process's
            // first thread.
            _ => self.leave(thread, 0),
        }
        None
    }

    fn on_stop(
        &mut self,
        thread: Thread,
        sleep: &Sleep,
        failure: Option<Failure>,
    ) -> Option<(Context, Option<Mend>)> {
        let found = thread.registers().zip(thread.mask());
        if let Some(parked) = self.parked.0.remove(&thread) {
            let (registers, _) = found?;
            let is_sound =
                (self.expects_strays || parked.is_in_place(&registers)) && self.may_steer(thread);
            self.has_strayed |= !is_sound;
            return is_sound.then_some((parked.context, None));
        }
        let (mut registers, mask) = found?;
        disguise::apply(thread, &registers);
        if let Some(rest) = failure.and_then(|it| Rest::of_copy(&registers, it.kept_bytes)) {
            return Some((Context { registers, mask, rest }, None));
        }
        let mend = failure.and_then(|it| self.undo_failure(it, &mut registers));
        let handed_over =
            self.recall(thread, &mut registers, |it, now| it.handed_over.take_back(thread, now));
        let alarm = self.recall(thread, &mut registers, |it, now| it.alarms.take_back(thread, now));
        let rest = Rest::of(thread, &mut registers, sleep, &self.clocks);
        Some((
            Context { registers, mask, rest: alarm.or(handed_over).map_or(rest, Rest::Until) },
            mend,
        ))
    }

    /// `take_back` finds the registers and the deadline of a wait that was left untraced. The thread may
    /// have begun a set-user-ID program since, which must not get registers that its user has chosen.
    fn recall(
        &mut self,
        thread: Thread,
        registers: &mut Registers,
        take_back: impl FnOnce(&mut Self, &mut Registers) -> Option<Duration>,
    ) -> Option<Duration> {
        let mut earlier = *registers;
        let deadline = take_back(self, &mut earlier);
        (earlier == *registers || self.may_steer(thread)).then_some(())?;
        *registers = earlier;
        deadline
    }

    /// An escorted thread has entered or left a call.
    fn on_escorted_call(&mut self, thread: Thread, process: Thread, entered: Option<Instant>) {
        let mut next = Traced::Escorted(process, None);
        if let Some((number, _)) = thread.entered_call() {
            let is_new = number != libc::SYS_restart_syscall;
            next = Traced::Escorted(process, is_new.then(Instant::now).or(entered));
        } else if let Some((mut registers, mask)) = thread.registers().zip(thread.mask()) {
            match registers.result() {
                ERESTART_RESTARTBLOCK => next = Traced::Escorted(process, entered),
                EINTR | 1.. => {
                    let sleep = Sleep::since(entered);
                    let deadline = self
                        .recall(thread, &mut registers, |it, now| it.alarms.take_back(thread, now));
                    let rest = Rest::of(thread, &mut registers, &sleep, &self.clocks);
                    let rest = deadline.map_or(rest, Rest::Until);
                    let context = Context { registers, mask, rest };
                    if self.set_next_call(thread, &context) {
                        next = Traced::Finishing(Finishing::new(context));
                    } else if registers.result() == ERESTARTNOHAND {
                        thread.set_registers(registers);
                    }
                }
                _ => {}
            }
        }
        thread.step(0);
        self.traced.insert(thread, next);
    }

    /// Gives a call on a FUSE file the result that it would have had on a pipe.
    fn undo_failure(&self, failure: Failure, registers: &mut Registers) -> Option<Mend> {
        let Failure { stream, is_read, thread, cause, .. } = failure;
        if cause == Cause::SizeLimit {
            size_limit::forget_size(Thread(thread), registers);
            return None;
        }
        let result = registers.result();
        // The kernel turns the failure of a `flock` into the second.
        if result == EINTR || result == ERESTARTSYS {
            // Bytes may come for a read during the move, so it must be made again before a handler runs.
            let is_again = cause == Cause::Move || (is_read && self.is_holding);
            registers.set_result(if is_again { ERESTARTNOINTR } else { ERESTARTSYS });
        }
        let is_ours = self.is_holding || cause == Cause::Move;
        if result <= 0 || is_read || !is_ours || calls::is_copy(registers.call()) {
            return None;
        }
        size_limit::forget_size(Thread(thread), registers);
        registers.set_result(ERESTARTNOINTR);
        Some(Mend { stream, thread, saved_bytes: result as usize })
    }

    /// A thread that does the rest of its call has entered or left a call, or has a signal.
    fn on_step(&mut self, thread: Thread, finishing: Finishing, signal: i32) {
        let Finishing { mut context, is_in_call, failure, .. } = finishing;
        let end = |context: &mut Context, result| {
            context.registers.set_result(context.rest.result(result));
            thread.set_registers(context.registers);
        };
        let is_again = matches!(context.rest, Rest::Again);
        let is_copy = matches!(context.rest, Rest::Copy { .. });
        if signal != CALL_STOP {
            if thread.signals("SigCgt:") >> (signal - 1) & 1 == 1 {
                let result = if is_again { context.registers.result() } else { EINTR };
                end(&mut context, result);
                // `epoll_pwait` may have let this signal in, which setting the mask would undo.
                if thread.mask() != Some(context.mask) {
                    thread.set_mask(context.mask);
                }
                return self.leave(thread, signal);
            }
        } else if !is_in_call {
            // A copy that finds a signal waiting would return before it has reached the node.
            if !(is_copy && thread.has_caught(!context.mask)) {
                thread.set_mask(context.mask);
            }
            // Detaching wakes a thread as a signal does, which would cut a long write short.
            if is_again && !WRITES.contains(&context.registers.call()) {
                return self.leave(thread, 0);
            }
            // The kernel keeps the deadline of a wait that has been interrupted.
            if self.can_hand_over(thread, &context) {
                thread.interrupt();
            } else {
                self.escort_others(thread);
            }
        } else if is_again {
            return self.on_written_again(thread, context.mask, failure);
        } else {
            let ended = thread.registers().unwrap_or_default();
            let (result, now) = (ended.result(), self.clocks.read()[0]);
            if result == ERESTART_RESTARTBLOCK && self.can_hand_over(thread, &context) {
                end(&mut context, result);
                self.handed_over.insert(thread, &context);
                return self.leave(thread, 0);
            }
            if failure.is_some_and(|it| it.cause == Cause::SizeLimit) {
                size_limit::forget_size(thread, &ended);
            }
            let goes_on = context.rest.goes_on(thread, &context.registers, &ended, now)
                && self.set_next_call(thread, &context);
            if is_copy {
                // Unless the node has taken its bytes back for a signal, no handler may end the call yet.
                let is_owed = goes_on && failure.is_none_or(|it| it.cause == Cause::Move);
                thread.set_mask(context.mask | if is_owed { thread.signals("SigCgt:") } else { 0 });
            } else if goes_on && failure.is_some_and(|it| it.is_read) {
                // No handler cuts the read of a file short.
                thread.set_mask(context.mask | thread.signals("SigCgt:"));
            }
            if !goes_on {
                end(&mut context, result);
                return self.leave(thread, 0);
            }
        }
        if self.is_holding {
            thread.interrupt();
        }
        thread.step(if signal == CALL_STOP { 0 } else { signal });
        let is_in_call = signal == CALL_STOP && !is_in_call;
        let has_masked = is_copy && thread.mask() != Some(context.mask);
        let for_handlers = has_masked.then(|| self.clocks.read()[0] + COPY_HEAD_START);
        let alarm = context.rest.alarm().or(for_handlers).filter(|_| is_in_call);
        self.traced.insert(
            thread,
            Traced::Finishing(Finishing { context, is_in_call, alarm, failure: None }),
        );
    }

    fn can_hand_over(&self, thread: Thread, context: &Context) -> bool {
        let process = self.addressees.process_of(thread).filter(|_| !self.is_holding);
        matches!(context.rest, Rest::Until(_))
            && calls::keeps_deadline(context.registers.call())
            && process.is_some_and(|process| !self.is_endangered(thread, process))
    }

    /// The thread is to stay traced for as long as a call lasts. Each of the others gets its escort
    /// once it has stopped.
    fn escort_others(&mut self, thread: Thread) {
        if let Some(process) = self.addressees.process_of(thread) {
            let is_free = |it: &Thread| *it != thread && !self.traced.contains_key(it);
            self.interrupt(
                &process.siblings().into_iter().filter(is_free).collect::<Vec<_>>(),
                Sleep::of,
            );
        }
    }

    fn is_endangered(&self, thread: Thread, process: Thread) -> bool {
        self.addressees.endanger(thread, process, |other| {
            self.traced.get(&other).map(|traced| match traced {
                Traced::Held(_) | Traced::Finishing(_) => Tracing::Needed,
                Traced::Stopping(..) | Traced::Escorted(..) => Tracing::Idle,
            })
        })
    }

    /// A write that was interrupted for no handler is made once more.
    fn on_written_again(&mut self, thread: Thread, mask: u64, failure: Option<Failure>) {
        let Some(mut failure) = failure else { return self.leave(thread, 0) };
        if failure.cause == Cause::Signal && !thread.has_caught(!mask) {
            failure.cause = Cause::Move;
        }
        thread.interrupt();
        thread.go_on(0);
        self.traced.insert(thread, Traced::Stopping(Sleep::default(), Some(failure)));
    }

    fn keep(&mut self, thread: Thread, held: Held) {
        self.traced.insert(thread, Traced::Held(held));
        if !self.is_holding {
            self.addressees.consider(thread);
        }
        self.let_go(thread);
    }

    /// Does nothing to a thread that must still be held.
    fn let_go(&mut self, thread: Thread) {
        let is_free = |it: &Traced| matches!(it, Traced::Held(Held { awaits_mend: false, .. }));
        if self.is_holding || self.has_strayed || !self.traced.get(&thread).is_some_and(is_free) {
            return;
        }
        let Some(Traced::Held(Held { context: Some(mut context), is_paused, .. })) =
            self.traced.remove(&thread)
        else {
            return self.detach(thread, 0);
        };
        // A call that the kernel starts again would let a handler run first, which its own mask may forbid.
        let is_masked = calls::has_own_mask(&context.registers) && thread.has_caught(!context.mask);
        if is_masked && matches!(context.rest, Rest::Nothing) {
            context.rest = Rest::Endless;
        }
        let process =
            self.addressees.process_of(thread).filter(|_| !is_masked && self.may_steer(thread));
        let tagged = process.and_then(|_| self.alarms.set(thread, &context, self.clocks.read()[0]));
        if tagged.is_some() || !self.set_next_call(thread, &context) {
            thread.set_registers(tagged.unwrap_or(context.registers));
            thread.set_mask(context.mask);
            return self.set_free(thread, 0, is_paused);
        }
        // No handler may run until the thread is back in its call. One that wrote to the same stream
        // would be taken for the call that starts again, and one that only set a flag would go unseen.
        thread.set_mask(context.mask | thread.signals("SigCgt:"));
        if is_paused {
            thread.listen()
        } else {
            thread.step(0)
        }
        self.traced.insert(thread, Traced::Finishing(Finishing::new(context)));
    }

    fn set_next_call(&self, thread: Thread, context: &Context) -> bool {
        let call = context.rest.next_call(thread, context.registers, self.clocks.read()[0]);
        call.is_some_and(|registers| thread.set_registers(registers))
    }

    /// The thread needs nothing more, unless it is to be held.
    fn leave(&mut self, thread: Thread, signal: i32) {
        if !self.is_holding {
            return self.set_free(thread, signal, false);
        }
        thread.interrupt();
        thread.go_on(signal);
        self.traced.insert(thread, Traced::Stopping(Sleep::default(), None));
    }

    fn set_free(&mut self, thread: Thread, signal: i32, is_paused: bool) {
        let process = if self.addressees.is_empty() { None } else { thread.first() };
        let Some(process) = process.filter(|&it| self.is_endangered(thread, it)) else {
            return self.detach(thread, signal);
        };
        thread.trace_new_threads();
        let entered = thread.entered_call().map(|_| Instant::now());
        if is_paused {
            thread.listen()
        } else {
            thread.step(signal)
        }
        self.traced.insert(thread, Traced::Escorted(process, entered));
    }

    /// One that has just been killed stays traced, and the `Reaper` must know of it.
    fn detach(&mut self, thread: Thread, signal: i32) {
        if !thread.detach(signal) {
            self.traced.insert(thread, Traced::Stopping(Sleep::default(), None));
        }
    }

    /// All are traced before any stops, and addressees last. An ignored signal for one that is traced is
    /// not dropped, and would interrupt another thread unseen.
    fn interrupt(&mut self, threads: &[Thread], look: fn(Thread) -> Sleep) {
        for &thread in threads {
            if let Some(traced) = self.traced.get_mut(&thread)
                && let Traced::Escorted(_, entered) = *traced
            {
                let mut sleep = Sleep::since(entered);
                sleep.place = thread.text("wchan");
                *traced = Traced::Stopping(sleep, None);
            }
        }
        // A thread that is not traced can take over the id of one that is, by `execve`.
        let is_new = |it: &&Thread| !(self.traced.contains_key(it) && it.interrupt());
        let mut new: Vec<_> = threads.iter().filter(is_new).map(|&it| (it, look(it))).collect();
        new.iter().for_each(|(thread, _)| drop(self.traced.remove(thread)));
        if new.is_empty() {
            return;
        }
        new.sort_by_cached_key(|&(thread, _)| escort::addressed_through(thread).is_some());
        let processes: BTreeMap<_, _> = new.iter().map(|&(it, _)| (it, it.first())).collect();
        let Ok(reaper) = Reaper::start(self.traced.keys().chain(processes.keys())) else { return };
        new.retain(|(thread, _)| thread.seize());
        let dead = reaper.finish();
        self.dead.extend(dead.iter().map(|it| it.0));
        self.traced.retain(|thread, _| !dead.contains(thread));
        for (thread, sleep) in new.into_iter().filter(|(thread, _)| !dead.contains(thread)) {
            if thread.interrupt() {
                self.traced.insert(thread, Traced::Stopping(sleep, None));
            } else if let Some(first) = processes[&thread].filter(|first| first.interrupt()) {
                // It has begun another program, which must not get the first thread's registers.
                self.traced.insert(first, Traced::Stopping(Sleep::default(), None));
            }
        }
    }

    fn held(&self) -> impl Iterator<Item = (Thread, &Held)> {
        self.traced.iter().filter_map(|(&thread, traced)| match traced {
            Traced::Held(held) => Some((thread, held)),
            Traced::Stopping(..) | Traced::Finishing(_) | Traced::Escorted(..) => None,
        })
    }

    /// Another thread that takes this one's id by `execve` is not stopped, and so cannot be steered.
    fn may_steer_held(&self, thread: Thread) -> bool {
        let Some(Traced::Held(held)) = self.traced.get(&thread) else { return false };
        *held.known.may_steer.get_or_init(|| self.may_steer(thread)) && thread.mask().is_some()
    }

    fn may_steer(&self, thread: Thread) -> bool {
        self.owner.is_none_or(|owner| !parking::is_privileged(thread, owner))
    }
}
