# A file behind a link passed for absent

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** With `data -> /local/data/v2`, a hidden `test -e data/file` was false, with status 0.

**Cause.** The server looked for the denied name anywhere in the call's path, and so logged a path that nobody has.

**Fix.** The call's path counts only where it leads straight through that name. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_file_behind_a_link_does_not_pass_for_absent`.

**Cost.** A hidden look through a link into a masked directory gives 125, even if the file is absent.
