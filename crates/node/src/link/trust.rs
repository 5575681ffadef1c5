//! What becomes of links when the node's credentials change, or a certificate is revoked or expires.

use std::time::SystemTime;

use driftline_arbiter::Entry;
use driftline_pki::{Certificate, Credentials, Revoked, Trust};

use super::fault::Fault;
use super::{Carrier, Introduction, Links};
use crate::peers::Peers;

impl Links {
    /// For connections from now on. Open links stay, unless their peers are no longer trusted.
    pub fn reload(
        &mut self,
        credentials: &Credentials,
        peers: &mut Peers,
    ) -> Result<(), driftline_pki::Error> {
        let mut next = Introduction::new(self.pending.us.me.clone(), credentials)?;
        next.me.certificate = credentials.certificate()?;
        if self.pending.us.take_credentials_of(next) {
            self.drop_distrusted(peers);
        }
        Ok(())
    }

    pub fn on_revoked(&mut self, revoked: &Revoked, peers: &mut Peers) {
        if self.pending.us.trust.revoked.add(revoked) {
            self.drop_distrusted(peers);
        }
    }

    /// Call it before `peers` takes these entries in. A caller that the roster does not list yet is
    /// believed about its id, and must not come to pass for the node whose id that is.
    pub fn drop_impostors(&mut self, joined: &[Entry], peers: &Peers) {
        for entry in joined {
            if let Some(met) = peers.find(entry.id).filter(|met| met.name != entry.name) {
                self.on_broken(entry.id, &Fault::Impostor(met.name.clone()));
            }
        }
    }

    pub fn trust(&self) -> &Trust {
        &self.pending.us.trust
    }

    pub fn own_certificate(&self) -> &Certificate {
        &self.pending.us.me.certificate
    }

    pub fn drop_expired(&mut self, peers: &mut Peers) {
        if peers.needs_review(SystemTime::now()) {
            self.drop_distrusted(peers);
        }
    }

    fn drop_distrusted(&mut self, peers: &mut Peers) {
        // Each belongs to one command, which can be given again.
        self.tunnels = Default::default();
        // The ends of a relayed link dial again, and then have to show their certificates.
        self.relay = Default::default();
        self.pending.drop_handshakes();
        let (trust, mut distrusted) = (&self.pending.us.trust, Vec::new());
        peers.review(&trust.revoked, SystemTime::now());
        for (&peer, link) in self.links.iter() {
            let Some(open) = &link.open else { continue };
            let (certificate, is_trusted) = match &open.carrier {
                Carrier::Channel(_) => (self.channels.standing(peer))
                    .map(|it| (it.certificate().clone(), trust.upholds(it)))
                    .unwrap_or_default(),
                Carrier::Tcp { connection, .. } => {
                    let chain = connection.session.peer_chain();
                    (Certificate::first_of(chain), trust.still_accepts(chain))
                }
            };
            if is_trusted {
                peers.watch_expiry(&certificate);
                continue;
            }
            distrusted.push(peer);
            // Only the link can show that it is the authority that is no longer trusted.
            if certificate.holds(&trust.revoked)
                && peers.find(peer).is_some_and(|entry| entry.certificate == certificate)
            {
                peers.on_certificate(peer, Certificate::default());
            }
        }
        self.liveness.update_addresses(peers);
        distrusted.into_iter().for_each(|peer| self.on_broken(peer, &Fault::Revoked));
    }
}
