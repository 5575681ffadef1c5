//! A client's part in a move: the start of its successor, and its state on the way out and in.

use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_local::Kind;

use super::{Guest, PATIENCE, Phase, RESUME, START, Whereabouts};
use crate::clients::child::Child;
use crate::clients::wire::{Transfer, Trouble};
use crate::program::{Context, Program};
use crate::transfer::{Inflow, Outflow, PIECES_PER_GO};

/// Its source freezes a process once its successor has said hello or read its welcome, or else after this long.
const START_PATIENCE: Duration = Duration::from_secs(20);
const START_POLL: Duration = Duration::from_millis(2);
/// A frozen process gets no replies, so one that does not save itself is let go.
const SAVE_PATIENCE: Duration = Duration::from_secs(10);
/// From when it was given the last of its state.
const RESTORE_PATIENCE: Duration = Duration::from_secs(20);

pub(super) const NOT_MOVABLE: &str =
    "it supplies no save and restore; see `Movable` in its client library";

/// The client's own state, while a move has it.
pub(super) enum State {
    Here(Bytes),
    /// With what had come of it before it proved to be large.
    Leaving(Box<Outflow>, Bytes),
    Coming(Box<Inflow>),
}

impl State {
    pub const NONE: Self = Self::Here(Bytes::new());
}

/// On the source.
impl Guest {
    pub(super) fn begin_saving(&mut self, cx: &mut Context) {
        self.enter(Phase::Saving);
        if self.exit.is_some() {
            self.finish_saving(cx, Err("it is exiting".to_owned()));
        } else if self.anchor().is_some() {
            self.finish_saving(cx, Err(NOT_MOVABLE.to_owned()));
        } else {
            self.freezes += 1;
            self.wire.iter_mut().for_each(|wire| wire.set_transfer(Transfer::In(self.freezes)));
            let max =
                self.commons.accounts.borrow().state_bytes_max(self.papers.calls.payer()) as u64;
            self.send(cx, Kind::Freeze, &[self.freezes, max], &[]);
            cx.set_timer(PATIENCE, Instant::now() + SAVE_PATIENCE);
        }
    }

    pub(super) fn finish_saving(&mut self, cx: &mut Context, state: Result<State, String>) {
        if self.phase != Phase::Saving {
            return;
        }
        self.enter(Phase::Waiting);
        cx.clear_timer(PATIENCE);
        cx.saved(state.map(|state| {
            self.papers.state = match &state {
                State::Leaving(outflow, _) => Whereabouts::Offered(outflow.offer),
                State::Here(_) | State::Coming(_) => Whereabouts::Follows,
            };
            self.state = state;
        }));
    }

    /// Passes on some of a large state, in whichever direction it is going.
    pub(super) fn pump(&mut self, cx: &mut Context) -> Result<(), Trouble> {
        let Some(wire) = &mut self.wire else { return Ok(()) };
        match &mut self.state {
            State::Leaving(outflow, first) if self.phase == Phase::Waiting => {
                let piece = |_, most| match first.is_empty() {
                    true => wire.receive_piece(most),
                    false => Ok(std::mem::take(first)),
                };
                if outflow.pump(piece)? {
                    cx.set_timer(RESUME, Instant::now());
                }
            }
            State::Coming(inflow) if self.phase == Phase::Restoring => {
                for _ in 0..PIECES_PER_GO {
                    // The client's socket wakes us when it has taken what came before.
                    if wire.is_awaiting_room() {
                        return Ok(());
                    }
                    let Some((_, piece)) = inflow.next_piece().map_err(Trouble::Misbehaved)? else {
                        return Ok(());
                    };
                    wire.send_piece(cx, piece);
                    cx.set_timer(PATIENCE, Instant::now() + RESTORE_PATIENCE);
                }
                cx.set_timer(RESUME, Instant::now());
            }
            _ => {}
        }
        Ok(())
    }
}

/// On the target.
impl Guest {
    pub(super) fn is_arriving(&self) -> bool {
        matches!(self.phase, Phase::Starting | Phase::Restoring)
    }

    /// Whether it has been given all of its state, and so may say that it is restored.
    pub(super) fn has_its_state(&self) -> bool {
        !matches!(self.papers.state, Whereabouts::Unsaved)
            && !matches!(&self.state, State::Coming(inflow) if !inflow.is_complete())
    }

    pub(super) fn begin_arriving(&mut self, cx: &mut Context) -> Result<(), String> {
        if !self.enrol(cx) {
            return Err("its calls would take its user over the quota".to_owned());
        }
        if self.wire.is_none() {
            self.welcome(cx).map_err(|error| error.to_string())?;
        }
        let wire = self.wire.as_mut().expect("a client that was welcomed has a socket");
        match (&self.papers.state, std::mem::replace(&mut self.state, State::NONE)) {
            (Whereabouts::Follows, State::Here(state)) => {
                wire.set_transfer(Transfer::Out(state.len()));
                wire.send(cx, Kind::Restore, &[], &[state]);
            }
            (&Whereabouts::Offered(offer), _) => {
                self.state = State::Coming(Box::new(Inflow::fetch(cx, offer)?));
                wire.set_transfer(Transfer::Out(offer.bytes));
                wire.send_head(cx, Kind::Restore, offer.bytes);
            }
            _ => {
                cx.set_timer(PATIENCE, Instant::now() + START_PATIENCE);
                self.check_start(cx);
                return Ok(());
            }
        }
        cx.set_timer(PATIENCE, Instant::now() + RESTORE_PATIENCE);
        Ok(())
    }

    /// A program may say nothing until it has its state.
    pub(super) fn check_start(&mut self, cx: &mut Context) {
        match self.wire.as_ref().filter(|_| self.phase == Phase::Starting && !self.greeted) {
            Some(wire) if wire.is_read() => cx.approached(),
            Some(_) => cx.set_timer(START, Instant::now() + START_POLL),
            None => {}
        }
    }

    pub(super) fn finish_restoring(&mut self, cx: &mut Context, result: Result<(), String>) {
        if self.phase == Phase::Starting {
            // The early start only saves time. The program is started once more when its state has come.
            self.child.take().iter().for_each(Child::kill);
            (self.wire, self.greeted) = (None, false);
            cx.approached();
        } else if self.phase == Phase::Restoring {
            self.enter(Phase::Waiting);
            cx.clear_timer(PATIENCE);
            cx.restored(result);
        }
    }
}

/// On either.
impl Guest {
    /// A state is awaited only within one phase, however that ends.
    pub(super) fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        self.wire.iter_mut().for_each(|wire| wire.set_transfer(Transfer::None));
    }

    pub(super) fn lose_patience(&mut self, cx: &mut Context) {
        if self.phase == Phase::Starting {
            return cx.approached();
        }
        self.finish_saving(cx, Err(format!("it did not answer within {SAVE_PATIENCE:?}")));
        self.finish_restoring(cx, Err(format!("it was not ready within {RESTORE_PATIENCE:?}")));
    }

    pub(super) fn go_on(&mut self, cx: &mut Context) {
        self.enter(Phase::Running);
        self.state = State::NONE;
        // The core begins the calls that it had parked.
        self.papers.calls.on_taken(&mut self.commons.accounts.borrow_mut(), None);
        cx.clear_timer(PATIENCE);
        if self.papers.command.is_some() || !self.greeted {
            self.send(cx, Kind::Run, &[], &[]);
        }
        self.ready(cx);
    }
}
