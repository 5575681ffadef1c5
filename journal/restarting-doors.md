# Restarting a daemon without resetting its TCP connections

## The problem

A connection at a door has two halves: a TCP socket, which cannot leave its machine, and a Driftline socket, which cannot stay on a node that ends. SIGTERM
used to close the doors, wait 60 s for the connections, and reset the rest. So every upgrade cut every long connection, and refused new ones meanwhile.

## Options

Compared by reasoning; only the last was built, first in `eca71a05`.

| option | why not |
| --- | --- |
| A door as a process of its own, outside the daemon | One more copy and one more wake-up for every byte. Its Driftline half would still have to outlive the node, and it would need upgrading too. |
| The new daemon starts beside the old, as nginx's does | Two nodes would have one name and one port, and no supervisor restarts a service that way. |
| The daemon executes its new binary in place | It needs a signal of its own, so a plain `systemctl restart` would still reset everything. |
| **The process waits on another node, and the socket on this machine** | Chosen. It is two ordinary moves, so the core has nothing new. |

A parked process makes no call, and only collects completions, which it hears when it is home again. So the bridge needed to become data, and nothing else:
its logic is that of [the mended bridge](bug-a-door-drops-saved-bytes.md), unchanged. A parked connection counts against the doors' pool of its host, and not against
its user's 128 processes, or a user's door could keep only a few hundred.

All the sockets are sent into one Unix socket and left in flight, so one descriptor holds them all. A small process keeps that for the next daemon. Systemd kills
such a process with its unit, so the daemon also puts the descriptor in systemd's store.

## The cost

The daemon cannot know whether it will be started again. If it is not, an idle connection now stands still for 15 s and is then reset, where it used to have 60 s in
which to finish. To wait those 60 s first would make every restart that long. The compromise is that the daemon goes on serving while any TCP peer has yet to take
bytes that were written for it, since a stop would lose those.
