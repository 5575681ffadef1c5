# What stopped a newcomer with only the map

Date: 2027-01-05. Commits: read at `3f2b773`. Numbers: none.

**Problem.** [ARCHITECTURE.md](../ARCHITECTURE.md) was written by people who knew the code. So someone who had read none of it, and no other document, followed a
write and then a move through the code with that page alone. Every file and function that the page names exists, and does what it says. These were the stops.

| stop | mended |
| --- | --- |
| `cx` is two unrelated types called `Context`, and `Frame` and `Ticket` are two types each. The walk crosses from one to the other without a word. | The page says so. |
| `calls.rs` never calls the outbox: the way leads through `reference/hold.rs`. | Named. |
| `obey` makes no `Input::Call`, and `ask_move` limits nothing. That is in `deferred.rs` and `turnstile.rs`. | Named. |
| `Effect::Restore` does not lead to `moves.rs` but to `origins.rs`, and `Effect::Expect` to the same function, with a "notice". | Named and explained. |
| Half of `on_write` is about a write that is declined, of which the page said nothing. | One clause. |
| "A's outbox is the other copy" is not enough for an inbox with a reader elsewhere. | Corrected. |
| "Neither side may decide alone" comes one row before the source decides alone. | It is calling the move off that neither may do. |
| `on_message` does not read as the whole table: several phases end in `advance`. | Said. |
| Parcels, epochs and `cx.mark` are in almost every function on the way, and were not among the words. | Added. |
| Paths in the later sections leave out `src/`, and those in the walks do not. | Said. |

**Left in the code.** The three pairs of types with one name. `Line`, which is a reference without its outbox or intake, and says so only where it is defined.
And `on_write` decides on room with four conditions (`called`, `invited`, `fits`, `tight`) that cannot be followed without [credit.md](credit.md) and [overload.md](overload.md).
