//! The register against a sequential map, on members whose disks lag, are wiped, and go back in time.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;

use super::*;
use crate::register::Expect;

const SEEDS: u64 = 3000;
const STEPS: usize = 600;

struct World {
    store: Store,
    generation: u64,
    seats: Vec<Seat>,
}

#[derive(Clone)]
struct Seat {
    is_up: bool,
    file: Found,
    earlier_files: Vec<Found>,
    /// Its disk was replaced, and it has saved nothing since.
    is_behind: bool,
    writing: Option<Contents>,
    unreported: Option<Revision>,
}

impl World {
    fn new(count: usize) -> Self {
        let (file, earlier_files) = (Found::Nothing, vec![Found::Nothing, Found::Damaged]);
        let (is_behind, writing, unreported) = Default::default();
        let seat = Seat { is_up: true, file, earlier_files, is_behind, writing, unreported };
        Self { store: Self::store(count), generation: 1, seats: vec![seat; count] }
    }

    fn store(count: usize) -> Store {
        Store::new(&Vec::from_iter((0..count).map(|it| ([127, 0, 0, 1], it as u16).into())))
    }

    fn restart(&mut self) {
        (self.store, self.generation) = (Self::store(self.seats.len()), self.generation + 1);
        self.seats.iter_mut().for_each(|it| (it.writing, it.unreported) = (None, None));
    }

    /// One step of what `Disk::serve` does.
    fn work(&mut self, at: usize) {
        let Self { store, seats, generation } = self;
        let seat = &mut seats[at];
        match (seat.writing.take(), seat.unreported.take(), store.contents()) {
            _ if !seat.is_up => {}
            (Some(contents), ..) => {
                (seat.unreported, seat.is_behind) = (Some(contents.revision), false);
                let old = std::mem::replace(&mut seat.file, Found::Contents(contents.into()));
                seat.earlier_files.push(old);
            }
            (_, Some(revision), _) => store.on_saved(at, Ok(revision)),
            (.., None) => store.on_found(at, seat.file.clone(), *generation),
            (.., contents) => seat.writing = contents.cloned(),
        }
    }

    fn settle(&mut self) {
        (0..12 * self.seats.len()).for_each(|it| self.work(it % self.seats.len()));
        (0..PATIENCE_TICKS).for_each(|_| self.store.on_tick());
    }

    fn replace_disk(&mut self, at: usize, file: Found) {
        let seat = &mut self.seats[at];
        (seat.file, seat.is_behind, seat.writing, seat.unreported) = (file, true, None, None);
    }

    /// Whether most disks would still be sound ones of the same register.
    fn can_spare(&self, at: usize) -> bool {
        let others = self.seats.iter().enumerate().filter(|it| it.0 != at && !it.1.is_behind);
        let used = others.filter(|it| it.1.file.contents().is_some_and(is_used));
        used.count() >= self.store.majority()
            && self.seats.iter().all(|it| it.is_behind || it.file.contents().is_some_and(is_used))
    }

    fn call(&mut self, operation: Operation) -> Outcome {
        self.settle();
        let (outcome, awaited) = self.store.operate(operation, self.generation);
        self.settle();
        if awaited <= self.store.durable() { outcome } else { Err(Error::Unknown) }
    }

    fn set(&mut self, name: &str, value: Value) -> Outcome {
        self.call(Operation::Set { key: key(name), expect: Expect::Any, value })
    }

    fn has(&mut self, name: &str) -> Result<bool, Error> {
        self.call(Operation::Get(key(name))).map(|it| it != Reply::Found(None))
    }
}

fn key(name: &str) -> Key {
    Key::new(Table::Services, name)
}

type Map = BTreeMap<String, Vec<u8>>;

/// A caller, with every state that one sequential map could be in after what it has been told.
struct Caller {
    maps: BTreeSet<Map>,
    last_read: BTreeMap<String, Record>,
    last_revision: Revision,
    confirmed: usize,
}

impl Caller {
    fn choose(&self, rng: &mut Rng, step: usize) -> Operation {
        let name = ["a", "b", "c"][rng.usize(..3)];
        let (key, expect) = (key(name), self.last_read.get(name).into());
        match rng.u8(..5) {
            0 | 1 => Operation::List(self::key("")),
            2 => Operation::Remove { key, expect },
            _ => Operation::Set { key, expect, value: Value::new(step.to_le_bytes().into()) },
        }
    }

