# A node did not know what its server had closed

Status: fixed. Tests: `sockets::servers::a_worker_that_is_no_longer_wanted_reads_an_upload_whose_answer_it_has_ended` and `a_worker_that_has_closed_its_listener_is_given_no_connection`. Both failed before the fix.

**How it showed.** An independent test of the sockets found two cases. Scaling down killed a server that had ended its answer and still read an upload: it had 33,000 of 150,000 bytes, and its client saw a clean end.
And seconds after a worker had closed its listener, its node took one more connection and reset it, though another worker was free.

**Cause.** The node judged by its own side. A relay ends once all its bytes are in the program's socket, and only a refused dial showed that a listener had gone.

**Fix.** The node asks the warden, whenever it has work and at least twice a second. Each listener is in an epoll of the warden's, which forgets it at its last close. A worker that is no longer wanted keeps its 30 s for as long as it has a connection at its port, ended or not.

**What remains.** A connection that the node takes between the close and its next look is reset, as one in the backlog would be.

**Cost.** Up to 20 messages a second between a server's two halves. A server that never closes an ended connection takes the whole 30 s to retire.
