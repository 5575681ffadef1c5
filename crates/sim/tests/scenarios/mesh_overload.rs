//! The mesh without a core, where suspicion could feed the overload that caused it.

use driftline_mesh::PeerEvent::Lost;
use driftline_sim::{Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Traffic};

use crate::mesh::{cluster, confine, has_lost, others, run, witnesses};

/// One node, which is no witness, and all the others watch each other.
fn star(machines: usize) -> (Meshes, Machine) {
    let mut m = cluster(machines);
    let centre = others(&m)[machines / 2];
    for peer in m.machines().filter(|&it| it != centre) {
        m.watch(centre, peer).unwrap();
        m.watch(peer, centre).unwrap();
    }
    run(&mut m, 3 * SECOND);
    (m, centre)
}

#[track_caller]
fn assert_no_loss(m: &Meshes) {
    assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "a living node was given up");
}

fn sent_during(m: &mut Meshes, machine: Machine, span: Micros) -> u64 {
    let sent = |m: &Meshes| m.packets_sent(machine).routine + m.packets_sent(machine).probing;
    let before = sent(m);
    run(m, span);
    sent(m) - before
}

/// A filter parts it from the hubs, so it knocks at all its peers, which takes its thread many seconds.
#[test]
fn a_nodes_own_knocks_do_not_silence_it() {
    let (mut m, centre) = star(200);
    m.slow_sending(centre, 10 * MS);
    let hubs = witnesses(&m)[..3].to_vec();
    m.strike(Fault::Cut { from: vec![centre], to: hubs, one_way: false, traffic: Traffic::Links });
    run(&mut m, 20 * SECOND);
    assert_no_loss(&m);
}

/// The probes that a brief silence has set off come faster than it can answer them.
#[test]
fn a_node_that_all_its_peers_probe_is_not_kept_silent_by_them() {
    let (mut m, centre) = star(200);
    let cut = m.strike(confine(&m, centre, &[], Traffic::All));
    run(&mut m, 1_400 * MS);
    m.slow_sending(centre, 20 * MS);
    m.heal(cut);
    run(&mut m, 20 * SECOND);
    assert_no_loss(&m);
}

/// Dozens of nodes may share the machine that is cut off, and must all have time for their verdicts.
#[test]
fn a_node_that_is_cut_off_does_not_look_for_a_filter_on_each_of_its_paths() {
    let (mut m, centre) = star(400);
    m.strike(confine(&m, centre, &[], Traffic::All));
    let sent = sent_during(&mut m, centre, 5 * SECOND);
    assert!(m.machines().all(|peer| peer == centre || has_lost(&m, centre, peer)));
    assert!(sent <= 8 * 400, "it sent {sent}");
}

#[test]
fn a_queue_that_drops_a_few_heartbeats_is_not_flooded_with_more() {
    let mut m = cluster(12);
    let node = others(&m)[0];
    let calm = sent_during(&mut m, node, 9 * SECOND);
    m.strike(Fault::Slow(
        node,
        Impairment { delay: 100 * MS, loss_percent: 5, bytes_per_second: 0 },
    ));
    m.report_overrun(node);
    let sent = sent_during(&mut m, node, 9 * SECOND);
    assert!(sent <= 2 * calm, "it sent {sent}, and {calm} when calm");
}
