# A revocation was void if `ca.pem` lacked its last newline

**Found by** an independent test of the operator's tools.

**How it showed.** `certs --revoke n2` said "1 revoked", the members reloaded, and n2 went on starting programs.

**Cause.** The list was appended with no separator, and the PEM reader skips a section that does not start its line. An authority that was appended by hand, or a file with a byte order mark, met the same fate.
A revocation also cut off any authority that followed the old list.

**Fix.** Every file is read through one function, which gives each section a line of its own. So a file that was already spoilt now has its revocations back. A new list replaces only the lists. The register may have blank lines and any spacing.

**Tests.** In `pki/tests/saved_files.rs`: `a_revocation_holds_however_the_files_were_saved` and `a_second_authority_outlasts_a_revocation_by_the_first`.

**Cost.** None.
