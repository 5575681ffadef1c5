# The shared pipe that was lost while the arbiter's members died in turn

Date: 2027-01-05. Commits: `e79a4b6`. Numbers: `driftline bench` on `members-in-turn.toml`, `overlapping.toml`.

**Problem.** `crashes_during_handoffs_on_a_slow_network` lost a shared pipe once in 18 runs, and the campaign `overlapping` with seed 1103 lost two. Each
had lost one copy, and the other gave up after 4 s. The checker held that a verdict could have been had.

**Wrong guesses.** That the arbiter's client was slow to find a live member, and that the holder gave up too soon. Waiting would not have helped.

**What happened.** The arbiter had forgotten, and a question of an old generation is refused for ever.

- In seed 1103 one member was paused and another restarted. The members' logs show a new generation 0.5 s before the holder fell silent.
- In the test, a member was killed 0.5 s after another had restarted, before that one could vote. The standby died 0.3 s before the arbiter served again. The
  logs of that run are gone, so the new generation is inferred: neither restarted member served until both were back.

That is limit C, and the simulator records it as `ArbiterForgets`. Runs on real daemons never recorded it, so the checker saw only a few seconds without a majority.
`crates/cli/tests/end_to_end/workloads/members-in-turn.toml` makes it happen at will. Seeds 1 and 2 gave 7 and 16 violations.

**Options for not forgetting,** by reasoning only.

| option | why not |
| --- | --- |
| The surviving member carries its ledger into the new generation | It cannot know that the other two decided nothing without it, and a second verdict means two holders. |
| The new generation answers old questions, once their winners have had time to claim them | A winner that is cut off from the arbiter goes on serving. It would need a lease on the path of every write. |
| The holder goes on alone once the standby is seen to have restarted | The standby may have won, and seeded a successor, before it died. |

**Decision.** The harness asks for the generation whenever a killed member votes again, and records `ArbiterForgets` if that has changed *and* most members had been
struck at once. A generation that is founded for less excuses nothing. The same two seeds then have no violation.

The streams are still lost in that workload: the standby dies before there is a new generation to ask.

A shared inbox cannot fail over until its holder has replaced its question. That took two slow ticks after the holder had heard of a new generation, or up to 500 ms.
They are fast ticks now, which makes it 100 ms.
