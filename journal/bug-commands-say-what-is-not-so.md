# Commands and the guide said what was not so

Status: fixed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `streams` said 6,500 for 100 unread bytes. | It showed what the budget is charged, which has 64 more for each write. | Both queues show the bytes alone. | `listings_count_only_the_bytes_that_were_written` |
| `down` returned while spawned programs ran on. | They have sessions of their own, and the thread that would have killed them died with its node. | The supervisor stops and kills its nodes' descendants, and waits for them. | `down_ends_the_programs_that_the_nodes_have_started` |
| `splice` from a file into a stage's output failed, though the guide said that it works. | The kernel wants a pipe on one side, and the output is a FUSE file. | The guide says so. It fails loudly, with `EINVAL`. | |

A program whose node had crashed before is no longer a descendant, so the first attempt missed it. It is now found by the environment that its node gave it, unless it has
replaced that by an `exec`. Its descendants are stopped and killed with it, whatever their environment; at first they were missed (`down_ends_those_of_a_node_that_has_crashed_too`).

**`cmp -s`.** Without the preloaded library it took a FUSE input for a regular file, and answered by its size without reading. No size is right, the kernel lets FUSE serve only regular
files, a kernel pipe would have to be filled ahead with other sharers' bytes, and only root's programs move with a seccomp filter. But the node is asked for every `stat` of such a file.
It now lets the warden know first, which has the thread stop as the call returns, and corrects the answer in its memory (`warden/disguise.rs`). That takes x86-64 and namespaces, as moves do,
and a thread that no debugger is tracing. Tests, in `descriptors::`: `cmp_compares_a_shared_input_even_without_the_preloaded_library` and
`a_static_program_is_told_by_each_kind_of_stat_that_its_shared_input_is_a_pipe_while_it_moves`.

**Cost.** A `stat` of a FUSE input waits for the warden as well as for the node.
