# A step of the clock ended a node's heartbeats for good

Status: fixed

**How it showed.** A node's wall clock was put 800 days ahead for two seconds, by a preloaded library, and then right again. From then on the node sent no datagram,
though `status` called the cluster healthy. Its streams lived on their links alone, so a cut of TCP that had a way round lost them.
Steps of hours or days in either direction, on nodes and on a member, did no harm, and nor did one back to 1970.

**Cause.** The node drops its key for a peer whose certificate has expired, and looked again only when another one expired.

**Fix.** It also looks again when the last certificate to have expired holds once more. A link that is dropped for its date no longer wipes the certificate in its peer's entry.

**Test.** `keys_for_heartbeats_come_back_when_a_clock_that_was_far_ahead_is_set_right`. The case above now has its heartbeats, and keeps its streams.

**Cost.** None. While a clock is past the certificates' expiry, the node still refuses its peers, and its streams fail within 5 s.
