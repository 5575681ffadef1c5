# Nothing checked the reserved user ids

Status: fixed for a machine's own files.

**Found** by a second reading of the security checks: whoever has one of the makers' ids is root in other users' stages, and `SECURITY.md` only asked not to give them away.

**Fix.** A node that is root does not start if `/etc/passwd` or `/etc/subuid` gives one to anybody. A million ids are too many to look up in a directory service, and the files can change later; both remain the operator's care.

**Test.** `operators::no_node_starts_where_its_reserved_ids_are_somebodys`.
