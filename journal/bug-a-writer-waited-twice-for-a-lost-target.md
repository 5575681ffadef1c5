# A writer waited twice for the loss of its reader's new node

Status: fixed

**How it showed.** A reader left a writer's node, which was then paused and lost its links. After the pause, the write's error came 4.4 s later than it was due.

**Cause.** The source had lost the target and then heard that the target had won. It sent its own writers after the inbox, and they gave the target a whole new deadline.

**Fix.** Such a source ends its own writers, unless the target answers again.

**Test.** `overlapping::a_writer_is_not_sent_after_its_reader_to_a_node_that_was_just_lost`.

**Cost.** None.
