# A signal failed the openings of a static program of musl

Status: fixed for `openat`. Tests: `interrupted_calls::nor_does_it_fail_an_opening_by_a_static_program_of_musl`, and `nor_its_check_of_access`, which is expected to fail.

**Found by** the author of [the filter for Go's lookups](hearing-the-lookups-of-go.md), by reading. The test reproduced it at once.

**How it showed.** Under a timer whose handler lacks `SA_RESTART`, `openat` failed with `EINTR` in a program of musl at a fixed address.

**Cause.** musl passes `AT_FDCWD` as Go does, so the filter reported the call.

**Fix.** musl always adds `O_LARGEFILE`, which Go has as zero on x86-64. The filter passes an `openat` with that flag.

**What remains.** `faccessat`, and by reading `readlinkat`, have no such flag.

**Cost.** Two more instructions in the filter for each `openat`.
