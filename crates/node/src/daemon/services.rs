//! The daemon's part in services: starting the controllers of those on its disk, and control requests.

use std::rc::Rc;

use super::Daemon;
use crate::control::service::{Request, Response};
use crate::control::{self, Asker, Notice, Refusal};
use crate::front::{Answer, Client, Dormant};
use crate::program::Anchor;
use crate::users::{Owner, Source};

impl Daemon {
    pub(super) fn attend_services(&mut self) {
        let is_isolated = self.links.liveness.is_isolated();
        self.host.roster().refresh(|| self.peers.listed().collect());
        let orders = self.front.attend(self.links.losses, self.links.suspects_any(), is_isolated);
        let reply = |(asker, it)| Notice::Reply(asker, Ok(control::Response::Service(it)));
        self.host.notices.extend(orders.replies.into_iter().map(reply));
        orders.to_wake.into_iter().for_each(|it| self.host.wake_one(it));
        if orders.has_dormant {
            self.wake_services();
        }
        for door in orders.doors_to_close {
            self.host.abort(door);
        }
        if orders.wake_connections {
            self.host.wake_all(Anchor::Connection);
        }
    }

    /// Also after a controller was killed, or the node was uncordoned.
    pub(super) fn wake_services(&mut self) {
        if self.core.duty().is_leaving() {
            return;
        }
        for service in self.front.dormant(&self.host.identity().name) {
            // The user may have left a group since the service was saved.
            let Some(checked) = self.host.check_claim(&service.owner) else { continue };
            if let Err(why) = checked.and_then(|owner| self.wake_service(&service, owner)) {
                self.front.note_cannot_run(&service.key, why);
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
        let new_process = self.host.prepare(Rc::new(owner), (service.launch)())?;
        let launched = self.launch(new_process.having_come_through(service.came_through.clone()));
        launched.map(drop).map_err(|refusal| refusal.to_string())
    }

    /// `None` means that the reply comes later.
    pub(super) fn on_service_request(
        &mut self,
        asker: Asker,
        caller: Rc<Owner>,
        request: Request,
    ) -> Result<Option<Response>, Refusal> {
        let is_admin = self.host.users().is_admin(&caller);
        let client = Client { asker, user: &caller, is_admin, pid: self.control.pid_of(asker) };
        Ok(match self.front.on_request(client, request)? {
            Answer::Now(response) => Some(response),
            Answer::Tied(request) => {
                self.control.tie(asker, caller, control::Request::Service(request));
                Some(Response::Done)
            }
            Answer::Later => None,
        })
    }
}
