# A stage was not like a child of its caller

Status: fixed

Each of these gave another result than bash. All are tested by `idioms.txt` in `crates/cli/tests/programs`, which runs each script both ways and compares status, output and files.

## Two stages both took a `pid@host` lock

They had one host name and two pid namespaces, so each took the other's pid for dead. Each run of a program now has a UTS namespace and a name of its own, which moves with it.

A name that does not resolve breaks `hostname -f`, `sudo` and Java. A name that is itself an address, such as `127.4.5.6`, needs no help, but `hostname -s` cuts all of those to `127`.
To resolve it in the preloaded library would miss Go's programs, and give every stage the same canonical name. So the stage gets a copy of `/etc/hosts` with one more line, as in a container.

## Limits and priorities were the daemon's

They now travel in the plan, with the signals that are ignored or blocked. They are applied after the user's ids, so that the kernel judges them. They are read before `main`, because Rust's runtime
ignores `SIGPIPE` and the binary raises its own limit on descriptors. To fail when a caller's limit is above the node's was rejected: `nproc` and `sigpending` differ between any two machines.
