//! What every arbiter must do.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use driftline_arbiter::register::{
    Error, Expect, Key, Operation, Reply, Table, VALUE_BYTES_MAX, Value,
};
use driftline_arbiter::{CERTIFICATE_NAME, survey};
use driftline_core::{Answer, Binding, Duty, Era, Id, InboxId, NodeId, Query};
use driftline_pki::Authority;

use crate::named;
use crate::register::{key, list, set};
use crate::rig::{Contest, Delay, Node, Rig, eventually, question};

type Test = fn(Rig);

pub const TESTS: &[(&str, Test)] = named![
    a_lease_runs_out_and_the_node_comes_back,
    a_restart_is_a_new_generation_and_keeps_rosters_whole,
    the_first_proposal_stands,
    the_verdict_of_a_slow_arbiter_is_heard,
    so_are_its_answers_about_names,
    a_node_joins_and_keeps_its_lease_behind_a_round_trip_of_seconds,
    other_eras_are_refused,
    a_name_lasts_as_long_as_its_keepers,
    every_node_learns_the_whole_roster,
    a_change_of_duty_reaches_every_node_and_costs_no_name,
    a_restarted_node_replaces_its_old_incarnation,
    strangers_and_garbage_are_turned_away,
    no_node_speaks_for_another,
    the_register_compares_and_sets,
    racing_nodes_lose_no_change,
    every_node_hears_of_a_change_to_the_register,
];

fn fifo(serial: u64) -> Binding {
    Binding::Fifo(InboxId(Id { birth: NodeId(1), serial }))
}

fn keep(serial: u64) -> Query {
    Query::Keep { name: "jobs".to_owned(), binding: fifo(serial), had_it: false }
}

fn release(serial: u64) -> Query {
    Query::Release { name: "jobs".to_owned(), binding: fifo(serial), has_ended: false }
}

fn resolve() -> Query {
    Query::Resolve { name: "jobs".to_owned() }
}

fn bound(serial: u64, keeper: &Node) -> Answer {
    Answer::Bound { binding: fifo(serial), keeper: keeper.id() }
}

fn the_first_proposal_stands(rig: Rig) {
    let (mut a, mut b) = (rig.node("a"), rig.node("b"));
    let (asked, first) = (question(a.era.unwrap(), u64::MAX), Answer::Verdict(a.id()));
    assert_eq!(a.insist(asked.clone()), first);
    assert_eq!(a.insist(asked.clone()), first);
    drop(a);
    assert_eq!(b.insist(asked), first);
    Contest::start(&rig).finish(&rig);
}

fn a_change_of_duty_reaches_every_node_and_costs_no_name(rig: Rig) {
    let (mut a, mut b) = (rig.node("a"), rig.node("b"));
    assert_eq!(a.insist(keep(1)), bound(1, &a));
    let id = a.id();
    let shows = |duty| move |node: &Node| node.roster.get(&id).is_some_and(|it| it.duty == duty);
    for duty in [Duty::Cordoned, Duty::Open, Duty::Draining] {
        a.announce(duty);
        b.wait("it hears of the duty", shows(duty));
    }
    rig.node("c").wait("a newcomer hears of it", shows(Duty::Draining));
    assert_eq!((b.insist(resolve()), b.ever_left.contains(&id)), (bound(1, &a), false));
    a.announce(Duty::Drained);
    drop(a);
    b.wait("it has left", |node| !node.roster.contains_key(&id));
}

fn the_verdict_of_a_slow_arbiter_is_heard(rig: Rig) {
    let delay = Delay::before(&rig.addresses);
    let mut a = Node::start(&rig.authority, &delay.addresses, "a");
    a.wait("it is registered", |a| a.era.is_some());
    // Longer than a client waits for any member, or for the answer to one query.
    delay.set(Duration::from_millis(1300));
    assert_eq!(a.insist(question(a.era.unwrap(), 1)), Answer::Verdict(a.id()));
}

