# Keeping users apart

Date: 2027-01-04. Commits: `51fba3b`, `bdf9756`; entry in `4b7b35a`. Numbers: the command was not recorded.

**Problem.** The node knew each client's user and ran its programs as that user, and that was all. Names were one flat space that anyone could open. The
control socket was root's alone, so a user could neither list nor move their own processes. One user could fill a node. Tessel has 600 users.

## One owner, in the passport

The user had been kept twice, in a client's papers and in a stage's state, and the host asked each program for it. A process that was still being placed
had none, and a launch on the control socket could name any. Now the host keeps it in the passport that travels, children take their parent's, and one
function admits every process, new or arriving. Control requests map to rights in one exhaustive `match`, so a new request does not compile until someone has
decided who may make it.

## Names say who may use them

| considered | why not |
| --- | --- |
| One space, with an owner and a list at the arbiter | A user can squat on another's name, and receive their connections. The list must survive a new generation of the arbiter, which forgets everything. A connect uses a remembered name without asking, so it needs a second check. |
| A space for each user, and a list | Cures the squatting only. |
| **A space for each user, and the list in the name** | Chosen. `~1000/for/@20/db` is judged on the caller's node from the text alone: no state, no round trip, nothing to move or lose. |

The price is that sharing cannot be changed without making a new name. The core needed one new call, `JoinFifo`: opening a FIFO makes it, and a guest
who could make `~1000/for/everyone/x` could keep its owner from listening there.

## Quotas are in the core

The first plan counted at the local API and left the core alone. On paper it failed three ways. Bytes outlive the process that wrote them; writers on many
nodes fill inboxes on one; and mirrors lie on nodes where the user has no process. So every reference, ledger and move carries a four-byte account, and
"is there room?" is asked of the account and the node together. All that a full node already did then applies to one user. An account without a quota, as
every benchmark's is, costs a comparison.

That was not enough. A full node still takes one write for a reader that waits, so that pipelines cannot deadlock. A reader that takes one byte leaves the
rest of 4 MiB behind, on each of thousands of streams. So an account has a hard limit too. Outboxes stop at three quarters of it, to leave
room for inboxes. Passed endpoints had cost nothing; each now costs 512 bytes.

The simulator's processes all carry accounts, with no quota, and every run ends by requiring that the books are empty.

**A wrong guess:** that the last quarter was enough to keep a user's own pipelines going. Small writes, moves and a lowered quota all get past it, and then
the writes that wait keep the inboxes from taking any. A sweep with each quota set to the seed's own budget, by a local edit, hung in 1,300 of 30,000 seeds.
Now an account's inboxes stop only if they themselves hold a quarter of it, and 2 of 30,000 hang. In both, a quota of under 300 bytes is taken up by an
inbox that nobody reads, which is what a hard limit means.

Quotas are for one node. One for the cluster would put the arbiter in the way of opening a pipe.

For the memory of programs there is only `RLIMIT_DATA`. A cgroup for each user would be the right thing, and was not built: the development machine has no
delegated cgroup to test it in.

## Revocation goes through the arbiter

A list that must be copied to 2,000 machines will miss one. It is an ordinary X.509 list, appended to `ca.pem`, and each member of the arbiter sends its serial
numbers to every node. A node never sends any, or one stolen node could revoke the rest. Lists only grow, so a stale member undoes nothing. rustls's own
checking was not used, since it takes one list for each issuer and sees only new handshakes.

Closing the links is not enough, because signs of life need none and would keep the revoked node's streams waiting. Its signs are therefore ignored until it
completes a handshake again, which a node that has only rotated does at once. In the tests a stream to a revoked node failed 4.19 to 4.46 s after the
arbiter was told, and replacing every certificate, or the authority, under a running pipeline caused no error.