    /// No two values are equal, so to expect a revision is to expect the value that was read with it.
    fn hear(&mut self, operation: Operation, outcome: Outcome) {
        let name = operation.key().unwrap().name.clone();
        let is_met = |map: &Map| map.get(&name) == self.last_read.get(&name).map(|it| &it.value);
        let changed = Vec::from_iter(self.maps.iter().filter(|it| is_met(it)).map(|map| {
            let mut map = map.clone();
            match &operation {
                Operation::Set { value, .. } => map.insert(name.clone(), value.bytes.clone()),
                _ => map.remove(&name),
            };
            map
        }));
        match outcome {
            Err(Error::Unknown) if !operation.is_a_read() => self.maps.extend(changed),
            Err(_) => {}
            Ok(Reply::Changed(revision)) => {
                assert!(std::mem::replace(&mut self.last_revision, revision) < revision);
                (self.maps, self.confirmed) = (changed.into_iter().collect(), self.confirmed + 1);
            }
            Ok(Reply::Conflict(record)) => self
                .maps
                .retain(|it| !is_met(it) && it.get(&name) == record.as_ref().map(|it| &it.value)),
            Ok(Reply::Listed(records)) => {
                let map =
                    Map::from_iter(records.iter().map(|it| (it.0.clone(), it.1.value.clone())));
                self.maps.retain(|it| *it == map);
                self.last_read = records.into_iter().collect();
            }
            Ok(reply) => panic!("{reply:?}"),
        }
    }
}

/// Returns how many changes were confirmed.
fn run(seed: u64) -> usize {
    let mut rng = Rng::with_seed(seed);
    let count = [1, 3, 3, 5][rng.usize(..4)];
    let (mut world, mut open) = (World::new(count), None);
    let (last_read, last_revision, confirmed) = Default::default();
    let mut caller = Caller { maps: [Map::new()].into(), last_read, last_revision, confirmed };
    let (calm, patience, slow) = (rng.usize(8..60), rng.usize(2..30), rng.usize(..count));
    for step in 0..STEPS {
        let at = rng.usize(..count);
        match rng.usize(..calm) {
            0 => {
                world.restart();
                open.take().into_iter().for_each(|(it, _)| caller.hear(it, Err(Error::Unknown)));
            }
            1 => world.seats[at].is_up = false,
            2 | 3 => world.seats.iter_mut().for_each(|it| it.is_up = true),
            4 | 5 if world.can_spare(at) => {
                let earlier = &world.seats[at].earlier_files;
                let (any, recent) = (rng.usize(..earlier.len()), earlier.len() - rng.usize(1..=2));
                world.replace_disk(at, earlier[if rng.bool() { any } else { recent }].clone());
            }
            _ if at == slow && rng.bool() => {}
            _ => (0..rng.u8(1..4)).for_each(|_| world.work(at)),
        }
        let (operation, (outcome, awaited)) = open.take().unwrap_or_else(|| {
            let operation = caller.choose(&mut rng, step);
            (operation.clone(), world.store.operate(operation, world.generation))
        });
        match awaited <= world.store.durable() {
            true => caller.hear(operation, outcome),
            // Its patience can end first, so that unconfirmed changes pile up.
            false if rng.usize(..patience) == 0 => caller.hear(operation, Err(Error::Unknown)),
            false => open = Some((operation, (outcome, awaited))),
        }
        assert!(!caller.maps.is_empty(), "seed {seed}, step {step}: no sequential map does that");
    }
    world.seats.iter_mut().for_each(|it| it.is_up = true);
    assert!(world.has("a").is_ok(), "seed {seed}: it stays closed with every member back");
    caller.confirmed
}

#[test]
fn results_fit_one_sequential_map_through_restarts_wipes_and_old_disks() {
    assert!((0..SEEDS).map(run).sum::<usize>() > 10 * SEEDS as usize, "too little was confirmed");
}

/// Only the first two members have the key `late`.
fn with_a_lagging_member() -> World {
    let mut world = World::new(3);
    world.set("early", Value::new(vec![])).unwrap();
    world.seats[2].is_up = false;
    world.set("late", Value::new(vec![])).unwrap();
    world.seats[2].is_up = true;
    world
}

/// Only the last member saves the key `ghost`, many times over, and perhaps a new generation's choice of it.
/// Its disk is then lost for a generation, and found again. Random runs seldom get this far.
#[test]
fn results_fit_though_a_disk_comes_back_with_what_was_never_confirmed() {
    for has_died_settling in [false, true] {
        let mut world = World::new(3);
        world.settle();
        for _ in 0..10 {
            let (key, value) = (key("ghost"), Value::new(vec![]));
            world.store.operate(Operation::Set { key, expect: Expect::Any, value }, 0).0.unwrap();
        }
        (0..6).for_each(|_| world.work(2));
        if has_died_settling {
            world.restart();
            [0, 1, 2, 2, 2].into_iter().for_each(|at| world.work(at));
        }
        let lost = world.seats[2].file.clone();
        assert!(lost.contents().unwrap().records.contains_key(&key("ghost")));
        for file in [Found::Nothing, lost] {
            world.replace_disk(2, file);
            world.restart();
            assert_eq!(world.has("ghost"), Ok(false));
        }
    }
}

