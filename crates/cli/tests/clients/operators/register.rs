//! What an operator sees of the arbiter's register.

use driftline_cluster::ArbiterKind;

use crate::rig::{Rig, eventually};
use crate::services::{driftline, ok, start};

/// Each of the first three nodes has a member of the arbiter, which is killed with it.
fn restart_together(rig: &Rig, nodes: &[usize]) {
    nodes.iter().for_each(|&node| rig.0.kill(node));
    std::thread::scope(|scope| {
        nodes.iter().for_each(|&node| drop(scope.spawn(move || rig.0.restart(node).unwrap())));
    });
}

fn status(rig: &Rig) -> String {
    String::from_utf8(driftline(rig, "status").output().unwrap().stdout).unwrap()
}

fn cordoned(rig: &Rig) -> Vec<String> {
    let nodes = ok(rig, "nodes");
    let rows = nodes.lines().filter(|it| it.contains("cordoned"));
    rows.map(|it| it.split_whitespace().next().unwrap().to_owned()).collect()
}

pub fn a_cordon_outlasts_restarts_and_a_drain_does_not() {
    let rig = start(6, ArbiterKind::Etcd);
    ok(&rig, "cordon n3 n4");
    ok(&rig, "uncordon n4");
    ok(&rig, "drain n3 n5");
    restart_together(&rig, &[3, 4, 5]);
    assert_eq!(cordoned(&rig), ["n3"]);

    restart_together(&rig, &[0, 1, 2, 3, 4, 5]);
    eventually("it is cordoned", || (cordoned(&rig) == ["n3"]).then_some(()));
    ok(&rig, "uncordon n3");
    restart_together(&rig, &[3]);
    assert!(cordoned(&rig).is_empty());
}

pub fn status_says_why_the_register_is_closed_and_an_administrator_reopens_it() {
    let rig = start(5, ArbiterKind::Etcd);
    ok(&rig, "cordon n3");
    assert!(ok(&rig, "reopen-register").contains("nothing was changed"));
    rig.0.kill(2);
    restart_together(&rig, &[0, 1, 3]);
    let said = eventually("it is closed", || Some(status(&rig)).filter(|it| it.contains("closed")));
    assert!(said.contains("NEEDS ATTENTION") && said.contains("reopen-register"), "{said}");
    let unsaved = driftline(&rig, "cordon n4").output().unwrap();
    assert!(String::from_utf8_lossy(&unsaved.stderr).contains("a restart would undo it"));

    assert!(ok(&rig, "reopen-register").contains("is open"));
    eventually("both are cordoned", || (cordoned(&rig) == ["n3", "n4"]).then_some(()));
    assert!(!status(&rig).contains("closed"));
}
