# A misspelt level silenced the log

Status: fixed

**Found by** an independent test of the settings. `log = "warning"` passed `config check`, and turned all logging off.

**Cause.** The filter took the word for the name of a module.

**Fix.** A filter without a level is refused if it has a bare word that names none of Driftline's modules.

**Test.** `bad_input::a_misspelt_level_does_not_silence_the_log`.

**Cost.** A daemon with such a setting, or such a `RUST_LOG`, no longer starts.

**What remains.** An independent test found that `RUST_LOG=myapp`, exported for another program, now stops `driftline up`, and that `driftline_node=debug,rustls` is refused too.
The first used to silence the daemon's log, and the error names the word. Expected to fail: `bad_input::another_programs_filter_keeps_no_cluster_from_starting`.
