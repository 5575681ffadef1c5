//! The mesh without a core: resets, stuck frames and detours.

use driftline_mesh::PeerEvent::{Lost, Reset, Suspected};
use driftline_sim::{
    Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Setup, Trace, Traffic,
};

use crate::mesh::{cluster, confine, has_lost, is_reported, link, run, told};

const LARGE: usize = 4_000;

fn cut(one_way: bool, traffic: Traffic) -> Fault {
    Fault::Cut { from: vec![0], to: vec![1], one_way, traffic }
}

fn every_cut() -> impl Iterator<Item = (bool, Traffic)> {
    let kinds = [Traffic::All, Traffic::Links, Traffic::Large];
    kinds.into_iter().flat_map(|traffic| [(false, traffic), (true, traffic)])
}

/// Sends a large note from 0 to 1, which must arrive within two seconds.
#[track_caller]
fn flows(m: &mut Meshes) {
    m.send(0, 1, LARGE).unwrap();
    run(m, 2 * SECOND);
    assert_eq!(m.waited(0, 1), None);
    assert!(!has_lost(m, 0, 1) && !has_lost(m, 1, 0));
}

#[test]
fn a_cut_with_a_way_round_is_a_delay_of_under_two_seconds() {
    for (machines, is_linked) in [(3, true), (3, false), (40, true), (40, false)] {
        for (one_way, traffic) in every_cut() {
            let mut m = cluster(machines);
            if is_linked {
                link(&mut m, 0, 1);
            }
            m.strike(cut(one_way, traffic));
            flows(&mut m);
            assert!(m.relay(0, 1).is_some(), "{traffic:?}");
        }
    }
}

#[test]
fn a_cut_with_no_way_round_is_a_loss_on_both_sides_in_time() {
    for (one_way, traffic) in every_cut() {
        let mut m = cluster(5);
        link(&mut m, 0, 1);
        m.strike(Fault::Cut { from: vec![0], to: (1..5).collect(), one_way, traffic });
        // An idle pair finds out by itself, unless its heartbeats still pass.
        if traffic != Traffic::All {
            m.send(0, 1, LARGE).unwrap();
        }
        run(&mut m, 5 * SECOND);
        assert!(has_lost(&m, 0, 1) && has_lost(&m, 1, 0), "{traffic:?}, one way: {one_way}");
    }
}

#[test]
fn a_detour_outlives_its_relays() {
    let mut m = cluster(6);
    m.strike(cut(false, Traffic::All));
    for death in [Fault::Crash, Fault::PowerLoss, Fault::Pause] {
        flows(&mut m);
        m.strike(death(m.relay(0, 1).unwrap()));
    }
    flows(&mut m);
}

#[test]
fn the_one_relay_among_ten_is_found() {
    for (relay, is_linked) in (2..12).flat_map(|relay| [(relay, true), (relay, false)]) {
        let mut m = cluster(12);
        if is_linked {
            link(&mut m, 0, 1);
        }
        // Datagrams pass everywhere, so they give no hint.
        m.strike(confine(&m, 0, &[relay], Traffic::Links));
        m.send(0, 1, 8).unwrap();
        run(&mut m, 4 * SECOND);
        assert_eq!((m.waited(0, 1), m.relay(0, 1)), (None, Some(relay)));
    }
}

#[test]
fn a_draining_node_relays_if_no_other_can() {
    let mut m = cluster(3);
    let roster = m.roster(|_| true, |it| it == 2);
    (0..3).for_each(|machine| m.set_roster(machine, &roster));
    m.strike(cut(false, Traffic::All));
    flows(&mut m);
}

#[test]
fn the_direct_path_is_taken_again_only_after_a_packet_of_full_size_has_passed() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let wrong_mtu = m.strike(cut(true, Traffic::Large));
    (0..10).for_each(|_| flows(&mut m));
    assert_eq!(told(&m, 0, 1), [Reset]);

    m.heal(wrong_mtu);
    run(&mut m, 4 * SECOND);
    flows(&mut m);
    assert_eq!((m.relay(0, 1), told(&m, 0, 1)), (None, vec![Reset; 2]));
}

