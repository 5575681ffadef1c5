# The directory is told only when somebody is looking

Date: 2027-01-04. Commits: `6698d43`; entry in `e73d6b9`. Numbers: none were measured.

**Problem.** The directory serves a reference whose inbox has moved and whose old node is dead or has forgotten. The first design had holders
publish after every move and again whenever a shard changes hands. At 500 moves a second that is steady load on √N nodes, an entry for
each stream that ever moved, withdrawals, and a storm of republishing when a shard dies: the hotspot that we were warned of.

**Observation.** Every reference is attached or counting down. One that needs the directory therefore has a *detached seat* at the current
holder, and needs it for 4.4 s at most. The holder can see exactly who is looking.

**Options.** Compared by reasoning.

| option | load without faults | entries | needs |
| --- | --- | --- | --- |
| Publish after every move | every move | every stream that has moved | withdrawal, handover between shards, repair after a broken link |
| The same, with expiry and refresh | 400,000 entries × copies, each period | the same | refresh |
| Publish while a seat is detached | none | those being sought | nothing: entries live 3 s and are repeated every 200 ms |

**Decision.** The last. The holder also pushes its address to the detached seats' last nodes, which settles most cases before a lookup.

**Cost.** A lookup finds nothing for the first 200 to 450 ms after a move. That delays only a reference whose push *and* redirect both failed.
Those who open an inbox by name have no seat yet, so a named inbox is published once a second.
