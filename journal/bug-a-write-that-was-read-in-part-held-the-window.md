# A write that was read in part held its stream's window

Status: fixed. Test: `sockets::connections::as_many_are_saved_if_a_large_write_follows_a_short_one`, which failed before the fix.

**How it showed.** In CI, `the_death_of_the_terminating_node_is_a_reset_after_every_saved_byte` failed once, before its fault: "all is saved" never happened.
A server sends 450,000 bytes to a moved program that does not read, and the test waits until they are all saved.

**Cause.** A write counts against its stream's window of 256 KiB until its last byte is read. A relay sized each read by its last, and read no more while its socket was full.
So it could leave the tail of a large write in the inbox, and the anchor could then save nothing further. That takes a large write after a short read, or a full chunk, whose header made it four bytes longer than the largest read.
An anchor finds that much at once only after its node has stood still. No byte was at risk, since the program's next read opens the window.

**A first fix** made a chunk four bytes shorter. That cured the second way only. The new test stages the first, with sends of 170,000 and 100 bytes before the rest, and failed in the same words.

**Fix.** A relay reads a record that it has begun to its end, even while its socket takes nothing, if its user's allowance has room. So what is saved no longer depends on how the bytes were cut. The old test is unchanged, and passed 102 runs of 102, three at a time on four cores, beside other tests of the sockets.

**Cost.** A relay can hold up to two chunks where it held one, within the same allowance.