#[test]
fn a_link_that_follows_a_stall_is_not_opened_by_small_packets_alone() {
    let mut m = cluster(3);
    link(&mut m, 1, 0);
    m.strike(cut(false, Traffic::Large));
    m.send(1, 0, LARGE).unwrap();
    // These pass, and have node 0 dial again as soon as it hears of the reset.
    for _ in 0..2_000 {
        m.send(0, 1, 8).unwrap();
        run(&mut m, MS);
    }
    assert_eq!((m.waited(1, 0), told(&m, 0, 1)), (None, vec![Reset]));
}

#[test]
fn a_reset_that_one_side_sees_reaches_the_other_though_nothing_is_sent() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let cut = m.strike(cut(false, Traffic::Links));
    m.release(0, 1).unwrap();
    run(&mut m, 100 * MS);
    m.heal(cut);
    assert_eq!(told(&m, 1, 0), [Reset]);
}

#[test]
fn dials_that_cross_lose_nothing() {
    let mut m = cluster(3);
    m.send(0, 1, 8).unwrap();
    link(&mut m, 1, 0);
    assert_eq!((m.waited(0, 1), &m.events[..]), (None, &[][..]));
}

#[test]
fn a_link_that_has_stalled_and_recovered_is_not_stuck() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let hiccup = m.strike(cut(false, Traffic::Links));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 500 * MS);
    m.heal(hiccup);
    run(&mut m, 10 * SECOND);
    assert_eq!(m.events, []);
}

#[test]
fn a_slow_and_lossy_link_loses_nobody() {
    let mut m = cluster(2);
    let poor = Impairment { delay: 100 * MS, loss_percent: 5, bytes_per_second: 125_000 };
    m.strike(Fault::Slow(0, poor));
    m.send(0, 1, 4 << 20).unwrap();
    for _ in 0..1_200 {
        m.send(1, 0, 8).unwrap();
        run(&mut m, 100 * MS);
    }
    assert!(!has_lost(&m, 0, 1) && !has_lost(&m, 1, 0));
    assert_eq!(m.waited(0, 1), None);
}

#[test]
fn one_lost_probe_on_a_long_path_is_no_reason_for_suspicion() {
    let mut m = cluster(2);
    m.strike(Fault::Slow(0, Impairment { delay: 100 * MS, loss_percent: 5, bytes_per_second: 0 }));
    // With no evidence to go by, the watcher sends some 300 probes, and a tenth go unanswered.
    m.set_roster(0, &m.roster(|it| it == 0, |_| false));
    m.set_roster(1, &m.roster(|it| it == 1, |_| false));
    m.watch(0, 1).unwrap();
    run(&mut m, 600 * SECOND);
    let suspicions = told(&m, 0, 1).into_iter().filter(|&it| it == Suspected).count();
    assert!(suspicions < 6, "{suspicions}");
}

#[test]
fn frames_that_wait_for_a_starved_main_loop_are_not_stuck() {
    for (starved, is_detour) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut m = cluster(3);
        if is_detour {
            m.strike(cut(false, Traffic::Links));
            flows(&mut m);
        }
        m.send(0, 1, 8).unwrap();
        m.strike(Fault::Starve(starved, 9 * SECOND));
        for _ in 0..6_000 {
            if m.is_up(0) {
                m.send(0, 1, 8).unwrap();
            }
            run(&mut m, 10 * MS);
        }
        assert_eq!(m.events, []);
    }
}

#[test]
fn a_handshake_that_waits_for_a_starved_main_loop_is_not_stuck() {
    for (starved, seed) in [0, 1].into_iter().flat_map(|it| (0..20).map(move |seed| (it, seed))) {
        let mut m = Meshes::new(&Setup { seed, ..Setup::plain(2) }, Trace::default());
        m.send(0, 1, 8).unwrap();
        m.strike(Fault::Starve(starved, 9 * SECOND));
        run(&mut m, 30 * SECOND);
        assert_eq!((m.waited(0, 1), &m.events[..]), (None, &[][..]));
    }
}

