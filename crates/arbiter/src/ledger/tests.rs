//! What takes too long, or too exact an order, to show on a running arbiter.

use std::net::{IpAddr, Ipv4Addr};

use driftline_core::{Binding, Id, InboxId, Question};

use super::roster::CHANGES_KEPT;
use super::verdicts::ERAS_KEPT;
use super::*;
use crate::register::{Expect, Key, Table, Value};

const ID: Id = Id { birth: NodeId(1), serial: 1 };
const MEMBER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const FIFO: Binding = Binding::Fifo(InboxId(ID));

fn first() -> Ledger {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    ledger.apply(vec![Command::NewCluster, Command::Found { seat: 0, found: Found::Nothing }]);
    ledger
}

fn register(ledger: &mut Ledger, node: u64, serial: u64, returning: bool) {
    register_with(ledger, node, serial, returning, None);
}

fn register_with(
    ledger: &mut Ledger,
    node: u64,
    serial: u64,
    returning: bool,
    memory: Option<Memory>,
) -> ToNode {
    let (id, address) = (NodeId(node), ([127, 0, 0, 1], 1).into());
    let entry = Entry {
        id,
        name: id.to_string(),
        zone: String::new(),
        address,
        sign_key: [0; 32],
        give_up: Default::default(),
        certificate: Default::default(),
        duty: Default::default(),
    };
    ledger.obey(Command::Register {
        entry,
        serial: Serial(serial),
        returning,
        offer: Offer {
            preferred: driftline_codec::Version::newest().number(),
            ..Offer::ours(returning)
        }
        .at_this_member(),
        memory,
    })
}

fn pass(ledger: &mut Ledger, ticks: u64) {
    for _ in 0..ticks {
        ledger.obey(Command::Tick(ledger.tick()));
    }
}

fn ask(ledger: &mut Ledger, node: u64, serial: u64, query: Query) -> Answer {
    ledger.answer(NodeId(node), Serial(serial), query)
}

fn keep() -> Query {
    Query::Keep { name: "jobs".to_owned(), binding: FIFO, had_it: false }
}

fn reclaim() -> Query {
    Query::Keep { name: "jobs".to_owned(), binding: FIFO, had_it: true }
}

fn release(has_ended: bool) -> Query {
    Query::Release { name: "jobs".to_owned(), binding: FIFO, has_ended }
}

fn resolve() -> Query {
    Query::Resolve { name: "jobs".to_owned() }
}

#[test]
fn a_verdict_stands_until_its_question_is_refused() {
    let mut ledger = first();
    let propose = Query::Propose(Question { era: ledger.era(), subject: ID });
    assert_eq!(ask(&mut ledger, 1, 0, propose.clone()), Answer::Verdict(NodeId(1)));
    for _ in 0..ERAS_KEPT as u64 * ERA_TICKS {
        assert_eq!(ask(&mut ledger, 2, 0, propose.clone()), Answer::Verdict(NodeId(1)));
        pass(&mut ledger, 1);
    }
    assert_eq!(ask(&mut ledger, 2, 0, propose), Answer::Refused);
    assert_eq!(ledger.survey().verdicts, 0);
}

#[test]
fn a_tick_that_every_member_ends_passes_once() {
    let mut ledger = first();
    ledger.apply(vec![Command::Tick(0); 3]);
    assert_eq!(ledger.tick(), 1);
}

#[test]
fn a_keep_from_an_abandoned_connection_does_not_undo_a_release() {
    let mut ledger = first();
    register(&mut ledger, 1, 1, false);
    register(&mut ledger, 1, 3, true);
    ask(&mut ledger, 1, 4, keep());
    ask(&mut ledger, 1, 5, release(false));
    ask(&mut ledger, 1, 2, keep());
    assert_eq!(ask(&mut ledger, 1, 6, resolve()), Answer::Unbound);
}

