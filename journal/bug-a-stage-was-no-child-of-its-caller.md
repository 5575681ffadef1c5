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

## A file on stdin became a pipe

`head` reads a block, and seeks back to the end of what it has used. On a pipe that fails in silence, so `{ head -n 1; sort; } <file` dropped rows.

To open the file by its path works only where that is shared, and not for a here-document. To keep the stage beside the file would stop the commonest first stage from moving. To copy the file takes
as much memory as the file. So the stage opens it where it can, with the user's rights, and otherwise has a FUSE file whose ranges `run` serves. CRIU opens such a file anew at each offset, so
moves needed only a note of which descriptor is the caller's. A first version went back to offset 0 in each move, since the image was patched never to seek in a FUSE file;
`files::a_file_on_stdin_seeks_and_keeps_its_offset_through_moves` caught that.

## The FIFO of make 4.4 became two descriptors

Ninja takes only a path, and Python closes descriptors. A real FIFO in the stage cannot tell when a token is wanted, so it would have to hoard them. The FUSE file that brought the tokens is now
mounted at a path, and takes them back too. Make 4.3 no longer works under such a jobserver, as it does not under bash.

## The preloaded library hid others

It answered `stat` and the clocks from the kernel, so a library that came after it, as `faketime` puts itself, was never called. Now each function calls the next. Its `__asan_default_options`
is replaced by a program's own, so the option is in `ASAN_OPTIONS` too. A line that replaces that variable, for a program that replaces the function, still gets the sanitizer's own refusal.

## Stdout and stderr changed places in one file

The list of idioms found this one, with `--buffered-writes`: each had a kernel pipe of its own. If they lead to one file, the last stage now has one descriptor for both.
