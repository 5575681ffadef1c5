# A dropped `AsyncRead` goes on taking bytes

Status: partly fixed. Tests: `asynchronous::a_dropped_async_read_takes_nothing_from_a_stream_that_is_passed` and the two after it, of which the last is expected to fail.

**How it showed.** In an independent test of the libraries, `timeout(.., stream.read(..))` ran out, and the stream was passed to a worker. A later request went to the dropped read, and the worker got a clean end. Such a read also took a later job from a FIFO, and its timeout failed a later read though bytes waited.

**Cause.** `poll_read` is not told when its future is dropped, so its call stays open in the node.

**Fix.** A pass or a duplicate ends that call, and the pass fails as `Busy` if it has taken something. A timeout is believed only after one more read that does not wait.

**What remains.** Until then the read goes on, and keeps what it takes for the next read of that stream; `stop_reading` ends it. To wait for readiness and then read without waiting was weighed, and not built: such a read gets nothing beside an idle borrower, and no write passes a full quota for it.
