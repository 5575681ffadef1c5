# The checker accused sound runs in which a machine lost its records

Status: fixed

**How it showed.** `machines::a_machine_loses_its_power_and_its_records_and_another_is_cut_off` failed now and then, in two ways. A TCP client's echo counted as misrouted, or a move "never ended".

**Cause.** Both are errors of the checker, traced in kept histories.

- A worker called `accept` in its machine's last, unrecorded moments, and moved away in time. The call was answered 0.3 s later, on a living node. With the call missing, the checker did not know the
  new descriptor, and so not the worker's echo. It allowed for a lost acceptance only if the client had connected before the power went.
- A process was started in those moments, and left no record at all. The harness asked it to move. The checker did not know that it had died with the machine.

**Fix.** A descriptor that a process gets from an unrecorded call, after an unrecorded move, marks that one connection as accepted off the record. An unanswered move of a process with no record of its own is a doubt,
if it was asked within 5 s of the loss. A first form covered every connection of the last 5 s, and every such move; a review had it narrowed. Both cases are printed as doubts. The test, its workload and its limits are unchanged.

**Tests.** `gaps::a_client_is_served_by_an_accept_whose_call_was_lost` and `gaps::a_move_is_asked_of_a_process_whose_every_record_was_lost`. Each has a twin that must still be accused.

**Cost.** None in the product.
