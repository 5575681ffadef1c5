# Doors

Date: 2027-01-04. Commits: `e102127`; entry in `4f21f63`. Numbers: none were measured.

## The problem

An ordinary TCP peer must keep its connection while the process at the other end moves, and must never
take a loss for a clean close. Nothing here was chosen by measurement; the tests in
`crates/node/tests/daemons/doors.rs` run each connection's behaviour through both kinds of door.

## A process for each connection

A reset from outside must reach the worker as a loss. The core has no call that loses one descriptor,
but a process that dies loses all of its own. So the choice was a new call, which the simulator and
the checker would have to learn, or a process for each connection. The second needs nothing new, and
lets an operator list and kill connections like anything else. It costs a spawn for each.

## A loss is a reset, but not at once

- The socket resets on close from before it is accepted until both directions have ended well. So
  even `kill -9` of the door's node is no clean close.
- A reset discards what the kernel has not delivered, and saved bytes are owed to the client. So after
  a loss the door goes on until they are acknowledged.
- A client that is blocked in a write and never reads would then wait for ever. So the door gives up
  after 300 ms without progress, which fits between the core's deadline and five seconds. A client
  that stalls that long just then loses the tail, and is told by the reset.
- A failed write to the socket takes the socket's error with it, and the next read looks like a clean
  end. The door remembers the failure.

## Back-pressure

Each direction holds one chunk, and takes the next when that is saved or sent. A bulk transfer
inward has since been given a second write in flight ([own-sockets.md](own-sockets.md#speed)). Chunks shrink from
128 KiB to 2 KiB as connections multiply, so that doors stay near a quarter of the budget; past that,
new connections wait in the kernel's backlog.

## The way out

A door for each server would let `Connect` itself be the dial. But `Connect` returns once the door has
accepted, and a door cannot refuse one connection, so an unreachable server would still need a second
way to report. One door serves every server instead: the process writes an address, and reads one byte,
which is `errno`. A silent server gives `ETIMEDOUT` after 4 s. Host names are the caller's to resolve,
because the daemon's thread must not block.
