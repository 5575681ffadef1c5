# `/dev/stdin` differed from its file

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** `zstd /dev/stdin -o out <secret` made a copy that anybody could write, if the file was not shared. And `realpath /dev/stdin` says `/`, so PHP read nothing, with status 0.

**Cause.** A served file had only its true size and time. Each FUSE file is the root of a mount that is attached nowhere, and that is how the kernel names such a one.

**Fix.** It has its mode and owner too. A FUSE file now lies two levels down, so its link reads `/proc/driftline-stream`. Like a pipe's or a removed file's, that leads to nothing, and not even root can make it.

**Tests.** `files::stdin::it_has_its_own_mode_and_owner` and `callers::the_link_of_a_stream_leads_to_no_directory`, which fail without the fix.

**Cost.** Two more requests to the node for each stream, when a stage starts or arrives.

**Left open at first.** A program that resolves the link of a served file finds nothing, since its machine has no path to that. Expected to fail: `files::stdin::its_link_leads_to_it`.

**Later.** A served file is now mounted at a path in the stage's own file system, as a jobserver is, so its link leads to the file itself. The mount is taken off when the first process exits, and the file ends with its last
descriptor as before. That test is now an ordinary one. PHP 8.2 reads such a file on another machine.
