# A drain of a service's node waits while the register is closed

Status: open

**Found by** an independent test of the operator's tools. 0.2.0 has it too.

**How it shows.** Two of three members have restarted, and the third is off. A node with one of a service's three copies is drained, and the drain runs into its timeout. Nothing is lost, and it ends once the register is open.

**Cause.** A drain waits until three other nodes have saved a copy, and a recruit saves none until the register has confirmed it.

**Weighed,** by reading; none was built.

| cure | why not |
| --- | --- |
| The recruit takes its leader's confirmation for its own | Any client of the user can launch a recruit. The confirmation is what keeps a removed service, or one that `kill --from` has hit, from spreading. A copy that names another register is also imported, outside its user's share of the register. |
| It saves the copy, and runs nothing until it is confirmed | It must still follow each leader, and never lead. Three drains in turn would leave no copy that can lead, and the workers end 18 s later. So a drain must also count confirmed copies, and the file must say that it may not be imported. That is the likeliest cure, and changes both the protocol and the stored format. |
| The drain goes on with two copies | It would call a node safe to switch off with fewer copies than it promises, just while none can be made. |

**Test,** expected to fail: `services::faults::known_issue_one_of_its_nodes_is_drained_while_the_register_is_closed`.
