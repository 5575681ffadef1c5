# Open bugs of the operator's tools

All were found by independent tests of those tools, on real nodes. No fix has been tried. The tests are in `end_to_end::known`, and are expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| One `state-dir` from a backup brings back a service that `kill --from` has ended. | Copies are deleted without a trace, so that an honest service which only passed through the stolen node can return. A removal would be right only if no untainted copy is left, which a silent node leaves open. | `a_restored_disk_does_not_bring_back_…` |
| Rotating the certificate of a drained node kills the `run` that has gone elsewhere from it. | Its pass was issued under the old certificate, and it never asks for another. | `a_run_whose_node_is_drained_outlives_…` |
| `quota-program-memory = "512"` is taken as bytes. | Only a TOML integer is refused. To refuse the string would stop a daemon whose stored file says `"67108864"`. | `a_size_without_a_unit_…` |
| With an expired administrator's key, or a clock that is 5 minutes off, `status` calls every other node down. | A refused proof fails the whole tunnel, as if the node were out of reach. | none |
| `balance` leaves a move's target unused while that move's source stays paused. | Only questions of load time out, and only for nodes that are still open. | none |
| `/readyz` is ok on a node whose certificate has expired. Seen once. | It looks only at the duty and at the last roster. | none |
| `run` and `serve` on a node of another protocol give errors that do not name it. | They report the first frame that they cannot read. | none; it needs the old binary |
| Revoking old certificates member by member lost streams that had a detour, in 2 runs of 4. | Not traced. Members now tell each other of revocations, which may have ended it. | none |
