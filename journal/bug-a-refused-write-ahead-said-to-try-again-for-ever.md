# A refused write ahead said to try again for ever

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), a write ahead was refused with `ArbiterUnavailable`. Both libraries then gave that cause to every later write and to the close, also after the healing.

**Cause.** A refused write ahead ends its descriptor, since a later write would leave a gap. The libraries kept the refusal as the descriptor's error, although it says to try again.

**Fix.** The first call gets the refusal, and later ones get `Lost`, with the reason.

**Tests.** `a_write_ahead_that_was_refused_says_only_once_to_try_again`, in `endings::` and in `python::`.
