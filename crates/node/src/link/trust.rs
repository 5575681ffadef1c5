//! What becomes of links when the node's credentials change, or a certificate is revoked.

use driftline_pki::{Credentials, Revoked};

use super::fault::Fault;
use super::{Introduction, Link, Links};

impl Links {
    /// For connections from now on. Open links stay, unless their peers are no longer trusted.
    pub fn reload(&mut self, credentials: &Credentials) -> Result<(), driftline_pki::Error> {
        let next = Introduction::new(self.pending.us.me.clone(), credentials)?;
        if self.pending.us.take_credentials_of(next) {
            self.drop_distrusted();
        }
        Ok(())
    }

    pub fn on_revoked(&mut self, revoked: &Revoked) {
        if self.pending.us.trust.revoked.add(revoked) {
            self.drop_distrusted();
        }
    }

    fn drop_distrusted(&mut self) {
        // Each belongs to one command, which can be given again.
        self.tunnels = Default::default();
        // The ends of a relayed link dial again, and then have to show their certificates.
        self.relay = Default::default();
        self.pending.drop_handshakes();
        let is_trusted = |link: &Link| {
            let chain = link.open.as_ref().map(|open| open.connection.session.peer_chain());
            chain.is_none_or(|chain| self.pending.us.trust.still_accepts(chain))
        };
        let distrusted = self.links.iter().filter(|(_, link)| !is_trusted(link));
        for peer in distrusted.map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.on_broken(peer, &Fault::Revoked);
        }
    }
}
