//! The short form of `cargo xtask sim`.

use std::sync::mpsc;

use driftline_core::Mark;
use driftline_sim::{FIRST_LONG, FIRST_SIEGE, FIRST_VIGIL, Trace, run_seed, sweep};

#[test]
fn seeds_pass_and_take_every_rare_path() {
    let summary = sweep(0..3_000, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
    let missed: Vec<_> = Mark::ALL.iter().filter(|&&mark| summary.marks.count(mark) == 0).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn vigils_pass() {
    let summary = sweep(FIRST_VIGIL..FIRST_VIGIL + 1_500, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn sieges_pass() {
    let summary = sweep(FIRST_SIEGE..FIRST_SIEGE + 1_000, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

/// A holder that has been deposed in a pause takes an attach that was meant for a standby on its node,
/// two terms later. It must send the reference on when it hears its verdict.
#[test]
fn a_deposed_holder_sends_on_a_reference_that_knows_a_later_term() {
    let summary = sweep(3_200_003_150..3_200_003_151, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn long_faults_and_restarts_of_the_arbiter_pass() {
    let summary = sweep(FIRST_LONG..FIRST_LONG + 300, |_| ());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_seed_run_twice_gives_the_same_trace() {
    for seed in 0..20 {
        assert!(trace(seed) == trace(seed), "seed {seed} does not replay");
    }
    assert!(trace(0) != trace(1));
}

fn trace(seed: u64) -> Vec<String> {
    let (sender, lines) = mpsc::channel();
    run_seed(seed, Trace::to(move |line| sender.send(line.to_owned()).unwrap()));
    lines.into_iter().collect()
}

/// One seed for each kind of failure in `journal/seed-sweep.md`.
///
/// A change to the core gives a seed another run. So when one of these stops failing, sweep again
/// before calling its defect cured.
mod still_failing {
    use super::*;

    fn assert_passes(seed: u64) {
        if let Some(failure) = run_seed(seed, Trace::default()).failure {
            panic!("seed {seed}: {failure}");
        }
    }

    #[test]
    #[should_panic(expected = "an error came in place of saved bytes")]
    fn a_reader_gets_its_saved_bytes_though_the_holder_and_one_of_two_standbys_die() {
        assert_passes(1_000_207_913);
    }

    #[test]
    #[should_panic(expected = "an error came in place of saved bytes")]
    fn a_passed_reader_gets_its_saved_bytes_after_overlapping_faults() {
        assert_passes(1_500_009_321);
    }

    #[test]
    #[should_panic(expected = "a loss was reported late or never")]
    fn a_loss_in_a_siege_is_reported_in_time() {
        assert_passes(3_500_000_988);
    }

    #[test]
    #[should_panic(expected = "something hung: on")]
    fn a_read_with_no_peer_ends() {
        assert_passes(600_021_260);
    }

    #[test]
    #[should_panic(expected = "something hung: the move")]
    fn a_move_with_nothing_in_its_way_ends_in_time() {
        assert_passes(70_015_344);
    }

    #[test]
    #[should_panic(expected = "stood sealed")]
    fn a_sealed_process_runs_again_in_time() {
        assert_passes(1_600_006_694);
    }

    #[test]
    #[should_panic(expected = "an error had no cause")]
    fn a_plain_stream_outlives_four_cuts_that_overlap() {
        assert_passes(70_010_454);
    }

    #[test]
    #[should_panic(expected = "an error had no cause")]
    fn an_error_in_a_siege_has_a_cause() {
        assert_passes(3_500_004_032);
    }

    #[test]
    #[should_panic(expected = "a refusal had no cause")]
    fn a_refused_move_has_a_cause() {
        assert_passes(60_007_140);
    }

    #[test]
    #[should_panic(expected = "freed: nodes still have")]
    fn all_is_freed_after_a_siege() {
        assert_passes(3_600_009_738);
    }

    #[test]
    #[should_panic(expected = "never attached")]
    fn a_passed_end_is_attached_once_all_has_healed() {
        assert_passes(4_600_000_740);
    }
}
