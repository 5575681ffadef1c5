# Ordinary lines failed for their temporary files

Status: partly fixed

**Found by** the project's own scripts of everyday lines, and an independent test of jobs.

**How it showed.** `seq 2000000 | tee >(sort -r >sorted) | wc -l` gave 125, and so did any line that left over 1 MiB, or a directory without write permission, in its `$TMPDIR`.
What a program left was dropped in silence if its status was over 128. A job missed a file or a lock that its caller made after its start.

**Cause.** A stage had [a directory of its own](bug-stages-lost-each-others-temporary-files.md) unless its text hinted otherwise, even where the caller's was shared. That was judged when its first process ended, and packed into one message.

**Fix.**

- Where the caller's directory is shared, every stage has it, which is exact. The exception stays for a line that counts on a `$TMPDIR` that its caller lacks, since it may empty that.
- Elsewhere the node asks for what is left when the last process has ended, a megabyte at a time, and the stage does not move meanwhile. Unreadable files are made readable for `tar`, and get their modes back.
- If processes outlive the line, each entry of up to 1 MiB is handed over when `run` is about to return, for the caller's next command. A larger one waits for their end, and `run`'s second process waits with it.
- A job fails for a name that calls itself a lock, or that it only looks for. To allow only the names of known templates failed every job that used Python's `tempfile`. A watcher on the caller's machine would tie the job to that.

To wait ten seconds for the other processes was tried first. A slower `sort` still failed.

An independent test then found three faults in this fix. One archive for all early files held a small report back, for as long as a helper wrote its log beside it.
A job waited for ever for a daemon that had a temporary file; it now ends, and excuses what the daemon has open. And to demand six random characters in a job's names failed `mktemp -t build-XXXXX`.

`gcc -flto=2` failed if its user had any file in `/tmp`, since it runs a make that lists the directory. Such a link now has the caller's: `temporary::gcc_links_in_parallel_though_the_caller_has_temporary_files`.

That handover [was later rebuilt](bug-what-a-stage-left-was-destroyed.md).

**Open.** A listing fails its line even if it would have matched none of the caller's files. Expected to fail: `temporary::a_listing_that_would_match_none_of_the_callers_files_does_no_harm`.
Nothing tells a lock from a private file, so a job that makes and removes a lock called `backup` misses one that its caller makes later. Expected to fail: `temporary::so_it_does_if_that_name_could_be_random`.

**Test.** `temporary::`, on nodes that share `/tmp` and on nodes that do not, and the 200 lines of `habits::crossed`.

**Cost.** Under `up`, a stage's temporary files are in the machine's `/tmp`, so a lock for writing or a socket there keeps it from moving, as anywhere else outside its own directory.
