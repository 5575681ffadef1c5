# A `fileno()` for Python, and moves for tokio

Date: 2027-01-05. Commits: `714e7ad`; entry in `76b9d04`. Numbers: the command was not recorded.

`select`, asyncio, `ssl` and `subprocess` all refused Python's streams, and no program on tokio could move.

## `fileno()`

A descriptor that only signals readiness would serve `select` and take nothing from sharers, but `ssl` and a child process read the descriptor itself, and
`fileno()` cannot know who asks. So it is a Unix socket with the stream's bytes in it, made on first use, and the guide says what that gives up.

A socket's reader must not take a loss for the end. The one way to make a Unix socket say `ECONNRESET` is to close its peer with bytes unread, so the
bridge peeks at what the program writes, and always leaves the last byte. The bytes then also stay in the kernel until they are saved, which is how `flush`
knows what to wait for.

A listener's descriptor at first only signalled readiness. In repeated runs of the tests, `socketserver` then sometimes hung in an `accept` after its last
connection: a listener can be ready with nothing to accept. It now accepts one ahead.

## Tokio

A blocking program's step is replayed on the target from a journal. Tasks finish in no set order, so replay was not tried for them. The library's futures
were already safe to drop, and its record of calls in progress could already be saved, so the program drops its work in a `select!` and hands over its
state. The library cannot see bytes that a dropped future held in a local variable; that is tokio's own rule of cancellation. It can see an open endpoint that
is missing from the state, and refuses the move.
