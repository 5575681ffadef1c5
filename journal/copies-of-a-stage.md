# Copies of a stage, which were not built

**Problem.** A shell user cannot spread one stage over nodes. Four `jq` workers on one FIFO failed on split records, and four `awk` workers got 5,567 torn lines with status 0, as on a kernel FIFO.
The aim was `run --copies 2=8`: each line to exactly one copy, outputs merged by whole lines, a slow copy getting less, any copy free to move, and an option that keeps the order.

Three designs were compared by reading the code. None was built or measured.

| design | for | against |
| --- | --- | --- |
| Stages cut their output at lines, and write messages to one shared stream | No process is added, and the core already gives each message to one reader. Named FIFOs could do the same. | The rest of a line must wait in the stage after its `write` has returned, so "saved when it returns" needs a second meaning. That touches the FUSE writes, the ring and the kernel pipes, and each one's move. |
| Helper programs inside each stage, as in `unframe \| jq \| frame` | The node is unchanged. | The binary must be at one path everywhere, and every write is a buffered one. |
| A *junction*: one movable process in the node, with N private pipes in and M out, which passes whole lines to whichever output has room | Stages are unchanged, and private pipes give exactly once. One is needed before the copies, and one after. If it reports as a stage does, `run` and a job's keepers supervise it as they are. | All bytes pass through two more processes. It holds a part of a line for each input, which no quota counts. It cannot be a line's first or last member, since those speak to `run` in numbered and labelled messages, so a `cat` must be added there. Stages are known by their index, so their numbers in messages would shift. |

The junction is the smallest that is right. It first needs a way to charge a program's own buffers to its user, or a user could hold 32 long lines in each of 128 processes.

**None of them keeps the order.** A copy that lives on does not show which of its output belongs to which input. That needs a new process for each block, as `parallel --pipe --keep-order` has, or the user's promise of one line out for each line in.

**Two endings need a rule.** A copy that exits with 0 before its input ends drops the lines in its pipe, as `head` does. And the last lines of several copies may each lack a newline, and must not be joined.
