# A node without `state-dir` kept its services where a reboot deletes them

Status: fixed. Test: `serving::a_node_with_no_state_directory_keeps_its_services_where_a_reboot_leaves_them`.

**Found by** a review of the defaults.

**How it showed.** By reading, a node that was given no `state-dir` kept its services in its directory for sockets, which is in `/tmp` by default and in `/run` under systemd. A loss of power on all its copies' machines lost a service. Only the log warned of that.

| option | why not |
| --- | --- |
| Require the setting, or refuse services without it | Nodes that follow the example of `--help` would stop working. |
| Always use the user's home | A script that deletes its `--dir` and starts anew would find the last cluster's services. |
| Name the place after the cluster's authority | A new authority would lose every service. |
| `/var/tmp` | systemd deletes old files there. |
| **The user's home, if `--dir` is the default one or in memory** | Chosen. |

**Fix.** Such a node uses `~/.local/state/driftline/DIR/NAME`. One that has services in the old place goes on with that, until it is emptied. `driftline up` names the place itself, so its services still end with the cluster, and its nodes no longer warn.
The test of stored stderr looked for that warning in such a node's log. The new test looks for it where it applies.

**Cost.** Such a node needs a home that it can write, or it says that it cannot save a service. A `--dir` that the operator has put on a disk is trusted, even in `/tmp`.
