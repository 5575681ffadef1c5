# A second `attach` repeated output in silence

Status: fixed.

**Found** by a reading of the journal and the guide, which gave it as behaviour: after an interrupted `attach` up to 256 KiB came again.

**Causes.** Bytes were freed only by the next query, so an `attach` that stopped amid a chunk left all of that. And a keeper confirmed that before its peer knew, so its death could bring back bytes after a complete `attach`, by reading.

**Fix.** `attach` counts each `write`, catches the signals that would end it, and tells the keepers where it has stopped. It writes 4 KiB at a time after a `poll`, since a larger write to a full pipe would not see the signal.
`SIGKILL` cannot be caught, so the keepers note what each reader was given, and the next one says which bytes may have been printed. A keeper answers only when its peer has noted that too.

**Cost.** Each chunk waits for a round trip between the keepers. Small writes are now joined into chunks of 256 KiB, where they came in 16 KiB. While the job is out of reach, Ctrl-C takes up to 5 s.

**Tests.** In `jobs::attaching`: `an_attach_that_is_ended_by_a_signal_leaves_exactly_the_rest`, `an_attach_whose_write_fails_leaves_exactly_the_rest` and `what_a_killed_attach_may_have_printed_is_named_whichever_keeper_gave_it`.
No test kills a keeper between its answer and its word to its peer.
