# The target of a move gave up a peer that only its source had lost

Status: fixed

**How it showed.** A writer left a node that then got a wrong MTU. Its holder was slow to answer the attach from the target, and the stream was lost, though those two were in touch.

**Cause.** A source tells its target of a peer that it loses before the move has settled, so that the move puts no error off. The target gave up at once whatever that peer had not answered.

**Fix.** It does so only once it suspects the peer too, or its own frames for it are stuck.

**Test.** `found::bystanders::a_stream_outlives_a_filter_on_the_source_of_a_move_though_its_holder_is_slow_to_answer`.

**Cost.** If the same filter stops the target too, and the process arrived less than a second before, the error can come up to a second later than it did.
