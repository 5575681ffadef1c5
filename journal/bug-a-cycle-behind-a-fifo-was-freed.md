# A cycle of passed ends was freed though a FIFO's name led to it

Status: fixed

**How it showed.** In one siege of 5,000, seed 23000004954, a reader got `Lost` in place of saved bytes, with no node lost. The readers of several pipes and of one FIFO lay only in each other's messages.
Some of the pipes were freed as a cycle. A process then opened the FIFO by its name, and read its way to their readers.

**Cause.** The search for cycles counted only a process's descriptor as a way in. A name is one too.

**Fix.** A FIFO that can still be opened has the depth of one that a process holds. Freeing a cycle's FIFOs first would not do, since one FIFO's reader can lie in another.

**Test.** `found::parcels::a_cycle_that_a_fifos_name_leads_to_is_kept`.

**Cost.** Such a cycle stays, within its user's quota, until somebody opens the FIFO and reads it.
