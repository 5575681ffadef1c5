# A starved node loses an end that has moved

Status: open

**How it showed.** The source of a move dies or is filtered just at the commit. The target, or the holder of one of the process's streams, is starved of CPU for over 4 s. The stream is lost, though both its ends live.

**Cause.** The other end still names the source, and gives the stream up when the mesh loses that node. A starved target has not yet said that it runs the process. A starved holder is told of the loss before it reads the attach that has waited for it.

**Fix.** None was tried, for lack of time. To wait for a starved target would put the error off when that target never got the process, so the two promises pull against each other. The holder's case needs a loss to be handed to the core behind the frames that other nodes sent before it.

**Test.** `found::open::a_stream_outlives_the_source_of_a_move_though_the_target_is_starved` and
`a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_peer_is_starved`, which are expected to fail.

**Cost.** None.
