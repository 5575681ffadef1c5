//! This node's copies of services: what is desired of each, whether that is on disk, and what its
//! controller has to show. The daemon and the controllers share it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_node::control::Refusal;
use tracing::error;

use super::caller::{Caller, FoundCaller};
use super::log::Log;
use super::store::{Live, Record, Store};
use super::{Desired, Key, Known, Purge, Replica, Status};

/// The names without a copy here, for each user: so many of living services, and so many of removed ones.
/// Past it those that were changed longest ago are forgotten.
const NAMES_KEPT: usize = 1024;
/// For each user. One stays on the disk while its controller cannot run, so no other quota bounds them.
const SERVICES_MAX: usize = 128;
/// For each user, so that none can make others wait long for the disk.
const UNSAVED_MAX: usize = 16;
const PURGES_KEPT: usize = 32;
const NODE_NAME_BYTES_MAX: usize = 255;
const SAVE_RETRY: Duration = Duration::from_secs(1);

pub(super) struct Replicas {
    store: Store<Record>,
    entries: BTreeMap<Key, Entry>,
    /// Some entry may differ from its file, or the store may have an outcome.
    has_work: bool,
}

pub(super) struct Entry {
    record: Record,
    saving: Saving,
    cannot_save: Option<String>,
    /// The identifier of the service whose controller runs. It may be one that has been replaced.
    pub running: Option<u64>,
    /// That of the service whose caller is a client of this node.
    pub tied: Option<u64>,
    /// It stands for such a client, from this node's start until the caller has tied itself again.
    found_caller: Option<FoundCaller>,
    pub cannot_run: Option<String>,
    pub lead: Option<Lead>,
}

enum Saving {
    Done,
    Due,
    UnderWay,
    Failed(String, Instant),
}

/// What only the leader's node has.
pub(super) struct Lead {
    pub status: Status,
    pub log: Log,
}

