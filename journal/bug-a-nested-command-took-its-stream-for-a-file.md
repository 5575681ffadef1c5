# A nested command took its stream for a file

Status: fixed. Test: `callers::a_signal_ends_a_blocked_writer_of_a_command_that_is_inside_a_line`.

**Found by** an independent test of stdio.

**How it showed.** A line ran `driftline run`, whose writer was blocked. `timeout` could not end that, and the line stood for ever.

**Cause.** The warden corrected a `stat` of a stream only for a process without the preloaded library. The command has the library, but `rustix` makes its own calls. So it heard "regular file", and never called a write back.

**Fix.** The warden also looks at where the call is made, and corrects it unless that is in the preloaded library or the C library. That covers other programs that make their own calls.
To correct every call would blind the library, which knows a stream by the true answer.

**Cost.** Two more reads of `/proc` for a `stat` that reaches the warden. The library answers most `fstat`s of the standard three by itself.
