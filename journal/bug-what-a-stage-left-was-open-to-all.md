# What a stage left was open to all users

Status: fixed

**Found by** an independent test of what one user can do to another.

**How it showed.** After `cp -a src/. $TMPDIR`, the copy in `/var/tmp/left-by-a-stage.*` had mode 755, and every user could read what had come from a closed home.

**Cause.** `cp --archive` gave the directory that is kept the mode and the owner of the private one, which the program may change.

**Fix.** The private directory gets its user and mode 700 back before it is copied. No process of the stage is left by then. To copy into a child of the closed directory would do as well, but would change the paths at which users find their files.

**Test.** `temporary::what_is_kept_is_its_users_alone_whatever_the_program_has_made_of_its_directory`, which fails with the binary of `5f87f94b`.

**Cost.** None.
