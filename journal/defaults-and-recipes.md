# Defaults that could hurt, and make's shell

Each of these came from using the product as a newcomer would. None needed a fault.

| how it showed | options | choice |
| --- | --- | --- |
| `--norc`, `-O` or `-l` in `.SHELLFLAGS` printed our usage. | Lengthen the list of letters that mark a shell's arguments; or ask the parser that already finds the command after `-c`. | The parser. No command of ours has a `-c` before its name, so no list is needed. `recipes::it_takes_the_options_that_bash_does` compares `$-` and `shopt` with bash. |
| `run` started a stage on its own cordoned node. | The node's list for clients always begins with itself, and programs rely on that. | `run` asks its node's duty, and only when it would need that node. |
| The log had whole command lines. | Guess which words are secrets; log the line at `debug`; log the first word. | The first word, cut at `=`, since `TOKEN=x cmd` begins with the secret. `ps` still shows the line to its owner. |
| Two nodes of one machine were two zones, so both copies could die together. | The machine's id is equal on cloned images, and says nothing to an operator. | The host name. Equal names only put machines in one zone, where copies still go to different nodes. |
| `RUST_LOG=myapp` stopped a daemon, and `myapp=debug` silenced it. | Accept any filter, which brings back the misspelt level that silences the log. | `RUST_LOG` counts only if it has a level for all, or names our modules. `DRIFTLINE_LOG`, the flag and the file stay strict. |
| `down` discarded jobs in silence. | Refuse without a flag, which breaks every script's cleanup and leaves its cluster running. | It names them, and asks only at a terminal. |
| `config check` passed what a daemon could not open. | Try the real `bind` and `mkdir`, which fails while the daemon runs, and that is when the check is used. | It compares the file's addresses, and looks at the directories. An empty path, an empty entry and a `~` are refused, as each silently meant another place. |

## A build that is wider than the quota

`make -j160` failed at `quota-processes`, 128, on make's own node, though other nodes had room. Each `driftline sh` is a client there.

| option | outcome |
| --- | --- |
| Wait while the node turns the client away | Built first, and wrong. A stage is born on its launcher's node, so it needs a second place for a moment. With a quota of 4, four clients got in and all four launches failed. |
| Wait for the launch too | Deadlocks, once waiting clients hold every place. |
| Do not count a stage that is bound elsewhere | A stage whose placement is refused starts where it was born, so the quota would no longer be a bound. |
| **Reserve the second place at once, or give up both** | Chosen. The node already kept a place for a spawn in progress, and `Reserve` takes that place earlier. |

Test: `recipes::recipes_beyond_the_callers_quota_wait_for_a_place`. It costs each recipe one more call to its own node. `run` still fails at the quota, since nothing else limits how many a script starts.

## A target that make does not name

Without an answer from the dry run, an old file that the recipe had rewritten after an interrupt got its earlier time back. That was right for a target and wrong for a source, and the recipe
makes the same calls on both. The guess is deleted: such a file is named on stderr and left alone. `SHELL='driftline sh --target=$@'` gives the name exactly, with no dry run.
The dry run stays, as the default would otherwise keep fragments that it removes today.

Under `.ONESHELL`, on a kernel that counts no reads, it cannot be known whether a command's leading `@` and `-` are make's. Lines were skipped there. The command is now refused, but only if it has such marks.

## What only looked like a bug

Eight known issues do what two hosts, bash or the kernel do, and earlier entries here record the attempts to hide that. They are rows of [the differences](../docs/differences.md) now.
Their tests were expected to fail, which asserted only that something differed. They now assert the behaviour, and either that bash shows it too, or that the advice cures it.

## An independent test

It compared 24 values of `.SHELLFLAGS` with bash, under three forms of `SHELL`. After `driftline sh`, a lone `-h`, `-v` or `--verbose` is that command's own option; `driftline sh --` gives them to bash. All others were equal.
Twenty recipes at a quota of 6 were built in a shared and in an unshared directory, and `SIGINT` or `SIGTERM` ended those that waited at once. `config check` read 29 variants of a file, and misread none.

`SHELL='driftline sh --target=$@'` failed for a target with a space or a `'`, as make splits `SHELL` into words, and under `.ONESHELL`, where make 4.3 takes all of `SHELL` for a path. Make exports a variable of its command line
to each recipe, expanded for that target, so the manual now gives `DRIFTLINE_TARGET='$@'`.

**One of those tests found a real bug, after a wrong guess.** It asserts that stderr tells of a background writer's loss, and failed 9 times in 24 on two cores. That was first put down to the test, which read a pipe,
and it was changed to read a file. It failed again, and the file was empty. `run` lets go of its stderr once the stages' stderr has ended, and that stream can show the loss before the stage's socket does.
So the message went to `/dev/null`. `run` now keeps its stderr if that stream has lost a writer.