#[test]
fn a_silent_keeper_has_its_name_for_a_whole_lease() {
    let mut ledger = first();
    register(&mut ledger, 1, 1, false);
    let bound = ask(&mut ledger, 1, 2, keep());
    pass(&mut ledger, LEASE_TICKS);
    assert_eq!(ask(&mut ledger, 2, 1, resolve()), bound);
    pass(&mut ledger, 1);
    assert_eq!(ask(&mut ledger, 2, 2, resolve()), Answer::Unbound);
}

#[test]
fn a_record_lasts_while_any_node_may_keep_its_name() {
    let key = Key::new(Table::Terms, "job");
    let save = |ledger: &mut Ledger| {
        let revision = ledger.store.contents().unwrap().revision;
        ledger.apply(vec![Command::Saved { seat: 0, result: Ok(revision) }]);
    };
    let is_gone = |ledger: &Ledger| !ledger.store.contents().unwrap().records.contains_key(&key);
    let mut ledger = first();
    register(&mut ledger, 1, 1, false);
    save(&mut ledger);
    ask(&mut ledger, 1, 2, keep());
    let value = Value { while_kept: Some("jobs".to_owned()), ..Value::new(Vec::new()) };
    let operation = Operation::Set { key: key.clone(), expect: Expect::Absent, value };
    ledger.obey(Command::Operate { node: NodeId(1), serial: Serial(3), operation });

    let mut released = ledger.clone();
    ask(&mut released, 1, 4, release(false));
    pass(&mut released, 1);
    assert!(is_gone(&released));

    let mut restarted = Ledger::new(8, &[MEMBER]);
    let found = Found::Contents(ledger.store.contents().unwrap().clone().into());
    restarted.apply(vec![Command::Found { seat: 0, found }]);
    save(&mut restarted);
    for mut ledger in [ledger, restarted] {
        pass(&mut ledger, 100 * LEASE_TICKS);
        assert!(!is_gone(&ledger));
        let mut declared = ledger.clone();
        declared.obey(Command::DeclareDead(NodeId(1)));
        pass(&mut declared, 1);
        assert!(is_gone(&declared));

        // It is cut off again before it has kept anything.
        register(&mut ledger, 1, 5, true);
        pass(&mut ledger, 2 * LEASE_TICKS);
        assert!(!is_gone(&ledger));
        register(&mut ledger, 1, 6, true);
        for _ in 0..=LEASE_TICKS {
            assert!(!is_gone(&ledger));
            ledger.obey(Command::Renew(NodeId(1)));
            pass(&mut ledger, 1);
        }
        assert!(is_gone(&ledger));
    }
}

#[test]
fn a_newcomer_waits_for_a_returning_node_or_for_a_lease() {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    pass(&mut ledger, LEASE_TICKS - 1);
    register(&mut ledger, 1, 1, false);
    assert_eq!(ledger.node_count(), 0);

    let mut alone = ledger.clone();
    pass(&mut alone, 1);
    register(&mut alone, 1, 2, false);
    assert!(matches!(ask(&mut alone, 1, 3, keep()), Answer::Bound { .. }));

    register(&mut ledger, 2, 1, true);
    register(&mut ledger, 1, 2, false);
    assert_eq!(ledger.node_count(), 2);
    pass(&mut ledger, RECLAIM_TICKS - 1);
    assert_eq!(ask(&mut ledger, 1, 3, keep()), Answer::Unavailable);
}

#[test]
fn a_restarted_member_lets_newcomers_in_and_holds_names_for_a_lease() {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    ledger.obey(Command::Restarted);
    register(&mut ledger, 1, 1, false);
    assert_eq!(ledger.node_count(), 1);
    pass(&mut ledger, LEASE_TICKS - 1);
    assert_eq!(ask(&mut ledger, 1, 2, resolve()), Answer::Unavailable);
    pass(&mut ledger, 1);
    assert_eq!(ask(&mut ledger, 1, 3, resolve()), Answer::Unbound);
}

