# A link of many objects was refused

Status: fixed

**Found by** an independent test with real builds.

**How it showed.** A recipe of 89 KB, and every full batch of `xargs driftline exec`, failed with "its arguments and environment are over 262144 bytes".

**Cause.** The plan had the line three times: as arguments, as its title, and as absolute paths. And a node counts each word as 32 bytes more, for what it costs to keep.

**Fix.** The title is cut, and the plan has at most 64 of the paths below one mount or declared path. A command of over 256 words goes as one block, which only the warden unpacks. The node's limit is as it was. See [the design](the-caller-describes.md).

**Test.** `machines::masks::a_line_may_name_thousands_of_files`.

**Cost.** Arguments of over about 240 KiB are still refused, where Linux takes 2 MiB. The block needs protocol 51. A line with many paths may miss a mount that only the node has, and then fails with 125 where it would have stayed.
