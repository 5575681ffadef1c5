# A cordon or a second restart just after a restart reset connections

Status: partly fixed

**Found by** an independent test of the operator's routines. `systemctl restart` and then `cordon` stalled a door's connections for 15 s, and reset them. A second restart did the same, and took 60 s to stop.

**Cause.** A parked connection comes home by an ordinary move, which only an open node takes. The second restart had a cause of its own: doors were woken once for the handover, and one that was still being spawned missed that.

**Fix.** While inherited sockets wait for their connections, the node refuses a cordon or a drain, which the commands repeat.
A door that starts during the handover hands over at once. To put SIGTERM off too was built and dropped: a daemon that stops promptly leaves those sockets to the next.

**Open.** By reading, a daemon takes the sockets before it joins. If it then fails, or is stopped while it waits for the arbiter, they are reset. No fix was tried.

**Tests.** In `services::restarts`: `a_cordon_just_after_a_restart_keeps_no_connection_out` and `a_second_sigterm_just_after_a_restart_loses_no_connection`.

**Cost.** If a parked connection was lost, those commands wait until 15 s after the start.
