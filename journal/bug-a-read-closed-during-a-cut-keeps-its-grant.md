# A read that was closed during a long cut left its bytes to `recover`

Status: fixed

**How it showed.** Seed 60200388. A sharer closed its descriptor while a read waited, and its node was cut off from the holder for over 4 s. The bytes that had been granted to that read
stayed set aside as maybe delivered, and the other sharers' reads went past them. So they did if the descriptor was closed after the read had got `CutOff`, or if the process exited or was killed.

**Cause.** The holder cannot know whether a grant arrived. A straggler says so when it is back, but a reference that had ended was forgotten, and its node said only that it was gone.

**Fix.** A node remembers the claims that were open when their readers ended (`reference/retracted.rs`), and retracts one before it says that its reader is gone.
The reference itself does not stay, so neither a close nor a drain waits for the cut to end.

**What no fix can change.** If another sharer has read later bytes before the node is back, the earlier ones would come out of order, and the holder cannot wait for a node that may be dead.
They stay set aside, as the grant of any reader does whose node is lost. The sharers' status says so, and `recover` gives them.

**Tests.** In `found::losses::`: `a_read_that_is_closed_during_a_cut_leaves_its_bytes_to_the_other_readers`, `a_read_whose_process_ends_leaves_its_bytes_to_the_other_readers`,
and `the_bytes_of_a_closed_read_do_not_rejoin_the_queue_behind_later_ones`.

**Cost.** A node keeps the last 16,384 such claims, about 2 MB at most. No message is new, but a holder now takes `Retract` from a reader that is not attached.
