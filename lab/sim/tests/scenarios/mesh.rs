//! The mesh without a core: witnesses, suspicion, and giving up.

use std::time::Duration;

use driftline_core::Limits;
use driftline_mesh::PeerEvent::{self, Cleared, Lost, Reset, Suspected, Unreachable};
use driftline_sim::{
    Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Setup, Trace, Traffic, run_mesh_scale,
    run_mesh_seed,
};

/// A cluster in three zones, which has run for long enough to have evidence of every node.
pub fn cluster(machines: usize) -> Meshes {
    patient_cluster(machines, Limits::GIVE_UP_DEFAULT)
}

pub fn patient_cluster(machines: usize, give_up: Duration) -> Meshes {
    let limits = Limits { give_up, ..Limits::default() };
    let zones = (0..machines as u32).map(|machine| machine % 3).collect();
    let mut m = Meshes::new(&Setup { zones, limits, ..Setup::plain(machines) }, Trace::default());
    run(&mut m, 3 * SECOND);
    m
}

#[track_caller]
pub fn run(m: &mut Meshes, span: Micros) {
    m.run(span).unwrap();
}

/// Opens a link between the two, so that each watches the other.
pub fn link(m: &mut Meshes, a: Machine, b: Machine) {
    m.send(a, b, 8).unwrap();
    run(m, SECOND);
    assert_eq!(m.waited(a, b), None);
}

/// What `machine` has been told of `peer`.
pub fn told(m: &Meshes, machine: Machine, peer: Machine) -> Vec<PeerEvent> {
    m.events.iter().filter(|it| (it.1, it.2) == (machine, peer)).map(|it| it.3).collect()
}

pub fn has_lost(m: &Meshes, machine: Machine, peer: Machine) -> bool {
    told(m, machine, peer).contains(&Lost)
}

/// Whether the last report that `machine` has had of `peer` is that it is unreachable.
pub fn is_reported(m: &Meshes, machine: Machine, peer: Machine) -> bool {
    m.reports
        .iter()
        .rfind(|it| (it.1, it.2) == (machine, peer))
        .is_some_and(|it| it.3 == Unreachable)
}

/// Cuts `machine` off from all but these.
pub fn confine(m: &Meshes, machine: Machine, to: &[Machine], traffic: Traffic) -> Fault {
    let to = m.machines().filter(|it| *it != machine && !to.contains(it)).collect();
    Fault::Cut { from: vec![machine], to, one_way: false, traffic }
}

pub fn witnesses(m: &Meshes) -> Vec<Machine> {
    m.witnesses(&m.roster(|_| true, |_| false))
}

pub fn others(m: &Meshes) -> Vec<Machine> {
    m.machines().filter(|it| !witnesses(m).contains(it)).collect()
}

/// The oldest evidence that any of these has of another, over a second.
fn oldest_evidence(m: &mut Meshes, among: &[Machine]) -> Micros {
    let pairs = || among.iter().flat_map(|a| among.iter().map(move |b| (*a, *b)));
    let sample = |_| {
        run(m, 20 * MS);
        pairs().filter(|(a, b)| a != b).map(|(a, b)| m.age(a, b)).max().unwrap()
    };
    (0..50).map(sample).max().unwrap()
}

fn routine_rate(m: &mut Meshes) -> u64 {
    let total = |m: &Meshes| m.machines().map(|it| m.packets_sent(it).routine).sum::<u64>();
    let before = total(m);
    run(m, 2 * SECOND);
    (total(m) - before) / 2
}

#[test]
fn random_runs_keep_the_contract() {
    // These once lost a living peer, or reported a loss late.
    for seed in (0..600).chain([2_061_319, 3_035_292, 2_086_939, 3_029_413, 3_039_278]) {
        let outcome = run_mesh_seed(seed, Trace::default());
        assert_eq!(outcome, Ok(()), "cargo xtask mesh --from {seed} --seeds 1 --trace");
    }
}

/// A second one-way cut begins while the first is a second old.
#[test]
#[should_panic(expected = "has not lost")]
fn a_loss_is_in_time_though_two_cuts_overlap() {
    run_mesh_seed(3_162, Trace::default()).unwrap();
}

