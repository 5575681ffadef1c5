# A member could end the session of two other nodes

Status: fixed

**How it showed.** By reading. Any node of the cluster could send another a probe or an answer in a third node's name, with a higher epoch. That lost every stream between those two.

**Cause.** Datagrams are authenticated hop by hop, and a probe that is passed on named its origin on the relay's word alone.

**Fix.** The epoch has a tag of its own, with the key that only its two ends share. Without a good tag it is ignored. Over a link a node can speak only for itself.
A witness can still vouch for a node that is dead; frames for that node are then stuck, and it is lost for that.

**Test.** `a_relay_can_pass_an_epoch_on_but_cannot_make_one_up`.

**Cost.** 16 bytes in each probe and answer, which changes the protocol.
