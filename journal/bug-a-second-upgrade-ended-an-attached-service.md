# A second upgrade ended an attached service

Status: fixed

**Found by** an independent test of 0.2.0.

**How it showed.** A `serve` stayed attached through two upgrades that each raised the protocol. The second succeeded, and the service was removed.

**Cause.** A release reads only its own protocol and the one before. The restarted nodes turned `serve` away, and an attached service ends with its caller. A `run` holds up the drain, but nothing looked at callers of services.

**Fix.** A node reports the services whose callers are of the release before its own. `upgrade` refuses to begin if it would take that node a release further, and names the service.
To have `serve` run the installed binary in its own place would need no operator. It was not built: that binary may be elsewhere, or not yet installed.

**Test.** `upgrading::it_does_not_begin_where_it_would_end_the_service_of_an_older_serve`.

**Cost.** A field of protocol 51. The operator must start such a `serve` again once between two upgrades.
