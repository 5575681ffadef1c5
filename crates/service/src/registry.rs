//! This node's dealings with the register, in rounds: it reads, and then writes what its copies and its
//! clients' commands call for, each by compare-and-set.
//!
//! A copy or a command is judged only by a reading that began after it came. Whatever has written is
//! judged again in the next round, which also settles a write whose outcome was lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use driftline_node::control::service::{Desired, Key, Purge, Response, Step};
use driftline_node::control::{Asker, Refusal};
use driftline_node::register::{
    self, Error, Expect, Generations, Mark, Operation, Pending, Record, Register, Reopening, Reply,
    Revision, Table, Value,
};

use super::facts::{self, Fact, IDENTITY};
use super::replicas::Replicas;
use super::store::Confirmation;

/// For each user.
const COMMANDS_MAX: usize = 256;
const RETRY: Duration = Duration::from_millis(500);
const TABLES: [Table; 2] = [Table::Services, Table::Purges];

pub(super) struct Registry {
    register: Register,
    round: Round,
    /// Those that the next round is to take.
    commands: Vec<Command>,
    /// What the tables' hints were as the last good round began.
    seen: [Option<Revision>; 2],
    /// After a failure, only news or a client's command begins a round before this.
    resting_until: Instant,
    pub replies: Vec<(Asker, Response)>,
}

enum Round {
    Idle,
    Reading([Pending; 2], Vec<Command>),
    Writing(Vec<(Pending, Author)>),
}

enum Author {
    Copy(Key),
    Command(Command),
    Node,
}

pub(super) struct Command {
    /// Without one it is tried until it succeeds.
    asker: Option<Asker>,
    user: u32,
    order: Order,
    may_have_written: bool,
}

pub(super) enum Order {
    /// One name, or else all of one user's, or else all.
    Read(Option<Key>, Option<u32>),
    Change(Key, Desired),
    /// For the service with this identifier.
    Update(Key, u64, Step),
    /// The caller of the service with this identifier has ended.
    Untie(Key, u64),
    Purge(Purge),
}

/// The register at one reading.
pub(super) struct Reading {
    pub identity: u64,
    pub purges: Vec<Purge>,
    records: BTreeMap<Key, Record>,
    /// The latest is last.
    reopenings: Vec<Reopening>,
    generations: Generations,
}

impl Registry {
    pub fn new(register: Register) -> Self {
        let (commands, seen, replies) = Default::default();
        Self {
            register,
            round: Round::Idle,
            commands,
            seen,
            resting_until: Instant::now(),
            replies,
        }
    }

    pub fn submit(&mut self, asker: Option<Asker>, user: u32, order: Order) -> Result<(), Refusal> {
        if self.commands.iter().filter(|it| it.user == user).count() >= COMMANDS_MAX {
            return Err(Refusal::Overloaded);
        }
        self.commands.push(Command { asker, user, order, may_have_written: false });
        Ok(())
    }

    /// For each turn of the daemon's loop.
    pub fn pump(&mut self, replicas: &mut Replicas) {
        self.round = match std::mem::replace(&mut self.round, Round::Idle) {
            Round::Reading(lists, commands) if lists.iter().all(|it| it.outcome().is_some()) => {
                self.on_read(&lists, commands, replicas)
            }
            Round::Writing(writes) if writes.iter().all(|it| it.0.outcome().is_some()) => {
                writes.into_iter().for_each(|it| self.on_written(it, replicas));
                Round::Idle
            }
            round => round,
        };
        if matches!(self.round, Round::Idle) && self.is_due(replicas) {
            self.seen = TABLES.map(|it| self.register.last_change(it));
            replicas.on_round();
            let list = |it| self.register.call(Operation::List(register::Key::new(it, "")));
            self.round = Round::Reading(TABLES.map(list), std::mem::take(&mut self.commands));
        }
    }

    fn is_due(&self, replicas: &Replicas) -> bool {
        if replicas.is_empty() && self.commands.is_empty() {
            return false;
        }
        let hints = TABLES.map(|it| self.register.last_change(it));
        let has_news = hints != self.seen && !hints.contains(&None);
        let has_work = replicas.awaits_a_round() || !self.commands.is_empty();
        has_news
            || self.commands.iter().any(|it| it.asker.is_some())
            || (has_work && self.resting_until <= Instant::now())
    }

