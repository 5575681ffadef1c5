# Open bugs of the operator's tools

No fix has been tried for these.

| found by | how it shows | cause | test |
| --- | --- | --- | --- |
| An independent test of the tools | Revoking old certificates member by member lost streams that had a detour, in 2 runs of 4. | Not traced. Members now tell each other of revocations, which may have ended it. | none |
| A review of the design | A slow etcd would get each batch many times, and verdicts would come later still. | A write is made again every 80 ms, and etcd keeps the cancelled ones. A growing gap would slow every failover. | none |
| The same | Members that are over 30 ms apart may keep losing their leader. | etcd's election timeout is fixed at 300 ms. | none |
| The same | With `fs.fuse.max_request_timeout` or its default set, a stage's long read would fail, and count as a close. | The kernel aborts the mount. Both are off by default. | none |
