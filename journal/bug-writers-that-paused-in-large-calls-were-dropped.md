# Writers that paused in the middle of large calls were dropped

Status: partly fixed

**Found by** an independent check of clients' records against the promises.

**How it showed.** Twelve Python workers of one user each wrote 4 MiB ahead, and then computed for seconds with the GIL held. Their node dropped four or five, with the saved bytes of their inputs.

**Cause.** A user's calls that are part of the way through their sockets may take half of `quota-memory`, and all users' 128 MiB. When one more wanted room, the node dropped a client that had stood still in one for 2 s.

**Fix.** The node refuses that call, and keeps its client. It frees what has come, passes over the rest, and answers `Overloaded`. Writes that were chained to it are refused too, and the libraries repeat them all.

**What failed first.** To let a call only wait behind those of its own user lost nothing, but seven stopped programs then held up that user's other large calls for ever. Across users it would have let a few stop everybody.
The node also did not look at a waiting client's socket, so its death went unreported. One that has hung up is read to its end at once.

**Tests.** The first five of `security::fan_in`. Without any fix, 5 of the first one's 12 writers were dropped. With waiting alone, the next three fail.

**Cost.** A large call waits 2 s for each set of stalled ones ahead of it, and its timeout has not begun by then. A frame that is no call cannot be refused, so a client that stalls in a greeting of over 16 KiB is still turned away when room is short.
