# Updating a service behind open doors

**Problem.** A service's command was fixed when it was made, and its name and port were refused to a second version. So every release closed the doors.

The options below were compared by reasoning, and only the chosen ones were built.

## Where the new command lives

| option | why not |
| --- | --- |
| A second service that takes the name and the doors over | The doors belong to a controller and to one listener. Handing them over on each node, with either leader dying meanwhile, is a second protocol. |
| In the register | Every node would hold the user's environment, and could plant a command for all others. See [services](services.md). |
| In a message from the leader to its followers | The receiving node would not judge the user, nor note where it came from. |
| **The register has its number, and a process carries it to each copy** | Chosen. |

Each version is an *edition*. The register has the current one and the latest, and three steps change those: propose, adopt and withdraw. Each is conditional, and can be repeated.
A copy keeps exactly the editions that the register names, so nothing else collects them, and a copy that was off cannot start the old command. Any controller that sees another lack an edition sends a courier, a follower to its leader too.

- **The command only proposes and delivers.** The leader holds the trial and the roll, and derives both from the register and the workers' reports. So a new leader needs no state of the old one's.
- **A scaling writes the whole desired state,** from a reading that may be older than an adoption. It would have named an edition that the copies had deleted, so it leaves the editions alone.
  For the same reason a copy puts its editions back into a register that was reopened from an older disk.
- **A cordoned node refuses a courier,** like any process. The first draft would have waited for it in vain. Such a copy now counts as missing, so another node gets one, and gives up the lead.
- **A controller adds its editions' nodes to its own history,** which its workers inherit. So `kill --from` finds them with no code of its own. The first draft kept a history for each edition, and missed the workers of earlier leaders.
  The cost is that a stolen machine from which a service was ever updated takes all its copies along, as the one on which it was made does.

## When a command has started

| question | option | verdict |
| --- | --- | --- |
| A server | It listens | gunicorn listens before it loads its application, so the old workers would be gone when it fails. |
| | It also lives for 10 s | Chosen. The leader already counts a shorter life as a failure. |
| A program for each connection | Its worker is ready | That runs nothing. `python3 misspelt.py` passed in the first draft. |
| | Try it on clients | Their requests are lost if it fails, and without clients nothing is learned. |
| | Give it an empty connection, and ask for status 0 | `read` and `grep` fail on that, and others would act on an empty request. |
| | Give it a silent connection, until it asks for input | Chosen. |

A server that has left a connection waiting must also accept one, which an independent test showed to be needed. Without clients, one that hangs after it listens still passes.

## Connections that stay open

A door carries bytes, so it cannot move a connection to another program between two requests. A worker that is one too many has 30 s, and under `wrk`, which never reconnects, that would cut a request on every connection.
So an old worker has no limit, unless `--grace` gives one.

## A worker that has stopped accepting is not replaced

A server that takes one connection at a time, with a client that stays for an hour, looks exactly like one that hangs: connections wait in its backlog, and it may use no processor. Any limit would be a guess, and a wrong one resets that client.
Since [connections are lent](lending-connections.md), such a worker no longer swallows requests while another has room. To replace it needs a check that the user defines, which was not built.

## Measured

Debug builds, four nodes on four cores of a busy machine, one run each.

| workers | load, by `wrk` | meanwhile | requests | errors |
| --- | --- | --- | --: | --: |
| 4 of Python's `ThreadingHTTPServer` | 16 lasting connections, for 50 s | One update that failed, and two of 12.4 s each | 119,391 | 0 |
| The same, at the same time | 8 connections, each for one request | The same | 27,348 | 0 |
| 8 of `examples/http_worker.py` | 6 lasting connections, for 20 s | Three updates of 1.0 to 1.1 s | 53,923 | 0 |

In a first run `wrk` counted a read error for nearly every short connection. That server had closed them without saying `Connection: close`.

## An independent test

Debug builds, with 3 to 7 nodes on four cores. The load was `wrk` with 4 lasting connections, `wrk` with 4 of one request each, and a client that checks each answer and would see a hang. No request failed in any run under it.

| what was tried | outcome |
| --- | --- |
| Under load: nginx, gunicorn, Node, Python's threading server, and a program for each connection. Some changed their port. | Held |
| Under load: a command that exits, or whose gunicorn cannot import its application | The old workers went on |
| Under load: the leader killed or paused for 9 s, in the trial and in the roll, ten times. The workers and the loaded door were on other nodes. | Each update finished |
| Under load, in mid-update: scaling up and down, drains, `--churn`, `upgrade`, a second update that is good or bad, and five at once | Held. One of the five won, and the others said so. |
| The trial's worker moved or killed, an old worker's node killed, Ctrl-C, an attached service, 200 workers | Held |
| Services that the build before this change had stored | They ran, took updates, and kept those over the death of every node and the loss of the register |
| Every node cordoned, or the user at the quota | Withdrawn, and the old workers went on. That can take the 2 minutes, and only the quota is named as the reason. |
| The new tests, 12 times, three runs at once beside six busy loops | All passed |

It found five faults. The first four are fixed, and were tried again.

- **`update` returned once the leader had told the old workers to retire,** and not once they had. With an old worker's node paused for 2 s, the old command answered a later connection in 2 of 6 tries, and after the fix in none. A test of stored services could have failed by chance on that.
- A server that listened and never accepted passed its trial under load, and replaced all.
- Scaling to 0 did not shorten `--grace 1h`.
- Scaling to 0 in mid-trial adopted a broken command, in silence.
- `sh -c 'cat | python3 misspelt.py'` passes its trial. The manual now says so.

Not tried: a Go server, partitions, an arbiter on etcd, and real machines.
