# A socket that lingers aborted a node on kernels before Linux 6.16

Status: fixed

**How it showed.** A user passed a node a socket with `SO_LINGER` and unsent bytes. The loop closed it, waited, and was aborted by the watchdog. It was shown here with the kernel's refusal taken away by a filter.

**Cause.** Such kernels cannot refuse passed descriptors, and any read or close of the user's connection closes them.

**Fix.** A signal ends that wait. On such kernels, once the watchdog has seen the loop asleep in a turn, a thread signals it every millisecond for a minute. Closing every user's connection on another thread would only have moved the wait there. The thread for tunnels reads users' sockets too, and nothing watches it, so it gets those signals whenever it serves a user.

**Test.** `sockets_that_linger_hold_up_nothing_where_the_kernel_cannot_refuse_them` and `sockets_that_linger_hold_up_no_tunnel`.

**Cost.** None from Linux 6.16 on. Before, the first such socket stalls a node for up to a second, and a user's tunnel costs a thousand signals a second, until two minutes after its last use.