#[test]
fn two_nodes_whose_datagrams_are_blocked_stay_in_touch_over_their_link() {
    let mut m = cluster(3);
    m.watch(0, 1).unwrap();
    m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    run(&mut m, 20 * SECOND);
    flows(&mut m);
    assert!(!told(&m, 0, 1).contains(&Lost));
}

/// A stream that crosses the cut several times would otherwise wait for each search in turn.
#[test]
fn a_node_that_has_found_a_way_round_tries_it_at_once_for_its_other_links() {
    for traffic in [Traffic::Links, Traffic::Large] {
        let mut m = cluster(12);
        (1..8).for_each(|peer| link(&mut m, 0, peer));
        m.strike(Fault::Cut { from: vec![0], to: (1..8).collect(), one_way: false, traffic });
        m.send(0, 1, LARGE).unwrap();
        run(&mut m, 3 * SECOND);
        for peer in 2..8 {
            m.send(0, peer, LARGE).unwrap();
            run(&mut m, 700 * MS);
            assert_eq!(m.waited(0, peer), None, "{traffic:?} to {peer}");
        }
    }
}

/// The probes that waited in its socket are all answered late, as if they had stood in a queue.
#[test]
fn a_pause_is_not_taken_for_congestion_that_would_put_a_detour_off() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    let hiccup = m.strike(cut(false, Traffic::Links));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 500 * MS);
    m.heal(hiccup);
    let pause = m.strike(Fault::Pause(1));
    run(&mut m, 3 * SECOND);
    m.heal(pause);
    run(&mut m, 100 * MS);
    m.strike(cut(false, Traffic::Links));
    flows(&mut m);
}

#[test]
fn a_starved_node_has_time_to_find_a_way_round() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.strike(cut(false, Traffic::Links));
    m.send(0, 1, 8).unwrap();
    run(&mut m, 500 * MS);
    let starvation = m.strike(Fault::Starve(0, 48 * SECOND));
    run(&mut m, 6 * SECOND);
    m.heal(starvation);
    run(&mut m, 50 * SECOND);
    flows(&mut m);
}

/// Frames cross in the moment between the cuts, and with them perhaps new streams.
#[test]
fn a_link_that_opens_between_two_cuts_gives_the_second_a_whole_deadline() {
    let cases = [(true, Traffic::All), (true, Traffic::Links), (false, Traffic::Links)];
    // It is chance whether a test or a first dial is the first to get through.
    let lengths = (3_050..3_350).step_by(10).map(|millis| millis * MS);
    for (length, (is_linked, traffic)) in lengths.flat_map(|it| cases.map(|case| (it, case))) {
        let mut m = cluster(2);
        if is_linked {
            link(&mut m, 0, 1);
        }
        let send = |m: &mut Meshes| [(0, 1), (1, 0)].map(|(a, b)| m.send(a, b, 8).unwrap());
        let first = m.strike(cut(false, traffic));
        send(&mut m);
        run(&mut m, length);
        m.heal(first);
        while m.waited(0, 1).or(m.waited(1, 0)).is_some() {
            run(&mut m, MS);
        }
        // No sender can know that its frames have arrived until the acknowledgement is back.
        run(&mut m, MS);
        let second = m.strike(cut(false, Traffic::Links));
        send(&mut m);
        run(&mut m, 1_400 * MS);
        m.heal(second);
        flows(&mut m);
    }
}

/// The second cut outlasts what the first has left of a deadline, so no knock can come to the rescue.
#[test]
fn a_link_whose_padding_has_arrived_does_not_inherit_the_wait_for_its_dial() {
    for length in (3_000..3_350).step_by(10).map(|millis| millis * MS) {
        let mut m = Meshes::new(&Setup { seed: length, ..Setup::plain(2) }, Trace::default());
        for length in [length, 1_450 * MS] {
            let filter = m.strike(cut(false, Traffic::Links));
            m.send(0, 1, 8).unwrap();
            run(&mut m, length);
            m.heal(filter);
            run(&mut m, 6 * SECOND);
        }
        flows(&mut m);
    }
}

