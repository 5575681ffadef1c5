# A linked directory lost its name

Status: fixed

**Found by** an independent test on machines with disks of their own.

**How it showed.** After `cd ~/project`, a link in an unshared home, `cd ..` and `$PWD` meant other places than under bash, with status 0.

**Cause.** The caller described the link as a directory, so bash found that `$PWD` was not where it was, and reset it.

**Fix.** The links on the ways to `$PWD` and `$OLDPWD` are described as links. Where one cannot be, as in scratch space, the line stays. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_link_on_the_way_is_the_callers_also_after_a_move`, and the oracle.

**Cost.** While a cluster speaks protocol 50, such a line stays beside its caller.
