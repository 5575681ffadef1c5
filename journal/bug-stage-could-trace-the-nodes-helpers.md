# A stage could trace a tool that had the node's terminal, and CRIU could trace root's init

Status: fixed

**How it showed.** A stage attached to the `tar` that packed its `$TMPDIR`, which had the terminal of a node in the foreground and was outside the program's cgroup. A program in CRIU's place attached to the stage's init, which is root.

**Cause.** The warden had only a process group of its own. The init is inside the user namespace in which CRIU may trace anything.

**Fix.** The warden makes a session, and the packer starts in the program's cgroup. On a root node the warden and the init cannot be dumped, which puts them out of reach of any capability in the stage's namespace.

**Test.** `confinement::the_tools_of_a_move_are_not_in_the_nodes_session`, `confinement::criu_cannot_trace_the_stages_init`.

**Cost.** A warden leaves no core file.
