# Overload: memory, and time

Date: 2027-01-04. Commits: `4d4a7a6`, `b28d609`; entry in `4f21f63`. Numbers: the tests in `crates/node/tests/daemons/overload.rs`.

Past its limits a node must delay or refuse, stay within its memory, and recover by itself. The first
daemon did none of the three. The figures come from `crates/node/tests/daemons/overload.rs`, which
counts each daemon's heap, with a budget of 16 MiB; each is one run.

## Memory

**Many nodes write to one.** 24 nodes sent 72 streams of 4 MiB writes to readers that did not read.
The core declined them properly, but it can decline only a whole write, and the daemon was
reassembling them all at once: **241 MiB**. Not reading the link would have held up every other stream
on it. Now a frame of over 144 KiB stops there until its receiver has room, which all links share and
which is given in order: **22 to 26 MiB**.

**One node writes to many.** 130 writers of 1 MiB, whose own blocked buffers are 130 MiB that no node
can shed, wrote to stalled readers on 13 nodes.

| | Peak, MiB |
| --- | --- |
| At first | 253 |
| Over budget, write only to a reader that is waiting | 241 |
| Encode a large frame a part at a time | 253 |
| Both | 144 |

Two faults hid each other. A saved write stays in its outbox until it is read, so a node held as much
as all its readers' nodes had room for. With that mended, the copies that were encoded for sending
took its place once the readers woke.

**What failed: a limit on a link's queue.** Past twice the budget the daemon reset the fullest link,
on the theory that a reset costs only time. The core answered by sending the same again, and the node
redialled for ever without returning to its loop. The test passed several times before it hung. Now
only a few turns' worth of a queue is encoded, the rest shares its bytes with the core, and there is
no limit to trip.

## Time

On a machine with a load average near 280, cuts that should have been harmless lost streams. It took
no cut at all: eight nodes on an eighth of one core, with 400 pipes and 1,000 moves a second, lost
writes. Hundreds of moves were under way, links were full of states, and attaches waited behind them
in the receivers' sockets until their deadlines passed.

The wrong guess was the kernel's receive buffer, which may grow to 32 MiB. It had reached 0.9 MB.
Capping it halved that, and writes were lost all the same. (The cap stays, as a bound on memory.)

So only a few moves leave a node at a time, and the rest wait while their processes run on. Three runs
each, side by side:

| Moves at a time | Writes failed | Moves refused | Moves completed | Median wait | p99 wait |
| --- | --- | --- | --- | --- | --- |
| Any number | 16, 18, 61 | 265 to 643 | 9,585 to 10,259 | 6.2 to 7.9 s | 15 to 16 s |
| 16 | 0 | 1 to 5 | 2,521 to 2,846 | 0.20 to 0.23 s | 1.2 to 1.7 s |
| 8 | 0 | 0 | 2,045 to 2,699 | 0.08 to 0.11 s | 0.5 to 1.2 s |

The price is plain: a starved node completes a quarter as many moves. Streams come first.

A first version freed a move's place after 500 ms whatever became of it, so that a silent target could
not block the rest. That let more moves begin just when the node was slowest, and with 16 places it
lost writes again. Now only a move that has had no answer yields early.

The limit is the source's. Many sources can still crowd one starved target; a limit on tickets would
mend that, and has not been tried.

## A busy node

Each kind of work gets a millisecond of each turn, so ticks and signs of life are never far off. A
node with five seconds of work in every round of its processes, and bulk streams both ways, kept an
idle stream and all its links for twice the deadline.
