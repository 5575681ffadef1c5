# An administrator of one node had no quota on the others

Status: fixed

**How it showed.** A user who administers only one node held 1,000 ends and 97 MiB on another, where his quotas were 64 and 16 MiB.

**Cause.** The core took the account of an arriving process from its source.

**Fix.** The target's host names the account once it has judged the owner (`Input::Charge`). The core refuses the move if that account has no room, and otherwise books the process, its references and its inboxes to it.

**Test.** `an_administrator_of_another_node_has_a_users_quota_of_streams`.

**Cost.** None. A second copy still counts against its maker's account, as it is never refused.
