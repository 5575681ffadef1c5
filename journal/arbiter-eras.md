# Verdicts are forgotten by era

Date: 2027-01-04. Commits: `5ecd968`; entry in `689dd6d`. Numbers: the command was not recorded.

**Problem.** A verdict must never change, and verdicts must not pile up for ever. Forgetting one is safe only if its question
is refused from then on, and remembering each refusal would save nothing.

**Options,** compared by reasoning.

| option | why not |
| --- | --- |
| Retire a verdict when its winner has heard it or left the roster (the first design) | Needs acknowledgements, and still something by which to refuse a late question. |
| Give each verdict an etcd lease | After it expires, a paused node's question looks new and gets a second verdict. |
| Put a time in the question | Safety would rest on clocks. |
| **Put an era in the question** | Chosen. One number refuses every old question, and the same field carries the generation. |

**Decision.** An era is 60 ticks. The ledger keeps twelve, to outlast the ten minutes for which a node remembers a move in doubt. One
step of the ledger drops the oldest era's verdicts and starts refusing it, so no proposal can fall between the two.

A tick is a command in the log, offered by each member a second after it has seen the last. So time stands still while the arbiter is down:
an outage of any length expires no lease and no era. A test pauses every member for longer than a lease to show it.

**Measured.** Three members and one node asking about 85 new questions a second, for 16 minutes. The count of verdicts rose to
58,857 in era 11 and then stayed between 55,500 and 58,700. One supervisor stayed at 7 MiB and 58 descriptors. Its etcd's database stayed
at 840 KiB from the fifth minute on, and its memory between 52 and 61 MiB.

**Names in a new generation.** A new generation is empty, so for a moment a live listener's name would look free, and could be taken.
A generation that a returning node enters holds its free names for its first four ticks: only a node that kept the name before may bind it,
and others hear `Unavailable`. A keeper that is cut off for longer than that can lose its name, as it would by its lease.
