# A step that had exited ran again

Status: partly fixed. Tests: `python::a_step_that_has_exited_is_not_run_again`, and the one after it, which is expected to fail.

**How it showed.** In an independent test, a Python step wrote to a file after its last call, and called `sys.exit(0)`. While the exit waited for a slow reader, each refused move wrote that line again.

**Cause.** Only a step that returned was taken to have ended. After an exception the exit's calls counted as the step's, so a target ran all of the step to reach them.

**Fix.** Once a step has raised, the source refuses moves as "it is exiting".

**What remains.** A call that a signal handler makes after a step's last one does the same, and by reading so does a finalizer's. No fix has been tried: Python does not say that a handler is running.
