//! The listeners that names were last found to stand for, so that connecting needs no arbiter.

use std::collections::BTreeMap;

use crate::stream::Listener;
use crate::time::Time;
use crate::timing::{CACHE_LIFE, NAME_DOUBT};

#[derive(Default)]
pub(super) struct Resolved(BTreeMap<String, Remembered>);

struct Remembered {
    listener: Listener,
    used: Time,
    /// From then on, only to be used if the arbiter does not answer.
    outdated: Option<Time>,
}

impl Resolved {
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, known| now.since(known.used) < CACHE_LIFE);
    }

    pub fn insert(&mut self, now: Time, name: String, listener: Listener) {
        self.0.insert(name, Remembered { listener, used: now, outdated: None });
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub fn doubt_all(&mut self, now: Time) {
        self.0.values_mut().for_each(|known| known.outdated = Some(now + NAME_DOUBT));
    }

    pub fn get(&mut self, now: Time, name: &str, even_outdated: bool) -> Option<Listener> {
        let known = self.0.get_mut(name)?;
        known.used = now;
        (even_outdated || known.outdated.is_none_or(|from| now < from))
            .then(|| known.listener.clone())
    }
}
