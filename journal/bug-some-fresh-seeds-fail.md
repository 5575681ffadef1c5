# Some fresh seeds of the simulator break a promise

Status: open

**How it shows.** 38 of 119,600 seeds that had never been run fail, over half of them sieges. Four give a reader an error in place of saved bytes. The others have a late error, an error or
a refusal with no cause, a long wait, or a leak. [seed-sweep.md](seed-sweep.md) lists them all. None repeats, reorders or silently loses a byte.

**Cause.** Not traced, and probably several.

**Fix.** None was tried, for lack of time. `cargo xtask sim --from SEED --seeds 1 --trace` replays each.

**Tests.** `still_failing::` in `crates/sim/tests/random.rs` has one seed of each kind, expected to fail in just that way.
