//! Random stories of one shared stream with saved bytes, whose faults aim at the steps of a failover.
//!
//! At most one node dies. So the readers that are left must get every byte once, but for those that the
//! reads of dead ones had asked for. `STORIES` and `FROM` choose the seeds, and `DRIFTLINE_TRACE=1`
//! shows what happens. Each seed is played again under a longer `give-up`, with `FIRST_PATIENT` added to it.

mod account;
mod plain;
#[allow(dead_code, unused_imports)]
#[path = "../scenarios/support.rs"]
mod support;
mod varied;

use std::time::Duration;

use driftline_core::Limits;
use driftline_sim::FIRST_PATIENT;
use rayon::prelude::*;

use crate::varied::Kind;

#[test]
fn one_death_costs_a_shared_pipe_no_saved_byte() {
    play(plain::story);
}

#[test]
fn one_death_costs_no_saved_byte_among_fifos_passed_ends_loans_drains_and_outages() {
    play(|seed| varied::story(Kind::Varied, seed));
}

#[test]
fn one_death_costs_no_saved_byte_in_a_harsh_series_of_faults() {
    play(|seed| varied::story(Kind::Harsh, seed));
}

#[test]
fn one_death_costs_no_saved_byte_of_a_stream_with_a_third_copy() {
    play(|seed| {
        let kind = [Kind::Varied, Kind::Harsh, Kind::Faultless][seed as usize % 3];
        varied::story(kind, driftline_sim::FIRST_BACKLOG + seed)
    });
}

#[test]
fn a_failover_with_no_fault_loses_no_end() {
    play(|seed| varied::story(Kind::Faultless, seed));
}

/// journal/bug-some-varied-stories-lose-their-bytes.md has their causes.
#[test]
fn stories_that_have_failed_pass() {
    varied::story(Kind::Harsh, 930_013_915).unwrap();
    varied::story(Kind::Harsh, 931_017_090).unwrap();
    varied::story(Kind::Varied, 931_014_687).unwrap();
    for seed in [930_004_516, 930_012_661, 930_013_041, 930_015_367, 930_016_475] {
        varied::story(Kind::Faultless, seed).unwrap();
    }
}

#[test]
fn no_two_nominees_take_the_same_term() {
    varied::story(Kind::Harsh, 931_004_065).unwrap();
}

#[test]
fn a_call_ends_under_a_longer_give_up() {
    varied::story(Kind::Varied, FIRST_PATIENT + 7_701_700).unwrap();
}

/// A story's faults last for anything up to several times 8 s, so many end on either side of this `give-up`.
fn limits(seed: u64) -> Limits {
    let give_up =
        if seed < FIRST_PATIENT { Limits::GIVE_UP_DEFAULT } else { Duration::from_secs(12) };
    Limits { give_up, ..Limits::default() }
}

fn play(story: fn(u64) -> Result<(), String>) {
    let setting = |name, default| {
        std::env::var(name).map_or(default, |it| it.parse().expect("STORIES and FROM are numbers"))
    };
    let (first, count): (u64, u64) = (setting("FROM", 0), setting("STORIES", 500));
    let outcome = |seed| {
        let outcome = std::panic::catch_unwind(|| story(seed));
        outcome.unwrap_or_else(|panic| Err(panic.downcast().map_or("a panic".into(), |it| *it)))
    };
    let seeds = (first..first + count).into_par_iter();
    let seeds = seeds.flat_map_iter(|seed| [seed, seed + FIRST_PATIENT]);
    let failed = seeds.filter_map(|seed| Some(format!("story {seed}: {}", outcome(seed).err()?)));
    let failed: Vec<_> = failed.inspect(|failure| eprintln!("{failure}")).collect();
    assert!(failed.is_empty(), "{} of {} failed:\n{}", failed.len(), 2 * count, failed.join("\n"));
}
