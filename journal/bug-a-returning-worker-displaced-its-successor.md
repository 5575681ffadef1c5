# A worker that came back displaced its successor

Status: fixed. Test: `services::exits::a_worker_that_was_given_up_retires_in_place_of_its_successor`.

**How it showed.** In an independent test of the services, a paused node woke after its worker had been replaced. The successor was retired, and 30 s later its clients were reset, though they had met no fault.

**Cause.** Of workers too many the newest went, with the limit that a scaling gives.

**Fix.** A worker that reports only after the leader has begun to start others is the one to go, unless a successor has never been ready. It has no limit, since nobody has asked for fewer. Scaling to 0 now gives every retiring worker its 30 s.

**What remains.** A leader that is elected while both run cannot tell them apart, and retires as after a scaling.