/// A probe passes one cut, and its answer must not wait in TCP for the next.
#[test]
fn an_answer_that_sat_out_a_one_way_cut_proves_nothing() {
    run_mesh_seed(25_011_630, Trace::default()).unwrap();
}

#[test]
fn a_one_way_cut_that_turns_round_puts_no_loss_off() {
    for (had_udp, turn) in (0..18).flat_map(|it| [true, false].map(|udp| (udp, it * 250 * MS))) {
        let mut m = cluster(2);
        // If the other watched too, it would give up in time and say so.
        m.watch(0, 1).unwrap();
        if !had_udp {
            let filter = m.strike(confine(&m, 0, &[], Traffic::Datagrams));
            run(&mut m, 5 * SECOND);
            m.heal(filter);
        }
        let cut = |from, to| Fault::Cut { from, to, one_way: true, traffic: Traffic::All };
        let first = m.strike(cut(vec![1], vec![0]));
        run(&mut m, turn);
        m.heal(first);
        m.strike(cut(vec![0], vec![1]));
        run(&mut m, 5 * SECOND - turn);
        assert!(has_lost(&m, 0, 1), "at {turn}, with UDP before: {had_udp}");
    }
}

#[test]
fn the_loss_of_a_zone_costs_two_packets_a_peer_and_a_constant() {
    run_mesh_scale(1, 300, 200).unwrap();
}

/// Every node dials a hundred others at once, and no main loop can keep up.
#[test]
fn overload_does_not_set_off_a_storm_of_probes() {
    let mut m = cluster(200);
    for (machine, step) in m.machines().flat_map(|it| (1..=100).map(move |step| (it, step))) {
        m.send(machine, (machine + step) % 200, 8).unwrap();
    }
    m.machines().for_each(|machine| _ = m.strike(Fault::Starve(machine, 9 * SECOND)));
    run(&mut m, 2 * SECOND);
    let sent = |m: &Meshes| m.machines().map(|it| m.packets_sent(it).probing).sum::<u64>();
    let before = sent(&m);
    run(&mut m, 10 * SECOND);

    let rate = (sent(&m) - before) / 10 / 200;
    assert!(rate <= 40, "each node sent {rate} a second");
    assert_eq!(m.events, []);
}

/// A hundred nodes that all watch each other, and whose heartbeats take half of their one core.
fn crowd() -> Meshes {
    let mut m = cluster(100);
    for (machine, step) in m.machines().flat_map(|it| (1..100).map(move |step| (it, step))) {
        m.watch(machine, (machine + step) % 100).unwrap();
    }
    let cost = SECOND / 2 / routine_rate(&mut m);
    m.share_core(cost);
    run(&mut m, 3 * SECOND);
    // Other work takes most of the core for a while.
    m.share_core(5 * cost);
    run(&mut m, 2 * SECOND);
    m.share_core(cost);
    m
}

#[test]
fn heartbeat_threads_that_are_short_of_a_core_lose_nobody_and_calm_down() {
    let mut m = crowd();
    run(&mut m, 25 * SECOND);
    assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "a living node was given up");
    assert!(oldest_evidence(&mut m, &Vec::from_iter(0..100)) < 1_800 * MS);

    m.strike(Fault::PowerLoss(7));
    run(&mut m, 5 * SECOND);
    assert!((0..100).all(|it| it == 7 || has_lost(&m, it, 7)));
}

#[test]
fn a_node_that_stays_short_of_a_core_still_loses_the_dead() {
    assert!(loses_the_dead_while_short_of_a_core(15 * SECOND));
}

/// An open defect, asserted to fail: the living are then as silent as the dead.
#[test]
#[should_panic(expected = "the loss came late")]
fn a_node_that_stays_short_of_a_core_loses_the_dead_in_time() {
    assert!(loses_the_dead_while_short_of_a_core(5 * SECOND), "the loss came late");
}

fn loses_the_dead_while_short_of_a_core(within: Micros) -> bool {
    let mut m = cluster(8);
    m.watch(0, 1).unwrap();
    let cost = SECOND / routine_rate(&mut m);
    m.share_core(2 * cost);
    run(&mut m, 2 * SECOND);
    m.share_core(cost);
    m.strike(Fault::PowerLoss(1));
    run(&mut m, within);
    has_lost(&m, 0, 1)
}

