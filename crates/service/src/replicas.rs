//! This node's copies of services: whether the register has confirmed each, whether it is on disk, and
//! what its controller has to show. The daemon and the controllers share it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use driftline_core::ProcessId;
use driftline_node::control::Refusal;
use driftline_node::register::Error;
use tracing::{error, warn};

use super::caller::{Caller, FoundCaller};
use super::facts::Fact;
use super::log::Log;
use super::protocol::Start;
use super::registry::Reading;
use super::store::{Confirmation, Live, Record, Store};
use super::{Desired, Edition, Key, Purge, Replica, Status};

/// For each user. One stays on the disk while its controller cannot run, so no other quota bounds them.
const SERVICES_MAX: usize = 128;
/// For each user, so that none can make others wait long for the disk.
const UNSAVED_MAX: usize = 16;
const LACKS_ITS_COMMAND: &str = "it has yet to get the command of the latest update";
const SAVE_RETRY: Duration = Duration::from_secs(1);

pub(super) struct Replicas {
    store: Store,
    entries: BTreeMap<Key, Entry>,
    /// Some entry may differ from its file, or the store may have an outcome.
    has_work: bool,
    awaits_a_round: bool,
    /// The controllers whose entries have changed.
    pub to_wake: Vec<ProcessId>,
    /// A copy from the disk has been confirmed, so its controller can start.
    pub has_dormant: bool,
}

pub(super) struct Entry {
    record: Record,
    pub standing: Standing,
    /// It was here as the present round began.
    is_in_round: bool,
    saving: Saving,
    cannot_save: Option<String>,
    pub controller: Option<ProcessId>,
    /// The service's caller is a client of this node.
    pub has_caller: bool,
    /// It stands for such a client, from this node's start until the caller has tied itself again.
    found_caller: Option<FoundCaller>,
    /// Its leader wants to know whether any node has the caller.
    seeks_caller: bool,
    /// See `Fact::found_in`.
    pub caller_found_in: u32,
    /// Why it does not run.
    pub problem: Option<String>,
    pub lead: Option<Lead>,
}