    fn on_read(
        &mut self,
        [services, purges]: &[Pending; 2],
        commands: Vec<Command>,
        replicas: &mut Replicas,
    ) -> Round {
        let reading = match listed(services).and_then(|it| Reading::new(it, listed(purges)?)) {
            Ok(Some(reading)) => reading,
            Ok(None) => {
                self.commands.extend(commands);
                let key = register::Key::new(Table::Services, IDENTITY);
                let identity = getrandom::u64().expect("the node has drawn its own identifier so");
                let value = Value::new(facts::encode(&identity));
                let set = self.register.call(Operation::Set { key, expect: Expect::Absent, value });
                return Round::Writing(vec![(set, Author::Node)]);
            }
            Err(error) => {
                self.rest();
                replicas.on_failure(None, &error);
                commands.into_iter().for_each(|it| self.fail(it, error.clone()));
                return Round::Idle;
            }
        };
        let (mut writes, mut written) = (Vec::new(), BTreeSet::new());
        for (key, fact) in replicas.judge(&reading) {
            writes
                .push((self.register.call(reading.write(&key, &fact)), Author::Copy(key.clone())));
            written.insert(key);
        }
        for command in commands {
            if command.order.key().is_some_and(|it| written.contains(it)) {
                self.commands.push(command);
                continue;
            }
            match command.order.next_write(&reading) {
                Ok(Some(write)) => {
                    written.extend(command.order.key().cloned());
                    writes.push((self.register.call(write), Author::Command(command)));
                }
                Ok(None) => {
                    let answer = Response::Registered(Ok(command.order.answer(&reading)));
                    self.replies.extend(command.asker.map(|it| (it, answer)));
                }
                Err(error) => self.fail(command, error),
            }
        }
        if writes.is_empty() { Round::Idle } else { Round::Writing(writes) }
    }

    fn on_written(&mut self, (write, author): (Pending, Author), replicas: &mut Replicas) {
        match (write.wait().clone(), author) {
            (Ok(Reply::Changed(_)), Author::Command(command)) => {
                let changed = match command.order {
                    Order::Change(key, desired) => vec![(key, desired)],
                    _ => Vec::new(),
                };
                self.replies
                    .extend(command.asker.map(|it| (it, Response::Registered(Ok(changed)))));
            }
            (outcome @ (Ok(_) | Err(Error::Unknown)), Author::Command(mut command)) => {
                command.may_have_written |= outcome.is_err();
                self.commands.push(command);
            }
            (Err(error), Author::Command(command)) => {
                self.rest();
                self.fail(command, error);
            }
            (Ok(_) | Err(Error::Unknown), _) => replicas.ask_for_a_round(),
            (Err(error), Author::Copy(key)) => {
                self.rest();
                replicas.on_failure(Some(&key), &error);
                self.fail_waiting(Some(&key), &error);
            }
            (Err(error), Author::Node) => {
                self.rest();
                replicas.on_failure(None, &error);
                self.fail_waiting(None, &error);
            }
        }
    }

    /// They have been waiting for a write that the register refuses.
    fn fail_waiting(&mut self, key: Option<&Key>, error: &Error) {
        let hit = self.commands.extract_if(.., |it| key.is_none() || it.order.key() == key);
        Vec::from_iter(hit).into_iter().for_each(|it| self.fail(it, error.clone()));
    }

    fn fail(&mut self, command: Command, error: Error) {
        let error = if command.may_have_written { Error::Unknown } else { error };
        match command.asker {
            Some(asker) => self.replies.push((asker, Response::Registered(Err(error)))),
            None => {
                self.rest();
                self.commands.push(command);
            }
        }
    }

    fn rest(&mut self) {
        self.resting_until = Instant::now() + RETRY;
    }
}

impl Order {
    fn key(&self) -> Option<&Key> {
        match self {
            Self::Read(key, _) => key.as_ref(),
            Self::Change(key, _) | Self::Update(key, ..) | Self::Untie(key, _) => Some(key),
            Self::Purge(_) => None,
        }
    }

    /// None if the register says all that it should.
    fn next_write(&self, reading: &Reading) -> Result<Option<Operation>, Error> {
        if let Self::Purge(Purge { node, nonce }) = self {
            // A copy that has outlasted the latest has outlasted all before.
            let key = register::Key::new(Table::Purges, node.to_ascii_lowercase());
            let value = Value::new(facts::encode(nonce));
            return Ok(Some(Operation::Set { key, expect: Expect::Any, value }));
        }
        let Some(key) = self.key() else { return Ok(None) };
        let Some(before) = reading.fact(key)? else { return Ok(None) };
        let mut fact = before.clone();
        match self {
            Self::Change(_, desired) => fact.change(*desired),
            Self::Untie(_, id) => {
                fact.change(Desired { id: *id, ..fact.desired.removed() });
                fact.callers.retain(|it| it != id);
            }
            Self::Update(_, id, step) if fact.is_live(*id) => {
                fact.desired.editions = fact.desired.editions.after(*step);
            }
            Self::Read(..) | Self::Update(..) | Self::Purge(_) => {}
        }
        Ok((fact != before).then(|| reading.write(key, &fact)))
    }

