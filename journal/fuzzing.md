# Fuzzing: lie inside real conversations

**Problem.** Peers and clients must never be able to stop a node. Decoders are easy to fuzz, but a random frame
that does decode names no inbox that exists, and the core ignores it. The risk is in frames that are almost right,
above all seals and seeds, which carry whole data structures that the receiver then trusts.

**Decision.** The `cores` target runs three real cores. The input drives their processes, moves and clock, and
changes one number in a frame that a node is about to receive. It may also drop, repeat, misdirect or forge frames.
The other targets feed parsers directly, past TLS. Those that read a stream must give the same messages however it is
cut up.

The targets are plain functions in `lab/fuzzing`, so `cargo test` replays the corpus with no C++ compiler.
`scripts/fuzz TARGET` runs libFuzzer and packs the corpus again. Each corpus is one archive, since thousands of tiny
files would swamp the repository.

## The first campaign

On a shared and very busy machine, without a sanitizer; overflow checks were on.

| target | seconds | runs | found |
| --- | ---: | ---: | --- |
| `frame` | 416 | 41 million | A seeded ledger may overstate its size. Encoding it for the next mirror reserved that much: 72 PB, and an abort. |
| `arbiter` | 412 | 29 million | A member trusted its sponsor's ledger, and panicked on one with no era. |
| `link` | 193 | 19 million | nothing |
| `datagram` | 140 | 6 million | nothing |
| `workload` | 385 | 4 million | nothing |
| `history` | 495 | 3 million | nothing |
| `cores` | 983 | 1.8 million | nothing |
| `control` | 192 | 1.4 million | nothing |
| `local` | 100 | not counted | nothing |

Reading the code for the `arbiter` target showed a third: a member indexed its list of addresses with a seat number
that another member gave it.

## Is "nothing" believable for `cores`?

From an empty corpus it reached failovers and swaps, but of several thousand inputs only 4 delivered a passed
descriptor and 24 made a connection. So 4,000 generated inputs were added that begin with a shared pipe, a passed
descriptor, a listener or a named pipe. With the check of a seal's soundness taken out, a replay of that corpus
panicked at once.

**Not covered.** The control and local targets stop at the parsed request, since a live daemon would bind ports and
start programs at the fuzzer's word. An outbound door's one-line request, a saved process's header and the
arbiter members' own conversation are not fuzzed.

## The mesh

The `mesh` target lies in the same way, inside the datagrams of twelve live meshes. In 90 s and 750,000 runs it found nothing.
