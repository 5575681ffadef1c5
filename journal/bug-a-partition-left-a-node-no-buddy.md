# A partition left a node no buddy

Status: fixed

**Found by** a measurement of what faults cost, on real nodes.

**How it showed.** A write between two processes of one node waited for the healing, though a second node was on its side of the partition.

**Cause.** A node asks only its 32 buddies to take a mirror. A node that answered but was no buddy counted only if it had left the roster. So this was no regression: every cluster of over 33 nodes had it.

**Fix.** Any node that answers is asked before a buddy that has just failed, or that is silent like others of its zone. A search that has lasted 2 s, on a node that nobody answers, also pings the roster in turn, as a straggler's does.

**Test.** `alone::a_write_finds_the_one_node_that_is_cut_off_with_its_own`, among 80 nodes.

**Cost.** A node that is wholly cut off, and has a write waiting, sends eight more pings a second, or a turn of the roster in 16 s if that is more. A companion with which it has had no dealings is found only within that turn.