fn so_are_its_answers_about_names(rig: Rig) {
    let delay = Delay::before(&rig.addresses);
    let mut a = Node::start(&rig.authority, &delay.addresses, "a");
    a.wait("it is registered", |a| a.era.is_some());
    // Longer than a client waits for a member that has been quick.
    delay.set(Duration::from_millis(350));
    assert_eq!(a.insist(keep(1)), bound(1, &a));
    let mut is_answered = |_| {
        let query = a.ask(resolve());
        a.answer(query) == bound(1, &a)
    };
    eventually("one after another is answered", || (0..4).all(&mut is_answered).then_some(()));
}

fn a_node_joins_and_keeps_its_lease_behind_a_round_trip_of_seconds(rig: Rig) {
    let (delay, mut near) = (Delay::before(&rig.addresses), rig.node("near"));
    // Longer than a client waits for a member before it dials another.
    delay.set(Duration::from_millis(2500));
    let mut far = Node::start(&rig.authority, &delay.addresses, "far");
    far.wait("it is registered", |far| far.era.is_some());
    // Longer than a lease.
    thread::sleep(Duration::from_secs(12));
    let last = rig.node("last");
    near.wait("it has heard all that came before", |it| it.roster.contains_key(&last.id()));
    assert!(near.roster.contains_key(&far.id()) && !near.ever_left.contains(&far.id()));
}

fn other_eras_are_refused(rig: Rig) {
    let mut a = rig.node("a");
    let era = a.era.unwrap();
    assert_eq!(a.insist(question(Era { generation: !era.generation, ..era }, 1)), Answer::Refused);
    assert_eq!(a.insist(question(Era { number: u64::MAX, ..era }, 1)), Answer::Refused);
}

fn a_name_lasts_as_long_as_its_keepers(rig: Rig) {
    let (mut a, mut b, mut c) = (rig.node("a"), rig.node("b"), rig.node("c"));
    assert_eq!(c.insist(resolve()), Answer::Unbound);
    assert_eq!(a.insist(keep(1)), bound(1, &a));
    assert_eq!(c.insist(keep(2)), bound(1, &a));
    assert_eq!(b.insist(keep(1)), bound(1, &b));
    assert_eq!(b.insist(release(2)), Answer::Released);
    assert_eq!(c.insist(release(1)), Answer::Released);
    assert_eq!(c.insist(resolve()), bound(1, &b));
    assert_eq!(b.insist(release(1)), Answer::Released);
    assert_eq!(c.insist(resolve()), bound(1, &a));
    let last_keeper = a.id();
    drop(a);
    c.wait("the last keeper has left", |c| c.ever_left.contains(&last_keeper));
    assert_eq!(c.insist(resolve()), Answer::Unbound);
    assert_eq!(c.insist(keep(2)), bound(2, &c));
}

fn every_node_learns_the_whole_roster(rig: Rig) {
    let start = |index| Node::start(&rig.authority, &rig.addresses, &format!("n{index}"));
    let mut nodes: Vec<_> = (0..30).map(start).collect();
    let whole = nodes.iter().map(|node| (node.id(), node.entry.clone())).collect();
    for node in &mut nodes {
        node.wait("it has the whole roster", |node| node.roster == whole);
    }
    assert_eq!(rig.survey().roster, whole.into_values().collect::<Vec<_>>());
}

fn a_restarted_node_replaces_its_old_incarnation(rig: Rig) {
    let (mut watcher, mut old) = (rig.node("watcher"), rig.node("a"));
    assert_eq!(old.insist(keep(1)), bound(1, &old));
    let mut new = rig.node("a");
    assert!(new.roster.contains_key(&new.id()) && !new.roster.contains_key(&old.id()));
    assert_eq!(new.insist(resolve()), Answer::Unbound);
    // The old one lives on, and tries to renew; it must not take the name back.
    thread::sleep(Duration::from_secs(4));
    watcher.wait("it sees the new one", |watcher| watcher.roster.contains_key(&new.id()));
    assert!(!watcher.roster.contains_key(&old.id()) && !watcher.ever_left.contains(&new.id()));
}

