//! The short form of `cargo xtask sim`.

use std::sync::mpsc;

use driftline_core::Mark;
use driftline_sim::{
    FIRST_BACKLOG, FIRST_LASTING, FIRST_LENDING, FIRST_LONG, FIRST_ON_CHANNELS, FIRST_ON_TCP,
    FIRST_PATIENT, FIRST_RESERVING, FIRST_SIEGE, FIRST_STRAINED, FIRST_VIGIL, PINNED, Trace,
    run_seed, sweep,
};

const OF_BACKLOGS: [Mark; 2] = [Mark::ThirdCopyMade, Mark::Overdrawn];

#[test]
fn seeds_pass_and_take_every_rare_path() {
    let summary = sweep(0..3_000, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
    let is_missed = |mark: &&Mark| summary.marks.count(**mark) == 0 && !OF_BACKLOGS.contains(mark);
    let missed: Vec<_> = Mark::ALL.iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn seeds_with_third_copies_pass() {
    let summary = sweep(FIRST_BACKLOG..FIRST_BACKLOG + 600, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(OF_BACKLOGS.iter().all(|&mark| summary.marks.count(mark) > 0), "{summary}");
}

#[test]
fn seeds_with_reservations_pass() {
    let summary = sweep(FIRST_RESERVING..FIRST_RESERVING + 500, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn faults_that_last_and_full_rations_hold_up_no_modest_user() {
    let summary = sweep(FIRST_LASTING..FIRST_LASTING + 200, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn vigils_pass() {
    let summary = sweep(FIRST_VIGIL..FIRST_VIGIL + 1_500, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn strained_seeds_pass() {
    let summary = sweep(FIRST_STRAINED..FIRST_STRAINED + 500, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sieges_pass() {
    let summary = sweep(FIRST_SIEGE..FIRST_SIEGE + 1_000, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn each_pinned_seed_still_fails() {
    for &(seed, _) in PINNED {
        let summary = sweep(seed..seed + 1, |_| ());
        assert_eq!(
            summary.expected,
            [seed],
            "its run has changed, or its defect is cured: {summary}"
        );
    }
}

/// A holder that has been deposed in a pause takes an attach that was meant for a standby on its node,
/// two terms later. It must send the reference on when it hears its verdict.
#[test]
fn a_deposed_holder_sends_on_a_reference_that_knows_a_later_term() {
    assert_passes(FIRST_ON_TCP + 3_200_003_150);
}

#[test]
fn long_faults_and_restarts_of_the_arbiter_pass() {
    let summary = sweep(FIRST_LONG..FIRST_LONG + 300, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sharers_that_borrow_pass() {
    let summary = sweep(FIRST_LENDING..FIRST_LENDING + 400, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn seeds_pass_on_tcp() {
    for (first, count) in [
        (0, 500),
        (FIRST_VIGIL, 300),
        (FIRST_STRAINED, 500),
        (FIRST_SIEGE, 300),
        (FIRST_LONG, 50),
        (FIRST_LENDING, 200),
    ] {
        let summary = sweep(FIRST_ON_TCP + first..FIRST_ON_TCP + first + count, |_| ());
        assert!(summary.failures.is_empty(), "{summary}");
    }
}

/// The caller moves again and again while the name leads to a dead node.
#[test]
fn an_opening_after_several_crashes_ends_in_time() {
    assert_passes(15_000_000_031);
}

/// The opener has waited for 3.4 s at a living node, and the name then leads to a dead one.
#[test]
fn an_opening_that_moves_just_before_a_loss_ends_in_time() {
    assert_passes(10_000_008_170);
}

/// The caller moves again and again while the name leads to a dead node.
#[test]
fn a_connect_that_keeps_moving_ends_in_time() {
    assert_passes(11_000_000_749);
}

/// It wakes, wins an inbox whose other ends are gone, and looks for no heir.
#[test]
fn a_woken_standby_waits_for_no_heir_that_it_does_not_seek() {
    assert_passes(FIRST_VIGIL + 1_084);
}

/// The writer's node fell silent before the target of the reader's move had started.
#[test]
fn a_report_outlasts_a_move_to_a_new_node_and_that_move_settles() {
    assert_passes(FIRST_PATIENT + 59);
}

fn assert_passes(seed: u64) {
    let summary = sweep(seed..seed + 1, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_seed_run_twice_gives_the_same_trace() {
    for seed in (0..20).chain(FIRST_ON_CHANNELS..FIRST_ON_CHANNELS + 10).chain([FIRST_LASTING]) {
        assert!(trace(seed) == trace(seed), "seed {seed} does not replay");
    }
    assert!(trace(0) != trace(1));
}

fn trace(seed: u64) -> Vec<String> {
    let (sender, lines) = mpsc::channel();
    run_seed(seed, Trace::to(move |line| sender.send(line.to_owned()).unwrap()));
    lines.into_iter().collect()
}

/// The reader shuts its half down and gives the descriptor away, and only then does its read end.
#[test]
fn the_record_names_the_bytes_of_a_read_that_ends_after_a_spawn() {
    assert_passes(FIRST_ON_TCP + 50_044_693);
}

#[test]
fn seeds_pass_under_a_longer_give_up() {
    for (first, count) in [(0, 1_000), (FIRST_VIGIL, 400), (FIRST_LENDING, 100)] {
        let summary = sweep(FIRST_PATIENT + first..FIRST_PATIENT + first + count, |_| ());
        assert!(summary.failures.is_empty(), "{summary}");
    }
}
