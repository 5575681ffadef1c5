# A twin lacked pages after an `execve`

Status: fixed.

**Who found it.** A review of the design, by reading. The test below then showed it: the program died of `SIGSEGV` just after its move.

**Cause.** A scan that protects pages leaves out, in silence, any area that is not registered. The last stop reused that scan's result for the read-only areas of files, if no call had been heard that could reach them.
Those hold a program's relocated addresses. Areas stay unregistered after an `execve` that goes unnoticed, as it does while somebody reads the old program's memory. So did any area below 64 KiB.

**Fix.** That shortcut is deleted. The last stop scans every private area.

**Tests.** `ways::rounds::a_program_that_begins_during_a_move_has_all_its_pages_though_the_old_ones_are_being_read`, which failed in 5 runs of 6 without the fix,
and `a_constant_page_is_carried_from_wherever_it_is` in `crates/twin/tests/memory`, which failed in 4 of 4.

**Cost.** The shortcut had taken Python's last scan from 0.75 ms to 0.12.
