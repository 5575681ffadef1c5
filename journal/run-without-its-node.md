# `run` without its node

## The problem

`run` has its caller's terminal and files, so it cannot move. When its node was drained it left its streams with a *stand-in* on another node, and fetched them by name once a node of its machine was open.
The stand-in was then the only reader of the output. One crash lost saved bytes (34 of 221 writes were delivered), and so could a lapsed name. Meanwhile `run` heard of no lost stage, and with its node stopped it could pass on no interrupt.

## Options

Only the last was built. The others were weighed by reading the code.

| option | why not |
| --- | --- |
| Two stand-ins | `run` would still wait, deaf, and would still need a name to find them. |
| A second, small daemon on the machine, for clients only | It is the least code. But a service manager stops it with the first, and it is one more node whose crash loses everything. |
| A node inside `run` | A user would hold a node's rights. |
| The stage keeps its output until `run` confirms it | A stage that is moved beside the one far node still loses saved bytes to one crash. |
| The stage writes everything twice, to two far nodes | It needs no arbiter. But each write, cancellation and close of a stage would become two that can disagree. |
| Two far nodes, with loans and `recover` | `run` cannot tell whether what was set aside is the chunk that it has or the next one, nor when the dead sharer's seat has been settled. |
| **Two far nodes, with calls that can be repeated** | |

## What was built

- **A pass.** A tunnel dies with the drained daemon, so that signs its word for the user, and `run` calls other nodes itself. Tickets fetched through tunnels would have needed no signature,
  but none can be had for a third node once the daemon has stopped, and a rolling restart voids them all.
- **Reads by offset.** `ReadAt` grants a copy, and drops what lies before its offset. So bytes stay on two nodes until `run` itself has them, and a process that was left but still lives can take nothing away.
  They cost one more call whenever a stream runs dry, so `run` uses them only after its first drain.
- **Numbered messages** for input and orders. The stage drops repeats, so a write in doubt is simply made again. The end is a message too, since the stream has by then lost a writer.

With those, leaving a node is always safe while another has the streams. So `run` leaves by hanging up, and may suspect a node after 2 s.

## Wrong guesses

- That a broken connection between the two processes would show which one to leave. It does not. Each is asked which streams it has lost, and one that has lost more than the other is replaced.
- A write that was blocked as the drain began took its failure for final, since it had looked at the mode before the call. The input then ended as cut short. An existing test with full pipes found that.
- That two nodes would also cover a crash while the arbiter is away. With the arbiter cut off for 14 s from the moment of the crash, some pipeline ended with status 125 in 12 runs of 13. That is limit C:
  a shared stream with no saved bytes, such as an idle stderr, ends when it can get no verdict. Outages of 2.5 and 5 s, tried once each, did no harm. `run` also gave up at its first `CutOff`, though saved bytes might
  have come later, so it now waits a minute. In the last six of those runs three stages counted their saved bytes, and `run` delivered them all.

## Trials

Six nodes on four shared cores, three such clusters at once, in a test build. Six commands piped random bytes through `cat`, at rates from a few bytes a second to tens of MiB, and compared checksums.
Their node got `SIGTERM`, and had drained and stopped 2.0 to 3.3 s later. During or after that, one of the four nodes open to them was killed, drained, or for 1 to 14 s paused, cut off, cut from `run` alone, or cut from the
other nodes alone. Eight seconds after the healing another was killed. All 32 rounds ended with status 0 and every byte right. The longest gap in any output was 1.9 s in a round with kills alone, and 4.2 s with a cut.

The cost without a drain was timed only roughly, in test builds on a busy machine, old and new in turn. Piping 1 GiB into `run` took 4.0, 4.4 and 5.0 s before, and 4.3, 4.3 and 4.8 s after.
Thirty short runs took 1.83, 1.74 and 1.91 s before, and 1.88, 1.91 and 2.01 s after. That is 1 to 6 ms more for each, which the added calls for an input's socket and its last message may explain.