#[test]
fn a_death_or_a_wrong_mtu_is_reported_in_time_among_any_number() {
    for machines in [2, 3, 12, 50] {
        for traffic in [Traffic::All, Traffic::Large] {
            let mut m = cluster(machines);
            link(&mut m, 0, 1);
            run(&mut m, 4 * SECOND);
            m.strike(confine(&m, 1, &[], traffic));
            run(&mut m, 5 * SECOND);
            assert!(has_lost(&m, 0, 1), "{traffic:?} among {machines}");
        }
    }
}

#[test]
fn a_slow_node_loses_the_dead_in_time() {
    let mut m = cluster(12);
    link(&mut m, 0, 1);
    m.strike(Fault::Slow(0, Impairment { delay: 200 * MS, ..Impairment::default() }));
    run(&mut m, 8 * SECOND);
    m.strike(Fault::PowerLoss(1));
    run(&mut m, 5 * SECOND);
    assert!(has_lost(&m, 0, 1), "the loss came late");
}

#[test]
fn an_overloaded_node_that_begins_to_watch_a_dead_one_loses_it_in_time() {
    let is_in_time = |seed| {
        let mut m = Meshes::new(&Setup { seed, ..Setup::plain(8) }, Trace::default());
        run(&mut m, 3 * SECOND);
        m.strike(Fault::Starve(0, 500 * MS));
        m.strike(Fault::PowerLoss(1));
        run(&mut m, 3_500 * MS);
        m.watch(0, 1).unwrap();
        run(&mut m, 1_500 * MS);
        has_lost(&m, 0, 1)
    };
    assert!((0..20).all(is_in_time), "the loss came late");
}

#[test]
fn slow_witnesses_put_off_no_loss_on_other_machines() {
    let mut m = cluster(25);
    let (witnesses, others) = (witnesses(&m), others(&m));
    let (watcher, dead) = (others[0], others[1]);
    link(&mut m, watcher, dead);
    for &witness in &witnesses {
        m.strike(Fault::Slow(witness, Impairment { delay: 200 * MS, ..Impairment::default() }));
    }
    run(&mut m, 4 * SECOND);
    m.strike(Fault::PowerLoss(dead));
    run(&mut m, 5 * SECOND);
    assert!(has_lost(&m, watcher, dead));
}

#[test]
fn an_overloaded_node_keeps_a_peer_whose_datagrams_are_held_up() {
    let mut m = cluster(8);
    let starvation = m.strike(Fault::Starve(0, 48 * SECOND));
    for delay in (1..=16).map(|step| step * 200 * MS) {
        m.strike(Fault::Slow(1, Impairment { delay, ..Impairment::default() }));
        run(&mut m, 500 * MS);
    }
    m.heal(starvation);
    m.watch(0, 1).unwrap();
    m.strike(Fault::Starve(0, 48 * SECOND));
    run(&mut m, 60 * SECOND);
    assert!(!has_lost(&m, 0, 1));
}

/// Only probes are left, and far more peers than the budget could ask if answers did not refund it.
#[test]
fn a_peer_is_not_lost_for_waiting_its_turn_to_be_asked() {
    let mut m = cluster(1_100);
    let alone = m.roster(|it| it == 0, |_| false);
    m.set_roster(0, &alone);
    (1..1_100).for_each(|peer| m.watch(0, peer).unwrap());
    run(&mut m, 12 * SECOND);
    assert_eq!((&m.events[..], &m.reports[..]), (&[][..], &[][..]));
    // One for each peer whenever its proof is 1.8 s old.
    assert!(m.packets_sent(0).probing <= 7 * 1_100);
}

#[test]
fn when_witnesses_fall_silent_one_after_another_only_a_few_rows_are_tried() {
    let mut m = cluster(100);
    // Node 0 hears no answer, and so takes every witness for dead.
    let (from, to) = ((1..100).collect(), vec![0]);
    m.strike(Fault::Cut { from, to, one_way: true, traffic: Traffic::All });
    let mut has_gossiped = [false; 100];
    for _ in 0..20 {
        let before: Vec<_> = m.machines().map(|it| m.packets_sent(it).routine).collect();
        run(&mut m, SECOND);
        m.machines()
            .for_each(|it| has_gossiped[it] |= m.packets_sent(it).routine > before[it] + 20);
    }
    assert!(has_gossiped.iter().filter(|&&it| it).count() <= 10 + 3 * 3);
}

