# Python hid bytes that it had read ahead

Status: fixed

All three were found by an independent test of the libraries.

**Lines in a text file.** A sharer read one line of 100 through `makefile("r")`, and closed. The other sharers got a clean end, since the stream did not know of the 8 KiB that the text file had taken.
It now counts those as unread, also after the file's close, so the others get `WriterLost`, and `spawn` refuses the stream as busy. Test: `test_other_sharers_hear_of_lines_that_a_text_file_has_read_ahead`.

**Empty messages.** After `fileno()`, an empty message was never received: it ends where the one before does, and so counted as read with that. It now waits until it is taken, or a read of the descriptor has gone past it.
Test: `test_empty_messages_are_received_after_fileno`.

**Passed streams.** A write that passes a stream [can go back now](bug-an-idle-borrower-keeps-a-message-with-an-end.md). So can an empty message. One that cannot, as only a child has the descriptor, counts as unused if it is never taken
(`test_a_message_that_an_idle_sharer_cannot_give_back_ends_nothing_cleanly`).
