# Crowds

**The aim.** Ten times the blocked writers, killed writers, duplicates, queued connections or reclaimed names are to take at most twenty times as long. `scripts/crowds` measures that on five real nodes.

**The problem.** Ten times the ends of one stream took 200 to 400 times as long. The node was mostly idle: 8,000 duplicates took 2.8 s, and 0.2 s of the holder's CPU.
The crowd's throttle charged every message a look at every seat, whatever it had cost. So it made a square out of work that was nearly linear.

| option | outcome |
| --- | --- |
| A lower charge for each seat | The same square, further out. And some messages do look at every seat, so one user could then take a node's whole thread. |
| A list of the messages that are cheap | Not built. Each later change to the holder could make the list false, and nothing would show it. |
| **Count the looks, and charge those** | Chosen. A step that looks at every seat pays for it, wherever it is in the code. |

**The design.** Past 256 seats a ledger keeps them in a tree, since a list moves megabytes for each that comes or goes. Its iterators then count what they visit, and the lists of turns get an index that counts their searches.
A message is charged 256 units, which is its fixed cost, and those counts. So is the flush that follows it. Messages that wait are served together and share one flush, so a crowd pays less for each message the more it sends.
Up to 256 seats the list and the charge are as before. The bytes on the wire are so at any size.

**A wrong guess.** Counting was expected to be enough. It made things worse: 30,000 blocked writers took 42 s, of which 38 were CPU. A profile showed two scans that had been cheap only in a list.
Each flush looked through the writers for a reader in a message, and the throttle itself collected the lost seats before every message. Those are gone.

**Cost.** A holder has about 50 bytes more, and an inbox's seats are copied once more when it is encoded. The speed of ordinary streams was not measured.
A crowd of readers still pays for a look at the readers with each write, since the holder seeks one on its own node.
