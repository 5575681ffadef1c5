# An upload that no worker had read ended cleanly

Status: fixed. Tests: `services::unread::a_program_that_leaves_an_upload_unread_resets_its_client`, `so_does_one_that_closes_its_output_first`, `a_close_with_bytes_unread_resets_a_stage_at_a_declared_path`, `doors::a_close_with_bytes_unread_is_a_reset_after_the_answer`, and two scenarios in `half_closes`.

**How it showed.** An independent test of the services sent 200 kB to a command that failed before it read a byte. Under inetd the client is reset. Behind `serve` without `--port` it read a clean end, as if its upload had been stored.

**Cause.** The end of a program was a shutdown and a plain close. Nobody asked whether saved bytes were left. A program on the libraries did the same to a door's client, and to a stage at a declared path.

**Fix.** The inbox tells its writer, and doors and relays ask before they pass an end on. [The design](unread-bytes-are-a-reset.md) has the options.

**Cost.** Three fields and a status in protocol 51. A round trip before the end, only while bytes are unread. A command that answers without reading its request now resets its client after the answer, as it does under inetd.
