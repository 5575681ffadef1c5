# An ordinary user's recipe never started

Status: fixed

**Found by** an independent test of make.

**How it showed.** On nodes that are root, every recipe of every other user hung. The tests ran make only as the nodes' own user.

**Cause.** A recipe's seccomp filter reports `setns`, which can change what paths mean. The warden's child has that filter before it joins the stage's user namespace. So it waited for the warden, which waited for its start.

**Fix.** The filter passes a `setns` that names a user or a network namespace, since those change no path.

**A wrong guess.** The hang was first seen in a build on NFS, in an emulator, and was put down to NFS or to Debian 12's kernel. That build was only the one that an ordinary user ran.
With the fix it ends with the right targets, on that kernel and three emulated processors.

**Test.** `builds::an_ordinary_users_recipe_runs_and_moves`, by a twin and by CRIU. It hangs without the fix.

**Cost.** None.
