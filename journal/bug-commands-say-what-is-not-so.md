# Commands and the guide said what was not so

Status: partly fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `streams` said 6,500 for 100 unread bytes. | It showed what the budget is charged, which has 64 more for each write. | Both queues show the bytes alone. | `listings_count_only_the_bytes_that_were_written` |
| `down` returned while spawned programs ran on. | They have sessions of their own, and the thread that would have killed them died with its node. | The supervisor stops and kills its nodes' descendants, and waits for them. | `down_ends_the_programs_that_the_nodes_have_started` |
| `splice` from a file into a stage's output failed, though the guide said that it works. | The kernel wants a pipe on one side, and the output is a FUSE file. | The guide says so. It fails loudly, with `EINVAL`. | |

A program whose node had crashed before is no longer a descendant, so the first attempt missed it. It is now found by the environment that its node gave it, unless it has
replaced that by an `exec`. Its descendants are stopped and killed with it, whatever their environment; at first they were missed (`down_ends_those_of_a_node_that_has_crashed_too`).

**Still open.** Without the preloaded library, `cmp -s` takes a FUSE input for a regular file, and answers by its size without reading. Each way out has been looked at:

- No size is right. Only the true one would do, and that is known at the stream's end, for which `fstat` cannot wait.
- The kernel sends FUSE the reads of regular files only, and marks an inode bad if its server later calls it something else.
- An `fstat` that fails would make `cmp` fail loudly, and `cat` and every other such program with it.
- A kernel pipe does not say when somebody reads or polls it, or for how much. It would have to be filled ahead, which takes bytes from the other sharers.
- A seccomp filter could answer `fstat`, but only root's programs move with one.
- A character device of CUSE would do, but many kernels are built without it, and it needs a node in `/dev` for each stream.

`cmp_compares_a_shared_input_even_without_the_preloaded_library` is expected to fail.

**Cost.** None.
