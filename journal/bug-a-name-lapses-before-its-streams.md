# Under a long `give-up`, a name lapses before its streams

Status: fixed, unless the arbiter restarts in that time

**Found by** a review of the defaults. A node that is cut off for over 10 s keeps its streams, but its lease ends, and another process may take the name of its FIFO or listener.

**Cause.** The lease is fixed, whatever the mesh knows.

**Designs considered.** None was built at first.

| option | what stands in the way |
| --- | --- |
| Lengthen the lease by the node's `give-up`, which its entry in the roster has | A daemon's crash is proven at once, but the arbiter never hears of the proof. A service would then have no leader for up to ten minutes, and the checker of names would rightly fail it. |
| Keep only the names past the lease | The same, and a node that returns takes all its names for dropped, so one that it had closed meanwhile would stay bound. |
| The first, and a node that has proof of a death ends that lease | This seems right. It needs a new command, which members of protocol 50 must never be given, and the same in the simulator's arbiter. |

**Fix.** The second option, with a proof of death. A node leaves the roster after 10 s as before, so `declare-dead` still works then. Its names stay for as much longer as its `give-up` is, and lead to it only where no other node keeps them.
The fear of names that stay bound was wrong: a node asks to release a name until it has had an answer, also after its return.

The proof is not a peer's. Only a node with a channel gets a daemon's will, and a listener with no client has none. But every daemon has a connection to a member, which its kernel closes when it dies. A node that lives and leaves a member now resets that connection, so a plain close is the proof. A restart or `declare-dead` frees the names too.

**Tests.** `ledger::tests::a_node_keeps_its_names_for_as_long_as_its_streams`, which was expected to fail, `but_not_once_it_is_known_to_be_dead`, and on real nodes `given_up::under_a_long_give_up_a_silent_node_keeps_its_names_and_a_killed_one_does_not`.
By hand, with a `give-up` of 30 s, a cut-off node's name was taken after 10.8 s before the fix and 37.0 s after it. Where only the arbiter's packets to the node were cut, that was 12.9 and 39.2 s. It was the same on etcd.
The simulator's arbiter is unchanged. It has such a longer lease only in runs that must lose nothing.

**Cost.** A command and a field in protocol 51; while a cluster speaks 50, nothing changes. Nor does it at the default `give-up`. Under a longer one, a machine that loses its power keeps its names for that long, so its services have no leader meanwhile. So does a daemon that dies with bytes of the arbiter's unread, or while it has no connection.

**What remains.** A new generation of the arbiter knows no names, and holds the free ones for 10 s whatever the `give-up`. To hold them for longer would refuse every new name for up to ten minutes after a machine with a member has died. `ledger::tests::so_it_does_though_the_arbiter_restarts` is expected to fail.

**What an independent test found.** With a `give-up` of 60 s, a leader's daemon was stopped for 12 s and then killed. Its member had dropped the silent connection, so no close proved the death, though its peers got its will. A worker that was lost 15 s later was not replaced, and living doors reset clients for 40 to 42 s, in three runs of three. Before the fix that took 4.3 s.
The fix stays, since a name with two owners is worse. A peer that gets a will should tell the arbiter, which is a new message and was not built.
A loss of power had such an outage already: 47 s at the leader's node before the fix, 54 s after it, and the whole `give-up` at the only worker's. Those were not traced.
`given_up::known_issue_nor_does_one_that_is_killed_after_it_has_hung` is expected to fail, and did in 30 of 30 runs.

That case, and the one of unread bytes, have since been [fixed by a second connection](bug-a-killed-daemon-kept-its-names.md).
