# `run` changed the meaning of a line

Status: fixed

**How it showed.** `cat <<END | (` followed by a body ran the body as commands. `|&` came before a command's other redirections. `!` after a comment or before a tab
negated only the first stage. With `CDPATH`, a leading `cd` printed into the pipes. `setsid false | cat` succeeded.

**Cause.** `bash -n` accepts a here-document that the end of the text closes, so the text before the `|` passed for a whole command. The others were
guesses about the text that bash does not share. The generated lines found one more: bash exits with 0 after a syntax error in `[[ ]]`, so `[[ a || b ]] | c` was split inside the brackets.

**Fix.** Every stage must parse inside braces, which an open here-document would swallow. `|&` is a last `2>&1`, as bash defines it. A line is not split if
a stage begins with a word that concerns the whole pipeline, or if it names something by which a shell can be told from a subshell.

**Tests.** `shell::a_line_means_what_it_does_to_bash` in `crates/cli/tests/programs`, and `stages_do_what_the_whole_line_does`, which compares generated lines
with bash: 150 in the suite, and 8,000 once by hand (`DRIFTLINE_LINES`).

**`setsid`.** A program that called `setsid(2)` failed, since it led the stage's session for CRIU's sake. The warden now leads the session, and a process that ends at once
founds the group. Both have the same numbers on every node, and CRIU restores the program into them. Tests: `shell::a_stage_can_start_a_session_of_its_own` and
`state::a_program_keeps_its_session_and_its_group_and_may_start_either_at_any_time`.

On a node without namespaces, the number of that group is free again once the program has left it, and a signal for the stage could have gone to a stranger's group that had
got the number. The warden now signals a group only if one of its descendants is in it (`cell::tests::without_namespaces_no_strangers_group_gets_a_signal`).

**Cost.** Those lines run as one stage, on one node. docs/run.md lists them. A first process that starts a session while it has children does not move until they have ended.
