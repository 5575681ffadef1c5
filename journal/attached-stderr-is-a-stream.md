# An attached service's stderr is a stream

## The problem

A worker read its own stderr, kept what `serve` had yet to show, and sent it to the leader's log. Those bytes were in one node's memory, so a crash lost lines whose `write` had returned.
[Three patches](bug-a-retired-workers-stderr-was-dropped.md) had added a retired worker that waits, a removed service's last log, a dying worker's testament and a file for that. None could cover a running worker's node.

## Options

| option | verdict |
| --- | --- |
| `serve` reads the stream itself, exactly as `run` does | This was the first plan, and is wrong for a service. A reader is a process on a node, so `serve` would block that node's drain. That node's crash or restart would break every worker's stderr, and the manual promises that a service outlives both. |
| A FIFO by name, which the controllers read | A FIFO whose name is lost ends, and the next opening makes another. The controllers would also have to outlive the removal, while a successor wants their name. |
| A second reader for each worker's own pipe | One more process and one more shared stream for each worker. |
| Two small processes share the reading end of one pipe | Chosen. They hold no bytes, so they need no election, no log and no agreement. The stream's own two copies are the storage, and `ReadAt` frees only what `serve` has shown. |

Each leader makes its own pipe, so nothing is handed from one leader to the next. `serve` keeps an offset for each stream and reads from whichever collector answers, which shows each byte once.
A collector that loses its partner starts another. They end with their stream, or when the register no longer lists the caller.

A reader that was given up sees a false end. So no collector ends on its partner's word, and `serve` still reads a stream that it finds after it has been told of its end.

## What it costs

- Two more processes of the user's for each attached service, and for each earlier leader whose workers still run.
- A worker waits at 256 KiB unshown, where the worker, its pipe and the log used to hold more. Two tests filled that older room, with 304 KB and 421 KB, and timed out. They now fill the stream.
- A worker whose node is given up loses its stderr for good, so it ends and is replaced. It would otherwise fail each later connection with `SIGPIPE`.
- A crash of every node loses ended workers' lines, which a file used to keep. `serve` says so. Files that the last release left become plain text, and the log names them.
- `service logs` of an attached service has the leader's lines only.

A detached service keeps the old path, since its log promises nothing, and so no other node can break a worker's stderr.

**Test.** `services::endings::and_a_running_workers_lines_after_each_node_has_crashed_in_turn`.
In one run by hand on five nodes, six workers moved three times a second while a collector's node was paused, killed, drained or terminated, eight times in all. Each of the 1,086 answered connections had its line shown once.

## A note in the middle of a line

`a_slow_one_shows_all_of_a_retired_workers_though_the_leader_is_drained` failed once. A piece of the stream can end in the middle of a line, and `serve` writes its own notes between pieces. In 7 of 32 runs it said there that the worker was lost, which would tear such a line. That is the likely cause; the failure itself did not recur.
So `serve` now shows a piece only up to its last newline, and the rest stays in the stream for the next read. A piece without a newline is shown at once, so a note can still follow a line that its worker has yet to finish.
The note itself is false, and remains: `serve` was blocked while the worker retired, and the next leader does not list it.
