//! The daemon's own business with the arbiter's register: it keeps its cordon there, and passes on an
//! administrator's word to reopen it, and the record of an upgrade.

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
    errands: Vec<(Asker, Pending, Wording)>,
    /// The count of the node's last entry into the roster, until the arbiter is told that it has its names back.
    pub reclaiming: Option<u64>,
}

impl Registrar {
    /// The node may have entered the roster anew while it was joining.
    pub fn new(reentries: u64) -> Self {
        Self { reclaiming: Some(reentries), ..Self::default() }
    }

    pub fn lasting_duty(&self) -> Duty {
        if self.is_cordoned == Some(true) { Duty::Cordoned } else { Duty::Open }
    }

    pub fn awaits_cordon(&self) -> bool {
        self.is_cordoned.is_none()
    }
}

/// How the register's reply is passed on to an administrator.
type Wording = fn(&Reply) -> Response;

/// In `Table::Cluster`. Only `driftline upgrade` knows what its record means.
const UPGRADE: &str = "upgrade";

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
        self.is_operators_drain = false;
        self.save_cordon(is_cordoned);
        Ok(Response::Drain(self.drain_report()))
    }

    fn save_cordon(&mut self, is_cordoned: bool) {
        let key = Key::new(Table::Cordons, &self.host.identity().name);
        let operation = put(key, is_cordoned.then(Vec::new));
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

    pub(super) fn report_reclaimed_names(&mut self) {
        if let Some(reentries) = self.registrar.reclaiming.take_if(|_| !self.core.is_reclaiming()) {
            self.arbiter.on_reclaimed(reentries);
        }
    }

    pub(super) fn reopen_register(&mut self, asker: Asker) {
        self.pass_on(asker, Operation::Reopen, |it| {
            Response::Reopened(matches!(it, Reply::Changed(_)))
        });
    }

    pub(super) fn read_upgrade(&mut self, asker: Asker) {
        self.pass_on(asker, Operation::Get(Key::new(Table::Cluster, UPGRADE)), |it| match it {
            Reply::Found(Some(record)) => Response::Upgrade(Some(record.value.clone())),
            _ => Response::Upgrade(None),
        });
    }

    pub(super) fn set_upgrade(&mut self, asker: Asker, record: Option<Vec<u8>>) {
        let operation = put(Key::new(Table::Cluster, UPGRADE), record);
        self.pass_on(asker, operation, |_| Response::Done);
    }

    fn pass_on(&mut self, asker: Asker, operation: Operation, wording: Wording) {
        self.registrar.errands.push((asker, self.arbiter.register().call(operation), wording));
    }

    /// Due after a wake-up, and in each turn while it `awaits_cordon`, before any request is heard.
    pub(super) fn attend_register(&mut self) {
        let Registrar { saving, errands, .. } = &mut self.registrar;
        if let Saving::UnderWay(pending) = saving
            && let Some(outcome) = pending.outcome()
        {
            *saving = if outcome.is_ok() { Saving::Done } else { Saving::Failed };
        }
        errands.retain(|(asker, pending, wording)| {
            let reply = pending.outcome().map(|outcome| match outcome {
                Ok(reply) => Ok(wording(reply)),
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

fn put(key: Key, value: Option<Vec<u8>>) -> Operation {
    match value {
        Some(value) => Operation::Set { key, expect: Expect::Any, value: Value::new(value) },
        None => Operation::Remove { key, expect: Expect::Any },
    }
}
