# A FIFO without a writer hung a line

Status: fixed. Test: `callers::a_fifo_that_has_never_had_a_writer_is_an_empty_input`.

**Found by** an independent test of the clients.

**How it showed.** A caller opened a FIFO without blocking and gave it to `run` or `sh` as stdin. The line waited for ever, where bash reads the end.

**Cause.** The command polls before it reads. The kernel shows no hang-up to a reader until some writer has come and gone, though a read returns no bytes.

**Fix.** Before it waits at an empty pipe, the command asks by `tee`, which takes nothing and tells no writer from no bytes. A read would have told that too, but could take bytes that no stage wants any more.

**Cost.** Five system calls before each wait for input, and one before any other read.
