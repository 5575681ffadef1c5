# A door reached its own machine once the UDP ports had run out

Status: fixed

**How it showed.** A door for 10.1.0.0/16 connected as root to the machine's own 10.1.0.1, after a user had bound every spare UDP port.

**Cause.** The door tries to bind an address to see whether it is its own, and took every failure for a no.

**Fix.** Only `EADDRNOTAVAIL` is a no.

**Test.** `the_machines_own_address_is_refused_when_its_ports_have_run_out`.

**Cost.** None.
