//! A movable program's part in a move: saving itself when asked, and proving on the target that it
//! can get back to where it was, before the source lets it go.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::process;
use std::rc::Rc;
use std::sync::MutexGuard;
use std::sync::atomic::Ordering;
use std::task::{Poll, Waker};

use bytes::Bytes;
use driftline_local::{Cause, Kind};
use tokio::task;

use super::books::Books;
use super::journal::{Journal, Turn};
use super::link::{Stage, State};
use super::surroundings::Surroundings;
use super::{Mode, Session, input, output};
use crate::{Error, Result};

/// An error is the reason for refusing the move.
type Saved<T> = std::result::Result<T, String>;
/// Gives the program's state as its step began: none if it is still starting.
pub(crate) type Saver = Rc<dyn Fn() -> Saved<Option<Bytes>>>;

const DIVERGED: &str = "its step did not repeat the calls that it had made; a step's calls must \
                        depend only on the program's state and on their own results";
const ORPHANED: &str =
    "driftline: its node stopped while this process was moving; it may be running elsewhere";

const AWAITS_A_CALL: &str = "it is waiting in a call, and not for `move_requested`; try again";

/// Under tokio: the task that answers requests to move.
#[derive(Default)]
pub(super) struct Mover {
    /// Which task that is, where `Some(None)` is the future that the runtime blocks on.
    task: Option<Option<task::Id>>,
    /// How many futures of `move_requested` there are.
    listeners: usize,
    pub waker: Option<Waker>,
}

thread_local! {
    /// Only on the thread that runs the steps, and not while it is in use.
    static SAVER: RefCell<Option<Saver>> = const { RefCell::new(None) };
    static DROPPED: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
    /// As the step began, since the target runs it again from there.
    static SURROUNDINGS: RefCell<Surroundings> = RefCell::new(Surroundings::current());
    static IS_IN_STEP: Cell<bool> = const { Cell::new(false) };
    static NEWS_SEEN: Cell<u64> = const { Cell::new(0) };
}

impl Session {
    /// Returns the program's part of the `state` that it arrived with.
    pub fn become_movable(&self, saver: Saver, state: Option<&Bytes>) -> Result<Option<Bytes>> {
        SAVER.set(Some(saver));
        let mut ours = self.link.lock();
        ours.journal = Some(Journal::default());
        let Some(state) = state else { return Ok(None) };
        ours.stage = Stage::Held;
        let ((books, journal, started, surroundings), program): (
            (Books, Journal, bool, Surroundings),
            _,
        ) = postcard::take_from_bytes(state).map_err(other_version)?;
        surroundings.replace_input()?;
        if started {
            SURROUNDINGS.set(surroundings.clone());
            surroundings.enter()?;
            self.inherited.store(journal.inherited, Ordering::Relaxed);
        }
        (ours.books, ours.journal) = (books, Some(journal));
        Ok(started.then(|| state.slice_ref(program)))
    }

    /// Comes before the first step. One that was stopped in a step is ready when it is back there.
    pub fn on_restored(&self) {
        if self.is_arriving() && !self.link.lock().journal.iter().any(Journal::is_replaying) {
            self.hold(Kind::Restored, &[], &[]);
        }
    }

    /// It is closed by the next call, or when the step has succeeded. So an error that is on its way
    /// out of the step does not make a broken-off stream look whole.
    pub fn on_dropped(&self, descriptor: u64) {
        DROPPED.with_borrow_mut(|dropped| dropped.push(descriptor));
    }

    pub fn release_dropped(&self) {
        DROPPED.take().into_iter().for_each(|descriptor| self.block_on(self.release(descriptor)));
    }

    pub fn on_step_ended(&self) -> Result<()> {
        IS_IN_STEP.set(false);
        output::watch(&self.mode);
        self.release_dropped();
        if self.is_arriving() { Err(self.refuse(DIVERGED)) } else { self.link.lock().books.check() }
    }

    pub fn between_steps(&self) {
        SURROUNDINGS.set(Surroundings::current());
        input::watch();
        output::watch(&self.mode);
        let inherited = self.inherited.load(Ordering::Relaxed);
        self.link.lock().journal.iter_mut().for_each(|journal| journal.begin_step(inherited));
        self.heed_move();
        IS_IN_STEP.set(true);
    }

