# Pages went back to older values in a move

Status: fixed.

**Who found it.** The seeded comparison had one digest differ in 10,068 moves. An independent test of the moves then showed it in 5 runs of 5: a program that counts in 2,048 pages
found all of them at older values, with status 0. That took an `mremap` during a move, or during an earlier one that was called off.

**Cause.** `mremap` can join an area to the one beside its new place. The kernel then ends the registration of both with the `userfaultfd`, but leaves the marks "not written" on the neighbour's pages,
and from then on no write removes them. Each round registered everything again and believed the marks. They also outlived the move.

**Fix.** A mark is believed only if this move has set it since the area was registered. Areas are registered one by one in a stop, the tracker remembers exactly which, and it takes every mark off those before the next scan.
It scans again until none is left. `crates/twin/src/memory/tracker.rs` has the argument.

**A first fix was not enough.** It listed the untracked areas, registered everything, and wiped what it had listed, all while the program ran in the first round. An area that lost its registration between the first two steps kept its marks.
It also did not check that the wiping had worked.

**Tests.** `writes_are_carried_after_mremap_has_joined_a_neighbour` and `so_they_are_if_that_was_in_a_move_that_was_called_off`, in `crates/twin/tests/memory`. Both failed in 3 runs of 3 without the fix.
Their first version passed without it: it mapped the page to be joined during the move, and an area that is not registered joins none that is.

**Cost.** One more scan of each new area while the program runs, and one more short stop in each round that finds a new area.