/// What the register has said of an entry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// Nothing yet. It has come in this way, and is not written to the disk.
    Claimed(Start),
    /// Nothing yet, since this node read it from its disk.
    Stored,
    Confirmed,
    /// Its service has been removed, or never had the name.
    Over,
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
    pub fn load(store: Store) -> Self {
        let entry = |record: Record| {
            let mut entry = Entry::new(record, Standing::Stored);
            entry.found_caller = entry.record.caller.as_ref().and_then(Caller::find);
            (entry.has_caller, entry.saving) = (entry.found_caller.is_some(), Saving::Done);
            (entry.record.key.clone(), entry)
        };
        let entries = store.load().into_iter().map(entry).collect();
        let (has_work, to_wake, has_dormant) = Default::default();
        Self { entries, store, has_work, awaits_a_round: true, to_wake, has_dormant }
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Entry> {
        self.entries.get_mut(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Entry)> {
        self.entries.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether the user may give this node one more name to keep.
    pub fn check_room(&self, key: &Key) -> Result<(), Refusal> {
        let theirs = self.entries.range(Key { owner: key.owner, name: String::new() }..);
        let others = theirs.take_while(|it| it.0.owner == key.owner).filter(|it| it.0 != key);
        let others = Vec::from_iter(others.map(|it| it.1).filter(|it| !it.desired().is_removed));
        let unsaved = others.iter().filter(|it| !it.is_saved() && it.cannot_save().is_none());
        if others.len() >= SERVICES_MAX {
            let user = key.owner;
            Err(Refusal::Failed(format!("user {user} has {SERVICES_MAX} services on this node")))
        } else if !self.entries.contains_key(key) && unsaved.count() >= UNSAVED_MAX {
            Err(Refusal::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Takes in a whole copy for a controller that is starting, and says whether that may run.
    pub fn admit(&mut self, mut record: Record, start: Start, controller: ProcessId) -> bool {
        let key = record.key.clone();
        let earlier = self.entries.get(&key);
        let same = earlier.filter(|it| it.desired().id == record.desired.id);
        let may_run = match same {
            _ if earlier.is_some_and(|it| it.controller.is_some()) => false,
            Some(same) if start == Start::FromDisk => same.is_runnable(),
            // The copy that is here may rest on this machine's word, which a leader's must not replace.
            Some(same) => !same.desired().is_removed && !same.will_wake(),
            None => start != Start::FromDisk && earlier.is_none_or(Entry::may_be_replaced),
        };
        if !may_run {
            return false;
        }
        if start != Start::FromDisk {
            if let (Some(same), Some(live)) = (same, &mut record.live) {
                live.ports = same.live().iter().flat_map(|it| it.ports.clone()).collect();
                if let Some(old) = same.live() {
                    old.updates.iter().for_each(|it| live.add(it.clone(), &old.came_through));
                }
                record.caller = same.record.caller.clone();
            }
            self.claim(record, start);
        }
        self.entries
            .entry(key)
            .and_modify(|it| (it.controller, it.problem) = (Some(controller), None));
        true
    }

    pub fn set_ports(&mut self, key: &Key, ports: Vec<(usize, u16)>) {
        if self.entries.get(key).and_then(Entry::live).is_some_and(|it| it.ports != ports) {
            self.edit(key, |record| record.live.iter_mut().for_each(|it| it.ports = ports.clone()));
        }
    }

    /// Keeps it, if the register has named it and the copy lacks it.
    pub fn take_edition(&mut self, key: &Key, id: u64, edition: Edition, came_through: &[String]) {
        let is_wanted = |it: &Entry| it.desired().id == id && it.lacks().contains(&edition.number);
        if edition.number > 0 && self.entries.get(key).is_some_and(is_wanted) {
            self.edit(key, |record| {
                record.live.iter_mut().for_each(|it| it.add(edition.clone(), came_through))
            });
        }
    }

    /// Says whether this node could take note of it.
    pub fn tie(&mut self, key: &Key, id: u64, caller: Option<Caller>) -> bool {
        match self.entries.get(key) {
            Some(known) if known.desired().id == id => {}
            Some(other) if !other.may_be_replaced() => return false,
            _ => {
                self.claim(Record::new(key.clone(), Desired::new(id, 0), None), Start::Recruited);
            }
        }
        self.edit(key, |record| record.caller = caller);
        self.entries
            .entry(key.clone())
            .and_modify(|it| (it.has_caller, it.found_caller) = (true, None));
        self.ask_for_a_round();
        true
    }

    /// The services whose callers have ended without tying themselves again.
    pub fn ended_callers(&self) -> Vec<(Key, u64)> {
        let ended =
            self.iter().filter(|it| it.1.found_caller.as_ref().is_some_and(FoundCaller::has_ended));
        ended.map(|(key, it)| (key.clone(), it.desired().id)).collect()
    }

    /// Ends the service here at once. The removal stays on the disk until the register has it.
    pub fn remove(&mut self, key: &Key, id: u64) {
        let Some(entry) = self.entries.get_mut(key).filter(|it| it.desired().id == id) else {
            return;
        };
        (entry.has_caller, entry.found_caller) = (false, None);
        self.edit(key, Record::remove);
        self.ask_for_a_round();
    }

    /// Gives up the copy.
    pub fn release(&mut self, key: &Key) {
        self.edit(key, |record| record.live = None);
    }

    /// Deletes the copies that a stolen node could have planted. If it `may_remove`, so it does with the
    /// services that began there.
    pub fn purge(&mut self, purge: &Purge, may_remove: bool) {
        for key in Vec::from_iter(self.entries.keys().cloned()) {
            self.edit(&key, |record| record.purge(purge, may_remove));
        }
        self.ask_for_a_round();
    }

    pub fn seek_caller(&mut self, key: &Key) {
        self.entries.entry(key.clone()).and_modify(|it| it.seeks_caller = true);
        self.ask_for_a_round();
    }

    pub fn on_controller_ended(&mut self, key: &Key) {
        self.entries.entry(key.clone()).and_modify(|it| (it.controller, it.lead) = (None, None));
        self.has_work = true;
    }

    pub fn ask_for_a_round(&mut self) {
        self.awaits_a_round = true;
    }

    pub fn awaits_a_round(&self) -> bool {
        self.awaits_a_round
    }

    pub fn on_round(&mut self) {
        self.awaits_a_round = false;
        self.entries.values_mut().for_each(|it| it.is_in_round = true);
    }

    /// The register has failed one entry, or all. A creation is given up, and taken back if it had an effect.
    pub fn on_failure(&mut self, key: Option<&Key>, error: &Error) {
        let hit = self.entries.iter_mut().filter(|it| key.is_none_or(|key| key == it.0));
        for (_, entry) in hit.filter(|it| it.1.is_in_round) {
            if matches!(entry.standing, Standing::Claimed(_) | Standing::Stored) {
                entry.problem = Some(error.to_string());
            }
            if entry.standing == Standing::Claimed(Start::New) {
                entry.record.remove();
            }
        }
        self.ask_for_a_round();
    }

    /// Takes in what the register says. Returns what it must be told before it can judge the rest.
    pub fn judge(&mut self, reading: &Reading) -> Vec<(Key, Fact)> {
        let mut revised = Vec::new();
        for key in Vec::from_iter(self.iter().filter(|it| it.1.is_in_round).map(|it| it.0.clone()))
        {
            let fact = match reading.fact(&key) {
                Ok(fact) => fact,
                Err(error) => {
                    self.entries.entry(key).and_modify(|it| it.problem = Some(error.to_string()));
                    continue;
                }
            };
            match self.entries.get_mut(&key).and_then(|it| it.revise(fact.as_ref(), reading)) {
                Some(fact) => revised.push((key, fact)),
                None => self.accept(&key, fact, reading),
            }
        }
        revised
    }

    fn accept(&mut self, key: &Key, fact: Option<Fact>, reading: &Reading) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        let fact =
            fact.filter(|it| it.is_live(entry.desired().id) && entry.standing != Standing::Over);
        let standing = if fact.is_some() { Standing::Confirmed } else { Standing::Over };
        let before = std::mem::replace(&mut entry.standing, standing);
        if before != standing {
            entry.problem.take_if(|_| fact.is_some());
            self.has_dormant |= before == Standing::Stored;
            self.to_wake.extend(entry.controller);
        }
        let Some(fact) = fact else { return self.edit(key, Record::remove) };
        entry.caller_found_in = fact.found_in;
        let purges = [fact.purges, reading.purges.clone()].concat();
        let is_new = matches!(before, Standing::Claimed(Start::New | Start::Joining));
        self.edit(key, |record| {
            let earlier = record.confirmed.filter(|_| record.register == Some(reading.identity));
            record.confirmed = reading.confirm(key, earlier);
            if let Some(live) = &mut record.live {
                let own = record.confirmed.and_then(|it| it.mark);
                live.since = live.since.filter(|&it| reading.has(it)).or(own);
            }
            (record.desired, record.register) = (fact.desired, Some(reading.identity));
            record.live.iter_mut().for_each(|it| it.keep_only(fact.desired.editions));
            let outlasted = std::mem::replace(&mut record.purges, purges.clone());
            let missed = purges.iter().filter(|it| !is_new && !outlasted.contains(it));
            missed.for_each(|it| record.purge(it, true));
        });
        self.awaits_a_round |= self.entries.get(key).is_some_and(|it| it.desired().is_removed);
    }

    /// Hears from the disk, and gives it what is due. Each entry has one write at most under way.
    pub fn save(&mut self) {
        if !self.has_work {
            return;
        }
        while let Some(((key, written), result)) = self.store.next_outcome() {
            let Some(entry) = self.entries.get_mut(&key).filter(|_| written.is_some()) else {
                result
                    .inspect_err(|it| error!("cannot change the file of `{}`: {it}", key.name))
                    .ok();
                continue;
            };
            entry.saving = match result {
                Ok(()) if written.as_ref() == Some(&entry.record) => Saving::Done,
                Ok(()) => Saving::Due,
                Err(error) => Saving::failed(&key, &error),
            };
        }
        for (key, _) in self.entries.extract_if(.., |_, it| it.is_needless()) {
            if let Err(error) = self.store.change((key.clone(), None)) {
                error!("cannot delete the service `{}`: {error}", key.name);
            }
        }
        self.has_work = false;
        for (key, entry) in &mut self.entries {
            match &entry.saving {
                Saving::Done => continue,
                Saving::UnderWay => {}
                _ if entry.record.register.is_none() && entry.standing != Standing::Stored => {
                    continue;
                }
                Saving::Failed(_, at) if Instant::now() < *at => {}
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

    fn claim(&mut self, record: Record, start: Start) {
        let mut entry = Entry::new(record, Standing::Claimed(start));
        let key = entry.record.key.clone();
        if let Some(same) =
            self.entries.remove(&key).filter(|it| it.desired().id == entry.desired().id)
        {
            (entry.has_caller, entry.found_caller) = (same.has_caller, same.found_caller);
        }
        self.entries.insert(key, entry);
        self.ask_for_a_round();
    }

    fn edit(&mut self, key: &Key, change: impl FnOnce(&mut Record)) {
        let Some(entry) = self.entries.get_mut(key) else { return };
        let before = entry.record.clone();
        change(&mut entry.record);
        if entry.record != before && matches!(entry.saving, Saving::Done) {
            (entry.saving, entry.cannot_save) = (Saving::Due, None);
        }
        if (entry.desired(), entry.live().is_some()) != (before.desired, before.live.is_some()) {
            self.to_wake.extend(entry.controller);
        }
        self.has_work = true;
    }
}

impl Entry {
    fn new(record: Record, standing: Standing) -> Self {
        Self {
            record,
            standing,
            is_in_round: false,
            saving: Saving::Due,
            cannot_save: None,
            controller: None,
            has_caller: false,
            found_caller: None,
            seeks_caller: false,
            caller_found_in: 0,
            problem: None,
            lead: None,
        }
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn desired(&self) -> Desired {
        self.record.desired
    }

    pub fn live(&self) -> Option<&Live> {
        self.record.live.as_ref()
    }

    /// The editions that its copy is to have, and has not.
    pub fn lacks(&self) -> Vec<u64> {
        let is_lacking = |&number: &u64| self.live().is_some_and(|it| it.edition(number).is_none());
        self.desired().editions.wanted().filter(is_lacking).collect()
    }

    /// Only then may it open a door or start a worker.
    pub fn is_runnable(&self) -> bool {
        self.live().is_some() && self.standing == Standing::Confirmed
    }

    pub fn is_saved(&self) -> bool {
        matches!(self.saving, Saving::Done)
    }

    /// Why its last write failed, until one succeeds.
    pub fn cannot_save(&self) -> Option<&String> {
        self.cannot_save.as_ref().filter(|_| !self.is_saved())
    }

    pub fn view(&self) -> Replica {
        let current = self.live().map(|it| it.edition(self.desired().editions.current));
        let lack = matches!(current, Some(None)).then(|| LACKS_ITS_COMMAND.to_owned());
        Replica {
            key: self.record.key.clone(),
            desired: self.desired(),
            has_copy: self.live().is_some(),
            is_confirmed: self.standing == Standing::Confirmed,
            is_saved: self.is_saved(),
            is_running: self.controller.is_some(),
            problem: self.cannot_save().or(self.problem.as_ref()).cloned().or(lack),
            status: self.lead.as_ref().map(|lead| lead.status.clone()),
            command: current.flatten().map(|it| it.title).unwrap_or_default(),
            is_server: self.live().is_some_and(|it| it.spec.is_server),
        }
    }

    /// What the name's fact must become for this entry's sake, unless it is so already.
    fn revise(&mut self, fact: Option<&Fact>, reading: &Reading) -> Option<Fact> {
        let (ours, is_tied) = (self.desired(), self.live().is_some_and(|it| it.spec.is_tied));
        let since = self.live().and_then(|it| it.since).filter(|&it| reading.has(it));
        let earliest = |it: Confirmation| Confirmation { mark: since.or(it.mark), ..it };
        let is_undone = self.record.confirmed.is_some_and(|it| reading.has_undone(earliest(it)));
        let is_foreign = (self.record.register != Some(reading.identity) || is_undone)
            && matches!(self.standing, Standing::Stored | Standing::Confirmed);
        let is_free = fact.is_none_or(|it| it.desired.is_removed && it.desired.id != ours.id);
        // A register that has gone back may have an earlier service of the name.
        let yields = |it: &Fact| it.yields_to(ours) || is_undone && ours.id > it.desired.id;
        let mut next = match self.standing {
            Standing::Over => return None,
            Standing::Claimed(Start::New) if is_free && !ours.is_removed => {
                Fact::after(fact, ours, is_tied)
            }
            _ if is_foreign && fact.is_none_or(yields) => {
                if self.record.register.is_some() && !ours.is_removed {
                    warn!(
                        "the register has lost the service `{}`, which this node puts back",
                        self.record.key.name
                    );
                }
                let same = fact.filter(|it| it.desired.id == ours.id).cloned();
                let first = || Fact::after(fact, ours, is_tied || self.has_caller);
                let known = same.as_ref().map(|it| it.desired.editions).unwrap_or_default();
                let desired = Desired { editions: ours.editions.max(known), ..ours };
                Fact { desired, imported: Some(ours.id), ..same.unwrap_or_else(first) }
            }
            _ => fact?.clone(),
        };
        if ours.is_removed {
            next.change(ours);
        } else if next.is_live(ours.id) {
            // A register that has gone back would undo a scaling, and name an edition that the copies have deleted.
            if matches!(self.standing, Standing::Stored | Standing::Confirmed) {
                next.change(ours);
                next.desired.editions = next.desired.editions.max(ours.editions);
            }
            // Until one that came first is imported, the fact may lack that the service is attached.
            if is_foreign && is_tied && !next.callers.contains(&ours.id) {
                next.callers.push(ours.id);
            }
            for purge in self.record.purges.iter().filter(|_| is_foreign) {
                let mut known = next.purges.iter().chain(&reading.purges);
                if !known.any(|it| it.node.eq_ignore_ascii_case(&purge.node)) {
                    next.purges.push(purge.clone());
                }
            }
            if self.has_caller {
                next.found_in = next.searches;
            } else if std::mem::take(&mut self.seeks_caller) {
                next.searches = next.found_in.wrapping_add(1);
            }
        }
        (Some(&next) != fact).then_some(next)
    }

    /// It is a copy, and the daemon has found nothing against running it.
    fn will_wake(&self) -> bool {
        self.live().is_some() && (self.problem.is_none() || self.standing != Standing::Confirmed)
    }

    fn may_be_replaced(&self) -> bool {
        self.standing == Standing::Over && self.controller.is_none()
    }

    /// It has nothing that the register lacks.
    fn is_needless(&self) -> bool {
        let is_bare = self.live().is_none() && !self.desired().is_removed;
        !self.has_caller
            && self.controller.is_none()
            && (self.standing == Standing::Over
                || (self.standing == Standing::Confirmed && is_bare))
    }
}

impl Saving {
    fn failed(key: &Key, error: &std::io::Error) -> Self {
        let why = format!("cannot save the service `{}` in its state directory: {error}", key.name);
        driftline_arbiter::complain!(user = key.owner, "{why}");
        Self::Failed(why, Instant::now() + SAVE_RETRY)
    }
}
