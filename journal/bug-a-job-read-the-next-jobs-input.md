# A job read the next job's input

Status: fixed.

**Found by** an independent test of `run`. In a loop that wrote a file, started a job on it and removed it, about half the jobs printed the next one's input, with status 0.

**Cause.** The id was printed once each stage had a node, before its warden had opened the file. That knows the file by its path and its inode's number, which the next file got too.

**Fix.** A job's stage reports when its program runs, and the id waits for that. Until then the caller holds the file open, so its number is not used again.

**Test.** `jobs::a_job_has_its_stdin_by_the_time_that_its_id_is_printed`.

**Cost.** `run --detach` returns later by the start of its programs.
