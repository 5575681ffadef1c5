# A signal failed a write that had room

Status: fixed

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, 200 writes of 2 bytes failed with `EINTR` 7 times at a period of 1 ms, 29 times at 200 µs, and always at 50 µs.
A pipe with room never does that. stdio drops such bytes, and most programs then exit with 0.

**Cause.** The node failed any interrupted write that it had yet to send or could take back. That included one whose interrupt came with it, one about which the warden was being asked, and one that met a move of either end.

**Fix.** An interrupted write is still offered. If it cannot go at once it is taken back, and the node asks whether the stream is writable. Only if it is not does the call fail. Otherwise the thread makes its call again.
To keep it waiting would have been simpler, but then not even `SIGKILL` would end it. Tests: `interrupted_writes::`.

That first fix took the stream's room for a pipe's. [It can end much sooner](bug-a-full-node-failed-writes-that-a-pipe-takes.md).
