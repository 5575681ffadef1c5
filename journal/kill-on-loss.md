# Later stages that must not publish a part

**Problem.** A pipe can only end, so the stage after a lost one takes the loss for the end of its input. In a trial of the product, `… | { sort >tmp && mv tmp final; }` published 19 lines of 600. The status was 125, but the file was there.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| `run` kills the later stages when it hears of the loss | The stage's input can fail before `run` hears, so each input would have to wait for its word. Jobs would need the same in their keepers, and saved bytes would go unread. |
| Fail the read with `EIO` | That needs a FUSE input. A shell's `read` and many programs take an error for the end. |
| Make every stdin a FUSE file, and kill in the read that would see the end | It is exact: the program has finished with all that it read. But every run without a loss pays for it, with a round trip for each read and [a file that is not quite a pipe](../docs/stdio.md#other-system-calls), and `--buffered-writes` has no FUSE. |
| Make it the default | A later stage's traps would not run, and what it holds would be lost. The manual has promised the end of the input. |
| **The stage keeps the pipe open, and kills its program once that is empty** | Chosen, as `--kill-on-loss`. Without a loss no other code runs than before. |

A stage that is killed so loses its own outputs, and the next stage does the same. So no stage needs `run` or a keeper for it. An input that is a FUSE file anyway kills in the read.

**What it costs.** A kernel pipe does not show whether its reader has come back for more. So a program may be killed before it has written what it made of its last read.

**Two more ways to an end were closed.** A stage that a drain's deadline ends with `SIGTERM` closed its output cleanly, and now loses it under this option.
And the warden killed a stage's processes one after another, so in `{ cat | sort >tmp && mv tmp final; }` the death of `cat` could end the input of `sort` before that had its own signal. It now stops them all first. That was found by reading, and never seen.

A stage that fails, or dies of a signal, is no loss. The next one sees the end, as under bash.

## Tests

`kill_on_loss::` has a last stage that notes any end, also of a pipe inside it. A stage is lost before its first byte, in full flow and after its last byte, first or in the middle, in both ways to write.
So is a job's, a FIFO's writer, and one that a drain ends. One reader begins only after the loss and a move, and must get every saved line. Without a loss, output and status must be bash's.

## An independent test

About 250 seeded runs joined one of three sources, seven filters and eight publishers (`sort`, Python, Node, an `EXIT` trap, `epoll`), in both ways to write, with and without moves.
At a random moment most lost a node, a stage, a supervisor or `run` itself, or had a node paused. None published a part, and none hung. Without the option the same script found two parts in about twenty runs.
So it went with children in the background or in another session, a declared FIFO, and 120 losses on nodes that were not root. `SIGTERM` to `run` is no loss, so a child that outlives it can publish a part, as under bash.
