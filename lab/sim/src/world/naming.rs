//! The rule that a name has one owner.
//!
//! A second owner may come about only if the first one's name lapsed, with a keeper's lease or the
//! arbiter's memory, or was being handed to a node that was out of reach. The first must then be
//! displaced within the promised time of its node's being back with the arbiter.

use driftline_core::{Endpoint, Id};

use super::World;
use super::env::{HostId, Life};
use super::faults::Fault;
use crate::failure::{Checked, ensure};
use crate::time::{Micros, SECOND};

const PROMISED: Micros = 5 * SECOND;

impl World {
    pub(super) fn check_one_owner_of_each_name(&mut self, host: HostId) -> Checked {
        if !self.arbiter.has_rebound() {
            return Ok(());
        }
        let (now, presence) = (self.env.now, &self.env.hosts[host]);
        let is_hindered = presence.life != Life::Up
            || !self.arbiter.serves(presence.machine)
            || self.faults.iter().any(|(fault, in_force)| *in_force && hinders(fault));
        let mut usurped = Vec::new();
        for (owner, name) in self.owners_on(host) {
            let Some(other) = self.arbiter.owner_of(&name).filter(|&it| it != owner) else {
                continue;
            };
            ensure!(
                self.arbiter.may_have_lapsed(owner),
                "one owner",
                "`{name}` was given to {other:?} while {owner:?} had it"
            );
            let known = self.hosts[host].usurped.iter().find(|it| it.0 == owner && !is_hindered);
            let since = known.map_or(now, |&(_, since)| since.max(self.last_healing));
            ensure!(
                now - since <= PROMISED,
                "one owner",
                "{owner:?} still has `{name}`, which is {other:?}'s"
            );
            usurped.push((owner, since));
        }
        self.hosts[host].usurped = usurped;
        Ok(())
    }

    /// The named inboxes that the host holds, and the listeners that its processes share.
    fn owners_on(&self, host: HostId) -> Vec<(Id, String)> {
        let core = &self.hosts[host].core;
        let is_open = |id| {
            let mut here = self.living().filter(|(_, it)| it.host == host && !it.is_exiting());
            here.any(|(_, it)| it.descriptors.values().any(|&end| end == Endpoint::Listener(id)))
        };
        let listeners = core.listeners().filter(|&(id, _)| is_open(id));
        let current = core.inboxes().into_iter().filter(|it| !self.rules.is_deposed(it));
        let inboxes = current.filter_map(|inbox| Some((inbox.id.0, inbox.name?)));
        listeners.map(|(id, name)| (id.0, name.to_owned())).chain(inboxes).collect()
    }
}

/// Whether the fault may keep the arbiter's answer from a node that the arbiter serves.
fn hinders(fault: &Fault) -> bool {
    matches!(fault, Fault::ArbiterMute | Fault::Starve(..))
}
