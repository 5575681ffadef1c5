# A retired worker was called lost

Status: fixed. Test: `services::endings::and_calls_no_worker_lost_that_has_retired_meanwhile`.

**How it showed.** It was a known issue, [first seen as a torn line](attached-stderr-is-a-stream.md).

**Cause.** `serve` called each worker lost that a new leader does not list. If it was blocked meanwhile, it had missed the retirement.

**Fix.** It says so only of a worker that was not retiring, and only if the service has been neither scaled down nor updated since it last saw that worker. Otherwise `--verbose` says that it has retired or was lost.

**Cost.** A loss that falls together with a scaling and a change of leader shows only with `--verbose`.
