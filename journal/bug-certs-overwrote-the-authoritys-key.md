# `certs` overwrote the authority's key

Status: fixed

**How it showed.** With `ca.pem` moved, not copied, to a machine, the next `driftline certs` made a new authority without a word. It overwrote `ca.key` and `ca.register`,
so that no certificate of the running cluster could be renewed or revoked any more.

**Cause.** Only `ca.pem` was looked for, to decide whether the directory was new.

**Fix.** A directory with any of the three files is not new, and the command then says which file it cannot read.

**Test.** `bad_input::an_authority_whose_certificate_was_moved_away_keeps_its_key`.

**Cost.** After a first use that failed half way, as on a full disk, the files that it left must be removed by hand.
