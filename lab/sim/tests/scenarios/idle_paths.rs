//! Paths that pass heartbeats but no data, while nothing is sent on them.

use driftline_mesh::PeerEvent::Lost;
use driftline_sim::{Impairment, Meshes, Setup, Trace};

use crate::mesh::{cluster, confine, has_lost, link, others, run};
use crate::mesh_links::congest;
use crate::support::*;

fn data_cuts() -> impl Iterator<Item = (bool, Traffic)> {
    [Traffic::Links, Traffic::Large].into_iter().flat_map(|it| [(false, it), (true, it)])
}

/// Every node has a link to the next `peers`, and has had for a while.
fn linked(machines: usize, peers: usize) -> Meshes {
    let mut m = cluster(machines);
    for (machine, step) in (0..machines).flat_map(|it| (1..=peers).map(move |step| (it, step))) {
        m.send(machine, (machine + step) % machines, 8).unwrap();
    }
    run(&mut m, 3 * SECOND);
    m
}

fn losses(m: &Meshes) -> Vec<(Machine, Machine)> {
    let mut losses =
        Vec::from_iter(m.events.iter().filter(|it| it.3 == Lost).map(|it| (it.1, it.2)));
    losses.sort_unstable();
    losses
}

#[test]
fn an_idle_stream_across_a_path_that_passes_only_heartbeats_is_told_in_time() {
    for ((one_way, traffic), phase) in data_cuts().flat_map(|it| (0..4).map(move |at| (it, at))) {
        let mut s = Scenario::new(2);
        let (writer, reader) = s.pipe(1, 0);
        s.run(2 * SECOND + phase * 200 * MS);
        let calls = [s.watch_for_loss(writer), s.start_read(reader, 8)];
        s.strike(Fault::Cut { from: vec![0], to: vec![1], one_way, traffic });
        s.run(PROMISED);
        assert!(calls.iter().all(|&call| s.poll(call).is_some()), "{traffic:?}, {one_way}");
        s.finish();
    }
}

#[test]
fn a_move_does_not_put_off_the_error_of_an_idle_stream() {
    for (traffic, moment) in
        (100..4_400).step_by(200).flat_map(|it| [(Traffic::Links, it), (Traffic::Large, it)])
    {
        for phase in 0..4 {
            let mut s = Scenario::new(4);
            let (writer, reader) = s.pipe(0, 1);
            s.run(2 * SECOND + phase * 200 * MS);
            let (read, limit) = (s.start_read(reader, 8), s.now() + PROMISED);
            s.watch_for_loss(writer);
            s.strike(Fault::Cut { from: vec![0], to: vec![1, 2, 3], one_way: false, traffic });
            s.run(moment * MS);
            s.start_move(reader.process, 2);
            s.run(limit - s.now());
            assert!(
                s.poll(read).is_some(),
                "{traffic:?}, with a move after {moment} ms, phase {phase}"
            );
            s.finish();
        }
    }
}

/// An open defect, asserted to fail: a trial counts only once the peer has answered a probe.
#[test]
#[should_panic(expected = "the loss came late")]
fn a_silence_just_after_a_filter_does_not_put_the_loss_off() {
    for (phase, gap) in
        (0..8).flat_map(|it| [700, 800, 900, 1_000, 1_100].map(|gap| (it * 100, gap)))
    {
        let mut m = linked(2, 1);
        run(&mut m, phase * MS);
        m.strike(confine(&m, 0, &[], Traffic::Large));
        run(&mut m, gap * MS);
        m.strike(confine(&m, 0, &[], Traffic::All));
        run(&mut m, PROMISED - gap * MS);
        assert!(has_lost(&m, 0, 1), "the loss came late");
    }
}

/// The small frame that has waited crosses when the filter goes, though no large one ever could.
#[test]
fn a_filter_that_gives_way_to_a_wrong_mtu_does_not_put_the_loss_off() {
    for (phase, lasting) in
        (0..4).flat_map(|it| (2_000..4_400).step_by(100).map(move |lasting| (it * 200, lasting)))
    {
        let mut m = linked(2, 1);
        run(&mut m, phase * MS);
        let filter = m.strike(confine(&m, 0, &[], Traffic::Links));
        m.strike(confine(&m, 0, &[], Traffic::Large));
        m.send(0, 1, 8).unwrap();
        m.send(1, 0, 8).unwrap();
        run(&mut m, lasting * MS);
        m.heal(filter);
        run(&mut m, PROMISED - lasting * MS);
        assert_eq!(losses(&m), [(0, 1), (1, 0)], "after a filter of {lasting} ms, phase {phase}");
    }
}

