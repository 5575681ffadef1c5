# A holder that woke refused calls for an outage that was over

Status: fixed

**How it showed.** A read got `ArbiterUnavailable` seconds after the arbiter was back.

**Cause.** The holder had failed to get a verdict before its pause. On waking it found its standby lost, and announced a wait on the strength of that old failure.

**Fix.** No wait is announced in the first second after a pause, by when the arbiter has been asked again.

**Test.** `found::bystanders::a_holder_that_wakes_refuses_nothing_for_an_outage_of_the_arbiter_that_is_over`.

**Cost.** If the outage goes on, calls are refused up to a second later after a pause.
