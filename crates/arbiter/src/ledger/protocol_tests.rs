//! The choice of the protocol, among nodes of two releases.

use super::*;

const OLD: u8 = 7;
const NEW: u8 = 8;

fn empty() -> Ledger {
    let mut ledger = Ledger::new(1);
    ledger.obey(Command::Restarted);
    ledger
}

/// Says whether it was let in. A node that has `spoken` a version has been in a roster before.
fn register(ledger: &mut Ledger, node: u64, newest: u8, spoken: Option<u8>) -> bool {
    let entry = Entry {
        id: NodeId(node),
        name: (node % 10).to_string(),
        zone: String::new(),
        address: ([127, 0, 0, 1], 1).into(),
        sign_key: [0; 32],
        certificate: Default::default(),
        duty: Default::default(),
    };
    let (offer, returning) =
        (Offer { newest, preferred: spoken.unwrap_or(newest) }, spoken.is_some());
    match ledger.obey(Command::Register { entry, serial: Serial(1), returning, offer }) {
        ToNode::Standing(Some(_)) => true,
        ToNode::OtherProtocol(_) => false,
        other => panic!("{other:?}"),
    }
}

fn raise(ledger: &mut Ledger, node: u64, version: u8) -> Option<u8> {
    ledger.obey(Command::RaiseProtocol { node: NodeId(node), version });
    ledger.protocol()
}

#[test]
fn it_rises_only_on_request_and_when_every_node_reads_it() {
    let ledger = &mut empty();
    assert!(register(ledger, 1, OLD, None) && register(ledger, 2, NEW, None));
    assert!(!register(ledger, 3, NEW + 1, None));
    assert_eq!(raise(ledger, 2, NEW), Some(OLD));
    assert!(register(ledger, 11, NEW, None));
    assert_eq!(ledger.protocol(), Some(OLD));
    assert_eq!(raise(ledger, 2, NEW), Some(NEW));
    assert_eq!(raise(ledger, 2, OLD), Some(NEW));

    assert!(!register(ledger, 21, OLD, None));
    assert_eq!(ledger.roster.named("1"), Some(NodeId(11)));
}

#[test]
fn a_new_generation_goes_on_with_the_version_of_the_nodes_that_come_back() {
    for newest in [OLD, NEW] {
        let ledger = &mut empty();
        assert!(register(ledger, 1, NEW, None) && register(ledger, 2, newest, Some(OLD)));
        assert_eq!(ledger.protocol(), Some(OLD));
    }
    let ledger = &mut empty();
    assert!(register(ledger, 1, OLD, None) && register(ledger, 2, NEW, Some(NEW)));
    assert_eq!(ledger.protocol(), Some(OLD));
}