/// The two have lost each other, and one watches the other anew. Its link's padding crosses.
#[test]
fn a_new_watch_across_a_one_way_wrong_mtu_ends_in_time() {
    for seed in [5_551_661, 5_553_485] {
        driftline_sim::run_mesh_seed(seed, Trace::default()).unwrap();
    }
}

/// Whichever side the hubs are on, and however few of a node's links cross.
#[test]
fn just_the_pairs_that_a_filter_parts_lose_each_other() {
    for ((one_way, traffic), side) in data_cuts().flat_map(|it| [1, 7, 20].map(|side| (it, side))) {
        let mut m = linked(40, 5);
        let (from, to) = ((0..side).collect(), (side..40).collect());
        m.strike(Fault::Cut { from, to, one_way, traffic });
        run(&mut m, 4_700 * MS);
        let pairs = (0..40).flat_map(|a| (0..40).map(move |b| (a, b)));
        let is_linked = |a: usize, b: usize| a.abs_diff(b) <= 5 || a.abs_diff(b) >= 35;
        let parted =
            Vec::from_iter(pairs.filter(|&(a, b)| is_linked(a, b) && (a < side) != (b < side)));
        assert_eq!(losses(&m), parted, "{traffic:?}, one way: {one_way}");
        run(&mut m, 10 * SECOND);
        assert_eq!(losses(&m), parted);
    }
}

#[test]
fn a_node_with_hundreds_of_idle_peers_loses_them_all_in_time() {
    let mut m = cluster(400);
    (1..400).for_each(|peer| m.send(0, peer, 8).unwrap());
    run(&mut m, 3 * SECOND);
    m.strike(confine(&m, 0, &[], Traffic::Large));
    run(&mut m, 4_700 * MS);
    assert!((1..400).all(|peer| has_lost(&m, 0, peer)));
}

#[test]
fn idle_nodes_with_one_way_round_lose_nobody() {
    for (traffic, relay) in
        (1..60).step_by(9).flat_map(|it| [(Traffic::Links, it), (Traffic::Large, it)])
    {
        let mut m = linked(60, 10);
        m.strike(confine(&m, 0, &[relay], traffic));
        run(&mut m, 15 * SECOND);
        assert_eq!(losses(&m), [], "{traffic:?} by {relay}");
    }
}

#[test]
fn a_filter_of_under_one_and_a_half_seconds_loses_no_idle_peer() {
    for ((one_way, traffic), machines) in data_cuts().flat_map(|it| [(it, 2), (it, 12)]) {
        let mut m = linked(machines, machines / 2);
        for phase in 0..8 {
            let filter = m.strike(Fault::Cut {
                from: vec![0],
                to: (1..machines).collect(),
                one_way,
                traffic,
            });
            run(&mut m, 1_499 * MS);
            m.heal(filter);
            run(&mut m, 2_500 * MS + phase * 100 * MS);
        }
        assert_eq!(losses(&m), []);
    }
}

#[test]
fn idle_nodes_outlast_a_full_queue_that_passes_no_large_packet() {
    for machines in [2, 12] {
        let mut m = linked(machines, machines / 2);
        congest(&mut m, 30);
        run(&mut m, 10 * SECOND);

        // Other programs fill this one, which is too short to show by its round trip alone.
        let queue =
            m.strike(Fault::Slow(0, Impairment { delay: 20 * MS, ..Impairment::default() }));
        run(&mut m, 12 * SECOND);
        let overflow = m.strike(confine(&m, 0, &[], Traffic::Large));
        run(&mut m, 30 * SECOND);
        [queue, overflow].into_iter().for_each(|fault| m.heal(fault));
        run(&mut m, 10 * SECOND);
        assert_eq!(losses(&m), [], "among {machines}");
    }
}

#[test]
fn hubs_that_die_or_starve_cost_no_loss_and_others_take_their_place() {
    let mut m = linked(30, 5);
    let first = m.witnesses(&m.roster(|_| true, |_| false));
    first[..2].iter().for_each(|&it| _ = m.strike(Fault::PowerLoss(it)));
    m.strike(Fault::Starve(first[2], 9 * SECOND));
    run(&mut m, 20 * SECOND);
    assert!(losses(&m).iter().all(|(_, lost)| first[..2].contains(lost)));

    let (a, b) = (0..29)
        .map(|it| (it, it + 1))
        .find(|(a, b)| !first.contains(a) && !first.contains(b))
        .unwrap();
    m.strike(confine(&m, a, &[], Traffic::Links));
    run(&mut m, 5 * SECOND);
    assert!(has_lost(&m, a, b) && has_lost(&m, b, a));
}

