# A tunnel outlasted its certificate

Status: fixed

**How it showed.** A key whose node never joined the roster opened a tunnel, and killed a process through it 17 s after its certificate had expired. A connection that had shown an administrator's key outlasted that too.

**Cause.** Only the certificates of the roster and of links were watched for expiry.

**Fix.** So are those of visitors, of callers of the relay and of administrators' proofs. The date is checked again at the greeting, for which a caller can wait. And a link whose caller gave another node's id before the roster had listed that node is reset when it does.

**Test.** `a_tunnel_ends_with_the_certificate_of_a_caller_that_is_in_no_roster`, `an_administrators_key_that_expires_ends_the_connection_that_showed_it` and `a_caller_loses_its_link_when_the_roster_shows_whose_id_it_took`.

**Cost.** Such an expiry closes all of that node's tunnels, as a revocation does.
