# Copies of large writes

One pair of nodes carried about 1 GB/s, where the aim is 3. Each daemon has one thread, so that aim leaves it 0.33 s for a gigabyte. It cannot do without two copies by the kernel and one pass of AES-256-GCM.
By the code, a large write was also copied five times in the sender and three times in the receiver, besides the growing and shifting of buffers.

## What changed

| change | copies saved |
| --- | --- |
| Packets are made in the socket's buffer, and sealed and opened in place. `snow` has no call for that, so `ring` gets the handshake's two keys. A test has `snow` read and write the same packets. | Sender 1, receiver 1 |
| A write or a state is encoded straight into its chunks, and the transport keeps those as it gets them | Sender 2, and the shifting |
| A chunk goes into its frame as its bytes come | Receiver 1 more, where packets are smaller than chunks |
| A decoded write or state shares the memory of its frame | Receiver 1 |
| A stage's write of over 32 KiB keeps the buffer that it was read into | Sender 1 |
| For a write that the kernel has cut, the warden sends only the rest, and a digest of the first part | The whole write's trip from the warden to the node |

The last was not foreseen. A write of 1 MiB from a buffer that does not begin on a page is always cut, and the warden had 18% of a profile of such a pipeline.
Python's thread also no longer wakes when the node reads a call, nor reads again after a short read.

## Figures

`scripts/bench-interfaces --seconds 0.7`, on a quiet virtual machine of 32 EPYC cores, without LTO, over loopback. Old and new ran in turn three times, and every byte was checked.
Each cell is the median in MB/s, and then the worst run. The changes were timed only together.

| | before | after |
| --- | --: | --: |
| `run`, 1 MiB | 200 (174) | 445 (411) |
| `run`, 1 MiB, 8 streams | 613 (605) | 764 (758) |
| `run`, 128 KiB | 382 (370) | 425 (350) |
| `run`, 4 KiB | 22 (22) | 24 (23) |
| `serve`, out, 1 MiB | 172 (158) | 320 (314) |
| `serve`, out, 4 KiB | 15 (14) | 16 (14) |
| `serve`, in, 1 MiB | 375 (366) | 419 (381) |
| `serve`, in, 4 KiB | 331 (326) | 376 (339) |
| Rust, 1 MiB | 780 (734) | 1,079 (1,043) |
| Rust, 1 MiB, 8 streams | 997 (953) | 1,245 (981) |
| The same two with an MTU of 1,500 | 591 (433); 508 (443) | 615 (466); 705 (691) |
| Rust, 64 KiB | 245 (235) | 274 (270) |
| Rust, 4 KiB | 26 (21) | 26 (26) |
| Rust's `write_ahead`, 1 MiB | 883 (700) | 972 (964) |
| Rust's `write_ahead`, 4 KiB | 417 (328) | 391 (389) |
| A FIFO, 1 MiB | 492 (374) | 563 (548) |
| A FIFO, 4 KiB | 18 (15) | 18 (18) |
| Python, 1 MiB | 561 (488) | 745 (639) |
| Python, 4 KiB | 10 (9) | 13 (12) |
| Python's `write_ahead`, 4 KiB | 18 (17) | 20 (20) |
| Python's connections a second | 696 (681) | 809 (761) |

Runs of one build differed by up to a half, so the smaller gains are not proven. On three busy cores nginx behind a door had 0.20 and 0.25 of its direct rate. Its profile showed no large cost in the daemons' own code, and nothing was changed for it.

## Not done

- **Larger windows.** A window of 4 MiB and inboxes of 8 MiB gave 456 for 445 (`run`, 1 MiB), 419 for 425 (128 KiB), 1,104 for 1,245 (Rust, 8 streams) and 1,156 for 972 (`write_ahead`). That is no clear gain, and a move would carry up to 16 times the bytes.
- **3 GB/s is missed by far.** In a profile of eight streams the cipher and the kernel's copies are about 30% of the sender and 45% of the receiver, and the remaining copies 19% and 11%.
  So one thread would not get there even with no copy of its own. It would take sealing and socket calls on other threads, or several nodes to a machine. Neither was tried on datagrams.
- **Python's `write_ahead`** is the widest gap between the interfaces, at a twentieth of Rust's for small writes. Each call still waits for the library's thread.
