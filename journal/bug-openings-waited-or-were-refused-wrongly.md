# Openings by name waited too long, or were refused for the wrong reason

Status: fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A crashed node's name was in use for 10 s. | Only its lease freed it. | An opening that has lost the keeper has the arbiter end that lease, if it is 4 s silent there too. | `naming::the_name_of_a_crashed_keeper_can_be_taken_after_five_seconds` |
| A connection was refused beside a live listener. | With the arbiter down it had tried an older one from memory. | It fails as `ArbiterUnavailable`, which is worth retrying. | `naming::a_caller_that_remembers_a_closed_listener_is_not_told_that_nobody_listens` |
| A refusal, and a move behind it, took over 5 s. | Each dead desk was awaited in turn. | After one loss and 3.8 s, a suspected desk is passed over. | `listening::a_refusal_does_not_wait_for_each_dead_desk_in_turn` |
| A living FIFO was opened as `Lost`. | The arbiter named a keeper that the inbox had left. | That keeper says where it went. | `naming::a_standby_that_is_demoted_keeps_the_name_until_its_holder_is_counted` |
| A closed FIFO was opened as `Lost` over a slow link. | The wait for a slow keeper counted against the opening, if that keeper sent it back to its own node. | It does not count. | `naming::a_fifo_is_opened_anew_though_its_last_keeper_is_slow_to_answer` |
| A move that its source's pause had held up was refused as too slow to save. | The pause counted as copying. | A node that has just woken first hears whom it has lost. | The seeds from 4,000,000,000 on |
| A closed FIFO was opened as `Lost` for up to 10 s. | Its last keeper lived, but could not tell the arbiter. | That fails as `ArbiterUnavailable`, which is worth retrying. | `naming::a_closed_fifo_is_not_reported_lost_while_its_last_keeper_misses_the_arbiter` |
| A move was refused if two openings in a row met dead nodes. | It waited for each to get its seat. | A reference that has asked for a seat moves with its opening, and asks again from the target. | `naming::a_move_does_not_wait_for_the_openings_of_its_process`, `an_opening_that_moves_gets_one_seat` |
| An opening failed after 7.6 s. | A cut had held its answer up, which counted as slowness, and it began anew. | After a fault it has time for a few more tries only. | `naming::an_opening_does_not_start_its_patience_anew_after_a_cut` |
| A move was refused as its target could not reach a peer. | That was a dead keeper, to which an opening had been sent. | The target need not reach it. | `naming::a_move_is_not_refused_because_an_opening_has_been_sent_to_a_dead_node` |
| Readers were told of a lost writer that no process had had. | An opening that was given up said so once, and the word was lost in a swap. | Its node remembers it for 30 s, and says so again when asked. | `naming::a_writer_that_gave_its_opening_up_is_not_reported_lost_though_its_last_word_is` |

An opening [that has met a fault](bug-a-brief-pause-refuses-a-slow-opening.md) keeps one deadline, after 4.4 s, and that ends only a wait for a node which is suspected and silent. To end on an answer or a loss alone was tried. An opening that was sent from one dead keeper
to another then failed after more than 5 s, so the deadline stays.

**Cost.** A node that stands still for 5 s, and not only for 10 s, can [lose a name](bug-a-name-had-two-owners.md) to another that wants it. A sealed reference has one more field.

The first row's fix has since been [taken out](names-outlast-a-lease.md) for that cost.
