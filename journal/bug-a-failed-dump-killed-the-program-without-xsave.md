# A failed dump killed the program on a processor without `XSAVE`

Status: fixed

**How it showed.** Under `scripts/test-in-vm`, a stage was lost whenever CRIU failed, where it should have gone on at its source.

**Cause.** It was not the older kernel, which was the first guess. The emulated processor has no `XSAVE`, like the plainest models of other hypervisors. The warden could not put the vector registers back, and took the program for damaged.

**Fix.** There it keeps the registers of `FXSAVE` instead.

**Test.** `confinement::no_program_gains_rights_while_criu_could_trace_it_and_each_does_afterwards`, under that script, whose machine keeps such a processor.
That machine has three processors, since with thirteen it stood still in two runs of two. The cause of that was not traced.
