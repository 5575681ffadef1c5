# Crowds

**The aim.** Ten times the blocked writers, killed writers, duplicates, queued connections or reclaimed names are to take at most twenty times as long. `scripts/crowds` measures that on five real nodes.

**The problem.** Ten times the ends of one stream took 200 to 400 times as long. The node was mostly idle: 8,000 duplicates took 2.8 s, and 0.2 s of the holder's CPU.
The crowd's throttle charged every message a look at every seat, whatever it had cost. So it made a square out of work that was nearly linear.

| option | outcome |
| --- | --- |
| A lower charge for each seat | The same square, further out. And some messages do look at every seat, so one user could then take a node's whole thread. |
| A list of the messages that are cheap | Not built. Each later change to the holder could make the list false, and nothing would show it. |
| **Count the looks, and charge those** | Chosen. A step that looks at every seat pays for it, wherever it is in the code. |

**The design.** Past 256 seats a ledger keeps the writers' in a tree, since a list moves megabytes for each that comes or goes. Its iterators then count what they visit, and the lists of turns get an index that counts their searches.
A message is charged 256 units, which is its fixed cost, and those counts. So is the flush that follows it. Messages that wait are served together and share one flush, so a crowd pays less for each message the more it sends.
Up to 256 seats the list and the charge are as before. The bytes on the wire are so at any size.

**A wrong guess.** Counting was expected to be enough. It made things worse: 30,000 blocked writers took 42 s, of which 38 were CPU. A profile showed two scans that had been cheap only in a list.
Each flush looked through the writers for a reader in a message, and the throttle itself collected the lost seats before every message. Those are gone.

**Another.** At first the readers' seats were in the tree too. Every flush looks the readers over, and the calls of the holder's own node each have a flush and never wait. To open 10,000 readers and lose their writer
then took the holder 10.0 s of CPU, where it had taken 3.2. With 30,000 it was reported unreachable, and one run ended with a client's broken connection, which was not traced. With the readers in the list it takes 1.4 s.

## The times

One run each, as an ordinary user with the default quotas, on four cores of a machine with a load of 45 to 120. The names are root's. "Before" is 20ddcc4e, where the larger crowds of writers were a third as large.

| crowd | before: sizes | s | ratio | after: sizes | s | ratio |
| --- | --- | --- | --: | --- | --- | --: |
| Blocked writers, until all is read | 1,000; 10,000 | 0.019; 7.48 | 394 | 3,000; 30,000 | 0.053; 0.67 | 13 |
| Killed writers, until all are reported | 1,000; 10,000 | 0.012; 2.50 | 209 | 3,000; 30,000 | 0.138; 1.58 | 11 |
| Duplicates | 800; 8,000 | 0.014; 2.78 | 199 | 800; 8,000 | 0.012; 0.16 | 13 |
| Queued connections, until all are accepted | | | | 400; 4,000 | 0.133; 1.49 | 11 |
| Reclaimed names, until a new one is given | | | | 30,000; 300,000 | 10.6; 12.2 | 1.1 |
| Readers, until the last hears of their writer's death | 800; 8,000 | 4.02; 7.26 | | 3,000; 30,000 | 4.39; 4.50 | |

Nothing was changed for the connections or the names, whose time is mostly the fixed hold after a restart. Those two were run before the readers went back into the list.

Past the limits the calls failed with their reason: the 2,050th duplicate in progress, the 1,793rd waiting connect, and a process's 16,385th descriptor.

**Cost.** A holder has about 50 bytes more, and an inbox's seats are copied once more when it is encoded. The speed of ordinary streams was not measured.
A crowd of readers still costs by the square, since each flush looks them over. The throttle bounds that for other nodes' messages, and only `quota-streams` for the holder's own.