#[test]
fn calm_evidence_is_little_more_than_a_second_old() {
    let mut m = cluster(60);
    let oldest = oldest_evidence(&mut m, &Vec::from_iter(0..60));
    assert!(oldest <= 1_250 * MS, "{oldest}");
}

#[test]
fn witnesses_that_all_die_at_once_are_replaced_and_cost_no_loss() {
    let mut m = cluster(60);
    let others = others(&m);
    others.windows(2).for_each(|pair| m.watch(pair[0], pair[1]).unwrap());
    witnesses(&m).into_iter().for_each(|it| _ = m.strike(Fault::PowerLoss(it)));
    run(&mut m, 5 * SECOND);

    assert!(oldest_evidence(&mut m, &others) < 1_800 * MS);
    assert_eq!(m.events, []);
}

#[test]
fn each_side_of_a_partition_has_witnesses_and_after_it_they_share_them_again() {
    let mut m = cluster(60);
    let calm = routine_rate(&mut m);
    let (left, right): (Vec<_>, Vec<_>) = m.machines().partition(|it| it % 2 == 0);
    let partition = m.strike(Fault::Partition(left.clone()));
    run(&mut m, 12 * SECOND);
    assert!(oldest_evidence(&mut m, &left).max(oldest_evidence(&mut m, &right)) < 1_800 * MS);

    m.heal(partition);
    run(&mut m, 6 * SECOND);
    assert!(oldest_evidence(&mut m, &Vec::from_iter(0..60)) <= 1_250 * MS);
    assert!(routine_rate(&mut m) <= calm + calm / 50);
}

#[test]
fn a_draining_node_is_no_witness() {
    let mut m = cluster(60);
    let leaving = witnesses(&m)[0];
    let roster = m.roster(|_| true, |it| it == leaving);
    m.machines().for_each(|machine| m.set_roster(machine, &roster));
    run(&mut m, 5 * SECOND);

    let before = m.packets_sent(leaving).routine;
    run(&mut m, 2 * SECOND);
    assert!(m.packets_sent(leaving).routine - before <= 13, "it sends more than heartbeats");
}

#[test]
fn a_witness_that_wakes_does_not_take_old_heartbeats_for_new() {
    let mut m = cluster(8);
    let (watcher, peer) = (others(&m)[0], others(&m)[1]);
    m.watch(watcher, peer).unwrap();
    let pause = m.strike(Fault::Pause(witnesses(&m)[0]));
    run(&mut m, 500 * MS);
    m.strike(Fault::PowerLoss(peer));
    run(&mut m, 900 * MS);
    m.heal(pause);
    run(&mut m, 3_600 * MS);
    assert!(has_lost(&m, watcher, peer));
}

#[test]
fn two_cuts_in_a_row_do_not_pass_for_a_path_that_worked() {
    let mut m = cluster(8);
    let (watcher, peer) = (others(&m)[0], others(&m)[1]);
    m.watch(watcher, peer).unwrap();
    let first = m.strike(confine(&m, watcher, &[], Traffic::All));
    run(&mut m, 2_400 * MS);
    m.strike(confine(&m, peer, &[], Traffic::All));
    m.heal(first);
    run(&mut m, 2_600 * MS);
    assert!(has_lost(&m, watcher, peer));
}

#[test]
fn a_probe_that_sat_out_a_third_nodes_pause_proves_nothing() {
    let mut m = cluster(3);
    m.watch(0, 1).unwrap();
    let pause = m.strike(Fault::Pause(2));
    m.strike(Fault::cut(0, 1));
    run(&mut m, 1_900 * MS);
    m.strike(Fault::cut_one_way(0, 2));
    run(&mut m, 1_300 * MS);
    m.heal(pause);
    run(&mut m, 1_800 * MS);
    assert!(has_lost(&m, 0, 1));
}

