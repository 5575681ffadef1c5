//! The daemon's own business with the arbiter's register: it keeps its cordon there, and passes on an
//! administrator's word to reopen it.

use driftline_arbiter::register::{Expect, Key, Operation, Pending, Reply, Table, Value};
use driftline_core::{Duty, Input};

use super::Daemon;
use crate::control::{Asker, Notice, Refusal, Response};

#[derive(Default)]
pub(super) struct Registrar {
    /// Whether the node's next run is to start cordoned. A drain leaves it as it is. `None` until an
    /// operator or the register has said.
    is_cordoned: Option<bool>,
    /// What the register was last heard to have.
    heard: Option<bool>,
    saving: Saving,
    reopenings: Vec<(Asker, Pending)>,
}

impl Registrar {
    pub fn awaits_cordon(&self) -> bool {
        self.is_cordoned.is_none()
    }
}

#[derive(Default)]
enum Saving {
    #[default]
    Done,
    UnderWay(Pending),
    /// It is tried again with the next chores.
    Failed,
}

impl Daemon {
    /// For an operator's `cordon` or `uncordon`.
    pub(super) fn set_cordon(&mut self, is_cordoned: bool) -> Result<Response, Refusal> {
        self.take_duty(if is_cordoned { Duty::Cordoned } else { Duty::Open }, false)?;
        self.save_cordon(is_cordoned);
        Ok(Response::Drain(self.drain_report()))
    }

    fn save_cordon(&mut self, is_cordoned: bool) {
        let (key, expect) = (Key::new(Table::Cordons, &self.host.identity().name), Expect::Any);
        let operation = match is_cordoned {
            true => Operation::Set { key, expect, value: Value::new(Vec::new()) },
            false => Operation::Remove { key, expect },
        };
        self.registrar.is_cordoned = Some(is_cordoned);
        self.registrar.saving = Saving::UnderWay(self.arbiter.register().call(operation));
    }

    pub(super) fn is_cordon_saved(&self) -> bool {
        matches!(self.registrar.saving, Saving::Done)
    }

    pub(super) fn retry_saving_cordon(&mut self) {
        if let (Saving::Failed, Some(it)) = (&self.registrar.saving, self.registrar.is_cordoned) {
            self.save_cordon(it);
        }
    }

    pub(super) fn reopen_register(&mut self, asker: Asker) {
        self.registrar.reopenings.push((asker, self.arbiter.register().call(Operation::Reopen)));
    }

    /// Due after a wake-up, and in each turn while it `awaits_cordon`, before any request is heard.
    pub(super) fn attend_register(&mut self) {
        let Registrar { saving, reopenings, .. } = &mut self.registrar;
        if let Saving::UnderWay(pending) = saving
            && let Some(outcome) = pending.outcome()
        {
            *saving = if outcome.is_ok() { Saving::Done } else { Saving::Failed };
        }
        reopenings.retain(|(asker, pending)| {
            let reply = pending.outcome().map(|outcome| match outcome {
                Ok(reply) => Ok(Response::Reopened(matches!(reply, Reply::Changed(_)))),
                Err(error) => Err(Refusal::Failed(error.to_string())),
            });
            reply.map(|reply| self.host.notices.push(Notice::Reply(*asker, reply))).is_none()
        });
        let stored = self.arbiter.register().is_cordoned();
        let is_news = std::mem::replace(&mut self.registrar.heard, stored) != stored;
        match (self.registrar.is_cordoned, stored) {
            // The connections that its doors have parked must move back first.
            (None, Some(true)) if self.front.doors().awaits_connections => {}
            (None, Some(stored)) => {
                self.registrar.is_cordoned = Some(stored);
                if stored && self.core.duty() == Duty::Open {
                    self.give(Input::Duty(Duty::Cordoned));
                }
            }
            // The register has lost a change, or gone on without it.
            (Some(own), Some(stored)) if is_news && own != stored => self.save_cordon(own),
            _ => {}
        }
    }
}
