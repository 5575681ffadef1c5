# A step that had exited ran again

Status: fixed. Tests: `python::a_step_that_has_exited_is_not_run_again`, and the one after it.

**How it showed.** In an independent test, a Python step wrote to a file after its last call, and called `sys.exit(0)`. While the exit waited for a slow reader, each refused move wrote that line again.

**Cause.** Only a step that returned was taken to have ended. After an exception the exit's calls counted as the step's, so a target ran all of the step to reach them.

**Fix.** Once a step has raised, the source refuses moves as "it is exiting".

**What remained.** A call that a signal handler makes after a step's last one does the same, and by reading so does a finalizer's. Python does not say that a handler is running.

**Fix for that.** The source refuses a move, with the reason, while the call that it would hand over is a handler's or a finalizer's. Nothing has then been run again.
A handler is known by its arguments, which are a number and the very frame that called it. The stack is looked at only when a move comes, so calls cost no more.
A handler's call that has returned needs no rule: either the step makes another, so that nothing final has happened yet, or the step ends, and its journal with it.

To compare frames with the installed handlers was not built: a handler can be wrapped, or replace itself. A handler that has deleted or rebound those arguments is not recognised.

**Later.** A review of the journal listed that gap, and `del signum, frame` is a common idiom. An installed handler whose code deletes or rebinds an argument is now known by that code, through methods and partials (the case `forgetful` of the test).
My first try knew every installed handler so, and the test showed that this pins a step which calls the same function itself. Only a handler that both forgets its arguments and replaces itself is missed.
