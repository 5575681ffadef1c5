# A local write found no mirror, or found one late, beside a healthy node

Status: fixed

| how it showed | cause | fix | test, in `found::copies::` |
| --- | --- | --- | --- |
| The write waited without end after a reset. | The best candidate had yet to answer its offer, so nobody else was asked. | Such nodes are left out of the choice. | `a_node_whose_offer_a_reset_has_lost_is_asked_again` |
| A node without the arbiter saved no local write, though another node was talking to it. | Its roster listed only the dead. | A stranger that answers is taken before a buddy that has just failed. | `a_node_whose_roster_lists_only_the_dead_puts_its_mirror_on_a_node_that_it_hears` |
| The write waited 300 ms for each dead node in turn. | An offer was given its time though its node was suspected. | A suspected node is passed over at once. | `a_search_for_a_mirror_does_not_wait_for_nodes_that_have_long_been_silent` |

**Cost.** None.
