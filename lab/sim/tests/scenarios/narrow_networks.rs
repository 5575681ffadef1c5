//! A few nodes that overload a very narrow network do not keep its deep queue full, and lose only the dead.

use driftline_mesh::PeerEvent::Lost;
use driftline_sim::{Capacity, Fault, Machine, Meshes, SECOND, Setup, Trace};

use crate::mesh::{has_lost, run};

#[test]
fn a_few_nodes_behind_a_deep_queue_lose_nobody() {
    for (machines, seed) in [2, 3, 5, 9].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut m = overload(machines, 120, seed);
        let deadline = m.now() + 60 * SECOND;
        while pairs(machines).any(|(from, to)| m.waited(from, to).is_some()) {
            assert!(m.now() < deadline, "the writes got nowhere");
            run_without_loss(&mut m);
        }
    }
}

#[test]
fn their_queue_drains_under_the_load_and_a_death_is_then_reported_in_time() {
    for seed in [2, 3] {
        let mut m = overload(9, 120, seed);
        assert!(m.queue_delay() < SECOND);
        m.strike(Fault::PowerLoss(0));
        run(&mut m, 5 * SECOND);
        assert!((1..9).all(|it| has_lost(&m, it, 0)), "the loss came late");
    }
}

/// The idle mesh takes half of such a network, and one window holds it for seconds.
#[test]
fn nor_do_they_with_forty_packets_a_second_each() {
    overload(9, 40, 1);
}

#[test]
fn packets_that_come_ever_later_show_the_queue_before_any_answer_does() {
    for machines in [3, 5, 9, 16] {
        (100..104).for_each(|seed| drop(overload(machines, 60, seed)));
    }
}

#[test]
fn so_they_do_among_sixteen_nodes_with_forty_packets_a_second_each() {
    overload(16, 40, 200);
}

fn pairs(machines: usize) -> impl Iterator<Item = (Machine, Machine)> {
    (0..machines).flat_map(move |a| (1..machines).map(move |step| (a, (a + step) % machines)))
}

/// For 20 s all send each other twice what the network carries. That is `share` packets a second for each,
/// behind a queue of 3.6 s. With an odd seed the links are open already, and have rested.
fn overload(machines: usize, share: usize, seed: u64) -> Meshes {
    let zones = (0..machines as u32).map(|machine| machine % 3).collect();
    let setup = Setup { zones, seed, random_ids: true, ..Setup::plain(machines) };
    let (mut m, rate) = (Meshes::new(&setup, Trace::default()), machines * share);
    m.share_queue(Capacity {
        packets_per_second: rate as u64,
        bytes_per_second: u64::MAX,
        queue_packets: rate * 36 / 10,
    });
    run(&mut m, 3 * SECOND);
    if seed % 2 == 1 {
        pairs(machines).for_each(|(from, to)| m.send(from, to, 8).unwrap());
        run(&mut m, 40 * SECOND);
    }
    let writes = 2 * rate / 3 / pairs(machines).count();
    for _ in 0..20 {
        for (from, to) in (0..writes).flat_map(|_| pairs(machines)) {
            m.send(from, to, 4_096).unwrap();
        }
        run_without_loss(&mut m);
    }
    m
}

#[track_caller]
fn run_without_loss(m: &mut Meshes) {
    run(m, SECOND);
    assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "a living node was given up");
}