#[test]
fn evidence_in_an_unknown_version_of_the_roster_vouches_for_nobody() {
    // Whichever node is missing from the watcher's roster, those behind it have other places there.
    for missing in 0..8 {
        let mut m = cluster(8);
        let Some(&[watcher, peer]) = others(&m).first_chunk().filter(|it| !it.contains(&missing))
        else {
            continue;
        };
        let versions = (0..8).map(|it| m.roster(|other| other != it, |_| false));
        for roster in versions.chain([m.roster(|it| it != missing, |_| false)]).collect::<Vec<_>>()
        {
            m.set_roster(watcher, &roster);
        }
        m.watch(watcher, peer).unwrap();
        run(&mut m, 10 * SECOND);
        assert_eq!(told(&m, watcher, peer), [], "the pair checks itself");
        m.strike(Fault::PowerLoss(peer));
        run(&mut m, 5 * SECOND);
        assert!(has_lost(&m, watcher, peer), "without node {missing}");
    }
}

#[test]
fn a_node_that_is_not_in_the_roster_is_checked_by_its_watcher() {
    let mut m = cluster(8);
    let roster = m.roster(|it| it != 1, |_| false);
    m.machines().for_each(|machine| m.set_roster(machine, &roster));
    run(&mut m, 10 * SECOND);
    m.watch(0, 1).unwrap();
    run(&mut m, 10 * SECOND);
    assert_eq!(told(&m, 0, 1), []);

    m.strike(Fault::PowerLoss(1));
    run(&mut m, 5 * SECOND);
    assert_eq!(told(&m, 0, 1), [Suspected, Lost]);
}

#[test]
fn a_node_that_leaves_the_roster_before_any_evidence_could_come_is_not_taken_for_dead() {
    let mut m = Meshes::new(&Setup::plain(8), Trace::default());
    m.set_roster(0, &m.roster(|it| it != 1, |_| false));
    m.strike(confine(&m, 1, &[], Traffic::All));
    m.watch(0, 1).unwrap();
    run(&mut m, 1_500 * MS);
    assert!(!has_lost(&m, 0, 1));
}

#[test]
fn a_node_that_died_before_the_watch_began_is_lost_when_it_is_lost_everywhere() {
    let mut m = cluster(60);
    m.strike(Fault::PowerLoss(1));
    run(&mut m, 3 * SECOND);
    m.watch(0, 1).unwrap();
    assert_eq!(told(&m, 0, 1), [Suspected]);
    run(&mut m, 2 * SECOND);
    assert_eq!(told(&m, 0, 1), [Suspected, Lost]);

    m.watch(0, 1).unwrap();
    run(&mut m, 400 * MS);
    assert_eq!(told(&m, 0, 1), [Suspected, Lost, Suspected, Lost]);
}

#[test]
fn a_node_that_died_before_its_watcher_started_is_lost_when_it_is_lost_everywhere() {
    let times = [300 * MS, SECOND, 3 * SECOND];
    for (is_replaced, gap) in times.into_iter().flat_map(|gap| [(false, gap), (true, gap)]) {
        let mut m = Meshes::new(&Setup::plain(8), Trace::default());
        let (dead, newcomer, veteran) = (others(&m)[0], others(&m)[1], others(&m)[2]);
        m.strike(Fault::PowerLoss(newcomer));
        run(&mut m, 10 * SECOND);
        m.strike(Fault::Crash(dead));
        run(&mut m, gap);
        let roster = m.roster(|it| it != dead || !is_replaced, |_| false);
        for machine in m.machines().filter(|&it| is_replaced && it != dead && it != newcomer) {
            m.set_roster(machine, &roster);
            m.supersede(machine, dead);
        }
        m.boot(newcomer, &roster);
        run(&mut m, 3_500 * MS - gap);
        [newcomer, veteran].into_iter().for_each(|watcher| m.watch(watcher, dead).unwrap());
        run(&mut m, SECOND);
        assert!(has_lost(&m, newcomer, dead) && has_lost(&m, veteran, dead), "{is_replaced} {gap}");
    }
}

#[test]
fn a_killed_daemon_is_suspected_at_once_however_fresh_its_evidence() {
    let mut m = cluster(8);
    link(&mut m, 0, 1);
    m.strike(Fault::Crash(1));
    run(&mut m, 310 * MS);
    assert_eq!(told(&m, 0, 1), [Reset, Suspected]);
    run(&mut m, 4_600 * MS);
    assert_eq!(told(&m, 0, 1), [Reset, Suspected, Lost]);
}

