# The configuration file, and a guide that is run

Date: 2027-01-04. Commits: `a6ef659`, `bf954fb`; entry in `b41d61b`. Numbers: the command was not recorded.

## A file with no schema of its own

The usual way is a struct for the file beside the struct for the flags, and code to merge them. Every setting is then written three times, and the
copies drift. Instead a key *is* a long flag: the file is checked against the command's own definition, and supplies the arguments that neither a flag
nor a variable gave. Unknown keys, units, help, man pages and completions follow. The settings for users, quotas and drains were added afterwards, and
none touched the file's code. The price is a flat file, with `quota-streams` in place of a `[quota]` table. A reload simply parses again.

## The guide is a test

`deploy/rehearsal` takes the shell blocks out of the guide and the runbook, and runs them on three machines made of namespaces. A guide that is only read
would have kept these:

- The `sd-notify` crate took an abstract socket's address for a path, so the node never said that it was ready. It also sends with a blocking socket,
  from the daemon's loop. Fifty lines replaced it.
- Admitting users by a reload left the directory of sockets closed to them.
- A node that refused root's programs made `run` say that no cluster was running.
- `beta` was listed before `alpha`: names were sorted by length, for `n2` and `n10`.

The guide was then followed on three virtual machines, through step 5 and one drain and restart. The pipeline's sum was right, with stages frozen for 44
to 122 ms a move, and it took 81 s over their slow network. They found one more: `hostname -I` named another interface first, with the same address on
all three. The guide now asks for the route to the cluster.

**No real systemd has run the units.** Neither place has one, so a stand-in runs their commands and waits for `READY=1`, and `systemd-analyze verify` reads
them. The arbiter's sandbox settings are therefore untried. The virtual machines had no package mirror and no `ssh`, so etcd, CRIU and the certificates
were copied to them, and `scripts/install` fetched nothing.

## A drained node is not healthy

A rolling restart waits for `status` to be healthy. If a node that was drained and then vanished counted as having left, the loop would drain the next
machine while this one was still rebooting. So it counts as a problem until it is back, and the price is that a node removed for good is called down for
15 minutes.
