# A broken pipeline passed its trial

Status: fixed. Test: `services::updates::a_pipeline_passes_only_if_all_its_parts_live`.

**How it showed.** It was a known issue. `service update -- sh -c 'cat | COMMAND'`, which the manual suggests, replaced every worker though `COMMAND` did not exist.

**Cause.** `cat` asks for input, and that passed. The shell reports nothing until `cat` has ended.

**Fix.** Before a rehearsal passes, the warden looks at each process's stdout. If any is a pipe, the command must live for 10 s, and each such pipe must then have a reader.
To end the connection and go by the exit status would have refused good programs that fail on an empty request.

**Cost.** The trial of a pipeline takes 10 s. A trial still sends no request, so a command that fails only at one passes.
