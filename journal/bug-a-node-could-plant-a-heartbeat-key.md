# A node could plant a key for heartbeats in another's name

Status: fixed

**How it showed.** By reading. A node that was [asked how to reach an unlisted one](bug-strangers-could-not-dial-each-other.md) could answer with a key of its own and any certificate.
It could then send heartbeats and probes in that name, even after its own revocation. The genuine node's were ignored, also once the roster had named it.

**Cause.** The answer was taken as if the node itself had given it. And a pair's key, once derived, was kept whatever entry came later.

**Fix.** A third node's word is good only for dialling. The key is asked of the node itself, over the link. A new public key replaces the pair's key.

**Tests.** `a_third_node_cannot_give_another_a_key_for_heartbeats` and `the_key_of_an_impostor_gives_way_to_that_of_the_node`.

**Cost.** Two such strangers exchange no datagrams until one round trip after their link has opened.
