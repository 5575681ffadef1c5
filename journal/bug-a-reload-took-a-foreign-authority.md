# A reload took an authority that `config check` refuses

**Found by** an independent test of the operator's tools.

**How it showed.** `ca.pem` was overwritten where it should have been appended to. After SIGHUP the node cut itself off, and its streams were lost.

**Cause.** Only `config check` asked whether the authorities accept the daemon's own certificate.

**Fix.** The reloads of nodes and of members make the same check, and keep what they had if it fails.

**Test.** `security::certificates::a_reload_refuses_an_authority_that_has_not_issued_the_certificate`.

**Cost.** None.
