# The warden acted on a call that had ended

Status: fixed

**Found by** a reading of the code against the kernel's rules for seccomp's listeners. It was not shown on a real stage, since this kernel keeps a received call from handlers.

**Cause.** The warden read a caller's memory and `/proc`, and acted on that, without asking whether the call still waited. Before Linux 5.19 a signal ends it, and the thread goes on to use that memory for something else. On any kernel a killed thread's number can be given out again.

**Fix.** `Call::is_waiting` asks by `SECCOMP_IOCTL_NOTIF_ID_VALID`. Whatever reads a call's socket, address, path or rights asks afterwards, and gives nothing for a call that has ended. So do a `chown`, an access list, a ring's mark and handover, a `kill 0`, the exchange in an epoll, and each report that would fail a line for a pid.

On those older kernels a signal can still come after that question, and the repeated call is then made a second time. Nothing can close that gap there.

**Test.** `supervisor::filter::tests::nothing_is_read_of_a_call_that_has_ended`, which ends the call by answering it.

**Cost.** An `ioctl` for each such reading. That was not timed.