    fn answer(&self, reading: &Reading) -> Vec<(Key, Desired)> {
        let is_wanted = |key: &&Key| match self {
            Self::Read(None, user) => user.is_none_or(|it| it == key.owner),
            order => order.key() == Some(key),
        };
        let desired = |key: &Key| Some((key.clone(), reading.fact(key).ok()??.desired));
        let all = reading.records.keys().filter(is_wanted).filter_map(desired);
        all.filter(|it| !it.1.is_removed).collect()
    }
}

impl Reading {
    /// None if the register has yet to be given an identity.
    fn new(
        services: &[(String, Record)],
        purges: &[(String, Record)],
    ) -> Result<Option<Self>, Error> {
        let Some((_, identity)) = services.iter().find(|it| it.0 == IDENTITY) else {
            return Ok(None);
        };
        let purge =
            |(node, it): &(String, _)| Ok(Purge { node: node.clone(), nonce: understand(it)? });
        let record = |(name, it): &(String, Record)| Some((facts::key_of(name)?, it.clone()));
        let reopenings = services.iter().filter_map(|(name, it)| Reopening::from_record(name, it));
        let mut reopenings = Vec::from_iter(reopenings);
        reopenings.sort_by_key(|it| it.at);
        let generations = services.iter().find(|it| it.0 == Generations::NAME);
        Ok(Some(Self {
            reopenings,
            generations: Generations::from_record(generations.map(|it| &it.1)),
            identity: understand(identity)?,
            purges: purges.iter().map(purge).collect::<Result<_, _>>()?,
            records: services.iter().filter_map(record).collect(),
        }))
    }

    pub fn fact(&self, key: &Key) -> Result<Option<Fact>, Error> {
        let Some(record) = self.records.get(key) else { return Ok(None) };
        let mut fact = Fact::decode(record).ok_or_else(too_new)?;
        // Like an imported one, it may have foreign copies.
        if self.reopenings.last().is_some_and(|it| record.revision < it.at) {
            fact.imported = Some(fact.desired.id);
        }
        Ok(Some(fact))
    }

    pub fn has(&self, mark: Mark) -> bool {
        self.generations.has(mark)
    }

    /// For a copy that this reading confirms.
    pub fn confirm(&self, key: &Key, earlier: Option<Confirmation>) -> Option<Confirmation> {
        let (reopening, revision) =
            (self.reopenings.last().map(|it| it.id), self.records.get(key)?.revision);
        let mark = earlier.and_then(|it| it.mark).filter(|&it| self.has(it));
        let mark =
            mark.or(self.generations.current().map(|generation| Mark { generation, revision }));
        let revision =
            earlier.filter(|it| it.reopening == reopening).map_or(revision, |it| it.revision);
        Some(Confirmation { reopening, revision, mark })
    }

    /// Whether the register has gone on from before that confirmation, or from another history.
    pub fn has_undone(&self, Confirmation { reopening, revision, mark }: Confirmation) -> bool {
        if mark.is_some_and(|it| !self.has(it)) {
            return true;
        }
        let mut ids = [None].into_iter().chain(self.reopenings.iter().map(|it| Some(it.id)));
        let next = ids.position(|it| it == reopening);
        next.is_none_or(|it| self.reopenings.get(it).is_some_and(|it| it.kept < revision))
    }

    fn write(&self, key: &Key, fact: &Fact) -> Operation {
        let expect = Expect::from(self.records.get(key));
        // No user can add to what is imported, and no command frees it.
        let user = (fact.imported.is_none() || !fact.desired.is_removed).then_some(key.owner);
        let key = register::Key::new(Table::Services, facts::name_of(key));
        match fact.is_needless() {
            true => Operation::Remove { key, expect },
            false => Operation::Set { key, expect, value: Value::new(fact.encode()).of_user(user) },
        }
    }
}

fn listed(list: &Pending) -> Result<&[(String, Record)], Error> {
    match list.wait() {
        Ok(Reply::Listed(records)) => Ok(records),
        Ok(_) => Err(Error::Unavailable),
        Err(error) => Err(error.clone()),
    }
}

fn understand<T: serde::de::DeserializeOwned>(record: &Record) -> Result<T, Error> {
    facts::decode(record).ok_or_else(too_new)
}

fn too_new() -> Error {
    let why = "it has a record of services that this release cannot read; upgrade this node";
    Error::Closed(why.to_owned())
}
