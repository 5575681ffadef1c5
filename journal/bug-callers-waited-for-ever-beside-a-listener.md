# A connection waited without end on a node that was cut off

Status: fixed

| how it showed | cause | fix | test, in `listening::` |
| --- | --- | --- | --- |
| The only sharer's move was in doubt, and a caller on its node was neither served nor refused until the healing. | A sealed sharer stayed signed in. | It stops counting when its process's peers are told not to wait, and counts again when the doubt ends. It keeps the name. | `a_connection_does_not_wait_for_a_sharer_whose_move_is_in_doubt` |
| On a draining node, a caller waited beside a sharer that was accepting. | The node's own desk was no longer one of the listener's, so it was never told that the sharer was idle. No other desk was in reach. | Every desk at which a station is signed in is told. | `a_draining_nodes_own_desk_wakes_its_sharer_while_no_other_desk_is_in_reach` |

**Cost.** None.