#[test]
fn a_keeper_that_returns_within_its_lease_finds_its_name_free() {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    register(&mut ledger, 1, 1, true);
    pass(&mut ledger, LEASE_TICKS - 1);
    assert_eq!(ask(&mut ledger, 1, 2, keep()), Answer::Unavailable, "the name was given away");
    register(&mut ledger, 2, 1, true);
    assert_eq!(
        ask(&mut ledger, 2, 2, reclaim()),
        Answer::Bound { binding: FIFO, keeper: NodeId(2) }
    );
}

#[test]
fn a_node_outside_the_roster_keeps_nothing() {
    let mut ledger = first();
    assert_eq!(ask(&mut ledger, 1, 1, keep()), Answer::Unavailable);
    assert_eq!(ledger.survey().names, 0);
}

#[test]
fn a_new_generation_holds_names_for_their_keepers_a_while() {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    register(&mut ledger, 1, 1, true);
    assert_eq!(ask(&mut ledger, 1, 2, resolve()), Answer::Unavailable);
    assert_eq!(ask(&mut ledger, 1, 3, keep()), Answer::Unavailable);

    let mut later = ledger.clone();
    pass(&mut later, LEASE_TICKS);
    assert_eq!(ask(&mut later, 1, 4, resolve()), Answer::Unbound);

    let bound = Answer::Bound { binding: FIFO, keeper: NodeId(1) };
    assert_eq!(ask(&mut ledger, 1, 4, reclaim()), bound);
    assert_eq!(ask(&mut ledger, 1, 5, resolve()), bound);
}

#[test]
fn a_node_that_missed_too_much_gets_the_whole_roster() {
    let mut ledger = first();
    let seen = Some(ledger.version());
    (0..CHANGES_KEPT as u64).for_each(|node| register(&mut ledger, node, 1, false));
    assert!(matches!(ledger.update_since(seen), Update::Changes(all) if all.len() == CHANGES_KEPT));
    register(&mut ledger, u64::MAX, 1, false);
    assert!(matches!(ledger.update_since(seen), Update::Whole(all) if all.len() > CHANGES_KEPT));
}

#[test]
fn a_node_is_missing_from_the_end_of_its_lease_until_it_is_back_replaced_or_dead() {
    let mut ledger = first();
    register(&mut ledger, 1, 1, false);
    register(&mut ledger, 2, 1, false);
    ledger.obey(Command::Leave(NodeId(2)));
    pass(&mut ledger, 100 * LEASE_TICKS);
    assert_eq!(ledger.missing(), [(NodeId(1), NodeId(1).to_string())]);
    let [mut back, mut replaced, mut dead] = [(); 3].map(|()| ledger.clone());
    register(&mut back, 1, 2, true);
    register(&mut replaced, 3, 1, false);
    dead.obey(Command::DeclareDead(NodeId(1)));
    assert!([back, replaced, dead].iter().all(|it| it.missing().is_empty()));
}

#[test]
fn free_names_are_held_until_each_node_of_the_last_generation_has_claimed_its_own() {
    let mut ledger = Ledger::new(7, &[MEMBER]);
    let ToNode::Standing(entered) = register_with(&mut ledger, 1, 1, true, Some(Memory::default()))
    else {
        panic!()
    };
    for _ in 0..10 * LEASE_TICKS {
        ledger.obey(Command::Renew(NodeId(1)));
        pass(&mut ledger, 1);
        assert_eq!(ask(&mut ledger, 1, 2, resolve()), Answer::Unavailable);
    }
    let mut dead = ledger.clone();
    pass(&mut dead, LEASE_TICKS);
    assert_eq!(ask(&mut dead, 2, 1, resolve()), Answer::Unbound);

    register_with(&mut ledger, 1, 3, true, Some(Memory { reclaimed: entered, register: None }));
    // Its names have been free already.
    register_with(&mut ledger, 2, 1, true, Some(Memory::default()));
    assert_eq!(ask(&mut ledger, 1, 4, resolve()), Answer::Unbound);
}

/// Returns what its disk then has.
fn save(ledger: &mut Ledger) -> Found {
    for _ in 0..4 {
        let revision = ledger.store.contents().unwrap().revision;
        ledger.apply(vec![Command::Saved { seat: 0, result: Ok(revision) }]);
    }
    Found::Contents(ledger.store.contents().unwrap().clone().into())
}

