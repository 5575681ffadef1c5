# A refused large write had delivered a part

Status: fixed. Test: `test_so_does_one_that_is_refused_for_any_other_reason_that_may_pass`, which stages the refusal of the second part.

**How it showed.** In an independent test of the libraries, Python's `sendall` of 12 MiB failed as `ARBITER_UNAVAILABLE` after 8 MiB were saved. The program tried again, as told, and the reader got 20 MiB and a clean end.

**Cause.** The library listed the causes that invite another try, and had missed three.

**Fix.** It lists the final ones instead. After the first part, any other becomes `WriteUnknown`, but for `BlockingIOError`.

`writelines` had the same fault, as the same test found: it timed out with 247 lines saved, and did not say so. It now fails as such a write does. Test: `test_so_do_many_lines`.
