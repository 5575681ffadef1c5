# Four faults of the operator's tools

Status: fixed

**Found by** an independent test of those tools. The first three fixes were checked by their finder's scripts on real nodes, and the last only by reading. None has a test in this repository yet.

| how it showed | cause | fix |
| --- | --- | --- |
| `service update` hung for two minutes after its leader had been paused for 7 s. | It went on asking the copies that had answered at first. | Only a `serve` that has just made its service does so. Others ask every node when no leader is among those. |
| For root without the administrator's key, `status` called a sound service down on some machines, and a dead one healthy on others. | Other nodes deny root their services, and if the one node that was asked did, no service was judged. | A node of this machine is asked. Every node also tells any visitor the identifiers of the working services that it leads. |
| A node that waited for its arbiter never took up a renewed certificate. | SIGHUP was heard only once it had joined. | It is heard while it waits, within 10 s. |
| A job with over 1 GiB of unread output got no second copy, and was lost by two crashes 40 s apart. That takes a `budget` of over 3.2 GiB. | A keeper's state was too large to move. | A job stops reading at half of what can move. |
