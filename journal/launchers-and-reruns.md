# A launcher with no shell, and running a lost recipe again

**Problem.** CMake and ninja start a compiler by its words, and `driftline sh` takes one line, so each user wrote a wrapper that quoted them. And one lost node failed a whole build, though a compiler can simply be run again.

## `exec`

It is a recipe like those of `sh` (`run/recipe.rs`), whose stage starts the program itself. The words are also joined into a quoted line, but only for `ps` and for the search for the files that they name.

A missing program is found out on the caller's machine, which gives 127 as `env` does. A node's own failure to start it could only say 125. The oracle is `env`, and the real CMake with ninja and with make (`launchers::`).

## `--retries`

| choice | why |
| --- | --- |
| Off by default | A recipe may append, send mail or charge a card. Only its author knows. |
| Begin after the 5 s that a lost recipe already waits | The first run's lease is 3.5 s, after which its warden holds it until its node kills it. The test pauses the node, and finds no line of the first run in the result, also once that node goes on. |
| Fork a new child from the waiting parent | The lost run's child has threads, streams and tokens in every state. The parent has none, and only has to keep the caller's descriptors open. So with retries left, a descriptor that the recipe closes stays open until it ends. |
| Refuse once input was taken or stdout was written | The second run would read a rest, or the caller would get a beginning twice, with status 0. Keeping input to replay would be unbounded. A stdout that is also stderr already has our own complaint in it, so it counts as a log. |
| Set aside the new files that the recipe names | `test -e x || make-x` and `ar r` would take a fragment for finished. Other new files may be shared with other recipes, as in a cache, and older ones may be sources. |

A stage that `driftline kill` has ended looks the same to its caller as one that is lost, so it is run again too.

## An independent test

`exec` gave the output and status of `env` for odd arguments, a script without `#!`, a broken binary and a fatal signal. After `driftline kill`, a recipe was run again, or not, as the manual says.

One case is open. For a script whose interpreter is missing `env` gives 127. `exec` says that the stage cannot start in its directory, and dies of `SIGKILL` as for a loss. Expected to fail: `launchers::a_script_whose_interpreter_is_missing_is_not_found`.
