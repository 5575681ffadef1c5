# Redirections went round in a circle

Status: fixed

**How it showed.** Word that a reference had left went to and fro between two nodes as fast as they could send it. And in seed 3042000257 of an older core, the opening of a living FIFO was refused.

**Causes.**

- An attach says which address it was sent to, and is never sent back to an older one. The word that a reference has left did not say so.
- An old holder knew two addresses of the same rank: that of the holder whose standby it had become, and that of a former standby which it still took for a possible heir. It gave the second.

**Fix.** That word carries the rank of its last redirection, and so waits for a handover as an attach does. Of two equal addresses, the possible heir's is given last.

**Tests.** In `found::losses::`: `word_that_a_writer_has_left_waits_for_a_handover` and `an_opening_is_not_sent_to_a_standby_that_has_lost`.

**Cost.** The protocol has changed.
