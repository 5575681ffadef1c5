//! A job outlives a cut of either keeper's node, with the arbiter on etcd.

use std::thread::sleep;
use std::time::Duration;

use driftline_cluster::{ArbiterKind, Cut, Traffic};
use driftline_node::control::{Client, ProcessInfo};

use crate::rig::{PATIENCE, Rig, eventually};
use crate::services::{driftline, ok, start};

crate::tests! {
    a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals,
    a_keeper_that_was_given_up_does_not_replace_one_that_lacks_only_the_arbiter,
    a_keeper_that_was_given_up_gives_way_even_after_it_has_won,
    a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down,
}

/// Longer than it takes to give a node up.
const LONG: Duration = Duration::from_secs(7);

fn client(rig: &Rig, node: usize) -> Client {
    Client::connect(&rig.0.node(node).socket).unwrap()
}

fn located(rig: &Rig, start: &str) -> Vec<(usize, ProcessInfo)> {
    let on = |node| {
        let all = client(rig, node).processes(PATIENCE).unwrap();
        all.into_iter().map(move |it| (node, it))
    };
    Vec::from_iter((0..rig.0.size()).flat_map(on).filter(|it| it.1.command.starts_with(start)))
}

fn keepers(rig: &Rig) -> Vec<usize> {
    Vec::from_iter(located(rig, "job ").iter().map(|it| it.0))
}

/// Starts a job whose stage has a node to itself, and returns its id.
fn start_counting(rig: &Rig) -> String {
    // It ends by saying how many numbers it has written.
    let line = "trap 'stop=1' TERM; until [ $stop ]; do echo $((++n)); sleep 0.02; done; echo $n";
    let id = driftline(rig, "run --detach").arg(line).output().unwrap().stdout;
    let (stage, first) = (located(rig, "trap").remove(0), keepers(rig));
    let apart = (0..rig.0.size()).rfind(|it| *it != stage.0 && !first.contains(it)).unwrap();
    ok(rig, &format!("move {} --to n{apart}", stage.1.id));
    ok(rig, &format!("cordon n{apart}"));
    String::from_utf8(id).unwrap()
}

/// Ends the job. Returns what `attach` said, if that failed.
fn stop_counting(rig: &Rig, id: &str) -> Result<(), String> {
    ok(rig, &format!("jobs cancel --grace 1m {id}"));
    let output = driftline(rig, &format!("attach {id}")).output().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8(output.stderr).unwrap());
    }
    let output = String::from_utf8(output.stdout).unwrap();
    let mut numbers = output.lines().map(|it| it.parse::<u32>().unwrap());
    let count = numbers.next_back().unwrap();
    assert!(numbers.eq(1..=count));
    Ok(())
}

/// A job on nodes that have no member of the arbiter, and its keepers' nodes. The first holds its streams.
fn start_apart_from_the_arbiter() -> (Rig, String, [usize; 2]) {
    let rig = start(8, ArbiterKind::Etcd);
    (0..3).for_each(|node| _ = ok(&rig, &format!("cordon n{node}")));
    let id = start_counting(&rig);
    sleep(Duration::from_secs(2));
    let mut nodes: [usize; 2] = keepers(&rig).try_into().unwrap();
    let held = |node| client(&rig, node).inboxes(PATIENCE).unwrap().len();
    nodes.sort_by_cached_key(|&node| std::cmp::Reverse(held(node)));
    (rig, id, nodes)
}

fn a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals() {
    let rig = start(5, ArbiterKind::Etcd);
    let id = start_counting(&rig);
    for victim in keepers(&rig) {
        let cut = Cut::Apart { victims: vec![victim], one_way: false };
        rig.0.cut(&cut, Traffic::All).unwrap();
        let others = || keepers(&rig).into_iter().filter(|&it| it != victim).count();
        eventually("a new keeper", || (others() == 2).then_some(()));
        rig.0.heal(&cut, Traffic::All).unwrap();
        eventually("the old one's end", || (keepers(&rig).len() == 2).then_some(()));
    }
    stop_counting(&rig, &id).unwrap();
}

fn a_keeper_that_was_given_up_does_not_replace_one_that_lacks_only_the_arbiter() {
    give_up_a_keeper_while_the_other_lacks_the_arbiter(|_| sleep(LONG));
}

fn a_keeper_that_was_given_up_gives_way_even_after_it_has_won() {
    give_up_a_keeper_while_the_other_lacks_the_arbiter(|rig| {
        eventually("its new peer", || (keepers(rig).len() == 3).then_some(()));
    });
}

fn give_up_a_keeper_while_the_other_lacks_the_arbiter(after_its_return: impl Fn(&Rig)) {
    let (rig, id, [sound, victim]) = start_apart_from_the_arbiter();
    let kept = located(&rig, "job ").into_iter().find(|it| it.0 == sound).unwrap().1.id;
    let from_the_arbiter =
        [0, 1, 2].map(|other| Cut::Between { victim: sound, other, one_way: false });
    from_the_arbiter.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    let cut = Cut::Apart { victims: vec![victim], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    sleep(LONG);
    rig.0.heal(&cut, Traffic::All).unwrap();
    after_its_return(&rig);
    let earlier = Vec::from_iter(located(&rig, "job ").into_iter().map(|it| it.1.id));
    from_the_arbiter.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());
    let has_gone = || {
        let now = located(&rig, "job ");
        now.len() == 2 && now.iter().all(|it| it.1.id == kept || !earlier.contains(&it.1.id))
    };
    eventually("its end", || has_gone().then_some(()));
    stop_counting(&rig, &id).unwrap();
}

/// Known issue, so it is expected to fail.
fn a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down() {
    let (rig, id, [victim, _]) = start_apart_from_the_arbiter();
    rig.0.kill_arbiter();
    let cut = Cut::Apart { victims: vec![victim], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    sleep(LONG);
    rig.0.heal(&cut, Traffic::All).unwrap();
    rig.0.restart_arbiter().unwrap();
    let said = stop_counting(&rig, &id).expect_err("it is fixed");
    assert!(said.contains("stage 1"), "{said}");
}
