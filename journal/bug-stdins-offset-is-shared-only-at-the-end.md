# The offset of a file on stdin is shared only at the end

Status: open

**How it showed.** In `{ driftline run 'exec 3<&0; (sleep 0.3; head -n 5 <&3) &' | cat; head -n 1; } <rows` the last command prints the first row again, where after bash it prints the sixth.
And two commands `driftline run 'wc -l'` that have one open file at the same time both count all its rows, where under bash the two counts add up to that.

**Cause.** The stage has an opening of its own. The caller's offset is copied to it at the start, and back when its first process exits.

**Options.** Neither was built.

- *Report the offset again when the last process has gone.* The warden would have to keep the file open, and could then no longer tell that a daemon has let go of it. It also does nothing for two commands at once.
- *Take each read's offset from the caller.* That is exact, but costs a round trip for each read, and no stage could open a shared file itself.

Expected to fail: `habits::what_a_stage_leaves_running_moves_the_offset_of_a_file_on_stdin`.
