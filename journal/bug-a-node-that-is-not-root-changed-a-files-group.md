# A node that is not root changed a file's group

Status: fixed

**Found by** an independent test of real programs under `run`.

**How it showed.** `sed -i` and `cp -p` gave a file of one of the user's further groups to the primary group, with status 0. `chgrp` failed, and so did `fakeroot chown`.

**Cause.** [Such a node maps one user and one group](bug-a-node-that-is-not-root-hides-owners.md), and the kernel calls any other id invalid. Those tools ignore that error.

**Fix.** The seccomp filter reports each `chown` that names another id, and the process that has stayed outside the namespace makes it. That reaches static programs too, and touches only calls that would have failed.
A static program that copies a file's group still reads 65534, which is the other bug's open part.

**Test.** `carried::it_gives_a_file_to_any_of_its_users_groups` compares with bash, errors included.
