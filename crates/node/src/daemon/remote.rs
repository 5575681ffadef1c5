//! Issuing passes, and letting in the commands of other machines that have shown one.

use driftline_pki::PublicKey;
use mio::net::UnixStream;
use tracing::debug;

use super::Daemon;
use crate::control::{Refusal, Response};
use crate::remote::{Api, Caller};
use crate::users::Owner;

impl Daemon {
    pub(super) fn issue_pass(&self, user: &Owner, holder: PublicKey) -> Result<Response, Refusal> {
        let issued = self.remote.issue(self.host.identity(), user, holder);
        issued.map(|it| Response::Pass(it.into())).map_err(|it| Refusal::Failed(it.to_string()))
    }

    pub(super) fn accept_remote_commands(&mut self) {
        for socket in self.links.take_commands() {
            self.remote.set_trust(self.links.trust());
            let accepted = self.remote.accept(socket.into());
            accepted.unwrap_or_else(|error| debug!("dropped the call of a command: {error}"));
        }
    }

    pub(super) fn admit_remote_commands(&mut self) {
        for caller in self.remote.take_callers() {
            match self.host.check_claim(&caller.claim) {
                None => self.remote.put_back(caller),
                Some(Ok(user)) => self.admit_remote_command(caller, user),
                Some(Err(reason)) => debug!("dropped the call of a command: {reason}"),
            }
        }
    }

    fn admit_remote_command(&mut self, Caller { api, socket, .. }: Caller, user: Owner) {
        match api {
            Api::Control => {
                self.control.admit(UnixStream::from_std(socket), user, self.host.users());
            }
            Api::Client => {
                let draining = self.core.duty().is_leaving();
                let client = self.clients.welcome(socket, user, self.host.tenants(), draining);
                client.into_iter().for_each(|client| drop(self.launch(client)));
            }
        }
    }
}