/// Two hubs are struck, and then a node that is none. It and its neighbour must lose each other.
fn filter_beside_ailing_hubs(traffic: Traffic, ailment: impl Fn(&Meshes, Machine) -> Fault) {
    for pause in [0, 700 * MS, 3 * SECOND, 9 * SECOND] {
        let mut m = linked(12, 4);
        let hubs = &m.witnesses(&m.roster(|_| true, |_| false))[..3];
        hubs[..2].iter().for_each(|&hub| _ = m.strike(ailment(&m, hub)));
        run(&mut m, pause);
        assert_eq!(losses(&m), []);
        let a = (0..11).find(|a| !hubs.contains(a) && !hubs.contains(&(a + 1))).unwrap();
        m.strike(confine(&m, a, &[], traffic));
        run(&mut m, PROMISED);
        assert!(has_lost(&m, a, a + 1) && has_lost(&m, a + 1, a), "the loss came late");
    }
}

#[test]
fn hubs_that_are_starved_or_have_no_udp_hide_no_filter() {
    for traffic in [Traffic::Links, Traffic::Large] {
        filter_beside_ailing_hubs(traffic, |_, hub| Fault::Starve(hub, 8 * SECOND));
        filter_beside_ailing_hubs(traffic, |m, hub| confine(m, hub, &[], Traffic::Datagrams));
    }
}

/// The third hub's prompt answers show that the queue is not the node's own.
#[test]
fn hubs_that_have_become_slow_hide_no_wrong_mtu() {
    let queue = Impairment { delay: 100 * MS, ..Impairment::default() };
    filter_beside_ailing_hubs(Traffic::Large, |_, hub| Fault::Slow(hub, queue));
}

/// Only a main loop accepts a knock's connection.
#[test]
fn idle_nodes_whose_one_way_round_is_starved_lose_nobody() {
    for seed in 0..10 {
        let mut m = Meshes::new(&Setup { seed, ..Setup::plain(3) }, Trace::default());
        link(&mut m, 0, 1);
        m.strike(Fault::Starve(2, 8 * SECOND));
        run(&mut m, SECOND);
        m.strike(confine(&m, 0, &[2], Traffic::Links));
        run(&mut m, 30 * SECOND);
        assert_eq!(losses(&m), [], "a pair with a way round was lost");
    }
}

#[test]
fn idle_nodes_without_udp_outlast_a_path_that_loses_many_packets() {
    let mut m = linked(2, 1);
    m.strike(Fault::Slow(0, Impairment { delay: 50 * MS, loss_percent: 30, bytes_per_second: 0 }));
    m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    run(&mut m, 120 * SECOND);
    assert_eq!(losses(&m), [], "a living node was lost");
}

/// No connection can be made or kept but the link, as when the peer's port is flooded with callers.
#[test]
fn an_open_link_is_proof_enough_where_no_knock_is_accepted() {
    let mut m = cluster(2);
    link(&mut m, 0, 1);
    m.refuse_knocks();
    run(&mut m, 30 * SECOND);
    assert_eq!(m.events, []);
}

#[test]
fn the_tests_of_a_calm_node_do_not_grow_with_its_peers() {
    let rate = |peers| {
        let mut m = linked(100, peers);
        let sent = |m: &Meshes| {
            m.machines().map(|it| m.packets_sent(it)).map(|it| it.routine + it.probing).sum::<u64>()
        };
        let before = sent(&m);
        run(&mut m, 4 * SECOND);
        sent(&m) - before
    };
    let (few, many) = (rate(2), rate(40));
    assert!(many <= few + few / 50, "{few} and {many}");
}

#[test]
fn a_calm_heartbeat_thread_wakes_only_for_its_six_beats_a_second() {
    let mut m = linked(60, 10);
    run(&mut m, 10 * SECOND);
    let before = Vec::from_iter(m.machines().map(|it| m.wakings(it)));
    run(&mut m, 10 * SECOND);
    let most = others(&m).into_iter().map(|it| m.wakings(it) - before[it]).max();
    assert!(most <= Some(61), "{most:?}");
}

/// With fewer columns, most nodes get three new witnesses at once.
#[test]
fn a_change_of_the_roster_sets_off_no_probes() {
    let mut m = cluster(400);
    let pairs = (0..300).flat_map(|a| (1..=20).map(move |step| (a, (a + step) % 300)));
    pairs.for_each(|(a, b)| m.watch(a, b).unwrap());
    run(&mut m, 3 * SECOND);
    let probes = |m: &Meshes| m.machines().map(|it| m.packets_sent(it).probing).sum::<u64>();
    let (before, roster) = (probes(&m), m.roster(|it| it < 300, |_| false));
    m.machines().for_each(|machine| m.set_roster(machine, &roster));
    run(&mut m, 5 * SECOND);
    assert_eq!(probes(&m), before);
}
