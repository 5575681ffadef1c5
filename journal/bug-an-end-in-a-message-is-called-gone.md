# An end in a saved message was called gone

Status: fixed

**How it showed.** After one crash, or two brief pauses, a descriptor came out of its message dead. If it was a pipe's last reader, the saved bytes went with it.

**Cause.** A standby that takes over gives up its mirror at once, but keeps the references in its messages only when the events that say so are handled.
A question about such a reference that was answered between the two got `Gone`, which is final.

**Fix.** A question is held while such an event is queued. To handle the events before the held questions of a tick would have left out a question that is itself queued.

**Tests.** `an_end_in_a_message_outlives_the_old_holder_of_that_message` and `a_passed_reader_outlives_a_needless_election`, in `lab/sim/tests/scenarios/found/parcels.rs`.

**Cost.** None.
