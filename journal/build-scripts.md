# Lists, make's jobserver, and a `run` whose node is drained

Date: 2027-01-04. Commits: `c69ad0b`, `34dc806`. Numbers: `cargo test -p driftline --test programs -- builds:: drains::`.

`run` refused `cd d && a | b; c`, closed every pipe but three, and kept its node's drain waiting until it exited. So it could not be
make's shell. Only the chosen options were built; `cargo test -p driftline --test programs -- builds:: drains::` tries them.

## A list is one stage

We looked at three ways to spread the pipelines inside a list: a local shell that calls `run` for each, `run` as the sequencer with the shell's state
carried from step to step, and stages started ahead that wait for their turn. Each changes what the list means. The first command's stage reads ahead
and takes the input of the next; `exec >log`, traps and background jobs cannot be carried; and a file that one command leaves in `/tmp` is on another
machine than the command that reads it. One shell in one stage has none of these faults, and still moves. A leading `cd WORD &&` is the exception, since
each stage can repeat it.

**2027-01-05: most lists need not be.** A list whose pipelines are not streams gets none of their promises, so `run` is now the sequencer after all, for
the lists that have none of those faults. It reads its stdin into one stream, of which each step is a sharer that takes only what it reads. Asking `run` for each read, as
recipes do, would lose the byte that a `poll` had asked for. Files are the one thing that cannot be seen in the text, so each stage says at its end whether it left one on
its node, and the rest of the list then stays there. A shell's state is not carried: before the last pipeline only commands that have none are allowed. We first meant to
allow any program there, but one may start a server, or leave a file in `TMPDIR`, for the next.

## Tokens are borrowed one at a time

A kernel pipe in each stage would have to hold a token before anyone asks, since nothing tells us that a reader waits. With make 4.4 every recipe is
given the jobserver, so half the tokens would lie idle. An inherited input is therefore a FUSE file, whose reads and polls we see, and each becomes a
request to `run`. `run` counts what it took from make, and in the end writes back exactly that, whatever happened to the stage. Make's own check of its
tokens at exit is the test.

A sub-make inside a stage could spread its recipes only through a connection to a node, which CRIU cannot dump. So a recipe that names `make` stays on
the caller's machine, and one that reaches make some other way keeps its jobs in its own stage.

## `run` leaves a stand-in

`run` has the user's terminal and files, so it cannot move, and on a real machine there is no second node for it to use. It hands duplicates of its
streams to a small process on another node and exits as a Driftline process. It finds out by asking its node once a second, since the local API has no
message for it. We first meant to deliver Ctrl-C during the wait by joining the drained node again, and found that such a node takes no client. Ctrl-C
now kills the stand-in through the control socket, and the stages die with it.
