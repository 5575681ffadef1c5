# A retired server ended half an answer cleanly

Status: fixed. Test: `services::exits::a_server_that_exits_with_0_at_its_deadline_resets_half_an_answer`.

**How it showed.** In an independent test of the services, `update --grace 1s` retired a server that exits with 0 on `SIGTERM`, as nginx does. Its client read half an answer and a clean end.

**Cause.** Every end was clean if the status was 0, though the cluster itself had cut the answer short.

**Fix.** When a retirement or a drain's deadline sends a server `SIGTERM`, each connection that it has yet to end will end in a reset, after its bytes.

**Cost.** An answer that a server completes in its last 5 s ends in a reset too. Nothing tells its close from that of one which was cut short.