/// A search by knocks waits for the peer to be heard, so with no witness in reach probes must find it.
#[test]
fn the_one_relay_among_twenty_is_found_by_probes_too() {
    for relay in 2..22 {
        let mut m = cluster(22);
        link(&mut m, 0, 1);
        m.strike(confine(&m, 0, &[relay], Traffic::All));
        run(&mut m, 10 * SECOND);
        flows(&mut m);
    }
}

#[test]
fn a_link_that_small_packets_have_opened_does_not_set_the_clock_back() {
    let mut m = cluster(2);
    m.strike(cut(false, Traffic::Large));
    let whole = m.strike(cut(false, Traffic::Links));
    m.send(0, 1, LARGE).unwrap();
    run(&mut m, 2 * SECOND);
    m.heal(whole);
    run(&mut m, 3 * SECOND);
    assert!(has_lost(&m, 0, 1));
}

/// A full queue makes a path slow, and drops whatever comes for a while.
#[test]
fn a_burst_of_losses_on_a_slow_path_is_no_reason_for_suspicion() {
    let mut m = cluster(2);
    m.strike(Fault::Slow(0, Impairment { delay: 100 * MS, ..Impairment::default() }));
    m.set_roster(0, &m.roster(|it| it == 0, |_| false));
    m.set_roster(1, &m.roster(|it| it == 1, |_| false));
    m.watch(0, 1).unwrap();
    for _ in 0..30 {
        run(&mut m, 3_100 * MS);
        let overflow = m.strike(cut(true, Traffic::All));
        run(&mut m, 500 * MS);
        m.heal(overflow);
    }
    assert!(!told(&m, 0, 1).contains(&Suspected));
}

/// A queue that overflows holds every packet for a time that varies, and lets only small ones by.
pub fn congest(m: &mut Meshes, seconds: u64) {
    let overflow = m.strike(confine(m, 0, &[], Traffic::Large));
    for delay in [180, 250, 210, 240].into_iter().cycle().take(4 * seconds as usize) {
        let queue =
            m.strike(Fault::Slow(0, Impairment { delay: delay * MS, ..Impairment::default() }));
        run(m, 250 * MS);
        m.heal(queue);
    }
    m.heal(overflow);
}

#[test]
fn frames_that_wait_behind_a_full_queue_lose_nobody() {
    for is_linked in [true, false] {
        let mut m = cluster(8);
        if is_linked {
            link(&mut m, 0, 1);
        }
        congest(&mut m, 1);
        m.send(0, 1, LARGE).unwrap();
        congest(&mut m, 15);
        run(&mut m, 5 * SECOND);
        assert_eq!(m.waited(0, 1), None);
        assert!(told(&m, 0, 1).iter().all(|&event| event == Reset), "{:?}", m.events);
    }
}

#[test]
fn a_path_that_is_only_long_is_not_taken_for_congested() {
    // Knocks show a filter on TCP in time even behind a queue, but not a wrong MTU.
    for (traffic, bytes) in [(Traffic::Links, 8), (Traffic::Large, LARGE)] {
        let mut m = cluster(3);
        m.strike(Fault::Slow(0, Impairment { delay: 120 * MS, ..Impairment::default() }));
        m.send(0, 1, 8).unwrap();
        run(&mut m, 5 * SECOND);
        m.strike(confine(&m, 0, &[], traffic));
        m.send(0, 1, bytes).unwrap();
        run(&mut m, 5 * SECOND);
        assert!(has_lost(&m, 0, 1), "{traffic:?}");
    }
}

#[test]
fn a_filter_on_a_congested_path_is_found_out_in_the_end() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.send(0, 1, LARGE).unwrap();
    congest(&mut m, 5);
    assert!(is_reported(&m, 0, 1));
    congest(&mut m, 595);
    assert!(!has_lost(&m, 0, 1));
    congest(&mut m, 5);
    assert!(has_lost(&m, 0, 1));
}

