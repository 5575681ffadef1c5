# Tools failed for a file that nobody has

Status: fixed, but for a line that succeeds with the other error

**Found by** an independent test with real programs.

**How it showed.** pytest, black, uv and rustfmt look for settings in each directory above their own. They died of `EACCES` in the masked root, with their own status and no word from `run`.

**Cause.** The mask denied every name.

**Fix.** A name that the caller lacks is `ENOENT`. A stage that fails after any other denial of an absent file gives 125 and the path. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_name_that_the_caller_lacks_is_absent_unless_it_is_made_or_appears`, and `a_line_that_fails_after_it_was_denied_an_absent_file_says_so`.

**Cost.** The plan carries those names, in protocol 51.
