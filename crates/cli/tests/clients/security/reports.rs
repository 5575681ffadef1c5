//! What `status` and `drain --dry-run` say of several users' programs is true.

use super::*;

crate::tests! {
    a_start_on_another_node_is_not_counted_as_a_move,
    a_dry_run_promises_only_the_moves_that_a_drain_makes,
}

fn json(rig: &Rig, arguments: &[&str]) -> serde_json::Value {
    serde_json::from_str(&ROOT.runs(rig, &[arguments, &["--json"]].concat()).unwrap()).unwrap()
}

fn moves(rig: &Rig) -> [u64; 2] {
    let status = json(rig, &["status"]);
    ["moves_completed", "moves_refused"].map(|key| status[key].as_u64().unwrap())
}

fn a_start_on_another_node_is_not_counted_as_a_move() {
    let rig = Rig::with(USERS);
    let ann = ANN.node(&rig, 0);
    let relay = Relay::start_on(&ann, &relay(&rig), Some("n1"));
    relay.passes_a_record();
    rig.move_around(relay.id, 1);
    rig.refuses(ann.process(), "no save and restore");
    assert_eq!(moves(&rig), [1, 1]);
}

fn a_dry_run_promises_only_the_moves_that_a_drain_makes() {
    let rig = Rig::with(&format!("{USERS} --quota-processes 3"));
    let (root, bob) = (rig.node(0), BOB.node(&rig, 0));
    let troubled = |trouble: &str| {
        let file = rig.0.dir().join(trouble);
        std::fs::write(&file, trouble).unwrap();
        Relay::start_on(&root, relay(&rig).env("TROUBLE", file), Some("n1"))
    };
    let mut relays = Vec::from(["none", "save fails", "restore fails"].map(troubled));
    relays.push(Relay::start_on(&bob, &relay(&rig), Some("n1")));
    relays.iter().for_each(Relay::passes_a_record);
    // Bob has no room on either of the other nodes.
    let _crowd = [0, 0, 2, 2, 2].map(|node| BOB.node(&rig, node));

    let said = ROOT.runs(&rig, &["drain", "n1", "--dry-run"]).unwrap();
    for phrase in ["1 processes would move", "3 would stay", "no ink", "no glasses", "quota of 3"] {
        assert_says(&said, phrase);
    }
    assert_eq!(json(&rig, &["drain", "n1", "--dry-run"])[0]["staying"], 3);
    relays.iter().for_each(Relay::passes_a_record);
    assert_eq!(ROOT.control(&rig, 1).processes(PATIENCE).unwrap().len(), 4);
    assert_eq!(moves(&rig), [0, 0]);
}
