# A move ended `O_ASYNC`, broke `mremap`, repeated a stop and changed files in `$TMPDIR`

Status: fixed

Each of these gave a wrong answer with no fault. All are put right by the wardens, in CRIU's images or by calls that the restored program is made to run, so they need no patched CRIU. Files are in `stage/src/warden`.

| what showed | cause | fix |
| --- | --- | --- |
| No more `SIGIO` from stdin | CRIU opens the pipe with `O_ASYNC`, and `open` only stores that flag. | The flag is taken out of the image and set with `fcntl` (`sigio.rs`). |
| On Linux 6.1, a semaphore became a counter | The warden knew one by a line of `fdinfo` that older kernels lack. | There it adds 2 to the held `eventfd`, sees how much one read takes, and puts the count back. A semaphore refuses the move (`uncarried.rs`). |
| `mremap` failed over a mapping that had been split | The parts were filled while they were apart, and the kernel never joins such areas. | They are restored alike, and split again afterwards (`splits.rs`). |
| A collected stop was reported again, and an uncollected continuation was not | CRIU stops the child anew, and knows nothing of the report. | The source asks each parent with `WNOWAIT`. The target collects the stop, or stops and continues the child, and drops the signals that this made (`job_control.rs`). |
| Access times, reserved blocks, and the mode and times of an empty `$TMPDIR` | `tar` keeps none of them. | `attributes.rs` carries them. `$TMPDIR` is `noatime`, so that a refused move leaves no trace. |
| New inode numbers for links, FIFOs and deleted files | `tar` and CRIU make those anew. | Links and FIFOs are made in their turn and kept from `tar`. A deleted file is in no directory, so the preloaded library can show its old number. |

**Wrong guesses.** To clear `O_ASYNC` and set it again cannot work, by the kernel's source: it clears the flag only when it finds the entry that `open` never made.
The first fix for mappings only added write access to each part. A `PROT_NONE` part then came back as `-w-` beside `rw-`, and still did not join.

**Refused.** A tmpfs shows a reserved block as a hole. So if a file has both, nothing says which is which, and the move is refused.

**Not covered.** Areas that a program has mapped one by one may or may not join, by what it had written before, and a move can change that. So can a part in which a thread waits during the move, as it has to stay executable.

**Test.** `carried::`, and in the crate `stage`, `trying_an_eventfd_out_tells_its_kind_and_keeps_its_count`.

**Cost.** One injected call for each child, and one for each area that was writable and no longer is, which is one for each library. On Linux 6.1, even a refused move can repeat an edge-triggered event of an `eventfd`.
