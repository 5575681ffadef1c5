# A write was taken for that of a dead thread

Status: fixed.

**Who found it.** A reading of the code.

**How it showed.** A `dd` was killed in a move, while its write waited. A later one with the same pid wrote 32 MiB, of which 512 KiB never arrived, and the status was 0.

**Cause.** A write that meets a move travels without its thread, which is to make the call again and claim it. If the thread died first, the write stayed, and the next thread with that id and the same bytes claimed it.

**Fix.** The warden traces such a thread until it has made its call, so it sees that death, and tells the node.

**Test.** `whole_writes::a_write_is_not_taken_for_that_of_a_dead_thread_with_the_same_id`.
