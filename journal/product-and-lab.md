# One product and one lab

Date: 2027-01-05. Commits: `7038d52`, `6508b0a`, `f23a4d3`. Numbers: `scripts/demo` and `cargo xtask ci`, each in a fresh checkout on a quiet machine with 32 cores.

The daemon that an operator installed linked the benchmark, the history and its checker, which were 31% of its lines. A balancer in Rust had to depend on the whole daemon
for the control messages. Scripts rely on `target/release/driftline bench`, so that had to go on working.

| option | outcome |
| --- | --- |
| A cargo feature for the lab, on by default and off in the package | Not taken. The product's crate would depend on the lab's, and the binary that is installed would be one that no test runs. |
| A second binary with the lab's commands, whose nodes are the first binary | Not possible. The simulated processes run inside the node. |
| A second binary that is the product's library with the lab added, and that `driftline` runs for four commands | Taken. Its nodes are the product's code, and it is one file to copy. |

`spawn` and `demo` used the bench's simulated process. The first idea was that `up` should start the lab's nodes when that binary lies beside it. The product's tests would then have
run whatever old lab was in the directory, and the deployment guide's `spawn` would have failed on an installed node. So they have a pipeline of their own, in `crates/cli/src/sample`.

The local and control messages share the crate `api`, but not a framing. Local frames are fixed numbers and bytes, so that any language can speak them, and large writes pass without
a copy. Control messages are structures in the cluster's versioned encoding. The faults of `crates/cluster` are still in the product, since `up` shares its `Cluster` with the bench.

## The quick start

`scripts/demo` showed its first move after 51 s, with nothing downloaded beforehand. `cargo xtask ci` had not ended after 290 s. It waited for `xtask` itself to be built with link-time
optimisation, then 69 s for the tests to be built, and those take 109 s one binary after another, the longest 33 s. Now `xtask` is built without that optimisation, the lints have a
directory of their own, and the binaries run together.

That took 198 s from nothing, against a target of 180. The build of the tests took 87 s and the longest binary 49 s, but rustdoc spent 85 s looking for examples in one crate after another.
So the 13 crates that have none now say so. It has not been timed since.
