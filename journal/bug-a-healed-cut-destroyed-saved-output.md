# A healed cut destroyed a job's saved output

Status: fixed

**Found by** an independent test of the operator's tools, 4 of 4, with default settings. The node with a job's last stage and one keeper was cut off for 7 s. At the healing, 256 to 320 KiB that a stage on a healthy node had saved were gone. A crash of that node lost nothing.

**Cause.** A keeper that was given up can still read saved bytes before it meets its loss, so it marks a stream as suspect when its status shows one. But the status looks the same when only a *writer* was lost. The sound keeper therefore swapped its descriptor for the replaced keeper's dead one, and closed its own.

| option | why not |
| --- | --- |
| Close no descriptor until it has itself reported a loss, and keep the other as a spare | Built, and taken back. A sharer that was given up gets nothing while a sound one exists, and the spare was one. Two existing tests then found a keeper that read no more. |
| Delay the handover until the stream is read | A keeper at its quota does not read, so the replaced one would stay for as long. |
| A new condition to wait for | Programs cast those to numbers, and a wait for it could not move while a cluster speaks protocol 50. |
| Say in the status whether the reader itself was given up, and ask that once before the swap | Built. An existing test then lost its job in 3 runs of 4 on busy cores. Probably the keeper's own copy of the stream had yet to hear that it was replaced. |
| **The same, but keep the other descriptor, and ask again until the stream ends** | Chosen. Another test then hung in 2 runs of 5, as no signal reached the stage. A socket is therefore swapped if its writing half is lost, too. That may also have caused the failure above. |

A descriptor can now change while a keeper duplicates its streams for a new peer, so the duplicates are matched by their originals and no longer by their order.

**Tests.** `jobs::a_keeper_that_has_only_lost_a_writer_keeps_its_own_streams`, and `source::tests::a_descriptor_that_is_only_suspect_is_not_swapped_unasked`.
