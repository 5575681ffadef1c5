//! The short form of `cargo xtask transport`. All times are simulated.

use driftline_sim::{MS, SECOND, Shape, TransportReport, run_transports};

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