    /// Between two steps the program cannot be saved, so to answer there would only refuse the move.
    pub(super) fn heed_move_in_step(&self) {
        if IS_IN_STEP.get() {
            self.heed_move();
        }
    }

    fn heed_move(&self) {
        let mut state = self.link.lock();
        // A program that has not had to wait has not heard of a move.
        if self.link.news.load(Ordering::Relaxed) == NEWS_SEEN.get() {
            self.link.receive(&mut state);
            self.link.send(&mut state);
        }
        NEWS_SEEN.set(self.link.news.load(Ordering::Relaxed));
        drop(state);
        self.answer_freeze();
    }

    /// The program has failed. If it was arriving, it stays on its source and this copy ends; if not, it is lost.
    pub fn refuse(&self, reason: &str) -> Error {
        if self.is_arriving() {
            let reason = Bytes::from(reason.to_owned());
            self.with(|books| books.outgoing.push(Kind::NotRestored, &[], &[reason]));
            self.link.drain();
            // The original goes on, so this copy must not act, not even on the error.
            process::exit(1);
        }
        self.hang_up(reason);
        Error::new(Cause::Disconnected, reason)
    }

    pub fn stop_saving(&self) {
        SAVER.take();
    }

    pub(super) fn begin_operation(&self, fingerprint: u64) -> Result<Turn> {
        if SAVER.with_borrow(Option::is_none) {
            let rule =
                "a movable program may call only from the thread of its steps, and not in `save`";
            return Err(Error::new(Cause::Invalid, rule));
        }
        let turn = self.link.lock().journal.as_mut().map(|journal| journal.begin(fingerprint));
        match turn {
            Some(Turn::CaughtUp) => self.hold(Kind::Restored, &[], &[]),
            Some(Turn::Replayed(result)) => return Ok(Turn::Replayed(result)),
            _ if self.is_arriving() => return Err(self.refuse(DIVERGED)),
            _ => {}
        }
        Ok(Turn::New)
    }

    pub(super) fn answer_freeze(&self) {
        let Stage::Asked { freeze, bytes_max } = self.link.lock().stage else { return };
        let Some(saver) = SAVER.take() else { return };
        let saved = saver().and_then(|program| self.pack(program, bytes_max));
        SAVER.set(Some(saver));
        match saved {
            Ok(state) => self.hold(Kind::State, &[freeze], &state),
            Err(reason) => self.hold(Kind::NotSaved, &[freeze], &[reason.into()]),
        }
    }

    /// Under tokio. Returns the program's part of the state that it arrived with.
    pub fn restore_books(&self, state: &Bytes) -> Result<Bytes> {
        let mut ours = self.link.lock();
        ours.stage = Stage::Held;
        let ((books, surroundings), program): ((_, Surroundings), _) =
            postcard::take_from_bytes(state).map_err(other_version)?;
        surroundings.replace_input()?;
        surroundings.enter()?;
        ours.books = books;
        self.inherited.store(0, Ordering::Relaxed);
        Ok(state.slice_ref(program))
    }

    /// Under tokio. This task is the one to answer, and has `change` more futures of `move_requested`.
    pub fn count_listeners(&self, change: isize) {
        if change > 0 {
            output::watch(&self.mode);
        }
        let mover = &mut self.link.lock().mover;
        mover.listeners = mover.listeners.saturating_add_signed(change);
        if change >= 0 {
            mover.task = Some(task::try_id());
        }
    }

    /// No call completes while a move waits for its answer. So if the task that is to answer awaits a
    /// call instead, each would wait for the other.
    pub(super) fn on_task_blocked(&self, waker: &Waker) {
        let mut state = self.link.lock();
        if state.mover.listeners == 0 && state.mover.task.is_some_and(|it| it == task::try_id()) {
            state.mover.waker = Some(waker.clone());
            state.decline_freeze(AWAITS_A_CALL);
            self.link.send(&mut state);
        }
    }

