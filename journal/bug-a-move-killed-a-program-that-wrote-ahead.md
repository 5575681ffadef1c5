# A move killed a Rust program that wrote ahead to many streams

**Found by** an independent check of clients' records against the promises.

**How it showed.** A step made 50,000 calls of `write_ahead` while its process was frozen. The node dropped it for having too many calls in progress, and its readers got `WriterLost`.

**Cause.** The blocking library answered a freeze only when a call had to wait. These never did, and a frozen process gets no replies.

**Fix.** It also looks for one as each call begins, once that is in the journal. A first try answered before the journal had it, and the successor then refused the move for not repeating its calls.
A second answered without reading the socket. That passed the test, whose program filled the socket and so read it, but not the first case, whose program is slower. The test's program now pauses.
A third also answered between two steps, where the program cannot be saved, so moves were refused as "waiting outside a step". The audit's round `mid-move-crash` showed that.

**Test.** `security::fan_in::a_program_that_writes_ahead_to_many_streams_outlives_a_move`.

**The same under tokio.** A second independent test killed a tokio program so, with 1,000 writes to each of 40 pipes. There only the program can answer a freeze, and its task never yielded.
Both libraries now let each stream carry one write at a time once the process has 2,048 calls in progress. Test: `security::fan_in::so_does_one_on_tokio`.

**Cost.** Programs with many streams of short writes run less far ahead, which was not measured. A movable program's call that follows one which did not wait makes one more system call.
