# Restarting a daemon without resetting its TCP connections

Date: 2027-01-05. Commits: `abbfee2`; entry in `8dd97d1`. Numbers: the command was not recorded.

Commit: "Services belong to the cluster, and a restart of the daemon keeps its doors' connections".

## The problem

A connection at a door has two halves: a TCP socket, which cannot leave its machine, and a Driftline socket, which cannot stay on a node that ends. SIGTERM
used to close the doors, wait 60 s for the connections, and reset the rest. So every upgrade cut every long connection.

## Options

Compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| A door as a process of its own, outside the daemon | One more copy and one more wake-up for every byte. Its Driftline half would still have to outlive the node, and it would need upgrading too. |
| The new daemon starts beside the old, as nginx's does | Two nodes would have one name and one port, and no supervisor restarts a service that way. |
| The daemon executes its new binary in place | It needs a signal of its own, so a plain `systemctl restart` would still reset everything. |
| **The process waits on another node, and the socket on this machine** | Chosen. It is two ordinary moves, so the core has nothing new. |

A parked process makes no call, and only collects completions, which it hears when it is home again. So the bridge needed to become data, and nothing else.

All the sockets are sent into one Unix socket and left in flight, so one descriptor holds them all. A small process keeps that for the next daemon. Systemd kills
such a process with its unit, so the daemon also puts the descriptor in systemd's store.

The daemon cannot know whether it will be started again. If it is not, connections now stand still for 30 s and are then reset, where they used to have 60 s in
which to finish. `drain` is the way to wait for them.

Closing a port resets what waits in its backlog. So a draining door first drops SYNs with a socket filter, accepts for 0.3 s more, and only then closes.

## Measured

The machines and the load of [services.md](services.md), with 8 workers and two moves a second. Each of the four nodes in turn was cordoned, had its workers
moved off, got SIGTERM and was started again. Three had a door, with about 30 connections each.

None of 5,670 connections failed, and each of 87,029 requests was answered once. From SIGTERM to the daemon's end took 2.0, 3.7, 3.7 and 3.2 s, and the new one had joined
within 0.1 s. The longest wait of any request was 6.8 s. A second of a new connection's wait was needless: a restarted node looked the service's user up, and then waited for
its next round of chores. It now starts the controller when the answer comes.

Under the real systemd 252, as a user's manager with the shipped unit, two `systemctl restart` in a row failed none of 889 connections. After `systemctl stop`, an
open connection was reset in 3.5 s.

Connections stand still for longer than the daemon is away. On one machine that was away for 1.6 s, they stood for 4.2 s: the other nodes still watch its last run, and
so hold every move to the new one for the 2.6 s in which the mesh takes two nodes to be out of step.
