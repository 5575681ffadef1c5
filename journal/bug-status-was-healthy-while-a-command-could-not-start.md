# `status` was healthy while a service's command could not start

Status: fixed

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**How it showed.** The program of a service without `--port` was removed. Each of 20 clients was reset, and after each `status` was healthy and `service show` had every worker ready.

**Cause.** Such a worker is ready before it has tried its command. Its leader counts no failure of one that was ready, so that a client who can crash the program delays no other. It could not tell a crash from a failed start.

**Fix.** A worker whose command has not started withdraws before its last words, and that counts as a failure. `status` has a problem for as long as such a service has failures, which is until 20 s after the last.

Two other ways were weighed, and not built. To keep the problem until a command has started needs word of every start, and holds `status --wait` up on an idle service that has been mended.
To have each successor rehearse the command, as an update does, runs a user's program with no client, and stops for good a service whose command fails on a silent connection.

**Tests.** `services::exits::nor_is_a_command_that_cannot_start`, and `but_one_that_a_client_has_crashed_is`.

**Cost.** Such workers are replaced ever more slowly, as servers are, so a service may be back up to 10 s after its program. Only a client's try shows the fault, and a shell that starts and then gives 127 is no fault to Driftline.
