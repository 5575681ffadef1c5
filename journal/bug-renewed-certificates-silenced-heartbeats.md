# Renewing certificates silenced heartbeats

Status: fixed

**How it showed.** After a renewal by the runbook, and once the old certificates had expired or been revoked, a cut with three ways round lost its streams. `status` said healthy.

**Cause.** The arbiter's client passed a changed entry on only if its duty had changed. Nodes kept each other's old certificates, and dropped the keys for heartbeats when those ran out.

**Fix.** The client keeps a hash of the whole entry, and passes on any change.

**Test.** `a_renewed_certificate_is_passed_on_and_an_unchanged_entry_is_not`.

**Cost.** Each renewal is now a change of the roster on every node.
