# Two resets were lost on their way from an anchor

Status: fixed. Tests: `sockets::connections::a_send_to_a_peer_that_has_closed_is_answered_by_a_reset_which_no_move_undoes` and the three after it.

**How it showed.** In an independent test of the sockets, a slow writer that moved between its sends never heard that its TCP peer had closed. And a Unix server that shut down for writing, and then closed with the request unread, gave its moved client a clean end.

**Cause.** Each reset came after the end had been passed on. The stage closed its TCP stand-in cleanly, so only a further send brought a reset, and a move gave the connection a new anchor first. The Unix anchor read no more, and never saw the error.

**Fix.** An anchor or a door stops reading a TCP connection only after a reset, so the stage now resets its stand-in then, if its program has sent anything. A Unix anchor watches for the error after the end, and the stage waits to hear how the anchor has ended.

At first both relays still closed as soon as both sides had shut down for writing. Now the anchor stays until its server has read all or closed, or the stage has let go.
A connection that is in that state before its first move keeps the stage where it is, since its stand-in would be over from the start.

**Cost.** Such an anchor lasts for as long as its server leaves the bytes unread and the program runs. Where the stand-in can have no seal, as before Linux 5.15, it still ends cleanly.
