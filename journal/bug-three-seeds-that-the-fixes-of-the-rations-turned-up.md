# Three seeds that the fixes of the rations turned up

Status: partly fixed

**Found by** the simulator. Each fix gives some seeds another run, and three of the 18,000 that the checks run then failed. None loses or repeats a byte, and in none does the changed code make the error.

| seed | what happens | state |
| --- | --- | --- |
| 9500000170 | A holder hands its inbox to a node that is being cut off, and stays as the standby. It redirects a writer there, which never hears of the standby, and so is lost with that node. | Fixed: a standby that redirects a reference to a silent holder names itself as the refuge. The seed is the test. |
| 3000000261 | A writer's node is cut off for 3.5 s. Meanwhile the inbox moves to a node whose links are then cut. The status shows that in time, but the error comes 5.7 s after the first cut. | Open, and pinned. Only the mesh's loss may end a stream, and it rightly counts from the second cut. |
| 21000000165 | A straggler is told an old trail, which names a former holder that has crashed since. Its move is refused for as long as that machine is off. | Open, and pinned. To ignore trails of a lower rank would not do: the straggler's own hint is a guess at a later term. |