#[test]
fn it_stays_closed_without_a_member_and_says_which() {
    let mut world = with_a_lagging_member();
    world.replace_disk(0, Found::Nothing);
    world.seats[1].is_up = false;
    world.restart();
    assert!(matches!(world.has("late"), Err(Error::Closed(why)) if why.contains("127.0.0.1:1,")));
    world.seats[1].is_up = true;
    assert_eq!(world.has("late"), Ok(true));
}

#[test]
fn it_stays_closed_if_most_files_are_lost_or_its_only_one_is_damaged() {
    let mut world = with_a_lagging_member();
    (0..2).for_each(|at| world.replace_disk(at, Found::Nothing));
    let mut single = World::new(1);
    single.set("early", Value::new(vec![])).unwrap();
    single.replace_disk(0, Found::Damaged);
    for (mut world, has_early) in [(world, true), (single, false)] {
        world.restart();
        assert!(matches!(world.has("early"), Err(Error::Closed(_))));
        assert!(matches!(world.call(Operation::Reopen), Ok(Reply::Changed(_))));
        assert_eq!(world.has("early"), Ok(has_early));
        assert_eq!(world.call(Operation::Reopen), Ok(Reply::Conflict(None)));
    }
}

/// The absent member's file has a later revision than any that the others reach without it.
#[test]
fn a_file_that_an_administrator_went_on_without_undoes_nothing() {
    let mut world = World::new(3);
    for _ in 0..5 {
        world.restart();
        world.set("old", Value::new(vec![])).unwrap();
    }
    (0..2).for_each(|at| world.replace_disk(at, Found::Nothing));
    world.seats[2].is_up = false;
    world.restart();
    world.call(Operation::Reopen).unwrap();
    world.set("new", Value::new(vec![])).unwrap();
    world.seats[2].is_up = true;
    world.restart();
    assert!(matches!(world.has("old"), Err(Error::Closed(_))));
    world.call(Operation::Reopen).unwrap();
    assert_eq!([world.has("old"), world.has("new")], [Ok(false), Ok(true)]);
}

#[test]
fn disks_that_cannot_save_refuse_changes_and_not_reads() {
    let mut world = World::new(3);
    world.set("early", Value::new(vec![])).unwrap();
    for at in 0..2 {
        world.seats[at].is_up = false;
        world.store.on_saved(at, Err("no space".into()));
    }
    world
        .store
        .set_nodes(|| [("n1".into(), (driftline_core::NodeId(1), ([0; 4], 1).into()))].into());
    let refused = world.set("late", Value::new(vec![]));
    assert!(matches!(refused, Err(Error::Closed(why)) if why.contains("no space")));
    assert_eq!([world.has("early"), world.has("late")], [Ok(true), Ok(false)]);
}

#[test]
fn users_leave_room_for_each_other_and_for_administrators() {
    let mut world = World::new(1);
    world.settle();
    let mut fill = |user: Option<u32>| {
        let mut fits = |number| {
            let (key, value) = (key(&format!("{user:?}/{number}")), Value::new(vec![0; 8000]));
            let set = Operation::Set { key, expect: Expect::Absent, value: value.of_user(user) };
            world.store.operate(set, 0).0.is_ok()
        };
        (0..).take_while(|&it| fits(it)).count()
    };
    let counts = Vec::from_iter((0..20).map(|user| fill(Some(user))));
    assert_eq!((counts[0], counts[11], counts[19]), (32, 32, 0));
    assert!(fill(None) >= 128);
    assert!(world.store.contents.encode().len() <= BYTES_MAX);
}

#[test]
fn a_second_reopening_goes_on_from_the_first_though_more_files_are_from_before_that() {
    let mut world = World::new(5);
    world.settle();
    world.store.keep(Key::new(Table::Cluster, "protocol"), &[choice::FIRST_WITH_WITNESSES]);
    world.store.enter(world.generation);
    world.settle();
    for (off, name) in [([3, 4], "between"), ([0, 1], "after")] {
        (0..5).for_each(|at| world.seats[at].is_up = !off.contains(&at));
        world.restart();
        world.call(Operation::Reopen).unwrap();
        world.set(name, Value::new(Vec::new())).unwrap();
    }
    assert_eq!(world.has("between"), Ok(true));
}