fn a_lease_runs_out_and_the_node_comes_back(rig: Rig) {
    let mut watcher = rig.node("watcher");
    // The node's only way to the arbiter, which passes one connection for each permit.
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut node = Node::start(&rig.authority, &[relay.local_addr().unwrap()], "a");
    let (permit, permits) = mpsc::channel();
    let (passing, passed) = mpsc::channel();
    let arbiter = rig.addresses[0];
    thread::spawn(move || {
        for () in permits {
            let (near, _) = relay.accept().unwrap();
            let far = TcpStream::connect(arbiter).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || std::io::copy(&mut from, &mut to));
            }
            let _ = passing.send(near);
        }
    });
    permit.send(()).unwrap();
    assert_eq!(node.insist(keep(1)), bound(1, &node));
    passed.recv().unwrap().shutdown(Shutdown::Both).unwrap();
    watcher.wait("the lease runs out", |watcher| watcher.ever_left.contains(&node.id()));
    assert_eq!(watcher.insist(resolve()), Answer::Unbound);
    (0..100).for_each(|_| permit.send(()).unwrap());
    node.wait("it is told", |node| node.reregistrations == 1);
    watcher.wait("it is back", |watcher| watcher.roster.contains_key(&node.id()));
    assert_eq!(node.insist(keep(1)), bound(1, &node));
    assert_eq!((watcher.reregistrations, node.ever_left.len()), (0, 0));
}

fn a_restart_is_a_new_generation_and_keeps_rosters_whole(mut rig: Rig) {
    let (gone, mut a, mut b) = (rig.node("gone"), rig.node("a"), rig.node("b"));
    a.wait("it knows the others", |a| a.roster.len() == 3);
    let old = a.era.unwrap();
    assert_eq!(a.insist(question(old, 1)), Answer::Verdict(a.id()));
    assert_eq!(a.insist(keep(1)), bound(1, &a));

    rig.stop();
    let absent = gone.id();
    drop(gone);
    let asked: Vec<_> = (0..100).map(|serial| b.ask(question(old, serial))).collect();
    asked.into_iter().for_each(|id| assert_eq!(b.answer(id), Answer::Unavailable));

    rig.start_again();
    a.wait("it has a new generation", |a| a.era.unwrap().generation != old.generation);
    assert_eq!((a.reregistrations, a.roster.len()), (1, 3));
    let reclaim = Query::Keep { name: "jobs".to_owned(), binding: fifo(1), had_it: true };
    assert_eq!(a.insist(reclaim), bound(1, &a));
    assert_eq!(b.insist(question(old, 1)), Answer::Refused);
    a.wait("the absent node is given up", |a| !a.roster.contains_key(&absent));
    assert_eq!(a.ever_left, [absent].into());
}

fn strangers_and_garbage_are_turned_away(rig: Rig) {
    let mut a = rig.node("a");
    let mut stranger = Authority::generate().unwrap().issue(CERTIFICATE_NAME, &[]).unwrap();
    stranger.ca_pem = rig.authority.issue("a", &[]).unwrap().ca_pem;
    assert!(survey(&rig.addresses, &stranger).is_err());
    for address in &rig.addresses {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(&[0xff; 1000]).unwrap();
        let _ = stream.read_to_end(&mut Vec::new());
    }
    assert_eq!(a.insist(resolve()), Answer::Unbound);
}

