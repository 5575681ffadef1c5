# epoll never heard of a declared connection

Status: fixed, but for a child's copy of a TCP socket. Tests: `sockets::unix::an_epoll_and_a_child_that_had_a_socket_…` and `sockets::servers::an_epoll_and_a_duplicate_…`. Both failed before the fix.

**How it showed.** In an independent test, nginx with `proxy_pass` to a declared path gave 504 on every request. It adds a socket to its epoll before `connect`.

**Cause.** The warden put another socket in place of the descriptor. Epolls, duplicates and children still had the old one.

**Fix.** For a declared path nothing is replaced any more: the warden binds or connects the program's own socket, in a private root. A server's TCP socket must be in another network, so it is still replaced, but now in each of the process's descriptors and epolls.

**What remains.** Another process's copy of that TCP socket, from before the `bind`, stays unbound, and its `accept` fails with `EINVAL`. The kernel lets the warden give a descriptor only to the process that waits for it.
To fail the `bind` would break any server that has a child between its `fork` and its `exec` just then. `sockets::servers::so_is_a_childs_copy` is expected to fail.

**Cost.** None.
