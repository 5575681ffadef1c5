# How long a node remembers where a stream went

## The problem

A node that knows nothing of a stream or of a reader says "gone", and that is final. It kept 16,384 trails of each kind, and dropped the oldest. So on a busy node a long cut could outlast a trail:
the straggler got `Lost` while its bytes were kept elsewhere, or its holder freed them.

## Options

| option | why not |
| --- | --- |
| No bound | Every swap of a shared stream leaves a trail, so a node would grow for as long as it runs. |
| A node that has forgotten any trail never says "gone" again | Every old node has. Stragglers of ended streams would get `CutOff` for ever, and holders would keep bytes for readers that have closed. |
| The same, with a Bloom filter of what it has forgotten | The filter fills up, and is then the last option. |
| Ask after every trail at every sweep, as for tombstones | Frames for each swap, to save memory that nobody lacks. |
| **Ask only past the bound** | Chosen. |

Past `Limits::trails`, each sweep sends the oldest trails to the nodes that they lead to, which pass them on along their own. A trail is forgotten if its last node would say "gone" too, so that no answer changes,
or if the holder and all its readers have found each other. A sweep reviews twice as many as were added since the last, and at least 256.
What stays beyond the bound is at most one trail for each living stream or reader, and those that lead to a node that has died and has not been declared dead. Once those are over half the bound, that node is listed among the missed ones.

Tests: `trails::`, and one random seed in seven, in a world whose bound is 0. The seeds found that the trail of an end which had been taken out of its message was never spent.

## A straggler at a dead end

Two rounds on real nodes had sharers that got `CutOff` for minutes in a healthy cluster ([seeds 207 and 208](audit-of-the-promises.md)). Both were staged in the simulator, and differ.

**The stream has gone on beyond a dead node** (20 runs of 20). The sharer is cut off with its holder. The standby wins, hands the stream on and dies. The others read every byte, so the new holder dismisses the straggler and asks after it no more.
The holder's node could keep a farewell for each such straggler until it is back, but that dies with the node that dismissed it, which may be the dead one.
Instead a straggler whose silent copies have all left the roster asks its own node and two others on each slow tick, in turn. That needs no state but one cursor for a node. It takes a second for 8 nodes, and 21 minutes of reading for 10,000.

**The holder has left an unsaved write to a standby that then died** (13 runs of 40). It cannot know whether that standby first took over, saved the write and handed it on. In the other 27 runs the standby died later, and had done just that.
So `Lost` could come in place of saved bytes, and the sharers get `CutOff` until the standby is declared dead. That is limit J, since the old holder has no copy any more. It would not help to ask the arbiter, because the holder has
abdicated, which needs no verdict. Nor would the word of every node on the roster, because a paused one drops off it.

Tests: `stranded::a_straggler_finds_out_that_its_stream_has_gone_on_beyond_a_dead_node`, and `sharers_are_cut_off_until_the_standby_that_their_holder_gave_way_to_is_declared_dead`.

The second case has since been [ended by a census](bug-sharers-were-cut-off-from-a-stream-that-had-ended.md), which does account for paused nodes.
