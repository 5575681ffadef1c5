# A backup from protocol 50 opened unasked

Status: fixed. Test: `ledger::tests::so_does_it_close_a_backup_from_before_protocol_51`, which was expected to fail.

**Found by** an independent test of [the register that goes back](a-register-that-goes-back.md).

**How it showed.** Every member was restored from a backup that was older than the upgrade. The register opened with no question, the cluster went back to protocol 50, and a removed service was listed again.

**Cause.** The file names the protocol, and under 50 no node is heard as a witness.

**Fix.** Only a cluster that has spoken 51 gives a node a mark. So a mark that is yet to be heard, or that the file lacks, keeps the cluster at 51, unless a node on the roster cannot read that. A member writes a batch with such a mark in 51 whatever it speaks.

That last part has no test in the suite. It was tried by hand on three members with etcd, from a backup that 0.2.0 had made. One node restarted and took the cluster to 50, and then the witness woke. Before the fix the cluster called itself healthy at 50. After it the register closed, and was at 51 after `reopen-register`.

**Cost.** None in format. A node that restarts forgets its mark, as before.
