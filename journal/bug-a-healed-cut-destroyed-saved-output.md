# A healed cut destroyed a job's saved output

Status: fixed

**Found by** an independent test of the operator's tools, 4 of 4, with default settings. The node with a job's last stage and one keeper was cut off for 7 s. At the healing, 256 to 320 KiB that a stage on a healthy node had saved were gone. A crash of that node lost nothing.

**Cause.** A keeper that was given up can still read saved bytes before it meets its loss, so it marks a stream as suspect when its status shows one. But the status looks the same when only a *writer* was lost. The sound keeper therefore swapped its descriptor for the replaced keeper's dead one, and closed its own.

| option | why not |
| --- | --- |
| Suspect only the loss of the keeper's own place | The status cannot tell the two apart until the saved bytes are read. |
| Delay the handover until the stream is read | A keeper at its quota does not read, so the replaced one would stay for as long. |
| **Close no descriptor until it has itself reported a loss** | Chosen. The one handed over is kept as a spare. |

A descriptor can now change while a keeper duplicates its streams for a new peer, so the duplicates are matched by their originals and no longer by their order.

**Tests.** `jobs::a_keeper_that_has_only_lost_a_writer_keeps_its_own_streams`, and `source::tests::a_descriptor_that_is_only_suspect_is_read_before_the_one_handed_over`.

**Cost.** While a cluster speaks protocol 50, a keeper that moves forgets its spares.
