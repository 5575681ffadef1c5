# A sharer's unconfirmed read looked like a lost writer to the others

Status: fixed

**How it showed.** In [the audit](audit-of-the-promises.md), seeds 303 and 308, sharers got `WriterLost` though every writer had closed and every byte was read. Another sharer's node could hear but not send, so it had its last read and could not confirm it.

**A wrong guess.** It seemed to be new with `0b857c69` or `b0173fc4`. Neither touches this path. It has been so since [a clean end needs proof](bug-a-clean-end-hid-a-refused-reads-bytes.md).

**Cause.** The core answered `Skipped`, which is true. The daemon had no cause for that, and sent it to clients as `WriterLost`.

**The right answer.** Take two runs, in one of which the grant arrives. The holder and the other sharers hear the same in both, so they must answer alike.

| answer | why not |
| --- | --- |
| A clean end | In the run without the grant it hides unread bytes, against guarantee 6 and limit H. |
| To wait, or to refuse until that sharer is back | Its node may be dead, and one sharer's fault would then keep all the others from their end for good, against guarantee 10. |
| The bytes again | In the run with the grant they are read twice. |
| `WriterLost` | False in both runs. |

So the answer is an error that is true in both: another reader has not confirmed bytes, which `recover` fetches as maybe delivered. Once that reader is back and has confirmed or read them, later ends are clean.

**A first fix, since taken back.** Clients got a new cause, `Skipped`, also for a sharer that died in a read, and for a borrower whose node is lost.
That broke programs written for 0.1.0, which documents `WriterLost` as the one error that comes before an end, also for bytes that another reader left with. The outside recorder is such a program, and failed on seeds 703930 and 708088.
A subclass in Python did not help it, since it compares causes.

**Fix.** The cause is `WriterLost`, and is documented as covering this. The message tells the three cases apart, and so does `status`, which counts lost writers and grants that are set aside. The core keeps its three errors.

**What the outside recorder still rejects.** It allows that error only if the cut-off sharer reads bytes afterwards. In both seeds it did: its node was deaf, so its claim arrived and the grant did not.
If the grant arrives and only its confirmation is lost, or the sharer dies in the read, the recorder wants a clean end. The table says why there is none. That takes a fault within one round trip of a read, or a deaf node that then dies.

**The checks.** A history records all three as `WriterLost`, and the audit allows that after a blow to a writer or to a sharer.
Its checker gave a false alarm on the run without the grant, where the holder gives the sharer up a moment before that one's own node refuses the read. It now counts such a read too.

**Tests.** `endings::an_unconfirmed_read_is_reported_as_skipped_and_no_writer_as_lost` plays both runs. `asynchronous::a_lost_sharer_leaves_bytes_to_recover` wants the cause and the message on real nodes.
