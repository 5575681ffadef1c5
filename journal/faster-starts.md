# Faster starts

**Problem.** On 32 quiet cores a release build took 28 ms to run `true` and 62 to 69 ms for three stages, where bash takes 3 and 5. `make -j4` of 120 small files took 1.28 to 1.41 times bash's time.

`scripts/bench-jobs`, on ten cores of a busy machine, with the dev profile. Each figure is a median of 41 starts, in ms, and there were two turns.

| | one stage | three stages |
| --- | --: | --: |
| before | 52, 61 | 82, 97 |
| The shell is not asked about text that has only simple words, and a program is born in its cgroup | 54, 61 | 63, 73 |
| A warden also maps CRIU's 6 MB to look for a mark, where it read them | 52, 53 | 58, 67 |

Splitting three stages took eleven runs of `bash -n`, and now takes one. The cgroup gained nothing for starts that follow each other, as the first column shows. It stays because joining a cgroup can wait for every processor, as moves have shown.
`make -j4` went from 1.35 to 1.27 times bash's time in one turn, which is within the noise. The aim of 1.15 is missed.

**What is left,** by a trace of one recipe: the binary starts twice, as the command and as the warden; the warden forks four times; each FUSE file takes round trips to open; and the command makes its calls to the node one after another.
None of these stands out. A warden that is started ahead of time would hide part of it, and was not built.
