# `/dev/stdin` differed from its file

Status: partly fixed

**Found by** an independent test of `run` and make.

**How it showed.** `zstd /dev/stdin -o out <secret` made a copy that anybody could write, if the file was not shared. And `realpath /dev/stdin` says `/`, so PHP read nothing, with status 0.

**Cause.** A served file had only its true size and time. Each FUSE file is the root of a mount that is attached nowhere, and that is how the kernel names such a one.

**Fix.** It has its mode and owner too: `files::stdin::it_has_its_own_mode_and_owner`, which fails without the fix.

**Open.** The link. Expected to fail: `callers::the_link_of_a_stream_leads_to_no_directory`.
