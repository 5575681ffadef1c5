# A worker with `--buffered-writes` ended cleanly over unread bytes

Status: fixed. Tests: `services::unread::so_does_one_that_closes_its_output_first` and `one_that_closes_its_output_and_reads_on_gives_the_end`, which now run with that flag too.

**Found by** the author of [the reset for unread bytes](unread-bytes-are-a-reset.md), who listed it.

**How it showed.** A worker read part of an upload, closed stdout and exited later. Its client got a clean end.

**Cause.** The end waits until the program has read what had arrived. But a kernel pipe does not show that, so there it did not wait.

**Fix.** The node looks that nothing waits in the stream, as for a FUSE file, and then asks the warden whether the pipe is empty. Only the warden still has the pipe after the input's end. It asks every 50 ms, until the answer is yes or the program has exited, which resets the client if bytes are left.
To hold the input's end back until the pipe is empty would have needed no question, but would delay every client that shuts down for writing.

**Cost.** One more exchange with the warden before such an end, and up to 50 ms if the program reads on. A program that closes both stdin and stdout over unread bytes resets its client only when it exits. No format changes.
