//! The daemon's part in services: starting the controllers of those on its disk, and control requests.

use std::rc::Rc;

use super::Daemon;
use crate::control::service::{Request, Response};
use crate::control::{self, Asker, Refusal};
use crate::front::{Client, Dormant};
use crate::program::Anchor;
use crate::users::{Owner, Source};

impl Daemon {
    pub(super) fn attend_services(&mut self) {
        let is_isolated = self.links.liveness.is_isolated();
        self.host.roster().refresh(|| self.peers.listed().collect());
        let orders = self.front.attend(self.host.identity().id, self.links.losses, is_isolated);
        for (node, user, client) in orders.tunnels {
            if let Some(entry) = self.peers.find(node) {
                let is_admin = self.host.users().is_admin(&user);
                self.links.open_tunnel(entry, client, &user, is_admin, &self.peers);
            }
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

    pub(super) fn on_service_request(
        &mut self,
        asker: Asker,
        caller: Rc<Owner>,
        request: Request,
    ) -> Result<Response, Refusal> {
        let is_admin = self.host.users().is_admin(&caller);
        let client = Client { user: &caller, is_admin, pid: self.control.pid_of(asker) };
        let (response, last_will) = self.front.on_request(client, request)?;
        if let Some(request) = last_will {
            self.control.tie(asker, caller, control::Request::Service(request));
        }
        Ok(response)
    }
}
