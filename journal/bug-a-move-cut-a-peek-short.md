# A move cut short a peek that waits for all

Status: fixed.

**Who found it.** A second reading of the tests, in which `a_peek_that_waits_for_all_gets_all` failed once on overloaded cores.

**How it showed.** A program with two threads peeked at 8 bytes with `MSG_WAITALL`, again and again, under `--churn 50` on busy cores. In 127 moves it twice got fewer.

**Cause.** Such a peek was only set back to begin again, and then left to the kernel. If the thread was stopped once more before it had got there, as when its escort ends, the warden let go of it at the call's entry.
Detaching wakes a thread as a signal does, so the peek returned with what it had. That order of events is from reading the code.

The same shortcut had three more faults. A handler turned the count into `EINTR`. A peek on a socket with a timeout was never continued, nor was one whose last bytes and end had both come during the stop.

**Fix.** A peek is now a transfer like any other, and stays traced until it has ended.

**Test.** `sockets::connections::so_does_one_with_a_timeout_and_one_that_a_handler_ends_keeps_its_count`. Since the fix, that program has got all its bytes in 116 moves.

**Cost.** The thread is traced while the rest of its peek lasts.
