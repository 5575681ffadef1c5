# The lab has its own binary

**Problem.** The daemon that operators install held the bench, the checker and the plots: about 20,800 lines that no node needs. The cause was small. `spawn` and `demo` used the bench's simulated
processes, so every node had to know them, and they bring the history along.

## Options

| option | verdict |
| --- | --- |
| A Cargo feature | Not built. Features unite across a workspace, so a plain build would turn it on. |
| `up` starts the lab's nodes when the lab is there | Not built. `spawn` would then fail on real machines, where the guide uses it. |
| A small pipeline of the product's own, and a second binary that is the first plus the lab | Chosen, from eca71a05. It costs about 450 lines, and repeats the idea of the bench's processes but none of their recording. |

`driftline bench` executes `driftline-lab` from its own directory. A bench's nodes are that binary too: the same library, with three more kinds of program.
eca71a05's pipeline allowed only 64 MiB of state, which it built in one piece. Ours makes and verifies it in blocks, and so keeps the limit of 0.1.0.

## The demo's build

The README's first command built with LTO. These are single runs on a machine under heavy load, with the demo on two cores.

| profile | build, CPU-s | a typical move in the demo | records in the run |
| --- | --: | --: | --: |
| No optimization | 189 | 27.9 ms | 18,150 |
| `opt-level = 1`, no LTO | 412 | 4.7 ms | 51,566 |

The first cannot keep the demo's rate, and would give a false picture of a move. `scripts/demo` takes the second. That is under two minutes only with four cores or more.
