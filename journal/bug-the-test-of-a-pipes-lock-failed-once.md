# The test of a program that holds its pipe's lock failed once

Status: open

**How it showed.** `security::users::a_program_that_holds_its_pipes_lock_does_not_hold_its_node` failed once in the full checks, probably of [the tree that was set aside](the-second-tree-that-was-set-aside.md). Its message was not kept.

**Tried,** on six cores that other work shared. Nothing failed, so the cause is not known, and the test is unchanged.

| what | `9078b33a` | the tree set aside | `6d956bb2` or just after |
| --- | --: | --: | --: |
| The test, three to five at a time | | 309 | 36 |
| Its first half as a script, as root: 20 MB through `splice` | 729 | | 143 |
| Its second half as a script: 20 moves of a program in `splice` | 57 | 164 | 64 |

**Guesses.** None of those runs had the rest of the lane beside it, whose tests share the same user ids. Several bugs that could change a moved program's output have also been fixed since.

**Beside its lane** it then passed 100 runs of 100, shortly after `2ad7e6d9`. That was on six cores, while the first third of the lane's tests ran, four at a time.

**Crowded,** with 14 copies at a time on seven cores, it passed 84 runs of 84, shortly before `94ac6d93`.
