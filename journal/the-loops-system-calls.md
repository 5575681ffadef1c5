# The loop's system calls

**Problem.** At the peak the kernel takes 11.4 cores, where the floor's takes 10.2, so little is left to win there. But the calls' wrappers took 1.5 cores of user time:
0.64 in the C library's `epoll_wait`, nearly all at the first instruction after the return, 0.33 in preparing `recvmmsg`, and the rest in `sendmsg`, `memset` and the test for a thread's cancellation.
Their instructions are few. Each lies on a page, or writes to a part of the stack, that a node which has slept finds in no cache.

**Method.** Clusters of 104 to 160 nodes ran a scaled copy of the peak side by side, on the same three cores and one seed, in a build without LTO or a profile. The figure is the bench's `cost.cores`.
Two clusters of one binary agreed to 0.2 to 0.8% while nothing else used those cores.

| change | its own gain | kept |
| --- | --- | --- |
| A static link, as a bound: no page of the C library at all, its allocator included | 4.7%, one run | No. A node looks users up through NSS, and to link only the lab so would help only the bench |
| Channels receive by the heartbeats' own `recvmmsg`, and send a lone datagram by `sendto` | 2.2, 1.3, 0.7 and 2.7% | Yes |
| `epoll_wait` by rustix, which makes the call in place | 1.0, 0.2 and 1.0% | Yes |
| The heap in huge pages from the daemon's first allocation | None | No |
| That, and the loop's stack in that heap | 1.5%, one run | No. A guard page would split the huge page, and without one an overflow would write into the heap |

`quinn-udp` set 32 headers up on 9 KB of stack for each call, of which 8 were used. It also had the kernel attach each datagram's destination and traffic class, and attached a traffic class to each that was sent. Nothing read those.
Its offload for receiving had been switched off since [channels came to share the heartbeats' port](channels-in-the-daemon.md). So the product has one dependency less, and one way to receive where it had two.

**A wrong figure.** The first run of the `epoll_wait` change showed 6%. It had three clusters of the new binary beside one of the old. Processes that share their code's addresses also share what the processor has predicted for them, so each binary needs as many clusters as the other.

**Looked at and left.**

- The timeout of each sleep starts and cancels a timer in the kernel, for 0.36 cores. An alarm that stays set would ring for nothing every 25 ms on every node, and a wake-up costs ten times as much.
- Sorting datagrams between a port's two sockets takes 0.4 cores. A second port would spare that, but a firewall could then pass heartbeats and no data.
