# The winner of an election dies with the only copy

Status: fixed

**How it shows.** Found in the simulator, by random stories of one shared pipe with pauses, cuts and one death. In about 1 of 500, several aimed at the instant of a win, the readers get `Lost` and can recover nothing, though only one node has died.

**Causes.** A copy that loses an election goes, unless there is a second round for it to win. The winner then has the only copy until it has made another.

1. A holder that had given up its last reader did not stay for the second round. It now does, if it has bytes for a straggler.
2. A holder that reaches the arbiter and no other node wins with no heir, and so does a standby in its second round. It has the only copy for as long as that cut lasts.
3. After a swap whose handover is lost, each of the two nodes takes the other for the holder, whose win needs no second round. So the loser goes, though the winner has only won as a standby. That leaves one copy for a few round trips.

**Fix of the other two.** A holder with no heir waits, and a verdict says what kind of win it is: [regrouping.md](regrouping.md).

**Tests.** In `salvaging::`: `an_outbid_holder_keeps_its_copy_for_a_straggler`, `saved_bytes_outlive_a_holder_that_has_gone_on_alone` and `saved_bytes_outlive_the_winner_of_an_unanswered_swap`.

**Cost.** The wait of limit I.
