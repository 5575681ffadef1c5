//! The mesh's two verdicts: lateness is reported, and only silence ends a session.

use std::time::Duration;

use driftline_mesh::PeerEvent::Lost;
use driftline_sim::{
    Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Traffic, run_mesh_scale_in,
    run_slow_readers, run_zone_loss,
};

use crate::mesh::{
    cluster, confine, has_lost, is_reported, link, others, patient_cluster, run, witnesses,
};

const GIVE_UP: Micros = 30 * SECOND;

/// Two nodes that are no witnesses, and have a link.
fn pair(mut m: Meshes) -> (Meshes, Machine, Machine) {
    let [a, b, ..] = others(&m)[..] else { panic!("too few machines") };
    link(&mut m, a, b);
    (m, a, b)
}

fn patient_pair() -> (Meshes, Machine, Machine) {
    pair(patient_cluster(12, Duration::from_micros(GIVE_UP)))
}

/// Each leaves no way between that machine and any other.
fn faults(machine: Machine) -> Vec<Fault> {
    let (one, rest) = (vec![machine], Vec::from_iter((0..12).filter(|&it| it != machine)));
    let mut faults = vec![Fault::Pause(machine), Fault::Partition(one.clone())];
    for traffic in [Traffic::All, Traffic::Links, Traffic::Large] {
        for (from, to) in [(one.clone(), rest.clone()), (rest.clone(), one.clone())] {
            faults.push(Fault::Cut { from, to, one_way: true, traffic });
        }
    }
    faults
}

/// A delay that builds up as a queue does.
fn slow_down(m: &mut Meshes, machine: Machine, most: Micros) {
    for delay in (200 * MS..=most).step_by(200 * MS as usize) {
        m.strike(Fault::Slow(machine, Impairment { delay, ..Impairment::default() }));
        run(m, 500 * MS);
    }
}

#[track_caller]
fn assert_no_loss(m: &Meshes) {
    assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "a living node was given up");
}

#[test]
fn readers_behind_a_long_and_lossy_path_are_not_lost_and_are_hardly_probed() {
    for (delay, loss_percent) in [(700, 10), (1_200, 20)] {
        let report = run_slow_readers(delay * MS, loss_percent).unwrap();
        assert!(report.false_losses == 0 && report.probing <= 25, "{report:?}");
        assert_eq!(report.waiting, 0, "links had not regained their speed after 5 s");
    }
}

#[test]
fn the_loss_of_a_zone_under_load_is_no_collapse() {
    let report = run_zone_loss(1, 4, 60, 40).unwrap();
    assert!(report.false_losses == 0 && report.final_queue < 100 * MS, "{report:?}");
}

#[test]
fn the_loss_of_a_tenth_costs_a_bounded_rate_and_no_living_node() {
    run_mesh_scale_in(10, 1, 300, 200).unwrap();
}

#[test]
fn a_fault_that_is_shorter_than_give_up_is_reported_in_time_and_ends_nothing() {
    for length in [12 * SECOND, GIVE_UP - 3 * SECOND] {
        for index in 0..faults(0).len() {
            let (mut m, a, b) = patient_pair();
            let fault = faults(b).remove(index);
            let struck = m.strike(fault.clone());
            run(&mut m, 5 * SECOND);
            assert!(is_reported(&m, a, b), "{fault:?}");
            m.send(a, b, 4_000).unwrap();
            run(&mut m, length - 5 * SECOND);
            m.heal(struck);
            run(&mut m, 5 * SECOND);
            assert_no_loss(&m);
            assert!(
                m.waited(a, b).is_none() && !is_reported(&m, a, b) && !is_reported(&m, b, a),
                "{fault:?}"
            );
        }
    }
}

/// The peers send nothing large, and have too many peers to knock at each. Returns when the last of them reported it.
fn report_a_wrong_mtu_on_idle_paths(machines: usize) -> Micros {
    let mut m = patient_cluster(machines, Duration::from_micros(GIVE_UP));
    let nodes = others(&m);
    for (index, &a) in nodes.iter().enumerate() {
        nodes
            .iter()
            .skip(index + 1)
            .take(if index == 0 { machines } else { 3 })
            .for_each(|&b| link(&mut m, a, b));
    }
    run(&mut m, 3 * SECOND);
    let (victim, peers) = (nodes[0], &nodes[1..]);
    let (struck, began) = (m.strike(confine(&m, victim, &[], Traffic::Large)), m.now());
    let all_report = |m: &Meshes| peers.iter().all(|&it| is_reported(m, it, victim));
    while !all_report(&m) {
        assert!(m.now() < began + 7 * SECOND, "a peer says nothing among {machines}");
        run(&mut m, 100 * MS);
    }
    let (took, reports) = (m.now() - began, m.reports.len());
    run(&mut m, 15 * SECOND);
    assert!(
        m.reports[reports..].iter().all(|it| it.2 != victim),
        "a report flaps among {machines}"
    );
    m.heal(struck);
    run(&mut m, 5 * SECOND);
    assert!(peers.iter().all(|&it| !is_reported(&m, it, victim)));
    assert_no_loss(&m);
    took
}

