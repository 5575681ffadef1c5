# After a move, `localhost` was another machine's server

Status: fixed. Test: `sockets::local::`, whose first refusal was a move before the fix.

**How it showed.** An independent test gave each node a network of its own, with a counter on 127.0.0.1. A program stored 10 records, was moved after five, and counted 5, with status 0.

**Cause.** By design: a new connection went out from the machine where the stage was. A stage that had written a machine's own file stayed, and one that had used its own server did not.

**Fix.** The filter reports every `connect`. One to a loopback address or an abstract name ties the stage to that network, and one to a Unix path to that directory. The target compares its own, and refuses the move with the address.
So the stage still moves among one machine's nodes. A server in the stage itself does not count, nor do the C library's lookups. Nor do the calls of a worker under `--port`: any of its connections may go to a worker on any machine.

**Not built.** To dial later connections from the first machine would keep such a stage movable, but every machine that it has left would need a lasting anchor.
To let it move and fail the later `connect` would turn a refused move into a failed program.

**What a second independent test found.** At first any `connect` to a loopback address counted, but for datagrams to ports 0 and 53. glibc sorts addresses by connecting to each with the service's port, and clients try `::1` before their own server on 127.0.0.1.
So a mere lookup pinned a stage. Now a call counts only if a socket outside the stage waits at that port.

It also found that a signal can fail the resolver's own `connect`, which the preloaded library cannot repeat: 141 of 10,000 lookups failed under a timer of 0.2 ms, and none of 1,500 under one of 1 ms.
Now the library repeats a lookup that has found no server without waiting for one, while the signals that can interrupt a call are blocked. Test: `sockets::local::no_signal_fails_a_lookup`, which failed before.
A program with such a handler thus asks twice where its server refuses or fails at once.

A filter sees no address, so it cannot spare the resolver. To report only the library's calls would bring the wrong answer back for every program that it does not reach.
To block the signals for every lookup would keep an alarm from ending the wait for a dead server.

**Datagrams and forwarded ports** were at first not heard. The preloaded library now announces the first datagram to each local port or Unix address, and the filter reports each `sendto` of other programs.
Since later ones are not announced, a move also looks whether a server has appeared at such a port. Where no socket listens at a TCP port, the warden begins a handshake of its own, and counts an answer.
Tests: `so_does_one_that_has_sent_it_a_datagram` and `so_does_one_whose_server_is_behind_the_packet_filter`. Both failed before.

**What still escaped.** In a program that the library does not reach, a `sendto` to a Unix address is not heard, nor is any `sendmsg`: a test of that was expected to fail. A filter cannot see whether that call has an address,
so every write of many programs to their connections would wait for the warden. A UDP port that only the packet filter forwards does not count, as a probe would be a datagram that its server reads.

**Those now refuse the move,** since nothing can prove them harmless. Tests: `so_does_a_static_one_unless_its_datagrams_are_known_to_have_gone_elsewhere` and `so_does_one_whose_datagrams_the_packet_filter_may_have_forwarded`.

- The filter reports the making of a socket for datagrams, which is rare. If the call comes from the program's own code, as in Go, or the program lacks the library, the socket counts as unheard until a `connect` or a `sendto` shows where it leads.
  So the resolvers of Go, musl and glibc leave nothing unheard. To report every `sendmsg` that the library has not marked would be exact, but would slow and interrupt each write of a static program that uses that call on connections.
- A datagram to a vacant local port counts where the network tracks connections, without which nothing is forwarded. An ordinary user can read that count, and cannot read the rules. So a stage that sends metrics to nobody now stays on a machine with a stateful firewall.
  The library announces the `connect` of a datagram socket for this, because the filter cannot tell it from those with which glibc sorts addresses.

**What remains.** A socket counts as heard from its first `connect` or `sendto`, so a later `sendmsg` on it to another address is missed. No call is heard where the filter could not be installed.

**Cost.** Such a stage holds up its machine's drain until it ends. Each `connect` of any stage waits for the warden, and so does each `sendto` of a static program. Neither was measured.

An independent test moved a stage to a node with another network after each of 17 ordinary uses: lookups by Go, glibc, curl, Node and Java, syslog from Go, Python, C and `logger`, and Go's datagrams to another machine.
With a name server on loopback and a NAT rule, the same 16 moved as before the refusals of datagrams. The other, a static `if_nametoindex` on a node in a container, was refused before too.

**The second address** was looked at again, and nothing was built. To let only a `connect` count would keep every static program that uses `sendto` on its machine, and would still miss a `sendmsg` on a connected socket.
`so_does_a_static_one_that_sends_a_message_to_a_second_address` is expected to fail.
