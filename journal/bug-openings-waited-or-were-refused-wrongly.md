# Openings by name waited too long, or were refused for the wrong reason

Status: partly fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A crashed node's name was in use for 10 s. | Only its lease freed it. | An opening that has lost the keeper has the arbiter end that lease, if it is 4 s silent there too. | `naming::the_name_of_a_crashed_keeper_can_be_taken_after_five_seconds` |
| A connection was refused beside a live listener. | With the arbiter down it had tried an older one from memory. | It fails as `ArbiterUnavailable`, which is worth retrying. | `naming::a_caller_that_remembers_a_closed_listener_is_not_told_that_nobody_listens` |
| A refusal, and a move behind it, took over 5 s. | Each dead desk was awaited in turn. | After one loss and 3.8 s, a suspected desk is passed over. | `listening::a_refusal_does_not_wait_for_each_dead_desk_in_turn` |
| A living FIFO was opened as `Lost`. | The arbiter named a keeper that the inbox had left. | That keeper says where it went. | `naming::a_standby_that_is_demoted_keeps_the_name_until_its_holder_is_counted` |
| A closed FIFO was opened as `Lost` over a slow link. | The wait for a slow keeper counted against the opening, if that keeper sent it back to its own node. | It does not count. | `naming::a_fifo_is_opened_anew_though_its_last_keeper_is_slow_to_answer` |
| A move that its source's pause had held up was refused as too slow to save. | The pause counted as copying. | A node that has just woken first hears whom it has lost. | The seeds from 4,000,000,000 on |

**Left.** An opening still has a deadline of its own, and a move still waits for its process's openings. In 66,000 fresh seeds, two openings failed after 5.0 s and 5.1 s, each behind
two dead nodes, and one move settled after 9 s among four. No fix was tried for these, for lack of time: an opening would have to travel with its process.
Expected to fail: `naming::a_closed_fifo_is_not_reported_lost_while_its_last_keeper_misses_the_arbiter`, `naming::a_move_does_not_wait_for_the_openings_of_its_process`.

**Cost.** A node that stands still for 5 s, and not only for 10 s, can [lose a name](bug-a-name-had-two-owners.md) to another that wants it.
