# The mesh lost living peers in rare sequences of faults

Status: fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A new stream was lost for a partition of 16 minutes before. | One side had forgotten the peer and its epoch. | The epoch is kept, for 16,384 forgotten peers. A young watch that has carried no frame takes news of an old loss as a reset. | `a_loss_of_long_ago_does_not_cost_a_new_stream`, `a_loss_of_long_ago_does_not_end_a_new_watch` |
| A cut of a second broke a young link's streams. | A link that stalled within 300 ms inherited the wait for its dial. | A packet of full size sets the clock back: the dial's test, or padding at the head of the link. | `a_link_that_opens_between_two_cuts_gives_the_second_a_whole_deadline` |
| A new watch did not find the one relay, or word of a loss took 5 s after a healing. | A last call tried three relays, and word to a silent node only the direct path. | It tries twelve, and every third word goes through a relay. | Seeds in `random_runs_keep_the_contract` |
| A peer was lost 0.1 s after a pause. | A link that had just opened had used up the one reprieve. | A reprieve that puts no deadline off does not count. | `nor_does_a_link_that_opened_just_before_the_pause_use_that_chance_up` |
| A peer that only an old roster still had was lost. | The witnesses' silence about it counted against it. | They say whom they have dropped. | `a_node_that_only_its_watchers_roster_still_has_is_not_taken_for_silent` |
| The one relay among thirty was not found. | Relays were tried by a handshake, one every 200 ms. | [Knocks](../docs/mesh.md#knocks) search 32 at a time. | `the_one_relay_among_thirty_is_found`, `the_one_relay_among_hundreds_is_found` |
| Nor was the one among a thousand. | A search had a fixed ration of about 300 knocks. | A [trial](../docs/mesh.md#knocks) searches all members in 0.4 s, one peer at a time, and the others try what it finds. | `the_one_relay_among_a_thousand_is_found` |
| A node that lost over 900 peers at once reported the rest late. | Each must be asked first, and the ration had a fixed burst. | The burst is one for each member that the node knows. | `a_node_that_still_reaches_others_loses_over_a_thousand_peers_in_time` |
| Two nodes lost each other though a third reached both. | The arbiter had forgotten the third, and relays came only from the roster. | Up to eight nodes that left the roster alive are tried last. | `a_node_that_the_roster_has_dropped_still_relays` |

A witness that took up gossiping also mistook its overdue first round for a pause of its own, and put its verdicts off by 250 ms. Only heartbeats and sweeps show a pause now (seed 8073 of the simulator showed it).

Never to inherit the wait for a dial was considered. A dial that is stuck for 3 s and then meets a wrong MTU would be reported after 7.4 s.

**Cost.** One packet of padding on a link that opens after trouble, and a few more probes. Obituaries may now name listed nodes, which changes the protocol. A search costs a short connection for each member. Only trying a node shows whether it can relay, so
a filter between two zones of 700 nodes has each node of one zone open up to 2,800 within a second or two.
