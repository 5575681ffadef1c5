# A standby turned a job's writer away as a cut healed

Status: fixed

**Found by** the simulator, after `jobs::a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down` had failed on overloaded cores. Of 64 healings that gave a holder its standby before the other nodes, 16 lost a sound writer.

**Cause,** from the traces of three of those. The writer waited at the standby, which sent it back to the holder once that had returned. That answer was lost in a reset of the link, so the writer attached again.
The standby sent back only a frame that it had told to wait, and answered this one with `Gone`. By reading, the same happened to a writer that got the answer, and then lost the holder once more.

**Fix.** A standby of a patient stream sends every such reference to a holder that it is in touch with. Only the holder knows whether it has a seat. Other streams do not, since that would put their errors off.

**Tests.** `patient::and_a_healing_that_gives_the_holder_its_standby_before_the_other_nodes` was an expected failure, and now loses none. `a_writer_that_reaches_only_the_standby_gets_an_answer` checks that no writer goes back and forth for ever.

**Not shown.** That this is what failed on real nodes: 36 runs of that test before the fix, twelve at once on four cores, all passed.

**Cost.** A job's writer that the holder has evicted can learn so a round trip later.
