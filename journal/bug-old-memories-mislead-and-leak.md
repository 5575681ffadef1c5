# What a node remembered of an inbox misled references, or stayed for ever

Status: fixed

Each has a test in `found::leftovers::`.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 51359130 | A FIFO could not be opened from one node, for ten minutes. | A former holder that was a standby again still offered the inbox to its old successor, and sent that node's joiners there. | A seed from a later holder ends the offer. |
| 51372205 | A reader lost its salvage, which then stayed for ever. | It came back to a node whose forward had an address of the lost inbox, and took that for the salvage's. | A forward's address counts only for its own inbox. |
| 51179895 | A reference never attached. | It named the node to which a salvage had been swapped. That node left it to the salvage's question, which waited for it to name the salvage's first node. | Either node will do. |
| 61023480 | A seat stayed for ever. | A holder that was outbid called its own node's readers back, also those that had found the winner. | It redirects only those that still name it. |
| 51300203 | Bytes were kept for ever for a dead straggler. | Their holder had started after that node's restart, and so never heard of it. | A standby that knows tells its holder. |
| 51181140 | A drained node kept a name. | The drain overlooked the query of an opening whose process had died. | It counts those. |

**Cost.** One new message between nodes, `Superseded`.
