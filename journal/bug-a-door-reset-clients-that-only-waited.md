# A door reset clients that only waited

Status: fixed. Tests: `services::exits::clients_wait_through_the_exits_of_a_server_that_limits_its_requests` and `doors::connections_that_find_the_listeners_backlog_full_wait`.

**How it showed.** In an independent test of the services, a server that exits after six requests cost 13 of 20 waiting clients their connections. And of 5,000 clients of one busy worker, those past the 4,096th were reset.

**Cause.** The 4 s that a service may be without a worker counted from a connection's arrival, so its time behind busy workers used them up. And a full backlog, which may be tried again, was taken for a refusal.

**Fix.** Only the time between refusals counts, and it starts again whenever the door sees a connection accepted. A connection that finds the backlog full tries again, and the door lets no later one in meanwhile.

To count simply from the first refusal would break the promise of 5 s: a try can wait 4.4 s for a dead node before it is refused. So for 4 s after the loss of a node, the old count from the arrival holds.

**Cost.** With a slow arbiter, a connection to a service that has no worker is reset later than after 4 s.

## That fix reset some clients late

**Found by** CI, where `a_door_that_is_cut_off_with_another_controller_and_no_worker_resets_in_time` waited 7.5 s. With 40 to 60 copies at a time it failed in 8 of 80 runs, in 7 of 60 at de285743, and in none of 60 at 5f87f94b.

**Cause.** By reading and by the times, a first try can be refused after some 3.5 s of waiting for silent nodes, which is before any is lost. That time passed for a wait behind busy workers, and the next try had no deadline.

**Fix.** The count from the arrival also holds while the door's node suspects another. The test then passed 120 of 120 such runs.

**Cost.** While a node is suspected, a client that has waited for over 4 s behind busy workers is reset if they all exit.

## And that one reset clients for a bystander

**Found by** an independent test of that fix. Under a `give-up` of 60 s, a node with nothing of the service was paused. The server exited and was back in 0.5 s, and 9 or 10 of 30 clients that had come in between were reset, 4 s later, in the queue of the healthy successor.

**Cause.** Any suspected node gave the next try a deadline, and nothing lifted it.

**Fix.** A try that meets that deadline is made again without one, if the door has seen a connection accepted since the last refusal. Test: `services::exits::and_behind_its_successor_while_a_bystander_is_silent`.

To set the deadline only after a slow refusal was not tried: a quick refusal does not show that the next try will meet no silent node.

**Cost.** Such a client loses its place in the queue once. It is still reset if the successor serves only other doors' clients for all of those 4 s.
