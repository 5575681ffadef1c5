//! The mesh without a core, where suspicion could feed the overload that caused it.

use std::time::Duration;

use driftline_mesh::PeerEvent::{Cleared, Lost, Suspected};
use driftline_sim::{
    FIRST_STAR, Fault, Frames, Impairment, MS, Machine, Meshes, Micros, SECOND, Scenario, Trace,
    Traffic, run_mesh_seed, run_slow_readers, run_slow_zone,
};

use crate::mesh::{
    cluster, confine, has_lost, link, others, patient_cluster, run, told, witnesses,
};
use crate::support::{Script, frames};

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

#[test]
fn a_machine_that_is_slow_for_ten_seconds_is_not_held_down_by_its_peers() {
    let report = run_slow_zone(1, 160, 4, 60).unwrap();
    assert_eq!((report.losses, report.waiting), (0, 0), "{report:?}");
    assert!(report.queued_seconds < 60, "{report:?}");
}

/// Each node has few peers there, so its own budget would never hold it back.
#[test]
fn the_tries_of_many_nodes_do_not_add_up_at_a_slow_machine() {
    let report = run_slow_zone(1, 320, 8, 30).unwrap();
    assert_eq!(report.losses, 0, "{report:?}");
}

/// A share that pauses gets few answers, by which to forget the queue.
#[test]
fn frames_flow_within_five_seconds_of_a_queue_that_has_gone() {
    let report = run_slow_readers(700 * MS, 10).unwrap();
    assert_eq!((report.false_losses, report.waiting), (0, 0), "{report:?}");
}

/// So many members leave each a budget of four packets, and a packet takes a millisecond here.
#[test]
fn a_lone_write_of_an_idle_node_goes_whole() {
    let mut m = cluster(520);
    link(&mut m, 0, 1);
    run(&mut m, 10 * SECOND);
    m.send(0, 1, 64 << 10).unwrap();
    run(&mut m, 4 * MS);
    assert_eq!(m.waited(0, 1), None);
}

/// The partition empties every budget, and the catching up after it may fill a queue for a second.
#[test]
fn suspicions_end_soon_after_a_brief_partition() {
    for (machines, delay, bound) in
        [(48, 0, 2 * SECOND), (48, 400 * MS, 5 * SECOND), (100, 400 * MS, 5 * SECOND)]
    {
        let mut m = cluster(machines);
        for (machine, step) in m.machines().flat_map(|it| (1..=30).map(move |step| (it, step))) {
            m.send(machine, (machine + step) % machines, 8).unwrap();
        }
        run(&mut m, 10 * SECOND);
        let partition = m.strike(Fault::Partition(m.machines().step_by(3).collect()));
        run(&mut m, 2_500 * MS);
        m.heal(partition);
        let queue = Impairment { delay, ..Impairment::default() };
        let queues = Vec::from_iter(m.machines().map(|it| m.strike(Fault::Slow(it, queue))));
        run(&mut m, SECOND);
        queues.into_iter().for_each(|queue| m.heal(queue));
        run(&mut m, bound);
        let count = |event| m.events.iter().filter(|it| it.3 == event).count();
        assert!(count(Suspected) > machines);
        assert_eq!(count(Cleared), count(Suspected), "among {machines}, behind {delay} us");
        assert_no_loss(&m);
    }
}

#[test]
fn a_peer_that_answers_nobody_is_asked_ever_less_and_is_served_as_soon_as_it_is_back() {
    for phase in 0..8 {
        let mut m = patient_cluster(80, Duration::from_secs(60));
        let (writer, absent) = (others(&m)[0], others(&m)[1]);
        link(&mut m, writer, absent);
        let cut = m.strike(confine(&m, absent, &[], Traffic::All));
        m.send(writer, absent, 8).unwrap();
        run(&mut m, 20 * SECOND);
        let before = m.packets_sent(writer).probing;
        run(&mut m, 20 * SECOND + phase * 1_900 * MS);
        let sent = m.packets_sent(writer).probing - before;
        assert!(sent <= 4, "it sent {sent} in phase {phase}");
        m.heal(cut);
        run(&mut m, 1_500 * MS);
        assert_eq!(m.waited(writer, absent), None, "phase {phase}");
        assert_no_loss(&m);
    }
}