#[test]
fn a_loss_reaches_the_peer_along_the_path_of_its_evidence() {
    // The two reach no witness in common, so no relay joins them. It is up
    // to their hashes whether those are witnesses that they use.
    let confined = |pair: &[Machine]| {
        let mut m = cluster(25);
        let witnesses = witnesses(&m);
        m.watch(pair[0], pair[1]).unwrap();
        m.strike(confine(&m, pair[0], &witnesses[..3], Traffic::All));
        m.strike(confine(&m, pair[1], &witnesses[3..], Traffic::All));
        run(&mut m, 3 * SECOND);
        (m.age(pair[1], pair[0]).max(m.age(pair[0], pair[1])) < 1_800 * MS)
            .then_some((m, pair[0], pair[1]))
    };
    let (mut m, first, second) = others(&cluster(25)).windows(2).find_map(confined).unwrap();

    // This watch is too young to find anything out for itself, and has had no part in the session.
    m.watch(second, first).unwrap();
    run(&mut m, 2 * SECOND);
    assert!(has_lost(&m, first, second));
    assert_eq!(told(&m, second, first), [Reset]);
}

#[test]
fn a_node_that_was_given_up_is_told_so_however_late_the_cut_heals() {
    let mut m = cluster(4);
    m.watch(0, 1).unwrap();
    let cut = m.strike(confine(&m, 1, &[], Traffic::All));
    run(&mut m, 30 * SECOND);
    m.heal(cut);
    run(&mut m, 2 * SECOND);

    link(&mut m, 1, 0);
    assert_eq!(told(&m, 1, 0), [], "the old session's end has ended a new one");
}

#[test]
fn a_new_session_starts_only_once_both_have_seen_the_old_one_end() {
    let mut m = cluster(2);
    link(&mut m, 0, 1);
    let cut = m.strike(confine(&m, 0, &[], Traffic::Links));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 5 * SECOND);
    m.heal(cut);

    link(&mut m, 0, 1);
    assert_eq!([told(&m, 0, 1), told(&m, 1, 0)], [[Lost]; 2]);
}

#[test]
fn a_node_that_wakes_asks_before_it_gives_up() {
    let mut m = cluster(8);
    m.watch(0, 1).unwrap();
    let pause = m.strike(Fault::Pause(0));
    run(&mut m, 4_200 * MS);
    m.heal(pause);
    run(&mut m, SECOND);
    assert_eq!(told(&m, 0, 1), []);
}

#[test]
fn a_node_is_not_lost_just_as_a_new_link_to_it_opens() {
    let lose = |heal_at: Micros| {
        let mut m = cluster(2);
        m.watch(1, 0).unwrap();
        let cut = m.strike(Fault::cut(0, 1));
        run(&mut m, heal_at);
        m.heal(cut);
        m.send(0, 1, 8).unwrap();
        run(&mut m, 10 * MS);
        let has_flowed = m.waited(0, 1).is_none() && !has_lost(&m, 1, 0);
        run(&mut m, SECOND);
        has_flowed && has_lost(&m, 1, 0)
    };
    assert!(!(3_400..4_400).step_by(10).any(|millis| lose(millis * MS)));
}

#[test]
fn a_node_that_keeps_waking_delays_its_verdict_only_once() {
    let mut m = cluster(8);
    m.watch(0, 1).unwrap();
    m.strike(Fault::PowerLoss(1));
    for _ in 0..10 {
        let pause = m.strike(Fault::Pause(0));
        run(&mut m, 450 * MS);
        m.heal(pause);
        run(&mut m, 50 * MS);
    }
    assert!(has_lost(&m, 0, 1));
}

#[test]
fn after_a_pause_beyond_the_deadline_the_loss_comes_before_any_frame() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let pause = m.strike(Fault::Pause(1));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 10 * MS);
    m.strike(Fault::PowerLoss(0));
    run(&mut m, 5 * SECOND);
    m.heal(pause);
    // It asks for 250 ms first.
    run(&mut m, 310 * MS);
    assert!(has_lost(&m, 1, 0) && m.waited(0, 1).is_some());
}

#[test]
fn a_peer_that_has_given_a_paused_node_up_says_so_at_once_and_before_any_frame() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let pause = m.strike(Fault::Pause(1));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 5 * SECOND);
    m.heal(pause);
    run(&mut m, 10 * MS);
    assert_eq!(told(&m, 1, 0), [Lost]);
}

