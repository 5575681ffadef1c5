//! The mesh of a node that wakes from a pause.

use driftline_sim::{Fault, MS, SECOND};

use crate::mesh::{cluster, has_lost, link, run, told};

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
    run(&mut m, 10 * MS);
    assert!(has_lost(&m, 1, 0) && m.waited(0, 1).is_some());
}
