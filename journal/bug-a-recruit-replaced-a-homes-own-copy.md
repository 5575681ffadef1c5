# After a drain and an uncordon, a node's copy of a service rested on the leader's word

**Found by** an independent test of the operator's tools.

**How it showed.** A door on port 80 stayed shut for good, as "for the node's administrators". And `kill --from` of the leader's node deleted every copy of a service that had been made elsewhere.

**Cause.** The leader recruited the node before that had started the controller from its disk, and the recruit's record replaced the one that had the kernel's word.

**Fix.** A node declines a recruit for a service that it has and can run. Its own controller follows within a second.

**Test.** `security::services::a_drained_home_keeps_its_own_word_for_the_service`.

**Cost.** None.
