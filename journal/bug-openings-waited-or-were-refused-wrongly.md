# Openings by name waited too long, or were refused for the wrong reason

Status: partly fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A crashed node's name was in use for 10 s. | Only its lease freed it. | An opening that has lost the keeper has the arbiter end that lease, if it is 4 s silent there too. | `naming::the_name_of_a_crashed_keeper_can_be_taken_after_five_seconds` |
| A connection was refused beside a live listener. | With the arbiter down it had tried an older one from memory. | It fails as `ArbiterUnavailable`, which is worth retrying. | `naming::a_caller_that_remembers_a_closed_listener_is_not_told_that_nobody_listens` |
| A refusal, and a move behind it, took over 5 s. | Each dead desk was awaited in turn. | After one loss and 3.8 s, a suspected desk is passed over. | `listening::a_refusal_does_not_wait_for_each_dead_desk_in_turn` |
| A living FIFO was opened as `Lost`. | The arbiter named a keeper that the inbox had left. | That keeper says where it went. | `naming::a_standby_that_is_demoted_keeps_the_name_until_its_holder_is_counted` |
| A move that its source's pause had held up was refused as too slow to save. | The pause counted as copying. | A node that has just woken first hears whom it has lost. | The seeds from 4,000,000,000 on |

**Left.** An opening still has a deadline of its own, and a move still waits for its process's openings. Sweeps of millions of seeds used to find about one in
ten thousand in which either passed 5 s. No sweep of that size has been run since, so it is not known that all their causes are gone.

**Cost.** A node that stands still for 5 s, and not only for 10 s, can [lose a name](bug-a-name-had-two-owners.md) to another that wants it.
