# Python's `fileno()` tore the lines of two writers

Status: fixed. Test: `test_the_lines_of_two_children_are_not_torn`.

**How it showed.** In an independent test of the libraries, two children wrote lines of 100 bytes to one FIFO. Of 20,000, 8 to 27 arrived torn.

**Cause.** The library took 64 KiB from the socket, wherever that fell, and made one write of it.

**Fix.** It takes all that is queued. The kernel queues a small write whole, so that ends between two.
