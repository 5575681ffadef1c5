# Draining a node

**Problem.** Moving a node's processes does not empty it. Reading the core for all that a node keeps for others gave: mirrors and standbys; the outbox of a writer
that has exited, which is the second copy until its bytes are read; shared inboxes with no reader; ends that lie in messages; desks, directory entries, names
and tombstones; and a commit that its target has not confirmed. Killing the node costs a second copy for the first two, and an error or a stall for the others.

## Who is told, and how

- *Tell each holder that has a mirror here.* It works with the arbiter down, but needs a message and a memory for each role, and the nodes that might
  pick this one next are all of them.
- *Leave the roster.* No new state, but a node that is out of the roster cannot keep a name, and its peers rightly go on using it: it may only be cut off.
- **A duty in the roster.** Placement already follows the roster, so mirrors, desks and shards need one more sort key each. One message is new, `Retire`.
  The price was that a drain could not end while the arbiter was down, until [the node told the others itself](bug-drains-that-wait-for-others.md).

Only the last was built. The node decides that it is drained from what it *has*, never from what it has asked of others, and then refuses offers. So a stale
roster can delay a drain, and cannot make its answer wrong.

*Drained* is a duty of its own because of the desks. A connector must go on asking a draining desk, where a station that has not heard may still be
signed in. But it must not ask a dead one for the 10 s of its lease, or no connection could be refused promptly.

## The outbox of a writer that has gone

A closed writer could simply leave: its bytes become orphans, and the holder takes a mirror. But the outbox is dropped first, and for a round trip or a fault's
length there is one copy. Releasing the outbox once a mirror is seeded fails the other way, as until the writer has left nothing makes the holder keep that mirror.
So the holder does both in one step: it owes the writer an answer, which makes it take a mirror, and then removes the seat, which makes it keep it.

## Tombstones

They last 30 s, and are not handed over. A reference that needs one has a countdown running, so after one deadline it has found its inbox or given up. Waiting
4.4 s covers them, and a repeated claim and a missed farewell too. That is most of a drain's time.

## What the simulator found

A quarter of the random runs drain nodes, several at once too, and switch each off as soon as it is seen to be drained. Without harsh faults or tight limits
the drain must end. The 14 scenarios passed at once; the first 10,000 seeds had 26 failures. All that were traced were drains that never ended:

- A seek leaves an empty desk until the next tick, and the census counted it.
- An inbox that carries one of its own readers always has a reader on its node, so it never followed the other. On a draining node a carried reader no longer counts.
- A process that has begun to exit cannot move, and its last write may wait for ever for a reader. That stays so, and the drain names it.

At first the switch-off went into the history as a crash, which let the checker excuse much in exactly the runs that should show no harm. The audit saw that.
It is now no fault at all, and 30,000 seeds passed under that rule with no change to the core. Of 50,000 fresh seeds, with 21,049 drains that ended, one failed, and it has
no drain in it. Five bugs that were planted in the handovers are each caught by a scenario.

## Measured

Eight real nodes, a development build, on a shared machine at a load of over 100. One run each.

| | |
| --- | --- |
| An empty node | 5.3 s |
| A node with 1,000 simulated processes and 900 inboxes, all flowing | 6.9 s, and all 1,200 processes ran on after `kill -9` |
| The rolling test: five nodes with etcd, each drained, killed and restarted | 42 s |

## Left as it is

- An empty node waits out the deadline too. To skip it, the core would have to note every inbox that comes and goes between two censuses.
- Targets are taken in turn, whatever their load. A daemon knows no other's.
- A cordon ends with its daemon, as a restarted node is a stranger.
- A door could move if it had no address. It stays, and closing it takes a flag, because `uncordon` cannot open it again.
