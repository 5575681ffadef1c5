# A killed stage's connection ended cleanly before its adopter knew

Status: fixed

**Found by** CI, in which `sockets::connections::so_is_its_death_of_a_broken_pipe` failed once.

**Cause.** Before a connection's end counts as clean, the warden waits for an exit that has begun. It looked at the root of the stage's tree, which had just become the adopter of orphans. That exits a moment after the program.

**Fix.** Connections are vouched for in the same way as outputs, which look at the program itself.

**Test.** `sockets::connections::so_it_is_while_its_adopter_has_yet_to_pass_that_on` stops the adopter.

**Cost.** None.
