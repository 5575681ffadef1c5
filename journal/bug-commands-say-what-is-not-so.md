# Commands and the guide said what was not so

Status: partly fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `streams` said 6,500 for 100 unread bytes. | It showed what the budget is charged, which has 64 more for each write. | Both queues show the bytes alone. | `listings_count_only_the_bytes_that_were_written` |
| `down` returned while spawned programs ran on. | They have sessions of their own, and the thread that would have killed them died with its node. | The supervisor stops and kills its nodes' descendants, and waits for them. | `down_ends_the_programs_that_the_nodes_have_started` |
| `splice` from a file into a stage's output failed, though the guide said that it works. | The kernel wants a pipe on one side, and the output is a FUSE file. | The guide says so. It fails loudly, with `EINVAL`. | |

A program whose node had crashed before is no longer a descendant, so the first attempt missed it. It is now found by the environment that its node gave it, unless it has
replaced that by an `exec` (`down_ends_those_of_a_node_that_has_crashed_too`).

**Still open.** Without the preloaded library, `cmp -s` takes a FUSE input for a regular file, and answers by its size. A FUSE file that serves reads is a regular file, and no
size is right for a stream, so no fix was found. `cmp_compares_a_shared_input_even_without_the_preloaded_library` is expected to fail.

**Cost.** None.
