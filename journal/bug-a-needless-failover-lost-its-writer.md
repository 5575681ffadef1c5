# A needless failover lost its writer

Status: fixed

**How it showed.** On a full network, shared pipes held elections against living nodes, and [their writers ended as lost](bug-suspicion-fed-the-overload.md). We wrote *faultless* stories, in which frames are only
held up, nodes starved and links reset, and any report of a loss fails. Five of the first 1,500 failed.

**Cause.** A nominee counts the holder that it has outbid as gone. If it had no heir after 3 s, it said that the stream waited for a verdict, though the mesh had lost nobody. A write that has been sent then ends as unknown,
which loses its writer. One timeout of the arbiter after those 3 s had the same effect.

**Fix.** A slow heir is a reason to refuse calls only once the mesh has lost a copy's node. Without that, the arbiter must have failed for 2 s on end.

**A second cause** (seed 13404000358). An opener moved before its attach was answered. The answer that was owed for that attach went to its second one, which the standby lacked. The first node then forgot
the opener, and told the standby so when that took over. The answer now waits for every command: `needless::an_opener_that_has_moved_is_answered_only_once_the_standby_knows_where`.

**Tests.** `needless::a_writer_outlasts_a_nominee_whose_heir_is_slow`, and `a_failover_with_no_fault_loses_no_end` among the stories. The runs on a full network were not repeated.
