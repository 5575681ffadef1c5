//! The register inside the ledger: how a generation gets it from the members' files, and what it answers.
//!
//! A change is confirmed once most members have saved it. No member can tell that its own file is an old
//! copy, so a new generation reads *every* member's, and goes on from the latest. That has each confirmed
//! change for as long as any one disk does. If none does, a node that has seen the change closes the register.
//! See `journal/register.md`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use driftline_codec::Since;
use serde::{Deserialize, Serialize};

use super::choice;
use crate::register::contents::{Contents, Found, Nodes};
use crate::register::{
    Error, Generations, Key, Mark, News, Operation, Outcome, Record, Reopening, Reply, Revision,
    Table, Value,
};

/// Each change rewrites the whole file, and each new generation puts every file through etcd.
pub const BYTES_MAX: usize = 4 << 20;
/// Users can take neither this room from administrators, nor much from each other.
const BYTES_OF_USERS_MAX: usize = BYTES_MAX / 4 * 3;
const BYTES_OF_A_USER_MAX: usize = BYTES_MAX / 16;
/// No less than the encoding adds to a record.
const RECORD_OVERHEAD_BYTES: usize = 32;
/// Each generation's revisions begin at a multiple of this, above all that the last one can have confirmed.
const EPOCH: u64 = 1 << 32;
/// Until the members have been behind for this long, callers are asked to try again and are told no reason.
const PATIENCE_TICKS: u64 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Store {
    /// By seat.
    members: Vec<Member>,
    phase: Phase,
    contents: Contents,
    /// By `Table`.
    last_changes: [Revision; Table::COUNT],
    /// For how long it has waited for members, and got no further.
    waiting_ticks: u64,
    /// By the node's name, the latest that each has seen, until there are contents to hold it against.
    #[serde(with = "Since::<51>")]
    witnesses: BTreeMap<String, Mark>,
    /// A node that has seen changes which the contents lack.
    #[serde(with = "Since::<51>")]
    contradicted_by: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Member {
    address: SocketAddr,
    /// Kept only while gathering.
    found: Option<Found>,
    /// The latest revision of this generation that its disk has.
    saved: Revision,
    /// Why its last save failed.
    trouble: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Gathering,
    /// The contents are chosen. Until most disks have the new epoch, a later generation could choose that
    /// epoch again, and so nothing may be confirmed or changed in it.
    Settling,
    Open,
}

impl Store {
    pub fn new(members: &[SocketAddr]) -> Self {
        let member = |&address| Member { address, found: None, saved: Revision(0), trouble: None };
        let (contents, last_changes, waiting_ticks, witnesses, contradicted_by) =
            Default::default();
        let (members, phase) = (members.iter().map(member).collect(), Phase::Gathering);
        Self { members, phase, contents, last_changes, waiting_ticks, witnesses, contradicted_by }
    }

    pub fn is_sound(&self) -> bool {
        !self.members.is_empty()
            && self.waiting_ticks < super::COUNT_MAX
            && self.members.iter().all(|it| it.found.as_ref().is_none_or(is_sound))
            && self.contents.revision.0 < 2 * super::COUNT_MAX
    }

    /// `None` while it is gathering the members' files.
    pub fn contents(&self) -> Option<&Contents> {
        (self.phase != Phase::Gathering).then_some(&self.contents)
    }

    /// The latest revision that most members have saved.
    pub fn durable(&self) -> Revision {
        let mut saved = Vec::from_iter(self.members.iter().map(|it| it.saved));
        saved.sort();
        saved[saved.len() - self.majority()]
    }

    pub fn last_changes(&self) -> Option<[Revision; Table::COUNT]> {
        self.is_open().then_some(self.last_changes)
    }

    fn is_open(&self) -> bool {
        self.phase == Phase::Open && self.contradicted_by.is_none()
    }

    fn generations(&self) -> Generations {
        generations_of(&self.contents)
    }

    /// The latest point that any later generation must have, if this one's disks know of that.
    pub fn mark(&self, generation: u64) -> Option<Mark> {
        let (record, revision) = (self.contents.records.get(&Generations::key())?, self.durable());
        let is_known =
            record.revision <= revision && self.generations().current() == Some(generation);
        (self.is_open() && is_known).then_some(Mark { generation, revision })
    }

    /// For a generation that began before the register had any record of them.
    pub fn enter(&mut self, generation: u64) {
        let earlier = self.generations();
        if earlier.current() != Some(generation) {
            let all = earlier.followed_by(generation, self.contents.revision);
            self.keep(Generations::key(), &all.encode());
        }
    }

    pub fn on_witness(&mut self, node: &str, seen: Mark, generation: u64) {
        self.witnesses.insert(node.to_owned(), seen);
        self.hear_witnesses(generation);
    }

    /// Whether one has yet to be heard, or has contradicted the contents.
    pub fn has_witnesses(&self) -> bool {
        !self.witnesses.is_empty() || self.contradicted_by.is_some()
    }

    pub fn forget_witnesses(&mut self) {
        (self.witnesses, self.contradicted_by) = Default::default();
    }

    fn hear_witnesses(&mut self, generation: u64) {
        if self.phase == Phase::Gathering {
            return;
        }
        let (all, generations) = (std::mem::take(&mut self.witnesses), self.generations());
        let is_reopened = self.contents.records.contains_key(&Reopening::key(generation));
        if !is_reopened && self.contradicted_by.is_none() {
            self.contradicted_by = all.into_iter().find(|it| !generations.has(it.1)).map(|it| it.0);
        }
    }

    pub fn news_for(&self, node: &str) -> Option<News> {
        let is_cordoned = self.contents.records.contains_key(&Key::new(Table::Cordons, node));
        Some(News { last_changes: self.last_changes()?, is_cordoned })
    }

    /// Why a member's last save failed, if it did.
    pub fn trouble_at(&self, seat: usize) -> Option<String> {
        Some(format!("it cannot save the register: {}", self.members.get(seat)?.trouble.as_ref()?))
    }

    /// A register that no disk has takes the `generation` for its lineage.
    pub fn on_found(&mut self, seat: usize, found: Found, generation: u64) {
        let is_wanted = self.phase == Phase::Gathering;
        let Some(member) = self.members.get_mut(seat).filter(|_| is_wanted) else { return };
        member.found = Some(if is_sound(&found) { found } else { Found::Damaged });
        if self.doubt().is_none() {
            let latest = self.files().max_by_key(|it| it.revision).filter(|it| is_used(it));
            let new = Contents { lineage: generation, ..Contents::default() };
            self.settle(latest.cloned().unwrap_or(new), generation);
            self.hear_witnesses(generation);
        }
    }

    pub fn on_saved(&mut self, seat: usize, result: Result<Revision, String>) {
        let before = self.durable();
        let Some(member) = self.members.get_mut(seat) else { return };
        member.saved = member.saved.max(*result.as_ref().unwrap_or(&member.saved));
        member.trouble = result.err();
        if self.durable() > before {
            self.waiting_ticks = 0;
        }
        if self.phase == Phase::Settling && self.durable() >= self.contents.revision {
            // Answers wait for this revision too. It outranks any file of a generation that died settling.
            self.phase = Phase::Open;
            self.last_changes = [self.next_revision(); Table::COUNT];
        }
    }

    pub fn on_tick(&mut self) {
        let is_waiting = self.phase != Phase::Open || self.durable() < self.contents.revision;
        self.waiting_ticks = if is_waiting { self.waiting_ticks + 1 } else { 0 };
    }

    pub fn set_nodes(&mut self, nodes: impl FnOnce() -> Nodes) {
        if let Some(nodes) = (self.phase == Phase::Open).then(nodes)
            && nodes != self.contents.nodes
        {
            self.contents.nodes = nodes;
            self.next_revision();
        }
    }

    /// Changes a record that is the arbiter's own, if the register is open and has anything else there.
    pub fn keep(&mut self, key: Key, bytes: &[u8]) {
        let kept = self.contents.records.get(&key);
        if self.phase == Phase::Open && kept.is_none_or(|it| it.value != bytes) {
            self.change(key, Some(Value::new(bytes.to_vec())));
        }
    }

    /// See `Value::while_kept`.
    pub fn remove_unkept(&mut self, is_kept: impl Fn(&str) -> bool) {
        let is_unkept = |record: &Record| record.while_kept.as_ref().is_some_and(|it| !is_kept(it));
        let records = self.contents.records.iter().filter(|_| self.phase == Phase::Open);
        for key in Vec::from_iter(records.filter(|it| is_unkept(it.1)).map(|it| it.0.clone())) {
            self.change(key, None);
        }
    }

    /// Why it takes no change, if that is so and is more than a moment's wait.
    pub fn refusal(&self) -> Option<String> {
        if let Some(node) = &self.contradicted_by {
            return Some(format!(
                "`{node}` has seen changes that no member's file has, so all those files are old or new; put later \
                 ones back and restart the members, or `driftline reopen-register` goes on without those changes"
            ));
        }
        let troubled = self.members.iter().filter(|it| it.trouble.is_some()).count();
        if self.waiting_ticks < PATIENCE_TICKS && self.members.len() - troubled >= self.majority() {
            return None;
        }
        if self.phase == Phase::Gathering {
            return self.doubt().map(|it| {
                format!("{it}; `driftline reopen-register` goes on with what the other files have")
            });
        }
        let behind = self.members.iter().filter(|it| it.saved < self.contents.revision);
        let reasons = behind.map(|Member { address, trouble, .. }| {
            format!("{address}: {}", trouble.as_deref().unwrap_or("no answer"))
        });
        Some(format!("most members cannot save it ({})", Vec::from_iter(reasons).join("; ")))
    }

    /// The outcome may be given only once the revision that comes with it is durable.
    pub fn operate(&mut self, operation: Operation, generation: u64) -> (Outcome, Revision) {
        let Some(table) = operation.key().map(|it| it.table as usize) else {
            return self.reopen(generation);
        };
        let is_open = self.is_open();
        let needs_no_disk =
            is_open && operation.is_a_read() && self.last_changes[table] <= self.durable();
        let outcome = match self.refusal().filter(|_| !needs_no_disk) {
            Some(reason) => Err(Error::Closed(reason)),
            None if !is_open => Err(Error::Unavailable),
            None => self.carry_out(operation),
        };
        let awaited = if outcome.is_ok() { self.last_changes[table] } else { Revision(0) };
        (outcome, awaited)
    }

    fn carry_out(&mut self, operation: Operation) -> Outcome {
        let records = &self.contents.records;
        Ok(match operation {
            _ if !operation.fits() => return Err(Error::TooLarge),
            Operation::Get(key) => Reply::Found(records.get(&key).cloned()),
            Operation::List(prefix) => {
                let matches =
                    |it: &Key| it.table == prefix.table && it.name.starts_with(&prefix.name);
                let found = records.range(&prefix..).take_while(|it| matches(it.0));
                Reply::Listed(found.map(|(key, it)| (key.name.clone(), it.clone())).collect())
            }
            Operation::Set { key, expect, .. } | Operation::Remove { key, expect }
                if !expect.is_met_by(records.get(&key)) =>
            {
                Reply::Conflict(records.get(&key).cloned())
            }
            Operation::Set { key, value, .. } => {
                self.check_room(&key, &value)?;
                Reply::Changed(self.change(key, Some(value)))
            }
            Operation::Remove { key, .. } => Reply::Changed(self.change(key, None)),
            Operation::Reopen => Reply::Conflict(None),
        })
    }

    fn change(&mut self, key: Key, value: Option<Value>) -> Revision {
        let revision = self.next_revision();
        self.last_changes[key.table as usize] = revision;
        match value {
            Some(Value { bytes: value, user, while_kept }) => {
                self.contents.records.insert(key, Record { value, revision, user, while_kept })
            }
            None => self.contents.records.remove(&key),
        };
        revision
    }

    fn check_room(&self, key: &Key, value: &Value) -> Result<(), Error> {
        let size = |key: &Key, bytes: &[u8], kept: &Option<String>| {
            RECORD_OVERHEAD_BYTES
                + key.name.len()
                + bytes.len()
                + kept.as_ref().map_or(0, String::len)
        };
        let new = size(key, &value.bytes, &value.while_kept);
        let (mut own, mut of_users, mut all) = (new, new, new);
        for (other, record) in self.contents.records.iter().filter(|it| it.0 != key) {
            let bytes = size(other, &record.value, &record.while_kept);
            all += bytes;
            of_users += if record.user.is_some() { bytes } else { 0 };
            own += if record.user == value.user { bytes } else { 0 };
        }
        let (whose, limit) = match value.user {
            Some(user) if own > BYTES_OF_A_USER_MAX => {
                (format!("user {user}"), BYTES_OF_A_USER_MAX)
            }
            Some(_) if of_users > BYTES_OF_USERS_MAX => ("all users".into(), BYTES_OF_USERS_MAX),
            _ if all > BYTES_MAX => ("the cluster".into(), BYTES_MAX),
            _ => return Ok(()),
        };
        Err(Error::Full(format!("the services and jobs of {whose} may take {} KiB", limit >> 10)))
    }

    /// Why the latest of the files so far may lack a confirmed change.
    fn doubt(&self) -> Option<String> {
        let those = |chosen: &dyn Fn(Option<&Found>) -> bool| {
            let members = self.members.iter().filter(|it| chosen(it.found.as_ref()));
            Vec::from_iter(members.map(|it| it.address.to_string())).join(", ")
        };
        let absent = those(&|found| found.is_none());
        if !absent.is_empty() {
            return Some(format!(
                "the arbiter has restarted without {absent}, whose disk may have the latest changes; \
                 start that member"
            ));
        }
        let latest = self.files().max_by_key(|it| it.revision);
        let is_new =
            those(&|it| it == Some(&Found::Damaged)).is_empty() && !self.files().any(is_used);
        if is_new || latest.is_some_and(|it| self.files_like(it) >= self.majority()) {
            return None;
        }
        let lineage = |found: Option<&Found>| Some(found?.contents()?.lineage);
        let lacking =
            those(&|it| lineage(it).is_none_or(|it| Some(it) != latest.map(|it| it.lineage)));
        Some(format!(
            "the files of {lacking} are missing, damaged or of another history than the latest, so \
             changes may have been lost"
        ))
    }

    /// Goes on from the latest file of the lineage that most have, of those that no other has gone on from.
    fn reopen(&mut self, lineage: u64) -> (Outcome, Revision) {
        if self.contradicted_by.is_some() {
            return self.overrule_witnesses(lineage);
        } else if self.phase != Phase::Gathering {
            return (Ok(Reply::Conflict(None)), Revision(0));
        }
        // The members that run may have yet to show their files.
        let shown = self.members.iter().filter(|it| it.found.is_some()).count();
        if self.refusal().is_none() || shown < self.majority() {
            return (Err(Error::Unavailable), Revision(0));
        }
        // Members that were off at an earlier reopening may be the many, and still have the lineage that it left.
        let is_left = |file: &Contents| {
            let mut others = self.files().filter(|it| it.lineage != file.lineage);
            others.any(|it| generations_of(it).follow(&generations_of(file)))
        };
        let best = self.files().max_by_key(|it| (!is_left(it), self.files_like(it), it.revision));
        let best = best.cloned().unwrap_or_default();
        let kept = best.revision;
        self.settle(Contents { lineage, ..best }, lineage);
        self.forget_witnesses();
        let reopening = Reopening { id: lineage, kept, at: self.contents.revision };
        self.contents.records.extend([reopening.to_record()]);
        let opened = Revision(self.contents.revision.0 + 1);
        (Ok(Reply::Changed(opened)), opened)
    }

    fn overrule_witnesses(&mut self, generation: u64) -> (Outcome, Revision) {
        if self.phase != Phase::Open {
            return (Err(Error::Unavailable), Revision(0));
        }
        let (kept, at) = (self.generations().kept(), self.next_revision());
        self.contents.records.extend([Reopening { id: generation, kept, at }.to_record()]);
        self.last_changes = [at; Table::COUNT];
        self.forget_witnesses();
        (Ok(Reply::Changed(at)), at)
    }

    fn settle(&mut self, contents: Contents, generation: u64) {
        let kept = contents.revision;
        let latest = self.files().map(|it| it.revision).max().unwrap_or_default();
        let latest = if is_used(&contents) { latest.0 } else { 0 };
        self.contents = Contents { revision: Revision((latest / EPOCH + 1) * EPOCH), ..contents };
        // A member of the release before would choose the same contents, and leave this out.
        if choice::stored(&self.contents) >= Some(choice::FIRST_WITH_WITNESSES) {
            let value = self.generations().followed_by(generation, kept).encode();
            let record =
                Record { value, revision: self.contents.revision, user: None, while_kept: None };
            self.contents.records.insert(Generations::key(), record);
        }
        (self.phase, self.waiting_ticks) = (Phase::Settling, 0);
        self.members.iter_mut().for_each(|it| (it.found, it.saved) = (None, Revision(0)));
    }

    fn files(&self) -> impl Iterator<Item = &Contents> {
        self.members.iter().filter_map(|it| it.found.as_ref()?.contents())
    }

    fn files_like(&self, file: &Contents) -> usize {
        self.files().filter(|it| it.lineage == file.lineage).count()
    }

    fn next_revision(&mut self) -> Revision {
        self.contents.revision.0 += 1;
        self.contents.revision
    }

    fn majority(&self) -> usize {
        self.members.len() / 2 + 1
    }
}

fn generations_of(contents: &Contents) -> Generations {
    Generations::from_record(contents.records.get(&Generations::key()))
}

/// A first generation that died while it was settling has left files that say nothing.
fn is_used(contents: &Contents) -> bool {
    contents.revision.0 > EPOCH
}

fn is_sound(found: &Found) -> bool {
    found.contents().is_none_or(|it| it.revision.0 < super::COUNT_MAX)
}
