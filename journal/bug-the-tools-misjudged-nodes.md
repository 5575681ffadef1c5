# The operator's tools misjudged living nodes

Status: fixed. Independent tests of those tools found all three. The tests are in `operators::`.

**A name taken twice.** `status` was healthy, and `drain` said that a machine with a running stage could be switched off. The roster lists one run for each name, and commands reached only that.
The displaced daemon now tells the other every 2 s, through a tunnel, and both report it. To have other nodes remember displaced runs was rejected: they forget after 15 minutes, and cannot tell them from dead ones.
If the two cannot reach each other, only the displaced one knows. Test: `a_name_that_two_daemons_have_is_a_problem_and_is_not_drained`.

**A node behind a detour was `down`,** and could not be drained. A command's tunnel was always dialled directly. One whose first SYN goes unanswered is now dialled through a third node, within the same deadline.
That is the link's relay if there is one. To follow only links would have missed two nodes that share no stream. Test: `commands_reach_a_node_round_a_cut`.

**`events` said `left`** of a node that lacked only the arbiter, and whose processes ran on. It took the roster's word. It now goes on following a node that answers, and says `adrift`.
The cost is that `left` comes 5 s later for a node that falls silent without closing its connections. Test: `a_node_that_lacks_only_the_arbiter_has_not_left`.

**A cut that gives errors.** A later independent test had an unreachable route, or a firewall's reset, in place of silence, and the node was called down again. Only an unanswered dial took the relay; now any failure to connect does.
A dead node is so reported after one more handshake, or after 1 s if the relay is silent. Test: `operators::and_round_one_that_gives_errors`.
