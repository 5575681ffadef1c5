# What a small strict write costs beyond its round trip

Date: 2027-01-05. Commits: `ef7903f`; entry in `76b9d04`. Numbers: `strace -c`, on the pipeline that it names.

`seq 100000 | rev | wc -l` took 45 s across real machines. `strace -c` shows that `rev` makes 36,806 writes of 16 bytes, on a kernel pipe too, so
that is 1.2 ms a write, and nearly all of it must be the network's round trip.

`strace` of the writer's node showed 14 system calls a write, of which 9 were reads that found nothing: the stage looked at all its descriptors after
every event. It no longer does after a call completes, which leaves 10. The reader's node woke the thread of its program's pipe before it sent the
receipt, and now does so afterwards.

On loopback, with four nodes on three cores of a very busy machine, the same pipeline took a median of 2.93 s before and 2.98 s after in one set of nine
runs each, and 2.68 and 2.39 s in another. So the gain is about a tenth at best, and within the noise. What is left is the round trip, and two switches
between the program and its node. It was not measured again across real machines.

Holding small writes back would cure it, and break the promise that a write which has returned is saved. That is the user's choice to make, so `run` now
tells the user once. `{ rev | cat; }` took 0.08 s, and `--buffered-writes` 0.06 s.

A stage cannot tell a round trip from a wait for a slow reader, so it counts each wait as at most eight times the shortest. It speaks up when those come
to a quarter of two seconds. We began with half, but on loopback the node saw only 32 µs of a write that took 68.

**Measured again across real machines,** later the same day: the pipeline took 54.3 s, which is 1.48 ms a write. A bare TCP round trip between the same two machines took 1.12 ms, so
three quarters of the time is the network's, and nothing that we did has shortened the rest. With `{ rev | cat; }` it took 0.15 s.
