# An old etcd was started for ever

Status: fixed

**How it showed.** With a stand-in for Ubuntu 22.04's etcd 3.3.25, `up --arbiter etcd` said nothing for 20 s, and its members started etcd 127 times.

**Cause.** A member checked only that the program calls itself etcd. That version exits at once on options that it does not know, and a member starts afresh after any exit.

**Fix.** The member now asks for the version a second time, with the options that it will pass. That needs no table of versions, and also catches a later etcd that has dropped one.
Test: `bad_input::an_etcd_that_is_too_old`.
