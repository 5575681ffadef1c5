# A lock in a private `$TMPDIR` excludes nobody

Status: open

**Found by** the author of [the private directories](temporary-directories.md), as their cost.

**How it shows.** Where `/tmp` is not shared, a program works out the name of a lock in `$TMPDIR`, and no text of its line or scripts shows that. It gets the lock though its caller or another stage has it, with status 0.

**Cause.** Such a stage has a private directory, so that `sort` and compilers can leave their caller's machine.

| option | outcome |
| --- | --- |
| Watch every name that is tried there, and compare it with the caller's directory and other stages' | [Built before](bug-stages-lost-each-others-temporary-files.md), in about 1,500 lines, and removed. It failed `pytest`, Jest, Node.js and GNU `parallel`, needed lists of names, and still had four wrong answers. |
| Log the names that are made there as the mask does its own, for the caller to check | Not built. It is the same judge with less sight: `pytest-of-USER` would fail every line of a user who has run pytest at home, and two stages would still both get the lock. |
| Count only a name that is made and removed, or locked | Not built. The caller's lock may have gone by the time that is known, and two stages are still not compared. |
| The caller's directory by default | Not built. It is exact, but no stage would leave its caller's machine unless `TMPDIR` is shared. |

`mkdir` of a lock and of a private directory are one call, so no rule can tell them apart. Only a directory that both parties really have gives both answers, as with `--tmp=caller` or a shared `TMPDIR`.

**Test.** `temporary::a_lock_at_a_name_that_a_program_works_out_excludes_its_caller`, which is expected to fail.
