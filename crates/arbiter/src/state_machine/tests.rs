//! What takes too long, or too exact an order, to show on a running arbiter.

use driftline_core::{Binding, Id, InboxId, Question};

use super::roster::CHANGES_KEPT;
use super::verdicts::ERAS_KEPT;
use super::*;

const ID: Id = Id { birth: NodeId(1), serial: 1 };
const FIFO: Binding = Binding::Fifo(InboxId(ID));

fn register(state_machine: &mut StateMachine, node: u64, serial: u64, returning: bool) {
    let (id, address) = (NodeId(node), ([127, 0, 0, 1], 1).into());
    let entry = Entry {
        id,
        name: id.to_string(),
        zone: String::new(),
        address,
        sign_key: [0; 32],
        certificate: Default::default(),
        duty: Default::default(),
        protocol: driftline_codec::Version::NEWEST.number(),
    };
    state_machine.obey(Command::Register { entry, serial: Serial(serial), returning });
}

fn pass(state_machine: &mut StateMachine, ticks: u64) {
    for _ in 0..ticks {
        state_machine.obey(Command::Tick(state_machine.tick()));
    }
}

fn ask(state_machine: &mut StateMachine, node: u64, serial: u64, query: Query) -> Answer {
    state_machine.answer(NodeId(node), Serial(serial), query, false)
}

fn keep() -> Query {
    Query::Keep { name: "jobs".to_owned(), binding: FIFO, lost: vec![] }
}

fn resolve() -> Query {
    Query::Resolve { name: "jobs".to_owned(), lost: vec![] }
}

#[test]
fn a_verdict_stands_until_its_question_is_refused() {
    let mut state_machine = StateMachine::new(7);
    let propose = Query::Propose(Question { era: state_machine.era(), subject: ID });
    assert_eq!(ask(&mut state_machine, 1, 0, propose.clone()), Answer::Verdict(NodeId(1)));
    for _ in 0..ERAS_KEPT as u64 * ERA_TICKS {
        assert_eq!(ask(&mut state_machine, 2, 0, propose.clone()), Answer::Verdict(NodeId(1)));
        pass(&mut state_machine, 1);
    }
    assert_eq!(ask(&mut state_machine, 2, 0, propose), Answer::Refused);
    assert_eq!(state_machine.survey().verdicts, 0);
}

#[test]
fn a_tick_that_every_member_ends_passes_once() {
    let mut state_machine = StateMachine::new(7);
    state_machine.apply(vec![Command::Tick(0); 3]);
    assert_eq!(state_machine.tick(), 1);
}

#[test]
fn a_keep_from_an_abandoned_connection_does_not_undo_a_release() {
    let mut state_machine = StateMachine::new(7);
    register(&mut state_machine, 1, 1, false);
    register(&mut state_machine, 1, 3, true);
    ask(&mut state_machine, 1, 4, keep());
    ask(&mut state_machine, 1, 5, Query::Release { name: "jobs".to_owned(), binding: FIFO });
    ask(&mut state_machine, 1, 2, keep());
    assert_eq!(ask(&mut state_machine, 1, 6, resolve()), Answer::Unbound);
}

#[test]
fn a_keeper_that_is_reported_lost_loses_its_name_only_if_it_is_silent() {
    let mut state_machine = StateMachine::new(7);
    register(&mut state_machine, 1, 1, false);
    let bound = ask(&mut state_machine, 1, 2, keep());
    let report = || Query::Resolve { name: "jobs".to_owned(), lost: vec![NodeId(1)] };
    for _ in 0..LEASE_TICKS {
        state_machine.obey(Command::Renew(NodeId(1)));
        pass(&mut state_machine, SILENCE_TICKS - 1);
        assert_eq!(ask(&mut state_machine, 2, 0, report()), bound);
    }
    pass(&mut state_machine, 1);
    assert_eq!(ask(&mut state_machine, 2, 0, resolve()), bound);
    assert_eq!(ask(&mut state_machine, 2, 0, report()), Answer::Unbound);
    assert!(matches!(state_machine.obey(Command::Renew(NodeId(1))), ToNode::Standing(None)));
}

#[test]
fn a_node_outside_the_roster_keeps_nothing() {
    let mut state_machine = StateMachine::new(7);
    assert_eq!(ask(&mut state_machine, 1, 1, keep()), Answer::Unavailable);
    assert_eq!(state_machine.survey().names, 0);
}

#[test]
fn a_new_generation_holds_names_for_their_keepers_a_while() {
    let mut state_machine = StateMachine::new(7);
    register(&mut state_machine, 1, 1, true);
    assert_eq!(ask(&mut state_machine, 1, 2, resolve()), Answer::Unavailable);
    assert_eq!(ask(&mut state_machine, 1, 3, keep()), Answer::Unavailable);

    let mut later = state_machine.clone();
    pass(&mut later, RECLAIM_TICKS);
    assert_eq!(ask(&mut later, 1, 4, resolve()), Answer::Unbound);

    let bound = Answer::Bound { binding: FIFO, keepers: vec![NodeId(1)] };
    assert_eq!(state_machine.answer(NodeId(1), Serial(4), keep(), true), bound);
    assert_eq!(ask(&mut state_machine, 1, 5, resolve()), bound);
}

#[test]
fn a_node_that_missed_too_much_gets_the_whole_roster() {
    let mut state_machine = StateMachine::new(7);
    let seen = Some(state_machine.version());
    (0..CHANGES_KEPT as u64).for_each(|node| register(&mut state_machine, node, 1, false));
    assert!(
        matches!(state_machine.update_since(seen), Update::Changes(all) if all.len() == CHANGES_KEPT)
    );
    register(&mut state_machine, u64::MAX, 1, false);
    assert!(
        matches!(state_machine.update_since(seen), Update::Whole(all) if all.len() > CHANGES_KEPT)
    );
}
