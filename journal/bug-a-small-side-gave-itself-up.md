# The small side of a partition gave itself up

Status: fixed

**Found by** the bench's checker, on `half-with-faults.toml` cut down to 160 nodes, of which five are cut off together for 12 s.

**How it showed.** From 9 s into the cut those five gave each other up, and pipes between two of them got `WriterLost`, with no fault between their nodes (promise 15). The log said "no node heard it", of a peer whose link was open.

**It was a regression since 5f87f94b.** At full size, on three seeds, that gave no living node up and broke promises 14 and 15 at most twice. 6e6ecc01 gave up 60, 82 and 83, with 31 to 35 violations of 14 and 12 to 56 of 15, and errors as late as 9.5 s.
The likely origin is 30a01c21, which [shared the budget among the members](bug-tries-add-up-at-a-slow-machine.md). That was not bisected.

**Cause.** A node has twelve possible witnesses, and none was on that side, so only probes kept the five in touch. Among 160 members the ordinary budget is one probe a second, and 155 lost peers wanted it.
That leaves the budget for the last probe before a loss. But a core turns to a lost peer again and again, and each new watch of one took a last probe too. Once those had emptied the bucket, a living peer was given up unasked.

**Fix.** The bucket has 50 more, which only a peer that has not been lost may take. Its five a second then go to such peers first. Each needs one every 2.8 s, so that keeps 14 of them even if no answer's refund reaches them.

It applies among over 64 members. Without that limit it changed a few of the simulator's first 10,000 seeds, and no more failed. So smaller clusters can empty the bucket too, but no false loss was seen there, where the ordinary budget is at least twice as large.

**That was wrong.** An independent test cut pairs off among 40 to 58 real nodes, and in 7 of 15 partitions a pair gave each other up, where 0.2.0 did in none of 8. The scenario shows it among 40 too. The reserve now applies at every size.

**Test.** `mesh_overload::a_few_that_are_cut_off_together_keep_each_other_however_often_they_try_the_lost`. On real nodes, with the partition alone and one seed, living nodes were given up 9 times before and never after.
At full size, the seed that had 60 had none, and no violation of 14 or 15. That machine was not quiet, and the run had 57 late errors, the latest after 6.4 s; 5f87f94b had 9 to 25.

**Cost.** Up to 50 more probes at once from a node that has emptied the bucket.

**Still open.** The run of 160 nodes still broke promise 14 four times. In an earlier one that was traced, a write between two processes of one cut-off node waited until the cut healed. The node offered the second copy to its buddies in turn, and all were on the far side.
To the caller that is the open defect of `alone::a_write_between_two_of_its_processes_ends_in_time`.
