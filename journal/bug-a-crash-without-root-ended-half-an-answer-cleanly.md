# A crash without root ended half an answer cleanly

Status: fixed. Test: `sockets::servers::on_a_node_that_is_not_root_none_of_many_crashes_ends_its_answer_cleanly`, which failed in two of three runs without the fix.

**Found by** an independent test of the clients. Under `serve --port` on nodes that are not root, 0.1 to 1.5% of a forking server's crashes ended their connections cleanly.

**Causes.** The kernel marks a thread as exiting before it stores its status, and the warden took that zero for final.
With that mended, 3 of 2,124 crashes still ended cleanly. A child has its pid before its parent lists it. A search for new processes that fell in between missed it, and the child's own announcement set off no other, as the last pid had not changed.

**Fix.** A zero counts only once the process has ended. A process that announces itself is followed without a search. Then 0 of 20,648 ended cleanly. The second fix was not measured alone.

**What failed.** I also read the whole process's status from `/proc/PID/stat`, for one whose first thread has left before a crash. But [a lookup of that file](bug-a-move-changed-a-start-time.md) keeps a stage from moving without FUSE, so two tests failed, and that case is as it was.

**Cost.** One `poll` for each process at each look.