    /// Under tokio. Gives the number of the freeze that the node waits to have answered.
    pub fn poll_freeze(&self, waker: &Waker) -> Poll<u64> {
        let mut state = self.link.lock();
        if let Stage::Asked { freeze, .. } = state.stage {
            return Poll::Ready(freeze);
        }
        state.mover.waker = Some(waker.clone());
        Poll::Pending
    }

    /// Under tokio. `saved` is the program's state, with the descriptors that are in it.
    pub fn answer_from_tasks(&self, freeze: u64, saved: Saved<(Bytes, BTreeSet<u64>)>) {
        let state = self.link.lock();
        let Stage::Asked { freeze: asked, bytes_max } = state.stage else { return };
        if asked != freeze {
            return;
        }
        let packed = saved.and_then(|(program, descriptors)| {
            // On the target nothing would ever read, write or close such an endpoint.
            if !state.books.held.is_subset(&descriptors)
                || self.inherited.load(Ordering::Relaxed) > 0
            {
                return Err("it has a stream or a listener that is not in its saved state".into());
            } else if state.books.has_callers() {
                return Err("one of its tasks is still waiting in a call".into());
            }
            input::check().and(output::check())?;
            let ours = postcard::to_stdvec(&(&state.books, Surroundings::current()))
                .map_err(|error| error.to_string())?;
            within([ours.into(), program], bytes_max)
        });
        match packed {
            Ok(parts) => self.hold_locked(state, Kind::State, &[freeze], &parts),
            Err(reason) => self.hold_locked(state, Kind::NotSaved, &[freeze], &[reason.into()]),
        }
    }

    fn pack(&self, program: Option<Bytes>, max: u64) -> Saved<[Bytes; 2]> {
        let state = self.link.lock();
        let journal = state.journal.as_ref().ok_or("it is not movable")?;
        journal.check_size()?;
        input::check().and(output::check())?;
        let ours = postcard::to_stdvec(&(
            &state.books,
            journal,
            program.is_some(),
            SURROUNDINGS.with_borrow(Clone::clone),
        ));
        let parts = [ours.map_err(|error| error.to_string())?.into(), program.unwrap_or_default()];
        within(parts, max)
    }

    /// Gives the node its answer, and returns only if the process is to go on here.
    fn hold(&self, kind: Kind, numbers: &[u64], data: &[Bytes]) {
        self.hold_locked(self.link.lock(), kind, numbers, data);
    }

    fn hold_locked<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        kind: Kind,
        numbers: &[u64],
        data: &[Bytes],
    ) {
        state.stage = Stage::Held;
        state.books.outgoing.push(kind, numbers, data);
        self.link.send(&mut state);
        while state.stage == Stage::Held && state.books.gone.is_none() {
            match self.mode {
                // Other tasks may still run, and must not take what the saved state also has.
                Mode::Tokio(_) => self.link.turn_alone(&mut state),
                Mode::Blocking | Mode::Movable => state = self.link.turn(state, false, None),
            }
        }
        // A copy that was never let run must not act, not even on an error.
        if state.stage == Stage::Departed || (state.stage == Stage::Held && kind == Kind::Restored)
        {
            process::exit(0);
        }
        // Nor may one whose state has left, for another copy may be running on it.
        if state.stage == Stage::Held && kind == Kind::State {
            // This may be a pipe to the dead node, and a panic would run the program's destructors.
            writeln!(io::stderr(), "{ORPHANED}").ok();
            process::exit(1);
        }
        if state.stage == Stage::Held {
            state.stage = Stage::Running;
        }
    }

    fn is_arriving(&self) -> bool {
        self.link.lock().stage == Stage::Held
    }
}

fn within(parts: [Bytes; 2], max: u64) -> Saved<[Bytes; 2]> {
    match parts.iter().map(Bytes::len).sum::<usize>() as u64 {
        size if size > max => Err(format!("its state has {size} bytes, and the node takes {max}")),
        _ => Ok(parts),
    }
}

fn other_version(error: postcard::Error) -> Error {
    Error::new(Cause::Invalid, format!("another version saved its state ({error})"))
}
