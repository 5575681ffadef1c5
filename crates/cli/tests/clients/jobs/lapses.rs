//! A replaced keeper is back when both its successors have lacked the arbiter for longer than a lease.

use std::io::Read;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use super::*;

/// A job that has ended with `seq 1000` unread, and the node of one of its keepers.
fn end_a_job() -> (Rig, String, usize) {
    let line = "trap - TERM; seq 1000; sleep 600";
    let (rig, id, [_, node]) = run_apart_from_the_arbiter(start(8, ArbiterKind::Etcd), line);
    ok(&rig, &format!("jobs cancel {id}"));
    (rig, id, node)
}

fn cut_off(rig: &Rig, victims: Vec<usize>) -> Cut {
    let cut = Cut::Apart { victims, one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    cut
}

/// Returns the cut that holds the keeper on `first`, and the nodes of its successors.
fn replace_a_keeper(rig: &Rig, first: usize) -> (Cut, Vec<usize>) {
    let cut = cut_off(rig, vec![first]);
    let successors = eventually("a new pair", || {
        let mut nodes = keepers(rig);
        nodes.retain(|&it| it != first);
        (nodes.len() == 2 && nodes[0] != nodes[1]).then_some(nodes)
    });
    (cut, successors)
}

fn await_leases(rig: &Rig, nodes: &[usize]) -> Vec<driftline_core::NodeId> {
    eventually("their leases end", || {
        let Response::Roster(all) = rig.ask(0, Request::Departed) else { panic!() };
        nodes
            .iter()
            .map(|node| Some(all.iter().find(|it| it.name == format!("n{node}"))?.id))
            .collect()
    })
}

/// An operator declares the successors dead, though they are only cut off.
fn await_a_second_pair(rig: &Rig, cut: Cut, successors: &[usize]) {
    rig.ask(0, Request::DeclareDead(await_leases(rig, successors)));
    rig.0.heal(&cut, Traffic::All).unwrap();
    eventually("its peer", || (keepers(rig).len() >= 4).then_some(()));
}

/// Returns once the keeper on `first` has a peer of its own, with the cut that still holds the others.
fn revive_a_replaced_keeper(rig: &Rig, first: usize) -> Cut {
    let (cut, successors) = replace_a_keeper(rig, first);
    let second_cut = cut_off(rig, successors.clone());
    await_a_second_pair(rig, cut, &successors);
    second_cut
}

fn restart_the_arbiter(rig: &Rig) {
    rig.0.kill_arbiter();
    rig.0.restart_arbiter().unwrap();
}

fn await_names(rig: &Rig, node: usize) {
    let node = rig.node(node);
    eventually("it can take names", || {
        node.listen("any", driftline_client::Framing::Bytes, 1).ok()
    });
}

/// Through `n0`, which is never cut off.
fn attach(rig: &Rig, id: &str) -> Output {
    let machine = rig.machine_with_only(0);
    driftline(rig, &format!("attach {id}")).env("DRIFTLINE_DIR", machine.path()).output().unwrap()
}

pub fn two_pairs_of_keepers_become_one_that_knows_what_was_read() {
    let (rig, id, first) = end_a_job();
    let cut = revive_a_replaced_keeper(&rig, first);
    assert!(attach(&rig, &id).stdout.ends_with(b"\n1000\n"));
    rig.0.heal(&cut, Traffic::All).unwrap();
    eventually("one pair", || (keepers(&rig).len() == 2).then_some(()));
    let again = attach(&rig, &id);
    assert!(again.status.code() == Some(143) && again.stdout.is_empty(), "{again:?}");
}

pub fn known_issue_a_revived_keeper_repeats_nothing_that_its_successors_gave_out() {
    crate::rig::should_panic("the output came twice", || {
        let (rig, id, first) = end_a_job();
        let (cut, successors) = replace_a_keeper(&rig, first);
        assert!(attach(&rig, &id).stdout.ends_with(b"\n1000\n"));
        cut_off(&rig, successors.clone());
        await_a_second_pair(&rig, cut, &successors);
        assert!(attach(&rig, &id).stdout.is_empty(), "the output came twice");
    });
}

/// The job ends while only the successors have its streams, so the revived keeper lacks most of its output.
pub fn a_pair_that_gives_way_hands_over_the_output_that_only_it_has() {
    let line = "trap 'seq 11 300000; exit 7' TERM; seq 10; sleep 600";
    let (rig, id, [_, first]) = run_apart_from_the_arbiter(start(8, ArbiterKind::Etcd), line);
    let (cut, successors) = replace_a_keeper(&rig, first);
    let (machine, mut cancel) =
        (rig.machine_with_only(0), driftline(&rig, &format!("jobs cancel --grace 1m {id}")));
    assert!(cancel.env("DRIFTLINE_DIR", machine.path()).status().unwrap().success());
    let second_cut = cut_off(&rig, successors.clone());
    let runs = await_leases(&rig, &successors);
    rig.0.heal(&cut, Traffic::All).unwrap();
    for node in (0..rig.0.size()).filter(|it| !successors.contains(it)) {
        rig.ask(node, Request::DeclareDead(runs.clone()));
    }
    eventually("its peer", || (keepers(&rig).len() >= 4).then_some(()));
    let early = attach(&rig, &id);
    assert_eq!(early.status.code(), Some(125), "a part passes for the whole");

    rig.0.heal(&second_cut, Traffic::All).unwrap();
    eventually("one pair", || (keepers(&rig).len() == 2).then_some(()));
    let Output { status, stdout, stderr } = attach(&rig, &id);
    assert_eq!(status.code(), Some(7), "{}", String::from_utf8_lossy(&stderr));
    let whole = String::from_iter((1..=300_000).map(|it| format!("{it}\n")));
    assert!([early.stdout, stdout].concat() == whole.as_bytes());
    let log = std::fs::read_to_string(rig.0.node(0).log).unwrap();
    assert!(!log.contains("has taken the name"), "a declaration's reply was misread");
}

/// The successors lack only the arbiter, so they and the keeper that they have replaced all have the streams.
pub fn successors_that_lack_a_restarted_arbiter_get_no_rival_and_lose_no_output() {
    let dir = tempfile::tempdir().unwrap();
    let (rig, id, [_, first]) = start_and_fill_the_quota(dir.path());
    let (cut, successors) = replace_a_keeper(&rig, first);
    let cuts = Vec::from_iter(successors.iter().flat_map(|&it| cut_from_the_arbiter(&rig, it)));
    let adrift = || ok(&rig, "nodes").matches("adrift").count();
    eventually("their leases end", || (adrift() == 3).then_some(()));
    restart_the_arbiter(&rig);
    rig.0.heal(&cut, Traffic::All).unwrap();
    await_names(&rig, first);
    assert!(keepers(&rig).len() <= 3, "the replaced keeper has made a second pair");
    cuts.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());

    let machine = rig.machine_with_only(0);
    let mut reader = driftline(&rig, &format!("attach {id}"));
    let reader = reader.env("DRIFTLINE_DIR", machine.path()).stdout(Stdio::piped());
    let (mut reader, mut read) = (reader.spawn().unwrap(), vec![0; 8 << 20]);
    reader.stdout.as_mut().unwrap().read_exact(&mut read).unwrap();
    kill_process(Pid::from_child(&reader), Signal::TERM).unwrap();
    read.extend(reader.wait_with_output().unwrap().stdout);

    eventually("one pair", || (keepers(&rig).len() == 2).then_some(()));
    let Output { status, stdout, stderr } = attach(&rig, &id);
    assert!(status.success(), "{} bytes: {}", stdout.len(), String::from_utf8_lossy(&stderr));
    assert!([read, stdout].concat() == std::fs::read(dir.path().join("copy")).unwrap());
}

pub fn a_revived_keeper_does_not_repeat_what_its_successors_have_given() {
    revive_one_after_reading(|_| {});
}

/// Nothing on that side of the cut knows of the successors.
pub fn nor_does_it_if_the_arbiter_has_restarted() {
    revive_one_after_reading(restart_the_arbiter);
}

fn revive_one_after_reading(meanwhile: fn(&Rig)) {
    let (rig, id, first) = end_a_job();
    let (cut, successors) = replace_a_keeper(&rig, first);
    assert!(attach(&rig, &id).stdout.ends_with(b"\n1000\n"));
    let second_cut = cut_off(&rig, successors.clone());
    await_leases(&rig, &successors);
    meanwhile(&rig);
    rig.0.heal(&cut, Traffic::All).unwrap();
    await_names(&rig, first);
    let again = std::thread::scope(|scope| {
        let (reader, began) = (scope.spawn(|| attach(&rig, &id)), std::time::Instant::now());
        while !reader.is_finished() && began.elapsed().as_secs() < 15 {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        rig.0.heal(&second_cut, Traffic::All).unwrap();
        reader.join().unwrap()
    });
    assert!(again.stdout.is_empty(), "the output is repeated");
    assert_eq!(again.status.code(), Some(143), "{again:?}");
}
