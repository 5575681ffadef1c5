# A stage was blamed for a stranger's file

Status: fixed

**Found by** CI, once. In `sockets::local::so_does_one_that_has_sent_it_a_datagram` a move was refused because the stage had "written" a certificate of another test's cluster. The test expected another refusal.

**First guesses, all wrong.** The warden drops every event of fanotify whose pid is outside its namespace. The refusal names the first such file in order, and the certificate's key and its authority were not named, so probably only one event was misattributed.
One guess was that a process of the stage dropped the last reference to the stranger's open file, as the kernel lets one do in a racing lookup of a descriptor. Others were a fork of the test while the file was open, and a reused pid.

**Cause.** It was the warden. For a stage that has had a Unix socket, it looks through every descriptor of the machine for files that were passed. Each look at `/proc/PID/fd/N` borrows the file.
If the owner closes it just then, the warden has the last reference, and fanotify reports the close in its name. A small program showed that in 22 of 10,000 looks at a descriptor that was closed all the time.
A reading of `maps` borrows the process's memory, and so closed a mapped file in 1 of 24 exits that were aimed at it.

Writes through the node's and the machine's own mounts are never heard, so the stranger had to be in another mount namespace. Every other stage is. The stage could then never move again.

**Options.**

| | why not |
| --- | --- |
| Ignore every close of the warden's | A write through a mapping is reported in no other way, and the warden also borrows its own program's files. |
| Hear closes only on the stage's own mounts, whoever makes them | It would miss a program that makes a mount namespace of its own. |
| Both, in two groups | A user has only 128 groups on a machine. |

**Fix.** `Warden::among_strangers` puts a mark into the queue before and after such a search, and the warden's own events between the two are dropped. The searches for passed files and for removed ones use it, and so does the renewal of NFS's caches.
It costs four system calls for each. The look at a lock's taker and the search for a pid do not use it, since they may meet the stage's own processes, and a needless refusal is the lesser harm.

**Test.** `files::a_stage_is_not_blamed_for_a_strangers_file_that_its_warden_has_looked_at` failed in 4 of 4 runs without the fix. Two earlier forms, with one busy descriptor and with an exit during the reading of `maps`, did not fail.

**Still open, by reading.** The reverse can happen too. If a process outside the stage is looking at a file just as the program lets go of it, the close is that process's, and is dropped.
A change that was made only through a mapping, to a local file that existed before, would then go unnoticed.
