//! A job outlives a cut of either keeper's node, with the arbiter on etcd.

use driftline_cluster::{ArbiterKind, Cut, Traffic};
use driftline_node::control::{Client, ProcessInfo};

use crate::rig::{PATIENCE, eventually};
use crate::services::{driftline, ok, start};

crate::tests! {
    a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals,
}

const NODES: usize = 5;

fn a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals() {
    let rig = start(NODES, ArbiterKind::Etcd);
    // It ends by saying how many numbers it has written.
    let line = "trap 'stop=1' TERM; until [ $stop ]; do echo $((++n)); sleep 0.02; done; echo $n";
    let id = driftline(&rig, "run --detach").arg(line).output().unwrap().stdout;
    let id = String::from_utf8(id).unwrap();
    let located = |start: &str| {
        let on = |node| {
            let all = Client::connect(&rig.0.node(node).socket).unwrap().processes(PATIENCE);
            all.unwrap().into_iter().map(move |it: ProcessInfo| (node, it))
        };
        Vec::from_iter((0..NODES).flat_map(on).filter(|it| it.1.command.starts_with(start)))
    };
    let keepers = || Vec::from_iter(located("job ").iter().map(|it| it.0));
    let (stage, first) = (located("trap").remove(0), keepers());
    let apart = (0..NODES).find(|it| *it != stage.0 && !first.contains(it)).unwrap();
    ok(&rig, &format!("move {} --to n{apart}", stage.1.id));
    ok(&rig, &format!("cordon n{apart}"));
    for victim in first {
        let cut = Cut::Apart { victims: vec![victim], one_way: false };
        rig.0.cut(&cut, Traffic::All).unwrap();
        let others = || keepers().into_iter().filter(|&it| it != victim).count();
        eventually("a new keeper", || (others() == 2).then_some(()));
        rig.0.heal(&cut, Traffic::All).unwrap();
        eventually("the old one's end", || (keepers().len() == 2).then_some(()));
    }
    ok(&rig, &format!("jobs cancel --grace 1m {id}"));
    let output = ok(&rig, &format!("attach {id}"));
    let mut numbers = output.lines().map(|it| it.parse::<u32>().unwrap());
    let count = numbers.next_back().unwrap();
    assert!(numbers.eq(1..=count));
}
