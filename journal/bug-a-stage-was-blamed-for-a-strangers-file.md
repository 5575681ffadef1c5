# A stage was blamed for a stranger's file

Status: open

**Found by** CI, once. In `sockets::local::so_does_one_that_has_sent_it_a_datagram` a move was refused because the stage had "written" a certificate of another test's cluster. The test expected another refusal.

**Cause.** Not found, and it has not been repeated. The warden drops every event of fanotify whose pid is outside its namespace, and that code is as it was at 5f87f94b.
The refusal names the first such file in order, and the certificate's key and its authority were not named, so probably only one event was misattributed.

A guess is that a process of the stage dropped the last reference to the stranger's open file, as the kernel lets one do in a racing lookup of a descriptor. The close would then be reported in its name.
Such closes cannot be ignored, since a write through a mapping is reported in no other way.

It costs a needless refusal, and no byte. It has no test yet.
