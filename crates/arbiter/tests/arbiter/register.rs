//! The register on real members: its file outlasts them, and no single disk is believed.

use std::collections::BTreeMap;
use std::fs;

use driftline_arbiter::register::{
    Error, Expect, Generations, Key, Operation, Reply, Table, Value,
};
use driftline_core::Duty;

use crate::named;
use crate::rig::{Node, Rig, eventually};

pub const TESTS: &[(&str, fn())] = named![
    results_fit_one_map_through_restarts_wipes_and_old_disks,
    a_missing_member_keeps_it_closed_until_it_is_back,
    or_until_an_administrator_reopens_it,
    a_full_register_outlasts_a_restart,
    a_new_generation_misses_the_nodes_of_the_last,
];

pub fn key(name: &str) -> Key {
    Key::new(Table::Services, name)
}

pub fn set(name: &str, expect: Expect, bytes: &[u8]) -> Operation {
    Operation::Set { key: key(name), expect, value: Value::new(bytes.into()) }
}

pub fn list(node: &Node) -> BTreeMap<String, Vec<u8>> {
    let Reply::Listed(records) = node.operate(Operation::List(key(""))) else { panic!() };
    let records = records.into_iter().filter(|it| it.0 != Generations::NAME);
    records.map(|(name, record)| (name, record.value)).collect()
}

pub fn await_refusal(node: &Node) -> String {
    eventually("it refuses", || match node.call(set("refused", Expect::Any, b"")) {
        Err(Error::Closed(reason)) => Some(reason),
        Err(Error::Unknown | Error::Unavailable) => None,
        other => panic!("{other:?}"),
    })
}

/// Every fault strikes each seat. The member after that one is down for the change before, so only one
/// sound disk has it.
fn results_fit_one_map_through_restarts_wipes_and_old_disks() {
    let mut rig = Rig::etcd(3);
    let (node, mut map) = (rig.node("a"), BTreeMap::new());
    for step in 0..12_u8 {
        let (seat, name) = (usize::from(step % 3), format!("key{}", step % 2));
        let (file, lagging) = (rig.members().disk(seat).join("register"), (seat + 1) % 3);
        node.operate(Operation::Remove { key: key("none"), expect: Expect::Any });
        let old = eventually("every member has the same file", || {
            let files = (0..3).map(|it| fs::read(rig.members().disk(it).join("register")).ok());
            files.reduce(|one, other| one.filter(|it| other.as_ref() == Some(it)))?
        });
        rig.members().kill(lagging);
        if step % 5 == 4 {
            node.operate(Operation::Remove { key: key(&name), expect: Expect::Any });
            map.remove(&name);
        } else {
            node.operate(set(&name, Expect::Any, &[step]));
            map.insert(name, vec![step]);
        }
        (0..3).filter(|&it| it != lagging).for_each(|it| rig.members().kill(it));
        match step / 3 {
            0 => {}
            1 => rig.members().wipe_disk(seat),
            2 => fs::write(file, old).unwrap(),
            _ => fs::write(file, &old[..old.len() / 2]).unwrap(),
        }
        rig.start_again();
        rig.await_members(0..3);
        assert_eq!(list(&node), map, "after step {step}");
    }
}

/// The last member has none of the change, and the first has lost it.
fn restart_without_the_only_copy() -> (Rig, Node) {
    let mut rig = Rig::etcd(3);
    let node = rig.node("a");
    node.operate(set("early", Expect::Any, b""));
    let file = rig.members().disk(2).join("register");
    let has_it = |file: Vec<u8>| file.windows(5).any(|it| it == b"early");
    eventually("the last member has it", || fs::read(&file).is_ok_and(has_it).then_some(()));
    rig.members().kill(2);
    node.operate(set("late", Expect::Any, b""));
    (0..2).for_each(|seat| rig.members().kill(seat));
    rig.members().wipe_disk(0);
    [0, 2].into_iter().for_each(|seat| rig.members().run(seat));
    assert!(await_refusal(&node).contains(&rig.addresses[1].to_string()));
    assert!(matches!(node.call(Operation::Get(key("late"))), Err(Error::Closed(_))));
    assert!(rig.survey().register_closed.is_some());
    (rig, node)
}

fn a_missing_member_keeps_it_closed_until_it_is_back() {
    let (mut rig, node) = restart_without_the_only_copy();
    rig.members().run(1);
    assert_eq!(Vec::from_iter(list(&node).into_keys()), ["early", "late"]);
    assert_eq!(rig.survey().register_closed, None);
}

fn or_until_an_administrator_reopens_it() {
    let (mut rig, node) = restart_without_the_only_copy();
    node.operate(Operation::Reopen);
    node.operate(set("new", Expect::Any, b""));
    rig.members().run(1);
    let aside = rig.members().disk(1).join("register.replaced");
    eventually("the member sets its file aside", || aside.exists().then_some(()));
    rig.stop();
    rig.start_again();
    let names = Vec::from_iter(list(&node).into_keys());
    let names = Vec::from_iter(names.iter().map(|it| it.trim_end_matches(char::is_numeric)));
    assert_eq!(names, ["early", "new", "reopened/"]);
}

fn a_full_register_outlasts_a_restart() {
    let mut rig = Rig::etcd(3);
    let node = rig.node("a");
    let fill = |number: usize| set(&number.to_string(), Expect::Any, &[number as u8; 8000]);
    for first in (0..500).step_by(100) {
        let pending =
            Vec::from_iter((first..first + 100).map(|it| (it, node.register().call(fill(it)))));
        pending
            .iter()
            .filter(|it| it.1.wait().is_err())
            .for_each(|it| drop(node.operate(fill(it.0))));
    }
    let before = list(&node);
    assert_eq!(before.len(), 500);
    rig.stop();
    rig.start_again();
    assert!(list(&node) == before);
}

fn a_new_generation_misses_the_nodes_of_the_last() {
    let mut rig = Rig::etcd(3);
    let [mut a, silent, drained, dead, left] = ["a", "b", "c", "d", "e"].map(|it| rig.node(it));
    let ids = [silent.id(), drained.id(), dead.id(), left.id()];
    drained.announce(Duty::Drained);
    drop(left);
    a.wait("it has heard", |it| {
        it.roster.get(&ids[1]).is_some_and(|it| it.duty == Duty::Drained)
            && !it.roster.contains_key(&ids[3])
    });
    // A confirmed change proves that all before it is saved.
    a.operate(set("later", Expect::Any, b""));
    rig.stop();
    drop((silent, drained, dead));
    (0..2).for_each(|seat| rig.members().run(seat));
    await_refusal(&a);
    a.wait("it doubts the roster", |it| it.missing.len() == 1 && !ids.contains(&it.missing[0].0));
    a.declare_dead(ids[2]);
    await_refusal(&a);
    // That word dies with the closed generation.
    (0..2).for_each(|seat| rig.members().kill(seat));
    rig.start_again();
    a.wait("it misses the silent one", |it| it.missing == [(ids[0], "b".to_owned())]);
}
