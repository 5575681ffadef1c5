# Why a flooded node held three times its budget

2027-01-05

**Problem.** The audit saw a node with a budget of 16 MiB hold 50.6 MiB ([audit.md](audit.md), finding 9). It guessed at a seal that had outgrown its
reservation.

**How it was traced.** `Budget::record` was made to print every change of over 200 kB with its caller, and the audit's floods were run on that
(`scripts/audit --seed 401 --plots flood flood-throttle trickle flood flood-throttle trickle`). At least six of twelve nodes passed 29 MiB, and the worst held 32.7. Over
the budget, a seal never added more than 0.7 MiB to an arrival. What grew was outboxes, by writes that were *saved*, one after another, on a node that was
already full. So the audit's guess was not the main cause, and it was my first guess too.

A simulated flooder with 24 pipes, at a sixteenth of the real sizes, stayed within the budget in all 20 runs in which nothing moved. With moves, one run of
20 reached 2.3 times the budget on both nodes, straight after the *reader* had moved.

**Cause.** An inbox that has declined a write invites its writer when that write would fit, and then took whatever came, of any size, however full either
node was by then. The list of declined writers moves with the inbox. So on a node with any room all 24 inboxes invited at once, each counting the same free
bytes, and each then took up to 4 MiB.

**Options.** Reserving an invitation's bytes in the budget would make the promise true, but needs a release on every path by which an invitation ends,
and the write that comes can still be larger. Checking again when the write comes is one condition, and the writer keeps its place at the front. The second was built.

**The seal** could outgrow its reservation too, since a process writes on until it is frozen: a scenario took a target to 1.5 times its budget. The target now
says with `Ready` how much room it has, and the source calls the move off if its seal would not fit. A refusal of the seal itself would be exact, but a
source that has sealed cannot resume without a doubt.

**Left open.** Several arrivals at once can each count the same free bytes for their growth. A program's own state is checked against its user's quota,
and not against the budget. The audit's floods were not run again with the trace after the cure; `lab/sim/tests/scenarios/flooding.rs` has both cases.
