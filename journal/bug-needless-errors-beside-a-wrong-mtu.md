# Errors beside a wrong MTU are needless or late

Status: partly fixed

**How it showed.** In seeds of an older core, and in 3,000 random stories of a shared pipe with a wrong MTU or a filter on one node, and further faults. None lost a byte or gave one twice.

**Causes.** Two have tests in `found::slowness::`. The first is fixed here, and the second with [a process that resumes](bug-a-resumed-process-waits-anew-for-a-lost-peer.md).

- `a_standby_with_a_wrong_mtu_does_not_outbid_a_healthy_holder`. The two copies exchange only small frames, so neither is overdue until the mesh parts them. Both bid then, and the faulty one can be first.
- `a_reader_that_resumes_after_its_stream_has_ended_is_told_at_once`, from seed 3075003768. The copy on its node was given up while the reader was sealed, so it never heard. It asks the old holder's node, and waits for that.

These have no test.

| what showed | where | what is known |
| --- | --- | --- |
| `CutOff` or `Unknown` soon after a second fault | 6 stories | In the two that were traced, the holder had a filter, and the standby or the caller was then cut off too. |
| A write's error came late | 2 stories | In one, its peer was paused after 2.6 s of a filter, which healed meanwhile. |
| An opening got `Lost` | 1074001190 | A FIFO had just ended, and an old address led to a node that had long been dead. |
| A reader got `Lost` | 3075001321 | It had been given up, and asked only a node that the inbox had left. |
| Not traced | 3072000382, 3072000456, 3072003552, 3091000145, 3091000325, 3091000756 | |

**Fix.** A copy that has lost its rival through stuck frames asks two other nodes for an echo of full size before it bids. One that gets none lets the rival go first. Nothing was tried for the rest.

**Cost.** Such a failover starts a round trip later, or 0.2 s later if no echo comes.
