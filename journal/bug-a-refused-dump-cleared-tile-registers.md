# A refused dump cleared a program's tile registers

Status: fixed by reading; not tested on a processor with AMX

**Cause.** No move carries the permission to use AMX, but only the target found that out, after CRIU's dump. CRIU puts back only the registers that it knows of, so the program went on where it was, with its tiles cleared.

**Fix.** The source refuses such a program before the dump. After any dump that has succeeded, the warden also puts back the whole vector state that it had saved, as it did after one that failed. That covers registers that a later processor may add.

**Test.** None of its own: the machine on which this was fixed has no AMX. The tests in `carried::by_criu` run the second part.
