# One user's stage could use up everybody's inotify instances

Status: fixed

**How it showed.** On Debian 12's kernel, a stage took the 128 instances that its user may have. Root then got none, and nor did another user's stage.

**Cause.** The kernel counts what is made in a user namespace against the namespace's maker too, and root made them all. That holds for each limit in `/proc/sys/user`, and for queued signals, message queues, processes and locked shared memory.

**Fix.** The warden makes the namespace with an effective id that stands for the stage's user: 4,293,000,000 plus the last six digits of the user's id (`warden/maker.rs`). That covers every such limit, with those of later kernels.

| other ways | why not |
| --- | --- |
| Set each limit to zero in the stage, as [for fanotify](bug-one-user-used-up-roots-fanotify-groups.md) | `tail -f` and build tools need inotify. |
| Give each stage a share | A user can start many stages. |
| Let the user be the maker | The maker has every capability in the namespace, and all ids are mapped there, so the user would be root. |

**Test.** `confinement::what_a_stage_makes_counts_neither_against_root_nor_against_other_users_stages`.

**Cost.** A million ids are reserved, and whoever has one is as good as root. Users whose ids differ by a multiple of a million share one allowance.
A node in a container that maps only a few ids has none to take, and stays the maker itself.
