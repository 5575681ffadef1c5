# Settings and batches were misread

Status: partly fixed

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `same-paths = []` meant the default list. | An empty list gave no flag. | It gives an empty one, which means none. | `serving::an_empty_list_is_not_the_default_one` |
| `move --batch` said "may have moved" of a line whose `from` named no node. | A connection that could not be made passed for one that broke. | The line is refused. | `bad_input::a_batch_with_an_unknown_source_moves_nothing_and_says_so` |
| It refused a file with a byte order mark, and did not name that. | The mark was read as JSON. | It is skipped. | The same. |

**Open.** `config check` tries nothing that a daemon would open. It passes a `state-dir` that is a file, and `metrics` equal to `listen`. No fix was tried.
`serving::config_check_finds_a_state_directory_that_is_a_file` is expected to fail.

**Cost.** A node that had `same-paths = []` now moves no program that has a file of `/usr` open.

An independent test also saw `config check` pass `zone = ""`, `quota-processes = 0`, and a `state-dir` of `"~/s"` or `""`. There was no time to try what a daemon makes of those.
An empty string in `same-paths` passes since the fix, and by reading means no paths.
