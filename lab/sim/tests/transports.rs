//! The short form of `cargo xtask transport`. All times are simulated.

use driftline_mesh::PeerEvent;
use driftline_sim::{
    Capacity, MS, Meshes, SECOND, Setup, Shape, Trace, TransportReport, run_transports,
};

fn run(name: &str, seconds: u64) -> TransportReport {
    let shape = Shape::named(name).unwrap();
    let report = run_transports(&Shape { duration: seconds * SECOND, storms: &[0], ..shape }, 1);
    println!("{}\n{report}", TransportReport::HEADING);
    assert_eq!(report.unfinished_writes, 0);
    report
}

#[test]
fn twice_what_a_shared_queue_carries_neither_floods_it_nor_leaves_it_idle() {
    for shape in ["full-twice", "shallow-twice"] {
        let report = run(shape, 15);
        assert!(report.dropped < 0.05 && report.silence < 3 * SECOND);
        // The queue passes 40,000 packets a second, and a write and its receipt are two.
        assert!(report.writes_per_second > 0.8 * 20_000.0);
    }
}

/// With one target for all, the busy nodes get so little that a fifth of what is offered is held back.
#[test]
fn busy_nodes_get_more_of_a_full_network_than_idle_ones() {
    let offered = 50.0 * (270.0 + 10.0 * 30.0);
    assert!(run("full-uneven", 30).writes_per_second > 0.9 * offered);
}

#[test]
fn narrow_and_dead_peers_do_not_slow_the_others() {
    assert!(run("one-narrow-peer", 6).waits[1] < MS);
    let shape = Shape::named("a-third-dies").unwrap();
    let is_dead = |node, now| node < 100 && now > 3 * SECOND;
    assert!(run_transports(&Shape { is_dead, duration: 6 * SECOND, ..shape }, 1).waits[1] < MS);
}

#[test]
fn random_loss_costs_its_repeats_and_no_more() {
    assert!(run("lossy-noisy", 9).waits[1] < 150 * MS);
    assert!(run("bulk-lossy", 2).bytes_per_second > 0.7 * 125e6);
}

#[test]
fn five_hundred_senders_fit_the_socket_of_a_starved_receiver() {
    let report = run("incast", 3);
    assert_eq!(report.overflowed_packets, 0);
    assert!(report.bytes_per_second > 50e6);
}

#[test]
fn one_stream_fills_a_long_path_and_keeps_the_queue_of_a_narrow_one_short() {
    assert!(run("bulk-long", 9).bytes_per_second > 0.8 * 25e6);
    let narrow = run("bulk-narrow", 15);
    assert!(narrow.bytes_per_second > 0.8 * 125e3 && narrow.queued_for < 100 * MS);
}

#[test]
fn a_seed_run_twice_gives_the_same_report() {
    assert_eq!(run("bulk-long-lossy", 3), run("bulk-long-lossy", 3));
}

/// The network gives each node as many packets a second as `full` does, and its queue holds as long.
#[test]
fn meshes_behind_a_full_queue_lose_nobody_and_break_no_link() {
    let m = all_to_all(90, 12_000, 1_200, 25);
    let breaks = m.events.iter().filter(|it| matches!(it.3, PeerEvent::Lost | PeerEvent::Reset));
    assert_eq!(breaks.count(), 0);
}

/// A round trip through the full queue takes so long that no heartbeat proves anything.
#[test]
fn meshes_behind_a_deep_queue_let_it_drain() {
    let m = all_to_all(40, 4_000, 4_000, 60);
    assert_eq!(m.events.iter().find(|it| it.3 == PeerEvent::Lost), None);
}

/// Every node opens a link to every other at once, and then sends each a write, again and again. All
/// must have arrived so many seconds later.
fn all_to_all(
    machines: usize,
    packets_per_second: u64,
    queue_packets: usize,
    seconds: u64,
) -> Meshes {
    let zones = (0..machines as u32).map(|machine| machine % 3).collect();
    let mut m = Meshes::new(&Setup { zones, ..Setup::plain(machines) }, Trace::default());
    m.share_queue(Capacity { packets_per_second, bytes_per_second: u64::MAX, queue_packets });
    m.run(3 * SECOND).unwrap();
    let pairs =
        || (0..machines).flat_map(|a| (1..machines).map(move |step| (a, (a + step) % machines)));
    for _ in 0..8 {
        pairs().for_each(|(from, to)| m.send(from, to, 4_096).unwrap());
        m.run(SECOND).unwrap();
    }
    m.run(seconds * SECOND).unwrap();
    assert!(pairs().all(|(from, to)| m.waited(from, to).is_none()));
    m
}
