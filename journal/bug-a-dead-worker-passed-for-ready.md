# A dead worker passed for ready

Status: fixed. Tests: the first four of `services::exits`, and `services::updates::so_does_one_that_leaves_a_child_running`.

**How it showed.** An independent test of the services found four cases. In each the worker was shown as ready and the cluster as healthy, while every new connection hung.

| | the worker stayed for as long as |
| --- | --- |
| A server crashed while one client read slowly | that client did |
| A server crashed and left a child in another process group | that child did |
| A command without `--port` left a task that had only its stderr | that task did |
| An update's server exited with 1 after a second, and left such a child | that child did, so it passed its trial and replaced every good worker |

**Cause.** A worker ended when its *job* did, which is right for `run`: once every stream is closed and every byte delivered. And the leader acted only when the worker's socket ended.

**Fix.**

- When a server's first process ends, the worker leaves the listener, kills all that is left, and says its last words. The leader acts on those words, and counts the worker as retired while its connections drain.
- A run for one connection that has exited and closed its stdout becomes a *leftover*. Its streams are served on beside the next run.
- A rehearsal goes by the first process's status.
- A server that has closed its port is not ready, so `status` counts a service that has only such workers. Its trial goes on, since some servers close their port for each connection, but it passes only while it listens.

To report the worker as retiring would have needed no change of the leader. But the leader would then hear of no failure, so a trial would begin again for ever, and a crash loop would have no pause. A worker says so only to a later leader, which has missed its words.

**What failed.** At first a retiring worker waited only for leftovers that still had their connection. An independent test of this fix ran `tee >(store) | wc -c`, and an update killed `store` after its client had been answered.
It now waits for every leftover, as it did before there were any: `services::exits::and_a_retirement_waits_for_it`.

**Cost.** A daemon that a server has started in a session of its own now ends with that server. A worker with leftovers does not move, as one with a background never did. One field in a worker's state, in protocol 51.
