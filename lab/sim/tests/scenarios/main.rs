//! Scripted runs, each named after the rule that it shows.
//!
//! `cargo xtask planted` takes the rules out one at a time, and requires these to notice. Run one
//! with `DRIFTLINE_TRACE=1` and `--nocapture` to see every frame.

mod asking;
mod bad_input;
mod census;
mod crowded;
mod doubting;
mod draining;
mod endings;
mod every_step;
mod failover;
mod flooding;
mod found;
mod idle_paths;
mod known;
mod late;
mod listening;
mod liveness;
mod loans;
mod lossy_paths;
mod mesh;
mod mesh_crowds;
mod mesh_links;
mod mesh_overload;
mod moving;
mod naming;
mod narrow_networks;
mod needless;
mod no_verdict;
mod offsets;
mod open_calls;
mod outages;
mod overlapping;
mod overlaps;
mod passed_readers;
mod patient;
mod paused_holder;
mod polling;
mod quotas;
mod recopying;
mod regrouping;
mod resting;
mod rival_standbys;
mod salvaging;
mod sharing;
mod starved_nodes;
mod storm;
mod stragglers;
mod stranded;
mod support;
mod surviving_copy;
mod trails;
mod writing;
