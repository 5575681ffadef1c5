# A connect waits for a listener whose move is in doubt

Status: fixed

**How it showed.** A listener's only sharer was sealed for a move, its target lost power, and the arbiter forgot the verdict. A connect then waited, with no error, until the target's machine was back. Seed 303107734 showed it.

**Cause.** The source tells the peers of such a process's streams not to wait for it (`Cargo::forsake`), but keeps its share of a listener, so that the name lives on. That share takes no connection.

**Fix.** The share [stops counting](bug-callers-waited-for-ever-beside-a-listener.md) as one that may accept, and keeps the name.

**Test.** `listening::a_connect_ends_though_the_only_listener_is_in_a_move_whose_verdict_is_forgotten`.

**Cost.** None.
