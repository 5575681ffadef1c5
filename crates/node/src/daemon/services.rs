//! The daemon's part in services: starting the controllers of those on its disk, and control requests.

use std::rc::Rc;

use super::Daemon;
use crate::control::service::{Key, LogLine, Request, Response};
use crate::control::{self, Asker, Refusal};
use crate::program::Anchor;
use crate::service::Dormant;
use crate::users::{Owner, Source};

impl Daemon {
    pub(super) fn attend_services(&mut self) {
        let is_isolated = self.links.liveness.is_isolated();
        self.services.attend(self.links.losses, is_isolated, || self.peers.listed().collect());
        for (node, user, client) in self.services.tunnels_due(self.host.identity().id) {
            if let Some(entry) = self.peers.find(node) {
                let is_admin = self.host.users().is_admin(&user);
                self.links.open_tunnel(entry, client, &user, is_admin, &self.peers);
            }
        }
        for door in self.services.unwanted_doors.take() {
            self.host.abort(door);
        }
        if self.services.has_just_been_cut_off.take() {
            self.host.wake_all(Anchor::Connection);
        }
    }

    /// Also after a controller was killed, or the node was uncordoned.
    pub(super) fn wake_services(&mut self) {
        if self.core.duty().is_leaving() {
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
        asker: Asker,
        caller: Rc<Owner>,
        request: Request,
    ) -> Result<Response, Refusal> {
        let is_admin = self.host.users().is_admin(&caller);
        let may_reach = |key: &Key| is_admin || key.owner == caller.uid;
        if let Request::CallerEnded(key, service) = &request
            && may_reach(key)
        {
            self.services.unshown.discard((key.owner, service.id));
        }
        Ok(match request {
            Request::List(only) => {
                let is_wanted =
                    |key: &Key| may_reach(key) && only.as_ref().is_none_or(|it| it == key);
                Response::Replicas(self.services.list(is_wanted))
            }
            Request::Change(key, _)
            | Request::Update(key, _)
            | Request::Untie(key, _)
            | Request::CallerEnded(key, _)
            | Request::Unshown { key, .. }
            | Request::Tie(key, _)
            | Request::Log { key, .. }
                if !may_reach(&key) =>
            {
                return Err(Refusal::Denied("that is another user's service".to_owned()));
            }
            Request::Update(key, _) | Request::Untie(key, _) | Request::CallerEnded(key, _)
                if self.services.known(&key).is_none() =>
            {
                Response::Known(None)
            }
            Request::Change(key, desired)
            | Request::Update(key, desired)
            | Request::CallerEnded(key, desired) => {
                let before = self.services.known(&key);
                self.services.check_room(&key, false)?;
                self.services.change(&key, desired).map_err(Refusal::Failed)?;
                Response::Known(before.and(self.services.known(&key)))
            }
            Request::Untie(key, desired) => {
                self.services.on_untied(&caller, &key, desired);
                Response::Known(self.services.known(&key))
            }
            Request::Unshown { key, id, shown } => {
                let (unshown, service) = (&self.services.unshown, (key.owner, id));
                let next = unshown.next(service, shown);
                Response::Unshown {
                    next: next.map(|(worker, offset, bytes)| LogLine::Output {
                        worker,
                        offset,
                        bytes,
                    }),
                    has_workers: unshown.has_workers(service),
                }
            }
            Request::Tie(key, id) => {
                let unknown = || Refusal::Failed("this node does not know the service".to_owned());
                let desired = self
                    .services
                    .on_tied(&key, id, self.control.pid_of(asker))
                    .ok_or_else(unknown)?;
                let removal = Request::Untie(key, desired);
                self.control.tie(asker, caller, control::Request::Service(removal));
                Response::Done
            }
            Request::Log { key, from, caller_of } => {
                let not_led = || Refusal::Failed("this node does not lead the service".to_owned());
                let (first, lines) =
                    self.services.log(&key, from, caller_of).ok_or_else(not_led)?;
                Response::Log(first, lines)
            }
        })
    }
}
