# Packages, checking a machine, and the demo's build

**Problem.** Every machine built Driftline and CRIU from a checkout. Nothing said whether a machine was fit for a node until a user's move was refused, and some lacks only made moves slower, in silence.

## The package's CRIU

| option | verdict |
| --- | --- |
| Suggest Debian's `criu`, as eca71a05 did | Debian 12's is too old, and no release has our additions. |
| Ship ours as `/usr/sbin/criu` | Not built. It would conflict with Debian's, which container tools depend on. |
| Ship ours as `/usr/lib/driftline/criu` | Chosen. A node looks there first. `dpkg-shlibdeps` gives the dependencies, and the patched source is left beside the package. |

`etcd-server` is only suggested, since installing it starts an etcd, and most machines need none.

## `driftline doctor`

| option | verdict |
| --- | --- |
| Read versions and the kernel's configuration | Not built. Distributions backport, and sandboxes refuse what the kernel has. |
| Call each of the warden's steps alone: namespaces, FUSE, the overlay, seccomp, `ptrace`, `criu check` | Not built. It is a second list to keep in step with the warden, and none of it restores a program. |
| Start two private nodes, run `cat` and move it both ways | Chosen. The problem is told in the node's own words. |

The trial proved its worth in its own tests: in a `/dev` without `pts`, CRIU saves a program and cannot restore it. No list of ours had that.

A trial cannot show what a node silently does without, or what only a cluster of several machines needs. For those the command calls the node's own functions: the tracker of written pages, the witness of system calls,
the fanotify group, the sizing of socket buffers, and the arbiter's test of etcd. Cgroups are left out, because a shell's cgroup says nothing about the unit's.

## The demo's build

`scripts/demo` should show a moving pipeline within two minutes on a fresh machine. These are single builds of 8d216142 from a clean checkout, side by side, each on four cores of an otherwise idle AMD EPYC.
Fetching the crates from a nearby cache took 4 s more. The demo then ran on two cores.

| at `opt-level = 1`; the rest at 0 | CPU-s | wall, s | a typical move | records in the run |
| --- | --: | --: | --: | --: |
| Everything, [as before](the-lab-has-its-own-binary.md) | 499 | 135 | 4.0 ms | 66,740 |
| Nothing | 254 | 86 | 22.3 ms | 29,693 |
| `ring` | 256 | 86 | 21.5 ms | 32,348 |
| `ring` and the command | 289 | 95 | 20.7 ms | 31,237 |
| `ring`, `bytes`, the core and the transport | 293 | 89 | 11.6 ms | 59,845 |
| **Those and the node** | 324 | 92 | 8.4 ms | 66,395 |
| Those, the node and the command | 360 | 102 | 7.6 ms | 66,119 |

The chosen row is the cheapest that keeps the demo's rate. Its price is that the demo's moves look twice as slow. The guess that making and verifying the records was the cost, in the command's crate, was wrong.

Two cores miss the two minutes with any profile: the `ring` row took 128 s there. Installing Rust and a C compiler, where they are missing, is not in these times.

## Brought back for release 0.2.0

All above is of `c7e91eb2`, which was set aside. The demo's profile did not come back, nor the check `criu-build`: every move by CRIU now needs our additions, so the trial shows their lack.
`scripts/package` now takes its binaries from `scripts/build-release`.

| the commit in `--version` | verdict |
| --- | --- |
| A variable that the build's script sets | `cargo install --git` would show none. |
| A build script | Each commit would rebuild the package's library, and with it the lab and every test of the binary. |
| A macro that `main.rs` calls, and that includes git's log of `HEAD` | Chosen. Cargo then builds only the binary's own crate again. |

Configuration and workloads are written by people, so their `format` is optional. The authority's register has it on its last line, as a test of the stored one holds its beginning.

After a new commit, `cargo build --workspace --bins` compiled two crates, each binary's `main.rs`, in 5 s. A package of the development build passed `scripts/try-packages deb`.
Its first pipeline, of 30 million lines, did not end within the 200 s that the whole trial was given on three starved cores. It now runs until each stage has moved.
`scripts/try-packages git` passed too, with optimisation off. `scripts/package` was given its binary, so its call of `scripts/build-release` has not been run.