/// The queue may be all that is wrong, so the filter is reported in time, and ends the session once the queue is gone.
#[track_caller]
fn assert_reported_and_then_lost(m: &mut Meshes, pairs: &[(Machine, Machine)]) {
    assert!(pairs.iter().all(|&(a, b)| is_reported(m, a, b)), "the report came late");
    // The node remembers the queue for 4.4 s.
    run(m, 10 * SECOND);
    assert!(pairs.iter().all(|&(a, b)| has_lost(m, a, b)), "the loss came late");
}

#[test]
fn a_wrong_mtu_on_a_congested_path_is_reported_in_time() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.strike(confine(&m, 0, &[], Traffic::Large));
    m.send(0, 1, LARGE).unwrap();
    congest(&mut m, 5);
    assert_reported_and_then_lost(&mut m, &[(0, 1)]);
}

#[test]
fn a_filter_that_begins_in_a_long_congestion_is_reported_in_time() {
    for (sender, is_linked) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut m = cluster(8);
        if is_linked {
            link(&mut m, 0, 1);
        }
        m.send(sender, 1 - sender, LARGE).unwrap();
        congest(&mut m, 8);
        assert!(!has_lost(&m, sender, 1 - sender));
        m.strike(confine(&m, 0, &[], Traffic::Links));
        congest(&mut m, 5);
        assert_reported_and_then_lost(&mut m, &[(sender, 1 - sender)]);
    }
}

/// The handshakes of a detour take longer than the deadline here.
#[test]
fn a_filter_on_a_congested_path_with_a_way_round_loses_nobody() {
    for (relay, sender) in (2..12).flat_map(|relay| [(relay, 0), (relay, 1)]) {
        let mut m = cluster(12);
        link(&mut m, 0, 1);
        m.strike(confine(&m, 0, &[relay], Traffic::Links));
        m.send(sender, 1 - sender, 8).unwrap();
        congest(&mut m, 10);
        run(&mut m, 5 * SECOND);
        assert_eq!(m.waited(sender, 1 - sender), None);
        assert!(!has_lost(&m, 0, 1) && !has_lost(&m, 1, 0), "from {sender} by {relay}");
    }
}

/// A knock takes two round trips, which here is most of the deadline, or more.
#[test]
fn frames_that_wait_behind_a_deep_queue_lose_nobody() {
    for depth in [400, 600, 800, 1_000] {
        let mut m = cluster(3);
        link(&mut m, 0, 1);
        let overflow = m.strike(confine(&m, 0, &[], Traffic::Large));
        for (step, jitter) in [0, 70, 30, 60].into_iter().cycle().take(100).enumerate() {
            let delay = (jitter + depth.min(40 * step as u64)) * MS;
            let queue = m.strike(Fault::Slow(0, Impairment { delay, ..Impairment::default() }));
            if step == 0 {
                m.send(1, 0, LARGE).unwrap();
            }
            if step == 30 {
                m.send(0, 1, LARGE).unwrap();
            }
            m.report_overrun(0);
            run(&mut m, 250 * MS);
            m.heal(queue);
        }
        m.heal(overflow);
        assert!(!has_lost(&m, 0, 1) && !has_lost(&m, 1, 0), "{depth} ms: {:?}", m.events);
    }
}

#[test]
fn a_node_that_the_roster_has_dropped_still_relays() {
    for traffic in [Traffic::All, Traffic::Links] {
        let mut m = cluster(3);
        link(&mut m, 0, 1);
        let roster = m.roster(|it| it != 2, |_| false);
        (0..2).for_each(|machine| m.set_roster(machine, &roster));
        run(&mut m, 30 * SECOND);
        m.strike(cut(false, traffic));
        (0..4).for_each(|_| flows(&mut m));
    }
}

/// Its round trip is 80 ms. Either node's links may be those that overrun it.
#[test]
fn frames_that_wait_behind_a_short_full_queue_lose_nobody() {
    for sender in [0, 1] {
        let mut m = cluster(8);
        link(&mut m, 0, 1);
        m.strike(Fault::Slow(0, Impairment { delay: 40 * MS, ..Impairment::default() }));
        let overflow = m.strike(confine(&m, 0, &[], Traffic::Large));
        m.send(sender, 1 - sender, LARGE).unwrap();
        for _ in 0..5 {
            m.report_overrun(0);
            run(&mut m, 3 * SECOND);
        }
        m.heal(overflow);
        run(&mut m, 5 * SECOND);
        assert_eq!(m.waited(sender, 1 - sender), None);
        assert!(!has_lost(&m, 0, 1) && !has_lost(&m, 1, 0));
    }
}