#[test]
fn the_frames_of_a_peer_that_stood_still_too_wait_until_it_has_answered() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let first = m.strike(Fault::Pause(1));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 10 * MS);
    let second = m.strike(Fault::Pause(0));
    run(&mut m, 6 * SECOND);
    m.heal(first);
    run(&mut m, 200 * MS);
    assert!(m.waited(0, 1).is_some());
    m.heal(second);
    run(&mut m, 10 * MS);
    assert_eq!(m.waited(0, 1), None);
    run(&mut m, 6 * SECOND);
    assert!(!has_lost(&m, 0, 1) && !has_lost(&m, 1, 0));
}

#[test]
fn a_fault_of_under_one_and_a_half_seconds_costs_no_loss_with_one_witness_left() {
    for phase in 0..10 {
        let mut m = cluster(8);
        let (a, b) = (others(&m)[0], others(&m)[1]);
        link(&mut m, a, b);
        witnesses(&m)[1..].iter().for_each(|&it| _ = m.strike(Fault::PowerLoss(it)));
        run(&mut m, phase * 170 * MS);
        let cut = m.strike(confine(&m, b, &[], Traffic::All));
        m.send(a, b, 8).unwrap();
        run(&mut m, 1_499 * MS);
        m.heal(cut);
        run(&mut m, 6 * SECOND);

        assert!(!has_lost(&m, a, b) && !has_lost(&m, b, a) && m.waited(a, b).is_none());
        let last = told(&m, a, b).into_iter().rfind(|&it| it != Reset);
        assert!(matches!(last, None | Some(Cleared)));
    }
}

#[test]
fn a_node_that_was_taken_for_superseded_and_has_answered_is_told_of_a_loss() {
    let mut m = cluster(4);
    link(&mut m, 1, 0);
    m.supersede(0, 1);
    run(&mut m, 5 * SECOND);
    m.strike(confine(&m, 0, &[], Traffic::Links));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 5 * SECOND);
    assert!(has_lost(&m, 0, 1) && has_lost(&m, 1, 0));
}

#[test]
fn a_node_that_was_taken_for_superseded_and_has_answered_is_not_suspected_anew() {
    let mut m = cluster(4);
    link(&mut m, 1, 0);
    m.supersede(0, 1);
    run(&mut m, 5 * SECOND);
    assert_eq!(told(&m, 0, 1), [Suspected, Cleared]);
    m.release(0, 1).unwrap();
    run(&mut m, SECOND);
    m.events.clear();
    m.watch(0, 1).unwrap();
    run(&mut m, SECOND);
    assert_eq!(told(&m, 0, 1), []);
}

#[test]
fn a_node_that_only_its_watchers_roster_still_has_is_not_taken_for_silent() {
    let mut m = cluster(8);
    let (watcher, peer) = (others(&m)[0], others(&m)[1]);
    let roster = m.roster(|it| it != peer, |_| false);
    m.machines().filter(|&it| it != watcher).for_each(|it| m.set_roster(it, &roster));
    run(&mut m, 10 * SECOND);
    let cut = m.strike(confine(&m, peer, &[], Traffic::All));
    m.watch(watcher, peer).unwrap();
    run(&mut m, 1_400 * MS);
    m.heal(cut);
    run(&mut m, 5 * SECOND);
    assert!(!has_lost(&m, watcher, peer));
}

#[test]
fn the_answer_of_a_node_that_has_given_up_ends_no_suspicion() {
    let mut m = cluster(2);
    link(&mut m, 0, 1);
    m.strike(confine(&m, 0, &[], Traffic::Links));
    m.send(1, 0, 8).unwrap();
    // Node 0 must not hear the other once its knocks have failed, or it would give up by itself.
    run(&mut m, 650 * MS);
    let silence = m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    run(&mut m, 3_850 * MS);
    assert!(has_lost(&m, 1, 0) && told(&m, 0, 1) == [Suspected]);
    m.heal(silence);
    run(&mut m, 200 * MS);
    assert_eq!(told(&m, 0, 1), [Suspected, Lost]);
}

