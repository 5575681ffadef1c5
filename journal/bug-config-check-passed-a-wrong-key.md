# `config check` passed a key that was not its certificate's

Status: fixed

**How it showed.** A tester of the operator's tools renewed a certificate and left the old key. `driftline config check` said that the file was fine, so a reload seemed to work, and the node failed at its next start.

**Cause.** The check looked only at the certificate's name. The daemons find the mismatch when they set up TLS.

**Fix.** The check sets TLS up as they do (`Credentials::check`), for nodes and for members of the arbiter.
A tester of that fix found that a certificate from another authority still passed. That is refused too now, as is one that is revoked or expired.

**Test.** The cases with `ca.key` and `foreign/ca.pem` in `serving.rs`'s test of `config check`.

**Cost.** None.
