# Users' programs shared the node's keyring

Status: fixed

**How it showed.** One user's programs read a key in the root daemon's session keyring, and one that another user's stage had put there.

**Cause.** A change of user keeps the session keyring, with its possessor's rights.

**Fix.** `Warrant::assume` joins a new, empty session keyring before it changes the user, for programs and tools alike, and then links the user's own keyring into it as a login does. Joining after the change would count against the user's 200 keys, and fail for a busy user.

**Test.** `a_program_has_no_keyring_of_the_nodes_or_of_another_users`.

**Cost.** Two system calls for each start.