#[test]
fn a_node_that_has_answered_frames_is_no_longer_silent_though_no_datagram_has_passed() {
    let mut m = cluster(2);
    m.watch(0, 1).unwrap();
    m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    let first = m.strike(confine(&m, 0, &[], Traffic::Links));
    run(&mut m, 3 * SECOND);
    m.heal(first);
    for (from, to) in [(0, 1), (1, 0), (0, 1)] {
        m.send(from, to, 8).unwrap();
        while m.waited(from, to).is_some() {
            run(&mut m, MS);
        }
    }
    m.strike(confine(&m, 0, &[], Traffic::Links));
    run(&mut m, 3 * SECOND);
    assert!(!has_lost(&m, 0, 1));
}

/// The node keeps some peers, so it cannot tell that it is itself cut off, and has no witness to agree.
#[test]
fn a_node_that_is_cut_off_with_a_few_others_loses_hundreds_of_peers_in_time() {
    let mut m = cluster(800);
    let (few, rest): (Vec<_>, Vec<_>) = (0..800).partition(|it| it % 100 == 0);
    for &node in &few {
        (0..800).filter(|&peer| peer != node).for_each(|peer| m.watch(node, peer).unwrap());
    }
    run(&mut m, 5 * SECOND);
    let (from, to) = (few.clone(), rest.clone());
    m.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::All });
    run(&mut m, 4_900 * MS);
    for node in few {
        let kept = rest.iter().filter(|&&peer| !told(&m, node, peer).contains(&Lost));
        assert_eq!(kept.count(), 0, "of node {node}");
    }
}

#[test]
fn a_node_that_still_reaches_others_loses_over_a_thousand_peers_in_time() {
    let mut m = cluster(1_400);
    let (few, rest): (Vec<_>, Vec<_>) = (0..1_400).partition(|it| it % 100 == 0);
    (1..1_400).for_each(|peer| m.watch(0, peer).unwrap());
    run(&mut m, SECOND);
    rest.iter().for_each(|&it| _ = m.strike(Fault::PowerLoss(it)));
    run(&mut m, 4_900 * MS);
    assert_eq!(rest.iter().filter(|&&peer| !has_lost(&m, 0, peer)).count(), 0);
    assert!(!few.iter().any(|&peer| has_lost(&m, 0, peer)));
}

#[test]
fn nor_does_a_link_that_opened_just_before_the_pause_use_that_chance_up() {
    let mut m = cluster(8);
    m.watch(0, 1).unwrap();
    m.send(1, 0, 8).unwrap();
    while m.waited(1, 0).is_some() {
        run(&mut m, MS / 10);
    }
    let pause = m.strike(Fault::Pause(0));
    m.strike(Fault::Partition(vec![0]));
    run(&mut m, 4_300 * MS);
    m.heal(pause);
    run(&mut m, 200 * MS);
    assert!(!has_lost(&m, 0, 1));
    run(&mut m, 100 * MS);
    assert!(has_lost(&m, 0, 1));
}

#[test]
fn a_loss_of_long_ago_does_not_end_a_new_watch() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let cut = m.strike(confine(&m, 1, &[], Traffic::All));
    run(&mut m, 6 * SECOND);
    m.heal(cut);
    run(&mut m, 16 * 60 * SECOND);
    // Node 1 is out of the roster for a moment, and node 0 forgets what it can.
    for is_listed in [false, false, true] {
        m.set_roster(0, &m.roster(|it| it != 1 || is_listed, |_| false));
    }
    m.events.clear();
    m.watch(0, 1).unwrap();
    run(&mut m, 10 * SECOND);
    link(&mut m, 1, 0);
    assert!(!has_lost(&m, 0, 1));
}

/// A hub is never forgotten, so these two are none.
#[test]
fn a_loss_of_long_ago_does_not_end_a_new_watch_of_a_peer_that_was_forgotten() {
    let mut m = cluster(8);
    let [.., a, b] = others(&m)[..] else { panic!("too few machines") };
    link(&mut m, a, b);
    let cut = m.strike(confine(&m, b, &[], Traffic::All));
    run(&mut m, 6 * SECOND);
    m.heal(cut);
    run(&mut m, 16 * 60 * SECOND);
    for is_listed in [false, false, true] {
        m.set_roster(a, &m.roster(|it| it != b || is_listed, |_| false));
    }
    run(&mut m, 3 * SECOND);
    m.events.clear();
    m.watch(a, b).unwrap();
    run(&mut m, 10 * SECOND);
    link(&mut m, b, a);
    assert!(!has_lost(&m, a, b));
}
