use driftline_core::NodeId;

use crate::ledger::{Command, LEASE_TICKS, Ledger};
use crate::protocol::Offer;
use crate::register::contents::Found;
use crate::wire::{Entry, Serial, ToNode};

const OLD: u8 = 7;
const NEW: u8 = 8;

/// An arbiter of one member, of the release whose newest version this is.
struct Arbiter(Ledger, u8);

impl Arbiter {
    fn closed(release: u8) -> Self {
        let mut ledger = Ledger::new(1, &[([127, 0, 0, 1], 1).into()]);
        ledger.apply(vec![Command::Restarted]);
        Self(ledger, release)
    }

    fn open(mut self, found: Found) -> Self {
        self.0.apply(vec![Command::Found { seat: 0, found }]);
        let result = Ok(self.0.store.contents().unwrap().revision);
        self.0.apply(vec![Command::Saved { seat: 0, result }]);
        self
    }

    fn file(&self) -> Found {
        Found::Contents(self.0.store.contents().unwrap().clone().into())
    }

    /// Nodes whose numbers end in the same digit are runs of one node.
    fn admits(&mut self, node: u16, newest: u8) -> bool {
        let entry = Entry {
            id: NodeId(node.into()),
            name: (node % 10).to_string(),
            zone: String::new(),
            address: ([127, 0, 0, 1], node % 10).into(),
            sign_key: [0; 32],
            give_up: Default::default(),
            certificate: Default::default(),
            duty: Default::default(),
        };
        let offer = Offer { newest, preferred: newest.min(self.1), members_newest: self.1 };
        let command =
            Command::Register { entry, serial: Serial(1), returning: false, offer, memory: None };
        matches!(self.0.apply(vec![command])[..], [ToNode::Standing(Some(_))])
    }

    fn raise(&mut self) -> Option<u8> {
        self.0.apply(vec![Command::RaiseProtocol(NEW)]);
        self.0.protocol()
    }
}

/// One old node and one new, under a new member.
fn mixed() -> Arbiter {
    let mut arbiter = Arbiter::closed(NEW).open(Found::Nothing);
    assert!(arbiter.admits(1, OLD) && arbiter.admits(2, NEW));
    arbiter
}

#[test]
fn it_rises_only_on_request_and_once_every_node_reads_it() {
    let mut arbiter = mixed();
    assert!(!arbiter.admits(3, NEW + 1) && !arbiter.admits(3, OLD - 1));
    assert_eq!(arbiter.raise(), Some(OLD));
    assert!(arbiter.admits(11, NEW));
    assert_eq!(arbiter.0.protocol(), Some(OLD));
    assert_eq!(arbiter.raise(), Some(NEW));
    assert!(!arbiter.admits(21, OLD) && arbiter.0.roster.contains(NodeId(11)));
}

#[test]
fn a_missing_node_keeps_it_down_until_it_is_declared_dead() {
    let mut arbiter = mixed();
    for tick in 0..=LEASE_TICKS {
        arbiter.0.apply(vec![Command::Renew(NodeId(2)), Command::Tick(tick)]);
    }
    assert_eq!((arbiter.0.node_count(), arbiter.raise()), (1, Some(OLD)));
    arbiter.0.apply(vec![Command::DeclareDead(NodeId(1))]);
    assert_eq!(arbiter.raise(), Some(NEW));
}

#[test]
fn the_way_back_outlasts_a_stop_of_everything_whenever_the_register_opens() {
    let file = mixed().file();
    let mut early = Arbiter::closed(NEW).open(file.clone());
    assert!(early.admits(12, NEW) && early.admits(11, OLD));
    let mut late = Arbiter::closed(NEW);
    assert!(late.admits(12, NEW));
    assert!(late.open(file).admits(11, OLD));
    let mut never = Arbiter::closed(NEW);
    assert!(never.admits(12, NEW) && never.admits(11, OLD));
    assert_eq!(never.raise(), Some(OLD));
}

#[test]
fn after_a_stop_of_everything_only_the_members_release_overrides_the_register() {
    let mut arbiter = mixed();
    assert!(arbiter.admits(11, NEW) && arbiter.raise() == Some(NEW));
    assert!(!Arbiter::closed(NEW).open(arbiter.file()).admits(21, OLD));
    for release in [OLD, NEW + 5] {
        let mut other = Arbiter::closed(release).open(arbiter.file());
        assert!(other.admits(21, release));
        assert_eq!(other.0.protocol(), Some(release));
    }
}
