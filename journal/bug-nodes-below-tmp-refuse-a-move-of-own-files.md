# Nodes below `/tmp` refuse a move of a stage's own files

Status: open

**Found by** an independent test of the fixes. 0.2.0 has it too.

**How it shows.** Two nodes have different `--dir`s below `/tmp`, and a stage under `--tmp=own` has a temporary file. All 23 of its moves were refused, with "No such file or directory". That can hold up a drain. Nothing is lost.

**Cause, by reading.** `cover_places` keeps a node's declared paths in sight, its own directory among them. So the target makes other directories in the private place than the carried tree has.

No fix has been tried, and there is no test yet.
