//! The start of a process on the target of its move, while it still runs on the source.
//!
//! A forerunner arrives as a process does, and passes the same checks of its owner and its quota. The move
//! owns it, so whatever ends the move ends the forerunner too.

use bytes::Bytes;
use driftline_core::{Input, MoveId, ProcessId};

use super::Host;
use super::process::{Passport, Process};
use crate::peers::Peers;

impl Host {
    pub fn on_approach(&mut self, attempt: MoveId, id: ProcessId) {
        let (last_try, mut own) = (self.moves.take_last_try(id), None);
        self.processes.get_mut(&id).into_iter().for_each(|it| it.approach = Some(attempt));
        self.run(id, |program, cx| own = program.approach(cx, last_try.as_deref()));
        let passport =
            self.processes.get(&id).and_then(|it| driftline_codec::encode(&it.passport).ok());
        self.inputs.push_back(match passport.zip(own) {
            Some((passport, own)) => {
                Input::Forerunner { id: attempt, state: [passport, own].concat().into() }
            }
            None => Input::Approached(attempt),
        });
    }

    pub fn on_expect(&mut self, attempt: MoveId, id: ProcessId, state: &Bytes, peers: &mut Peers) {
        self.receive(attempt, id, state, None, peers);
    }
}

impl Process {
    /// A forerunner takes the passport of its process. It has been admitted and started for the user in its own.
    pub(super) fn renew(&mut self, passport: Passport) -> Result<(), String> {
        let old = &self.passport;
        if (&old.kind, old.owner.uid) != (&passport.kind, passport.owner.uid) || !passport.started {
            return Err("it is not the process that was announced".to_owned());
        }
        let old = std::mem::replace(&mut self.passport, passport);
        self.passport.owner = old.owner;
        Ok(())
    }
}
