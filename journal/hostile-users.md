# Attacking a node as one of its users

Date: 2027-01-04. Commits: `358e625`, `7a33709`; entry in `4b7b35a`. Numbers: the command was not recorded.

A node is one thread. Once users could not touch each other's things, the question was what else one of them could make that thread do.

## Ways to stop it

| attack | seen | cure |
| --- | --- | --- |
| `splice` from stdin to stdout, which `pv` does in all innocence. It holds the pipe's lock while it waits for FUSE, and the node's write to that pipe needs the lock, non-blocking or not. | The node deadlocked, and its streams were lost. | Only a thread of its own touches each kernel pipe. |
| The same program, moved. | 24,576 bytes too many in 70,888,896: the repeated call had more to write, so it was not taken for the same write. | A repeat need only start with the same bytes, and a splice that was cut short is not made again. |
| Pass the node a TCP socket that is set to linger. The kernel closes it in the receiver's thread. | `ps` waited 3.7 s for a linger of 4. | `SO_PASSRIGHTS`. Before Linux 6.16 there is none: disarming each socket fails for one nested in another. |
| Stop a child between its `setuid` and its `exec`, while it has a copy of every socket of the node. | By reading only. | A fresh process, the usher, becomes the user. |
| Hang in `exec` on a FUSE file's flush, so that reading `/proc/PID/stat` for `ps` blocks. | Nothing, on Linux 7.3. Older kernels were not tried. | None. |

Opening the FUSE files for appending would have made `splice` fail and programs fall back, at no cost. But it stops only the innocent: there are other ways to
sleep with a pipe's lock. The threads do cost. 500 MB through `dd | cat | wc`, test build, alternately, in seconds:

| | before | after |
| --- | --- | --- |
| `--buffered-writes`, load average near 300 | 2.76, 2.62, 2.67 | 3.52, 3.71, 3.72 |
| strict, load average near 300 | 2.76, 3.06, 4.19 | 4.77, 3.96, 4.57 |
| `--buffered-writes`, load average 9 | 2.13, 3.03, 1.94 | 2.18, 2.79, 2.65 |
| strict, load average 9 | 2.68, 3.97, 3.38 | 3.81, 3.00, 3.70 |

On a busy machine each extra waking waits for a core.

## Floods

Four threads of one user, flat out for 8 s, beside another user's pipeline of 50 kB records whose middle stage moved twice a second. Three nodes on etcd, test
build, one run each. The machine was shared, with a load average from 80 to 1,500, so only large differences mean anything. No flood lost a stream or a byte.

| flood | records passed | slowest | after the cure | cure |
| --- | --- | --- | --- | --- |
| none | 1,259 to 1,818 | 27 to 67 ms | | |
| starting programs | 3 | 4.9 s | 793, 101 ms | prices |
| starting stages | 79 | 568 ms | 1,436, 39 ms | prices |
| closing, with 16,000 interests in waits | 24 | 1.2 s | 1,298, 62 ms | prices |
| making names | 279 | 179 ms | 1,038, 96 ms | prices |
| connecting to missing names | 293 | 195 ms | 1,033, 47 ms | prices |
| TLS hellos to a node | 98 | 328 ms | 834, 98 ms | a ration for addresses that no node has |
| tunnels to one node | 75 | 426 ms | 491, 229 ms | a ration for each user and node |
| connecting to both sockets | 349 | 113 ms | | none |
| cheap calls | 718 | 88 ms | | none; one `move` took 2.3 s |
| listings | 607 | 53 ms | | none |
| forged datagrams, small and large | 1,296 and 1,346 | 66 and 97 ms | | none needed |
| TLS hellos to the arbiter | 1,335 | 89 ms | | none; one new name took 2.4 s |

**Prices.** A call that is dear has a fixed price in time, and a user who has overspent is not listened to for a while. Timing the real work was considered and
not built: on a busy machine it would charge users for being preempted, and a clock of CPU time is a system call on the path of every write.

A user on one of the cluster's own machines can still flood a node with hellos from a known address.

## Smaller things

- The siege in the tests first failed on the log: 1,037 lines in 9 s, one for each malformed connection. Each such complaint now has a ration.
- A program's reason for not saving itself went to an administrator's terminal with its escape sequences.
- A program that exits Driftline and goes on running is no process, but kept two threads of the node. They are counted.
- Eight slow savers took all of a node's places for moves. A user has two.
- `run` trusted `/tmp/driftline-UID` whoever had made it, and would have sent its environment there. The first cure checked for every command, wardens
  included, so anyone could have stopped all stages by making root's directory.