#[test]
fn a_tiny_queue_that_drops_most_packets_loses_nobody() {
    let mut m = cluster(12);
    (1..12).for_each(|peer| link(&mut m, 0, peer));
    m.strike(Fault::Slow(0, Impairment { delay: 50 * MS, loss_percent: 80, bytes_per_second: 0 }));
    for _ in 0..5 {
        m.report_overrun(0);
        run(&mut m, 3 * SECOND);
    }
    assert!(m.events.iter().all(|it| it.3 != Lost), "a node on a flooded link was lost");
}

/// Few probes are answered, and few knocks come back.
#[test]
fn frames_that_wait_behind_a_tiny_queue_lose_nobody() {
    (0..10).for_each(frames_behind_a_tiny_queue);
}

/// A run of bad luck must not look like a cut.
#[test]
fn frames_that_wait_behind_a_tiny_queue_lose_nobody_in_a_thousand_runs() {
    (10..1_000).for_each(frames_behind_a_tiny_queue);
}

fn frames_behind_a_tiny_queue(seed: u64) {
    let mut m = Meshes::new(&Setup { seed, ..Setup::plain(12) }, Trace::default());
    (1..12).for_each(|peer| link(&mut m, 0, peer));
    m.strike(Fault::Slow(0, Impairment { delay: 50 * MS, loss_percent: 60, bytes_per_second: 0 }));
    m.strike(confine(&m, 0, &[], Traffic::Large));
    (1..12).for_each(|peer| m.send(0, peer, LARGE).unwrap());
    for _ in 0..5 {
        m.report_overrun(0);
        run(&mut m, 3 * SECOND);
    }
    let loss = m.events.iter().find(|it| it.3 == Lost);
    assert_eq!(loss, None, "a node behind a tiny queue was lost, with seed {seed}");
}

/// The sender knows of that queue only from its peer's answers.
#[test]
fn a_tiny_queue_at_the_receiver_loses_nobody() {
    for seed in 0..100 {
        let mut m = Meshes::new(&Setup { seed, ..Setup::plain(2) }, Trace::default());
        link(&mut m, 0, 1);
        let queue = Impairment { delay: 50 * MS, loss_percent: 70, bytes_per_second: 0 };
        m.strike(Fault::Slow(1, queue));
        m.strike(confine(&m, 1, &[], Traffic::Large));
        m.send(0, 1, LARGE).unwrap();
        for _ in 0..5 {
            m.report_overrun(1);
            run(&mut m, 3 * SECOND);
        }
        assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "seed {seed}");
    }
}

#[test]
fn a_filter_on_a_congested_path_is_reported_in_time() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.strike(confine(&m, 0, &[], Traffic::Links));
    m.send(0, 1, 8).unwrap();
    congest(&mut m, 5);
    assert!(has_lost(&m, 0, 1), "the loss came late");
}

#[test]
fn a_filter_on_dozens_of_congested_links_is_reported_in_time() {
    let mut m = cluster(61);
    (1..61).for_each(|peer| m.send(0, peer, 8).unwrap());
    run(&mut m, SECOND);
    m.strike(confine(&m, 0, &[], Traffic::Links));
    (1..61).for_each(|peer| m.send(0, peer, 8).unwrap());
    congest(&mut m, 5);
    assert!((1..61).all(|peer| has_lost(&m, 0, peer)), "the loss came late");
}

#[test]
fn a_filter_behind_a_deep_queue_is_reported_in_time() {
    filter_behind_a_queue(600);
}

#[test]
fn a_filter_behind_a_queue_of_two_seconds_is_reported_in_time() {
    filter_behind_a_queue(1_000);
}