/// A generation on this file, to which a node comes back before the file is read, or after.
fn follow(generation: u64, found: &Found, seen: Option<Mark>, is_node_first: bool) -> Ledger {
    let mut ledger = Ledger::new(generation, &[MEMBER]);
    for is_nodes_turn in [is_node_first, !is_node_first] {
        if is_nodes_turn {
            register_with(
                &mut ledger,
                1,
                1,
                true,
                Some(Memory { register: seen, reclaimed: None }),
            );
        } else {
            ledger.apply(vec![Command::Found { seat: 0, found: found.clone() }]);
        }
    }
    save(&mut ledger);
    ledger
}

fn operate(ledger: &mut Ledger, operation: Operation) -> register::Outcome {
    ledger.store.operate(operation, ledger.generation).0
}

#[test]
fn a_node_that_has_seen_a_later_register_closes_this_one_until_it_is_reopened() {
    let cordon = || Key::new(Table::Cordons, "n1");
    let mut ledger = follow(7, &Found::Nothing, None, true);
    let (backup, early) = (save(&mut ledger), ledger.mark());
    let set = Operation::Set { key: cordon(), expect: Expect::Any, value: Value::new(Vec::new()) };
    operate(&mut ledger, set).unwrap();
    let (latest, late) = (save(&mut ledger), ledger.mark());
    // It has the same revisions as a generation that goes on from the backup.
    let later = follow(8, &latest, late, true).mark();
    assert!([early, late, later].iter().all(Option::is_some));

    for is_node_first in [true, false] {
        for (found, seen) in [(&backup, early), (&latest, early), (&latest, late)] {
            assert_eq!(follow(9, found, seen, is_node_first).store.refusal(), None);
        }
        for (found, seen) in [(&backup, late), (&backup, later), (&Found::Nothing, early)] {
            let mut ledger = follow(9, found, seen, is_node_first);
            let read = operate(&mut ledger, Operation::Get(cordon()));
            assert!(matches!(read, Err(register::Error::Closed(_))) && ledger.mark().is_none());
            assert!(follow(10, &save(&mut ledger), seen, true).store.refusal().is_some());

            operate(&mut ledger, Operation::Reopen).unwrap();
            register_with(
                &mut ledger,
                1,
                2,
                true,
                Some(Memory { register: seen, reclaimed: None }),
            );
            let file = save(&mut ledger);
            assert!(operate(&mut ledger, Operation::Get(cordon())).is_ok());
            assert_eq!(follow(10, &file, ledger.mark(), true).store.refusal(), None);
        }
    }
}

#[test]
fn so_does_it_close_a_backup_from_before_protocol_51() {
    let mut ledger = follow(7, &Found::Nothing, None, true);
    let Found::Contents(mut backup) = save(&mut ledger) else { panic!() };
    backup.records.remove(&register::Generations::key());
    backup.records.get_mut(&Key::new(Table::Cluster, "protocol")).unwrap().value = vec![50];
    let (backup, seen) = (Found::Contents(backup), ledger.mark());
    let mut unwitnessed = follow(8, &backup, None, true);
    assert_eq!((unwitnessed.store.refusal(), unwitnessed.protocol()), (None, Some(50)));
    register_with(&mut unwitnessed, 2, 1, true, Some(Memory { register: seen, reclaimed: None }));

    for mut restored in
        [follow(8, &backup, seen, true), follow(8, &backup, seen, false), unwitnessed]
    {
        let file = save(&mut restored);
        assert!(restored.store.refusal().is_some(), "it has opened");
        assert!(follow(9, &file, seen, true).store.refusal().is_some());
        operate(&mut restored, Operation::Reopen).unwrap();
        save(&mut restored);
        assert_eq!((restored.store.refusal(), restored.protocol()), (None, Some(51)));
    }
}

