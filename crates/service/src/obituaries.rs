//! Telling the other nodes of a removal that no command tells them of, as when a service's caller was killed.
//! They would otherwise keep its name taken.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_core::NodeId;
use driftline_node::Identity;
use driftline_node::users::Owner;

use super::errands::{Errand, Errands};
use super::{Key, Request};

/// Both are for each user.
const REMOVALS_MAX: usize = 256;
const TRIPS_MAX: usize = 32;
const POLL_GAP: Duration = Duration::from_millis(20);

/// By user.
#[derive(Default)]
pub(super) struct Obituaries(BTreeMap<u32, Round>);

struct Round {
    user: Owner,
    /// Each with the last node that it was sent to. Nodes are told in the order of their identifiers.
    removals: BTreeMap<Key, (Request, Option<NodeId>)>,
    trips: Vec<(Key, Errand)>,
    poll_at: Instant,
}

impl Obituaries {
    pub fn add(&mut self, user: &Owner, key: Key, removal: Request) {
        let (removals, trips) = Default::default();
        let new = || Round { user: user.clone(), removals, trips, poll_at: Instant::now() };
        let round = self.0.entry(user.uid).or_insert_with(new);
        if round.removals.len() < REMOVALS_MAX {
            round.removals.insert(key, (removal, None));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, key: &Key) -> bool {
        let has =
            |it: &Round| it.removals.contains_key(key) || it.trips.iter().any(|it| it.0 == *key);
        self.0.get(&key.owner).is_some_and(has)
    }

    pub fn pump(&mut self, errands: &mut Errands, here: NodeId, roster: &[Identity]) {
        self.0.values_mut().for_each(|it| it.pump(errands, here, roster));
        self.0.retain(|_, it| !it.removals.is_empty() || !it.trips.is_empty());
    }
}

impl Round {
    fn pump(&mut self, errands: &mut Errands, here: NodeId, roster: &[Identity]) {
        if Instant::now() < self.poll_at {
            return;
        }
        self.poll_at = Instant::now() + POLL_GAP;
        self.trips.retain(|it| it.1.poll().is_none());
        while self.trips.len() < TRIPS_MAX
            && let Some(mut removal) = self.removals.first_entry()
        {
            let (key, (request, last)) = (removal.key().clone(), removal.get_mut());
            *last =
                roster.iter().map(|it| it.id).filter(|&it| it != here && Some(it) > *last).min();
            let request = request.clone();
            match *last {
                Some(to) => self.trips.push((key, errands.send(to, &self.user, request))),
                None => _ = removal.remove(),
            }
        }
    }
}
