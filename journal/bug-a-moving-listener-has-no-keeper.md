# A listener's name was free while its process was prepared on a target

Status: fixed

**How it showed.** Seed 51290010. A source committed a move and lost its target, which was paused. Another process could then listen on the name, though none of its keepers had failed.

**Cause.** The source keeps the name until the target does, or is lost. The target began to keep it only when it ran the process, which a pause or a missing verdict can put off for long.

**Fix.** The target keeps the names of a process's listeners and inboxes from the moment that it is prepared. So they lapse only as any name does, with that node's lease.

That fix had a fault of its own. It made the target the latest keeper, to which the arbiter sends those who connect. If the move was then refused and the target could not reach the arbiter,
a datagram socket that was alive on the source answered `ConnectionRefused`. A source that resumes now keeps the names of its inboxes once more, and so is the latest keeper again.
`a_socket_can_be_reached_while_the_target_of_a_refused_move_keeps_its_name` shows it.

**Tests.** In `found::losses::`: `a_listener_keeps_its_name_while_the_target_of_its_move_is_in_doubt` and `a_listener_whose_target_is_paused_loses_its_name_only_with_that_keeper`.

**Cost.** A move that is undone after it was prepared makes up to three more queries for each name. A name that is closed on the source stays in use until the target has released it.