/// Node 1 has a `give-up` of 30 s, and keeps a name.
fn patient() -> Ledger {
    let mut ledger = first();
    register(&mut ledger, 1, 1, false);
    let entry = Entry { give_up: 30 * TICK, ..ledger.roster.entries().next().unwrap().clone() };
    ledger.roster.remove(entry.id);
    ledger.roster.insert(entry, driftline_codec::Version::newest().number());
    ask(&mut ledger, 1, 2, keep());
    assert!(is_kept(&ledger));
    ledger
}

fn is_kept(ledger: &Ledger) -> bool {
    ledger.names.resolve("jobs") != Answer::Unbound
}

#[test]
fn a_node_keeps_its_names_for_as_long_as_its_streams() {
    let mut ledger = patient();
    pass(&mut ledger, LEASE_TICKS + 26);
    assert!(is_kept(&ledger) && ledger.node_count() == 0, "its name is free");

    let mut back = ledger.clone();
    register(&mut back, 1, 3, true);
    pass(&mut back, 2);
    assert!(is_kept(&back));
    ask(&mut back, 1, 4, release(false));
    assert!(!is_kept(&back));

    pass(&mut ledger, 1);
    assert!(!is_kept(&ledger));
}

/// Expected to fail: a new generation holds the free names for one lease, whatever the `give-up`.
#[test]
#[should_panic(expected = "its name is free")]
fn so_it_does_though_the_arbiter_restarts() {
    let mut ledger = Ledger::new(8, &[MEMBER]);
    ledger.apply(vec![Command::Restarted, Command::Found { seat: 0, found: save(&mut patient()) }]);
    pass(&mut ledger, 2 * LEASE_TICKS);
    assert_ne!(ask(&mut ledger, 2, 1, resolve()), Answer::Unbound, "its name is free");
}

#[test]
fn but_not_once_it_is_known_to_be_dead() {
    let ended =
        || Command::Ended(New::if_known_to(driftline_codec::Version::newest()).unwrap(), NodeId(1));
    let mut ledger = patient();
    let mut early = ledger.clone();
    early.obey(ended());
    pass(&mut early, LEASE_TICKS + 1);
    pass(&mut ledger, LEASE_TICKS + 1);
    let [mut late, mut declared, mut replaced] = [(); 3].map(|()| ledger.clone());
    late.obey(ended());
    declared.obey(Command::DeclareDead(NodeId(1)));
    register(&mut replaced, 2, 1, false);
    assert_eq!(
        [ledger, early, late, declared, replaced].map(|it| is_kept(&it)),
        [true, false, false, false, false]
    );
}

#[test]
fn a_name_leads_to_such_a_node_only_if_no_other_keeps_it() {
    let mut ledger = patient();
    register(&mut ledger, 2, 1, false);
    ask(&mut ledger, 2, 2, keep());
    ask(&mut ledger, 1, 3, keep());
    for _ in 0..=LEASE_TICKS {
        ledger.obey(Command::Renew(NodeId(2)));
        pass(&mut ledger, 1);
    }
    let led_to = |keeper| Answer::Bound { binding: FIFO, keeper: NodeId(keeper) };
    assert_eq!(ask(&mut ledger, 2, 3, resolve()), led_to(2));
    ask(&mut ledger, 2, 4, release(false));
    assert_eq!(ask(&mut ledger, 2, 5, resolve()), led_to(1));
}

#[test]
fn such_a_node_has_the_name_of_a_fifo_that_has_ended_only_for_its_lease() {
    for ends_at in [1, LEASE_TICKS + 1] {
        let mut ledger = patient();
        register(&mut ledger, 2, 1, false);
        ask(&mut ledger, 2, 2, keep());
        for tick in 1..=LEASE_TICKS + 1 {
            assert!(is_kept(&ledger) || tick > LEASE_TICKS);
            ledger.obey(Command::Renew(NodeId(2)));
            pass(&mut ledger, 1);
            if tick == ends_at {
                ask(&mut ledger, 2, 3, release(true));
            }
        }
        assert!(!is_kept(&ledger) && ledger.is_sound());
    }
}
