# A node that is not root changed a file's group

Status: partly fixed

**Found by** an independent test of real programs under `run`.

**How it showed.** `sed -i` and `cp -p` gave a file of one of the user's further groups to the primary group, with status 0. `chgrp` failed, and so did `fakeroot chown`.

**Cause.** [Such a node maps one user and one group](bug-a-node-that-is-not-root-hides-owners.md), and the kernel calls any other id invalid. Those tools ignore that error.

**Fix.** The seccomp filter reports each `chown` that names another id, and the process that has stayed outside the namespace makes it. That reaches static programs too.
A static program that copies a file's group still reads 65534, which is the other bug's open part.

**Test.** `carried::it_gives_a_file_to_any_of_its_users_groups` compares with bash, errors included.

**What the first fix broke,** as an independent test found.

- `cp -p` into `$TMPDIR` failed, since a `chown` from outside gets `EOVERFLOW` there. The kernel now answers that call: `carried::it_copies_anothers_file_into_its_temporary_directory`.
- `chgrp` of `/dev/stdin` changed the warden's file. No such link is followed now, so it fails as before: `carried::a_change_of_group_by_a_link_into_proc_does_not_succeed_in_vain`.
- A signal could fail a reported `chown`. The preloaded library repeats it, as it does the other reported calls: `carried::no_signal_fails_a_change_of_group`.

## Open

- A file in the stage's own `$TMPDIR` cannot have a further group, since that file system belongs to the namespace: `carried::a_file_keeps_its_group_in_that_directory`.
- A copy loses an access control list that names another id: `carried::it_can_name_another_user_in_an_access_control_list`. No fix was tried. The filter cannot tell attributes by name, so the preloaded library would have to ask.

## Access control lists, later

The lost list was a hole: `sed -i` falls back on the mode, whose group bits are the list's mask, so the owning group could read a file that it could not before.

Making only `setxattr` outside would not have cured it, since `getxattr` shows each hidden id as -1 and the copy is made from that. So both are reported when they have a buffer, and the process outside makes them if the
attribute is a list. The preloaded library need not ask after all: the warden reads the name and lets any other attribute through, so static programs are reached too. That costs a round trip to the warden for each such call, on a node that is not root.

`carried::it_can_name_another_user_in_an_access_control_list` now compares `sed -i`, `cp -p`, Python's `copy2`, a default list and the errors with bash. A file in a private `$TMPDIR` can still have no hidden id, as its group or in a list, but nobody else can reach that directory.