/// Nearly all nodes are peers of one of the daemons of a machine, and have those streams to restart meanwhile.
#[test]
fn daemons_that_have_ended_are_lost_in_time_and_cost_no_probe_dial_or_waking() {
    let mut m = cluster(80);
    let (writer, dead) = (others(&m)[0], others(&m)[1..13].to_vec());
    dead.iter().for_each(|&peer| link(&mut m, writer, peer));
    let cost = |m: &Meshes| [m.packets_sent(writer).probing, m.wakings(writer)];
    let before = cost(&m);
    for &peer in &dead {
        m.report_death(writer, peer);
        m.strike(Fault::Crash(peer));
    }
    run(&mut m, 100 * MS);
    assert!(dead.iter().all(|&peer| told(&m, writer, peer).contains(&Suspected)));
    dead.iter().for_each(|&peer| m.send(writer, peer, 8).unwrap());
    run(&mut m, 4_400 * MS);
    assert!(dead.iter().all(|&peer| has_lost(&m, writer, peer)), "the loss came late");

    // A stream that arrives later may still name one of them.
    m.send(writer, dead[0], 8).unwrap();
    run(&mut m, 500 * MS);
    assert_eq!(told(&m, writer, dead[0]).iter().filter(|&&it| it == Lost).count(), 2);
    let [sent, wakings] = [0, 1].map(|it| cost(&m)[it] - before[it]);
    assert!(sent == 0 && wakings <= 60, "it sent {sent} packets, and woke {wakings} times in 5 s");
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

/// Its links overrun a queue, and five times a second its core misses an answer from every peer.
fn swamp(m: &mut Meshes, centre: Machine, span: Micros) {
    for _ in 0..span / (200 * MS) {
        m.report_overrun(centre);
        for peer in m.machines().filter(|&it| it != centre) {
            if !has_lost(m, centre, peer) {
                m.probe(centre, peer).unwrap();
            }
        }
        run(m, 200 * MS);
    }
}

/// A first probe that its own budget has put off is no reason for a healthy node to put the verdict off too.
#[test]
fn a_node_with_many_peers_loses_them_in_time() {
    assert_eq!(run_mesh_seed(FIRST_STAR + 2, Trace::default()), Ok(()));
}

#[test]
fn a_swamped_node_does_as_little_among_many_peers_as_among_few() {
    for machines in [50, 400] {
        let mut m = cluster(machines);
        let centre = others(&m)[0];
        swamp(&mut m, centre, 2 * SECOND);
        let work = |m: &Meshes| [m.wakings(centre), m.packets_sent(centre).probing];
        let before = work(&m);
        swamp(&mut m, centre, 10 * SECOND);
        let [wakings, probes] = [0, 1].map(|it| (work(&m)[it] - before[it]) / 10);
        assert!(wakings <= 12 && probes <= 3, "{wakings} and {probes} a second among {machines}");
        assert_eq!((&m.events[..], &m.reports[..]), (&[][..], &[][..]));
    }
}

#[test]
fn a_swamped_node_loses_the_dead_and_the_filtered_in_time() {
    for (phase, traffic) in (0..5).flat_map(|it| [(it, Traffic::All), (it, Traffic::Large)]) {
        let (mut m, centre) = star(100);
        let victim = others(&m)[phase];
        // The victim needs peers enough to knock at the hubs.
        others(&m)[10..14].iter().for_each(|&it| m.watch(victim, it).unwrap());
        swamp(&mut m, centre, 2 * SECOND + phase as Micros * 200 * MS);
        m.strike(confine(&m, victim, &[], traffic));
        swamp(&mut m, centre, 5 * SECOND);
        assert!(has_lost(&m, centre, victim), "{traffic:?} in phase {phase}");
        assert!(m.events.iter().all(|it| it.3 != Lost || it.1 == victim || it.2 == victim));
    }
}

#[test]
fn a_swamped_node_still_finds_a_way_round_a_cut() {
    let (mut m, centre) = star(200);
    let peer = others(&m)[0];
    link(&mut m, centre, peer);
    swamp(&mut m, centre, 2 * SECOND);
    m.strike(Fault::cut(centre, peer));
    m.send(centre, peer, 8).unwrap();
    swamp(&mut m, centre, 10 * SECOND);
    assert_eq!(m.waited(centre, peer), None);
    assert_no_loss(&m);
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

#[test]
fn a_network_that_drops_half_of_all_packets_loses_nobody_and_gets_little_more_to_carry() {
    drop_half_of_all_packets(true);
}

/// Some nodes get hardly any answer from the start, as if they were cut off.
#[test]
fn nor_does_it_if_other_programs_fill_it_from_one_moment_to_the_next() {
    drop_half_of_all_packets(false);
}

fn drop_half_of_all_packets(links_overrun_it: bool) {
    let mut m = cluster(150);
    for (machine, step) in m.machines().flat_map(|it| (1..=30).map(move |step| (it, step))) {
        m.watch(machine, (machine + step) % 150).unwrap();
    }
    run(&mut m, 3 * SECOND);
    let node = others(&m)[100];
    let full = Impairment { delay: 50 * MS, loss_percent: 50, bytes_per_second: 0 };
    let queues = Vec::from_iter(m.machines().map(|it| m.strike(Fault::Slow(it, full))));
    let mut sent = 0;
    for _ in 0..4 {
        m.machines().filter(|_| links_overrun_it).for_each(|it| m.report_overrun(it));
        sent += sent_during(&mut m, node, 5 * SECOND);
    }
    assert_no_loss(&m);
    assert!(sent <= 20 * 40, "one node sent {sent}");

    queues.into_iter().for_each(|queue| m.heal(queue));
    run(&mut m, 5 * SECOND);
    m.strike(Fault::PowerLoss(30));
    run(&mut m, 5 * SECOND);
    assert!((0..30).all(|it| has_lost(&m, it, 30)), "the loss came late");
}

/// Links that keep to their budget leave the queue dropping only a little.
#[test]
fn a_death_behind_a_full_queue_is_reported_in_time() {
    for phase in 0..20 {
        let (mut m, centre) = star(20);
        let full = Impairment { delay: 50 * MS, loss_percent: 3, bytes_per_second: 0 };
        m.machines().for_each(|it| _ = m.strike(Fault::Slow(it, full)));
        m.machines().for_each(|it| m.report_overrun(it));
        run(&mut m, 3 * SECOND + phase * 100 * MS);
        m.strike(Fault::PowerLoss(centre));
        run(&mut m, 5 * SECOND);
        assert!(m.machines().all(|it| it == centre || has_lost(&m, it, centre)), "phase {phase}");
    }
}

/// The held frames stand for those that wait for their node's budget, while probes pass at once.
#[test]
fn a_holder_that_waits_for_a_full_network_keeps_its_shared_stream() {
    let mut s = Scenario::new(5);
    let pipe = s.shared_pipe();
    s.hold(frames(Frames::ANY).from(0).to(pipe.standby));
    for _ in 0..10 {
        s.report_overrun(0);
        s.run(SECOND);
        assert_eq!((s.holder().0, s.mirrors()), (0, vec![pipe.standby]));
    }
    s.release_all();
    s.write(pipe.writer, 24).unwrap();
    assert_eq!(s.read(pipe.elsewhere, 64), Ok(24));
    s.finish();
}

/// Its verdicts are those of a node that is cut off, though its overload could explain the old evidence too.
#[test]
fn a_swamped_node_that_is_cut_off_with_a_few_others_loses_the_rest_in_time() {
    let (mut m, centre) = star(200);
    let few = Vec::from_iter((0..200).filter(|&it| it % 20 == 0 || it == centre));
    swamp(&mut m, centre, 2 * SECOND);
    m.strike(Fault::Partition(few.clone()));
    swamp(&mut m, centre, 5 * SECOND);
    assert!(m.machines().all(|it| has_lost(&m, centre, it) != few.contains(&it)));
}

/// The nodes of a machine all ask their peers at once, so each one's probes wait in its own queue.
#[test]
fn so_does_one_whose_last_probes_take_it_a_while_to_send() {
    for cost in [MS / 2, 3 * MS] {
        for phase in 1..3 {
            let (mut m, centre) = star(600);
            let few = Vec::from_iter((0..600).filter(|&it| it % 32 == phase || it == centre));
            m.slow_sending(centre, cost);
            run(&mut m, phase as Micros * 130 * MS);
            m.strike(Fault::Partition(few.clone()));
            for span in [5 * SECOND, 10 * SECOND] {
                run(&mut m, span);
                let is_wrong = |it: &Machine| has_lost(&m, centre, *it) == few.contains(it);
                assert_eq!(m.machines().filter(is_wrong).count(), 0, "{cost} us, phase {phase}");
            }
        }
    }
}

/// Witnesses that cannot keep up are believed again in the end, and the peers that they miss have gone unasked.
#[test]
fn a_node_asks_its_peers_before_it_believes_slow_witnesses_again() {
    slow_all_heartbeat_threads(30 * MS);
}

/// An open defect, asserted to fail.
#[test]
#[should_panic(expected = "a living node was given up")]
fn nor_is_anybody_lost_if_they_are_only_a_little_slow() {
    slow_all_heartbeat_threads(10 * MS);
}

fn slow_all_heartbeat_threads(cost: Micros) {
    let mut m = cluster(200);
    for (machine, step) in m.machines().flat_map(|it| (1..30).map(move |step| (it, step))) {
        m.watch(machine, (machine + step) % 200).unwrap();
    }
    run(&mut m, 3 * SECOND);
    m.machines().for_each(|it| m.slow_sending(it, cost));
    run(&mut m, 30 * SECOND);
    assert_no_loss(&m);
}

/// None of the few can be a witness, so only probes keep them in touch. Their cores keep turning to the lost.
#[test]
fn a_few_that_are_cut_off_together_keep_each_other_however_often_they_try_the_lost() {
    [40, 58, 160].into_iter().for_each(cut_a_few_off_together);
}

fn cut_a_few_off_together(machines: usize) {
    let mut m = cluster(machines);
    // Each round takes the row of witnesses away that the last has left on top.
    let mut bystanders = Vec::from_iter(m.machines());
    for _ in 0..if machines > 100 { 6 } else { 4 } {
        let row = m.witnesses(&m.roster(|it| bystanders.contains(&it), |_| false));
        bystanders.retain(|it| !row.contains(it));
    }
    let few = Vec::from_iter(bystanders.into_iter().take(5));
    let (centre, newcomer) = (few[0], few[4]);
    let rest = Vec::from_iter(m.machines().filter(|it| !few.contains(it)));
    rest.iter().chain(&few[1..4]).for_each(|&peer| m.watch(centre, peer).unwrap());
    run(&mut m, 3 * SECOND);
    m.strike(Fault::Partition(few.clone()));
    for step in 0..200 {
        run(&mut m, 100 * MS);
        (0..8).for_each(|turn| m.watch(centre, rest[(8 * step + turn) % rest.len()]).unwrap());
        if step == 150 {
            m.watch(centre, newcomer).unwrap();
        }
    }
    assert!(m.machines().all(|it| has_lost(&m, centre, it) != few.contains(&it)));
}

/// One peer keeps being missed and turning up again, as some always are behind a full queue.
#[test]
fn a_slow_network_does_not_keep_the_dead_for_the_sake_of_a_peer_that_comes_and_goes() {
    let (mut m, centre) = star(60);
    let (fickle, dead) = (others(&m)[0], others(&m)[1..11].to_vec());
    m.strike(Fault::Slow(centre, Impairment { delay: 350 * MS, ..Impairment::default() }));
    for turn in 0..3 {
        let cut = m.strike(confine(&m, fickle, &[], Traffic::All));
        run(&mut m, 2 * SECOND);
        m.heal(cut);
        run(&mut m, SECOND);
        dead.iter().filter(|_| turn == 0).for_each(|&it| _ = m.strike(Fault::PowerLoss(it)));
    }
    assert!(dead.iter().all(|&it| has_lost(&m, centre, it)), "the loss came late");
}