#[test]
fn a_wrong_mtu_is_reported_by_idle_peers_too_and_ends_nothing() {
    for machines in [8, 12, 30] {
        report_a_wrong_mtu_on_idle_paths(machines);
    }
}

/// An open defect, asserted to fail: they begin to knock at the node's first complaint, which waits for its hubs to fail.
#[test]
#[should_panic(expected = "the report came late")]
fn idle_peers_report_a_wrong_mtu_in_time() {
    assert!(report_a_wrong_mtu_on_idle_paths(12) <= 5 * SECOND, "the report came late");
}

#[test]
fn one_that_is_longer_ends_the_session_at_give_up() {
    for index in 0..=faults(0).len() {
        let (mut m, a, b) = patient_pair();
        let fault = faults(b).get(index).cloned().unwrap_or(Fault::PowerLoss(b));
        m.strike(fault.clone());
        run(&mut m, GIVE_UP - 2 * SECOND);
        assert_no_loss(&m);
        run(&mut m, 2_600 * MS);
        assert!(has_lost(&m, a, b) && (!m.is_up(b) || has_lost(&m, b, a)), "{fault:?}");
    }
}

#[test]
fn a_proven_death_does_not_wait_for_give_up() {
    for is_killed in [true, false] {
        let (mut m, a, b) = patient_pair();
        m.strike(if is_killed { Fault::Crash(b) } else { Fault::PowerLoss(b) });
        if !is_killed {
            m.supersede(a, b);
        }
        run(&mut m, 5 * SECOND);
        assert!(has_lost(&m, a, b), "killed: {is_killed}");
    }
}

#[test]
fn a_node_behind_a_deep_queue_is_reported_and_kept_and_its_death_is_late_by_that_queue_only() {
    let (mut m, a, b) = pair(cluster(12));
    slow_down(&mut m, b, 5 * SECOND);
    run(&mut m, 60 * SECOND);
    assert_no_loss(&m);
    assert!(is_reported(&m, a, b) && is_reported(&m, b, a));
    m.strike(Fault::PowerLoss(b));
    run(&mut m, 10 * SECOND);
    assert!(has_lost(&m, a, b));
}

#[test]
fn the_death_of_a_slow_node_is_reported_in_time() {
    for delay in [400 * MS, 800 * MS, 1_200 * MS] {
        let (mut m, a, b) = pair(cluster(12));
        slow_down(&mut m, b, delay);
        m.strike(Fault::PowerLoss(b));
        run(&mut m, 5 * SECOND);
        assert!(is_reported(&m, a, b) || has_lost(&m, a, b), "behind {delay}");
    }
}

/// Only the side that still hears the other is watching, so nobody tells it of a loss.
#[test]
fn a_one_way_partition_ends_in_time_whichever_side_the_witnesses_are_on() {
    for (machines, split) in [(6, 3), (30, 7), (30, 15), (30, 23)] {
        let mut m = cluster(machines);
        let pairs = || (0..split).flat_map(|a| (split..machines).map(move |b| (a, b)));
        pairs().for_each(|(a, b)| m.watch(a, b).unwrap());
        let (from, to) = ((0..split).collect(), (split..machines).collect());
        m.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
        run(&mut m, 5 * SECOND);
        assert!(
            pairs().all(|(a, b)| has_lost(&m, a, b) || is_reported(&m, a, b)),
            "{split} of {machines}"
        );
        run(&mut m, 1_500 * MS);
        assert!(pairs().all(|(a, b)| has_lost(&m, a, b)), "{split} of {machines}");
    }
}

#[test]
fn two_cuts_in_a_row_are_reported_from_the_first_and_end_the_session_by_the_second() {
    let (mut m, a, b) = patient_pair();
    let first = m.strike(confine(&m, a, &[], Traffic::All));
    run(&mut m, 3 * SECOND);
    m.strike(confine(&m, b, &[], Traffic::All));
    m.heal(first);
    run(&mut m, 2 * SECOND);
    assert!(is_reported(&m, a, b) && is_reported(&m, b, a));
    run(&mut m, GIVE_UP - 1_400 * MS);
    assert!(has_lost(&m, a, b) && has_lost(&m, b, a));
}

/// The last heartbeats of the dead wait in their sockets.
#[test]
fn paused_witnesses_put_no_loss_off() {
    let (mut m, a, b) = patient_pair();
    let pauses = Vec::from_iter(witnesses(&m).into_iter().map(|it| m.strike(Fault::Pause(it))));
    run(&mut m, SECOND);
    m.strike(Fault::PowerLoss(b));
    run(&mut m, 3 * SECOND);
    pauses.into_iter().for_each(|pause| m.heal(pause));
    run(&mut m, GIVE_UP - 2_400 * MS);
    assert!(has_lost(&m, a, b));
}
