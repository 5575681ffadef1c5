# A file on stdin was not always the caller's

Status: fixed

**Found by** an independent test of `run`, on nodes that share only some paths.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `tail -f <log` never saw a new line, and a second reading gave old bytes. | The stage answered from the last range that it had fetched, and from the size that came with that. | Every read and `stat` goes to `run`. | `callers::a_file_on_stdin_that_no_node_has_is_read_as_it_is_now` |
| Under moves `dd bs=4M` copied 12 MiB too little, with status 0. | The kernel splits a read into requests of 1 MiB, and a move failed a later one. | The warden has the thread read the rest, as it does for `/dev/zero`. | `files::stdin::a_move_cuts_no_long_read_short` |
| A stage read its own machine's `/etc/hostname`. | A file under `--same-paths` was opened on the stage's node if its inode number matched. | Only a shared file is opened there. | `files::stdin::a_copy_that_differs_is_not_read_in_its_place` |
| A job or a buffered stage failed on such a file if that number differed. | It could start anywhere, and nobody serves it. | It stays on the caller's node. | `files::stdin::a_stage_that_nobody_serves_stays_with_it` |

Each test fails at 9078b33a.

**Cost.** A round trip for each read of a served file, where up to 1 MiB was read ahead.
