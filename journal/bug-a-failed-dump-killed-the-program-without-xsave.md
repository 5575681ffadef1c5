# A failed dump killed the program on a processor without `XSAVE`

Status: fixed

**How it showed.** Under `scripts/test-in-vm`, a stage was lost whenever CRIU failed, where it should have gone on at its source.

**Cause.** It was not the older kernel, which was the first guess. The emulated processor has no `XSAVE`, like the plainest models of other hypervisors. The warden could not put the vector registers back, and took the program for damaged.

**Fix.** There it keeps the registers of `FXSAVE` instead.

**Test.** `confinement::no_program_gains_rights_while_criu_could_trace_it_and_each_does_afterwards`, under that script, whose machine keeps such a processor.

The script's machines have one processor each. With thirteen, all tests stood still in two runs of two, and with three in one run of about ten, while the emulator's threads stayed busy.
That was not traced. The guess is the emulator's handling of a kernel that patches its own code, but a fault of ours on that kernel has not been ruled out.
