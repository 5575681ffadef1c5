# A cut that had a way round refused every move of an unmodified program

Status: fixed

**How it showed.** Two nodes were cut from each other, wholly, for TCP or for large packets, and both reached a third. Their streams went on, but each move of a stage between them
froze it for 2.6 to 4.7 s and was refused: "its memory could not be fetched". Such a cut is no fault, so it should refuse nothing.

**Cause.** The target fetches the memory through a tunnel of its own, and tunnels were always dialled directly.

**Fix.** That tunnel takes the relay of the link which brought the move. It ends when the link does: the kernel of a paused relay keeps a connection open, and the program would stay
frozen for as long. That alone still hung in one run of twelve, as an idle link does not notice its relay either, so the link is sent a byte of padding each second meanwhile.
A relay also passes a clean close on as one, since a reset threw the last bytes away.

**Tests.** In `networks::`: `an_unmodified_program_moves_round_a_cut`, `an_unmodified_program_moves_round_a_cut_of_large_packets_that_no_link_has_met` and `a_move_round_a_cut_ends_though_its_relay_is_paused`.

**Cost.** The fetch takes one of the relay's 256 places, and its bandwidth. A cut that begins or heals in the middle of the fetch still refuses that one move, whole.
A filter of large packets is found by the move's own first frame, so one that passes that frame, as among jumbo packets, is found only by a stream. The tunnels of commands stay direct.
