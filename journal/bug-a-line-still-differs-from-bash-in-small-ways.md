# A line still differs from bash's in small ways

Status: partly fixed

**Found by** independent tests of `run` and make, and by reading.

| how it shows | cause | state |
| --- | --- | --- |
| Without root, a static program that read its own output's file went unnoticed, and could run for ever. | Only the preloaded library told of that. | The warden now looks at the open files twice a second: `callers::a_node_that_is_not_root_ends_any_program_that_follows_its_own_output`. Expected to fail: `it_notices_a_brief_use_too`. |
| Two stages can have one `$$`, and so share `tmp.$$`. | Each has a pid namespace, whose first pid is drawn at random. | [Partly fixed](bug-two-stages-had-one-pid.md). |
| `unshare -pf` fails with `EINVAL`. | Root's programs stay outside the user namespace that owns the stage's pid namespace, to keep their rights. The kernel lets no such process nest another. | Open. Expected to fail: `callers::a_program_can_make_a_pid_namespace`. |
| A program under a tight `ulimit -v` does not load. | The preloaded library takes some of its address space. | Open. Expected to fail: `callers::a_program_loads_under_the_least_address_space_that_bash_needs`. |
| A write to a full disk gave `SIGPIPE`, and status 125. | `run` gave up an output that it could not write. | Fixed: its answer has the count and the error. `callers::a_program_gets_the_error_of_a_full_disk`, `short_writes::a_disk_that_fills_takes_what_fits_and_more_once_it_has_room`. |
| The loader warns of the preloaded library in a process that another stage's server starts, as `sccache` does. | The library's path exists only in its own stage. | Open. |
| `run` failed if its caller ignored `SIGCHLD`. | The status of the child that checks the syntax was lost. | Fixed: `callers::its_caller_may_ignore_sigchld`. |
| A line died of `SIGPIPE` though its FIFO's reader had come back. | `run` took the reader's leaving for final. | Fixed, unless writes are buffered: `closings::a_fifo_whose_reader_has_come_back_takes_more`. |
| An ordinary user's `cp -p f /dev/stdout` copies the bytes, and then fails. | An output is a FUSE file of root's, where a pipe would be the user's. | Left open at first. A stream on a root node now shows its user as its owner: `callers::an_ordinary_user_can_copy_a_file_with_its_mode_to_stdout`. |
| A write with `RWF_NOWAIT` fails with `EOPNOTSUPP`. | The kernel refuses that flag before it asks FUSE. | Open, with no fix tried. Expected to fail: `callers::a_write_can_ask_not_to_wait`. |