fn no_node_speaks_for_another(rig: Rig) {
    let (mut a, mut b) = (rig.node("a"), rig.node("b"));
    // Every member has applied that `a` is listed, once it has answered for anyone after that.
    for (serial, &member) in rig.addresses.iter().enumerate() {
        Node::start(&rig.authority, &[member], &format!("w{serial}")).insist(resolve());
    }
    let era = a.era.unwrap();
    let mut impostor = Node::start_as(a.id(), &rig.authority, &rig.addresses, "c");
    let asked = impostor.ask(question(era, 1));
    assert_eq!(impostor.answer(asked), Answer::Unavailable);
    drop(impostor);
    let mut arbiter = Node::start(&rig.authority, &rig.addresses, CERTIFICATE_NAME);
    let asked = arbiter.ask(question(era, 1));
    assert_eq!(arbiter.answer(asked), Answer::Unavailable);
    drop(arbiter);
    assert_eq!(b.insist(question(era, 1)), Answer::Verdict(b.id()));
    assert_eq!(a.insist(keep(1)), bound(1, &a));
    assert_eq!(a.reregistrations, 0);
}

fn the_register_compares_and_sets(rig: Rig) {
    let (a, b) = (rig.node("a"), rig.node("b"));
    let get = |node: &Node| match node.operate(Operation::Get(key("u/web"))) {
        Reply::Found(record) => record,
        other => panic!("{other:?}"),
    };
    for name in ["t", "u/db", "v"] {
        a.operate(set(name, Expect::Any, b""));
    }
    let (other, value) = (Key::new(Table::Purges, "u/x"), Value::new(Vec::new()));
    a.operate(Operation::Set { key: other, expect: Expect::Any, value });
    a.operate(set("u/web", Expect::Absent, b"1"));
    let first = get(&b).unwrap();
    assert_eq!(first.value, b"1");
    assert_eq!(b.operate(set("u/web", Expect::Absent, b"2")), Reply::Conflict(Some(first.clone())));
    b.operate(set("u/web", Expect::At(first.revision), b"2"));
    let second = get(&a).unwrap();
    assert!(second.value == b"2" && second.revision > first.revision);

    let Reply::Listed(listed) = a.operate(Operation::List(key("u/"))) else { panic!() };
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &*it.0)), ["u/db", "u/web"]);
    let remove = |at| a.operate(Operation::Remove { key: key("u/web"), expect: Expect::At(at) });
    assert_eq!(remove(first.revision), Reply::Conflict(Some(second.clone())));
    remove(second.revision);
    assert_eq!(get(&b), None);
    assert_eq!(a.call(set("big", Expect::Any, &[0; VALUE_BYTES_MAX + 1])), Err(Error::TooLarge));
}

/// Each appends its own bytes, and finds out by reading whether a change has taken effect.
fn racing_nodes_lose_no_change(rig: Rig) {
    let nodes = ["a", "b", "c", "d"].map(|name| rig.node(name));
    let append = |node: &Node, byte: u8| loop {
        let Reply::Found(record) = node.operate(Operation::Get(key("all"))) else { panic!() };
        let bytes = record.as_ref().map_or(&[][..], |it| &it.value);
        if bytes.contains(&byte) {
            return;
        }
        node.call(set("all", record.as_ref().into(), &[bytes, &[byte]].concat())).ok();
    };
    thread::scope(|scope| {
        for (node, first) in nodes.into_iter().zip((0..).step_by(10)) {
            scope.spawn(move || (first..first + 10).for_each(|byte| append(&node, byte)));
        }
    });
    let mut all = list(&rig.node("e")).remove("all").unwrap();
    all.sort();
    assert_eq!(all, Vec::from_iter(0..40));
}

fn every_node_hears_of_a_change_to_the_register(rig: Rig) {
    let (a, b) = (rig.node("a"), rig.node("b"));
    let services = eventually("it is open", || b.register().last_change(Table::Services));
    let (key, value) = (Key::new(Table::Cordons, "b"), Value::new(Vec::new()));
    a.operate(Operation::Set { key, expect: Expect::Any, value });
    eventually("it hears", || b.register().is_cordoned().filter(|&it| it));
    assert!(b.register().last_change(Table::Cordons) > Some(services));
    assert_eq!(b.register().last_change(Table::Services), Some(services));
    drop(b);
    assert_eq!(rig.node("b").register().is_cordoned(), Some(true));
}
