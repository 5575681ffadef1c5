# The simulator: a network as unkind as TCP, and seeds cheap enough to run by the million

Date: 2027-01-04. Commits: `3e30c6e`; entry in `c84fb99`. Numbers: `cargo xtask sim`; the flags were not recorded.

**Problem.** The protocol's bugs need two or three rare things at once, and real clusters can neither find
them fast nor repeat them. The core takes inputs and returns effects, so many cores can run in one thread
under a seeded clock. What had to be decided was how true the world around them must be, and how a run is
judged. `simulator-findings.md` lists what it found.

## How true the network is

| option | why not |
| --- | --- |
| Each frame is dropped, delayed or reordered on its own | Links never do that, so most failures would be false. And it never does what links do: hold a frame through a cut and deliver it seconds late. |
| Run the daemon itself on simulated sockets | A seed would pay for TLS and a runtime, and the rules could not look into a core after each input. |
| **Links as `driver.rs` describes them, with each end's own idea of whether one is open** | Chosen. |

These were compared by reasoning; only the last was built. Its lanes overtake each other, a killed daemon's
host sends resets while one without power is silent, and signs of life can be lost and are read only on ticks.
The price is that the daemon is not covered: real fault runs do that.

## What a seed is

Each seed draws a few of the operations, a few kinds of fault and, often, tiny limits. Of 50,000 seeds, 5,931
had no fault and 9,923 had only pauses and cuts under 1.5 s. In those any error is a failure, which needs no
argument about causes. Most faults are aimed at a node that is in the
middle of something.

A run is judged three times: by the design's rules after every input, by the history's checker, and by the
finale, which heals everything, reads each stream to its end and requires every node's usage to be zero. The
finale found the leaks, which nothing that a process sees would have shown.

## Cost

A seed has about 6,300 inputs. 30,000 seeds took 32 s on 12 threads of a busy machine, or 13 ms each. The aim
was 10.

## Wrong guesses

The world was wrong several times before the core was.

- A stalled link lasted 12 s, then 4 s. The daemon gives up after two retransmissions, and now so does this.
- A host without power went on retransmitting (seed 23109).
- The model arbiter gave names away at once in a new generation. The real one holds them back for 4 s.
- The record of who holds which descriptor applied a shutdown when it returned, not when it was asked (417).
- The finale retried `Overloaded` for ever (80), and waited for a write that carries its stream's last reader,
  which deadlocks in POSIX too. It now cancels that write.
- Ten thousand passing seeds were taken to mean that little was left. The first million had 301 failures, among
  them a connection granted twice.
