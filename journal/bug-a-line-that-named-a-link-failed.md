# A line that named a link failed

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** `cat ~/project/table`, and any use of a virtual environment in an unshared home, gave 125 with the advice to name the path.

**Cause.** Only the end of the way was judged, and that was shared.

**Fix.** Each link on the way counts as named, unless it is described. So does a directory that the way leaves by `..`. To carry those links would not do, since Python reads the files beside its link. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_line_that_names_another_link_stays_beside_its_caller`. In the oracle, no line that names its path may give 125.

**Cost.** Such a line stays beside its caller.
