# A cut freed the saved bytes of an unmodified sharer

Status: fixed

**How it showed.** An independent test on real nodes parted a stage under `--stdin-fifo` from both copies of its FIFO for 9 s, while the only other sharer closed. Nobody died.
The stage got none of 16,384 saved bytes, and neither did a later reader or `recover`, although `run` said that they might be read later.

**Cause.** The stage took `CutOff` for the end of its input. Its program then closed the last reading end, which frees the queue. Five places decided for themselves which errors may be retried, and they disagreed on this one.

| option | why not |
| --- | --- |
| Give the program an end or an error, and serve its later reads | `cat` exits at either, and so still closes the last end. |
| Keep the queue under its name after the last reader has gone | Nothing would ever free it, and a new reader of the name would get an old stream's bytes. |
| **The node repeats the read** | Chosen. It is what a stage already does while its stream waits for a verdict. |

**Fix.** `CallError::may_be_retried` is the one answer. A stage repeats a read that was refused as `CutOff`, and `run` reports the loss at the first refusal. The program gets its saved bytes once a copy is in reach, then its end, and `run` gives 125.
A worker's connection is still reset, since the worker would serve no other meanwhile.

**Cost.** If both copies have died, the program's read waits until their machines are back or are declared dead. Before, it ended within 5 s. `run` says within 5 s why it waits.

**Test.** `fifos::a_sharer_that_is_cut_off_from_both_copies_is_told_so_and_gets_its_bytes_when_they_are_back`. It replaces a test of the same fault that expected the program to get nothing, and another sharer to get the bytes.