/// The queue holds each packet for about `millis`.
fn filter_behind_a_queue(millis: u64) {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.strike(confine(&m, 0, &[], Traffic::Links));
    m.send(0, 1, 8).unwrap();
    for delay in [0, 70, 30, 60].map(|jitter| millis + jitter).into_iter().cycle().take(20) {
        let queue = Impairment { delay: delay * MS, ..Impairment::default() };
        let queue = m.strike(Fault::Slow(0, queue));
        m.report_overrun(0);
        run(&mut m, 250 * MS);
        m.heal(queue);
    }
    assert_reported_and_then_lost(&mut m, &[(0, 1)]);
}

#[test]
fn frames_that_wait_behind_a_full_queue_as_udp_is_blocked_lose_nobody() {
    for machines in [2, 3, 8, 30] {
        let mut m = cluster(machines);
        (1..machines).for_each(|peer| m.send(0, peer, 8).unwrap());
        run(&mut m, SECOND);
        m.strike(confine(&m, 0, &[], Traffic::Datagrams));
        m.send(0, 1, LARGE).unwrap();
        congest(&mut m, 15);
        assert!(!has_lost(&m, 0, 1), "a node on a congested link was lost");
    }
}

#[test]
fn a_node_without_udp_and_one_without_tcp_lose_each_other_while_idle() {
    let mut m = cluster(3);
    link(&mut m, 0, 1);
    m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    m.strike(confine(&m, 1, &[], Traffic::Links));
    run(&mut m, 5 * SECOND);
    assert!(has_lost(&m, 0, 1) && has_lost(&m, 1, 0), "the loss came late");
}

#[test]
fn a_node_that_only_a_new_link_reaches_is_not_lost_just_as_that_opens() {
    let lose = |watcher: Machine, heal_at: Micros, delay: Micros| {
        // The seed decides when a dial is repeated.
        let mut m = Meshes::new(&Setup { seed: heal_at, ..Setup::plain(2) }, Trace::default());
        let peer = 1 - watcher;
        run(&mut m, 3 * SECOND);
        m.strike(Fault::Slow(0, Impairment { delay, ..Impairment::default() }));
        m.watch(watcher, peer).unwrap();
        // No datagram passes afterwards, so that only the link can save the peer.
        m.strike(confine(&m, 0, &[], Traffic::Datagrams));
        let cut = m.strike(confine(&m, 0, &[], Traffic::Links));
        run(&mut m, heal_at);
        m.heal(cut);
        m.send(0, 1, 8).unwrap();
        while m.waited(0, 1).is_some() && !has_lost(&m, watcher, peer) {
            run(&mut m, MS);
        }
        let has_flowed = !has_lost(&m, watcher, peer);
        run(&mut m, SECOND);
        has_flowed && has_lost(&m, watcher, peer)
    };
    for (watcher, delay) in [(1, 0), (1, 20 * MS), (0, 0), (0, 20 * MS)] {
        let is_lost = (3_000..4_400).step_by(10).any(|millis| lose(watcher, millis * MS, delay));
        assert!(!is_lost, "watcher {watcher}, delay {delay}");
    }
}

#[test]
fn nor_is_one_whose_slow_link_opens_before_a_probe_can_be_answered() {
    let mut saved = 0;
    for millis in (3_800..4_400).step_by(5) {
        let mut m = Meshes::new(&Setup { seed: millis, ..Setup::plain(2) }, Trace::default());
        run(&mut m, 3 * SECOND);
        m.strike(Fault::Slow(0, Impairment { delay: 50 * MS, ..Impairment::default() }));
        m.watch(0, 1).unwrap();
        let cut = m.strike(confine(&m, 0, &[], Traffic::All));
        run(&mut m, millis * MS);
        m.heal(cut);
        m.send(0, 1, 8).unwrap();
        while m.waited(0, 1).is_some() && !has_lost(&m, 0, 1) {
            run(&mut m, MS);
        }
        if !has_lost(&m, 0, 1) {
            run(&mut m, SECOND);
            assert!(!has_lost(&m, 0, 1), "healed after {millis} ms");
            saved += 1;
        }
    }
    assert!(saved > 0);
}

