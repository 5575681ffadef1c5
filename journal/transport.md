# Links and signs of life

Date: 2027-01-04. Commits: `e102127`; entry in `4f21f63`. Numbers: the command was not recorded.

This is the first design. The mesh has since taken over the choice of links and the signs of life: see [links-under-the-mesh.md](links-under-the-mesh.md).

## The problem

Two thousand daemons share one machine, each with some 360 links, and a write should cost one round
trip. That links are TCP with mutual TLS, and signs of life UDP, was settled by earlier prototypes.
What was left is how the daemon drives them, and how soon a link works again after a fault.

## Chosen by reasoning, and not measured

- **One thread, `epoll`, and rustls's unbuffered interface.** The core is synchronous, so a task for
  each link would add only hand-offs. All links borrow one pair of buffers; an idle one keeps none.
- **No frame before the welcome.** Sending at once would save a round trip on a new link, but the loser
  of two crossing dials would lose frames, and a healthy cluster would see resets. The lower id's hello
  wins. The loser's hello may still arrive afterwards, and looks just like a redial after a break that
  only the other side saw; a rising serial in each greeting tells them apart. Twelve nodes that all
  dial each other at once end with eleven links each and no reset.
- **A key for each pair, from the roster.** Signs must work before the link does, so TLS cannot supply
  the key. One secret for the cluster would be one more file to guard, and would let any node speak
  for any other. Each run of a node publishes an X25519 key instead.
- **Fresh dials every 200 ms, with earlier ones left in the race.** Replacing the attempt would never
  connect over a round trip longer than that.

## A short cut must stay short

A cut of under 1.5 s must be harmless, and the core's deadline can fall 2.15 s after a fault begins.
Eight nodes carried 64 pipes at 2,000 writes a second, and one node was isolated for 1.45 s, three
times a run. The machine was busy with other work throughout.

| What mends the link | Longest wait in each run, s |
| --- | --- |
| TCP alone | 1.76, 2.12, 3.11 |
| Also a reset when a suspected peer is heard again (`Revived`) | 1.52, 1.53, 1.69, 1.73, 1.80, 3.11 |
| Also a reset after two unanswered retransmissions | 1.53, 1.53, 1.55, 1.57, 1.57, 1.64, 1.69, 1.70, 1.72 |

The wrong guess was that `Revived` would be enough. TCP retries after 0.2, 0.6, 1.4 and 3 s, and a
cut can swallow the third retry without lasting long enough to raise suspicion; 3.11 s fits that.
An attach stuck behind it would miss its deadline. The daemon now asks the kernel about links with
unacknowledged bytes every 400 ms or so, and leaves the rest to the 200 ms dials. Capping the
retransmission timeout (`TCP_RTO_MAX_MS`) was not tried: it needs Linux 6.15 and stops at a second.

With 400 pipes, 1,000 moves a second and five such cuts a run, four runs had no error, and their
longest waits were 1.67 to 1.78 s.

What a link may hold, and what went wrong with that, is in [overload.md](overload.md).
