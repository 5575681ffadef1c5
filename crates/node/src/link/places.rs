//! How many tunnels a node has open, in all and for each user, whichever threads carry them.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use driftline_core::Shares;

/// Enough for a few watchers of every node of a large cluster.
pub(super) const TUNNELS_MAX: usize = 8192;
const TUNNELS_OF_A_USER_MAX: usize = 512;
const TUNNELS_OF_USERS_MAX: usize = TUNNELS_MAX / 2;

/// By uid. `None` stands for all who have no bound but the total.
#[derive(Clone, Default)]
pub(super) struct Places(Arc<Mutex<HashMap<Option<u32>, usize>>>);

/// It is given back when dropped.
pub(super) struct Place(Places, Option<u32>);

impl Places {
    pub fn take(&self, user: Option<u32>) -> Option<Place> {
        let mut counts = self.counts();
        let (all, of) = (counts.values().sum::<usize>(), |it| counts.get(&it).map_or(0, |&it| it));
        let is_within_bounds = || {
            of(user) < TUNNELS_OF_A_USER_MAX
                && Shares::of(TUNNELS_OF_USERS_MAX as u64).has_one_for(of(user), all - of(None))
        };
        (all < TUNNELS_MAX && (user.is_none() || is_within_bounds())).then(|| {
            *counts.entry(user).or_default() += 1;
            Place(self.clone(), user)
        })
    }

    fn counts(&self) -> MutexGuard<'_, HashMap<Option<u32>, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut counts = self.0.counts();
        counts.entry(self.1).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_leave_places_for_administrators_and_get_back_what_they_drop() {
        let places = Places::default();
        let all_for = |user| Vec::from_iter(std::iter::from_fn(|| places.take(user)));
        assert_eq!(all_for(None).len(), 8192);
        let first = all_for(Some(0));
        assert_eq!(first.len(), 512);
        let others = Vec::from_iter((1..100).flat_map(|uid| all_for(Some(uid))));
        assert!(first.len() + others.len() <= 4096);
        assert_eq!(first.len() + others.len() + all_for(None).len(), 8192);
        drop((first, others));
        assert_eq!(all_for(Some(0)).len(), 512);
        assert!(places.counts().is_empty());
    }
}