/// Whether a note gets from 0 to 1, when the only way for that traffic is through `relay`.
fn finds(machines: usize, relay: Machine, traffic: Traffic) -> bool {
    let mut m = cluster(machines);
    m.strike(confine(&m, 0, &[relay], traffic));
    m.send(0, 1, LARGE).unwrap();
    run(&mut m, 6 * SECOND);
    m.waited(0, 1).is_none() && !has_lost(&m, 0, 1)
}

#[test]
fn the_one_relay_among_hundreds_is_found() {
    for relay in (2..250).step_by(31) {
        assert!(finds(250, relay, Traffic::Links) && finds(250, relay, Traffic::Large), "{relay}");
    }
}

#[test]
fn the_one_relay_among_a_thousand_is_found() {
    for relay in (2..1_000).step_by(100) {
        assert!(finds(1_000, relay, Traffic::Links), "a pair with a way round was lost");
    }
}

/// Nothing but its heartbeat thread can speak for it, and it has more peers than rounds could ask.
#[test]
fn a_starved_node_whose_datagrams_are_blocked_loses_nobody_and_a_paused_one_is_lost() {
    let cuts = [(false, false), (true, false), (true, true)];
    for (machines, (one_way, is_inbound)) in
        [3, 100].into_iter().flat_map(|it| cuts.map(|cut| (it, cut)))
    {
        let mut m = cluster(machines);
        (1..machines).for_each(|peer| m.send(0, peer, 8).unwrap());
        run(&mut m, SECOND);
        let (one, rest) = (vec![0], Vec::from_iter(1..machines));
        let (from, to) = if is_inbound { (rest, one) } else { (one, rest) };
        m.strike(Fault::Cut { from, to, one_way, traffic: Traffic::Datagrams });
        let starvation = m.strike(Fault::Starve(0, 9 * SECOND));
        run(&mut m, 40 * SECOND);
        m.heal(starvation);
        run(&mut m, 10 * SECOND);
        assert_eq!(
            m.events.iter().find(|it| it.3 == Lost),
            None,
            "{machines} {one_way} {is_inbound}"
        );

        m.strike(Fault::Pause(0));
        run(&mut m, 5 * SECOND);
        assert!((1..machines).all(|peer| has_lost(&m, peer, 0)));
    }
}

#[test]
fn lifelines_end_once_datagrams_pass_again() {
    let mut m = cluster(8);
    let rate = |m: &mut Meshes| {
        let sent = |m: &Meshes| {
            m.machines().map(|it| m.packets_sent(it)).map(|it| it.routine + it.probing).sum::<u64>()
        };
        let before = sent(m);
        run(m, 5 * SECOND);
        sent(m) - before
    };
    let calm = rate(&mut m);
    let cut = m.strike(confine(&m, 0, &[], Traffic::Datagrams));
    run(&mut m, 10 * SECOND);
    m.heal(cut);
    run(&mut m, 10 * SECOND);
    assert!(rate(&mut m) <= calm + calm / 50);
}

#[test]
fn the_one_relay_among_thirty_is_found() {
    for relay in 2..32 {
        let mut m = cluster(32);
        m.strike(confine(&m, 0, &[relay], Traffic::Links));
        m.send(0, 1, 8).unwrap();
        run(&mut m, 5 * SECOND);
        assert!(!has_lost(&m, 0, 1), "a pair with a way round was lost");
    }
}

#[test]
fn a_release_is_told_without_a_probe_whether_one_side_makes_it_or_both() {
    for releasers in [&[(0, 1)][..], &[(0, 1), (1, 0)]] {
        let mut m = cluster(3);
        link(&mut m, 0, 1);
        run(&mut m, 5 * SECOND);
        releasers.iter().for_each(|&(machine, peer)| m.release(machine, peer).unwrap());
        let probes = |m: &Meshes| [0, 1].map(|it| m.packets_sent(it).probing);
        let before = probes(&m);
        run(&mut m, 10 * SECOND);
        assert_eq!(probes(&m), before);
        assert_eq!(told(&m, 1, 0), &[Reset][releasers.len() - 1..]);
        assert!(!m.has_channel(1, 0));
        flows(&mut m);
    }
}
