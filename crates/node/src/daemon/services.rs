//! The daemon's part in services: starting the controllers of those on its disk, and control requests.

use std::rc::Rc;

use super::Daemon;
use crate::control::Refusal;
use crate::service::{Dormant, Key, Phase, Request, Response};
use crate::users::{Owner, Source};

impl Daemon {
    /// Also after a controller was killed, or the node was uncordoned.
    pub(super) fn wake_services(&mut self) {
        if self.services.phase.get() != Phase::Open {
            return;
        }
        for service in self.services.dormant(&self.host.identity().name) {
            // The user may have left a group since the service was saved.
            let Some(checked) = self.host.check_claim(&service.owner) else { continue };
            if let Err(why) = checked.and_then(|owner| self.wake_service(&service, owner)) {
                self.services.note_cannot_run(&service.key, why);
            }
        }
    }

    fn wake_service(&mut self, service: &Dormant, mut owner: Owner) -> Result<(), String> {
        if service.is_on_kernels_word {
            owner.source = Source::Kernel;
        }
        // Launching checks these too, but only once the whole definition has been copied.
        self.host.users().check_runs(&owner)?;
        self.host.tenants().check_place(&owner, 0)?;
        let new_process = self.host.prepare(Rc::new(owner), service.launch())?;
        let launched = self.launch(new_process.having_come_through(service.came_through.clone()));
        launched.map(drop).map_err(|refusal| refusal.to_string())
    }

    pub(super) fn on_service_request(
        &mut self,
        caller: Rc<Owner>,
        request: Request,
    ) -> Result<Response, Refusal> {
        let is_admin = self.host.users().is_admin(&caller);
        let may_reach = |key: &Key| is_admin || key.owner == caller.uid;
        Ok(match request {
            Request::List(only) => {
                let is_wanted =
                    |key: &Key| may_reach(key) && only.as_ref().is_none_or(|it| it == key);
                Response::Replicas(self.services.list(is_wanted))
            }
            Request::Create(definition) => {
                self.services
                    .check_room(&Key { owner: caller.uid, name: definition.name.clone() }, true)?;
                let launch =
                    self.services.creation(&caller, &definition).map_err(Refusal::Failed)?;
                let new_process = self.host.prepare(caller, launch).map_err(Refusal::Failed)?;
                self.launch(new_process).map(|_| Response::Done)?
            }
            Request::Change(key, _) | Request::Log(key, _) if !may_reach(&key) => {
                return Err(Refusal::Denied("that is another user's service".to_owned()));
            }
            Request::Change(key, desired) => {
                self.services.check_room(&key, false)?;
                self.services.change(&key, desired).map_err(Refusal::Failed)?;
                Response::Done
            }
            Request::Log(key, from) => {
                let not_led = || Refusal::Failed("this node does not lead the service".to_owned());
                let (first, lines) = self.services.log(&key, from).ok_or_else(not_led)?;
                Response::Log(first, lines)
            }
        })
    }
}
