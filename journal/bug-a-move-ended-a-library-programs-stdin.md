# A move ended a library program's stdin

Status: fixed. Tests: `stdio::a_program_that_reads_its_stdin_stays` and `one_that_reads_it_only_after_a_move_gets_no_false_end`, each in both languages.

**How it showed.** An independent test of the libraries drained the node of a movable program that copied `seq 2000` to a FIFO. The reader got 40 to 68 lines and a clean end, and every status was 0.

**Cause.** The copy on the target had `/dev/null` as its stdin, and neither library looked at descriptor 0.

**Fix.** A program stays, with the reason, once bytes have been seen on its stdin after its start. If it moves before any have come, the copy's reads fail, so its step fails and its peers see a loss. [The design](standard-streams-of-movable-programs.md) has the options.

**Cost.** Up to three more system calls a step, not measured, and one more field in the saved state. A program that inherits a stdin with bytes which it never reads needs `</dev/null` to move.
