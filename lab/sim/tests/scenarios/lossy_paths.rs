//! The mesh on paths that lose many packets, or lose UDP for a while.

use driftline_mesh::PeerEvent::{Lost, Reset};
use driftline_sim::{
    Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Setup, Trace, Traffic,
};

use crate::mesh::{confine, has_lost, run, told};

const MACHINES: usize = 8;

fn pairs() -> impl Iterator<Item = (Machine, Machine)> {
    (0..MACHINES).flat_map(|from| (1..=3).map(move |step| (from, (from + step) % MACHINES)))
}

/// Every pair sends a note of several packets each second, unless its last is still on its way.
fn talk(m: &mut Meshes, seconds: u64) {
    for _ in 0..seconds {
        for (from, to) in pairs() {
            if m.waited(from, to).is_none() {
                m.send(from, to, 4_000).unwrap();
            }
        }
        run(m, SECOND);
    }
}

fn talking(seed: u64) -> Meshes {
    let mut m = Meshes::new(&Setup { seed, ..Setup::plain(MACHINES) }, Trace::default());
    talk(&mut m, 4);
    m
}

fn lossy(machine: Machine, loss_percent: u8, delay: Micros) -> Fault {
    Fault::Slow(machine, Impairment { delay, loss_percent, bytes_per_second: 0 })
}

/// Nobody has been lost, and a node that dies now is, in time.
#[track_caller]
fn assert_only_the_dead_are_lost(m: &mut Meshes, seed: u64) {
    assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "seed {seed}");
    m.strike(Fault::PowerLoss(3));
    run(m, 5 * SECOND);
    assert!((0..3).all(|it| has_lost(m, it, 3)), "seed {seed}: the loss came late");
}

#[test]
fn a_policer_that_drops_half_of_all_packets_costs_only_the_dead() {
    for seed in 0..8 {
        let mut m = talking(seed);
        m.machines().for_each(|it| _ = m.strike(lossy(it, 50, 0)));
        talk(&mut m, 60);
        assert_only_the_dead_are_lost(&mut m, seed);
    }
}

#[test]
fn so_does_a_loss_of_three_in_ten_at_a_node_without_udp() {
    for seed in 0..8 {
        let mut m = talking(seed);
        m.strike(lossy(0, 30, 50 * MS));
        m.strike(confine(&m, 0, &[], Traffic::Datagrams));
        talk(&mut m, 60);
        assert_only_the_dead_are_lost(&mut m, seed);
    }
}

#[test]
fn busy_links_stay_on_tcp_while_udp_is_blocked_and_no_longer() {
    let mut m = talking(0);
    let block = m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    let resets = |m: &Meshes| told(m, 0, 1).iter().filter(|&&it| it == Reset).count();
    talk(&mut m, 10);
    let before = resets(&m);
    talk(&mut m, 30);
    assert_eq!((m.has_channel(0, 1), m.waited(0, 1), resets(&m)), (false, None, before));

    m.heal(block);
    talk(&mut m, 4);
    assert!(pairs().all(|(from, to)| m.has_channel(from, to)));
    assert_only_the_dead_are_lost(&mut m, 0);
}
