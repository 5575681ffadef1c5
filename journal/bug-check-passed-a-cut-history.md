# `check` passed a history that was empty or cut short

Status: fixed

**How it showed.** `driftline check` said "0 violations", with status 0, of an empty file, of half a history, and of one with a byte set to zero.
`scripts/campaigns` likewise took a wait that never ended, or a recovery that was never measured, for a short one.

**Cause.** A node's log may end anywhere, so the reader takes a zero or the end of the file for the end of the events. Nothing required the `Finished` event.
A report gives an endless time as `null`, which `jq` takes to be less than any number.

**Fix.** Files without `Finished` are refused; `check --dump` still prints them. The campaigns' limits need a sample, and a maximum that is a number.

**Test.** `a_history_that_lacks_its_last_event_is_not_passed` in `lab/history/tests/files.rs`.

**Cost.** The history of a run that was itself killed can no longer be judged.
