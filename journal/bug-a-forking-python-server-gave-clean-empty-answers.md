# A forking Python server gave clean, empty answers

Status: fixed, but for one case. Tests: `test_a_connection_that_is_left_to_a_fork_is_reset`, and the cases "a fork's write" in `test_endings.py`.

**How it showed.** In an independent test of the libraries, all 15 clients of a `ForkingMixIn` server read a clean end and no answer.

**Cause.** A fork cannot use its parent's connection to the node. Its calls failed and told nobody, and the parent's close was clean.

**Fix.** A fork marks the descriptor of a failed call in shared memory, and the parent then loses that stream unless it writes on. A server closes before its child has tried, so an accepted connection that is unused, and has been forked over, is lost too.

| weighed | why not |
| --- | --- |
| Rely on the reset for unread bytes. | It does not reach a client on the libraries, nor a server that speaks first. |
| Keep streams open while a fork lives, as the kernel does. | Every stream that was open when a pool started would end only with that pool. |
| Lose every unused stream after a fork. | An empty result that a pool has worked out would be a loss. |

**What remains.** Any other stream that the parent closes before its child has tried ends cleanly. Its test is expected to fail.

**Cost.** 64 KiB of address space for each connection to a node.
