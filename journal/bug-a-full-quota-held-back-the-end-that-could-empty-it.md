# A full quota held back the end that could empty it

Status: fixed

**How it showed.** In a random run with a small quota, a write waited for ever while its reader waited for it. The quota was full of a pipe's unread bytes, and the only end that could read them was in that write.

**Cause.** A full account could queue a small write, but no inbox would take it. And each end in a write counted for 512 bytes, so that a write with a few was not small.

**Fix.** An empty inbox whose reader waits takes a write of up to 1 KiB whatever its account holds. The ends of streams in a write do not count towards that size, as `quota-streams` bounds them.

At first that let a user hold far more than the quota, in two ways. An inbox counted as empty with up to 256 small writes set aside. And an end whose stream is over counts against no quota in a message,
so a write of 253 of those was small. Now an inbox with anything set aside makes no exception, and only living ends are left out of the size.

**Tests.** `a_write_that_carries_the_only_reader_of_what_fills_the_quota_ends`, `an_account_that_is_full_can_pass_all_the_ends_that_could_empty_it`,
`small_writes_that_are_set_aside_do_not_pile_up_beyond_the_quota` and `ends_that_are_over_do_not_make_a_large_write_small`, in `lab/sim/tests/scenarios/quotas.rs`.

**Cost.** A user can pass `quota-memory` by about 1 KiB for each reading end, as they already could for each writing end: 8 MiB in all, at the defaults, for each copy.
