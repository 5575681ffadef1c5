# How a writer learns that its bytes were left unread

**The problem.** A TCP client that uploads and gets no answer takes a clean end for its receipt. The kernel makes that true: a close with bytes unread is a reset.
A stream's two directions are two inboxes, and the close of one said nothing of the other, so [a door gave a clean end for an upload that nobody had read](bug-an-unread-upload-ended-cleanly.md).

Two things are needed: the fact, and that it is known before the end of the other direction is passed on.

## The fact

| option | why not |
| --- | --- |
| The writer sees that its outbox is not empty when the stream breaks. No message changes. | By reading, a receipt holds "read" back until the standbys have it, so bytes that were read can look unread. Bytes that a reader has taken and forfeited look read. |
| The closer ends its writing half as lost, as a stage's relay does for a kernel's reset. | Every program on the libraries would get `WriterLost` for a close that its documents call clean, as would the channels of `run` and of services. |
| **The ledger notes it when its last reader goes, and the last receipt carries it.** | Chosen. `Status::is_left_unread`. |

It must not count on a stream that has more than the connection's bytes: [that reset a moved Unix client](bug-a-shutdown-of-a-carried-unix-connection-was-a-reset.md).

A door used to shut its writing half down when the client did, and so could hear nothing later. It now half closes it.

## The order

| option | why not |
| --- | --- |
| The closer sends the receipt first. | This was my first plan. Frames of two inboxes are in two lanes, which may overtake each other, and after a move the writer is not attached. |
| The end carries a mark, "my reading half is closed too", and the door then waits for the receipt. | A duplicate may go on reading after the last writer has closed, and the door would wait for ever. |
| The door holds the end back while any of its bytes are unread. | A server that shuts down for writing and never reads would never be seen to end. |
| **At the end, the writer asks its own inbox.** | Chosen. The answer is in the receipt's lane, and so follows it. |

The question is the poll that a reader already has, `AskReadable`, which a holder of the last release answers too. A wait for `Broken` with no time asks it, but only on a socket that has been read to its end and has writes that are not known to be read.
So an ordinary request and answer costs two local calls and no message. A poll gives up after 0.3 s, so `Status::asks_if_broken` tells a slow answer from a "no".

## A program's own buffers

- Bytes that a stage has taken from the stream for a FUSE file, and that its program never read, are forfeited.
- With `--buffered-writes` they lie in a kernel pipe, which forgets them when its last end is closed. The warden keeps a reading end after the input's end, and looks at the first process's exit.
- Programs such as `date` close stdout a moment before they exit, and that gives the client the end. Under inetd it would not, but here it is a worker's only way to shut down for writing.
  So the end waits until the stream is found empty, or the program has closed its input or exited.

**What remains.** A program that closes stdout while nothing waits, and fails later in an upload, has given its clean end by then, as after `shutdown` in the kernel. With `--buffered-writes` a close of stdout gives the end at once.
Two programs on the libraries still see each other's close as clean, which is what their documents say. While a cluster speaks protocol 50, no receipt has the fact.