impl Replicas {
    pub fn load(store: Store<Record>) -> Self {
        let entry = |record: Record| (record.key.clone(), Entry::new(record, Saving::Done));
        Self { entries: store.load().into_iter().map(entry).collect(), store, has_work: false }
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Entry> {
        self.entries.get_mut(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Entry)> {
        self.entries.iter()
    }

    /// Whether the user may give this node one more name to keep: with a copy of its service, or without.
    pub fn check_room(&self, key: &Key, is_service: bool) -> Result<(), Refusal> {
        let others = || self.of_user(key.owner).filter(|it| it.0 != key).map(|it| it.1);
        if is_service && others().filter(|it| it.live().is_some()).count() >= SERVICES_MAX {
            Err(Refusal::Failed(format!(
                "user {} has {SERVICES_MAX} services on this node",
                key.owner
            )))
        } else if !self.entries.contains_key(key)
            && others().filter(|it| !it.is_saved() && it.cannot_save().is_none()).count()
                >= UNSAVED_MAX
        {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Takes in a whole copy for a controller that is starting. If that must not run, since another
    /// does or the service has been removed or replaced, says what this node knows of the name.
    pub fn admit(
        &mut self,
        key: &Key,
        mut desired: Desired,
        mut live: Live,
        outlasted: &[Purge],
    ) -> Result<(), Desired> {
        self.change(key, desired);
        if let Some(Entry { record: ours, running, .. }) = self.entries.get(key) {
            let is_over = ours.desired.is_removed && ours.desired.id == desired.id;
            let is_purged = ours.desired.id == desired.id
                && ours.purges.iter().any(|it| live.is_hit_by(it) && !outlasted.contains(it));
            if running.is_some() || is_over || is_purged || ours.desired.id > desired.id {
                return Err(ours.desired);
            }
            desired = desired.max(ours.desired);
            live.ports = ours.live.iter().flat_map(|it| it.ports.clone()).collect();
        }
        let mut record = self.next_record(key, desired, Some(live));
        outlasted.iter().for_each(|it| _ = note_purge(&mut record.purges, it));
        let entry = self.set(record);
        (entry.running, entry.cannot_run) = (Some(desired.id), None);
        Ok(())
    }

    /// Takes in what another node, or a user, says of the name, unless it is old news.
    pub fn change(&mut self, key: &Key, news: Desired) {
        let ours = self.entries.get(key).map(|entry| &entry.record);
        let (desired, live) = match ours {
            Some(ours) if news <= ours.desired => return,
            _ if news.is_removed => (news, None),
            Some(ours) if news.id == ours.desired.id => (news, ours.live.clone()),
            // A later service has the name. Its spec can come only with a controller.
            Some(ours) if ours.live.is_some() => (ours.desired.removed(), None),
            _ => (news, None),
        };
        if self.set(self.next_record(key, desired, live)).live().is_none() {
            self.trim_names(key.owner, desired.is_removed);
        }
    }

    /// Carries out those that this node has missed. The service can come back here, from a copy that has outlasted them.
    pub fn purge(&mut self, key: &Key, purges: &[Purge]) {
        let living = self.entries.get(key).filter(|it| !it.desired().is_removed);
        let Some(mut record) = living.map(|entry| entry.record.clone()) else { return };
        for purge in purges {
            if note_purge(&mut record.purges, purge) {
                record.live.take_if(|live| live.is_hit_by(purge));
            }
        }
        self.set(record);
    }

    pub fn set_ports(&mut self, key: &Key, ports: Vec<(usize, u16)>) {
        let Some(Entry { record, .. }) = self.entries.get(key) else { return };
        if let Some(live) = record.live.as_ref().filter(|live| live.ports != ports) {
            self.set(Record { live: Some(Live { ports, ..live.clone() }), ..record.clone() });
        }
    }

    /// Says what is desired of the service, if this node knows of it.
    pub fn tie(&mut self, key: &Key, id: u64, caller: Option<Caller>) -> Option<Desired> {
        let known = self.entries.get(key).filter(|entry| entry.desired().id == id)?;
        let entry = self.set(Record { caller, ..known.record.clone() });
        (entry.tied, entry.found_caller) = (Some(id), None);
        Some(entry.desired())
    }

    /// Unties the services whose callers have ended without tying themselves again, and returns them.
    pub fn untie_ended_callers(&mut self) -> Vec<Record> {
        let untie = |entry: &mut Entry| {
            entry.found_caller.take_if(|it| it.has_ended())?;
            (entry.tied.take() == Some(entry.desired().id)).then(|| entry.record.clone())
        };
        self.entries.values_mut().filter_map(untie).collect()
    }

    /// Gives up the copy. What is desired stays.
    pub fn release(&mut self, key: &Key) {
        if let Some(Entry { record, .. }) = self.entries.get(key) {
            self.set(Record { live: None, ..record.clone() });
        }
    }

    fn forget(&mut self, key: &Key) {
        if self.entries.remove(key).is_some()
            && let Err(error) = self.store.change((key.clone(), None))
        {
            error!("cannot delete the service `{}`: {error}", key.name);
        }
    }

    /// Hears from the disk, and gives it what is due. Each entry has one write at most under way.
    pub fn save(&mut self) {
        if !self.has_work {
            return;
        }
        while let Some(((key, written), result)) = self.store.next_outcome(Duration::ZERO) {
            let Some(entry) = self.entries.get_mut(&key) else { continue };
            entry.saving = match result {
                Ok(()) if written.as_ref() == Some(&entry.record) => Saving::Done,
                Ok(()) => Saving::Due,
                Err(error) => Saving::failed(&key, &error),
            };
        }
        self.has_work = false;
        for (key, entry) in &mut self.entries {
            let is_due = |at: &Instant| *at <= Instant::now();
            match &entry.saving {
                Saving::Done => continue,
                Saving::UnderWay => {}
                Saving::Failed(_, at) if !is_due(at) => {}
                Saving::Due | Saving::Failed(..) => {
                    let begun = self.store.change((key.clone(), Some(entry.record.clone())));
                    entry.saving =
                        begun.map_or_else(|it| Saving::failed(key, &it), |()| Saving::UnderWay);
                }
            }
            if let Saving::Failed(why, _) = &entry.saving {
                entry.cannot_save = Some(why.clone());
            }
            self.has_work = true;
        }
    }

    fn set(&mut self, record: Record) -> &mut Entry {
        let new = || Entry::new(record.clone(), Saving::Due);
        let entry = self.entries.entry(record.key.clone()).or_insert_with(new);
        if entry.record != record && matches!(entry.saving, Saving::Done) {
            (entry.saving, entry.cannot_save) = (Saving::Due, None);
        }
        (entry.record, self.has_work) = (record, true);
        entry
    }

    /// With what this node has noted of that service so far.
    fn next_record(&self, key: &Key, desired: Desired, live: Option<Live>) -> Record {
        let ours = self.entries.get(key).map(|entry| &entry.record);
        let same = ours.filter(|it| it.desired.id == desired.id && !desired.is_removed);
        let (purges, caller) =
            same.map(|it| (it.purges.clone(), it.caller.clone())).unwrap_or_default();
        Record { key: key.clone(), desired, live, purges, caller }
    }

    fn of_user(&self, owner: u32) -> impl Iterator<Item = (&Key, &Entry)> + Clone {
        let from_theirs = self.entries.range(Key { owner, name: String::new() }..);
        from_theirs.take_while(move |(key, _)| key.owner == owner)
    }

    fn trim_names(&mut self, owner: u32, are_removed: bool) {
        let bare =
            self.of_user(owner).filter(|(_, it)| it.live().is_none() && it.running.is_none());
        let alike = bare.filter(|(_, entry)| entry.desired().is_removed == are_removed);
        let oldest =
            alike.clone().min_by_key(|(_, entry)| entry.desired().version.max(entry.desired().id));
        if let Some(key) = oldest.filter(|_| alike.count() > NAMES_KEPT).map(|it| it.0.clone()) {
            self.forget(&key);
        }
    }
}

impl Entry {
    fn new(record: Record, saving: Saving) -> Self {
        let caller = record.caller.as_ref().filter(|_| !record.desired.is_removed);
        let found_caller = caller.and_then(Caller::find);
        Self {
            tied: found_caller.as_ref().map(|_| record.desired.id),
            found_caller,
            record,
            saving,
            cannot_save: None,
            running: None,
            cannot_run: None,
            lead: None,
        }
    }

    pub fn desired(&self) -> Desired {
        self.record.desired
    }

    pub fn live(&self) -> Option<&Live> {
        self.record.live.as_ref()
    }

    /// It is a copy of that service, and the daemon has found nothing against running it.
    pub fn will_wake(&self, id: u64) -> bool {
        self.live().is_some() && self.desired().id == id && self.cannot_run.is_none()
    }

    pub fn is_saved(&self) -> bool {
        matches!(self.saving, Saving::Done)
    }

    /// Why its last write failed, until one succeeds.
    pub fn cannot_save(&self) -> Option<&String> {
        self.cannot_save.as_ref().filter(|_| !self.is_saved())
    }

    pub fn known(&self) -> Known {
        let (desired, purges) = (self.desired(), self.record.purges.clone());
        Known { desired, has_caller: self.tied == Some(desired.id), purges }
    }

    pub fn view(&self, is_telling: bool) -> Replica {
        Replica {
            is_telling,
            key: self.record.key.clone(),
            desired: self.desired(),
            has_copy: self.live().is_some(),
            is_saved: self.is_saved(),
            is_running: self.running.is_some(),
            problem: self.cannot_save().or(self.cannot_run.as_ref()).cloned(),
            status: self.lead.as_ref().map(|lead| lead.status.clone()),
            command: self.live().map(|it| it.spec.title.clone()).unwrap_or_default(),
        }
    }
}

/// Says whether it is new.
fn note_purge(known: &mut Vec<Purge>, purge: &Purge) -> bool {
    let is_new = purge.node.len() <= NODE_NAME_BYTES_MAX && !known.contains(purge);
    known.extend(is_new.then(|| purge.clone()));
    known.drain(..known.len().saturating_sub(PURGES_KEPT));
    is_new
}

impl Saving {
    fn failed(key: &Key, error: &std::io::Error) -> Self {
        let why = format!("cannot save the service `{}` in its state directory: {error}", key.name);
        driftline_arbiter::complain!(user = key.owner, "{why}");
        Self::Failed(why, Instant::now() + SAVE_RETRY)
    }
}
