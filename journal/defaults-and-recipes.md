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

## A target that make does not name

Without an answer from the dry run, an old file that the recipe had rewritten after an interrupt got its earlier time back. That was right for a target and wrong for a source, and the recipe
makes the same calls on both. The guess is deleted: such a file is named on stderr and left alone. `SHELL='driftline sh --target=$@'` gives the name exactly, with no dry run.
The dry run stays, as the default would otherwise keep fragments that it removes today.

Under `.ONESHELL`, on a kernel that counts no reads, it cannot be known whether a command's leading `@` and `-` are make's. Lines were skipped there. The command is now refused, but only if it has such marks.

## What only looked like a bug

Eight known issues do what two hosts, bash or the kernel do, and earlier entries here record the attempts to hide that. They are rows of [the differences](../docs/differences.md) now.
Their tests were expected to fail, which asserted only that something differed. They now assert the behaviour, and either that bash shows it too, or that the advice cures it.
