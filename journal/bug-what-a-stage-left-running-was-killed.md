# What a stage left running was killed

Status: fixed

**How it showed.** `run 'seq 2000000 | tee >(sort >out 2>log) | wc -l'` left `out` empty, with status 0.

**Cause.** A stage ended once its first process had exited and nothing held its stdout or stderr, and its namespace and cgroup ended with it. Three relatives had the same
root. A background process that wrote to an inherited pipe was cut off. One that read stdin lost the rest of it. And one that held stdout kept `run` from
returning, so a makefile with `server &` on one line and its client on the next stood still.

**Options.**

- *Wait for every process.* A compiler's cache daemon would then hold a build up for ever.
- *Let the processes live, and close their streams.* That cures the report alone. The other two would lose bytes as before, or see a false end of input.
- *Let the processes live, with their streams.* Chosen. Something must then carry those bytes after `run` has returned. A process cannot fork once it has threads, and to hand
  the streams to a successor would take a name, and so the arbiter. So `run` forks at its start. The caller waits for the parent, and the child does all the work and can stay behind.

**Fix.** The warden says when the first process has exited, and apart from that when nothing is left. A stage whose streams have ended closes them and lingers, as a process that
`ps` lists and `kill` ends. If its streams are still held a second after the exit, it reports its status and how many bytes it has saved on each. `run` returns once it has copied that many.

That second is a courtesy that bash lacks. Under bash a `tee >(wc)` is nearly always over before the next command looks, and scripts count on it. Here each write takes a round trip.

**A wrong guess.** A stage that seemed to linger for no reason did hold a stream: the shell that ran the test had a pipe open as descriptor 251, and every child inherits that.

**Test.** In `crates/cli/tests/programs`: `idioms.txt`, under `habits::everyday_idioms_give_what_bash_gives`, and `habits::what_a_stage_leaves_running_shows_in_ps_until_it_ends_or_is_killed`.

**Cost.** `run` is two processes. A stage that has left something running does not move, since CRIU dumps one tree, so it holds up a drain until it ends or is killed.
