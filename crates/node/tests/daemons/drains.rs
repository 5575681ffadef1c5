//! What a drain waits for, where that depends on the nodes' addresses.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use driftline_node::Config;
use driftline_node::control::{Client, Request, Response};

use crate::cluster::{Cluster, Node, eventually};
use crate::programs::{IS_ARRIVING, Role};

/// An open defect, asserted to fail: only a successor at its address shows that a node is dead.
#[test]
#[should_panic(expected = "the drain waited for a node that is back")]
fn a_target_is_drained_though_its_source_died_in_the_move_and_is_back_at_another_address() {
    let mut cluster = Cluster::start(3);
    let process = cluster.launch(Role::Latecomer, 0);
    let mut mover = Client::connect(&cluster.config(0).control).unwrap();
    mover.send(Request::Move { process, target: cluster.nodes[1].identity.id });
    mover.flush().unwrap();
    eventually("the restore", || IS_ARRIVING.load(Ordering::SeqCst).then_some(()));
    cluster.stop(0);
    IS_ARRIVING.store(false, Ordering::SeqCst);

    let old = cluster.nodes[0].identity.id;
    cluster.nodes[0] =
        Node::start(Config { listen: cluster.config(9).listen, ..cluster.config(0) });
    cluster.await_roster();
    cluster.ask(1, Request::Drain { close_doors: false });
    // The old run stays in the roster for 10 s at most.
    let limit = Instant::now() + Duration::from_secs(20);
    let was_drained = eventually("the limit", || {
        let is_drained = is_drained(&mut cluster, 1);
        (is_drained || Instant::now() > limit).then_some(is_drained)
    });

    // It says whom it waits for, and an operator's word frees it.
    let Response::Missed(missed) = cluster.ask(1, Request::Missed) else { panic!() };
    assert!(was_drained || missed == [(old, Some("n0".into()))], "{missed:?}");
    cluster.ask(1, Request::DeclareDead(vec![old]));
    eventually("the drain", || is_drained(&mut cluster, 1).then_some(()));
    assert!(was_drained, "the drain waited for a node that is back");
}

fn is_drained(cluster: &mut Cluster, index: usize) -> bool {
    std::thread::sleep(Duration::from_millis(50));
    let Response::Drain(report) = cluster.ask(index, Request::DrainReport) else { panic!() };
    report.is_done()
}
