# A door held messages that no quota counted

Status: fixed

**How it showed.** 150 connections to a listener of messages took 601 MiB of a daemon, with nothing booked.

**Cause.** A message is read whole, whatever size the door asks for. Besides, the last chunk of a large write of bytes kept all of that write in memory.

**Fix.** A door resets a connection to a listener of messages before it has read anything, and says why in the log. It copies the chunks that it reads.

**Test.** `a_door_takes_no_message_that_it_would_have_to_hold`.

**Cost.** Doors no longer lead to listeners of messages, whose bounds TCP did not keep anyway. One copy of each chunk on its way out. `Opened`, which can travel in a move, has a new field.
