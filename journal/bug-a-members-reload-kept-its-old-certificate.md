# A member's reload kept a certificate that its file no longer named

Status: fixed

**Found by** an independent test of the operator's tools, 2 of 2. The member logged success, and later expired.

**Cause.** It read the paths of its start again, and not its settings.

**Fix.** At `SIGHUP` it reads its settings as a node does, and logs if others have changed that need a restart. Its health check uses the same paths.

**Test.** `serving::a_member_reloads_the_certificate_that_its_file_names_now`.
