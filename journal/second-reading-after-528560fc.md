# A second reading of the tests that changed after 528560fc

Independent testers read each older test that the fixes up to `c22b1a3e` changed. They found most as strict as before, or stricter. These were not.

| test | verdict | what followed |
| --- | --- | --- |
| The checker's rule for the ends in a failed message | The old rule was wrong, and the new one too wide: a reader that had long been dead excused an error. | Narrowed. |
| `quotas::no_read_brings_more_while_replies_lie_untaken_far_beyond_the_quota` | Weaker, which hid a regression: all users' replies had lost their bound. | The bound is back. |
| `ways::rounds::nor_the_file_of_a_first_process_that_has_ended` | Other tests could fail the old form, but the new one let a node keep the file busy. | The immediate check is back. |
| The test of a crashed worker's lines | Stricter on delivery, but without the case of a crash before the write. | See [its bug](bug-a-retired-workers-stderr-was-dropped.md). |
| `test_a_duplicate_gets_what_readline_has_left` | Weaker, which hid a regression. | [The gap](bug-a-descriptor-lacks-what-readline-holds.md) is mended, and the test has both forms. |
| The test of `.ONESHELL` | Harder, but without its simplest case. | That case is back. |
| Seed 3000000643 | It began to fail in `sieges_pass` after changes to the core, and was pinned as an expected failure. That is less strict. | [Its cause](bug-congestion-hides-a-filter.md) has been traced, and two fixes failed. It stays pinned. |

Another reader took the later changes, up to `c1530d27`. `start_and_fill_the_quota` is looser, since its limit now counts from the last progress.

The test of an emptied temporary directory had lost its case of `mkdir -p`, which demanded a failure where bash succeeds. It is back as `temporary::so_does_one_that_is_made_with_its_parents`, which demands bash's result, and [found a bug](bug-what-a-stage-left-was-destroyed.md).

`start_and_fill_the_quota` has its one limit of 60 s again. It lists the jobs only while the output stands still.

Independent testers then read each older test that changed from `29557fd0` to `9c7c1241`, those two among them. All are as strict as before, or stricter.
`test_its_original_hears_of_lines_that_it_leaves_unused` has another trigger for a stream with a `fileno()`, since `readline` leaves nothing there now. Seed 3000000643 is still pinned.
