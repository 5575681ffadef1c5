# A register from a backup took revocations back

**Found by** an independent test of the operator's tools.

**How it showed.** After `ca.register` was restored, the next revocation wrote a `ca.pem` without the earlier ones. Once the daemons had restarted, the stolen node was let in.

**Cause.** The list was made anew from the register alone.

**Fix.** The list keeps all that it had. On loading, the register takes in what the list revokes and each `NAME.pem` beside it, and the list what the register revokes.
A certificate that was both issued and replaced since the backup is in no file. `certs` says so when it finds the register behind.

**Test.** `a_file_from_a_backup_takes_no_revocation_back`, in `pki/tests/saved_files.rs`.

**Cost.** `certs` reads every certificate in the directory.
